// Copies that are hard to find, to open or to rebuild.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

class LostCopyTest : public RebuildFixture {
 protected:
  // The holder mirrors its copy only after the receiver has searched every other host.
  void MirrorAfterTheSearch() {
    StoreFlows(1, 1000);
    cluster->RunFor(3s);
    cluster->GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      return std::max(datagram.source, datagram.destination) > kHolderHost &&
             !(datagram.source == kHolderHost && is_mirror_blocked) &&
             !(datagram.destination == kReceiverHost && is_return_blocked &&
               HasFrame<CopyOfferFrame>(datagram));
    });
    is_mirror_blocked = true;
    Restart(kReceiverHost, /*wipe_disk=*/true);
    cluster->RunFor(20s);
    is_mirror_blocked = false;
    cluster->RunFor(20s);
    LoseDisk(kHolderHost);
  }

  bool is_mirror_blocked = false;
  bool is_return_blocked = false;
};

TEST_F(LostCopyTest, MirrorThatFollowsTheSearchIsReturned) {
  MirrorAfterTheSearch();
  EXPECT_THAT(ReadVerified(stored, kReceiverHost, flow_size), testing::ElementsAre(0));
}

TEST_F(LostCopyTest, FlowIsNotLostWhileAMirrorThatFollowedTheSearchIsOnItsWay) {
  is_return_blocked = true;
  MirrorAfterTheSearch();
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.destination != kReceiverHost || !HasFrame<CopyOfferFrame>(datagram);
  });
  ASSERT_TRUE(GetHost(kHolderHost).Start());
  cluster->RunFor(5s);
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().flows_lost, 0);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_THAT(ReadVerified(stored, kReceiverHost, flow_size), testing::ElementsAre(0));
}

TEST_F(LostCopyTest, FlowIsNotLostWhileTheClusterFileOmitsItsHolder) {
  StoreFlows(1, 1000);
  cluster->RunFor(3s);
  cluster->GetFabric().Partition({kHolderHost});
  Restart(kReceiverHost, /*wipe_disk=*/true);
  cluster->RunFor(20s);
  cluster->OmitMembersAt(kReceiverHost, {kHolderHost});
  cluster->RunFor(5s);
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().flows_lost, 0);
  const auto read = [&] { return GetHost(kReceiverHost).Submit(ReadRequest{stored.spec}); };
  EXPECT_EQ(GetError(read()), ErrorCode::kUnavailable);
  cluster->OmitMembersAt(kReceiverHost, {kHolderHost}, /*is_declared=*/true);
  EXPECT_EQ(GetError(read()), ErrorCode::kDataLoss);
  cluster->OmitMembersAt(kReceiverHost, {});
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(5s);
  EXPECT_THAT(ReadVerified(stored, kReceiverHost, flow_size), testing::ElementsAre(0));
}

TEST_F(LostCopyTest, FlowIsNotLostWhileTheClusterFileOmitsItsMirror) {
  Start({.host_count = 9});
  StoreFlows(1, 1000);
  cluster->RunFor(3s);
  LoseDisk(kReceiverHost);
  cluster->RunFor(30s);
  std::vector<HostId> mirror_hosts;
  for (HostId host = kHolderHost + 1; host < 9; ++host) {
    if (GetHost(host).GetMetrics().held_copies > 0) mirror_hosts.push_back(host);
  }
  ASSERT_THAT(mirror_hosts, testing::SizeIs(1));
  cluster->GetFabric().Partition(mirror_hosts);
  Restart(kHolderHost, /*wipe_disk=*/true);
  ASSERT_TRUE(GetHost(kReceiverHost).Start());
  cluster->OmitMembersAt(kReceiverHost, mirror_hosts);
  cluster->RunFor(20s);
  const Log read = GetHost(kReceiverHost).Submit(ReadRequest{stored.spec});
  ASSERT_EQ(GetError(read), ErrorCode::kUnavailable);
  EXPECT_THAT(read->GetLast<Error>()->message, testing::HasSubstr("cluster file"));
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().flows_lost, 0);
  cluster->OmitMembersAt(kReceiverHost, {});
  cluster->GetFabric().HealPartitions();
  EXPECT_THAT(ReadVerified(stored, kReceiverHost, flow_size), testing::ElementsAre(0));
}

