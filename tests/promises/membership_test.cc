// What jobs see while hosts are lost for good, drained, removed and added.
#include <fmt/ranges.h>

#include <numeric>

#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Host 0 receives, and its first witnesses are hosts 1 to 3. The last host leads and sends.
class MembershipTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 30'000;
  static constexpr Duration kRepairTime = 32s;

  void SetUp() override { StartCluster(10); }
  void StartCluster(size_t host_count, const std::vector<HostId>& absent_hosts = {}) {
    Start({.host_count = host_count});
    for (const HostId host : absent_hosts) RemoveHost(host);
    cluster->RunFor(1s);
  }

  Coflow StoreCoflow(Duration timeout = 500ms) {
    const auto sender = static_cast<HostId>(cluster->GetOptions().host_count - 1);
    Coflow coflow = Launch(sender, {.timeout = timeout, .flows = {{0, 0, sender}}}, kFlowBytes);
    EXPECT_THAT(GetStatuses(coflow.watch), testing::Contains(Status::kComplete));
    EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt);
    return coflow;
  }
  void LoseHost(HostId host) {
    GetHost(host).Kill();
    GetHost(host).GetFileSystem().Wipe();
  }
  void RemoveHost(HostId host) {
    LoseHost(host);
    cluster->SetMembers({host}, false);
  }
  void DrainAndRemoveHost(HostId host) {
    GetHost(host).SetDraining(true);
    ASSERT_TRUE(
        cluster->RunUntil([&] { return GetHost(host).GetMetrics().witnessed_hosts == 0; }, 20s));
    RemoveHost(host);
  }
  void AddHosts(const std::vector<HostId>& hosts) {
    cluster->SetMembers(hosts, true);
    for (const HostId host : hosts) ASSERT_TRUE(GetHost(host).Start());
  }
  // The receiver and two of its three witnesses have lost their disks.
  void ExpectFlowAfterRecovery(const Coflow& coflow) {
    Restart(0, /*wipe_disk=*/true);
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
    ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
    EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0));
  }
  void ExpectFlowAfterDiskLoss(const Coflow& coflow) {
    Restart(0, /*wipe_disk=*/true);
    EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0));
  }
};

// The parameter is whether the receiver has lost its disk and stays away.
class WitnessChangeTest : public MembershipTest, public testing::WithParamInterface<bool> {
 protected:
  Coflow PrepareReceiver() {
    Coflow coflow = StoreCoflow();
    if (GetParam()) {
      LoseHost(0);
      cluster->RunFor(kRepairTime);
    }
    return coflow;
  }
};
INSTANTIATE_TEST_SUITE_P(Receivers, WitnessChangeTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Absent" : "Running"; });

TEST_P(WitnessChangeTest, FlowsOutliveSixWitnessesThatAreLostInTurn) {
  const Coflow coflow = PrepareReceiver();
  for (HostId host = 1; host <= 6; ++host) {
    LoseHost(host);
    cluster->RunFor(kRepairTime);
  }
  ExpectFlowAfterDiskLoss(coflow);
}

TEST_P(WitnessChangeTest, FlowsOutliveSixWitnessesThatAreRemovedInTurn) {
  const Coflow coflow = PrepareReceiver();
  for (HostId host = 1; host <= 6; ++host) {
    RemoveHost(host);
    cluster->RunFor(kRepairTime);
  }
  ExpectFlowAfterDiskLoss(coflow);
}

TEST_P(WitnessChangeTest, FlowsOutliveSixWitnessesThatAreDrainedAndRemovedWithoutAPause) {
  const Coflow coflow = PrepareReceiver();
  for (HostId host = 1; host <= 6; ++host) DrainAndRemoveHost(host);
  ExpectFlowAfterDiskLoss(coflow);
}

TEST_P(WitnessChangeTest, FlowsOutliveTwoWitnessesThatAreRemovedTogether) {
  const Coflow coflow = PrepareReceiver();
  cluster->RunFor(1s);
  RemoveHost(1);
  RemoveHost(2);
  ExpectFlowAfterRecovery(coflow);
}

TEST_P(WitnessChangeTest, SilentWitnessLagsUntilItIsReplaced) {
  const Coflow coflow = PrepareReceiver();
  cluster->RunFor(100s);  // Only the receiver has facts now.
  ASSERT_EQ(cluster->SumMetrics().lagging_witnesses, 0U);
  LoseHost(1);
  cluster->RunFor(7s);
  EXPECT_GT(cluster->SumMetrics().lagging_witnesses, 0U);
  ASSERT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().lagging_witnesses == 0; }, 25s));
  RemoveHost(2);
  RemoveHost(3);
  ExpectFlowAfterRecovery(coflow);
}

