// Damage is found and repaired, and a wrong verdict of damage destroys nothing.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

using DamagedCopyTest = RebuildFixture;

TEST_F(DamagedCopyTest, HoldersLastCopySurvivesTransientReadErrors) {
  for (const Duration duration : {1s, 60s}) {
    Start({.host_count = 8});
    StoreFlows(1, kBlobBytes);
    MemoryFileSystem& disk = GetHost(kHolderHost).GetFileSystem();
    const std::string name = FindBlobName(kHolderHost);
    Restart(kReceiverHost, /*wipe_disk=*/true);
    ASSERT_TRUE(disk.Rename(name, "unreadable"));
    const Log read = GetHost(kReceiverHost).Submit(ReadRequest{stored.spec});
    cluster->RunFor(duration);
    ASSERT_TRUE(disk.Rename("unreadable", name));
    EXPECT_EQ(GetError(read).has_value(), duration > 1s);
    cluster->RunFor(20s);
    EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
  }
}

TEST_F(DamagedCopyTest, ReceiversLastCopySurvivesTransientReadErrors) {
  StoreFlows(1, kBlobBytes);
  MemoryFileSystem& disk = GetHost(kReceiverHost).GetFileSystem();
  const std::string name = FindBlobName(kReceiverHost);
  ASSERT_TRUE(disk.Rename(name, "unreadable"));
  Restart(kHolderHost, /*wipe_disk=*/true);
  cluster->RunFor(10s);
  ASSERT_TRUE(disk.Rename("unreadable", name));
  cluster->RunFor(20s);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(DamagedCopyTest, CorruptionAtTheDestinationDoesNotEraseTheSource) {
  for (const bool is_receiver_running : {false, true}) {
    Start({.host_count = 8});
    StoreFlows(1, 200'000);
    LoseDisk(kReceiverHost);
    ASSERT_TRUE(!is_receiver_running || GetHost(kReceiverHost).Start());
    std::optional<HostId> destination;
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      if (destination || !HasFrame<CopyOfferFrame>(datagram)) return true;
      destination = datagram.destination;
      return false;
    });
    ASSERT_TRUE(cluster->RunUntil([&] { return destination.has_value(); }));
    const Attempt attempt{0, flow_size, MakeContent(0, flow_size).ComputeChecksum()};
    std::vector<std::byte> plaintext;
    EncodeFrame(plaintext, CopyResultFrame{ComputeKey(stored.spec), attempt, CopyResult::kCorrupt});
    SimulatedHost& holder = GetHost(kHolderHost);
    SimulatedHost& peer = GetHost(*destination);
    holder.GetNode().HandleDatagram(
        holder.GetLocalTime(), {*destination, peer.GetBootId(), peer.TakeSequence(kHolderHost)},
        plaintext);
    holder.Wake();
    cluster->RunFor(5s);
    ExpectFlowsAfterDiskLoss(kHolderHost);
  }
}

TEST_F(DamagedCopyTest, FlowOfARunningCoflowIsScrubbed) {
  CreateFlows(2, kBlobBytes);
  Send(stored, stored.flows[0], flow_size);
  cluster->RunFor(2s);
  InvertFlowByte(kReceiverHost, 0);
  cluster->RunFor(40s);
  GetHost(kHolderHost).StopClient();
  Restart(kHolderHost, /*wipe_disk=*/true);
  Send(stored, {1, kReceiverHost, 3}, flow_size);
  ASSERT_EQ(GetStatuses(stored.watch).back(), Status::kComplete);
  EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 2);
}

TEST_F(DamagedCopyTest, CoflowDoesNotCompleteWithoutAnIntactCopyOfAFlow) {
  CreateFlows(2, kBlobBytes);
  Send(stored, stored.flows[0], flow_size);
  cluster->RunFor(2s);
  InvertFlowByte(kReceiverHost, 0);
  GetHost(kHolderHost).StopClient();
  Restart(kHolderHost, /*wipe_disk=*/true);
  cluster->RunFor(100ms);
  Send(stored, {1, kReceiverHost, 3}, 100);
  EXPECT_EQ(GetStatuses(stored.watch).back(), Status::kMissed);
}

