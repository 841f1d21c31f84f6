// The queue of a service's workers, its plan, and the lead's decisions on its proposals.
#include "core/gather/handler_time_model.h"
#include "gather/gather_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Each host has one worker. A call occupies it for as many milliseconds as its gather's id.
class WorkerTest : public GatherTest {
 protected:
  WorkerTest() {
    worker_count = 1;
    handler = [this](HostId /*host*/, const ServiceCall& call) {
      return Answer{MakeReply(call), static_cast<int64_t>(call.coflow_id) * 1ms};
    };
  }

  void StartHosts(uint32_t host_count) {
    Start({.host_count = host_count, .fabric = {.link_mbps = 10'000}});
  }
  Observation& LaunchHinted(int handler_ms, Duration timeout, std::vector<ReplicaList> shards) {
    return Launch({.id = static_cast<CoflowId>(handler_ms),
                   .timeout = timeout,
                   .shards = std::move(shards),
                   .expected_handler_time = handler_ms * 1ms});
  }
  // Starts `count` copies of `request`, `interval` apart, and waits until they have ended.
  std::vector<Observation*> RunStream(const GatherRequest& request, int count, Duration interval) {
    std::vector<Observation*> observations;
    for (int index = 0; index < count; ++index) {
      observations.push_back(&Launch(request));
      cluster->RunFor(interval);
    }
    for (Observation* seen : observations) Finish(*seen);
    return observations;
  }
  static bool IsComplete(const Observation* seen) {
    return seen->updates.back().status == Status::kComplete;
  }
  [[nodiscard]] std::vector<CoflowId> ListStartedIds(HostId host) const {
    std::vector<CoflowId> ids;
    for (const ReceivedCall& received : calls) {
      if (received.host == host) ids.push_back(received.call.coflow_id);
    }
    return ids;
  }
  [[nodiscard]] size_t CountCalls(HostId host) const { return ListStartedIds(host).size(); }
};

TEST_F(WorkerTest, PausedProcessBlocksOnlyItsOwnWorkers) {
  StartHosts(2);
  bool is_paused = false;
  int held_count = 0;
  SimulatedHost& host = cluster->GetHost(1);
  for (const bool can_pause : {true, false}) {
    // The answers take longer than the handlers, so calls are delivered ahead.
    host.Submit(ServeRequest{"short", {.concurrency = 1}}, [&, can_pause](const NodeReply& reply) {
      const auto* call = std::get_if<ServiceCall>(&reply);
      if (call == nullptr) return;
      if (can_pause && is_paused) {
        ++held_count;
        return;
      }
      const PayloadRef payload = MakeReply(*call);
      const AnswerRequest answer{call->call_id, host.GetLocalTime(),
                                 ComputePayloadChecksum(payload), payload,
                                 host.GetLocalTime() + 100us};
      cluster->GetQueue().Schedule(cluster->GetTime() + 150us,
                                   [&host, answer] { host.Submit(answer, nullptr); });
    });
  }
  cluster->RunFor(1ms);
  const GatherRequest request{
      .service = "short", .timeout = 200ms, .shards = std::vector<ReplicaList>(64, {1})};
  RunStream(request, 10, 50ms);
  is_paused = true;
  RunGather(request);
  ASSERT_GT(held_count, 1);
  cluster->RunFor(5s);
  ExpectComplete(Launch(request));
}

TEST_F(WorkerTest, CallsRunByDeadlineAndOneAtATime) {
  StartHosts(2);
  LaunchHinted(10, 300ms, {{1}});
  cluster->RunFor(1ms);
  Observation& last = LaunchHinted(3, 250ms, {{1}});
  LaunchHinted(2, 100ms, {{1}});
  ExpectComplete(last);
  EXPECT_THAT(ListStartedIds(1), ElementsAre(10, 2, 3));
  EXPECT_GE(calls[1].time - calls[0].time, 10ms);
}

TEST_F(WorkerTest, OneHostsVictimIsDemotedOnEveryHost) {
  StartHosts(3);
  LaunchHinted(10, 300ms, {{1}, {2}});
  cluster->RunFor(1ms);
  Observation& victim = LaunchHinted(40, 80ms, {{1}, {2}});
  std::vector<Observation*> others;
  others.reserve(8);
  for (int index = 0; index < 8; ++index) others.push_back(&LaunchHinted(8, 90ms, {{1}}));
  LaunchHinted(5, 200ms, {{2}});
  for (Observation* seen : others) ExpectComplete(*seen);
  EXPECT_EQ(victim.updates.front().status, Status::kDemoted);
  EXPECT_LT(victim.update_delays.front(), 1ms);
  EXPECT_THAT(ListStartedIds(2), ElementsAre(10, 5, 40));
}

TEST_F(WorkerTest, SampleRevealsAnExpensiveGatherWithoutAHint) {
  StartHosts(17);
  RunStream({.id = 2, .timeout = 100ms, .shards = MakeShards(16)}, 10, 1ms);
  std::vector<Observation*> cheap;
  std::vector<Observation*> expensive;
  for (int index = 0; index < 400; ++index) {
    const bool is_expensive = index % 10 == 9;
    (is_expensive ? expensive : cheap)
        .push_back(
            &Launch({.id = is_expensive ? 30U : 2U, .timeout = 200ms, .shards = MakeShards(16)}));
    cluster->RunFor(3ms);
  }
  cluster->RunFor(200ms);
  // The workers are offered 160% of their time, and the cheap gathers need 60%. Victims that are
  // chosen without the cost leave at most 225 cheap ones.
  EXPECT_GE(std::ranges::count_if(cheap, IsComplete), 350);
  EXPECT_GE(std::ranges::count_if(expensive, IsComplete), 5);
}

TEST_F(WorkerTest, CallThatCannotFinishDoesNotStart) {
  StartHosts(2);
  RunStream({.id = 20, .timeout = 100ms, .shards = {{1}}}, 20, 25ms);
  calls.clear();
  Launch({.id = 20, .timeout = 100ms, .shards = {{1}}});
  cluster->RunFor(1ms);
  const Observation& late = RunGather({.id = 20, .timeout = 25ms, .shards = {{1}}});
  cluster->RunFor(100ms);
  EXPECT_EQ(late.updates.front().status, Status::kDemoted);
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(WorkerTest, TwiceTheCapacityKeepsTheWorkerUseful) {
  StartHosts(2);
  const auto observations = RunStream({.id = 20, .timeout = 100ms, .shards = {{1}}}, 600, 10ms);
  EXPECT_GE(std::ranges::count_if(observations, IsComplete), 290);
}

TEST_F(WorkerTest, BacklogThatFitsItsTimeoutsLosesNothing) {
  StartHosts(2);
  const auto observations = RunStream({.id = 10, .timeout = 30s, .shards = {{1}}}, 1500, 1ms);
  EXPECT_TRUE(std::ranges::all_of(observations, IsComplete));
  EXPECT_EQ(GetLeadMetrics().gathers_demoted, 0);
}

TEST_F(WorkerTest, OverloadedShardIsDroppedAloneIfTheCallerCanSpareIt) {
  StartHosts(25);
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == 7 ? 15ms : 2ms};
  };
  const auto observations = RunStream(
      {.timeout = 100ms, .shards = MakeShards(24), .required_reply_count = 23}, 300, 10ms);
  for (const Observation* seen : observations) EXPECT_GE(seen->updates.back().reply_count, 23);
  EXPECT_GE(std::ranges::count_if(observations, IsComplete), 180);
}

TEST_F(WorkerTest, RegistrationsOfOneServiceAddTheirWorkers) {
  StartHosts(2);
  Serve(1);
  Serve(1);
  cluster->RunFor(1ms);
  Observation& seen = Launch({.id = 30, .timeout = 50ms, .shards = {{1}, {1}, {1}}});
  ExpectComplete(seen);
}

TEST_F(WorkerTest, CancelledCallHoldsItsWorkerUntilItsAnswer) {
  StartHosts(2);
  RunGather({.id = 50, .timeout = 10ms, .shards = {{1}}});
  ExpectComplete(Launch({.id = 1, .timeout = 200ms, .shards = {{1}}}));
  EXPECT_GE(calls.at(1).time - calls.at(0).time, 50ms);
}

TEST_F(WorkerTest, FloodOfOneUserDoesNotDisplaceAnother) {
  StartHosts(3);
  Serve(1, {.allow_all_users = true});
  SimulatedHost& other_caller = cluster->GetHost(2);
  other_caller.SetUid(2000);
  std::vector<Observation*> observations;
  for (int index = 0; index < 1000; ++index) {
    // The flood asks for 200% of the two workers, in cheaper calls of the highest weight.
    other_caller.Submit(GatherRequest{.service = kTestService,
                                      .service_owner_uid = kSimulatedUid,
                                      .id = 4,
                                      .deadline = other_caller.GetLocalTime() + 100ms,
                                      .timeout = 100ms,
                                      .weight = kMaxWeight,
                                      .shards = {{1}},
                                      .requests = {MakeTestPayload(0, 10)}});
    if (index % 20 == 0) observations.push_back(&LaunchHinted(8, 100ms, {{1}}));
    cluster->RunFor(1ms);
  }
  for (Observation* seen : observations) ExpectComplete(*seen);
}

TEST_F(WorkerTest, EqualReplicasShareTheLoadEqually) {
  StartHosts(4);
  const auto observations = RunStream({.id = 9, .timeout = 50ms, .shards = {{1, 2, 3}}}, 300, 4ms);
  EXPECT_TRUE(std::ranges::all_of(observations, IsComplete));
  for (HostId host = 1; host <= 3; ++host) EXPECT_NEAR(CountCalls(host), 100, 3);
}

TEST_F(WorkerTest, RejectedCallMovesToAnotherReplicaInsteadOfADemotion) {
  Start({.host_count = 3, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  LaunchHinted(200, 900ms, {{1}});
  cluster->RunFor(1ms);
  for (int round = 0; round < 4; ++round) ExpectComplete(LaunchHinted(5, 20ms, {{1, 2}}));
  EXPECT_GE(GetLeadMetrics().requests_moved, 1);
  EXPECT_EQ(GetLeadMetrics().gathers_demoted, 0);
  cluster->RunFor(300ms);
  EXPECT_EQ(CountCalls(1), 1);
}

TEST_F(WorkerTest, ReplicaThatFailsAtOnceIsAvoidedUntilItRecovers) {
  StartHosts(3);
  bool is_failing = true;
  handler = [&](HostId host, const ServiceCall& call) {
    if (host == 1 || !is_failing) return Answer{MakeReply(call), 2ms};
    return Answer{tl::unexpected(Error{ErrorCode::kResourceExhausted, "no memory"})};
  };
  const GatherRequest request{.timeout = 100ms, .shards = {{1, 2}}};
  EXPECT_TRUE(std::ranges::all_of(RunStream(request, 400, 5ms), IsComplete));
  EXPECT_LT(CountCalls(2), 40);
  is_failing = false;
  RunStream(request, 200, 5ms);
  calls.clear();
  RunStream(request, 100, 5ms);
  EXPECT_NEAR(CountCalls(2), 50, 5);
}

TEST_F(WorkerTest, MissingServiceDoesNotMoveAnotherServicesCalls) {
  StartHosts(3);
  RunStream({.service = "other", .timeout = 100ms, .shards = {{1, 2}}}, 50, 1ms);
  RunStream({.id = 1, .timeout = 100ms, .shards = {{1, 2}}}, 20, 5ms);
  EXPECT_EQ(CountCalls(1), 10);
}

TEST_F(WorkerTest, ErrorOfTheRequestDoesNotFailOver) {
  StartHosts(4);
  handler = [](HostId /*host*/, const ServiceCall& /*call*/) {
    return Answer{tl::unexpected(Error{ErrorCode::kInvalidArgument, "bad query"})};
  };
  const Observation& seen = RunGather({.timeout = 100ms, .shards = {{1, 2, 3}}});
  EXPECT_EQ(seen.updates.back().miss_reason, MissReason::kShardFailed);
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(WorkerTest, LoserOfAHedgeIsCancelledAtOnce) {
  StartHosts(3);
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == 1 ? 800ms : 1ms};
  };
  ExpectComplete(Launch({.timeout = 900ms, .shards = {{1, 2}}}));
  cluster->RunFor(1ms);
  EXPECT_THAT(cancelled_hosts, ElementsAre(1));
}

TEST_F(WorkerTest, ReplicaOutsideTheClusterIsIgnored) {
  StartHosts(2);
  for (int round = 0; round < 2; ++round) {
    ExpectComplete(Launch({.timeout = 100ms, .shards = {{9, 1}}}));
  }
  EXPECT_EQ(RunGather({.timeout = 100ms, .shards = {{9}}}).error, ErrorCode::kInvalidArgument);
}

TEST_F(WorkerTest, ReplyNearTheDeadlineNeedsNoSecondGrant) {
  worker_count = 16;
  Start({.host_count = 41,
         .fabric = {.link_mbps = 10'000, .rtt = 20ms},
         .node = {.initial_rtt = 20ms}});
  RunStream({.id = 1, .timeout = 300ms, .shards = MakeShards(40)}, 10, 50ms);
  // The handlers end 10 ms before their replies must leave, and a grant would take 20 ms.
  ExpectComplete(Launch({.id = 270, .timeout = 300ms, .shards = MakeShards(40)}));
}

TEST_F(WorkerTest, GatherIsNotAdmittedWithoutTimeForItsLastGrant) {
  reply_size = 100'000;
  Start({.host_count = 2, .fabric = {.link_mbps = 10'000, .jitter = 5ms}});
  const auto observations = RunStream({.id = 5, .timeout = 30ms, .shards = {{1}}}, 300, 30ms);
  const auto is_admitted_and_missed = [](const Observation* seen) {
    return seen->updates.front().status == Status::kAdmitted && !IsComplete(seen);
  };
  EXPECT_LE(std::ranges::count_if(observations, IsComplete), 290);
  EXPECT_LE(std::ranges::count_if(observations, is_admitted_and_missed), 2);
}

TEST_F(WorkerTest, WaitingCallOfADemotedGatherIsRarelyAskedAgain) {
  StartHosts(2);
  RunStream({.id = 1, .timeout = 100ms, .shards = {{1}}}, 20, 2ms);
  LaunchHinted(300, 1s, {{1}});
  cluster->RunFor(1ms);
  Observation& demoted = LaunchHinted(1, 200ms, {{1}});
  cluster->RunFor(100ms);
  ASSERT_EQ(demoted.updates.front().status, Status::kDemoted);
  const uint64_t retry_count = GetLeadMetrics().requests_retried;
  Finish(demoted);
  EXPECT_LE(GetLeadMetrics().requests_retried - retry_count, 4);
}

TEST_F(WorkerTest, JitterIsNotTakenForASilentHost) {
  worker_count = 100;
  Start({.host_count = 9, .fabric = {.link_mbps = 10'000, .jitter = 4ms}});
  const GatherRequest request{.id = 5, .timeout = 40ms, .shards = MakeShards(4, 2)};
  RunStream(request, 20, 10ms);
  const uint64_t earlier_count = GetLeadMetrics().requests_failed_over;
  RunStream(request, 1000, 10ms);
  EXPECT_LE(GetLeadMetrics().requests_failed_over - earlier_count, 4);
}

TEST_F(WorkerTest, LeadWithASaturatedCpuDoesNotHedge) {
  worker_count = 100;
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), calls.size() % 20 == host ? 60ms : 1ms};
  };
  Start({.host_count = 3,
         .fabric = {.link_mbps = 10'000},
         .datagram_cpu_time = 200us,
         .last_slow_host = 0});
  const auto count_hedges = [&](Duration interval) {
    const uint64_t earlier_count = GetLeadMetrics().requests_hedged;
    RunStream({.timeout = 200ms, .shards = {{1, 2}}}, 3000, interval);
    return GetLeadMetrics().requests_hedged - earlier_count;
  };
  EXPECT_GE(count_hedges(2ms), 50);
  EXPECT_LE(count_hedges(450us), 15);
}

TEST_F(WorkerTest, StallsOfTheNodeDoNotIdleItsWorkers) {
  Start({.host_count = 2, .fabric = {.link_mbps = 10'000}, .poll_interval = 8ms});
  // With one call for each poll, the worker would finish half of them.
  const auto observations = RunStream({.id = 3, .timeout = 200ms, .shards = {{1}}}, 1000, 4ms);
  EXPECT_GE(std::ranges::count_if(observations, IsComplete), 900);
}

// Hosts 1 and 2 aggregate. Host 1 gathers from host 3, and host 2 from host 4.
class NestedGatherTest : public WorkerTest {
 protected:
  static constexpr const char* kAggregator = "aggregate";
  static constexpr CoflowId kNestedHandlerMs = 20;

  void SetUp() override {
    Start({.host_count = 5,
           .fabric = {.link_mbps = 10'000},
           .on_outcome = [hosts = inheriting_hosts](HostId host, const OutcomeRecord& record) {
             if (record.is_demotion_inherited) hosts->push_back(host);
           }});
    for (const HostId host : {1, 2}) {
      cluster->GetHost(host).Submit(ServeRequest{kAggregator, {.concurrency = 100}},
                                    [this, host](const NodeReply& reply) {
                                      if (const auto* call = std::get_if<ServiceCall>(&reply))
                                        StartNestedGather(host, *call);
                                    });
    }
  }
  void StartNestedGather(HostId host, const ServiceCall& parent) {
    GatherRequest request{.id = kNestedHandlerMs,
                          .timeout = 90ms,
                          .shards = {{static_cast<HostId>(host + 2)}},
                          .expected_handler_time = kNestedHandlerMs * 1ms};
    InheritPriority(parent, request);
    cluster->GetQueue().Schedule(cluster->GetTime() + start_delays[host],
                                 [this, host, request] { nested[host] = &Launch(request, host); });
  }
  // Host 3 is then busy for longer than a nested gather can wait.
  Observation& LaunchRoot(uint32_t required_reply_count = 0) {
    LaunchHinted(80, 300ms, {{3}});
    LaunchHinted(10, 300ms, {{4}});
    cluster->RunFor(1ms);
    Observation& root = Launch({.service = kAggregator,
                                .timeout = 100ms,
                                .shards = {{1}, {2}},
                                .required_reply_count = required_reply_count});
    cluster->RunFor(8ms);
    return root;
  }
  static std::vector<Status> ListStatuses(const Observation& seen) {
    std::vector<Status> statuses;
    statuses.reserve(seen.updates.size());
    for (const GatherUpdate& update : seen.updates) statuses.push_back(update.status);
    return statuses;
  }

  std::map<HostId, Duration> start_delays;
  std::map<HostId, Observation*> nested;
  std::shared_ptr<std::vector<HostId>> inheriting_hosts = std::make_shared<std::vector<HostId>>();
};

TEST_F(NestedGatherTest, DemotionReachesTheRootAndTheSiblings) {
  EXPECT_THAT(ListStatuses(LaunchRoot()), ElementsAre(Status::kDemoted));
  EXPECT_THAT(ListStatuses(*nested.at(1)), ElementsAre(Status::kDemoted));
  EXPECT_THAT(ListStatuses(*nested.at(2)), ElementsAre(Status::kDemoted));
}

TEST_F(NestedGatherTest, OutcomeRecordsOnlyAnInheritedDemotion) {
  LaunchRoot();
  cluster->RunFor(200ms);
  EXPECT_THAT(*inheriting_hosts, ElementsAre(2));
}

TEST_F(NestedGatherTest, LostDemotionIsRetransmitted) {
  int proposal_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    bool is_dropped = false;
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& frame) {
      if constexpr (std::is_same_v<Message, GatherProposalFrame>)
        is_dropped |= frame.is_nested && ++proposal_count == 1;
    });
    return !is_dropped;
  });
  const Observation& root = LaunchRoot();
  cluster->RunFor(20ms);
  EXPECT_THAT(ListStatuses(root), ElementsAre(Status::kDemoted));
  cluster->RunFor(200ms);
  EXPECT_EQ(proposal_count, 2);
  cluster->GetFabric().SetFilter(nullptr);
}

TEST_F(NestedGatherTest, GatherOfADemotedCallStartsDemoted) {
  start_delays[2] = 5ms;
  LaunchRoot();
  EXPECT_THAT(ListStatuses(*nested.at(2)), ElementsAre(Status::kDemoted));
}

TEST_F(NestedGatherTest, RootThatCanSpareAShardIsNotDemoted) {
  EXPECT_THAT(ListStatuses(LaunchRoot(/*required_reply_count=*/1)), ElementsAre());
  EXPECT_THAT(ListStatuses(*nested.at(1)), ElementsAre(Status::kDemoted));
  EXPECT_EQ(Finish(*nested.at(2)).updates.front().status, Status::kComplete);
}

TEST(HandlerTimeModelTest, CorrectsABiasedHintAndIgnoresAUselessOne) {
  HandlerTimeModel biased;
  HandlerTimeModel useless;
  for (uint32_t index = 0; index < 400; ++index) {
    const uint32_t hint_us = 1000U << index % 4;
    biased.AddSample({CostSource::kHint, hint_us}, 1s, 3us * hint_us);
    useless.AddSample({CostSource::kHint, hint_us}, 1s, 5ms);
  }
  const HandlerCost cost{CostSource::kHint, 16'000};
  EXPECT_NEAR(biased.Predict(cost, 1s).mean / 1.0ms, 48, 2);
  EXPECT_NEAR(useless.Predict(cost, 1s).mean / 1.0ms, 5, 0.5);
}

}  // namespace
}  // namespace coflow
