// Once the faults have ended, each flow returns to exactly two copies if any host has room.
#include <numeric>

#include "core/hash_order.h"
#include "core/retention/repair_tuning.h"
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

class RepairConvergenceTest : public RebuildFixture {
 protected:
  std::optional<ErrorCode> GetReadError(FlowId flow_id) {
    return GetError(GetHost(kReceiverHost).Submit(ReadRequest{stored.spec, {flow_id}}));
  }
  void StartHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) ASSERT_TRUE(GetHost(host).Start());
  }
  void StopHostsFor(const std::vector<HostId>& hosts, Duration duration) {
    for (const HostId host : hosts) GetHost(host).Kill();
    cluster->RunFor(duration);
    StartHosts(hosts);
  }
  uint64_t CountCopies() { return cluster->SumMetrics().held_copies; }
  // Leaves one surplus copy of each flow on kHolderHost, and returns the new holders.
  std::vector<HostId> ReplaceHolder() {
    cluster->GetFabric().Partition({kHolderHost}, PartitionDirection::kOutbound);
    cluster->RunFor(10s);
    std::vector<HostId> holders;
    for (HostId host = kLeadHost; host < cluster->GetOptions().host_count; ++host) {
      if (GetHost(host).GetMetrics().held_copies > 0) holders.push_back(host);
    }
    return holders;
  }
};

