// Gathers that healthy hosts can answer complete, whatever fault came before.
#include "gather/gather_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

class GatherRecoveryTest : public GatherTest {
 protected:
  template <typename Message>
  static bool HasFrame(const SimulatedDatagram& datagram) {
    bool has_frame = false;
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Actual>(const Actual& /*frame*/) {
      has_frame |= std::is_same_v<Actual, Message>;
    });
    return has_frame;
  }
  void SetHandlerTime(Duration time) {
    handler = [this, time](HostId, const ServiceCall& call) {
      return Answer{MakeReply(call), time};
    };
  }
  // The replica that the first call goes to.
  HostId WaitForFirstCall() {
    EXPECT_TRUE(cluster->RunUntil([&] { return !calls.empty(); }));
    return calls.front().host;
  }
};

TEST_F(GatherRecoveryTest, ManyRunningShardsAreAskedAgain) {
  Start({.host_count = 21});
  SetHandlerTime(2s);
  Observation& seen = Launch({.timeout = 15s, .shards = MakeShards(20)});
  cluster->RunFor(1900ms);
  cluster->GetFabric().Partition({0}, PartitionDirection::kInbound);
  cluster->RunFor(200ms);
  cluster->GetFabric().HealPartitions();
  ExpectComplete(seen);
  EXPECT_EQ(calls.size(), 20);
}

TEST_F(GatherRecoveryTest, HedgedReplicaTakesOverFromASenderThatCrashes) {
  Start({.host_count = 3, .fabric = {.link_mbps = 100}});
  reply_size = 4 << 20;
  SetHandlerTime(200ms);
  Observation& seen = Launch({.timeout = 8s, .shards = {{1, 2}}});
  const HostId first_host = WaitForFirstCall();
  cluster->RunFor(400ms);
  ASSERT_EQ(calls.size(), 2);
  cluster->GetHost(first_host).Kill();
  ExpectComplete(seen);
}

TEST_F(GatherRecoveryTest, LostAnnouncementAfterAFailoverIsRepaired) {
  Start({.host_count = 3,
         .fabric = {.link_mbps = 100},
         .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  reply_size = 4 << 20;
  SetHandlerTime(20ms);
  Observation& seen = Launch({.timeout = 8s, .shards = {{1, 2}}});
  const HostId first_host = WaitForFirstCall();
  cluster->RunFor(200ms);
  cluster->GetHost(first_host).Kill();
  int dropped_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.source == first_host || !HasFrame<ReplyFrame>(datagram) || dropped_count++ > 0;
  });
  ExpectComplete(seen);
  EXPECT_GT(dropped_count, 1);
  EXPECT_EQ(GetLeadMetrics().requests_failed_over, 1);
}

TEST_F(GatherRecoveryTest, ErrorOfAHedgeIsTheResult) {
  Start({.host_count = 3});
  handler = [&](HostId, const ServiceCall& call) {
    return call.is_hedge ? Answer{tl::unexpected(Error{ErrorCode::kInvalidArgument, "bad query"})}
                         : Answer{MakeReply(call), 10s};
  };
  const Observation& seen = RunGather({.timeout = 5s, .shards = {{1, 2}}});
  ASSERT_EQ(seen.results.size(), 1);
  EXPECT_EQ(seen.results.at(0).result.error().code, ErrorCode::kInvalidArgument);
}

TEST_F(GatherRecoveryTest, FailoverStartsOnAReplicaThatDroppedTheHedge) {
  Start({.host_count = 4});
  SetHandlerTime(1200ms);
  for (int index = 0; index < 20; ++index) {
    for (const HostId host : {1, 2}) ExpectComplete(Launch({.timeout = 5s, .shards = {{host}}}, 3));
  }
  SetHandlerTime(1ms);
  cluster->GetHost(1).Kill();
  for (int index = 0; index < 2; ++index)
    ExpectComplete(Launch({.timeout = 1s, .shards = {{1, 2}}}));
}