TEST_F(LostCopyTest, FirstCopiesOfLocalFlowsDoNotDelayARepair) {
  Start({.host_count = 5, .fabric = {.link_mbps = 10}});
  StoreFlows(20, 1000);
  std::vector<ExpectedFlow> flows(3000, {0, kReceiverHost, kReceiverHost});
  for (size_t index = 0; index < flows.size(); ++index) flows[index].id = index;
  const Coflow bulk = Launch(kLeadHost, {.timeout = 600s, .flows = flows}, 20'000);
  cluster->RunFor(5s);
  LoseDisk(kHolderHost);
  WaitForRepair(kReceiverHost, 15s);
  ASSERT_FALSE(bulk.watch->is_finished);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(LostCopyTest, BlobThatCannotBeOpenedIsRebuilt) {
  for (const auto& [damaged_host, other_host] :
       {std::pair(kHolderHost, kReceiverHost), {kReceiverHost, kHolderHost}}) {
    Start({.host_count = 8});
    StoreFlows(1, kBlobBytes);
    GetHost(damaged_host).GetFileSystem().DamageInode(FindBlobName(damaged_host));
    cluster->RunFor(20s);
    Restart(damaged_host);
    ExpectFlowsAfterDiskLoss(other_host);
  }
}

TEST_F(LostCopyTest, ReceiverThatLacksTheListOfARunningCoflowFreesNoCopy) {
  Start({.host_count = 8});
  cluster->GetFabric().Partition({kReceiverHost}, PartitionDirection::kBoth, {kLeadHost});
  DropFrames<ReceiptFrame>(INT_MAX, [](const ReceiptFrame& frame) { return frame.is_released; });
  stored = Launch(kLeadHost,
                  {.timeout = 2s, .finish_late = true, .flows = {{0, kReceiverHost, kHolderHost}}},
                  1000);
  EXPECT_EQ(GetError(stored.sends[0]), ErrorCode::kOutcomeUnknown);
  cluster->RunFor(20s);
  // Such a Receipt could arrive after the coflow has succeeded.
  EXPECT_EQ(dropped_count, 0);
  cluster->GetFabric().HealPartitions();
  EXPECT_EQ(GetError(Send(stored, stored.flows[0], 1000)), std::nullopt);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().held_copies, 1);
}

TEST_F(LostCopyTest, RemovalOfADeadReceiverEndsTheReportOfADamagedCopy) {
  Start({.host_count = 8});
  StoreFlows(1, kBlobBytes);
  GetHost(kReceiverHost).Kill();
  cluster->RunFor(20s);
  InvertFlowByte(kHolderHost, 0);
  cluster->RunFor(60s);
  ASSERT_GT(GetHost(kHolderHost).GetMetrics().copies_damaged, 0);
  cluster->SetMembers({kReceiverHost}, false);
  cluster->RunFor(20s);
  EXPECT_EQ(CountUnrepairedFlows(kHolderHost), 0);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().unreachable_peers, 0);
}

TEST_F(LostCopyTest, RemovalOfADeadReceiverEndsTheReturnOfItsFlow) {
  Start({.host_count = 8});
  StoreFlows(1, 10 * kBlobBytes);
  Restart(kReceiverHost, /*wipe_disk=*/true);
  ASSERT_TRUE(cluster->RunUntil([&] {
    return GetHost(kReceiverHost).GetMetrics().payload_bytes_received > 11 * kBlobBytes;
  }));
  LoseDisk(kReceiverHost);
  cluster->RunFor(20s);
  cluster->SetMembers({kReceiverHost}, false);
  cluster->RunFor(20s);
  EXPECT_EQ(GetHost(kHolderHost).GetMetrics().unreachable_peers, 0);
  cluster->SetMembers({kReceiverHost}, true);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(LostCopyTest, OnlyHostCountsNoCopyForARemovedReceiverAsUnrepaired) {
  Start({.host_count = 2, .node = {.allow_single_copy = true}});
  ExpectOnTime(
      Launch(kHolderHost, {.timeout = 3s, .flows = {{0, kReceiverHost, kHolderHost}}}, 1000));
  LoseDisk(kReceiverHost);
  cluster->RunFor(20s);
  EXPECT_EQ(CountUnrepairedFlows(kHolderHost), 1);
  cluster->SetMembers({kReceiverHost}, false);
  ASSERT_TRUE(RecoverHistory(kHolderHost, /*assume_current=*/true));
  cluster->RunFor(20s);
  EXPECT_EQ(CountUnrepairedFlows(kHolderHost), 0);
}

}  // namespace
}  // namespace coflow
