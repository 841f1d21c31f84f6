#include "core/directory/gossip_rings.h"
#include "directory/directory_fixture.h"

namespace coflow {
namespace {

TEST_F(DirectoryTest, ClusterWithoutShardIdsOrJoinersSendsNothing) {
  Start({.listed_count = 20});
  const auto replies = GetMachine(3).Gather({1}, "query", 100ms);
  const uint64_t sent_count = SumSentCounts();
  network->RunFor(1min);
  EXPECT_EQ(SummarizeGather(*replies).status, Status::kMissed);
  EXPECT_EQ(SumSentCounts(), sent_count);
  EXPECT_EQ(SumMetric(&NodeMetrics::directory_hosts), 0);
}

TEST_F(DirectoryTest, FirstRegistrationReachesEveryHostBeforeItIsConfirmed) {
  Start({.listed_count = 100, .is_verified = true});
  const auto replies = Serve(7, {40, 41});
  ASSERT_TRUE(network->RunUntil([&] { return !replies->empty(); }, 1s));
  for (const Machine& machine : network->machines)
    EXPECT_THAT(GetView(machine)[GetMachine(7).GetAddress()], testing::ElementsAre(40, 41));
  EXPECT_TRUE(WaitUntilConverged(1s));
}

TEST_F(DirectoryTest, FrequentChangesReachEveryHostBeforeTheyAreConfirmed) {
  Start({.listed_count = 100, .is_verified = true});
  ServeOwnShards();
  ASSERT_TRUE(WaitUntilConverged(1s));
  for (uint64_t round = 0; round < 10; ++round) {
    for (size_t index = 1; index <= 30; ++index) {
      Serve(index, {round});
      network->RunFor(20ms);
    }
    const auto replies = Serve(0, {1000 + round});
    ASSERT_TRUE(network->RunUntil([&] { return !replies->empty(); }, 2001ms));
    for (const Machine& machine : network->machines)
      ASSERT_EQ(GetView(machine)[GetMachine(0).GetAddress()], served_ids[0]);
  }
}

TEST_F(DirectoryTest, HostsThatRegisterDuringTheirFirstHandshakesConverge) {
  network.emplace(AddressedNetworkOptions{.listed_count = 150});
  ServeOwnShards();
  EXPECT_TRUE(WaitUntilConverged(1s));
}

TEST_F(DirectoryTest, SteadyStateTakesFewerThanTwoDatagramsPerSecond) {
  Start({.listed_count = 10}, 40);
  ServeOwnShards();
  network->RunFor(10s);
  const uint64_t sent_count = SumSentCounts();
  network->RunFor(100s);
  EXPECT_LT(SumSentCounts() - sent_count, 2 * 50 * 100);
  EXPECT_EQ(SumMetric(&NodeMetrics::directory_suspicions), 0);
  EXPECT_TRUE(HasConverged());
}

TEST_F(DirectoryTest, LargeRecordsConvergeUnderLoss) {
  Start({.listed_count = 12, .loss = 0.2});
  for (size_t index = 0; index < 12; ++index) Serve(index, MakeShardIds(8000, index + 1));
  EXPECT_TRUE(WaitUntilConverged(20s));
}

TEST_F(DirectoryTest, RecordPastItsLimitIsRefusedAndChangesNothing) {
  Start({.listed_count = 3});
  const auto serve = [&](uint32_t uid, size_t shard_count) {
    const auto replies =
        GetMachine(0).Submit(ServeRequest{"large", {.shard_ids = MakeShardIds(shard_count)}}, uid);
    network->RunFor(100ms);
    const auto* error = std::get_if<Error>(&replies->at(0));
    return error != nullptr ? error->message : "";
  };
  EXPECT_EQ(serve(1, 8000), "");
  EXPECT_THAT(serve(1, 300), testing::HasSubstr("for uid 1; the limits are 16384 and 8192"));
  EXPECT_EQ(serve(2, 7000), "");
  EXPECT_THAT(serve(3, 1000), testing::HasSubstr("the limits are 16384 and 8192"));
  EXPECT_EQ(GetView(GetMachine(1))[GetMachine(0).GetAddress()].size(), 15'000);
}

TEST_F(DirectoryTest, BurstOfUpdatesIsStoredTwice) {
  Start({.listed_count = 3});
  ServeOwnShards();
  network->RunFor(1s);
  const uint64_t change_count = GetMachine(0).GetNode().GetMetrics().directory_changes;
  std::shared_ptr<const Machine::Replies> replies;
  for (uint64_t id = 0; id < 500; ++id) replies = Serve(0, {id});
  ASSERT_TRUE(network->RunUntil([&] { return !replies->empty(); }, 1s));
  EXPECT_TRUE(HasConverged());
  EXPECT_EQ(GetMachine(0).GetNode().GetMetrics().directory_changes, change_count + 2);
}

TEST_F(DirectoryTest, DigestsRepairMissedPushes) {
  Start({.listed_count = 30});
  ServeOwnShards();
  ASSERT_TRUE(WaitUntilConverged(1s));
  network->is_blocked = [](size_t /*source*/, size_t destination) { return destination == 5; };
  Serve(9, {99});
  network->RunFor(100ms);
  network->is_blocked = nullptr;
  ASSERT_FALSE(HasConverged());
  EXPECT_TRUE(WaitUntilConverged(5s));
}

TEST_F(DirectoryTest, KilledHostsExpire) {
  Start({.listed_count = 20}, 40);
  ServeOwnShards();
  network->RunFor(5s);
  for (size_t index = 0; index < 60; index += 3) GetMachine(index).Kill();
  EXPECT_TRUE(WaitUntilConverged(20s));
  // The tombstones end, and bring nothing back.
  network->RunFor(11min);
  EXPECT_TRUE(HasConverged());
}

// K1410.
class MassFailureTest : public DirectoryTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kListedCount = 12;

  // The listed hosts change their records in turn, and each change must be known once confirmed.
  void ExpectConfirmedChanges(Duration duration) {
    const Time end_time = network->GetTime() + duration;
    for (uint64_t number = 0; network->GetTime() < end_time; ++number) {
      const size_t origin = number % kListedCount;
      const auto replies = Serve(origin, {number});
      ASSERT_TRUE(network->RunUntil([&] { return !replies->empty(); }, 2001ms));
      for (size_t index = 0; index < kListedCount; ++index) {
        ASSERT_EQ(GetView(GetMachine(index))[GetMachine(origin).GetAddress()], served_ids[origin])
            << "host " << index;
      }
    }
  }
};

TEST_P(MassFailureTest, ChangesReachTheRunningHostsAfterMostHaveBeenKilled) {
  Start({.seed = GetParam(), .listed_count = kListedCount}, 20 * GetParam());
  ExpectConfirmedChanges(3s);
  for (size_t index = kListedCount; index < network->machines.size(); ++index)
    GetParam() % 3 == 0 ? GetMachine(index).Stop() : GetMachine(index).Kill();
  ExpectConfirmedChanges(5s);
  EXPECT_TRUE(WaitUntilConverged(10s));
}

TEST_P(MassFailureTest, ChangesReachTheRunningHostsWhileJoinersKeepDying) {
  Start({.seed = GetParam(), .listed_count = kListedCount});
  for (int count = 0; count < 150; ++count) {
    Machine& joiner = network->AddMachine();
    const Time start_time = network->GetTime() + count * 200ms + 1ms * (network->random() % 200);
    network->queue.Schedule(start_time, [this, &joiner] { joiner.Join(&GetMachine(0)); });
    network->queue.Schedule(start_time + 100ms * GetParam(), [&joiner] { joiner.Kill(); });
  }
  ExpectConfirmedChanges(30s);
  EXPECT_LT(GetView(GetMachine(0)).size(), kListedCount + 60);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MassFailureTest, testing::Range<uint64_t>(1, 9));

TEST_F(DirectoryTest, HostThatHearsNobodyAccusesFewOthers) {
  Start({.listed_count = 200, .is_verified = true});
  ServeOwnShards();
  network->RunFor(5s);
  network->is_blocked = [](size_t /*source*/, size_t destination) { return destination == 5; };
  Serve(5, {99});
  network->RunFor(10s);
  EXPECT_LT(GetMachine(5).GetNode().GetMetrics().directory_suspicions, 20);
}

TEST_F(DirectoryTest, ShortPauseRemovesNoHost) {
  Start({.listed_count = 20});
  ServeOwnShards();
  network->RunFor(5s);
  GetMachine(4).SetPaused(true);
  for (int step = 0; step < 150; ++step) {
    if (step == 60) GetMachine(4).SetPaused(false);
    network->RunFor(100ms);
    ASSERT_EQ(SumMetric(&NodeMetrics::directory_hosts), 20 * 20);
  }
  EXPECT_TRUE(HasConverged());
}

TEST_F(DirectoryTest, HealedPartitionRemovesNoHostOfTheSameSide) {
  Start({.listed_count = 20}, 20);
  ServeOwnShards();
  network->RunFor(5s);
  network->is_blocked = [](size_t source, size_t destination) {
    return (source ^ destination) % 2;
  };
  Serve(2, {102});
  Serve(3, {103});
  network->RunFor(1min);
  ASSERT_EQ(SumMetric(&NodeMetrics::directory_hosts), 40 * 20);
  network->is_blocked = nullptr;
  uint64_t host_count = 0;
  for (int step = 0; step < 200; ++step) {
    network->RunFor(10ms);
    ASSERT_LE(std::exchange(host_count, SumMetric(&NodeMetrics::directory_hosts)),
              SumMetric(&NodeMetrics::directory_hosts));
  }
  EXPECT_TRUE(HasConverged());
}

// A restarted host drops what its predecessors have sent before their handshakes with it.
TEST_F(DirectoryTest, RestartedJoinerMissesNoChangeDuringItsHandshakes) {
  Start({}, 100);
  ServeOwnShards();
  network->RunFor(5s);
  for (size_t index = 70; index < 80; ++index) {
    GetMachine(index).Stop();
    network->RunFor(2s);
    // The seed is the last to get the change.
    network->is_blocked = [index](size_t source, size_t destination) {
      return destination == 0 && source != index;
    };
    Serve(80, {1000 + index});
    network->RunFor(20ms);
    GetMachine(index).Join(&GetMachine(0));
    network->RunFor(20ms);
    EXPECT_EQ(GetView(GetMachine(index))[GetMachine(80).GetAddress()], served_ids[80]);
    network->is_blocked = nullptr;
  }
}

TEST_F(DirectoryTest, RestartedLeadHoldsItsGatherWhileItsPeersAreSlow) {
  Start({.listed_count = 5});
  ServeOwnShards();
  network->RunFor(1s);
  GetMachine(0).Kill();
  for (size_t index = 1; index < 5; ++index) GetMachine(index).SetPaused(true);
  GetMachine(0).StartListed();
  const auto replies = GetMachine(0).Gather({1, 2}, "query", 2s);
  network->RunFor(500ms);
  for (size_t index = 1; index < 5; ++index) GetMachine(index).SetPaused(false);
  network->RunFor(2s);
  EXPECT_EQ(SummarizeGather(*replies).status, Status::kComplete);
}

// In a small cluster, one host can be another's predecessor on every ring.
TEST(GossipRingsTest, NoHostOfASmallClusterHasOnlyOneSource) {
  for (HostId first_host = 0; first_host < 1000; ++first_host) {
    const HostId end_host = first_host + 3 + first_host % 6;
    std::map<HostId, int> source_counts;
    for (HostId host = first_host; host < end_host; ++host) {
      GossipRings rings(host);
      for (HostId other_host = first_host; other_host < end_host; ++other_host)
        rings.AddHost(other_host);
      for (const HostId successor : rings.ListSuccessors()) ++source_counts[successor];
    }
    for (HostId host = first_host; host < end_host; ++host) ASSERT_GT(source_counts[host], 1);
  }
}

TEST_F(DirectoryTest, RestartedHostKeepsItsShardsListedAndLoadsTheOthers) {
  Start({.listed_count = 20});
  ServeOwnShards();
  for (uint64_t id = 0; id < 10; ++id) Serve(4, {4, 100 + id});
  network->RunFor(5s);
  for (const bool is_clean : {true, false}) {
    is_clean ? GetMachine(4).Stop() : GetMachine(4).Kill();
    network->RunFor(100ms);
    EXPECT_EQ(SumMetric(&NodeMetrics::directory_hosts), 19 * 20);
    GetMachine(4).StartListed();
    Serve(4, {4, 200U + is_clean});
    ExpectCompleteGather(GetMachine(4), MakeShardIds(20));
    EXPECT_TRUE(WaitUntilConverged(100ms));
  }
}

}  // namespace
}  // namespace coflow
