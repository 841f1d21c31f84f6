// A removed host's watermark stays replicated, so a new host with its id undoes no release.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

// The parameter is whether the removal is declared in removed_host_ids.
class ReusedIdTest : public QuorumTest, public testing::WithParamInterface<bool> {
 protected:
  void DrainAndRemoveHost(HostId host, bool is_declared) {
    ASSERT_TRUE(DrainHost(host));
    LoseHost(host);
    is_declared ? cluster->SetMembers({host}, false) : cluster->OmitMembers({host});
    WaitForWitnesses();
  }
  void WaitForWitnesses() {
    cluster->RunFor(30s);
    EXPECT_EQ(CountLaggingWitnesses(), 0U);
  }
};

TEST_P(ReusedIdTest, BackupUndoesNoReleaseAfterEveryDiskWasReplaced) {
  // Of three hosts, the two witnesses of a removed one have no quorum once one disk is replaced.
  for (const size_t host_count : {4, 6}) {
    for (const Duration absence : {Duration(0s), NodeOptions{}.copy_retention}) {
      for (const bool is_restored_first : {false, true}) {
        SCOPED_TRACE(testing::Message()
                     << host_count << " " << absence / 1s << " " << is_restored_first);
        StartCluster(host_count);
        sender = 1;
        const Coflow released = StoreCoflow();
        cluster->RunFor(10s);
        const Snapshots backup{{1, GetHost(1).GetFileSystem().TakeSnapshot()}};
        ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
        DrainAndRemoveHost(0, GetParam());
        cluster->RunFor(absence);
        for (HostId host = 1; host < static_cast<HostId>(host_count); ++host) {
          Restart(host, /*wipe_disk=*/true);
          WaitForWitnesses();
        }
        is_restored_first ? RestoreSnapshots(backup) : AddHosts({0});
        WaitForWitnesses();
        is_restored_first ? AddHosts({0}) : RestoreSnapshots(backup);
        WaitForWitnesses();
        const Coflow kept = StoreCoflow();
        Restart(0);
        EXPECT_TRUE(IsReadable(kept));
        EXPECT_FALSE(IsReadable(released));
      }
    }
  }
}

TEST_P(ReusedIdTest, IdOfAHostWithTwoWitnessesNeedsRecoveryAfterADiskWasReplaced) {
  StartCluster(3);
  sender = 1;
  const Coflow released = StoreCoflow();
  cluster->RunFor(10s);
  const Snapshots backup = TakeSnapshots({1});
  ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
  DrainAndRemoveHost(0, GetParam());
  RestoreFiles(backup);
  cluster->RunFor(30s);
  // The backup has an unreleased flow, but no vote. The other witness knows of the release.
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
  AddHosts({0});
  ExpectUnavailableRead(released, "host 1 has another data directory");
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  const Coflow kept = StoreCoflow();
  Restart(0);
  EXPECT_TRUE(IsReadable(kept));
  EXPECT_FALSE(IsReadable(released));
}

TEST_P(ReusedIdTest, NewHostCatchesUpAfterTheOldWitnessesHaveLeftUndeclared) {
  ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
  DrainAndRemoveHost(0, GetParam());
  for (const HostId host : {1, 2}) DrainAndRemoveHost(host, /*is_declared=*/false);
  AddHosts({0});
  cluster->RunFor(5s);
  ASSERT_EQ(GetHost(0).GetMetrics().catching_up, 0U);
  EXPECT_TRUE(IsReadable(StoreCoflow()));
}

// K930.
TEST_P(ReusedIdTest, ClusterShrinksToOneHostAndGrowsAgain) {
  allow_single_copy = true;
  for (const std::vector<HostId>& hosts : {std::vector<HostId>{1, 2}, {3, 2}}) {
    SCOPED_TRACE(hosts[0]);
    StartCluster(4);
    sender = hosts[0] == 1 ? 3 : 1;
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    for (const HostId host : {HostId{0}, hosts[0], hosts[1]}) DrainAndRemoveHost(host, GetParam());
    AddHosts({0});
    WaitForWitnesses();
    EXPECT_TRUE(IsReadable(StoreCoflow()));
  }
}