TEST_F(DamagedCopyTest, SingleHostCompletesACoflowOnlyWithAllItsBlobs) {
  for (const bool is_restored : {false, true}) {
    Start({.host_count = 1});
    stored = Create(0, {.timeout = 40s, .flows = {{0, 0, 0}, {1, 0, 0}}});
    Open(stored);
    Send(stored, stored.flows[0], kBlobBytes);
    cluster->RunFor(2s);
    const std::string name = FindBlobName(0);
    ASSERT_TRUE(GetHost(0).GetFileSystem().Rename(name, "unreadable"));
    // This flow seals the manifest before the damage is found, so the first is not sent again.
    Send(stored, stored.flows[1], 100);
    cluster->RunFor(10s);
    ASSERT_FALSE(stored.watch->is_finished);
    ASSERT_TRUE(!is_restored || GetHost(0).GetFileSystem().Rename("unreadable", name));
    EXPECT_EQ(GetStatuses(stored.watch).back(), is_restored ? Status::kComplete : Status::kMissed);
  }
}

// K921. The last flow arrives after the damage was found, and before the first is received again.
TEST_F(DamagedCopyTest, SingleHostSealsNoManifestWithADamagedFlow) {
  Start({.host_count = 1});
  stored = Create(0, {.timeout = 100s, .flows = {{0, 0, 0}, {1, 0, 0}}});
  Open(stored);
  Send(stored, stored.flows[0], kBlobBytes);
  cluster->RunFor(2s);
  ASSERT_TRUE(GetHost(0).GetFileSystem().Remove(FindBlobName(0)));
  Send(stored, stored.flows[1], kBlobBytes);
  ExpectOnTime(stored);
  EXPECT_EQ(ReadVerified(stored, 0, kBlobBytes).size(), 2U);
}

// K921. The last flow waits for the list, before the restarted host has applied its own record.
TEST_F(DamagedCopyTest, RestartedSingleHostSealsNoManifestWithADamagedFlow) {
  Start({.host_count = 1});
  stored = Create(0, {.timeout = 100s, .flows = {{0, 0, 0}, {1, 0, 0}}});
  Open(stored);
  Send(stored, stored.flows[0], kBlobBytes);
  cluster->RunFor(2s);
  ASSERT_TRUE(GetHost(0).GetFileSystem().Remove(FindBlobName(0)));
  cluster->RunFor(1s);  // The host finds the damage, and checks the blob again.
  GetHost(0).Kill();
  Send(stored, stored.flows[1], 100);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_EQ(GetStatuses(stored.watch).back(), Status::kComplete);
  for (const Log& send : stored.sends) EXPECT_EQ(GetError(send), std::nullopt);
}

