// No bytes are erased without a job's release, or evidence that their receiver has lost nothing.
#include <fmt/format.h>

#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Host 0 receives, hosts 1 to 3 are its witnesses, and host 5 holds the copies.
class OrphanTest : public QuorumTest {
 protected:
  void SetUp() override { StartWithOptions({}); }
  // The first coflow gives the receiver a history.
  void StartWithOptions(NodeOptions options) {
    Start({.host_count = 6, .node = std::move(options)});
    sender = 5;
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    cluster->RunFor(5s);
    early_disks = TakeQuorumSnapshots();
  }
  Snapshots TakeQuorumSnapshots() {
    Snapshots snapshots;
    for (HostId host = 0; host <= 3; ++host)
      snapshots[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    return snapshots;
  }
  // The witnesses keep their directory ids, so the receiver catches up with what they had then.
  void RollBackQuorum(const Snapshots& disks, RestoreKind kind = RestoreKind::kUndeclaredBlocks) {
    for (const auto& [host, disk] : disks) {
      GetHost(host).Kill();
      GetHost(host).RestoreDisk(disk, host == 0 ? kind : RestoreKind::kUndeclaredBlocks);
    }
    StartHosts({0, 1, 2, 3});
    cluster->RunFor(20s);
  }
  Coflow StoreFlows(size_t flow_count, uint64_t size) {
    std::vector<ExpectedFlow> flows(flow_count, {0, 0, sender});
    for (size_t index = 0; index < flow_count; ++index) flows[index].id = index;
    Coflow coflow = Launch(0, {.timeout = 5s, .flows = flows}, size);
    ExpectOnTime(coflow);
    return coflow;
  }
  // Of the flows 0 to `flow_count` - 1.
  Log StartRelease(const Coflow& coflow, size_t flow_count) {
    ReleaseRequest request{.spec = coflow.spec, .force_sync = true};
    for (FlowId flow_id = 0; flow_id < flow_count; ++flow_id) request.flow_ids.push_back(flow_id);
    return GetHost(0).Submit(std::move(request));
  }
  Coflow OrphanCopies(size_t flow_count = 1, uint64_t size = kFlowBytes) {
    Coflow coflow = StoreFlows(flow_count, size);
    RollBackQuorum(early_disks);
    EXPECT_EQ(CountOrphans(sender), flow_count);
    return coflow;
  }
  // The receiver returns to a disk with one of two flows, and its witnesses to earlier ones.
  Coflow SuspendHolding(RestoreKind kind, uint64_t size) {
    Coflow coflow = Create(0, {.timeout = 5s, .flows = {{0, 0, sender}, {1, 0, sender}}});
    Snapshots disks = early_disks;
    Open(coflow);
    Send(coflow, coflow.flows[0], size);
    cluster->RunFor(3s);
    disks[0] = GetHost(0).GetFileSystem().TakeSnapshot();
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], size)), std::nullopt);
    GetHost(0).StopClient();
    cluster->RunFor(5s);
    RollBackQuorum(disks, kind);
    GetHost(0).StartClient();
    return coflow;
  }

  uint64_t CountOrphans(HostId host) { return GetHost(host).GetMetrics().orphaned_flows; }
  bool PruneOrphans(HostId host, const Coflow& coflow) {
    const bool has_pruned = GetHost(host).GetNode().PruneOrphans(GetHost(host).GetLocalTime(),
                                                                 ComputeKey(coflow.spec), 0);
    GetHost(host).Wake();
    return has_pruned;
  }
  std::vector<HostId> ListReceiversInReview(HostId host) {
    return GetHost(host).GetNode().ListReceiversInOrphanReview();
  }
  void WaitForReview(HostId host) {
    ASSERT_TRUE(cluster->RunUntil([&] { return ListReceiversInReview(host).empty(); }, 20s));
  }
  // The witnesses of host 0 erase its manifests, and host 5 loses its copies.
  void RemoveReceiverTemporarily() {
    if (GetHost(0).IsRunning()) GetHost(0).Kill();
    Restart(sender, /*wipe_disk=*/true);
    cluster->RunFor(10s);
    cluster->SetMembers({0}, false);
    cluster->RunFor(2 * cluster->GetOptions().node.copy_retention);
    cluster->SetMembers({0}, true);
    cluster->RunFor(10s);
  }
  // Its disk then lacks a release, so it keeps no fact that its witnesses erase during a removal.
  void KillAndRollBackReceiver() {
    const Snapshots disks = TakeSnapshots({0});
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    GetHost(0).Kill();
    GetHost(0).RestoreDisk(disks.at(0), RestoreKind::kUndeclaredBlocks);
  }
  void ExpectNothingStored() {
    const NodeMetrics metrics = cluster->SumMetrics();
    EXPECT_EQ(metrics.orphaned_flows, 0U);
    EXPECT_EQ(metrics.orphaned_bytes, 0U);
    EXPECT_EQ(metrics.held_copies, 0U);
    EXPECT_EQ(metrics.stored_bytes, 0U);
  }

  Snapshots early_disks;
};

TEST_F(OrphanTest, HolderKeepsTheCopyOfAReceiverThatHasLostItsManifest) {
  for (const RestoreKind kind : {RestoreKind::kFiles, RestoreKind::kUndeclaredBlocks}) {
    for (const bool restarts_holder : {false, true}) {
      for (const uint64_t size : {1000, 3'000'000}) {
        SCOPED_TRACE(testing::Message()
                     << static_cast<int>(kind) << " " << restarts_holder << " " << size);
        StartWithOptions({});
        const Coflow coflow = StoreFlows(2, size);
        if (restarts_holder) {
          cluster->RunFor(5s);
          GetHost(sender).LosePower();
        }
        RollBackQuorum(early_disks, kind);
        StartHosts({sender});
        cluster->RunFor(2h);
        ExpectOrphans(sender, coflow, 2, size, OrphanCause::kUnknownToReceiver);
      }
    }
  }
}

TEST_F(OrphanTest, HolderThatCrashesAtTheAcknowledgementNoticesAnotherDirectory) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  GetHost(sender).LosePower();
  RollBackQuorum(early_disks, RestoreKind::kFiles);
  StartHosts({sender});
  cluster->RunFor(20s);
  ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

