// Dead hosts with many shards must not take what the live shards of the gather need.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using DeadHostTest = GatherTest;

TEST_F(DeadHostTest, LiveShardIsAskedAgain) {
  Start({.host_count = 4});
  cluster->GetHost(1).Kill();
  std::vector<ReplicaList> shards(400, ReplicaList{1});
  shards.insert(shards.end(), {{2}, {3}});
  cluster->GetFabric().SetFilter(
      [](const SimulatedDatagram& datagram) { return datagram.destination != 3; });
  Observation& seen = Launch({.timeout = 2s, .min_reply_count = 2, .shards = shards});
  cluster->RunFor(1s);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_EQ(Finish(seen).updates.back().miss_reason, MissReason::kEnoughReplies);
}

// Only hosts 1 and 2 survive, and their replies come last.
TEST_F(DeadHostTest, UnreachableSendersReserveNoMemory) {
  constexpr HostId kLastHost = 12;
  reply_size = 100'000;
  handler = [this](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host <= 2 ? 300ms : 0ms};
  };
  Start({.host_count = kLastHost + 1,
         .fabric = {.link_mbps = 10'000},
         .node = {.memory_quota_bytes = 16 << 20}});
  std::vector<ReplicaList> shards;
  for (HostId host = 1; host <= kLastHost; ++host)
    shards.insert(shards.end(), 100, ReplicaList{host});
  Observation& seen = Launch({.timeout = 1s, .min_reply_count = 200, .shards = shards});
  ASSERT_TRUE(
      cluster->RunUntil([&] { return GetLeadMetrics().payload_bytes_received > 10'000'000; }));
  for (HostId host = 3; host <= kLastHost; ++host) cluster->GetHost(host).Kill();
  EXPECT_EQ(Finish(seen).updates.back().miss_reason, MissReason::kEnoughReplies);
}

// An urgent gather keeps the port busy, so the late bytes arrive before the retry has its turn.
TEST_F(DeadHostTest, AsksAgainAfterLateBytesHaveCancelledARetry) {
  Start({.host_count = 11, .fabric = {.link_mbps = 100}});
  reply_size = 500'000;
  Observation& seen = Launch({.timeout = 5s, .shards = {{10}}});
  cluster->RunFor(10ms);
  SimulatedHost& sender = cluster->GetHost(10);
  sender.Pause();
  Launch({.timeout = 900ms, .shards = MakeShards(9)});
  cluster->RunFor(80ms);
  sender.Resume();
  cluster->RunFor(50ms);
  sender.Kill();
  ASSERT_TRUE(sender.Start());
  Serve(10);
  ExpectComplete(seen);
}

// K1805
TEST_F(DeadHostTest, CallsToADeadHostLeaveTheRetriesToLiveOnes) {
  Start({.host_count = 4, .fabric = {.link_mbps = 10'000}});
  for (int count = 0; count < 20; ++count) RunGather({.timeout = 150ms, .shards = MakeShards(3)});
  cluster->GetHost(1).Kill();
  for (int count = 0; count < 100; ++count) {
    Launch({.timeout = 1s, .shards = {{1}}});
    cluster->RunFor(100ms);
  }
  bool has_dropped = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.destination != 2 || std::exchange(has_dropped, true);
  });
  ExpectComplete(Launch({.timeout = 150ms, .shards = {{2}, {3}}}));
  EXPECT_TRUE(has_dropped);
}

// K2130. The first request to host 1 is lost, and so is the frame that would prove it.
TEST_F(DeadHostTest, LossesDoNotPostponeLaterRetries) {
  Start({.host_count = 8, .fabric = {.link_mbps = 10'000, .rtt = 2ms}});
  bool has_dropped = true;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.source == 1) return datagram.has_payload;
    return datagram.destination != 1 || std::exchange(has_dropped, true);
  });
  for (int count = 0; count < 30; ++count) {
    has_dropped = count < 20;
    ExpectComplete(Launch({.timeout = 150ms, .shards = MakeShards(7)}));
    EXPECT_TRUE(has_dropped);
  }
}

// K1802. Each check of a gather is an event, and visits all of its shards.
TEST_F(DeadHostTest, WideGathersShareOneRateOfChecks) {
  Start({.host_count = 3, .fabric = {.link_mbps = 10'000}});
  cluster->GetHost(1).Kill();
  for (int count = 0; count < 16; ++count) {
    Launch({.timeout = 60s, .shards = std::vector<ReplicaList>(8192, {1})});
    cluster->RunFor(31ms);
  }
  cluster->RunFor(2s);
  const uint64_t event_count = cluster->GetQueue().GetEventCount();
  cluster->RunFor(1s);
  EXPECT_LT(cluster->GetQueue().GetEventCount() - event_count, 400);

  // The checks of narrow gathers do not wait for them.
  bool has_dropped = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.destination != 2 || std::exchange(has_dropped, true);
  });
  ExpectComplete(Launch({.timeout = 100ms, .shards = {{2}}}));
}

}  // namespace
}  // namespace coflow