TEST_F(RepairConvergenceTest, RepairFindsTheFewRunningHosts) {
  constexpr HostId kHostCount = 96;
  constexpr HostId kRunningCount = 12;
  StartInHashOrder({.host_count = kHostCount});
  for (HostId host = kRunningCount; host < kHostCount; ++host) LoseDisk(host);
  // The receiver takes its voters from the few hosts of a smaller cluster.
  cluster->SetMemberCount(kRunningCount);
  cluster->RunFor(2s);
  cluster->SetMemberCount(kHostCount);
  cluster->RunFor(2s);
  StoreFlows(200, 100);
  LoseDisk(kHolderHost);
  WaitForRepair(kReceiverHost, 12s);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(RepairConvergenceTest, RepairGetsPastTheLostHolderToTheOnlyHostWithSpace) {
  constexpr HostId kHostCount = 32;
  StartInHashOrder({.host_count = kHostCount});
  cluster->RunFor(1s);
  // In the receiver's hash order, so the last hosts are not among its links.
  std::vector<HostId> hosts(kHostCount - 1);
  std::iota(hosts.begin(), hosts.end(), 1);
  std::ranges::sort(hosts, {}, std::bind_front(GetHashDistance, kReceiverHost));
  const HostId free_host = hosts.back();
  const HostId holder = hosts[hosts.size() - 3];
  std::vector<ExpectedFlow> flows;
  for (FlowId id = 0; id < 20; ++id) flows.push_back({id, kReceiverHost, holder});
  ExpectOnTime(Launch(kReceiverHost, {.timeout = 20s, .flows = flows}, 100'000));
  for (const HostId host : hosts) {
    MemoryFileSystem& disk = GetHost(host).GetFileSystem();
    if (host != free_host) disk.SetCapacity(disk.GetUsedBytes() + 50'000);
  }
  cluster->RunFor(2s);
  LoseDisk(holder);
  WaitForRepair(kReceiverHost, 20s);
  EXPECT_EQ(GetHost(free_host).GetMetrics().held_copies, flows.size());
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

TEST_F(RepairConvergenceTest, RollingRebootsOfEveryRackLeaveTwoCopies) {
  constexpr HostId kHostCount = 12;
  constexpr HostId kRackCount = 4;
  constexpr uint64_t kFlowBytes = 3000;
  constexpr uint64_t kFlowsPerHost = 2 * (kHostCount - 1);
  SimulatedClusterOptions options{.host_count = kHostCount};
  options.node.storage_quota_bytes = kFlowsPerHost * kFlowBytes * 10 / 3;
  for (HostId host = 0; host < kHostCount; ++host)
    options.labels.push_back({fmt::format("rack{}", host % kRackCount)});
  StartInHashOrder(std::move(options));
  cluster->RunFor(1s);
  const auto store_coflow = [&](HostId receiver, uint64_t flow_count) {
    std::vector<ExpectedFlow> flows;
    for (FlowId id = 0; id < flow_count; ++id) {
      flows.push_back(
          {id, receiver, static_cast<HostId>((receiver + 1 + id % (kHostCount - 1)) % kHostCount)});
    }
    Coflow coflow = Launch(receiver, {.timeout = 20s, .flows = flows}, kFlowBytes);
    ExpectOnTime(coflow);
    return coflow;
  };
  std::vector<Coflow> coflows;
  for (HostId host = 0; host < kHostCount; ++host)
    coflows.push_back(store_coflow(host, kFlowsPerHost));
  for (int count = 0; count < 3 * kRackCount; ++count) {
    const HostId rack = count % kRackCount;
    StopHostsFor({rack, static_cast<HostId>(rack + 4), static_cast<HostId>(rack + 8)}, 10s);
    cluster->RunFor(3s);
  }
  cluster->RunFor(15s);
  EXPECT_EQ(CountCopies(), kHostCount * kFlowsPerHost);
  EXPECT_EQ(cluster->SumMetrics().unrepaired_flows, 0);
  for (HostId host = 0; host < kHostCount; ++host) store_coflow(host, 3);
  for (const HostId host : {0, 4, 8}) LoseDisk(host);
  StartHosts({0, 4, 8});
  for (HostId host = 0; host < kHostCount; ++host)
    EXPECT_EQ(ReadVerified(coflows[host], host, kFlowBytes).size(), kFlowsPerHost);
}

TEST_F(RepairConvergenceTest, HolderThatHasNotNoticedItsReplacementFreesItsCopies) {
  StoreFlows(200, 100);
  cluster->RunFor(5s);
  // It still hears the receiver.
  ReplaceHolder();
  ASSERT_EQ(CountCopies(), 400);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(5s);
  EXPECT_EQ(CountCopies(), 200);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(RepairConvergenceTest, MirrorsOfReleasedAndUnreleasedFlowsAreFreed) {
  StoreFlows(10, 100);
  ASSERT_EQ(GetError(GetHost(kReceiverHost).Submit(ReleaseRequest{stored.spec, {0, 1, 2}})),
            std::nullopt);
  StopHostsFor({kReceiverHost}, 10s);
  ASSERT_EQ(CountCopies(), 20);
  cluster->RunFor(5s);
  EXPECT_EQ(CountCopies(), 10);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().held_copies, 10);
}

TEST_F(RepairConvergenceTest, SurplusCopyStaysUntilTheHolderConfirmsItsOwn) {
  StoreFlows(1, 100);
  const std::vector<HostId> holders = ReplaceHolder();
  ASSERT_EQ(holders.size(), 1);
  LoseDisk(holders.front());
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(3s);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().held_copies, 1);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(RepairConvergenceTest, DelayedResponseFreesNoCopyOnWhichTheReceiverCountsAgain) {
  Start({.host_count = 3});
  StoreFlows(1, 100);
  ASSERT_EQ(ReplaceHolder(), std::vector{kLeadHost});
  std::optional<SimulatedDatagram> response;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (!HasFrame<CopyHandoverFrame>(datagram, &CopyHandoverFrame::has_evidence)) return true;
    response = datagram;
    return false;
  });
  cluster->GetFabric().HealPartitions();
  ASSERT_TRUE(cluster->RunUntil([&] { return response.has_value(); }));
  // The holder has lost its copy and refuses a new one, so the receiver returns to the first.
  LoseDisk(kLeadHost);
  GetHost(kLeadHost).SetStoreKind(StoreKind::kNone);
  StartHosts({kLeadHost});
  cluster->RunFor(1500ms);
  ASSERT_EQ(CountUnrepairedFlows(kReceiverHost), 0);
  cluster->GetFabric().Inject(cluster->GetTime(), response.value());
  cluster->RunFor(1s);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().held_copies, 1);
}

TEST_F(RepairConvergenceTest, ReceiverWithoutAQuorumGetsTheFlowsThatItLacksMirrored) {
  constexpr HostId kSenderHost = 7;
  for (const bool is_blob_deleted : {false, true}) {
    Start({.host_count = 8});
    flow_size = kBlobBytes;
    stored = Create(kSenderHost,
                    {.timeout = 60s,
                     .flows = {{0, kReceiverHost, kSenderHost}, {1, kReceiverHost, kSenderHost}}});
    Open(stored);
    Send(stored, stored.flows[0], flow_size);
    cluster->RunFor(3s);
    MemoryFileSystem& disk = GetHost(kReceiverHost).GetFileSystem();
    const MemoryFileSystem::Snapshot snapshot = disk.TakeSnapshot();
    Send(stored, stored.flows[1], flow_size);
    ExpectOnTime(stored);
    cluster->RunFor(3s);
    for (const HostId host : {0, 1, 2}) GetHost(host).Kill();
    if (is_blob_deleted) {
      ASSERT_TRUE(disk.Remove(FindBlobName(kReceiverHost)));
    } else {
      disk.Restore(snapshot);
    }
    StartHosts({kReceiverHost});
    cluster->RunFor(12s);
    LoseDisk(kSenderHost);
    StartHosts({1, 2, kSenderHost});
    cluster->RunFor(10s);
    EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 2);
    EXPECT_EQ(CountCopies(), 2);
  }
}

TEST_F(RepairConvergenceTest, MirrorLeavesItsHoldersRackOnceAnotherTakesIt) {
  constexpr HostId kHostCount = 12;
  const std::vector<HostId> rack{kHolderHost, 5, 9};
  for (const bool is_partitioned : {true, false}) {
    SimulatedClusterOptions options{.host_count = kHostCount};
    for (HostId host = 0; host < kHostCount; ++host)
      options.labels.push_back({fmt::format("rack{}", host % 4)});
    Start(std::move(options));
    cluster->RunFor(1s);
    StoreFlows(5, 1000);
    LoseDisk(kReceiverHost);
    // The other racks are silent, or lose every offer.
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      return (datagram.source % 4 == kHolderHost) == (datagram.destination % 4 == kHolderHost) ||
             (!is_partitioned && !HasFrame<CopyOfferFrame>(datagram));
    });
    ASSERT_TRUE(cluster->RunUntil([&] { return CountCopies() >= 10; }, 120s));
    cluster->RunFor(15s);
    cluster->GetFabric().SetFilter(nullptr);
    cluster->RunFor(15s);
    EXPECT_EQ(cluster->SumMetrics().rack_exposed_flows, 0);
    for (const HostId host : rack) LoseDisk(host);
    StartHosts(rack);
    cluster->RunFor(15s);
    ExpectFlowsAfterDiskLoss(kReceiverHost);
  }
}