TEST_F(OrphanTest, RollbackIsNoticedAlthoughTheReceiverHasWrittenMoreAndRestarted) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  cluster->RunFor(5s);
  GetHost(sender).Kill();
  RollBackQuorum(early_disks);
  const HostId holder = std::exchange(sender, 4);
  for (int count = 0; count < 20; ++count) ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
  Restart(0);
  StartHosts({holder});
  cluster->RunFor(20s);
  ExpectOrphans(holder, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

// The second holder gets its copy only once the receiver has its new directory.
TEST_F(OrphanTest, RecoveryWithoutTheManifestErasesNoEarlierCopy) {
  Coflow coflow = StoreFlows(1, kFlowBytes);
  for (HostId host = 0; host <= 3; ++host) LoseHost(host);
  StartHosts({0, 1, 2, 3});
  cluster->RunFor(10ms);
  EXPECT_EQ(GetError(Send(coflow, {0, 0, 4}, kFlowBytes)), ErrorCode::kOutcomeUnknown);
  ASSERT_EQ(GetHost(4).GetMetrics().held_copies, 1U);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  cluster->RunFor(60s);
  for (const HostId holder : {4, 5})
    ExpectOrphans(holder, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

TEST_F(OrphanTest, PartnerOfALostHolderKeepsTheMirroredCopy) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  GetHost(0).Kill();
  for (HostId host = 1; host <= 3; ++host) GetHost(host).Kill();
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(4).GetMetrics().held_copies == 1; }, 60s));
  cluster->RunFor(2s);
  LoseHost(sender);
  RollBackQuorum(early_disks);
  ExpectOrphans(4, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

TEST_F(OrphanTest, ForgottenReleaseLeavesNoOrphanAfterRestartsOfBothHosts) {
  const Coflow coflow = StoreFlows(3, 1000);
  cluster->RunFor(5s);
  GetHost(sender).LosePower();
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  for (int count = 0; count < 10; ++count) {
    cluster->RunFor(cluster->GetOptions().node.retry_period);
    GetHost(0).LosePower();
    StartHosts({0});
  }
  StartHosts({sender});
  cluster->RunFor(20s);
  ExpectNothingStored();
}

TEST_F(OrphanTest, CrashDuringACoflowLeavesNoOrphanAtAnyHost) {
  for (const Duration downtime : {0s, 120s}) {
    StartWithOptions({});
    Coflow coflow = Create(0, {.timeout = 900ms, .flows = {{0, 0, sender}, {1, 0, 4}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], 500'000);
    cluster->RunFor(800ms);
    GetHost(0).Kill();
    cluster->RunFor(downtime);
    // The copy is mirrored during a long outage.
    EXPECT_EQ(cluster->SumMetrics().held_copies, downtime > 0s ? 2U : 1U);
    Restart(sender);
    StartHosts({0});
    EXPECT_FALSE(cluster->RunUntil([&] { return cluster->SumMetrics().orphaned_flows > 0; }, 120s));
    ExpectNothingStored();
  }
}

TEST_F(OrphanTest, RetentionContinuesAcrossRebootsAndThenEnds) {
  StartWithOptions({.orphan_retention = 320s});
  const Coflow coflow = OrphanCopies();
  for (int count = 0; count < 4; ++count) {
    cluster->RunFor(70s);
    GetHost(sender).LosePower();
    StartHosts({sender});
    ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
  }
  EXPECT_LT(ListOrphans(sender).at(0).time_left, 80s);
  cluster->RunFor(80s);
  ExpectNothingStored();
}

TEST_F(OrphanTest, ListingHasPagesAndPruneErasesEveryFlow) {
  const Coflow coflow = OrphanCopies(3000, 100);
  ExpectOrphans(sender, coflow, 3000, 100, OrphanCause::kUnknownToReceiver);
  const CopyId id = ListOrphans(sender).at(0).id;
  EXPECT_FALSE(PruneOrphans(4, coflow));
  EXPECT_TRUE(PruneOrphans(sender, coflow));
  EXPECT_FALSE(PruneOrphans(sender, coflow));
  EXPECT_THAT(ListOrphans(sender), IsEmpty());
  EXPECT_FALSE(GetHost(sender).GetNode().GetOrphanPayload(id));
  cluster->RunFor(2s);
  Restart(sender);
  ExpectNothingStored();
}

TEST_F(OrphanTest, CopyOfARetainedCoflowCanBeNeitherExportedNorPruned) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  const auto request = MakeSendRequest(coflow.spec, 0, MakeContent(0, kFlowBytes), 0);
  EXPECT_FALSE(GetHost(sender).GetNode().GetOrphanPayload(
      {ComputeKey(coflow.spec), 0, 0, request.checksum}));
  EXPECT_FALSE(PruneOrphans(sender, coflow));
  EXPECT_FALSE(PruneOrphans(0, coflow));
}

TEST_F(OrphanTest, ReleaseByTheJobErasesTheOrphans) {
  const Coflow coflow = OrphanCopies();
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->RunFor(10s);
  ExpectNothingStored();
}

TEST_F(OrphanTest, CopyStopsBeingAnOrphanWhenItsManifestReturns) {
  for (const bool has_receiver_bytes : {true, false}) {
    StartWithOptions({.orphan_retention = 100s});
    const Coflow coflow = StoreFlows(1, kFlowBytes);
    cluster->RunFor(5s);
    Snapshots disks = TakeQuorumSnapshots();
    RollBackQuorum(early_disks);
    ASSERT_EQ(CountOrphans(sender), 1U);
    if (!has_receiver_bytes) disks[0] = early_disks[0];
    RollBackQuorum(disks);
    EXPECT_EQ(CountOrphans(sender), 0U);
    cluster->RunFor(200s);
    Restart(0, /*wipe_disk=*/true);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(OrphanTest, OrphansAreNotEvictedAndTheRefusalNamesTheRemedy) {
  StartWithOptions({.storage_quota_bytes = 1'000'000, .user_quota_share = 1});
  const Coflow coflow = OrphanCopies(1, 900'000);
  const Coflow refused = Launch(0, {.timeout = 900ms, .flows = {{0, 0, sender}}}, 200'000);
  ASSERT_EQ(GetError(refused.sends[0]), ErrorCode::kResourceExhausted);
  EXPECT_THAT(refused.sends[0]->GetLast<Error>()->message, HasSubstr("coflow orphans prune"));
  ExpectOrphans(sender, coflow, 1, 900'000, OrphanCause::kUnknownToReceiver);
  ASSERT_TRUE(PruneOrphans(sender, coflow));
  cluster->RunFor(1s);
  StoreFlows(1, 200'000);
}

TEST_F(OrphanTest, DrainWaitsUntilTheOrphansArePruned) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  GetHost(sender).Pause();
  GetHost(sender).SetDraining(true);
  RollBackQuorum(early_disks);
  GetHost(sender).Resume();
  const auto has_drained = [&] { return CountDrainWork(GetHost(sender).GetMetrics()) == 0; };
  EXPECT_FALSE(cluster->RunUntil(has_drained, 60s));
  ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
  ASSERT_TRUE(PruneOrphans(sender, coflow));
  EXPECT_TRUE(cluster->RunUntil(has_drained, 60s));
}

TEST_F(OrphanTest, CopiesOfARemovedReceiverAreOrphansUntilItReturns) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  RemoveHosts({0});
  cluster->RunFor(30s);
  ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kReceiverRemoved);
  cluster->SetMembers({0}, true);
  cluster->RunFor(10s);
  EXPECT_EQ(cluster->SumMetrics().orphaned_flows, 0U);
  StartHosts({0});
  EXPECT_TRUE(IsReadable(coflow));
}

// Otherwise `coflow orphans prune` misses a copy that becomes an orphan a moment later.
TEST_F(OrphanTest, EachCopyForARemovedReceiverIsAnOrphanAtOnce) {
  for (const bool is_mirrored_first : {true, false}) {
    StartWithOptions({});
    for (int count = 0; count < 300; ++count) StoreFlows(1, 10);
    cluster->RunFor(2s);
    LoseHost(0);
    if (is_mirrored_first) cluster->RunFor(20s);
    cluster->SetMembers({0}, false);
    cluster->RunFor(5ms);
    EXPECT_TRUE(cluster->RunUntil([&] {
      const NodeMetrics metrics = cluster->SumMetrics();
      return metrics.held_copies >= 600 || metrics.orphaned_flows != metrics.held_copies;
    }));
    EXPECT_GE(cluster->SumMetrics().orphaned_flows, 600);
  }
}

TEST_F(OrphanTest, ReceiverThatReturnsLongAfterItsRemovalErasesNothing) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  cluster->RunFor(5s);
  KillAndRollBackReceiver();
  cluster->SetMembers({0}, false);
  cluster->RunFor(2 * cluster->GetOptions().node.copy_retention);
  cluster->SetMembers({0}, true);
  cluster->RunFor(10s);
  Restart(sender);
  StartHosts({0});
  cluster->RunFor(10min);
  ExpectOrphans(0, coflow, 1, kFlowBytes, OrphanCause::kNoManifest);
  ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

TEST_F(OrphanTest, DrainHandsOverTheCopiesOfARemovedReceiver) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  RemoveHosts({0});
  GetHost(sender).SetDraining(true);
  ASSERT_TRUE(
      cluster->RunUntil([&] { return CountDrainWork(GetHost(sender).GetMetrics()) == 0; }, 60s));
  RemoveHosts({sender});
  cluster->RunFor(2h);
  EXPECT_GE(cluster->SumMetrics().orphaned_flows, 2U);
}

TEST_F(OrphanTest, PowerLossBeforeTheFirstSyncLeavesNoOrphan) {
  Start({.host_count = 6});
  GetHost(0).Kill();
  GetHost(sender).LosePower();
  StartHosts({sender});
  Coflow coflow = Create(0, {.timeout = 900ms, .flows = {{0, 0, sender}}});
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), ErrorCode::kOutcomeUnknown);
  StartHosts({0});
  cluster->RunFor(60s);
  ExpectNothingStored();
}

// Host 1 is the only partner for the copy on host 2, whose receiver has been removed.
class LastPartnerTest : public OrphanTest {
 protected:
  void SetUp() override {
    allow_single_copy = true;
    StartCluster(3);
    coflow = StoreFlows(1, kFlowBytes);
    cluster->RunFor(5s);
  }
  void RemoveReceiver() {
    RemoveHosts({0});
    cluster->RunFor(30s);
  }
  bool WaitForDrain(HostId host) {
    GetHost(host).SetDraining(true);
    return cluster->RunUntil([&] { return CountDrainWork(GetHost(host).GetMetrics()) == 0; }, 60s);
  }

  Coflow coflow;
};

TEST_F(LastPartnerTest, DrainWaitsUntilThePartnerHasTheOrphans) {
  DropFrames<CopyOfferFrame>(INT_MAX);
  RemoveReceiver();
  EXPECT_FALSE(WaitForDrain(sender));
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_TRUE(WaitForDrain(sender));
  RemoveHosts({sender});
  cluster->RunFor(10s);
  ExpectOrphans(1, coflow, 1, kFlowBytes, OrphanCause::kReceiverRemoved);
}

// K1104. The witnesses have erased the manifest, so the receiver seems to have left without flows.
TEST_F(LastPartnerTest, DrainWaitsAlthoughTheReceiverIsNoLongerListedAsRemoved) {
  DropFrames<CopyOfferFrame>(INT_MAX);
  RemoveReceiver();
  cluster->RunFor(cluster->GetOptions().node.copy_retention);
  cluster->SetMembers({0}, true);
  cluster->OmitMembers({0});
  cluster->RunFor(30s);
  EXPECT_FALSE(WaitForDrain(sender));
}

TEST_F(LastPartnerTest, PartnerDoesNotReturnPrunedOrphans) {
  RemoveReceiver();
  ASSERT_TRUE(PruneOrphans(sender, coflow));
  for (const HostId host : {1, 2, 1}) {
    cluster->RunFor(10s);
    Restart(host);
    cluster->RunFor(30s);
    EXPECT_EQ(GetHost(sender).GetMetrics().held_copies, 0U);
    EXPECT_EQ(cluster->SumMetrics().unrepaired_flows, 0U);
    ExpectOrphans(1, coflow, 1, kFlowBytes, OrphanCause::kReceiverRemoved);
  }
}

TEST_F(LastPartnerTest, DrainDoesNotRelyOnAPartnerThatHasPrunedTheOrphans) {
  RemoveReceiver();
  ASSERT_TRUE(PruneOrphans(1, coflow));
  EXPECT_FALSE(WaitForDrain(sender));
  ASSERT_TRUE(PruneOrphans(sender, coflow));
  EXPECT_TRUE(WaitForDrain(sender));
  ExpectNothingStored();
}

TEST_F(LastPartnerTest, PartnerReturnsPrunedOrphansOnceTheRemovalIsUndone) {
  RemoveReceiver();
  ASSERT_TRUE(PruneOrphans(sender, coflow));
  cluster->SetMembers({0}, true);
  Restart(1);
  cluster->RunFor(60s);
  EXPECT_EQ(GetHost(sender).GetMetrics().held_copies, 1U);
}

TEST_F(OrphanTest, RestoredReceiverKeepsTheFlowsOfASuspendedHolding) {
  for (const uint64_t size : {1000, 3'000'000}) {
    StartWithOptions({});
    const Coflow coflow = SuspendHolding(RestoreKind::kFiles, size);
    for (int count = 0; count < 2; ++count) {
      cluster->RunFor(2h);
      ExpectOrphans(0, coflow, 1, size, OrphanCause::kNoManifest);
      EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, size);
      Restart(0);
    }
    cluster->RunFor(10s);
    ExpectOrphans(sender, coflow, 2, size, OrphanCause::kUnknownToReceiver);
    EXPECT_THAT(ReadVerified(coflow, 0, size), IsEmpty());
    ASSERT_TRUE(PruneOrphans(0, coflow));
    cluster->RunFor(10s);
    EXPECT_EQ(CountOrphans(0) + GetHost(0).GetMetrics().stored_bytes, 0U);
    // That is no release by a job.
    EXPECT_EQ(CountOrphans(sender), 2U);
  }
}

TEST_F(OrphanTest, SuspendedHoldingEndsWithTheRetentionOrTheRelease) {
  for (const bool releases : {false, true}) {
    StartWithOptions({.orphan_retention = 300s});
    const Coflow coflow = SuspendHolding(RestoreKind::kFiles, 1000);
    cluster->RunFor(200s);
    ASSERT_EQ(CountOrphans(0), 1U);
    if (releases) {
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    }
    cluster->RunFor(releases ? 10s : 110s);
    ExpectNothingStored();
  }
}

TEST_F(OrphanTest, BackupFromBeforeAReleaseLeavesOrphansOnlyIfItIsUndeclared) {
  for (const RestoreKind kind : {RestoreKind::kFiles, RestoreKind::kUndeclaredBlocks}) {
    StartWithOptions({});
    const Coflow coflow = StoreFlows(1, kFlowBytes);
    cluster->RunFor(5s);
    const MemoryFileSystem::Snapshot backup = GetHost(0).GetFileSystem().TakeSnapshot();
    ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    cluster->RunFor(3 * cluster->GetOptions().node.retry_period);
    GetHost(0).Kill();
    GetHost(0).RestoreDisk(backup, kind);
    StartHosts({0});
    cluster->RunFor(120s);
    EXPECT_FALSE(IsReadable(coflow));
    EXPECT_EQ(PruneOrphans(0, coflow), kind == RestoreKind::kUndeclaredBlocks);
    cluster->RunFor(1s);
    ExpectNothingStored();
  }
}

// K1063. With `has_later_epoch`, the receiver has already caught up from those witnesses once.
TEST_F(OrphanTest, RestoredReceiverKeepsFlowsWhoseManifestItsWitnessesNeverErased) {
  for (const bool has_later_epoch : {false, true}) {
    StartWithOptions({});
    const Coflow coflow = StoreFlows(1, kFlowBytes);
    cluster->RunFor(5s);
    Snapshots disks = early_disks;
    disks[0] = GetHost(0).GetFileSystem().TakeSnapshot();
    LoseHost(sender);
    if (has_later_epoch) {
      RollBackQuorum(early_disks);
      RestoreFiles({{0, disks[0]}});
    } else {
      RollBackQuorum(disks, RestoreKind::kFiles);
    }
    cluster->RunFor(10min);
    ExpectOrphans(0, coflow, 1, kFlowBytes, OrphanCause::kNoManifest);
  }
}

// K1063. The backup has the copy, but not the position at which the receiver reported the success.
TEST_F(OrphanTest, RestoredHolderKeepsTheCopyOfAReceiverThatWasRolledBack) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  const Snapshots backup = TakeSnapshots({sender});
  cluster->RunFor(20s);
  GetHost(sender).Kill();
  RollBackQuorum(early_disks);
  RestoreFiles(backup);
  for (int count = 0; count < 2; ++count) {
    cluster->RunFor(60s);
    ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
    Restart(sender);
  }
}

