// A flow that has lost a copy gets another soon, and counts as unrepaired until then.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

using RebuildTest = RebuildFixture;

TEST_F(RebuildTest, SurvivesTwoDiskLossesEightSecondsApart) {
  for (const auto& [first, second] :
       {std::pair(kHolderHost, kReceiverHost), {kReceiverHost, kHolderHost}}) {
    Start({.host_count = 8});
    StoreFlows(10, 1000);
    cluster->RunFor(5s);
    LoseDisk(first);
    cluster->RunFor(8s);
    ExpectFlowsAfterDiskLoss(second);
  }
}

TEST_F(RebuildTest, RestartsOfTheSurvivorDoNotPostponeTheRepair) {
  for (const auto& [first, second] :
       {std::pair(kHolderHost, kReceiverHost), {kReceiverHost, kHolderHost}}) {
    Start({.host_count = 8});
    StoreFlows(10, 1000);
    LoseDisk(first);
    for (int count = 0; count < 8; ++count) {
      cluster->RunFor(3s);
      Restart(second);
    }
    ExpectFlowsAfterDiskLoss(second);
  }
}

TEST_F(RebuildTest, OmittedReceiverKeepsItsCopies) {
  Start({.host_count = 8, .node = {.copy_retention = 20s}});
  StoreFlows(10, 1000);
  cluster->RunFor(25s);
  cluster->OmitMembers({kReceiverHost});
  cluster->RunFor(60s);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().held_copies, 10);
}

TEST_F(RebuildTest, OrphanRetentionOfARemovedReceiverStartsAtItsRemoval) {
  Start({.host_count = 2, .node = {.orphan_retention = 20s}});
  ExpectOnTime(
      Launch(kReceiverHost, {.timeout = 5s, .flows = {{0, kReceiverHost, kHolderHost}}}, 100));
  cluster->RunFor(25s);
  GetHost(kReceiverHost).Kill();
  cluster->SetMembers({kReceiverHost}, /*is_member=*/false);
  cluster->RunFor(19s);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().held_copies, 1);
  cluster->RunFor(5s);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().held_copies, 0);
}

TEST_F(RebuildTest, DrainWaitsForTheCopiesOfAnOmittedReceiver) {
  StoreFlows(10, 1000);
  cluster->RunFor(5s);
  LoseDisk(kReceiverHost);
  cluster->OmitMembersAt(kHolderHost, {kReceiverHost});
  GetHost(kHolderHost).SetDraining(true);
  ASSERT_TRUE(
      cluster->RunUntil([&] { return GetHost(kHolderHost).GetMetrics().required_copies == 0; }));
  ExpectFlowsAfterDiskLoss(kHolderHost);
}

