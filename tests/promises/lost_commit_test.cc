// An owner whose witnesses may have lost commits, inside the fault model and beyond it.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

class LostCommitTest : public QuorumTest {
 protected:
  void RestoreTogether(const Snapshots& snapshots) {
    for (const auto& [host, snapshot] : snapshots) GetHost(host).Kill();
    RestoreSnapshots(snapshots);
  }
};

TEST_F(LostCommitTest, LostManifestIsNotReportedAsARelease) {
  Coflow coflow = Create(4, {.timeout = 5s, .flows = {{0, 0, sender}, {1, 0, sender}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(2s);
  const Snapshots snapshots = TakeSnapshots({0, 1, 2, 3});
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowBytes)), std::nullopt);
  RestoreTogether(snapshots);
  cluster->RunFor(20s);
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
  Restart(0);
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  Restart(0);
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kNotFound);
}

TEST_F(LostCommitTest, LostSuccessIsNotReportedAsARelease) {
  Coflow coflow = Create(0, {.timeout = 1s, .flows = {{0, 0, sender}, {1, 0, sender}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], 1'000'000);
  cluster->RunFor(300ms);
  StoreCoflow();  // Syncs the first flow.
  const Snapshots snapshots = TakeSnapshots({0, 1, 2, 3});
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowBytes)), std::nullopt);
  RestoreTogether(snapshots);
  cluster->RunFor(20s);
  ASSERT_EQ(GetHost(0).GetMetrics().inbound_coflows, 1U);
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
  Restart(0);
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(
      GetError(GetHost(0).Submit(ReadRequest{.spec = coflow.spec, .allow_unknown_status = true})),
      ErrorCode::kOutcomeUnknown);
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kNotFound);
}

