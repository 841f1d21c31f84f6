// The gauge lagging_witnesses returns to 0 once a fault has healed.
#include "promises/quorum_fixture.h"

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

}  // namespace
}  // namespace coflow