TEST_F(GatherRecoveryTest, CallSurvivesTheRestartOfBothServersInTurn) {
  Start({.host_count = 3, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  worker_count = 1;
  for (const HostId host : {1, 2}) {
    cluster->GetHost(host).StopClient();
    cluster->GetHost(host).StartClient();
    Serve(host);
  }
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id == 1 ? 30s : 1ms};
  };
  cluster->RunFor(1ms);
  Launch({.id = 1, .timeout = 40s, .shards = {{1}, {2}}});
  cluster->RunFor(10ms);
  Observation& seen = Launch({.id = 2, .timeout = 60s, .shards = {{2, 1}}});
  cluster->RunFor(100ms);
  const HostId first_host = cluster->GetHost(1).GetMetrics().cached_calls == 2 ? 1 : 2;
  for (const HostId host : {first_host, static_cast<HostId>(3 - first_host)}) {
    cluster->GetHost(host).StopClient();
    cluster->RunFor(10ms);
    cluster->GetHost(host).StartClient();
    Serve(host);
    cluster->RunFor(100ms);
  }
  ExpectComplete(seen);
}

TEST_F(GatherRecoveryTest, SlowLinkOfAnOptionalShardDemotesNothing) {
  Start({.host_count = 3});
  Observation& seen = Launch({.timeout = 1s, .shards = {{1}, {2}}, .required_reply_count = 1});
  SetHandlerTime(100ms);
  cluster->RunFor(10ms);
  const auto propose_demotion = [&](HostId host) {
    std::vector<std::byte> frames;
    EncodeFrame(frames, GatherProposalFrame{.key = cluster->GetHost(0).GetBootId() + 1,
                                            .cause = {.host = host, .side = PortSide::kEgress}});
    SimulatedHost& sender = cluster->GetHost(host);
    SimulatedHost& lead = cluster->GetHost(0);
    lead.GetNode().HandleDatagram(lead.GetLocalTime(),
                                  {host, sender.GetBootId(), sender.TakeSequence(0)}, frames);
    lead.Wake();
    cluster->RunFor(10ms);
  };
  propose_demotion(1);
  EXPECT_EQ(GetLeadMetrics().gathers_demoted, 0);
  propose_demotion(2);
  EXPECT_EQ(GetLeadMetrics().gathers_demoted, 1);
  Finish(seen);
}

TEST_F(GatherRecoveryTest, GathersOfADeadSenderDoNotBlockTheirLead) {
  Start({.host_count = 3, .fabric = {.link_mbps = 100}});
  reply_size = 300'000;
  for (int index = 0; index < 300; ++index) Launch({.timeout = 30s, .shards = {{1}}});
  cluster->RunFor(500ms);
  cluster->GetHost(1).Kill();
  cluster->RunFor(8s);
  reply_size = 100;
  ExpectComplete(Launch({.timeout = 1s, .shards = {{2}}}));
}

