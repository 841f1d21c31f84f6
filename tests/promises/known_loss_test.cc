// The losses and wrong answers for which no host has evidence; see
// journal/undetectable-rollbacks.md. Each test states the right result, and expects that statement
// to fail.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "promises/quorum_fixture.h"
#include "store/log_format.h"

namespace coflow {
namespace {

// Host 0 receives, hosts 1 to 3 are its witnesses, and host 5 holds the copies.
class KnownLossTest : public QuorumTest {
 protected:
  // The first coflow gives host 0 a history.
  void SetUp() override {
    StartCluster(6);
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    cluster->RunFor(5s);
  }
  void KillHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) GetHost(host).Kill();
  }
  static void ExpectKnownFailure(bool is_promise_kept) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promise_kept), "is_promise_kept");
  }
};

// U1.
TEST_F(KnownLossTest, HolderThatCrashesAtTheSuccessKeepsItsCopyAfterUndeclaredRollbacks) {
  const Snapshots disks = TakeSnapshots({0, 1, 2, 3});
  StoreCoflow();
  GetHost(sender).LosePower();
  KillHosts({0, 1, 2, 3});
  RestoreSnapshots(disks);
  StartHosts({sender});
  cluster->RunFor(60s);
  ExpectKnownFailure(GetHost(sender).GetMetrics().held_copies == 1);
}

// The remainder of K1708.
TEST_F(KnownLossTest, RestartedSenderKeepsTheCopyOfASendThatItRepeatsAfterEveryDiskWasLost) {
  Coflow coflow = StoreCoflow();
  for (HostId host = 0; host <= sender; ++host) LoseHost(host);
  StartHosts({0, 1, 2, 3, 4, 5});
  cluster->RunFor(10s);
  Restart(sender);
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), ErrorCode::kOutcomeUnknown);
  ASSERT_EQ(GetHost(sender).GetMetrics().held_copies, 1U);
  cluster->RunFor(60s);
  ExpectKnownFailure(GetHost(sender).GetMetrics().held_copies == 1);
}

// U2.
TEST_F(KnownLossTest, SuccessSurvivesTheLossOfTheLeadAndUndeclaredRollbacksOfItsWitnesses) {
  constexpr HostId kReceiver = 4;
  Coflow coflow = Create(0, {.timeout = 20s, .flows = {{0, kReceiver, sender}}});
  Open(coflow);
  cluster->RunFor(3s);
  const Snapshots disks = TakeSnapshots({1, 2, 3});
  DropFrames<StatusFrame>(INT_MAX,
                          [](const StatusFrame& frame) { return frame.outcome.IsSuccess(); });
  Send(coflow, coflow.flows[0], kFlowBytes);
  ASSERT_TRUE(cluster->RunUntil(
      [&] { return std::ranges::count(GetStatuses(coflow.watch), Status::kComplete) > 0; }));
  LoseHost(0);
  KillHosts({1, 2, 3});
  cluster->GetFabric().SetFilter(nullptr);
  cluster->GetFabric().Partition({kReceiver});
  RestoreSnapshots(disks);
  StartHosts({0});
  cluster->RunFor(30s);
  ExpectKnownFailure(GetStatuses(GetHost(0).Submit(StatusRequest{coflow.spec})) !=
                     std::vector{Status::kMissed});
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(10min);
  ExpectKnownFailure(GetHost(kReceiver).GetMetrics().stored_bytes == kFlowBytes);
}

// U6.
TEST_F(KnownLossTest, AcknowledgedFlowIsReadableAfterARecoveryFromBackups) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(5s);
  RestoreFiles(TakeSnapshots({0, 1, 2, 3, 4, 5}));
  ASSERT_TRUE(RecoverHistory(0));
  ExpectKnownFailure(GetReadError(coflow) != ErrorCode::kOutcomeUnknown);
  ExpectQuarantine(coflow);
}

// U8. Host 3 has missed the release, and host 2, which has it, is down.
TEST_F(KnownLossTest, ReleaseSurvivesADiskLossAndAnUndeclaredRollback) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(5s);
  const Snapshots disks = TakeSnapshots({1});
  cluster->GetFabric().Partition({3, sender});
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  LoseHost(0);
  KillHosts({2});
  RestoreSnapshots(disks);
  cluster->GetFabric().HealPartitions();
  StartHosts({0});
  ExpectKnownFailure(!IsReadable(coflow));
}