// K1940. The checks of the restarted holder stall, so the handovers end before their flows' turn.
TEST_F(RepairConvergenceTest, HandoverConfirmsTheCopyOfAHolderThatHasRestarted) {
  constexpr FlowId kLocalFlowCount = RepairTuning::kMaxFirstCopyTaskCount + 100;
  std::vector<ExpectedFlow> flows;
  for (FlowId id = 0; id <= kLocalFlowCount; ++id)
    flows.push_back({id, kReceiverHost, id < kLocalFlowCount ? kReceiverHost : kHolderHost});
  stored = Create(kLeadHost, {.timeout = 600s, .flows = flows});
  Open(stored);
  for (FlowId id = 0; id < kLocalFlowCount; ++id) Send(stored, flows[id], 10);
  cluster->RunFor(3s);
  ASSERT_EQ(GetHost(kLeadHost).GetMetrics().held_copies, kLocalFlowCount);
  DropFrames<CopyResultFrame>(INT_MAX);
  GetHost(kLeadHost).SetDraining(true);
  ASSERT_TRUE(cluster->RunUntil([&] { return CountCopies() > kLocalFlowCount; }));
  Restart(kLeadHost);
  cluster->RunFor(100ms);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != kLeadHost || !HasFrame<CopyResultFrame>(datagram);
  });
  cluster->RunFor(1s);
  cluster->GetFabric().SetFilter(nullptr);
  const Log send = Send(stored, flows.back(), 10);
  cluster->RunFor(10s);
  ASSERT_FALSE(send->replies.empty());
  EXPECT_EQ(GetError(send), std::nullopt);
}

}  // namespace
}  // namespace coflow