TEST_P(WitnessChangeTest, EmptyHostFindsItsWitnessesBehindAHundredNewHosts) {
  std::vector<HostId> new_hosts(100);
  std::iota(new_hosts.begin(), new_hosts.end(), 1);
  StartCluster(new_hosts.size() + 6, new_hosts);
  const Coflow coflow = PrepareReceiver();
  LoseHost(0);
  AddHosts(new_hosts);
  // Its witnesses cannot tell it where they are.
  DropFrames<WitnessNoticeFrame>(INT_MAX);
  ExpectFlowAfterDiskLoss(coflow);
}

TEST_F(MembershipTest, ReleaseOutlivesTheWitnessesOfAnAbsentReceiverWithoutFacts) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(1s);
  const auto snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
  ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(200s);
  GetHost(0).Kill();
  DrainAndRemoveHost(1);
  for (const HostId host : {2, 3}) {
    RemoveHost(host);
    cluster->RunFor(kRepairTime);
  }
  GetHost(0).GetFileSystem().Restore(snapshot);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_NE(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
}

TEST_F(MembershipTest, ReleaseOutlivesUnnoticedLossesOfAllWitnesses) {
  for (const bool are_removed : {false, true}) {
    SCOPED_TRACE(are_removed);
    StartCluster(10);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(1s);
    const auto snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(200s);
    for (const HostId host : {0, 1, 2, 3}) {
      LoseHost(host);
      cluster->RunFor(kRepairTime);
    }
    for (const HostId host : {1, 2, 3}) are_removed ? RemoveHost(host) : AddHosts({host});
    GetHost(0).GetFileSystem().Restore(snapshot);
    ASSERT_TRUE(GetHost(0).Start());
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
  }
}

TEST_F(MembershipTest, AllHostsButTwoCanDrainOnceAllFlowsAreReleased) {
  for (const size_t host_count : {3, 10}) {
    SCOPED_TRACE(host_count);
    StartCluster(host_count);
    const Coflow coflow = StoreCoflow();
    const auto count_drain_work = [&] {
      uint64_t count = 0;
      for (size_t host = 0; host + 2 < host_count; ++host)
        count += CountDrainWork(GetHost(host).GetMetrics());
      return count;
    };
    for (size_t host = 0; host + 2 < host_count; ++host) GetHost(host).SetDraining(true);
    cluster->RunFor(100s);
    EXPECT_GT(count_drain_work(), 0U);
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(2s);
    EXPECT_EQ(count_drain_work(), 0U);
  }
}

TEST_F(MembershipTest, IdleHostCompletesCoflowsAfterAllItsWitnessesHaveDied) {
  for (const HostId host : {1, 2, 3}) {
    LoseHost(host);
    cluster->RunFor(40s);
  }
  ExpectFlowAfterDiskLoss(StoreCoflow(10s));
}

TEST_F(MembershipTest, IdleHostCompletesCoflowsAfterAllItsVotersHaveDied) {
  StartCluster(12);
  const Coflow released = StoreCoflow();
  ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{released.spec})), std::nullopt);
  cluster->RunFor(200s);
  ASSERT_EQ(cluster->SumMetrics().own_facts, 0U);
  for (HostId host = 1; host <= 7; ++host) {
    LoseHost(host);
    cluster->RunFor(kRepairTime);
  }
  Restart(0);
  ExpectFlowAfterDiskLoss(StoreCoflow());
}

