#include "sim/disk_history.h"

#include "core/scenario.h"
#include "wire/key.h"

namespace coflow {
namespace {

using enum ReadFailureCause;

// Host 1 has sent one flow to host 0, the lead. Every daemon is stopped, so none repairs anything.
class DiskHistoryTest : public ScenarioTest {
 protected:
  void SetUp() override {
    Start({.host_count = 10});
    disks_.emplace(*cluster);
    cluster->RunFor(1s);
    for (HostId host = 0; host < 10; ++host)
      backups_.push_back(GetHost(host).GetFileSystem().TakeSnapshot());
    coflow_ = Launch(0, {.timeout = 500ms, .flows = MakeFanIn(0, 1, 1)}, 2000);
    ExpectOnTime(coflow_);
    cluster->RunFor(1s);
    for (HostId host = 0; host < 10; ++host) GetHost(host).Kill();
  }

  ReadFailureCause FailRead(ErrorCode error, bool allows_unknown_status = false) {
    cluster->RunFor(read_delay_);
    disks_->RecordFailedRead();
    read_.key = ComputeKey(coflow_.spec);
    read_.time = cluster->GetTime();
    read_.error = error;
    read_.allows_unknown_status = allows_unknown_status;
    return disks_->FindCause(read_);
  }
  bool IsBeyondFaultModel() { return disks_->IsBeyondFaultModel(ComputeKey(coflow_.spec)); }

  std::optional<DiskHistory> disks_;
  std::vector<MemoryFileSystem::Snapshot> backups_;
  Coflow coflow_;
  DiskHistory::FailedFlowRead read_;
  Duration read_delay_ = 10s;
};

TEST_F(DiskHistoryTest, ReadMayFailOnlyWhileFaultsHaveDestroyedEveryCopy) {
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
  GetHost(0).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
  const auto holder_disk = GetHost(1).GetFileSystem().TakeSnapshot();
  GetHost(1).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kDestroyed);
  GetHost(1).RestoreDisk(holder_disk, RestoreKind::kFiles);
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
}

TEST_F(DiskHistoryTest, LastCopyThatVanishesWithoutAFaultIsErasedEvenAfterARecovery) {
  GetHost(0).WipeDisk();
  disks_->StartRecovery(0, cluster->GetTime());
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kLostHistory);
  GetHost(1).GetFileSystem().Restore(backups_[1]);  // Unobserved, like a daemon's erasure.
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kErased);
}

TEST_F(DiskHistoryTest, RecoveredReceiverMustReturnTheFlowsOfItsManifestOnRequest) {
  const size_t index = disks_->StartRecovery(0, cluster->GetTime());
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kLostHistory);
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown, /*allows_unknown_status=*/true), kNone);
  disks_->FinishRecovery(index, /*has_kept_facts=*/true);
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kNone);
}

TEST_F(DiskHistoryTest, ReadIsUnavailableOnlyUntilTheRecoveryHasEnded) {
  const size_t index = disks_->StartRecovery(0, cluster->GetTime());
  EXPECT_EQ(FailRead(ErrorCode::kUnavailable, /*allows_unknown_status=*/true), kLostHistory);
  disks_->FinishRecovery(index, /*has_kept_facts=*/false);
  EXPECT_EQ(FailRead(ErrorCode::kUnavailable, /*allows_unknown_status=*/true), kNone);
}

TEST_F(DiskHistoryTest, HistoryIsLostWithTheLastReplicaOfItsWitnessSet) {
  for (HostId host = 2; host < 10; ++host) GetHost(host).WipeDisk();
  GetHost(0).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kNone);
  GetHost(1).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kLostHistory);
}

TEST_F(DiskHistoryTest, HistoryIsLostIfAnotherStartsWhileTheClusterFileOmitsItsReplicas) {
  const auto owner_disk = GetHost(0).GetFileSystem().TakeSnapshot();
  for (HostId host = 3; host < 10; ++host) GetHost(host).WipeDisk();
  GetHost(0).WipeDisk();
  disks_->RecordOmission(0, {1});
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kNone);
  disks_->RecordOmission(0, {1, 2});
  disks_->RecordOmission(0, {});
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kNone);
  cluster->OmitMembersAt(0, {1, 2});
  disks_->RecordOmission(0, {1, 2});
  for (const HostId host : {0, 3, 4, 5, 6, 7, 8, 9}) ASSERT_TRUE(GetHost(host).Start());
  cluster->RunFor(10s);
  GetHost(0).Kill();
  disks_->RecordOmission(0, {});
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kLostHistory);
  GetHost(0).GetFileSystem().Restore(owner_disk);  // Like a host that has resumed that history.
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kNone);
}