// U9. Only host 4 knows of the recovery, and it is down.
TEST_F(KnownLossTest, ReleaseSurvivesADiskLossAndTheLossOfTheRecoveryId) {
  StartCluster(5);
  sender = 1;
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  LoseHost(0);
  KillHosts({1, 2, 3});
  StartHosts({0});
  ASSERT_TRUE(RecoverHistory(0));
  ASSERT_NE(GetHost(0).GetMembership().GetRecoveryId(0), 0U);
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  LoseHost(0);
  KillHosts({4});
  cluster->SetRecoveryId(0, 0);
  StartHosts({0, 1, 2, 3});
  ExpectKnownFailure(!IsReadable(coflow));
}

// The remainder of K1233. No Send has succeeded, but a lead without a record does not show that.
TEST_F(KnownLossTest, FlowOfAnotherLeadsUnfinishedCoflowIsNotUnrepaired) {
  constexpr HostId kLead = 1;  // It keeps its quorum.
  Coflow coflow = Create(kLead, {.timeout = 900ms, .flows = {{0, 0, sender}, {1, 3, 2}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(500ms);
  KillHosts({sender});
  Restart(kLead);
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(40s);
  ASSERT_EQ(GetHost(0).GetMetrics().inbound_coflows, 1U);
  ExpectKnownFailure(GetHost(0).GetMetrics().unrepaired_flows == 0);
}

// The run that host 0 cannot tell from the last one, in which the gauge must count the flow. The
// lead forgets a success while its cluster file declares the receiver removed.
TEST_F(KnownLossTest, FlowOfAForgottenSuccessIsUnrepaired) {
  constexpr HostId kLead = 4;
  Start({.host_count = 6, .node = {.retry_period = 10s, .copy_retention = 10s}});
  DropFrames<StatusFrame>(INT_MAX,
                          [](const StatusFrame& frame) { return frame.outcome.IsSuccess(); });
  const Coflow coflow = Launch(kLead, {.timeout = 900ms, .flows = {{0, 0, sender}}}, kFlowBytes);
  ASSERT_EQ(GetStatuses(coflow.watch).back(), Status::kComplete);
  LoseHost(0);
  KillHosts({sender});
  cluster->OmitMembersAt(kLead, {0}, /*is_declared=*/true);
  cluster->RunFor(60s);
  ASSERT_EQ(GetHost(kLead).GetMetrics().lead_coflows, 0U);
  cluster->GetFabric().SetFilter(nullptr);
  AddHosts({0});
  cluster->RunFor(40s);
  EXPECT_EQ(GetHost(0).GetMetrics().unrepaired_flows, 1U);
  StartHosts({sender});
  cluster->RunFor(5s);
  EXPECT_EQ(ReadVerified(coflow, 0, kFlowBytes, /*allow_unknown_status=*/true).size(), 1U);
}

// The remainder of K1796. During the cut, a deputy moves a set to the two racks of its zone.
TEST_F(KnownLossTest, RackLossAtTheHealOfALongZoneCutLeavesEveryQuorum) {
  constexpr HostId kHostCount = 8;
  SimulatedClusterOptions options{.host_count = kHostCount};
  for (HostId host = 0; host < kHostCount; ++host)
    options.labels.push_back({fmt::format("rack{}", host % 4), fmt::format("zone{}", host % 2)});
  Start(std::move(options));
  cluster->RunFor(1s);
  for (HostId host = 0; host < kHostCount; ++host) {
    const auto other_host = static_cast<HostId>((host + 1) % kHostCount);
    ExpectOnTime(Launch(host, {.timeout = 5s, .flows = {{0, host, other_host}}}, kFlowBytes));
  }
  cluster->GetFabric().Partition({0, 2, 4, 6});
  cluster->RunFor(40s);
  cluster->GetFabric().HealPartitions();
  for (const HostId host : {0, 4}) LoseHost(host);
  cluster->RunFor(14s);
  StartHosts({0, 4});
  cluster->RunFor(60s);
  ExpectKnownFailure(cluster->SumMetrics().needs_recovery == 0);
}

// U12.
TEST_F(KnownLossTest, ReleaseSurvivesAFalseAssumeCurrent) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(5s);
  const Snapshots disks = TakeSnapshots({0, 1, 2, 3, 4, 5});
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  RestoreFiles(disks);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  ExpectKnownFailure(!IsReadable(coflow));
}

// U17.
TEST_F(KnownLossTest, DrainEndsAlthoughTheHostHasOrphans) {
  const Snapshots disks = TakeSnapshots({0, 1, 2, 3});
  StoreCoflow();
  cluster->RunFor(15s);
  KillHosts({0, 1, 2, 3});
  RestoreSnapshots(disks);
  cluster->RunFor(20s);
  ASSERT_EQ(GetHost(sender).GetMetrics().orphaned_flows, 1U);
  GetHost(sender).SetDraining(true);
  cluster->RunFor(5min);
  ExpectKnownFailure(CountDrainWork(GetHost(sender).GetMetrics()) == 0);
}

// U19.
TEST_F(KnownLossTest, NewClusterStoresACoflowWhileOneListedHostIsSilent) {
  for (HostId host = 0; host <= sender; ++host) LoseHost(host);
  StartHosts({0, 1, 2, 3, 5});
  cluster->RunFor(60s);
  ExpectKnownFailure(GetError(LaunchCoflow().sends[0]) == std::nullopt);
  for (const HostId host : {0, 1, 2, 3, 5}) ASSERT_EQ(InitializeHistory(host), std::nullopt);
  StoreCoflow();
}

// U20.
TEST_F(KnownLossTest, DrainedClusterRestartsWithoutOneHost) {
  for (HostId host = 0; host <= sender; ++host) DrainHost(host);
  KillHosts({0, 1, 2, 3, 4, 5});
  StartHosts({0, 1, 2, 3, 4});
  cluster->RunFor(60s);
  ExpectKnownFailure(cluster->SumMetrics().needs_recovery == 0);
  StartHosts({sender});
  cluster->RunFor(60s);
  EXPECT_EQ(cluster->SumMetrics().needs_recovery, 0U);
}

// U18. Host 3 holds the copy, and is the only witness that is left when the receiver returns.
TEST_F(KnownLossTest, ReturnedReceiverDeliversItsFlowsBesideOneOtherHost) {
  StartCluster(4);
  const Coflow coflow = StoreCoflow();
  KillHosts({0});
  for (const HostId host : {1, 2}) {
    cluster->RunFor(60s);
    LoseHost(host);
  }
  cluster->RunFor(60s);
  StartHosts({0});
  ExpectKnownFailure(IsReadable(coflow));
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_TRUE(IsReadable(coflow));
}

// U15.
TEST_F(KnownLossTest, DaemonStartsWithADamagedLogRecord) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(5s);
  KillHosts({0});
  MemoryFileSystem& disk = GetHost(0).GetFileSystem();
  const std::vector<FileInfo> files = disk.ListFiles().value();
  for (const FileInfo& file : files)
    ASSERT_TRUE(!file.name.starts_with("log-0") ||
                disk.CorruptByte(file.name, kSegmentHeaderBytes));
  ExpectKnownFailure(GetHost(0).Start().has_value());
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

// The remainder of K931. Hosts 1 and 2 keep the facts of the removed host 0.
TEST_F(KnownLossTest, OneOfTheLastTwoHostsDrainsWithAFailedDisk) {
  for (const bool has_failed : {false, true}) {
    allow_single_copy = true;
    StartCluster(3);
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    RemoveHosts({0});
    cluster->RunFor(30s);
    if (has_failed) GetHost(1).GetFileSystem().FailAfterOperations(0);
    // Causes a write.
    const Coflow coflow = Launch(2, {.timeout = 900ms, .flows = {{0, 2, 1}}}, kFlowBytes);
    GetHost(2).Submit(ReleaseRequest{coflow.spec});
    cluster->RunFor(30s);
    const bool has_drained = DrainHost(1);
    if (has_failed) return ExpectKnownFailure(has_drained);
    ASSERT_TRUE(has_drained);
  }
}

}  // namespace
}  // namespace coflow
