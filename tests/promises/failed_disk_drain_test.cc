// A host whose disk has failed can finish a drain.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, HostWithAFailedDiskDrains) {
  for (const size_t host_count : {3, 4, 6}) {
    for (const Duration delay : {0s, 40s}) {
      SCOPED_TRACE(testing::Message() << host_count << " " << delay / 1s);
      StartCluster(host_count);
      sender = 1;
      const Coflow kept = StoreCoflow();
      const Coflow released = Launch(2, {.timeout = 5s, .flows = {{0, 1, 2}}}, kFlowBytes);
      ExpectOnTime(Launch(1, {.timeout = 5s, .flows = {{0, 2, 0}}}, kFlowBytes));
      cluster->RunFor(5s);
      ASSERT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{released.spec})), std::nullopt);
      GetHost(1).GetFileSystem().FailAfterOperations(0);
      LaunchCoflow();  // Causes a write.
      cluster->RunFor(delay);
      GetHost(1).SetDraining(true);
      cluster->RunFor(40s);
      const NodeMetrics metrics = GetHost(1).GetMetrics();
      EXPECT_EQ(metrics.witnessed_hosts, 0U);
      EXPECT_EQ(metrics.required_copies, 0U);
      EXPECT_EQ(CountDrainWork(metrics), 0U);
      EXPECT_EQ(CountLaggingWitnesses(), 0U);
      GetHost(1).Kill();
      cluster->OmitMembers({1});
      cluster->RunFor(30s);
      EXPECT_EQ(CountLaggingWitnesses(), 0U);
      Restart(0, /*wipe_disk=*/true);
      EXPECT_TRUE(IsReadable(kept));
    }
  }
}

// Host 1 is a witness of host 0, which has never had a fact. No deputy has a quorum meanwhile.
TEST_F(QuorumTest, HostWithAFailedDiskDrainsOnlyOnceEverySetHasReplacedIt) {
  GetHost(1).GetFileSystem().FailAfterOperations(0);
  Launch(1, {.timeout = 900ms, .flows = {{0, 1, sender}}}, kFlowBytes);  // Causes a write.
  cluster->GetFabric().Partition({0, 2});
  cluster->RunFor(40s);
  EXPECT_FALSE(DrainHost(1));
  cluster->GetFabric().HealPartitions();
  ASSERT_TRUE(DrainHost(1));
  RemoveHosts({1});
  Restart(2, /*wipe_disk=*/true);
  cluster->RunFor(20s);
  EXPECT_EQ(GetHistoryState(), HistoryState::kReady);
}

// K931. The disk of lead 1 fails between the Open and the success.
TEST_F(QuorumTest, LeadWithAFailedDiskAnnouncesASuccessThatEveryWitnessHas) {
  for (const bool is_disk_repaired : {false, true}) {
    SCOPED_TRACE(is_disk_repaired);
    StartCluster(6);
    Coflow coflow = Create(1, {.timeout = 5s, .flows = {{0, 0, sender}}});
    Open(coflow);
    cluster->RunFor(1s);
    GetHost(1).GetFileSystem().FailAfterOperations(0);
    const Log send = Send(coflow, coflow.flows[0], kFlowBytes);
    GetHost(1).SetDraining(true);
    cluster->RunFor(40s);
    ASSERT_EQ(CountDrainWork(GetHost(1).GetMetrics()), 0U);
    EXPECT_EQ(GetError(send), std::nullopt);
    GetHost(1).LosePower();
    if (is_disk_repaired) {
      StartHosts({1});
      EXPECT_EQ(GetStatuses(GetHost(1).Submit(StatusRequest{coflow.spec})).back(),
                Status::kComplete);
    } else {
      cluster->OmitMembers({1});
    }
    Restart(0, /*wipe_disk=*/true);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

}  // namespace
}  // namespace coflow
