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
  SetHandlerTime(300ms);
  Observation& seen = Launch({.timeout = 8s, .shards = {{1, 2}}});
  const HostId first_host = WaitForFirstCall();
  cluster->RunFor(400ms);
  cluster->GetHost(first_host).Kill();
  int dropped_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.source == first_host || !HasFrame<ReplyFrame>(datagram) || dropped_count++ > 0;
  });
  ExpectComplete(seen);
  EXPECT_GT(dropped_count, 1);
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
    if (loses_cancellations) cluster->RunFor(2s);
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