TEST_F(DiskHistoryTest, UndeclaredRollbackIsExemptOnlyWithASecondDiskFault) {
  GetHost(1).RestoreDisk(backups_[1], RestoreKind::kUndeclaredBlocks);
  EXPECT_FALSE(IsBeyondFaultModel());
  GetHost(2).WipeDisk();
  EXPECT_TRUE(IsBeyondFaultModel());
}

TEST_F(DiskHistoryTest, NeitherDetectedRestoresNorRollbacksOfUnrelatedDisksAreExempt) {
  GetHost(0).RestoreDisk(backups_[0], RestoreKind::kFiles);
  GetHost(1).RestoreDisk(backups_[1], RestoreKind::kDeclaredBlocks);
  GetHost(2).WipeDisk();
  GetHost(9).RestoreDisk(backups_[9], RestoreKind::kUndeclaredBlocks);
  EXPECT_FALSE(IsBeyondFaultModel());
}

TEST_F(DiskHistoryTest, OnlyAnUndeclaredRollbackKeepsTheDirectoryId) {
  using enum RestoreKind;
  HostId id = 0;
  for (const RestoreKind kind : {kFiles, kDeclaredBlocks, kUndeclaredBlocks, kOverwrittenFiles}) {
    SimulatedHost& host = GetHost(id);
    const DirectoryId directory_id = host.GetDirectoryId();
    host.RestoreDisk(backups_[id++], kind);
    ASSERT_TRUE(host.Start());
    EXPECT_EQ(host.GetDirectoryId() == directory_id, kind == kUndeclaredBlocks) << GetName(kind);
  }
}

TEST_F(DiskHistoryTest, EachFailedReadIsJudgedByTheDisksAtItsOwnTime) {
  const auto holder_disk = GetHost(1).GetFileSystem().TakeSnapshot();
  GetHost(0).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
  GetHost(1).GetFileSystem().Restore(backups_[1]);
  read_delay_ = 1ms;
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kErased);
  GetHost(1).GetFileSystem().Restore(holder_disk);
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
}

TEST_F(DiskHistoryTest,
       ReleasedFlowExplainsAnErrorOnlyIfItIsAbsentAndARecoveryCanHaveLostTheRelease) {
  read_.is_released = true;
  const auto receiver_disk = GetHost(0).GetFileSystem().TakeSnapshot();
  GetHost(0).WipeDisk();
  GetHost(1).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kNone);
  disks_->StartRecovery(0, cluster->GetTime());
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kLostHistory);
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
  GetHost(0).RestoreDisk(receiver_disk, RestoreKind::kFiles);
  EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kNone);
}

TEST_F(DiskHistoryTest, FlowIsDeclaredLostOnlyIfEveryCopyIsOnARemovedHost) {
  read_.removed_hosts = {1};
  GetHost(2).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
  GetHost(0).WipeDisk();
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kDeclaredLost);
  read_.removed_hosts = {2};
  EXPECT_EQ(FailRead(ErrorCode::kDataLoss), kNone);
}

TEST_F(DiskHistoryTest, NoRollbackExcusesAnErasure) {
  const auto holder_disk = GetHost(1).GetFileSystem().TakeSnapshot();
  GetHost(0).RestoreDisk(backups_[0], RestoreKind::kUndeclaredBlocks);
  for (const RestoreKind kind : {RestoreKind::kUndeclaredBlocks, RestoreKind::kFiles}) {
    GetHost(1).RestoreDisk(holder_disk, kind);
    GetHost(1).GetFileSystem().Restore(backups_[1]);
    EXPECT_EQ(FailRead(ErrorCode::kOutcomeUnknown), kErased);
  }
}

}  // namespace
}  // namespace coflow