INSTANTIATE_TEST_SUITE_P(Declared, ReusedIdTest, testing::Bool());

TEST_F(QuorumTest, EveryHostCanWitnessARemovedHostWithTheHighestId) {
  const Coflow coflow = Launch(5, {.timeout = 900ms, .flows = {{0, 5, 4}}}, kFlowBytes);
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  cluster->RunFor(5s);
  for (const HostId host : {1, 5}) LoseHost(host);
  cluster->RunFor(40s);
  LoseHost(4);
  cluster->SetMemberCount(4);
  cluster->RunFor(30s);
  StartHosts({1});
  cluster->RunFor(30s);
  EXPECT_GT(GetHost(1).GetMetrics().witness_facts, 0U);
}

TEST_F(QuorumTest, WronglyDeclaredHostKeepsTheFlowsOfItsCurrentDisk) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(100s);
  GetHost(0).Kill();
  cluster->SetMembers({0}, false);
  cluster->RunFor(cluster->GetOptions().node.copy_retention + 30s);
  ASSERT_EQ(cluster->SumMetrics().witness_facts, 0U);
  AddHosts({0});
  EXPECT_TRUE(IsReadable(coflow));
  cluster->RunFor(30s);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, OneHostsDeclarationErasesNoFacts) {
  for (const auto& [host_count, declaring_host] :
       {std::pair<size_t, HostId>{2, 1}, {3, 1}, {3, 2}, {6, 1}, {6, 2}, {6, 3}}) {
    SCOPED_TRACE(testing::Message() << host_count << " " << declaring_host);
    StartCluster(host_count);
    const Coflow first = StoreCoflow();
    cluster->RunFor(10s);
    // The owner crashes before it has stored the watermark that its witnesses have.
    const Coflow second = StoreCoflow();
    cluster->RunFor(1s);
    GetHost(0).Kill();
    cluster->OmitMembersAt(declaring_host, {0}, /*is_declared=*/true);
    cluster->RunFor(cluster->GetOptions().node.copy_retention + 30s);
    cluster->OmitMembersAt(declaring_host, {});
    Restart(declaring_host);
    cluster->RunFor(30s);
    StartHosts({0});
    EXPECT_TRUE(IsReadable(first));
    EXPECT_TRUE(IsReadable(second));
  }
}

TEST_P(ReusedIdTest, IdWithoutFactsCanBeReusedAfterItsWitnessesHaveLeftUndeclared) {
  StartCluster(7);
  cluster->RunFor(10s);
  DrainAndRemoveHost(0, GetParam());
  for (const HostId host : {1, 2, 3}) DrainAndRemoveHost(host, /*is_declared=*/false);
  AddHosts({0});
  cluster->RunFor(5s);
  ASSERT_EQ(GetHost(0).GetMetrics().catching_up, 0U);
  EXPECT_TRUE(IsReadable(StoreCoflow()));
}

TEST_F(QuorumTest, NewHostReportsOnlyUnreleasedFlowsWhoseCopiesHaveExpired) {
  Start({.host_count = 6, .node = {.orphan_retention = NodeOptions().copy_retention}});
  cluster->RunFor(1s);
  const Coflow kept = StoreCoflow();
  ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
  cluster->RunFor(10s);
  RemoveHosts({0});
  cluster->RunFor(100s);
  // This delays the erasure of the manifests.
  Restart(GetHost(2).GetMetrics().held_copies == 0 ? 2 : 3);
  cluster->RunFor(cluster->GetOptions().node.copy_retention - 50s);
  AddHosts({0});
  cluster->RunFor(20s);
  EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 1U);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{kept.spec})), ErrorCode::kDataLoss);
  EXPECT_EQ(ReleaseCoflow(kept), std::nullopt);
  EXPECT_EQ(GetHost(0).GetMetrics().inbound_coflows, 0U);
}

}  // namespace
}  // namespace coflow