TEST_F(GatherRecoveryTest, RelaysForwardLargeRequestsAfterAnIdlePeriod) {
  Start({.host_count = 101, .fabric = {.link_mbps = 10'000}});
  reply_size = 0;
  const GatherRequest request{
      .timeout = 25ms, .shards = MakeShards(100), .requests = {MakeTestPayload(0, 3000)}};
  for (int index = 0; index < 5; ++index) RunGather(request);
  cluster->RunFor(260s);
  ExpectComplete(Launch(request));
  const uint64_t retry_count = GetLeadMetrics().requests_retried;
  for (int index = 0; index < 20; ++index) ExpectComplete(Launch(request));
  EXPECT_EQ(GetLeadMetrics().requests_retried, retry_count);
}

TEST_F(GatherRecoveryTest, RequestsOfCancelledGathersFreeTheQuota) {
  Start({.host_count = 2, .fabric = {.link_mbps = 1000}, .node = {.memory_quota_bytes = 8 << 20}});
  const GatherRequest request{
      .timeout = 60s, .shards = {{1}}, .requests = {MakeTestPayload(0, 1 << 20)}};
  for (const bool loses_cancellations : {false, true}) {
    cluster->GetFabric().SetFilter([=](const SimulatedDatagram& datagram) {
      return !loses_cancellations || !HasFrame<GatherStatusFrame>(datagram);
    });
    for (int index = 0; index < 20; ++index) {
      const Observation& seen = Launch(request);
      cluster->RunFor(2ms);
      cluster->GetHost(0).Stop(seen.request_id);
      cluster->RunFor(2ms);
    }
    if (loses_cancellations) cluster->RunFor(5s);
    ExpectComplete(Launch(request));
  }
}

TEST_F(GatherRecoveryTest, RelayFreesTheRequestOfAGatherThatHasEnded) {
  Start({.host_count = 17, .fabric = {.link_mbps = 1000}});
  std::vector<std::weak_ptr<const Payload>> payloads;
  handler = [&](HostId, const ServiceCall& call) {
    payloads.emplace_back(call.payload);
    return Answer{MakeReply(call)};
  };
  ExpectComplete(Launch(
      {.timeout = 60s, .shards = MakeShards(16), .requests = {MakeTestPayload(0, 100'000)}}));
  ASSERT_GT(cluster->SumMetrics().requests_relayed, 0);
  calls.clear();
  cluster->RunFor(2s);
  for (const auto& payload : payloads) EXPECT_TRUE(payload.expired());
}

TEST_F(GatherRecoveryTest, EvictionPassesTheCallsOfADeadLead) {
  Start(
      {.host_count = 3, .fabric = {.link_mbps = 10'000}, .node = {.memory_quota_bytes = 64 << 20}});
  reply_size = 3000;
  SetHandlerTime(200ms);
  for (int index = 0; index < 20; ++index)
    Launch({.timeout = 60s, .shards = std::vector<ReplicaList>(100, {1})}, 2);
  cluster->RunFor(150ms);
  cluster->GetHost(2).Kill();
  cluster->RunFor(1s);
  reply_size = 8 << 20;
  SetHandlerTime(1ms);
  for (int index = 0; index < 20; ++index)
    ExpectComplete(Launch({.timeout = 60s, .shards = {{1}}}));
}

TEST_F(GatherRecoveryTest, SlowHandlerIsNotMistakenForAQueue) {
  Start({.host_count = 5, .fabric = {.link_mbps = 10'000}});
  SetHandlerTime(500ms);
  for (int index = 0; index < 1000; ++index) {
    Launch({.timeout = 1s, .shards = MakeShards(4)});
    cluster->RunFor(5ms);
  }
  cluster->RunFor(1s);
  EXPECT_EQ(GetLeadMetrics().gathers_completed, 1000);
}

TEST_F(GatherRecoveryTest, OneLateHostShedsNoGatherToAnother) {
  // With few workers, the late host rejects calls; with many, they expire.
  for (const uint32_t count : {4, 16, 32, 48, 64, 128, 10'000}) {
    SCOPED_TRACE(count);
    worker_count = count;
    Start({.host_count = 3, .fabric = {.link_mbps = 10'000}});
    handler = [&](HostId host, const ServiceCall& call) {
      return Answer{MakeReply(call), host == 1 && cluster->GetTime() > Time(500ms) ? 1h : 1ms};
    };
    std::vector<Observation*> gathers;
    for (int index = 0; index < 3000; ++index) {
      if (index % 100 == 0) gathers.push_back(&Launch({.timeout = 50ms, .shards = {{2}}}));
      Launch({.timeout = 50ms, .shards = {{1}, {1}}});
      cluster->RunFor(3ms);
    }
    for (Observation* seen : gathers) ExpectComplete(*seen);
  }
}

TEST_F(GatherRecoveryTest, DemotedGathersResumeAfterABurst) {
  Start({.host_count = 4});
  handler = [&](HostId host, const ServiceCall& call) {
    return host == 1 && call.coflow_id % 2 == 0
               ? Answer{tl::unexpected(Error{ErrorCode::kInvalidArgument, "bad query"})}
               : Answer{MakeReply(call)};
  };
  reply_size = 5000;
  std::vector<ReplicaList> shards(20, {2});
  shards.insert(shards.end(), 20, {3});
  shards.push_back({1});
  std::vector<Observation*> gathers;
  for (CoflowId id = 0; id < 600; ++id)
    gathers.push_back(&Launch({.id = id, .timeout = 60s, .shards = shards}));
  cluster->RunFor(50s);
  for (const Observation* seen : gathers) ASSERT_EQ(seen->results.size(), shards.size());
}

TEST_F(GatherRecoveryTest, NestedGatherIsPromotedWithItsParent) {
  Start({.host_count = 4});
  cluster->GetHost(3).StopClient();
  cluster->GetHost(3).StartClient();
  worker_count = 4;
  Serve(3);
  Observation* nested = nullptr;
  handler = [&](HostId host, const ServiceCall& call) {
    if (host != 3 && call.is_hedge) {
      nested = &Launch({.id = 2,
                        .timeout = 4s,
                        .shards = {{3}},
                        .is_hedge = true,
                        .parent_call_id = call.call_id},
                       host);
    }
    return Answer{MakeReply(call), host == 3 && call.coflow_id == 2 ? 1ms : 1h};
  };
  cluster->RunFor(1ms);
  Launch({.id = 1, .timeout = 60s, .shards = {{3}, {3}, {3}}}, 3);
  cluster->RunFor(1ms);
  calls.clear();
  Launch({.id = 3, .timeout = 5s, .shards = {{1, 2}}});
  const HostId first_host = WaitForFirstCall();
  cluster->RunFor(500ms);
  ASSERT_NE(nested, nullptr);
  ASSERT_FALSE(nested->HasEnded());
  cluster->GetHost(first_host).Kill();
  ExpectComplete(*nested);
}

TEST_F(GatherRecoveryTest, ExpiredThresholdIsNotPassedOnAfterAnIdlePeriod) {
  Start({.host_count = 50, .fabric = {.link_mbps = 10'000}});
  SetHandlerTime(1h);
  for (int index = 0; index < 1000; ++index) {
    Launch({.timeout = 1s, .shards = MakeShards(49)});
    cluster->RunFor(6ms);
  }
  ASSERT_GT(GetLeadMetrics().gathers_shed, 0);
  // A relayed request is forwarded before the relay's next Poll.
  cluster->RunFor(20s);
  int threshold_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    threshold_count += HasFrame<ThresholdFrame>(datagram);
    return true;
  });
  SetHandlerTime(1ms);
  RunGather({.timeout = 1s, .shards = MakeShards(49)});
  EXPECT_EQ(threshold_count, 0);
}

TEST_F(GatherRecoveryTest, RepliesCrossAConfiguredLongPath) {
  Start({.host_count = 3, .fabric = {.rtt = 100ms}, .node = {.initial_rtt = 100ms}});
  for (const HostId host : {0, 1, 2}) {
    cluster->GetHost(host).Kill();
    ASSERT_TRUE(cluster->GetHost(host).Start());
  }
  cluster->RunFor(5s);
  for (const uint64_t size : {100, 100'000}) {
    reply_size = size;
    ExpectComplete(Launch({.timeout = 10s, .shards = MakeShards(2)}));
  }
}

TEST_F(GatherRecoveryTest, JitterIsNotTakenForAnOverloadedUplink) {
  Start({.host_count = 5, .fabric = {.link_mbps = 1000}});
  for (HostId host = 0; host < 5; ++host)
    cluster->GetFabric().SetImpairments(host, {.delay = 1ms, .jitter = 2ms});
  std::vector<ReplicaList> shards;
  for (HostId index = 0; index < 60; ++index)
    shards.push_back({static_cast<HostId>(1 + index % 4)});
  for (int index = 0; index < 60; ++index) {
    reply_size = 5000;
    for (int count = 0; count < 10; ++count)
      ExpectComplete(Launch({.timeout = 5s, .shards = MakeShards(4)}));
    reply_size = 140'000;
    Observation& seen = Launch({.timeout = 5s, .shards = shards});
    ExpectComplete(seen);
    ASSERT_LT(seen.update_delays.back(), 2s);
  }
}

TEST_F(GatherRecoveryTest, PartialRepliesStayWithinThreeTimesTheQuota) {
  constexpr uint64_t kQuotaBytes = 8 << 20;
  Start({.host_count = 41,
         .fabric = {.link_mbps = 10'000},
         .node = {.memory_quota_bytes = kQuotaBytes}});
  reply_size = 3 << 20;
  Observation& seen = Launch({.timeout = 30s, .shards = MakeShards(40)});
  while (!seen.HasEnded()) {
    cluster->RunFor(2ms);
    ASSERT_LE(GetLeadMetrics().payload_bytes_received - seen.results.size() * reply_size,
              3 * kQuotaBytes + reply_size);
  }
  ExpectComplete(seen);
}

TEST_F(GatherRecoveryTest, GathersOfASlowCallerDoNotBlockTheirLead) {
  Start({.host_count = 2, .fabric = {.link_mbps = 1000}});
  SimulatedHost& lead = cluster->GetHost(0);
  reply_size = 100'000;
  lead.GetNode().SetClientSlow(0, true);
  std::vector<Observation*> gathers;
  for (int index = 0; index < 300; ++index) {
    gathers.push_back(&Launch({.timeout = 30s, .shards = {{1}}}));
    cluster->RunFor(2ms);
  }
  cluster->RunFor(1s);
  // The gathers beyond max_planned_count have sent their requests, so those of others would too.
  EXPECT_EQ(calls.size(), 300);
  lead.GetNode().SetClientSlow(0, false);
  lead.Wake();
  for (Observation* seen : gathers) ExpectComplete(*seen);
}

TEST_F(GatherRecoveryTest, RequestsThatWaitAtTheLeadAreSentOnce) {
  // One seed sends 8.14 to 8.23 MB, depending on the nodes' random choices.
  constexpr uint64_t kSeedCount = 64;
  const std::vector<PayloadRef> requests(8, MakeTestPayload(0, 1'000'000));
  uint64_t sent_bytes = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Start({.host_count = 9, .seed = seed, .fabric = {.link_mbps = 2}});
    ExpectComplete(Launch({.timeout = 50s, .shards = MakeShards(8), .requests = requests}));
    EXPECT_LT(GetLeadMetrics().payload_bytes_sent, 8'250'000) << seed;
    sent_bytes += GetLeadMetrics().payload_bytes_sent;
    calls.clear();
  }
  EXPECT_LT(sent_bytes, 8'187'000 * kSeedCount);
}

TEST_F(GatherRecoveryTest, ReplicaThatHasReturnedIsAskedAfterTheLastLacksTheService) {
  Start({.host_count = 3,
         .fabric = {.rtt = 4ms},
         .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  for (const HostId host : {1, 2}) cluster->GetHost(host).StopClient();
  cluster->RunFor(1ms);
  Observation& seen = Launch({.timeout = 1s, .shards = {{1, 2}}});
  ASSERT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().call_errors_sent > 0; }));
  const HostId first_host = cluster->GetHost(1).GetMetrics().call_errors_sent > 0 ? 1 : 2;
  cluster->GetHost(first_host).StartClient();
  Serve(first_host);
  ExpectComplete(seen);
}

TEST_F(GatherRecoveryTest, DeadSendersReserveNoMemory) {
  Start({.host_count = 21, .fabric = {.link_mbps = 1000}, .node = {.memory_quota_bytes = 8 << 20}});
  reply_size = 3 << 20;
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host <= 16 ? 1ms : 500ms};
  };
  Observation& seen = Launch({.timeout = 10s, .min_reply_count = 4, .shards = MakeShards(20)});
  cluster->RunFor(50ms);
  for (HostId host = 1; host <= 16; ++host) cluster->GetHost(host).Kill();
  EXPECT_EQ(Finish(seen).results.size(), 4);
}

TEST_F(GatherRecoveryTest, RoundTripEstimateRecoversThroughSmallReplies) {
  Start({.host_count = 2});
  reply_size = 1 << 20;
  for (int index = 0; index < 100; ++index) {
    Observation& seen = Launch({.timeout = 30s, .shards = {{1}}});
    while (!seen.HasEnded()) {
      cluster->RunFor(300us);
      cluster->GetHost(0).Pause();
      cluster->RunFor(15ms);
      cluster->GetHost(0).Resume();
    }
  }
  ASSERT_GT(Duration(GetLeadMetrics().rtt_ns), 5ms);
  reply_size = 100;
  for (int index = 0; index < 100; ++index)
    ExpectComplete(Launch({.timeout = 100ms, .shards = {{1}}}));
  EXPECT_LT(Duration(GetLeadMetrics().rtt_ns), 2ms);
}

}  // namespace
}  // namespace coflow
