// Only unanimity or `coflow init` starts a first history, and two histories stop their owner.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using InitTest = QuorumTest;

TEST_F(InitTest, NewHostWaitsForASilentHostUntilInit) {
  StartCluster(6, {0});
  GetHost(4).Kill();
  AddHosts({0});
  EXPECT_EQ(GetHistoryState(), HistoryState::kStarting);
  cluster->RunFor(100s);
  const HistoryStatus status = GetHost(0).GetNode().GetHistoryStatus();
  EXPECT_EQ(status.state, HistoryState::kNeedsInit);
  EXPECT_THAT(status.missing_hosts, testing::ElementsAre(4));
  EXPECT_EQ(GetHost(0).GetMetrics().needs_init, 1U);
  EXPECT_FALSE(RecoverHistory(0));
  for (int count = 0; count < 2; ++count) ASSERT_EQ(InitializeHistory(0), std::nullopt);
  EXPECT_EQ(GetHistoryState(), HistoryState::kReady);
  const Coflow coflow = StoreCoflow();
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(InitTest, AnyResponseWithASetVetoesInit) {
  StartCluster(8);
  const Coflow coflow = StoreCoflow();
  LoseHost(0);
  for (const HostId host : {1, 2, 3}) GetHost(host).Kill();
  StartHosts({0});
  EXPECT_EQ(InitializeHistory(0), ErrorCode::kConflict);
  StartHosts({1, 2, 3});
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(InitTest, InitNeedsMostHostsAndMostCandidates) {
  for (const auto& [first_silent, last_silent] : {std::pair(1, 4), {8, 19}}) {
    SCOPED_TRACE(first_silent);
    StartCluster(20, {0});
    for (int host = first_silent; host <= last_silent; ++host) GetHost(host).Kill();
    AddHosts({0});
    EXPECT_EQ(InitializeHistory(0), ErrorCode::kUnavailable);
    EXPECT_EQ(GetHistoryState(), HistoryState::kNeedsInit);
  }
}

enum class Mistake : uint8_t { kWrongInit, kOutdatedClusterFile };

// The first history of host 0 is on hosts 8 and 9. Hosts 1 to 7 are added after its disk loss, and
// it starts a second history while the other two are cut off.
class HistoryTest : public QuorumTest, public testing::WithParamInterface<Mistake> {
 protected:
  void SetUp() override {
    const std::vector<HostId> new_hosts{1, 2, 3, 4, 5, 6, 7};
    StartCluster(10, new_hosts);
    early = StoreCoflow();
    StoreCoflow();
    early_released = StoreCoflow();
    cluster->RunFor(2s);
    early_backup = TakeSnapshots({0});
    ASSERT_EQ(ReleaseCoflow(early_released), std::nullopt);
    cluster->RunFor(70s);
    LoseHost(0);
    AddHosts(new_hosts);
    cluster->GetFabric().Partition({8, 9});
    if (GetParam() == Mistake::kOutdatedClusterFile) cluster->OmitMembersAt(0, {8, 9});
    StartHosts({0});
    for (const HostId host : {0, 7}) ASSERT_EQ(InitializeHistory(host), std::nullopt);
    sender = 7;
    late = StoreCoflow();
    late_released = StoreCoflow();
    cluster->RunFor(2s);
    late_backup = TakeSnapshots({0});
    ASSERT_EQ(ReleaseCoflow(late_released), std::nullopt);
    cluster->RunFor(70s);
  }
  void HealCluster() {
    cluster->GetFabric().HealPartitions();
    cluster->OmitMembersAt(0, {});
    cluster->RunFor(30s);
  }
  // The early history has more facts, so the flow of the late one is left to its holder.
  void ExpectRecoveredFlows() {
    ExpectQuarantine(early);
    for (const Coflow& coflow : {late, early_released, late_released})
      EXPECT_FALSE(IsReadable(coflow));
    cluster->RunFor(30s);
    ExpectOrphans(7, late, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
  }

  Coflow early, early_released, late, late_released;
  Snapshots early_backup, late_backup;
};
INSTANTIATE_TEST_SUITE_P(Mistakes, HistoryTest,
                         testing::Values(Mistake::kWrongInit, Mistake::kOutdatedClusterFile));

TEST_P(HistoryTest, RunningHostStopsUntilItIsRecovered) {
  HealCluster();
  EXPECT_EQ(GetHistoryState(), HistoryState::kFenced);
  ExpectUnavailableRead(late, "coflow recover");
  EXPECT_FALSE(RecoverHistory(0));
  // The conflict outlives the daemon, also if the other history is silent again.
  cluster->GetFabric().Partition({8, 9});
  Restart(0);
  ExpectUnavailableRead(late, "two histories");
  EXPECT_EQ(GetHost(0).GetMetrics().conflicting_histories, 1U);
  HealCluster();
  ASSERT_TRUE(RecoverHistory(0));
  ExpectRecoveredFlows();
  Restart(0, /*wipe_disk=*/true);
  ExpectRecoveredFlows();
  cluster->RunFor(30s);
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
}

TEST_P(HistoryTest, HostThatLosesItsDiskAgainFindsBothOnTheWitnesses) {
  LoseHost(0);
  HealCluster();
  StartHosts({0});
  cluster->RunFor(30s);
  ExpectUnavailableRead(early, "coflow recover");
  Restart(0);
  ASSERT_TRUE(RecoverHistory(0));
  ExpectRecoveredFlows();
}

// Host 9 has the only copy of the early flow.
TEST_P(HistoryTest, HolderThatIsHeardFirstKeepsItsCopy) {
  for (const Duration duration : {5s, 30s, 60s}) {
    SCOPED_TRACE(duration / 1s);
    SetUp();
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.source < 8 || !HasFrame<WitnessStateFrame>(datagram);
    });
    HealCluster();
    cluster->RunFor(duration);
    cluster->GetFabric().SetFilter(nullptr);
    cluster->RunFor(30s);
    Restart(0);
    ASSERT_TRUE(RecoverHistory(0));
    ExpectRecoveredFlows();
  }
}

TEST_P(HistoryTest, RecoverySurvivesAFaultAtAnyTime) {
  for (const bool is_disk_lost : {false, true}) {
    for (Duration delay = 0us; delay < 10ms; delay += 1ms) {
      SCOPED_TRACE(testing::Message() << is_disk_lost << " " << delay.count());
      SetUp();
      HealCluster();
      Restart(0);
      cluster->RunFor(5s);
      bool has_started = false;
      DropFrames<WitnessOpenFrame>(INT_MAX, [&](const WitnessOpenFrame& frame) {
        has_started |= frame.owner == 0 && frame.ballot.epoch != 0;
        return false;
      });
      GetHost(0).GetNode().RecoverHistory(GetHost(0).GetLocalTime(), false, [](const auto&) {});
      GetHost(0).Wake();
      ASSERT_TRUE(cluster->RunUntil([&] { return has_started; }));
      cluster->GetFabric().SetFilter(nullptr);
      cluster->RunFor(delay);
      is_disk_lost ? LoseHost(0) : GetHost(0).LosePower();
      StartHosts({0});
      cluster->RunFor(15s);
      if (GetHistoryState() == HistoryState::kFenced) Restart(0);
      ASSERT_TRUE(RecoverHistory(0));
      ExpectRecoveredFlows();
    }
  }
}

TEST_P(HistoryTest, BackupOfASupersededHistoryUndoesNoRelease) {
  HealCluster();
  Restart(0);
  ASSERT_TRUE(RecoverHistory(0));
  for (const Snapshots& backup : {early_backup, late_backup}) {
    RestoreSnapshots(backup);
    cluster->RunFor(5s);
    ExpectRecoveredFlows();
  }
}

}  // namespace
}  // namespace coflow
