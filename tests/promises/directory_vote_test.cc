// Only the directories that a witness set names vote, and `coflow recover` ends a lost quorum.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using testing::ElementsAre;

class DirectoryVoteTest : public QuorumTest {
 protected:
  // Host 0 keeps its disk, restarts, and has only host 3 of its witnesses and the spares.
  void LoseQuorum() {
    cluster->RunFor(2s);
    for (const HostId host : {1, 2}) GetHost(host).Kill();
    Restart(0);
  }
};

// K2.
TEST_F(DirectoryVoteTest, RestoredClusterUndoesNoRelease) {
  for (const std::vector<HostId>& hosts : {std::vector<HostId>{0, 1}, {0, 1, 2}, {0, 1, 2, 3, 4}}) {
    SCOPED_TRACE(hosts.size());
    StartCluster(hosts.size());
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(3s);
    const Snapshots backup = TakeSnapshots(hosts);
    ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    RestoreFiles(backup);
    ExpectUnavailableRead(coflow, "host 1 has another data directory");
    const Result<RecoverySummary> summary = RecoverHistory(0);
    ASSERT_TRUE(summary);
    EXPECT_TRUE(summary->is_new_history && summary->is_quarantined);
    ExpectQuarantine(coflow);
  }
}

// K1.
TEST_F(DirectoryVoteTest, RestoredLeadUndoesNoMove) {
  StartCluster(7);
  Coflow coflow = Create(0, {.timeout = 300s, .flows = {{0, 4, sender}}});
  Open(coflow);
  cluster->RunFor(3s);
  const Snapshots backup = TakeSnapshots({0, 1, 2, 3});
  GetHost(4).Kill();
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
  GetHost(5).Kill();
  RestoreFiles(backup);
  StartHosts({4});
  const Log send = Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(10s);
  ASSERT_TRUE(RecoverHistory(0));
  EXPECT_NE(GetError(send), std::nullopt);
}

TEST_F(DirectoryVoteTest, OwnerStandsInForTheReplacedDirectoryOfOneOfTwoWitnesses) {
  for (const size_t host_count : {2, 3}) {
    for (const bool is_owner_running : {false, true}) {
      SCOPED_TRACE(testing::Message() << host_count << " " << is_owner_running);
      StartCluster(host_count);
      const Coflow kept = StoreCoflow();
      const Coflow released = StoreCoflow();
      cluster->RunFor(3s);
      const Snapshots backup = TakeSnapshots({1});
      ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
      cluster->RunFor(70s);
      if (!is_owner_running) GetHost(0).Kill();
      RestoreFiles(backup);
      if (!is_owner_running) StartHosts({0});
      cluster->RunFor(5s);
      EXPECT_EQ(CountLaggingWitnesses(), 0U);
      Restart(0, /*wipe_disk=*/true);
      EXPECT_TRUE(IsReadable(kept));
      EXPECT_FALSE(IsReadable(released));
    }
  }
}

