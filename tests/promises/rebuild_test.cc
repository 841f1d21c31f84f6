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
      cluster->RunFor(5s);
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
  LoseDisk(kMovedHost);
  cluster->RunFor(40s);
  ASSERT_GT(GetHost(kHolderHost).GetMetrics().held_copies, 12 * flows.size());
  const uint64_t copy_count = cluster->SumMetrics().held_copies;
  Restart(kHolderHost, /*wipe_disk=*/true);
  cluster->RunFor(3s);
  EXPECT_EQ(CountUnrepairedFlows(kReceiverHost), 0);
  EXPECT_EQ(cluster->SumMetrics().held_copies, copy_count);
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