// K1060.
TEST_F(OrphanTest, EmptyDiskKeepsTheCopyThatItWroteBeforeItsFirstContactWithTheReceiver) {
  Coflow coflow = StoreFlows(1, kFlowBytes);
  for (HostId host = 0; host < sender; ++host) GetHost(host).Kill();
  Restart(sender, /*wipe_disk=*/true);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), ErrorCode::kOutcomeUnknown);
  Restart(sender);
  for (HostId host = 0; host < sender; ++host) LoseHost(host);
  StartHosts({0, 1, 2, 3, 4});
  cluster->RunFor(60s);
  ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

// K1708.
TEST_F(OrphanTest, EmptyDiskKeepsTheCopyOfACoflowFromBeforeItsFirstContactWithTheLead) {
  Coflow coflow = StoreFlows(1, kFlowBytes);
  for (HostId host = 0; host <= sender; ++host) LoseHost(host);
  StartHosts({0, 1, 2, 3, 4, 5});
  cluster->RunFor(10s);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), ErrorCode::kOutcomeUnknown);
  cluster->RunFor(60s);
  ExpectOrphans(sender, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

TEST_F(OrphanTest, MirrorOfARepeatedSendIsKeptAfterEveryDiskWasLost) {
  Coflow coflow = StoreFlows(1, kFlowBytes);
  for (HostId host = 0; host <= sender; ++host) LoseHost(host);
  StartHosts({0, 1, 2, 3, 4, 5});
  cluster->RunFor(10s);
  cluster->GetFabric().Partition({4, sender});
  Send(coflow, coflow.flows[0], kFlowBytes);
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(4).GetMetrics().held_copies > 0; }));
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(60s);
  ExpectOrphans(4, coflow, 1, kFlowBytes, OrphanCause::kUnknownToReceiver);
}