TEST_F(DirectoryVoteTest, OwnerStandsInOnlyOnceEveryHostHasResponded) {
  StartCluster(3, {2});
  sender = 0;
  const Coflow coflow = StoreCoflow();
  GetHost(0).Kill();
  cluster->SetMembers({2}, true);
  Restart(1, /*wipe_disk=*/true);
  StartHosts({0});
  ExpectUnavailableRead(coflow, "host 2 does not respond");
  StartHosts({2});
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(DirectoryVoteTest, OwnerWithoutFactsAddsReplacedVotersAgain) {
  for (HostId host = 1; host <= sender; ++host) {
    Restart(host, /*wipe_disk=*/true);
    cluster->RunFor(2s);
  }
  Restart(0);
  EXPECT_TRUE(IsReadable(StoreCoflow()));
}

TEST_F(DirectoryVoteTest, LostVotersOfAnOwnerWithoutFactsAreReplaced) {
  for (const HostId first_lost_host : {1, 0}) {
    SCOPED_TRACE(first_lost_host);
    StartCluster(12);
    for (HostId host = first_lost_host; host <= 5; ++host) {
      LoseHost(host);
      cluster->RunFor(NodeOptions().host_loss_timeout);
    }
    Restart(0);
    EXPECT_TRUE(IsReadable(StoreCoflow()));
  }
}

// The deputy's ballot leaves host 0 with an election that it cannot win.
TEST_F(DirectoryVoteTest, ReplacedWitnessesLagUntilTheSetNamesThem) {
  StartCluster(4);
  StoreCoflow();
  cluster->GetFabric().Partition({0});
  cluster->RunFor(20s);
  for (const HostId host : {1, 2}) Restart(host, /*wipe_disk=*/true);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(10s);
  CountLaggingWitnesses();
  EXPECT_GT(GetHost(0).GetMetrics().lagging_witnesses, 0U);
}

// K19.
TEST_F(DirectoryVoteTest, AssumeCurrentServesTheFlowsOfARestartedHost) {
  const Coflow coflow = StoreCoflow();
  LoseQuorum();
  ExpectUnavailableRead(coflow, "host 1 does not respond, host 2 does not respond");
  cluster->RunFor(1s);
  EXPECT_THAT(GetHost(0).GetNode().GetHistoryStatus().missing_hosts, ElementsAre(1, 2));
  EXPECT_EQ(GetHost(0).GetMetrics().needs_recovery, 1U);
  const Result<RecoverySummary> summary = RecoverHistory(0, /*assume_current=*/true);
  ASSERT_TRUE(summary);
  EXPECT_FALSE(summary->is_quarantined);
  EXPECT_THAT(summary->source_hosts, ElementsAre(0, 3));
  EXPECT_THAT(summary->silent_hosts, ElementsAre(1, 2));
  EXPECT_THAT(summary->witnesses, ElementsAre(3, 4, 5));
  EXPECT_TRUE(IsReadable(coflow));
  StartHosts({1, 2});
  cluster->RunFor(30s);
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(DirectoryVoteTest, RecoverChangesNothingOnAHostWithAQuorum) {
  const Coflow coflow = StoreCoflow();
  GetHost(1).Kill();
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) Restart(0, /*wipe_disk=*/true);
    const Result<RecoverySummary> summary = RecoverHistory(0);
    ASSERT_TRUE(summary);
    EXPECT_FALSE(summary->is_new_history);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(DirectoryVoteTest, RecoverInheritsTheReleasesOfEveryReplica) {
  const Coflow kept = StoreCoflow();
  const Coflow erased = StoreCoflow();
  const Coflow released = StoreCoflow();
  cluster->RunFor(3s);
  const Snapshots backup = TakeSnapshots({0, 1, 2});
  ASSERT_EQ(ReleaseCoflow(erased), std::nullopt);
  cluster->RunFor(70s);
  ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
  cluster->RunFor(2s);
  RestoreFiles(backup);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_TRUE(IsReadable(kept));
  EXPECT_FALSE(IsReadable(erased));
  EXPECT_EQ(GetReadError(released), ErrorCode::kNotFound);
}

// K813.
TEST_F(DirectoryVoteTest, RunningHostRecoversWithoutAQuarantine) {
  StartCluster(3, {2});
  sender = 0;
  const Coflow earlier = StoreCoflow();
  const Coflow released = StoreCoflow();
  LoseHost(1);
  const Coflow running = Launch(0, {.timeout = 200s, .flows = {{0, 0, 0}}}, kFlowBytes);
  EXPECT_EQ(ReleaseCoflow(released), ErrorCode::kUnavailable);
  RemoveHosts({1});
  const Result<RecoverySummary> refused = RecoverHistory(0);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("allow_single_copy"));
  AddHosts({2});
  const Result<RecoverySummary> summary = RecoverHistory(0, /*assume_current=*/true);
  ASSERT_TRUE(summary);
  EXPECT_TRUE(summary->is_new_history && !summary->is_quarantined);
  EXPECT_EQ(GetError(running.sends[0]), std::nullopt);
  cluster->RunFor(80s);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(earlier));
  EXPECT_TRUE(IsReadable(running));
  EXPECT_FALSE(IsReadable(released));
}

// Hosts 3 to 5 get the disks of an identical run, in which another daemon has recovered as host 0.
TEST_F(DirectoryVoteTest, ReplacedDaemonDoesNotRecoverWithItsOwnTable) {
  const Coflow released = StoreCoflow();
  LoseQuorum();
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
  const Snapshots snapshots = TakeSnapshots({3, 4, 5});

  StartCluster(6);
  StoreCoflow();
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return !HasFrame<WitnessOpenFrame>(
        datagram, [](const auto& frame) { return frame.owner == 0 && frame.ballot.epoch != 0; });
  });
  for (const HostId host : {1, 2}) GetHost(host).Kill();
  RestoreSnapshots(snapshots);
  const Result<RecoverySummary> refused = RecoverHistory(0);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("restart"));
}

TEST_F(DirectoryVoteTest, InitAndRecoverTakeSecondsWithATenthOfTheHostsDown) {
  StartCluster(300, {0});
  for (HostId host = 5; host < 290; host += 10) GetHost(host).Kill();
  AddHosts({0});
  Time start_time = cluster->GetTime();
  ASSERT_EQ(InitializeHistory(0), std::nullopt);
  EXPECT_LT(cluster->GetTime() - start_time, 3s);
  const Coflow coflow = StoreCoflow();
  LoseQuorum();
  start_time = cluster->GetTime();
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
  EXPECT_LT(cluster->GetTime() - start_time, 4s);
}

