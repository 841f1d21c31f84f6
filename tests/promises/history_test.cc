// A host that has lost its disk takes itself for new, and stores flows before it learns better.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

enum class Mistake : uint8_t { kWrongLastInitialHostId, kAddedAgain, kOutdatedClusterFile };

// The first history of host 0 is on hosts 8 and 9. Hosts 1 to 7 are added after its disk loss.
class HistoryTest : public QuorumTest, public testing::WithParamInterface<Mistake> {
 protected:
  void SetUp() override {
    const std::vector<HostId> new_hosts{1, 2, 3, 4, 5, 6, 7};
    StartCluster(10, new_hosts);
    early = StoreCoflow();
    early_released = StoreCoflow();
    cluster->RunFor(2s);
    early_snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
    ASSERT_EQ(ReleaseCoflow(early_released), std::nullopt);
    cluster->RunFor(70s);
    LoseHost(0);
    cluster->GetFabric().Partition({8, 9});
    if (GetParam() == Mistake::kAddedAgain) cluster->OmitMembers({0});
    AddHosts(new_hosts);
    if (GetParam() == Mistake::kAddedAgain) cluster->SetMembers({0}, true);
    if (GetParam() == Mistake::kOutdatedClusterFile) cluster->OmitMembersAt(0, {8, 9});
    StartHosts({0});
    if (GetParam() == Mistake::kWrongLastInitialHostId) {
      auto membership = std::make_shared<Membership>(*cluster->GetOptions().node.membership);
      membership->may_have_grown = false;
      GetHost(0).GetNode().SetMembership(GetHost(0).GetLocalTime(), membership);
    }
    cluster->RunFor(5s);
    sender = 7;
    late = StoreCoflow();
    late_released = StoreCoflow();
    cluster->RunFor(2s);
    late_snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
    ASSERT_EQ(ReleaseCoflow(late_released), std::nullopt);
  }
  void HealCluster() {
    cluster->GetFabric().HealPartitions();
    cluster->OmitMembersAt(0, {});
  }
  bool WaitUntilMergeStarts() {
    return cluster->RunUntil([&] { return GetHost(0).GetMetrics().catching_up == 1; });
  }
  void ExpectBothHistories() {
    EXPECT_TRUE(IsReadable(early));
    EXPECT_TRUE(IsReadable(late));
    EXPECT_FALSE(IsReadable(early_released));
    EXPECT_FALSE(IsReadable(late_released));
  }

  Coflow early, early_released, late, late_released;
  MemoryFileSystem::Snapshot early_snapshot, late_snapshot;
};
INSTANTIATE_TEST_SUITE_P(Mistakes, HistoryTest,
                         testing::Values(Mistake::kWrongLastInitialHostId, Mistake::kAddedAgain,
                                         Mistake::kOutdatedClusterFile));

TEST_P(HistoryTest, RunningHostMergesBothHistories) {
  HealCluster();
  cluster->RunFor(30s);
  ExpectBothHistories();
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
  Restart(0, /*wipe_disk=*/true);
  ExpectBothHistories();
  for (const Coflow& coflow : {early, late}) EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->RunFor(80s);
  EXPECT_EQ(cluster->SumMetrics().witness_facts, 0U);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0U);
}

TEST_P(HistoryTest, HostThatLosesItsDiskAgainMergesBothFromTheWitnesses) {
  cluster->RunFor(2s);
  LoseHost(0);
  HealCluster();
  cluster->RunFor(40s);
  StartHosts({0});
  cluster->RunFor(30s);
  ExpectBothHistories();
}

TEST_P(HistoryTest, MergeSurvivesAFaultAtAnyTime) {
  for (const bool is_disk_lost : {false, true}) {
    for (Duration delay = 0us; delay < 10ms; delay += 1ms) {
      SCOPED_TRACE(testing::Message() << is_disk_lost << " " << delay.count());
      SetUp();
      HealCluster();
      ASSERT_TRUE(WaitUntilMergeStarts());
      cluster->RunFor(delay);
      is_disk_lost ? LoseHost(0) : GetHost(0).LosePower();
      StartHosts({0});
      cluster->RunFor(15s);
      ExpectBothHistories();
    }
  }
}

TEST_P(HistoryTest, BackupOfEitherHistoryUndoesNoRelease) {
  HealCluster();
  cluster->RunFor(80s);
  for (const auto& snapshot : {early_snapshot, late_snapshot}) {
    RestoreReceiver(snapshot);
    cluster->RunFor(5s);
    ExpectBothHistories();
  }
}

TEST_P(HistoryTest, ReleaseDuringTheMergeHolds) {
  HealCluster();
  ASSERT_TRUE(WaitUntilMergeStarts());
  const Log early_release = GetHost(0).Submit(ReleaseRequest{early.spec});
  ASSERT_EQ(ReleaseCoflow(late), std::nullopt);
  ASSERT_EQ(GetError(early_release), std::nullopt);
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(15s);
  EXPECT_FALSE(IsReadable(early));
  EXPECT_FALSE(IsReadable(late));
}

// Host 9 has the only copy of the early flow.
TEST_P(HistoryTest, HolderThatIsHeardFirstKeepsItsCopy) {
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source < 8 || !HasFrame<WitnessStateFrame>(datagram);
  });
  HealCluster();
  cluster->RunFor(GetParam() == Mistake::kOutdatedClusterFile ? 5s : 60s);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(30s);
  ExpectBothHistories();
}

using ProvisionalHistoryTest = HistoryTest;
INSTANTIATE_TEST_SUITE_P(Mistakes, ProvisionalHistoryTest,
                         testing::Values(Mistake::kWrongLastInitialHostId, Mistake::kAddedAgain));

TEST_P(ProvisionalHistoryTest, UnknownCoflowIsUnavailableUntilTheSilentHostsRespond) {
  for (int start_count = 0; start_count < 2; ++start_count) {
    ExpectUnavailableRead(early, "such as hosts 8, 9");
    EXPECT_EQ(ReleaseCoflow(early), ErrorCode::kUnavailable);
    Restart(0);
    EXPECT_TRUE(IsReadable(late));
  }
  HealCluster();
  ExpectBothHistories();
}

}  // namespace
}  // namespace coflow