// K1930.
TEST_F(OrphanTest, MirrorIsErasedIfItsSenderOnlyMissedTheRestartOfTheLead) {
  cluster->GetFabric().Partition({4, sender});
  Restart(0);
  cluster->RunFor(1s);
  Coflow coflow = Launch(0, {.timeout = 5s, .flows = {{0, 0, sender}}}, kFlowBytes);
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(4).GetMetrics().held_copies > 0; }));
  cluster->RunFor(2min);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(60s);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
}

// K1702.
TEST_F(OrphanTest, RestoredReceiverKeepsFlowsWhoseManifestsItsDeputyHasErased) {
  StartWithOptions({.copy_retention = 60s});
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  cluster->RunFor(10s);
  RemoveReceiverTemporarily();
  RestoreFiles(TakeSnapshots({0}));
  cluster->RunFor(5min);
  ExpectOrphans(0, coflow, 1, kFlowBytes, OrphanCause::kNoManifest);
}

// K2013. Only the witnesses get what the first incarnation writes after its catch-up.
TEST_F(OrphanTest, RestoredReceiverThatCrashesBeforeItsOrphanRecordErasesNothing) {
  StartWithOptions({.copy_retention = 60s});
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  cluster->RunFor(10s);
  RemoveReceiverTemporarily();
  RestoreFiles(TakeSnapshots({0}));
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(0).GetMetrics().catching_up == 0; }));
  GetHost(0).GetDisk().SetOptions({.sync_latency = 1h});
  cluster->RunFor(2s);
  GetHost(0).LosePower();
  GetHost(0).GetDisk().SetOptions({});
  StartHosts({0});
  cluster->RunFor(5min);
  ExpectOrphans(0, coflow, 1, kFlowBytes, OrphanCause::kNoManifest);
}