TEST_F(MembershipTest, ReleaseOutlivesTheDisksOfAllVoters) {
  for (const bool is_absent : {false, true}) {
    SCOPED_TRACE(is_absent);
    StartCluster(12);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(1s);
    const auto snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(200s);
    for (HostId host = is_absent ? 0 : 1; host <= 7; ++host) {
      LoseHost(host);
      cluster->RunFor(kRepairTime);
    }
    LoseHost(0);
    AddHosts({1, 2, 3, 4, 5, 6, 7});
    GetHost(0).GetFileSystem().Restore(snapshot);
    ASSERT_TRUE(GetHost(0).Start());
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
  }
}

// The new hosts are the nearest ones, and know no set.
TEST_F(MembershipTest, EmptyHostWaitsForItsUnreachableVotersBehindNewHosts) {
  for (const auto& [new_count, old_count] :
       {std::pair(1, 1), {7, 1}, {40, 3}, {2, 2}, {7, 3}, {7, 7}, {7, 40}, {40, 9}}) {
    SCOPED_TRACE(testing::Message() << new_count << " new and " << old_count << " old hosts");
    std::vector<HostId> new_hosts(new_count);
    std::iota(new_hosts.begin(), new_hosts.end(), 1);
    std::vector<HostId> voters(std::min(old_count, 7));
    std::iota(voters.begin(), voters.end(), new_count + 1);
    StartCluster(1 + new_count + old_count, new_hosts);
    const Coflow coflow = StoreCoflow();
    LoseHost(0);
    cluster->GetFabric().Partition(voters);
    AddHosts(new_hosts);
    ASSERT_TRUE(GetHost(0).Start());
    cluster->RunFor(100s);
    const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
    ASSERT_EQ(GetError(read), ErrorCode::kUnavailable);
    EXPECT_THAT(read->GetLast<Error>()->message,
                testing::AnyOf(testing::HasSubstr(fmt::format("hosts {}", fmt::join(voters, ", "))),
                               testing::HasSubstr(
                                   fmt::format("host {} does not respond",
                                               fmt::join(voters, " does not respond, host ")))));
    cluster->GetFabric().HealPartitions();
    cluster->RunFor(5s);
    EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0));
  }
}

TEST_F(MembershipTest, NewClusterStartsWithInitAlthoughAFewHostsNeverDo) {
  StartCluster(14);
  for (HostId host = 0; host < 14; ++host) LoseHost(host);
  for (HostId host = 0; host < 14; ++host) {
    if (host == 2 || host == 6 || host == 7) continue;
    ASSERT_TRUE(GetHost(host).Start());
  }
  for (const HostId host : {0, 13}) ASSERT_EQ(InitializeHistory(host), std::nullopt);
  ExpectFlowAfterDiskLoss(StoreCoflow(10s));
}

// Its responses are the same as those of an empty host whose earlier cluster is cut off.
TEST_F(MembershipTest, NewClusterWaitsForItsLastHost) {
  for (HostId host = 0; host < 10; ++host) LoseHost(host);
  for (HostId host = 0; host < 10; ++host) ASSERT_TRUE(host == 4 || GetHost(host).Start());
  const Coflow coflow = Launch(9, {.timeout = 500ms, .flows = {{0, 0, 9}}}, kFlowBytes);
  EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kMissed);
  const Log release = GetHost(0).Submit(ReleaseRequest{coflow.spec});
  ASSERT_EQ(GetError(release), ErrorCode::kUnavailable);
  EXPECT_THAT(release->GetLast<Error>()->message,
              testing::AllOf(testing::HasSubstr("hosts 4)"), testing::HasSubstr("coflow init")));
  RemoveHost(4);
  ExpectFlowAfterDiskLoss(StoreCoflow());
}

TEST_P(WitnessChangeTest, LostWitnessLagsAsSoonAsThePeersAreConfirmed) {
  PrepareReceiver();
  cluster->RunFor(100s);
  const auto count_lagging_witnesses = [&] {
    for (HostId host = 0; host < 10; ++host) GetHost(host).ConfirmPeers();
    cluster->RunFor(10ms);
    return cluster->SumMetrics().lagging_witnesses;
  };
  ASSERT_EQ(count_lagging_witnesses(), 0U);
  LoseHost(1);
  EXPECT_GT(count_lagging_witnesses(), 0U);
}