TEST_F(DirectoryVoteTest, SearchWithoutAQuorumQueriesAtARateThatIgnoresTheHostCount) {
  StartCluster(600);
  const Coflow coflow = StoreCoflow();
  cluster->GetFabric().Partition({0});
  Restart(0);
  ExpectUnavailableRead(coflow, "does not respond");
  size_t query_count = 0;
  DropFrames<WitnessOpenFrame>(INT_MAX, [&](const WitnessOpenFrame& frame) {
    query_count += frame.owner == 0 && frame.ballot.epoch == 0;
    return false;
  });
  cluster->RunFor(5s);
  EXPECT_LT(query_count, 5 * 300U);
  cluster->GetFabric().HealPartitions();
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(DirectoryVoteTest, NoFaultDuringARecoveryLeavesAFlowUnquarantined) {
  for (const bool is_disk_lost : {false, true}) {
    for (Duration delay = 0us; delay < 30ms; delay += 500us) {
      SCOPED_TRACE(testing::Message() << is_disk_lost << " " << delay / 1us);
      StartCluster(4);
      const Coflow coflow = StoreCoflow();
      cluster->RunFor(3s);
      const Snapshots backup = TakeSnapshots({0, 1, 2, 3});
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
      RestoreFiles(backup);
      GetHost(0).GetNode().RecoverHistory(GetHost(0).GetLocalTime(), /*assume_current=*/false,
                                          [](const Result<RecoverySummary>& /*result*/) {});
      GetHost(0).Wake();
      cluster->RunFor(NodeOptions().outcome_timeout + delay);
      is_disk_lost ? LoseHost(0) : GetHost(0).LosePower();
      StartHosts({0});
      EXPECT_FALSE(IsReadable(coflow));
      ASSERT_TRUE(RecoverHistory(0));
      EXPECT_FALSE(IsReadable(coflow));
      if (!is_disk_lost) ExpectQuarantine(coflow);
    }
  }
}

TEST_F(DirectoryVoteTest, RecoverNeedsHalfOfTheNearestHosts) {
  const Coflow coflow = StoreCoflow();
  GetHost(4).Kill();
  LoseQuorum();
  const Result<RecoverySummary> refused = RunRecoverCommand(0);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("hosts 1, 2, 4"));
  RemoveHosts({4});
  ASSERT_TRUE(RecoverHistory(0));
  ExpectQuarantine(coflow);
}

// Hosts 1 to 4 are wrongly declared removed, so they still hold the earlier history, and the
// recovery_id is deleted from the cluster file.
TEST_F(DirectoryVoteTest, HostThatHasResumedASupersededHistoryUndoesNoRelease) {
  StartCluster(6);
  const Coflow coflow = StoreCoflow();
  cluster->GetFabric().Partition({1, 2, 3, 4});
  cluster->OmitMembersAt(0, {1, 2, 3, 4}, /*is_declared=*/true);
  cluster->RunFor(5s);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  cluster->RunFor(1s);
  cluster->GetFabric().HealPartitions();
  cluster->GetFabric().Partition({5});
  cluster->OmitMembersAt(0, {});
  cluster->SetRecoveryId(0, 0);
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(5s);
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->GetFabric().HealPartitions();
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHistoryState() == HistoryState::kFenced; }));
  cluster->RunFor(1s);
  Restart(0);
  cluster->RunFor(5s);
  ExpectUnavailableRead(coflow, "coflow recover");
  ASSERT_TRUE(RecoverHistory(0));
  EXPECT_THAT(GetReadError(coflow),
              testing::AnyOf(ErrorCode::kNotFound, ErrorCode::kOutcomeUnknown));
}

// Hosts 1 to 4 are a quorum of the earlier history, and know of no other.
TEST_F(DirectoryVoteTest, RecoveredHostThatLosesItsDiskAgainUndoesNoRelease) {
  for (const size_t host_count : {10, 40}) {
    SCOPED_TRACE(host_count);
    StartCluster(host_count);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(3s);
    const Snapshots backup = TakeSnapshots({0});
    for (const HostId host : {1, 2, 3, 4}) GetHost(host).Kill();
    Restart(0);
    ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
    ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    GetHost(0).Kill();
    cluster->GetFabric().Partition({0, 1, 2, 3, 4});
    StartHosts({1, 2, 3, 4});
    RestoreFiles(backup);
    cluster->RunFor(40s);
    ExpectUnavailableRead(coflow, "cannot rule out an earlier `coflow recover`: host 5 does not");
    cluster->GetFabric().HealPartitions();
    cluster->RunFor(1s);
    EXPECT_THAT(GetReadError(coflow),
                testing::AnyOf(ErrorCode::kNotFound, ErrorCode::kOutcomeUnknown));
  }
}

// U38. Host 0 catches up on a new directory, but loses its voters before a set names that.
TEST_F(DirectoryVoteTest, RecoverOnAnUnnamedDirectoryClaimsNoLaterFacts) {
  StartCluster(6);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(5s);
  DropFrames<WitnessOpenFrame>(
      INT_MAX, [](const WitnessOpenFrame& frame) { return frame.witnesses.next.has_value(); });
  Restart(0, /*wipe_disk=*/true);
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(0).GetMetrics().catching_up == 0; }));
  for (const HostId host : {1, 2, 3}) LoseHost(host);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->GetFabric().Partition({0});
  cluster->RunFor(20s);
  const Result<RecoverySummary> refused = RecoverHistory(0);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("names another data directory"));
  cluster->GetFabric().HealPartitions();
  Restart(0);
  EXPECT_TRUE(RecoverHistory(0));
}

}  // namespace
}  // namespace coflow