// K1992. The receiver stops before it has stored its last watermark. Its last change is a value, an
// erasure or the empty change of a Read, and a power loss drops it.
TEST_F(OrphanTest, ReceiverWithAnIntactDiskKeepsItsManifestsAfterAnUndoneRemoval) {
  for (const Duration idle_time : {0ms, 30ms, 1500ms, 3500ms}) {
    for (const Duration crash_delay : {0ms, 2ms, 10ms, 2000ms}) {
      SCOPED_TRACE(
          fmt::format("idle_time {}, crash_delay {}", idle_time.count(), crash_delay.count()));
      StartWithOptions({.retry_period = 2s, .copy_retention = 10s});
      const Coflow older = StoreFlows(1, kFlowBytes);
      cluster->RunFor(10s);
      const Coflow released = StoreCoflow();
      ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
      const Coflow newer = StoreFlows(1, kFlowBytes);
      cluster->RunFor(idle_time);
      ASSERT_TRUE(IsReadable(older));
      LaunchCoflow();
      cluster->RunFor(idle_time == 30ms ? 2ms : 0ms);
      GetHost(0).LosePower();
      RemoveReceiverTemporarily();
      ASSERT_EQ(cluster->SumMetrics().witness_facts, 0U);
      StartHosts({0});
      cluster->RunFor(crash_delay);
      GetHost(0).LosePower();
      StartHosts({0});
      cluster->RunFor(30s);
      Restart(0, /*wipe_disk=*/true);
      EXPECT_TRUE(IsReadable(older));
      EXPECT_TRUE(IsReadable(newer));
      EXPECT_FALSE(IsReadable(released));
    }
  }
}

// K2058. The receiver erases a fact that its disk never got, or catches up without a watermark.
TEST_F(OrphanTest, ReceiverThatCouldNotWriteKeepsItsManifestsAfterAnUndoneRemoval) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    StartWithOptions({.retry_period = 2s, .copy_retention = 10s});
    const Coflow coflow = StoreFlows(1, kFlowBytes);
    Coflow missed = Create(4, {.timeout = 20s, .flows = {{0, 0, sender}}});
    Open(missed);
    cluster->RunFor(7s);
    if (restarts) {
      Restart(0);
      GetHost(0).GetFileSystem().FailAfterOperations(0);
    } else {
      GetHost(0).GetDisk().SetOptions({.sync_latency = 1h});
    }
    cluster->RunFor(60s);
    GetHost(0).LosePower();
    GetHost(0).GetDisk().SetOptions({});
    RemoveReceiverTemporarily();
    StartHosts({0});
    EXPECT_TRUE(IsReadable(coflow));
  }
}

// K2075. Only the witnesses have the release, and a deputy erases it.
TEST_F(OrphanTest, ReadReportsNoReleaseThatAnUndoneRemovalCanUndo) {
  for (const bool is_partial : {false, true}) {
    SCOPED_TRACE(is_partial);
    StartWithOptions({.copy_retention = 10s});
    const Coflow coflow =
        Launch(4, {.timeout = 5s, .flows = {{0, 0, sender}, {1, 0, sender}}}, kFlowBytes);
    ExpectOnTime(coflow);
    cluster->RunFor(10s);
    const std::vector<FlowId> flow_ids(is_partial ? 1 : 0, coflow.flows[0].id);
    const ReleaseRequest release{.spec = coflow.spec, .flow_ids = flow_ids, .force_sync = true};
    const ReadRequest read{.spec = coflow.spec, .flow_ids = flow_ids};
    GetHost(0).GetFileSystem().FailAfterOperations(0);
    ASSERT_EQ(GetError(GetHost(0).Submit(release)), ErrorCode::kUnavailable);
    EXPECT_EQ(GetError(GetHost(0).Submit(read)), ErrorCode::kUnavailable);
    EXPECT_EQ(GetReadError(coflow), ErrorCode::kUnavailable);
    if (is_partial) {
      const ReadRequest other_read{.spec = coflow.spec, .flow_ids = {coflow.flows[1].id}};
      EXPECT_EQ(GetError(GetHost(0).Submit(other_read)), std::nullopt);
    }
    // A simulated kill lets the write in progress succeed, even on a failed disk.
    const Snapshots failed_disks = TakeSnapshots({0});
    GetHost(0).LosePower();
    GetHost(0).GetFileSystem().Restore(failed_disks.at(0));
    RemoveReceiverTemporarily();
    StartHosts({0});
    EXPECT_EQ(ReadVerified(coflow, 0, kFlowBytes).size(), 2U);
    // This Read waits for the sync of the repeated Release.
    GetHost(0).GetDisk().SetOptions({.sync_latency = 500ms});
    const Log repeated_release = GetHost(0).Submit(release);
    cluster->RunFor(10ms);
    EXPECT_EQ(GetError(GetHost(0).Submit(read)), ErrorCode::kNotFound);
    EXPECT_EQ(GetError(repeated_release), std::nullopt);
  }
}

