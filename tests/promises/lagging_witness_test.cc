// The gauge lagging_witnesses returns to 0 once a fault has healed.
#include "promises/quorum_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using LaggingWitnessTest = QuorumTest;

TEST_F(LaggingWitnessTest, OwnerWithoutFactsNoticesThatItsWitnessIsBack) {
  StartCluster(4);
  DropFrames<WitnessOpenFrame>(INT_MAX);
  Restart(3, /*wipe_disk=*/true);
  cluster->RunFor(60s);
  ASSERT_GT(CountLaggingWitnesses(), 0U);
  cluster->RunFor(10s);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(60s);
  CountLaggingWitnesses();
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
}

TEST_F(LaggingWitnessTest, FormerWitnessThatDiscardedItsReplicaGetsANewSession) {
  StoreCoflow();
  // Host 1 starts a session, of which the owner does not learn. As a deputy, it finds a later set.
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 1 || !HasFrame<WitnessStateFrame>(datagram);
  });
  Restart(0);
  cluster->RunFor(2s);
  cluster->GetFabric().Partition({1});
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(40s);
  cluster->GetFabric().HealPartitions();
  cluster->GetFabric().Partition({1}, PartitionDirection::kBoth, {0});
  cluster->RunFor(20s);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(30s);
  CountLaggingWitnesses();
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
}

// K1061. Two witnesses return to backups that have the flow, so no deputy has a quorum.
TEST_F(QuorumTest, SetOfAnOmittedHostLagsOnlyIfAWitnessWithAVoteHasItsFlows) {
  for (const bool has_drained : {true, false}) {
    SetUp();
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(5s);
    const Snapshots backups = TakeSnapshots({1, 2});
    if (has_drained) {
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
      ASSERT_TRUE(DrainHost(0));
    }
    cluster->RunFor(5s);
    LoseHost(0);
    cluster->OmitMembers({0});
    RestoreFiles(backups);
    cluster->RunFor(60s);
    EXPECT_EQ(CountLaggingWitnesses() == 0, has_drained);
  }
}

// K1062.
TEST_F(QuorumTest, WitnessesOfAHostThatIsLostBeforeItsFirstWatermarkAreReplaced) {
  Start({.host_count = 8});
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    bool has_write = false;
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
      has_write |= std::is_same_v<Message, WitnessWriteFrame>;
    });
    return datagram.source != 0 || !has_write;
  });
  cluster->RunFor(100ms);
  LoseHost(0);
  cluster->GetFabric().SetFilter(nullptr);
  for (const HostId witness : {1, 2}) {
    cluster->RunFor(40s);
    Restart(witness, /*wipe_disk=*/true);
  }
  cluster->RunFor(40s);
  StartHosts({0});
  cluster->RunFor(20s);
  EXPECT_EQ(GetHistoryState(), HistoryState::kReady);
}

// K1933. The old directory of host 1 has a set that names it, and the current set names another.
TEST_F(LaggingWitnessTest, ReturnedDirectoryLearnsThatTheSetOfARemovedHostNamesAnother) {
  StartCluster(4);
  ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
  cluster->RunFor(10s);
  const Snapshots first_disks = TakeSnapshots({1});
  Restart(1, /*wipe_disk=*/true);
  cluster->RunFor(10s);
  RemoveHosts({0});
  cluster->RunFor(20s);
  GetHost(2).Kill();
  cluster->RunFor(30s);  // Hosts 1 and 3 remain as the witnesses of host 0.
  GetHost(1).Kill();
  GetHost(1).RestoreDisk(first_disks.at(1), RestoreKind::kUndeclaredBlocks);
  StartHosts({1, 2});
  cluster->RunFor(60s);
  CountLaggingWitnesses();
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
}

}  // namespace
}  // namespace coflow