TEST_F(DamagedCopyTest, VerdictOnReplacedBytesIsIgnored) {
  Start({.host_count = 4, .fabric = {.link_mbps = 10'000}});
  StoreFlows(1, 30'000'000);
  InvertFlowByte(kReceiverHost, 0);
  // The checksum pass takes four ticks. It has read the damaged byte when the Read repairs the
  // flow.
  cluster->RunFor(Time(33s) - cluster->GetTime());
  const Log read =
      GetHost(kReceiverHost).Submit(ReadRequest{.spec = stored.spec, .verify_storage = true});
  EXPECT_EQ(GetError(read), std::nullopt);
  cluster->RunFor(10s);
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().flows_recovered, 1);
}

TEST_F(DamagedCopyTest, RestartPrefersTheReplacementOfADamagedBatchedCopy) {
  Start({.host_count = 8, .store = {.cache_bytes = 0}});
  StoreFlows(12, 10'000);
  cluster->RunFor(5s);
  InvertFlowByte(kHolderHost, 0);
  cluster->RunFor(40s);
  ASSERT_GT(GetHost(kHolderHost).GetMetrics().copies_damaged, 0);
  LoseDisk(kReceiverHost);
  Restart(kHolderHost);
  ExpectFlowsAfterDiskLoss(kReceiverHost);
}

TEST_F(DamagedCopyTest, FlowThatIsDamagedBeforeItsFirstCopyIsSentAgain) {
  for (const HostId sender : {kReceiverHost, kHolderHost}) {
    SCOPED_TRACE(sender);
    Start({.host_count = 8});
    cluster->RunFor(1s);
    MemoryFileSystem& holder_disk = GetHost(kHolderHost).GetFileSystem();
    holder_disk.SetCapacity(holder_disk.GetUsedBytes() + kBlobBytes / 4);
    DropFrames<CopyOfferFrame>(INT_MAX);
    flow_size = kBlobBytes;
    stored = Launch(kLeadHost,
                    {.timeout = 200s, .flows = {{0, kReceiverHost, sender}, {1, kReceiverHost, 5}}},
                    flow_size);
    cluster->RunFor(1s);
    ASSERT_TRUE(GetHost(kReceiverHost).GetFileSystem().CorruptByte(FindBlobName(kReceiverHost), 0));
    dropped_count = 0;
    DropFrames<GrantFrame>(5, &GrantFrame::RequestsAnnouncement);
    ExpectOnTime(stored);
    EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().stored_bytes, 2 * kBlobBytes);
    EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 2);
    ExpectFlowsAfterDiskLoss(kReceiverHost);
  }
}

TEST_F(DamagedCopyTest, FailedRepairKeepsABlobThatWasOnlyUnreadable) {
  for (const bool restarts_receiver : {false, true}) {
    SCOPED_TRACE(restarts_receiver);
    Start({.host_count = 8});
    StoreFlows(1, kBlobBytes);
    MemoryFileSystem& disk = GetHost(kReceiverHost).GetFileSystem();
    const std::string name = FindBlobName(kReceiverHost);
    ASSERT_TRUE(GetHost(kHolderHost).GetFileSystem().CorruptByte(FindBlobName(kHolderHost), 0));
    ASSERT_TRUE(disk.Rename(name, "unreadable"));
    ASSERT_TRUE(cluster->RunUntil(
        [&] { return GetHost(kReceiverHost).GetMetrics().unrepaired_flows > 0; }));
    ASSERT_TRUE(disk.Rename("unreadable", name));
    ASSERT_TRUE(cluster->RunUntil(
        [&] { return GetHost(kReceiverHost).GetMetrics().checksum_failures > 0; }));
    if (restarts_receiver) Restart(kReceiverHost);
    cluster->RunFor(20s);
    EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
    EXPECT_LT(disk.GetUsedBytes(), kBlobBytes * 3 / 2);
  }
}

TEST_F(DamagedCopyTest, DamagedBlobIsRepairedWithoutSpaceForASecondFile) {
  Start({.host_count = 8});
  StoreFlows(1, 4 * kBlobBytes);
  MemoryFileSystem& disk = GetHost(kReceiverHost).GetFileSystem();
  ASSERT_TRUE(disk.CorruptByte(FindBlobName(kReceiverHost), 0));
  disk.SetCapacity(disk.GetUsedBytes() + 2 * kBlobBytes);
  cluster->RunFor(60s);
  EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
}

TEST_F(DamagedCopyTest, PausedFlowDoesNotTakeTheSpaceOfABlobInRepair) {
  Start({.host_count = 8});
  StoreFlows(1, 20 * kBlobBytes);
  MemoryFileSystem& disk = GetHost(kReceiverHost).GetFileSystem();
  const std::string name = FindBlobName(kReceiverHost);
  disk.SetCapacity(disk.GetUsedBytes() + 10 * kBlobBytes);
  Restart(kReceiverHost);
  Launch(kLeadHost, {.timeout = 3600s, .flows = {{0, kReceiverHost, 5}}}, 100 * kBlobBytes);
  cluster->RunFor(5s);
  ASSERT_TRUE(disk.CorruptByte(name, 0));
  // The paused flow gets time to fill the buffers that it shares with the repair.
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != kHolderHost || !HasFrame<DataFrame>(datagram);
  });
  ASSERT_TRUE(
      cluster->RunUntil([&] { return GetHost(kReceiverHost).GetMetrics().unrepaired_flows > 0; }));
  const uint64_t received_bytes = GetHost(kReceiverHost).GetMetrics().payload_bytes_received;
  cluster->RunFor(2s);
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().payload_bytes_received, received_bytes);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(10s);
  EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
}