TEST_F(OrphanTest, RollbackDuringAnUndoneRemovalUndoesNoRelease) {
  for (const Duration run_time : {1ms, 4000ms, 30'000ms}) {
    SCOPED_TRACE(run_time.count());
    StartWithOptions({.retry_period = 2s, .copy_retention = 10s});
    StoreCoflow();
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(10s);
    const Snapshots disks = TakeSnapshots({0});
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true})),
              std::nullopt);
    cluster->RunFor(run_time);
    RemoveReceiverTemporarily();
    GetHost(0).RestoreDisk(disks.at(0), RestoreKind::kUndeclaredBlocks);
    StartHosts({0});
    cluster->RunFor(10s);
    EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
    EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes, /*allow_unknown_status=*/true), IsEmpty());
  }
}

// K2170. The second Release returns within 200 ms of the first, and the witnesses lose power too.
TEST_F(OrphanTest, RollbackToJustBeforeTheLastReleaseDuringAnUndoneRemovalUndoesNoRelease) {
  for (const bool force_sync : {true, false}) {
    for (const bool restarts_witnesses : {false, true}) {
      SCOPED_TRACE(testing::Message() << force_sync << restarts_witnesses);
      StartWithOptions({.retry_period = 2s, .copy_retention = 10s});
      const Coflow first = StoreCoflow();
      const Coflow second = StoreCoflow();
      cluster->RunFor(10s);
      ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{.spec = first.spec, .force_sync = true})),
                std::nullopt);
      cluster->RunFor(1ms);
      const Snapshots disks = TakeSnapshots({0});
      const ReleaseRequest release{.spec = second.spec, .force_sync = force_sync};
      ASSERT_EQ(GetError(GetHost(0).Submit(release)), std::nullopt);
      GetHost(0).LosePower();
      for (HostId host = 1; restarts_witnesses && host <= 3; ++host) GetHost(host).LosePower();
      if (restarts_witnesses) StartHosts({1, 2, 3});
      RemoveReceiverTemporarily();
      GetHost(0).RestoreDisk(disks.at(0), RestoreKind::kUndeclaredBlocks);
      StartHosts({0});
      cluster->RunFor(10s);
      EXPECT_EQ(GetReadError(second), ErrorCode::kOutcomeUnknown);
    }
  }
}

// K2121. The Read arrives between two slices of the ids, or follows a Release that has failed
// between two slices of the manifest's parts.
TEST_F(OrphanTest, ReadReportsNoReleaseThatIsOnlyInMemory) {
  for (const bool has_failed : {false, true}) {
    SCOPED_TRACE(has_failed);
    StartWithOptions({});
    const Coflow coflow = StoreFlows(10'000, 10);
    const ReadRequest read{.spec = coflow.spec, .flow_ids = {has_failed ? 9998U : 0U}};
    ASSERT_EQ(GetError(GetHost(0).Submit(read)), std::nullopt);  // Renews the lease.
    if (has_failed) DropFrames<WitnessWriteFrame>(INT_MAX);
    const Log release = StartRelease(coflow, 9999);
    ASSERT_TRUE(!has_failed || GetError(release) == ErrorCode::kUnavailable);
    cluster->GetFabric().SetFilter(nullptr);
    cluster->RunFor(has_failed ? 20s : 100us);
    ASSERT_EQ(GetError(GetHost(0).Submit(read)), ErrorCode::kNotFound);
    GetHost(0).LosePower();
    StartHosts({0});
    EXPECT_EQ(GetError(GetHost(0).Submit(read)), ErrorCode::kNotFound);
  }
}

// K2124. Only the receiver's disk has the release.
TEST_F(OrphanTest, ReadReportsNoReleaseThatADiskLossCanUndo) {
  for (const size_t released_count : {1, 2}) {
    for (const bool loses_disk : {false, true}) {
      SCOPED_TRACE(testing::Message() << released_count << loses_disk);
      StartWithOptions({});
      const Coflow coflow = StoreFlows(2, kFlowBytes);
      cluster->RunFor(5s);
      DropFrames<WitnessWriteFrame>(INT_MAX);
      StartRelease(coflow, released_count);
      const ReadRequest read{.spec = coflow.spec, .flow_ids = {0}};
      const Log first_read = GetHost(0).Submit(read);
      cluster->RunFor(1s);
      EXPECT_FALSE(first_read->is_finished);
      if (loses_disk) {
        GetHost(0).LosePower();
        GetHost(0).GetFileSystem().Wipe();
      }
      cluster->GetFabric().SetFilter(nullptr);
      StartHosts({0});
      EXPECT_EQ(GetError(GetHost(0).Submit(read)),
                loses_disk ? std::nullopt : std::optional(ErrorCode::kNotFound));
    }
  }
}

// K2125. `coflow prune` releases what the list selects.
TEST_F(OrphanTest, ListSelectsACoflowUntilItsReleaseIsCommitted) {
  const Coflow coflow = Launch(4, {.timeout = 5min, .flows = {{0, 0, sender}}}, kFlowBytes);
  ExpectOnTime(coflow);
  cluster->RunFor(30s);
  const auto count_selected_coflows = [&] {
    const ListRequest list{.filter = {.id = coflow.spec.id, .min_age = 20s}};
    return Finish(GetHost(0).Submit(list)).GetLast<ReportList>()->reports.size();
  };
  GetHost(0).GetFileSystem().FailAfterOperations(0);
  ASSERT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
  EXPECT_EQ(count_selected_coflows(), 1U);
  GetHost(0).GetFileSystem().FailAfterOperations(MemoryFileSystem::kUnlimited);
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  EXPECT_EQ(count_selected_coflows(), 0U);
}

// K2122. The disk cannot store the new holder of the other flow.
TEST_F(OrphanTest, ReadWaitsForNoChangeAfterASyncedRelease) {
  for (const bool restarts_receiver : {false, true}) {
    SCOPED_TRACE(restarts_receiver);
    StartWithOptions({});
    const Coflow coflow = StoreFlows(2, kFlowBytes);
    ASSERT_EQ(GetError(StartRelease(coflow, 1)), std::nullopt);
    if (restarts_receiver) Restart(0);
    cluster->RunFor(5s);
    GetHost(0).GetFileSystem().FailAfterOperations(0);
    GetHost(sender).Kill();
    cluster->RunFor(20s);
    EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), testing::ElementsAre(1));
  }
}