TEST_F(MembershipTest, HostThatIsDownIsReplacedAlthoughAnotherIsAdded) {
  for (const size_t host_count : {4, 5, 10}) {
    SCOPED_TRACE(host_count);
    StartCluster(host_count, {2});
    StoreCoflow();
    LoseHost(1);
    cluster->RunFor(5s);
    AddHosts({2});
    cluster->RunFor(kRepairTime);
    ExpectFlowAfterDiskLoss(StoreCoflow());
  }
}

TEST_F(MembershipTest, NewHostStartsWithInitAlthoughItsThreeNearestHostsAreDown) {
  StartCluster(10, {0});
  for (const HostId host : {1, 2, 3}) LoseHost(host);
  AddHosts({0});
  ASSERT_EQ(InitializeHistory(0), std::nullopt);
  ExpectFlowAfterDiskLoss(StoreCoflow(10s));
}

// The owner and a deputy both try to change the set.
TEST_F(MembershipTest, PartitionedOwnerKeepsItsFactsThroughADeputysChange) {
  const Coflow earlier = StoreCoflow();
  LoseHost(3);
  cluster->GetFabric().Partition({0, 4, 5, 6});
  cluster->RunFor(100s);
  cluster->GetFabric().HealPartitions();
  const Coflow later = StoreCoflow(10s);
  ExpectFlowAfterDiskLoss(later);
  EXPECT_THAT(ReadVerified(earlier, 0, kFlowBytes), ElementsAre(0));
}

TEST_F(MembershipTest, OwnerThatLeftItsWitnessesBehindDoesNotReadFromThemAfterADiskLoss) {
  const Coflow coflow = StoreCoflow();
  cluster->GetFabric().Partition({1, 2, 3});
  cluster->RunFor(20s);
  ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->GetFabric().HealPartitions();
  cluster->GetFabric().Partition({0, 1, 2, 3});
  Restart(0, /*wipe_disk=*/true);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
  cluster->GetFabric().HealPartitions();
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
}

TEST_F(MembershipTest, FactsOfARemovedHostAreFreedAfterCopyRetention) {
  StoreCoflow();
  cluster->RunFor(100s);
  RemoveHost(0);
  const Duration retention = cluster->GetOptions().node.copy_retention;
  cluster->RunFor(retention - 1s);
  EXPECT_GT(cluster->SumMetrics().witness_facts, 0U);
  cluster->RunFor(2s);
  EXPECT_EQ(cluster->SumMetrics().witness_facts, 0U);
  for (const HostId host : {1, 2, 3}) Restart(host);
  EXPECT_EQ(cluster->SumMetrics().witness_facts, 0U);
}

// K1945.
TEST_F(MembershipTest, FactsThatADeputyHasErasedSurviveADiskLossAfterTheRemovalIsUndone) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    SimulatedClusterOptions options{.host_count = 5};
    options.node.copy_retention = 5s;
    Start(std::move(options));
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(20s);
    const uint64_t witness_fact_count = cluster->SumMetrics().witness_facts;
    cluster->GetFabric().Partition({0});
    cluster->SetMembers({0}, false);
    cluster->RunFor(20s);
    ASSERT_LT(cluster->SumMetrics().witness_facts, witness_fact_count);
    cluster->SetMembers({0}, true);
    cluster->GetFabric().HealPartitions();
    ASSERT_TRUE(cluster->RunUntil(
        [&] {
          const NodeMetrics metrics = cluster->SumMetrics();
          return metrics.witness_facts >= witness_fact_count && metrics.lagging_witnesses == 0;
        },
        kRepairTime));
    if (restarts) Restart(0);
    ExpectFlowAfterDiskLoss(coflow);
  }
}

TEST_F(MembershipTest, HostWithoutARecordDoesNotSayThatFlowsWereReleased) {
  const Coflow coflow = StoreCoflow();
  for (HostId host = 0; host <= 3; ++host) LoseHost(host);
  for (HostId host = 0; host <= 3; ++host) ASSERT_TRUE(GetHost(host).Start());
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace coflow