TEST_F(DamagedCopyTest, RepairOfDetectedDamageResumesAfterRestarts) {
  for (const uint64_t size : {kBlobBytes, kBlobBytes / 10}) {
    for (const auto& [host, other_host] :
         {std::pair(kReceiverHost, kHolderHost), std::pair(kHolderHost, kReceiverHost)}) {
      SCOPED_TRACE(host);
      Start({.host_count = 8});
      StoreFlows(1, size);
      InvertFlowByte(host, 0);
      DropFrames<DataFrame>(INT_MAX,
                            [size](const DataFrame& frame) { return frame.offset > size * 3 / 4; });
      ASSERT_TRUE(cluster->RunUntil(
          [&] { return GetHost(kReceiverHost).GetMetrics().unrepaired_flows > 0; }));
      for (int count = 0; count < 2; ++count) {
        cluster->RunFor(300ms);
        Restart(host);
      }
      cluster->GetFabric().SetFilter(nullptr);
      cluster->RunFor(5s);
      WaitForRepair(kReceiverHost, 10s);
      ExpectFlowsAfterDiskLoss(other_host);
    }
  }
}

TEST_F(DamagedCopyTest, RepairInARunningCoflowResumesAfterARestart) {
  Start({.host_count = 8});
  CreateFlows(2, kBlobBytes);
  Send(stored, stored.flows[0], flow_size);
  cluster->RunFor(2s);
  ASSERT_TRUE(GetHost(kReceiverHost).GetFileSystem().CorruptByte(FindBlobName(kReceiverHost), 0));
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return !HasFrame<DataFrame>(datagram) && !HasFrame<FlowListFrame>(datagram);
  });
  ASSERT_TRUE(
      cluster->RunUntil([&] { return GetHost(kReceiverHost).GetMetrics().unrepaired_flows > 0; }));
  cluster->RunFor(300ms);
  Restart(kReceiverHost);
  cluster->RunFor(2s);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_EQ(GetError(Send(stored, stored.flows[1], flow_size)), std::nullopt);
  ExpectFlowsAfterDiskLoss(kHolderHost);
}

class InPlaceRepairTest : public RebuildFixture {
 protected:
  // Leaves the receiver no space for a second file.
  void SetUp() override {
    Start({.host_count = 8});
    StoreFlows(1, 4 * kBlobBytes);
    cluster->RunFor(2s);
    MemoryFileSystem& disk = GetHost(kReceiverHost).GetFileSystem();
    disk.SetCapacity(disk.GetUsedBytes() + 2 * kBlobBytes);
    Restart(kReceiverHost);
    cluster->RunFor(2s);
  }
};

TEST_F(InPlaceRepairTest, SlowReadsDoNotLetADamagedCopyOverwriteTheBlob) {
  ASSERT_TRUE(GetHost(kHolderHost).GetFileSystem().CorruptByte(FindBlobName(kHolderHost), 0));
  GetHost(kReceiverHost).StallPayloadReads(SIZE_MAX);
  cluster->RunFor(60s);
  GetHost(kReceiverHost).ResumePayloadReads();
  cluster->RunFor(5s);
  EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
}

TEST_F(InPlaceRepairTest, OneHungReadDoesNotBlockTheFlow) {
  GetHost(kReceiverHost).StallPayloadReads(1);
  cluster->RunFor(20s);
  EXPECT_EQ(CountUnrepairedFlows(kReceiverHost), 0);
  EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
}