// K2202. A release starts every millisecond, and each commit takes five.
TEST_F(OrphanTest, ReadWaitsForNoReleaseThatFollowsIt) {
  constexpr size_t kFlowCount = 300;
  const Coflow coflow = StoreFlows(kFlowCount, 10);
  for (HostId host = 0; host <= 3; ++host)
    GetHost(host).GetDisk().SetOptions({.sync_latency = 5ms});
  ASSERT_EQ(GetError(StartRelease(coflow, 1)), std::nullopt);
  // The client would defer its releases until its Read has ended, so they bypass it.
  const auto release_flow = [&](FlowId flow_id) {
    GetHost(0).GetNode().HandleRequest(
        GetHost(0).GetLocalTime(), {/*client=*/1000, flow_id}, coflow.spec.owner_uid,
        ReleaseRequest{.spec = coflow.spec, .flow_ids = {flow_id}, .force_sync = true});
    GetHost(0).Wake();
    cluster->RunFor(1ms);
  };
  release_flow(1);
  const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
  for (FlowId flow_id = 2; flow_id < kFlowCount - 1; ++flow_id) release_flow(flow_id);
  ASSERT_TRUE(read->is_finished);
  EXPECT_GT(read->GetLast<FlowData>()->flows.size(), kFlowCount / 2);
}

// K2203. No commit ends, so the Release itself writes only its first slice of the manifest.
TEST_F(OrphanTest, ShutdownWritesTheRestOfALargeRelease) {
  const Coflow coflow = StoreFlows(10'000, 10);
  DropFrames<WitnessWriteFrame>(INT_MAX);
  StartRelease(coflow, 9999);
  cluster->RunFor(100us);
  GetHost(0).GetNode().PrepareShutdown(GetHost(0).GetLocalTime());
  GetHost(0).Wake();
  cluster->RunFor(100ms);
  GetHost(0).LosePower();
  cluster->GetFabric().SetFilter(nullptr);
  StartHosts({0});
  EXPECT_THAT(ReadVerified(coflow, 0, 10), testing::ElementsAre(9999));
}

// K2242. The first slice releases nothing new.
TEST_F(OrphanTest, ShutdownWritesTheRestOfAReleaseThatRepeatsIds) {
  const Coflow coflow = StoreFlows(3000, 10);
  ASSERT_EQ(GetError(StartRelease(coflow, 2500)), std::nullopt);
  ReleaseRequest release{.spec = coflow.spec};
  for (FlowId flow_id = 0; flow_id < 2999; ++flow_id) release.flow_ids.push_back(flow_id);
  // The host's own client would repeat the request after the restart.
  const Time now = GetHost(0).GetLocalTime();
  Node& node = GetHost(0).GetNode();
  node.HandleRequest(now, {/*client=*/1000, 1}, coflow.spec.owner_uid, release);
  node.Poll(now);
  node.PrepareShutdown(now);
  GetHost(0).Wake();
  cluster->RunFor(100us);
  GetHost(0).Kill();
  StartHosts({0});
  EXPECT_THAT(ReadVerified(coflow, 0, 10), testing::ElementsAre(2999));
}

// K2171, K2200.
TEST_F(OrphanTest, ReleaseYieldsBetweenItsSlicesButNoReadOvertakesIt) {
  const Coflow coflow = StoreFlows(3000, 10);
  const ReadRequest read{.spec = coflow.spec, .flow_ids = {2999}};
  ASSERT_EQ(GetError(GetHost(0).Submit(read)), std::nullopt);  // Renews the lease.
  const Log release = StartRelease(coflow, 3000);
  const Log later_read = GetHost(0).Submit(read);
  cluster->RunFor(100us);
  EXPECT_GT(GetHost(0).GetMetrics().stored_bytes, 0U);
  EXPECT_EQ(GetError(later_read), ErrorCode::kNotFound);
  EXPECT_EQ(GetError(release), std::nullopt);
  EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, 0U);
}

// K2240. A client can send its requests in another order than that of their ids.
TEST_F(OrphanTest, ReleaseContinuesAfterAReadWithALowerIdHasArrivedBetweenItsSlices) {
  constexpr ClientId kOtherClient = 1000;
  const Coflow coflow = StoreFlows(3000, 10);
  const ReadRequest read{.spec = coflow.spec, .flow_ids = {2999}};
  ASSERT_EQ(GetError(GetHost(0).Submit(read)), std::nullopt);  // Renews the lease.
  ReleaseRequest release{.spec = coflow.spec, .force_sync = true};
  for (FlowId flow_id = 0; flow_id < 3000; ++flow_id) release.flow_ids.push_back(flow_id);
  const Time now = GetHost(0).GetLocalTime();
  Node& node = GetHost(0).GetNode();
  node.HandleRequest(now, {kOtherClient, 2}, coflow.spec.owner_uid, release);
  node.Poll(now);
  node.HandleRequest(now, {kOtherClient, 1}, coflow.spec.owner_uid, read);
  const Log later_read = GetHost(0).Submit(read);
  cluster->RunFor(5s);
  ASSERT_TRUE(later_read->is_finished);
  EXPECT_EQ(GetError(later_read), ErrorCode::kNotFound);
  EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, 0U);
}

// K2172. The Release deletes the blob, but another process takes the space.
TEST_F(OrphanTest, FailedReleaseAndAnUndoneRemovalAreNoDataLoss) {
  StartWithOptions({.copy_retention = 10s});
  const Coflow coflow = Launch(4, {.timeout = 5s, .flows = {{0, 0, sender}}}, 3'000'000);
  ExpectOnTime(coflow);
  cluster->RunFor(10s);
  GetHost(0).GetFileSystem().SetCapacity(0);
  Launch(4, {.timeout = 900ms, .flows = {{0, 0, sender}}}, 900'000);  // Blocks the log.
  cluster->RunFor(1s);
  ASSERT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
  GetHost(0).LosePower();
  GetHost(0).GetFileSystem().SetCapacity(MemoryFileSystem::kUnlimited);
  cluster->SetMembers({0}, false);
  cluster->RunFor(40s);
  cluster->SetMembers({0}, true);
  StartHosts({0});
  cluster->RunFor(10s);
  EXPECT_THAT(GetReadError(coflow), testing::AnyOf(std::nullopt, ErrorCode::kNotFound));
  EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 0U);
  EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->RunFor(30s);
  ExpectNothingStored();
}