TEST_F(LostCommitTest, WitnessThatMissedARestoreErasesNoLaterCoflow) {
  for (const bool is_owner_running : {true, false}) {
    SCOPED_TRACE(is_owner_running);
    StartCluster(4);
    sender = 1;
    StoreCoflow();
    cluster->RunFor(3s);
    const Snapshots snapshots = TakeSnapshots({0, 1, 2});
    for (int restart_count = 0; restart_count < 4; ++restart_count) {
      Restart(0);
      cluster->RunFor(3s);
    }
    GetHost(3).Kill();
    RestoreTogether(snapshots);
    cluster->RunFor(3s);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(3s);
    if (!is_owner_running) GetHost(0).Kill();
    StartHosts({3});
    cluster->RunFor(20s);
    if (is_owner_running) {
      EXPECT_TRUE(IsReadable(coflow));
    }
    Restart(0);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

// Host 0 starts a second history while host 2 is removed, and host 2 returns with the first.
TEST_F(LostCommitTest, DiskOfASupersededHistoryErasesNoLaterCoflow) {
  StartCluster(3);
  sender = 1;
  StoreCoflow();
  for (int restart_count = 0; restart_count < 40; ++restart_count) {
    Restart(0);
    cluster->RunFor(50ms);
  }
  const Snapshots snapshots = TakeSnapshots({2});
  GetHost(2).Kill();
  cluster->SetMembers({2}, false);
  for (const HostId host : {0, 1}) LoseHost(host);
  StartHosts({0, 1});
  cluster->RunFor(1s);
  AddHosts({2});
  cluster->RunFor(3s);
  for (const HostId host : {0, 1}) {
    EXPECT_EQ(GetHistoryState(host), HistoryState::kFenced);
    Restart(host);
    ASSERT_TRUE(RecoverHistory(host));
  }
  ASSERT_TRUE(RecoverHistory(2));
  const Coflow coflow = StoreCoflow();
  RestoreSnapshots(snapshots);
  cluster->RunFor(3s);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(LostCommitTest, LeadWithTwoReplacedWitnessesDoesNotMissARunningCoflow) {
  for (const bool is_lost_before_open : {true, false}) {
    SCOPED_TRACE(is_lost_before_open);
    StartCluster(4);
    if (is_lost_before_open) LoseHost(1);
    cluster->RunFor(40s);
    Coflow coflow = Create(0, {.timeout = 300s, .flows = {{0, 0, sender}}});
    Open(coflow);
    cluster->RunFor(3s);
    if (!is_lost_before_open) {
      LoseHost(1);
      cluster->RunFor(40s);
    }
    GetHost(0).Kill();
    LoseHost(2);
    StartHosts({0, 1, 2});
    cluster->RunFor(3s);
    EXPECT_EQ(GetHistoryState(), HistoryState::kReady);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
    EXPECT_TRUE(IsReadable(StoreCoflow()));
  }
}

TEST_F(LostCommitTest, OwnerThatRestartsAfterItsCatchUpKeepsAnErasedRelease) {
  for (const bool loses_disk : {false, true}) {
    SCOPED_TRACE(loses_disk);
    StartCluster(2);
    StoreCoflow();  // Otherwise the erased_version of the set would cover the release.
    const uint64_t fact_count = GetHost(0).GetMetrics().own_facts;
    const Coflow coflow = Launch(1, {.timeout = 900ms, .flows = {{0, 0, 1}}}, kFlowBytes);
    ExpectOnTime(coflow);
    cluster->RunFor(2s);
    const Snapshots snapshots = TakeSnapshots({1});
    ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    if (!loses_disk) GetHost(0).Kill();
    cluster->RunFor(70s);
    Restart(0, loses_disk);
    cluster->RunFor(2s);
    ASSERT_EQ(GetHost(0).GetMetrics().catching_up, 0U);
    ASSERT_LE(GetHost(0).GetMetrics().own_facts, fact_count);
    GetHost(0).Kill();
    RestoreSnapshots(snapshots);
    StartHosts({0});
    EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
  }
}

TEST_F(LostCommitTest, WitnessThatReturnsAfterTheCatchUpRestoresARelease) {
  for (const bool is_partial : {false, true}) {
    for (const Duration outage : {3s, 20s}) {
      SCOPED_TRACE(testing::Message() << is_partial << ", " << outage / 1s << " s");
      StartCluster(6);
      const Coflow coflow =
          Launch(0, {.timeout = 900ms, .flows = {{0, 0, sender}, {1, 0, sender}}}, kFlowBytes);
      ExpectOnTime(coflow);
      cluster->RunFor(3s);
      const Snapshots snapshots = TakeSnapshots({0, 1, 2});
      ReleaseRequest release{coflow.spec};
      if (is_partial) release.flow_ids = {0};
      ASSERT_EQ(GetError(GetHost(0).Submit(release)), std::nullopt);
      cluster->RunFor(3s);
      GetHost(3).Kill();
      RestoreTogether(snapshots);
      cluster->RunFor(outage);
      StartHosts({3});
      cluster->RunFor(1s);
      for (int start_count = 0; start_count < 2; ++start_count) {
        if (is_partial) {
          EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), testing::ElementsAre(1));
        } else {
          EXPECT_EQ(GetReadError(coflow), ErrorCode::kNotFound);
        }
        Restart(0);
      }
    }
  }
}

// K903.
TEST_F(LostCommitTest, WitnessThatWasRemovedDuringARestoreErasesNoLaterCoflow) {
  allow_single_copy = true;
  for (const HostId late_host : {1, 2, 3}) {
    SCOPED_TRACE(late_host);
    StartCluster(late_host + 1);
    sender = late_host == 1 ? 0 : 1;
    StoreCoflow();
    cluster->RunFor(3s);
    Snapshots snapshots;
    for (HostId host = 0; host < late_host; ++host) snapshots.merge(TakeSnapshots({host}));
    for (int restart_count = 0; restart_count < 4; ++restart_count) {
      Restart(0);
      cluster->RunFor(3s);
    }
    GetHost(late_host).Kill();
    cluster->SetMembers({late_host}, false);
    RestoreFiles(snapshots);
    cluster->RunFor(3s);
    EXPECT_EQ(GetHistoryState(), HistoryState::kNeedsRecovery);
    ASSERT_TRUE(RecoverHistory(0));
    const Coflow coflow = StoreCoflow();
    AddHosts({late_host});
    cluster->RunFor(20s);
    EXPECT_EQ(GetReadError(coflow), std::nullopt);
    Restart(0);
    EXPECT_EQ(GetReadError(coflow), std::nullopt);
  }
}

// K764. The restored cluster file declares host 1 removed, and lacks the hosts that were added.
TEST_F(LostCommitTest, BackupWithItsOldClusterFileForksNoWitnessSet) {
  allow_single_copy = true;
  StartCluster(5, {2, 3, 4});
  sender = 1;
  StoreCoflow();
  cluster->RunFor(3s);
  const Snapshots snapshots = TakeSnapshots({0});
  AddHosts({2, 3, 4});
  cluster->RunFor(20s);
  RemoveHosts({1});
  cluster->RunFor(3s);
  Restart(0);
  cluster->RunFor(3s);
  sender = 4;
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  for (const HostId host : {0, 2, 3, 4}) GetHost(host).Kill();
  cluster->OmitMembers({2, 3, 4});
  RestoreTogether(snapshots);
  sender = 0;
  EXPECT_NE(GetError(LaunchCoflow().sends[0]), std::nullopt);
  cluster->RunFor(10s);
  AddHosts({2, 3, 4});
  cluster->RunFor(20s);
  Restart(0);
  EXPECT_EQ(GetReadError(coflow), std::nullopt);
}

// K763. After the loss of all disks, host 0 records the release in a new history.
TEST_F(LostCommitTest, DiskOfAnEarlierHistoryUndoesNoRelease) {
  for (const bool is_released : {false, true}) {
    SCOPED_TRACE(is_released);
    StartCluster(4);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(3s);
    const Snapshots snapshots = TakeSnapshots({0});
    for (const HostId host : {0, 1, 2, 3}) LoseHost(host);
    StartHosts({0, 1, 2, 3});
    cluster->RunFor(3s);
    StoreCoflow();
    if (is_released) {
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    }
    cluster->RunFor(3s);
    RestoreTogether(snapshots);
    ExpectUnavailableRead(coflow, "two histories");
    ASSERT_TRUE(RecoverHistory(0));
    if (is_released) {
      EXPECT_EQ(GetReadError(coflow), ErrorCode::kNotFound);
    } else {
      // The later history is inherited, and has no record of the coflow.
      EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
      cluster->RunFor(30s);
      ExpectOrphans(0, coflow, 1, kFlowBytes, OrphanCause::kNoManifest);
    }
  }
}

// The declaration was wrong, and host 0 has kept its disk.
TEST_F(LostCommitTest, ReturningOnlyWitnessUndoesNoRelease) {
  allow_single_copy = true;
  StartCluster(2);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  GetHost(1).Kill();
  cluster->SetMembers({1}, false);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->RunFor(120s);
  GetHost(0).Kill();
  AddHosts({1});
  StartHosts({0});
  cluster->RunFor(10s);
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
}

}  // namespace
}  // namespace coflow
