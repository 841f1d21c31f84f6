// Without allow_single_copy, no flow is acknowledged unless a host that stays has its second copy.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

class SingleCopyTest : public QuorumTest {
 protected:
  void SetUp() override {
    StartCluster(3);
    sender = 1;
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    cluster->RunFor(5s);
  }
  Coflow LaunchLocalFlow() {
    return Launch(0, {.timeout = 200s, .flows = {{0, 0, 0}}}, kFlowBytes);
  }
  // The host still votes.
  void DropCopiesTo(HostId host) {
    cluster->GetFabric().SetFilter([host](const SimulatedDatagram& datagram) {
      return datagram.destination != host || !HasFrame<CopyOfferFrame>(datagram);
    });
  }
  uint64_t CountWork(HostId host) { return CountDrainWork(GetHost(host).GetMetrics()); }
};

TEST_F(SingleCopyTest, ClusterFileThatOmitsTheOtherHostsAcknowledgesNothing) {
  cluster->OmitMembersAt(0, {1, 2});
  const Coflow coflow = LaunchLocalFlow();
  cluster->RunFor(60s);
  EXPECT_FALSE(coflow.sends[0]->is_finished);
  cluster->OmitMembersAt(0, {});
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(SingleCopyTest, HostThatHasFinishedItsDrainTakesNoCopy) {
  GetHost(2).SetDraining(true);
  ASSERT_TRUE(cluster->RunUntil([&] { return CountWork(2) == 0; }, 60s));
  DropCopiesTo(1);
  const Coflow coflow = LaunchLocalFlow();
  EXPECT_FALSE(
      cluster->RunUntil([&] { return CountWork(2) > 0 || coflow.sends[0]->is_finished; }, 100s));
  cluster->GetFabric().SetFilter(nullptr);
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  RemoveHosts({2});
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(SingleCopyTest, HostThatIsStillDrainingTakesACopyThatNoOtherTakes) {
  GetHost(1).Kill();
  GetHost(2).SetDraining(true);
  const Coflow coflow = LaunchLocalFlow();
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  EXPECT_FALSE(cluster->RunUntil([&] { return CountWork(2) == 0; }, 60s));
  StartHosts({1});
  ASSERT_TRUE(cluster->RunUntil([&] { return CountWork(2) == 0; }, 60s));
  RemoveHosts({2});
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

}  // namespace
}  // namespace coflow