TEST_F(RebuildTest, AnotherHostTakesTheCopyIfADiskFillsDuringTheTransfer) {
  constexpr HostId kFullHost = 5;
  for (const uint64_t size : {uint64_t{500'000}, kBlobBytes}) {
    Start({.host_count = 6, .fabric = {.link_mbps = 10'000}});
    StoreFlows(16, size);
    MemoryFileSystem& disk = GetHost(kFullHost).GetFileSystem();
    disk.SetCapacity(disk.GetUsedBytes() + 10'000);
    LoseDisk(kHolderHost);
    WaitForRepair(kReceiverHost, 32s);
    EXPECT_GT(GetHost(kFullHost).GetMetrics().payload_bytes_received, 0);
    GetHost(kFullHost).Kill();
    ExpectFlowsAfterDiskLoss(kReceiverHost);
  }
}

TEST_F(RebuildTest, AnotherHostTakesTheCopyIfATransferMakesNoProgress) {
  for (const auto& [first, second] :
       {std::pair(kHolderHost, kReceiverHost), {kReceiverHost, kHolderHost}}) {
    for (const bool drops_offers : {false, true}) {
      Start({.host_count = 6});
      StoreFlows(600, 100);
      // Host 3 keeps responding to heartbeats.
      cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
        return datagram.destination != 3 ||
               !(drops_offers ? HasFrame<CopyOfferFrame>(datagram) : HasFrame<DataFrame>(datagram));
      });
      LoseDisk(first);
      WaitForRepair(second, 32s);
      ExpectFlowsAfterDiskLoss(second);
    }
  }
}

TEST_F(RebuildTest, MirrorAndRepairOfOneAttemptBothEnd) {
  constexpr HostId kMovedHost = 4;
  Start({.host_count = 5});
  std::vector<ExpectedFlow> flows;
  for (FlowId id = 0; id < 20; ++id) flows.push_back({id, kMovedHost, kMovedHost});
  for (int count = 0; count < 12; ++count) {
    stored = Create(kReceiverHost, {.timeout = 60s, .flows = flows});
    Open(stored);
    for (const ExpectedFlow& flow : std::span(flows).subspan(1)) Send(stored, flow, 2000);
    cluster->RunFor(200ms);
    // The moved host never learns of the move, and so never releases its copies.
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.destination != kMovedHost || !HasFrame<StatusFrame>(datagram);
    });
    const Log move =
        GetHost(kReceiverHost).Submit(MoveRequest{stored.spec, kMovedHost, kReceiverHost});
    ASSERT_EQ(GetError(move), std::nullopt);
    for (const ExpectedFlow& flow : flows)
      Send(stored, {flow.id, kReceiverHost, kHolderHost}, 2000);
    ASSERT_EQ(GetStatuses(stored.watch).back(), Status::kComplete);
  }
  // Nor may the holders learn of the move from the lead, whose next incarnation gives no evidence.
  Restart(kReceiverHost);
  cluster->RunFor(1s);
  LoseDisk(kMovedHost);
  cluster->RunFor(40s);
  ASSERT_GT(GetHost(kHolderHost).GetMetrics().held_copies, 12 * flows.size());
  const uint64_t copy_count = cluster->SumMetrics().held_copies;
  Restart(kHolderHost, /*wipe_disk=*/true);
  cluster->RunFor(3s);
  EXPECT_EQ(CountUnrepairedFlows(kReceiverHost), 0);
  EXPECT_EQ(cluster->SumMetrics().held_copies, copy_count);
}

TEST_F(RebuildTest, RecoveredFlowCountsAsUnrepairedUntilItsSync) {
  StoreFlows(1, 500'000);
  LoseDisk(kReceiverHost);
  GetHost(kReceiverHost).GetDisk().SetOptions({.sync_latency = 300ms});
  ASSERT_TRUE(GetHost(kReceiverHost).Start());
  ASSERT_TRUE(cluster->RunUntil([&] {
    const NodeMetrics metrics = GetHost(kReceiverHost).GetMetrics();
    return metrics.flows_recovered == 1 && metrics.unrepaired_flows == 0;
  }));
  GetHost(kReceiverHost).LosePower();
  ExpectFlowsAfterDiskLoss(kHolderHost);
}

TEST_F(RebuildTest, NewFlowsOfAReceiverThatFailsAgainCountAsUnrepaired) {
  for (const bool has_earlier_outage : {false, true}) {
    Start({.host_count = 8});
    if (has_earlier_outage) {
      StoreFlows(1, 1000);
      GetHost(kReceiverHost).Kill();
      cluster->RunFor(35s);
      ASSERT_TRUE(GetHost(kReceiverHost).Start());
    }
    StoreFlows(5, 1000);
    LoseDisk(kReceiverHost);
    cluster->RunFor(10ms);
    WaitForRepair(kHolderHost, 32s);
    ExpectFlowsAfterDiskLoss(kHolderHost);
  }
}

TEST_F(RebuildTest, CutLinkAddsCopiesOnlyForTheFlowsThatDependOnIt) {
  ExpectOnTime(Launch(kLeadHost, {.timeout = 5s, .flows = MakeFanIn(kReceiverHost, 1, 7)}, 100));
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return std::max(datagram.source, datagram.destination) > kHolderHost;
  });
  cluster->RunFor(120s);
  // The receiver has replaced the holder, and the holder has mirrored its copy.
  EXPECT_LE(cluster->SumMetrics().held_copies, 7 + 2);
}

TEST_F(RebuildTest, FlowsAreRepairedWhileTheirReceiverCannotCatchUp) {
  for (const auto& [first, second] :
       {std::pair(kHolderHost, kReceiverHost), {kReceiverHost, kHolderHost}}) {
    Start({.host_count = 8});
    StoreFlows(10, 1000);
    cluster->RunFor(5s);
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.destination != kReceiverHost || !HasFrame<WitnessStateFrame>(datagram);
    });
    GetHost(kReceiverHost).Kill();
    LoseDisk(first);
    ASSERT_TRUE(GetHost(kReceiverHost).Start());
    cluster->RunFor(32s);
    ASSERT_TRUE(GetHost(kReceiverHost).GetMetrics().catching_up);
    cluster->GetFabric().SetFilter(nullptr);
    ExpectFlowsAfterDiskLoss(second);
  }
}

TEST_F(RebuildTest, HolderMirrorsTheFlowsThatTheirReceiverCannotStore) {
  StoreFlows(1, kBlobBytes);
  LoseDisk(kReceiverHost);
  GetHost(kReceiverHost).GetFileSystem().SetCapacity(kBlobBytes / 2);
  ASSERT_TRUE(GetHost(kReceiverHost).Start());
  cluster->RunFor(32s);
  GetHost(kReceiverHost).Kill();
  GetHost(kReceiverHost).GetFileSystem().SetCapacity(MemoryFileSystem::kUnlimited);
  ExpectFlowsAfterDiskLoss(kHolderHost);
}

TEST_F(RebuildTest, RoutineSweepRepairsALossThatWasNeverReported) {
  StoreFlows(1, kBlobBytes);
  DropFrames<CopyLossFrame>(INT_MAX);
  ASSERT_TRUE(GetHost(kHolderHost).GetFileSystem().Remove(FindBlobName(kHolderHost)));
  cluster->RunFor(310s);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(RebuildTest, RoutineSweepDoesNotRaiseTheGauge) {
  StoreFlows(10, 1000);
  cluster->RunFor(290s);
  DropFrames<CopyOfferFrame>(1);
  EXPECT_FALSE(cluster->RunUntil(
      [&] { return GetHost(kReceiverHost).GetMetrics().unrepaired_flows > 0; }, 20s));
  EXPECT_EQ(dropped_count, 1);
}

}  // namespace
}  // namespace coflow