// K1710. The receiver dies before it has stored the watermark of the manifest.
TEST_F(OrphanTest, CrashDuringTheCatchUpAfterARemovalErasesNothing) {
  StartWithOptions({.copy_retention = 60s});
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  cluster->RunFor(1s);
  KillAndRollBackReceiver();
  RemoveReceiverTemporarily();
  StartHosts({0});
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(0).GetMetrics().catching_up == 0; }));
  GetHost(0).LosePower();
  StartHosts({0});
  cluster->RunFor(5min);
  ExpectOrphans(0, coflow, 1, kFlowBytes, OrphanCause::kNoManifest);
}

// K1741.
TEST_F(OrphanTest, StartAppliesARemovalToEveryCopy) {
  for (int count = 0; count < 600; ++count) StoreFlows(1, 10);
  GetHost(sender).Kill();
  RemoveHosts({0});
  StartHosts({sender});
  EXPECT_THAT(ListReceiversInReview(sender), testing::ElementsAre(0));
  cluster->RunFor(50ms);
  EXPECT_THAT(ListReceiversInReview(sender), IsEmpty());
  EXPECT_EQ(ListOrphans(sender).size(), 600U);
}

// K1932.
TEST_F(OrphanTest, ReviewOfARemovedReceiverLastsUntilItsSendsHaveEnded) {
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.destination != sender || !HasFrame<ReceiptFrame>(datagram);
  });
  Coflow coflow = Create(1, {.timeout = 900ms, .flows = {{0, 0, sender}}});
  Open(coflow);
  const auto send = Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(100ms);
  GetHost(0).Kill();
  RemoveHosts({0});
  cluster->RunFor(10ms);
  ASSERT_FALSE(send->is_finished);
  ASSERT_TRUE(cluster->RunUntil([&] { return ListReceiversInReview(sender).empty(); }, 30s));
  EXPECT_EQ(ListOrphans(sender).size(), 1U);
}

// K1751.
TEST_F(OrphanTest, EndOfARemovalRevertsEveryOrphanAtOnce) {
  std::vector<Coflow> coflows;
  while (coflows.size() < 300) coflows.push_back(StoreFlows(1, 10));
  cluster->RunFor(2s);
  cluster->SetMembers({0}, false);
  cluster->RunFor(100ms);
  ASSERT_EQ(CountOrphans(sender), 300U);
  cluster->SetMembers({0}, true);
  EXPECT_THAT(ListOrphans(sender), IsEmpty());
  for (const Coflow& coflow : coflows) EXPECT_FALSE(PruneOrphans(sender, coflow));
  cluster->RunFor(50ms);
  EXPECT_EQ(CountOrphans(sender), 0U);
  WaitForReview(sender);
  EXPECT_EQ(GetHost(sender).GetMetrics().held_copies, 300U);
}

// K1751.
TEST_F(OrphanTest, ReceiverReplacesACopyThatWasPrunedDuringItsRemoval) {
  const Coflow coflow = StoreFlows(1, kFlowBytes);
  cluster->RunFor(2s);
  GetHost(0).Pause();
  cluster->SetMembers({0}, false);
  cluster->RunFor(10ms);
  ASSERT_TRUE(PruneOrphans(sender, coflow));
  cluster->RunFor(10ms);
  cluster->SetMembers({0}, true);
  GetHost(0).Resume();
  cluster->RunFor(10s);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

// K1725.
TEST_F(LastPartnerTest, HolderMirrorsAPrunedCopyAgainOnceTheRemovalIsUndone) {
  LoseHost(0);
  cluster->RunFor(30s);
  RemoveReceiver();
  ASSERT_TRUE(PruneOrphans(1, coflow));
  cluster->RunFor(10s);
  ASSERT_EQ(GetHost(1).GetMetrics().held_copies, 0U);
  cluster->SetMembers({0}, true);
  cluster->RunFor(10s);
  EXPECT_EQ(GetHost(1).GetMetrics().held_copies, 1U);
  EXPECT_EQ(cluster->SumMetrics().unrepaired_flows, 0U);
}

// K1151.
TEST_F(OrphanTest, PrunedOrphansOfASilentReceiverDoNotReturn) {
  const Coflow coflow = OrphanCopies();
  GetHost(0).Kill();
  cluster->RunFor(30s);
  ASSERT_TRUE(PruneOrphans(sender, coflow));
  for (HostId host = 1; host < sender; ++host) {
    Restart(host);
    cluster->RunFor(10s);
  }
  EXPECT_EQ(GetHost(sender).GetMetrics().held_copies, 0U);
  EXPECT_EQ(cluster->SumMetrics().unrepaired_flows, 0U);
}

// K1726.
TEST_F(OrphanTest, NewGenerationRevealsEveryOrphanAtOnce) {
  for (int count = 0; count < 600; ++count) StoreFlows(1, 10);
  cluster->RunFor(10s);
  const Snapshots disks = TakeQuorumSnapshots();
  for (int count = 0; count < 10; ++count) StoreFlows(1, 10);
  cluster->RunFor(2s);
  RestoreFiles(disks);
  cluster->RunFor(10s);
  EXPECT_THAT(ListReceiversInReview(sender), testing::ElementsAre(0));
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/false));
  const Time start_time = cluster->GetTime();
  WaitForReview(sender);
  EXPECT_LT(cluster->GetTime() - start_time, 4s);
  EXPECT_EQ(CountOrphans(sender), 10U);
}

// K1743.
TEST_F(OrphanTest, HostWithoutAQuorumReportsThatItsListIsIncomplete) {
  const Coflow coflow = SuspendHolding(RestoreKind::kFiles, 1000);
  for (HostId host = 1; host <= 4; ++host) GetHost(host).Kill();
  Restart(0);
  cluster->RunFor(60s);
  EXPECT_THAT(ListReceiversInReview(0), testing::Contains(0));
  StartHosts({1, 2, 3, 4});
  WaitForReview(0);
  ExpectOrphans(0, coflow, 1, 1000, OrphanCause::kNoManifest);
}

}  // namespace
}  // namespace coflow
