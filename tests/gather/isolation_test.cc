// Feasible gathers are not delayed, refused or shed because of unrelated work.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class GatherIsolationTest : public GatherTest {
 protected:
  static constexpr uint32_t kOtherUid = kSimulatedUid + 1;

  void StartPublicService(SimulatedClusterOptions options) {
    options.store_kind = StoreKind::kNone;
    cluster = std::make_unique<SimulatedCluster>(options);
    for (size_t host = 0; host < options.host_count; ++host) Serve(host, {.allow_all_users = true});
    cluster->RunFor(1ms);
  }
  // More gathers than the plan of host 0 has slots.
  void StartLongGathers() {
    handler = [this](HostId host, const ServiceCall& call) {
      return Answer{host == 1 ? MakeTestPayload(0, 100'000) : MakeReply(call)};
    };
    StartPublicService({.host_count = 3,
                        .fabric = {.link_mbps = 10},
                        .node = {.gather = {.max_planned_count = 16}}});
    for (int index = 0; index < 60; ++index) Launch({.timeout = 59s, .shards = {{1}}});
    cluster->RunFor(500ms);
  }
  // Returns the time until the handler of a new gather runs.
  Duration MeasureRequestDelay(Duration timeout) {
    const Time start_time = cluster->GetTime();
    const auto has_call = std::make_shared<bool>(false);
    const std::string service = std::to_string(start_time.time_since_epoch().count());
    cluster->GetHost(2).Submit(ServeRequest{service}, [has_call](const NodeReply& reply) {
      *has_call |= std::holds_alternative<ServiceCall>(reply);
    });
    const Observation& seen = Launch({.service = service, .timeout = timeout, .shards = {{2}}});
    cluster->RunUntil([&] { return *has_call; }, 1s);
    cluster->GetHost(0).Stop(seen.request_id);
    return cluster->GetTime() - start_time;
  }
};

TEST_F(GatherIsolationTest, UrgentGatherDoesNotWaitForASlot) {
  StartLongGathers();
  for (int count = 0; count < 20; ++count) EXPECT_LT(MeasureRequestDelay(30ms), 10ms);
}

TEST_F(GatherIsolationTest, OtherUserDoesNotWaitForASlot) {
  StartLongGathers();
  for (const HostId host : {0, 2}) cluster->GetHost(host).SetUid(kOtherUid);
  for (int count = 0; count < 20; ++count) EXPECT_LT(MeasureRequestDelay(60s), 10ms);
}

class HedgeIsolationTest : public GatherTest {
 protected:
  // When the handler of a call starts and ends, after its delivery.
  using RunTimes = std::function<std::pair<Duration, Duration>(const ServiceCall&)>;

  // Host 0 also calls another service. In every fourth gather of kTestService, the first replica of
  // one shard stalls. Returns how many of those gathers miss.
  size_t CountMisses(size_t shard_count, const RunTimes& get_other_run_times) {
    Start({.host_count = 41, .fabric = {.link_mbps = 10'000}});
    for (HostId host = 1; host <= 40; ++host) {
      SimulatedHost& server = cluster->GetHost(host);
      server.Submit(ServeRequest{"other", {.concurrency = 1000}}, [&](const NodeReply& reply) {
        const auto* call = std::get_if<ServiceCall>(&reply);
        if (call == nullptr) return;
        const auto [start, end] = get_other_run_times(*call);
        const PayloadRef payload = MakeReply(*call);
        const AnswerRequest answer{call->call_id, server.GetLocalTime() + start,
                                   ComputePayloadChecksum(payload), payload,
                                   server.GetLocalTime() + end};
        cluster->GetQueue().Schedule(cluster->GetTime() + end,
                                     [&server, answer] { server.Submit(answer, nullptr); });
      });
    }
    std::set<CoflowId> stalled_ids;
    handler = [&](HostId /*host*/, const ServiceCall& call) {
      const bool stalls = call.coflow_id % 4 == 3 &&
                          call.shard_index == call.coflow_id / 4 % shard_count &&
                          stalled_ids.insert(call.coflow_id).second;
      return Answer{MakeReply(call), stalls ? 1s : 1ms};
    };
    std::vector<Observation*> observations;
    for (CoflowId id = 0; id < 600; ++id, cluster->RunFor(10ms)) {
      Launch({.service = "other", .id = id, .timeout = 100ms, .shards = MakeShards(20, 2)});
      if (id % 5 != 0) continue;
      observations.push_back(
          &Launch({.id = id / 5, .timeout = 100ms, .shards = MakeShards(shard_count, 2)}));
    }
    return std::ranges::count_if(observations, [&](Observation* seen) {
      return Finish(*seen).updates.back().status != Status::kComplete;
    });
  }
};

// K2142. A tenth of the other service's calls are slow on every replica, so its hedges lose.
TEST_F(HedgeIsolationTest, LosingHedgesOfAnotherServiceTakeNoTokens) {
  const auto get_run_times = [](const ServiceCall& call) {
    return std::pair(0ms, (call.coflow_id + call.shard_index) % 10 == 0 ? 60ms : 1ms);
  };
  EXPECT_EQ(CountMisses(20, get_run_times), 0);
}

// The other service's processes start each handler up to 80 ms late.
TEST_F(HedgeIsolationTest, LateProcessesOfAnotherServiceDelayNoHedge) {
  const auto get_run_times = [](const ServiceCall& call) {
    const Duration delay = 20ms * static_cast<int>(call.coflow_id % 5);
    return std::pair(delay, delay + 1ms);
  };
  EXPECT_EQ(CountMisses(8, get_run_times), 0);
}

TEST_F(GatherIsolationTest, UnsentRepliesLeaveRoomForAnotherUser) {
  StartPublicService({.host_count = 3, .node = {.memory_quota_bytes = 8 << 20}});
  reply_size = 260'000;
  handler = [this](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 100ms}; };
  for (int count = 0; count < 40; ++count) Launch({.timeout = 30s, .shards = {{1}}});
  cluster->RunFor(50ms);
  cluster->GetHost(0).Kill();
  cluster->RunFor(2s);
  cluster->GetHost(2).SetUid(kOtherUid);
  GatherRequest request{.timeout = 2s, .shards = std::vector<ReplicaList>(6, {1})};
  request.service_owner_uid = kSimulatedUid;
  ExpectComplete(Launch(request, 2));
}

TEST_F(GatherIsolationTest, RepliesForADeadLeadMakeRoomForTheSameUser) {
  Start({.host_count = 3, .node = {.memory_quota_bytes = 8 << 20}});
  reply_size = 260'000;
  handler = [this](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 100ms}; };
  const GatherRequest request{.timeout = 30s, .shards = std::vector<ReplicaList>(16, {1})};
  Observation& first = Launch(request);
  cluster->RunFor(50ms);
  cluster->GetHost(0).Pause();
  cluster->RunFor(2s);
  ExpectComplete(Launch(request, 2));
  // The lead was only paused, so the evicted calls run again.
  cluster->GetHost(0).Resume();
  ExpectComplete(first);
}

TEST_F(GatherIsolationTest, DiscardedReplyFailsOver) {
  StartPublicService(
      {.host_count = 4, .fabric = {.link_mbps = 100}, .node = {.memory_quota_bytes = 8 << 20}});
  reply_size = 260'000;
  handler = [this](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 100ms}; };
  std::vector<Observation*> gathers(24);
  cluster->GetHost(3).SetDraining(true);
  for (Observation*& seen : gathers) seen = &Launch({.timeout = 5s, .shards = {{1, 3}}});
  cluster->RunUntil([&] { return calls.size() == gathers.size(); });
  cluster->GetHost(3).SetDraining(false);
  cluster->GetHost(0).Pause();
  cluster->RunFor(200ms);
  cluster->GetHost(2).SetUid(kOtherUid);
  GatherRequest request{.timeout = 2s, .shards = std::vector<ReplicaList>(4, {1})};
  request.service_owner_uid = kSimulatedUid;
  ExpectComplete(Launch(request, 2));
  EXPECT_GT(cluster->GetHost(1).GetMetrics().call_errors_sent, 0);
  // The first user keeps its share.
  request.shards.resize(12, {1});
  EXPECT_EQ(Finish(Launch(request, 2)).updates.back().miss_reason, MissReason::kShardFailed);
  cluster->GetHost(0).Resume();
  for (Observation* seen : gathers) ExpectComplete(*seen);
}

TEST_F(GatherIsolationTest, UnsentReplyAboveTheShareGetsNoSmallCallRefused) {
  handler = [this](HostId, const ServiceCall& call) {
    return Answer{call.caller_host == 0 ? MakeTestPayload(0, 2'700'000) : MakeReply(call)};
  };
  Start({.host_count = 3, .fabric = {.link_mbps = 20}, .node = {.memory_quota_bytes = 4 << 20}});
  Observation& large = Launch({.timeout = 5s, .shards = {{1}}});
  cluster->RunFor(100ms);
  ExpectComplete(Launch({.timeout = 500ms, .shards = {{1}}}, 2));
  EXPECT_EQ(Finish(large).updates.back().status, Status::kComplete);
}

// Hosts 1 and 2 are aggregators, which answer when their nested gathers end.
TEST_F(GatherIsolationTest, DeadOptionalLeafShedsNoRootGather) {
  Start({.host_count = 6, .fabric = {.link_mbps = 1000}});
  for (const HostId host_id : {1, 2}) {
    SimulatedHost& host = cluster->GetHost(host_id);
    const auto handle_call = [&host](const NodeReply& reply) {
      const auto* call = std::get_if<ServiceCall>(&reply);
      if (call == nullptr) return;
      const Time start_time = host.GetLocalTime();
      GatherRequest request{.service = kTestService,
                            .deadline = start_time + 280ms,
                            .timeout = 280ms,
                            .shards = {{3}, {4}, {5}},
                            .requests = {call->payload}};
      request.required_reply_count = 2;
      request.parent_call_id = call->call_id;
      host.Submit(request, [&host, start_time, call_id = call->call_id](const NodeReply& nested) {
        const auto* progress = std::get_if<GatherProgress>(&nested);
        if (progress == nullptr || !progress->update || !IsTerminal(progress->update->status))
          return;
        const PayloadRef payload = MakeTestPayload(0, 10);
        host.Submit(AnswerRequest{call_id, start_time, ComputePayloadChecksum(payload), payload,
                                  host.GetLocalTime()},
                    nullptr);
      });
    };
    host.Submit(ServeRequest{"aggregate", {.concurrency = 256}}, handle_call);
  }
  cluster->RunFor(1ms);
  for (int count = 0; count < 1500; ++count) {
    if (count == 500) cluster->GetHost(5).Kill();
    Launch({.service = "aggregate", .timeout = 300ms, .shards = MakeShards(2)});
    cluster->RunFor(5ms);
  }
  cluster->RunFor(1s);
  EXPECT_EQ(GetLeadMetrics().gathers_shed, 0);
  EXPECT_EQ(GetLeadMetrics().gathers_completed, 1500);
}

TEST_F(GatherIsolationTest, RareReorderingIsNoOverloadedUplink) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Start({.host_count = 4, .seed = seed, .fabric = {.link_mbps = 1000}});
    for (HostId host = 0; host < 4; ++host)
      cluster->GetFabric().SetImpairments(host, {.reordering = 0.05, .reorder_delay = 5ms});
    const GatherRequest request{
        .timeout = 300ms, .shards = MakeShards(3), .requests = {MakeTestPayload(0, 33'000)}};
    for (int count = 0; count < 1000; ++count) {
      RunGather(request);
      cluster->RunFor(20ms);
      calls.clear();
    }
    EXPECT_EQ(GetLeadMetrics().gathers_demoted, 0) << "seed " << seed;
  }
}

TEST_F(GatherIsolationTest, OtherRequestsDoNotDelayTheDeadlineOfALargeOne) {
  Start({.host_count = 2, .fabric = {.link_mbps = 10}});
  const Time deadline = cluster->GetHost(1).GetLocalTime() + 1500ms;
  Observation& seen =
      Launch({.timeout = 1500ms, .shards = {{1}}, .requests = {MakeTestPayload(0, 1 << 20)}});
  while (!seen.HasEnded()) {
    Launch({.timeout = 1s, .shards = {{1}}});
    cluster->RunFor(20ms);
  }
  const auto large = std::ranges::find_if(calls, [](const ReceivedCall& received) {
    return received.call.payload->GetSize() == 1 << 20;
  });
  ASSERT_NE(large, calls.end());
  EXPECT_LT(large->call.deadline - deadline, 20ms);
}

TEST_F(GatherIsolationTest, CancelledRequestsForSeveralShardsFreeTheQuota) {
  Start({.host_count = 2, .fabric = {.link_mbps = 1000}, .node = {.memory_quota_bytes = 8 << 20}});
  const GatherRequest request{
      .timeout = 60s, .shards = {{1}, {1}}, .requests = {MakeTestPayload(0, 1 << 20)}};
  for (int count = 0; count < 20; ++count) {
    const Observation& seen = Launch(request);
    cluster->RunFor(2ms);
    cluster->GetHost(0).Stop(seen.request_id);
    cluster->RunFor(2ms);
  }
  ExpectComplete(Launch(request));
}

}  // namespace
}  // namespace coflow
