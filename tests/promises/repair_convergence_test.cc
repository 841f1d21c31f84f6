// Once the faults have ended, each flow returns to exactly two copies if any host has room.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

class RepairConvergenceTest : public RebuildFixture {
 protected:
  std::optional<ErrorCode> GetReadError(FlowId flow_id) {
    return GetError(GetHost(kReceiverHost).Submit(ReadRequest{stored.spec, {flow_id}}));
  }
};

TEST_F(RepairConvergenceTest, RepairFindsTheFewRunningHosts) {
  constexpr HostId kHostCount = 96;
  StartInHashOrder({.host_count = kHostCount});
  StoreFlows(200, 100);
  // They stop in turn, so that the receiver keeps its quorum.
  for (HostId remainder = 1; remainder < 8; ++remainder) {
    for (HostId host = 8 + remainder; host < kHostCount; host += 8) GetHost(host).Kill();
    cluster->RunFor(12s);
  }
  LoseDisk(kHolderHost);
  WaitForRepair(kReceiverHost, 12s);
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().unrepaired_flows, 0);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(RepairConvergenceTest, RepairFindsTheOnlyHostThatTakesCopies) {
  constexpr HostId kHostCount = 32;
  for (const HostId free_host : {17, 22, 27}) {
    StartInHashOrder({.host_count = kHostCount});
    StoreFlows(20, 100'000);
    for (HostId host = kLeadHost; host < kHostCount; ++host) {
      MemoryFileSystem& disk = GetHost(host).GetFileSystem();
      if (host != free_host) disk.SetCapacity(disk.GetUsedBytes() + 50'000);
    }
    cluster->RunFor(2s);
    LoseDisk(kHolderHost);
    WaitForRepair(kReceiverHost, 20s);
    EXPECT_EQ(GetHost(free_host).GetMetrics().held_copies, 20);
  }
}

TEST_F(RepairConvergenceTest, RestartKeepsTheOmittedHolderOfALostFlow) {
  stored = Launch(kLeadHost,
                  {.timeout = 5s, .flows = MakeFanIn(kReceiverHost, /*first_sender=*/6, 2)}, 1000);
  ExpectOnTime(stored);
  GetHost(6).Kill();
  Restart(kReceiverHost, /*wipe_disk=*/true);
  cluster->RunFor(35s);
  cluster->OmitMembers({6});
  ASSERT_EQ(GetError(GetHost(kReceiverHost).Submit(ReleaseRequest{stored.spec, {1}})),
            std::nullopt);
  Restart(kReceiverHost);
  cluster->RunFor(5s);
  EXPECT_EQ(GetReadError(0), ErrorCode::kUnavailable);
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().flows_lost, 0);
  cluster->SetMembers({6}, /*is_member=*/true);
  ASSERT_TRUE(GetHost(6).Start());
  cluster->RunFor(5s);
  EXPECT_EQ(GetReadError(0), std::nullopt);
}

TEST_F(RepairConvergenceTest, ManifestKeepsAnOmittedHolderUntilItsSuccessorHasTheCopy) {
  StoreFlows(1, 100'000);
  GetHost(kHolderHost).Kill();
  cluster->GetFabric().SetFilter(
      [](const SimulatedDatagram& datagram) { return !HasFrame<DataFrame>(datagram); });
  cluster->OmitMembers({kHolderHost});
  cluster->RunFor(3s);
  Restart(kReceiverHost, /*wipe_disk=*/true);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(5s);
  EXPECT_EQ(GetReadError(0), ErrorCode::kUnavailable);
  cluster->SetMembers({kHolderHost}, /*is_member=*/true);
  ASSERT_TRUE(GetHost(kHolderHost).Start());
  cluster->RunFor(5s);
  EXPECT_EQ(GetReadError(0), std::nullopt);
}

}  // namespace
}  // namespace coflow