TEST_F(InPlaceRepairTest, BlobIsVerifiedAgainAfterAFailedRepair) {
  SimulatedHost& receiver = GetHost(kReceiverHost);
  const uint64_t received_bytes = receiver.GetMetrics().payload_bytes_received;
  ASSERT_TRUE(receiver.GetFileSystem().CorruptByte(FindBlobName(kReceiverHost), 0));
  DropFrames<DataFrame>(INT_MAX,
                        [](const DataFrame& frame) { return frame.offset > 3 * kBlobBytes; });
  ASSERT_TRUE(cluster->RunUntil(
      [&] { return receiver.GetMetrics().payload_bytes_received > received_bytes; }));
  cluster->RunFor(1s);
  Restart(kHolderHost, /*wipe_disk=*/true);
  EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
  EXPECT_EQ(receiver.GetMetrics().flows_lost, 0);
}

TEST_F(DamagedCopyTest, RestartDoesNotSuspectBytesThatHaveProvedIntact) {
  for (const HostId host : {kReceiverHost, kHolderHost}) {
    SCOPED_TRACE(host);
    Start({.host_count = 8});
    StoreFlows(1, kBlobBytes);
    DropFrames<CopyOfferFrame>(INT_MAX);
    MemoryFileSystem& disk = GetHost(host).GetFileSystem();
    const std::string name = FindBlobName(host);
    ASSERT_TRUE(disk.Rename(name, "unreadable"));
    cluster->RunFor(2s);
    ASSERT_TRUE(disk.Rename("unreadable", name));
    cluster->RunFor(10s);
    GetHost(host).StallPayloadReads(SIZE_MAX);  // A suspect would now get no verdict.
    Restart(host);
    cluster->RunFor(500ms);
    EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), 1);
    EXPECT_EQ(GetHost(host).GetMetrics().copies_damaged, host == kHolderHost ? 1 : 0);
  }
}

TEST_F(DamagedCopyTest, ChecksumPassContinuesAfterARestart) {
  for (const HostId host : {kReceiverHost, kHolderHost}) {
    for (const bool is_damaged : {false, true}) {
      SCOPED_TRACE(testing::Message() << host << " " << is_damaged);
      Start({.host_count = 3, .fabric = {.link_mbps = 10'000}});
      StoreFlows(1, 60 << 20);  // A pass takes eight ticks, and each run has at most seven.
      MemoryFileSystem& disk = GetHost(host).GetFileSystem();
      ASSERT_TRUE(!is_damaged || disk.CorruptByte(FindBlobName(host), flow_size - 2));
      for (int run_count = 0; run_count < 2; ++run_count) {
        Restart(host);
        cluster->RunFor(37s);
      }
      const NodeMetrics metrics = GetHost(host).GetMetrics();
      EXPECT_EQ(metrics.flows_recovered + metrics.copies_damaged, is_damaged ? 1 : 0);
    }
  }
}

TEST_F(DamagedCopyTest, ChecksumPassOverSmallFlowsContinuesAfterARestart) {
  constexpr size_t kFlowCount = 8000;  // A pass takes eight ticks.
  for (const HostId host : {kReceiverHost, kHolderHost}) {
    SCOPED_TRACE(host);
    Start({.host_count = 3});
    CreateFlows(kFlowCount, 100);
    for (const ExpectedFlow& flow : std::span(stored.flows).first(kFlowCount - 1))
      Send(stored, flow, flow_size);
    cluster->RunFor(5s);
    Send(stored, stored.flows.back(), kBlobBytes);
    ExpectOnTime(stored);
    ASSERT_TRUE(GetHost(host).GetFileSystem().CorruptByte(FindBlobName(host), 0));
    for (int run_count = 0; run_count < 2; ++run_count) {
      Restart(host);
      cluster->RunFor(37s);
    }
    const NodeMetrics metrics = GetHost(host).GetMetrics();
    EXPECT_EQ(metrics.flows_recovered + metrics.copies_damaged, 1);
  }
}

}  // namespace
}  // namespace coflow
