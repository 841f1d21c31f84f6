// A shard frees an unsent reply only if its lead is silent, or no longer needs it.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class UnsentReplyTest : public GatherTest {
 protected:
  static constexpr HostId kShardHost = 1;
  static constexpr HostId kOtherLead = 2;
  static constexpr size_t kReplyCount = 16;  // They take 62% of the quota.

  void SetUp() override {
    Start({.host_count = 9, .fabric = {.link_mbps = 20}, .node = {.memory_quota_bytes = 8 << 20}});
    reply_size = 260'000;
    handler = [this](HostId host, const ServiceCall& call) {
      return Answer{MakeReply(call), host == kShardHost ? 200ms : 0ms};
    };
    first = &LaunchAtShard(0);
    ASSERT_TRUE(cluster->RunUntil([&] { return calls.size() == kReplyCount; }));
  }
  Observation& LaunchAtShard(HostId lead) {
    return Launch({.timeout = 30s, .shards = std::vector<ReplicaList>(kReplyCount, {kShardHost})},
                  lead);
  }
  void LaunchUrgentGather() {
    GatherRequest urgent{.timeout = 20s};
    for (HostId host = 3; host < 9; ++host) urgent.shards.insert(urgent.shards.end(), 8, {host});
    Launch(urgent);
  }
  void DropDatagrams(HostId source, HostId destination) {
    cluster->GetFabric().SetFilter([source, destination](const SimulatedDatagram& datagram) {
      return datagram.source != source || datagram.destination != destination;
    });
  }
  [[nodiscard]] size_t CountRunsOfFirstGather() const {
    return std::ranges::count_if(calls, [](const ReceivedCall& received) {
      return received.host == kShardHost && received.call.caller_host == 0;
    });
  }
  void SetCallerPaused(bool is_paused) {
    cluster->GetHost(0).GetNode().SetClientSlow(0, is_paused);
    cluster->GetHost(0).Wake();
  }

  Observation* first = nullptr;
};

TEST_F(UnsentReplyTest, StaysWhileItsLeadServesAnUrgentGather) {
  LaunchUrgentGather();
  cluster->RunFor(3s);
  LaunchAtShard(kOtherLead);
  ExpectComplete(*first);
  EXPECT_EQ(CountRunsOfFirstGather(), kReplyCount);
}

TEST_F(UnsentReplyTest, IsFreedAfterALostCancellation) {
  DropDatagrams(0, kShardHost);
  cluster->GetHost(0).Stop(first->request_id);
  cluster->RunFor(50ms);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(2s);
  EXPECT_EQ(cluster->GetHost(kShardHost).GetMetrics().cached_reply_bytes, 0);
}

TEST_F(UnsentReplyTest, IsFreedAfterARestartOfItsLead) {
  cluster->GetHost(0).Kill();
  ASSERT_TRUE(cluster->GetHost(0).Start());
  cluster->RunFor(2s);
  EXPECT_EQ(cluster->GetHost(kShardHost).GetMetrics().cached_reply_bytes, 0);
}

TEST_F(UnsentReplyTest, MakesRoomWhileItsCallerIsPaused) {
  SimulatedHost& lead = cluster->GetHost(0);
  lead.GetNode().SetClientSlow(0, true);
  cluster->RunFor(2s);
  ExpectComplete(LaunchAtShard(kOtherLead));
  lead.GetNode().SetClientSlow(0, false);
  lead.Wake();
  ExpectComplete(*first);
}

TEST_F(UnsentReplyTest, StaysOnceItsCallerHasResumed) {
  SetCallerPaused(true);
  cluster->RunFor(4500ms);
  SetCallerPaused(false);
  LaunchAtShard(kOtherLead);
  ExpectComplete(*first);
  EXPECT_EQ(CountRunsOfFirstGather(), kReplyCount);
}

TEST_F(UnsentReplyTest, StaysIfTheNoticeOfTheResumptionIsLost) {
  SetCallerPaused(true);
  cluster->RunFor(9s);
  DropDatagrams(0, kShardHost);
  SetCallerPaused(false);
  cluster->RunFor(20ms);
  cluster->GetFabric().SetFilter(nullptr);
  LaunchUrgentGather();
  cluster->RunFor(1300ms);
  LaunchAtShard(kOtherLead);
  ExpectComplete(*first);
  EXPECT_EQ(CountRunsOfFirstGather(), kReplyCount);
}

TEST_F(UnsentReplyTest, MakesRoomWhileItsCallerIsPausedAgain) {
  SetCallerPaused(true);
  cluster->RunFor(9s);
  SetCallerPaused(false);
  cluster->RunFor(5ms);
  SetCallerPaused(true);
  cluster->RunFor(1500ms);
  ExpectComplete(LaunchAtShard(kOtherLead));
}

TEST_F(UnsentReplyTest, MakesRoomInAOneWayPartition) {
  cluster->RunFor(250ms);
  DropDatagrams(kShardHost, 0);
  cluster->RunFor(3s);
  ExpectComplete(LaunchAtShard(kOtherLead));
  cluster->GetFabric().SetFilter(nullptr);
  ExpectComplete(*first);
}

}  // namespace
}  // namespace coflow
