// A success means that two nodes have synced copies of their own.
#include "core/scenario.h"
#include "sim/job_source.h"

namespace coflow {
namespace {

using testing::ElementsAre;

constexpr HostId kLead = 0;
constexpr HostId kSender = 1;
constexpr HostId kReceiver = 4;
constexpr uint64_t kBlobSize = 3'000'000;

// The parameter is the size of the flow.
class SecondCopyTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SendFile() {
    coflow = Create(kLead, {.timeout = 20s, .flows = {{0, kReceiver, kSender}}});
    Open(coflow);
    const FlowContent content = MakeContent(0, GetParam());
    source = std::make_shared<JobSource>(content, /*is_file=*/true);
    coflow.sends.push_back(GetHost(kSender).Submit(
        SendRequest{coflow.spec, 0, kReceiver, content.ComputeChecksum(), source}));
  }
  void StoreIdleFlowOnNewCluster() {
    Start({.host_count = 8});
    SendFile();
    ExpectOnTime(coflow);
    cluster->RunFor(5s);
  }
  void ExpectFlowAfterTheLossOfTheReceiver() {
    Restart(kReceiver, /*wipe_disk=*/true);
    EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
  }
  // Inverts a byte of each place on the disk that has the flow's first bytes.
  void DamageFlow(HostId host) {
    MemoryFileSystem& disk = GetHost(host).GetFileSystem();
    const Bytes prefix = MakeContent(0, 64).GetChunk();
    int damaged_count = 0;
    const std::vector<FileInfo> files = disk.ListFiles().value();
    for (const FileInfo& file : files) {
      std::vector<std::byte> bytes(file.size);
      ASSERT_TRUE(disk.Open(file.name, OpenMode::kRead).value()->Read(0, bytes));
      const auto found = std::search(bytes.begin(), bytes.end(), prefix.begin(), prefix.end());
      if (found != bytes.end()) damaged_count += disk.CorruptByte(file.name, found - bytes.begin());
    }
    ASSERT_GT(damaged_count, 0);
  }
  bool RemoveBlobs(HostId host) {
    MemoryFileSystem& disk = GetHost(host).GetFileSystem();
    const std::vector<FileInfo> files = disk.ListFiles().value();
    return std::ranges::count_if(files, [&](const FileInfo& file) {
             return file.name.starts_with("blob-") && disk.Remove(file.name);
           }) > 0;
  }

  Coflow coflow;
  std::shared_ptr<JobSource> source;
};
INSTANTIATE_TEST_SUITE_P(Sizes, SecondCopyTest, testing::Values(100, 200'000, kBlobSize));

TEST_P(SecondCopyTest, SurvivesAPowerLossOfEveryHostAndTheLossOfEitherDisk) {
  for (const HostId lost_host : {kSender, kReceiver}) {
    Start({.host_count = 8});
    GetHost(kSender).GetDisk().SetOptions({.sync_latency = 400ms});
    SendFile();
    ASSERT_TRUE(cluster->RunUntilFinished(*coflow.watch));
    for (HostId host = 0; host < 8; ++host) GetHost(host).LosePower();
    GetHost(lost_host).GetFileSystem().Wipe();
    for (HostId host = 0; host < 8; ++host) ASSERT_TRUE(GetHost(host).Start());
    EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
  }
}

TEST_P(SecondCopyTest, SourceIsReleasedAndMayChangeAfterTheSend) {
  for (const SourceChange change : {SourceChange::kOverwrite, SourceChange::kTruncate}) {
    SendFile();
    ExpectOnTime(coflow);
    source->Change(change);
    cluster->RunFor(1ms);
    EXPECT_EQ(source.use_count(), 1);
    ExpectFlowAfterTheLossOfTheReceiver();
  }
}

TEST_P(SecondCopyTest, AnotherHostKeepsTheCopyOfASenderWithAFullDisk) {
  cluster->RunFor(1s);
  GetHost(kSender).GetFileSystem().FailAfterOperations(0);
  SendFile();
  ExpectOnTime(coflow);
  GetHost(kSender).Kill();
  ExpectFlowAfterTheLossOfTheReceiver();
}

TEST_P(SecondCopyTest, LostConfirmationIsRequested) {
  GetHost(kSender).GetDisk().SetOptions({.sync_latency = 400ms});
  DropFrames<CopyResultFrame>(1);
  SendFile();
  ExpectOnTime(coflow);
  EXPECT_EQ(dropped_count, 1);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 1);
}

TEST_P(SecondCopyTest, CopyOfACoflowThatIsOpenedLateIsKept) {
  coflow = Create(kLead, {.timeout = 60s, .flows = {{0, kReceiver, kSender}}});
  Send(coflow, coflow.flows[0], GetParam());
  cluster->RunFor(5s);
  Open(coflow);
  ExpectOnTime(coflow);
  ExpectFlowAfterTheLossOfTheReceiver();
}

TEST_P(SecondCopyTest, DamageOnEitherHostIsRepairedWithoutARead) {
  for (const auto& [damaged_host, lost_host, cache_bytes] : {std::tuple(kSender, kReceiver, 0U),
                                                             {kReceiver, kSender, 0U},
                                                             {kSender, kReceiver, 1U << 24},
                                                             {kReceiver, kSender, 1U << 24}}) {
    Start({.host_count = 8, .store = {.cache_bytes = cache_bytes}});
    SendFile();
    ExpectOnTime(coflow);
    cluster->RunFor(10s);
    DamageFlow(damaged_host);
    cluster->RunFor(35s);
    EXPECT_EQ(cluster->SumMetrics().copies_damaged + cluster->SumMetrics().flows_recovered, 1);
    Restart(lost_host, /*wipe_disk=*/true);
    EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
  }
}

TEST_P(SecondCopyTest, FlowCountsAsUnrepairedAsSoonAsThePeersAreConfirmed) {
  for (const auto& [lost_host, other_host] :
       {std::pair(kSender, kReceiver), {kReceiver, kSender}}) {
    StoreIdleFlowOnNewCluster();
    SimulatedHost& survivor = GetHost(other_host);
    const auto count_unrepaired_flows = [&] {
      survivor.ConfirmPeers();
      cluster->RunFor(10ms);
      return survivor.GetMetrics().unrepaired_flows;
    };
    ASSERT_EQ(count_unrepaired_flows(), 0);
    GetHost(lost_host).Kill();
    GetHost(lost_host).GetFileSystem().Wipe();
    const Time loss_time = cluster->GetTime();
    while (count_unrepaired_flows() > 0) ASSERT_LT(cluster->GetTime(), loss_time + 32s);
    survivor.LosePower();
    survivor.GetFileSystem().Wipe();
    ASSERT_TRUE(GetHost(kReceiver).Start());
    EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
  }
}

TEST_P(SecondCopyTest, FlowCountsAsUnrepairedUntilAnotherHostHasIt) {
  for (const auto& [lost_host, other_host] :
       {std::pair(kSender, kReceiver), {kReceiver, kSender}}) {
    StoreIdleFlowOnNewCluster();
    EXPECT_EQ(cluster->SumMetrics().unrepaired_flows, 0);
    GetHost(lost_host).Kill();
    GetHost(lost_host).GetFileSystem().Wipe();
    cluster->RunFor(3s);
    const HostId survivor = other_host;
    ASSERT_TRUE(
        cluster->RunUntil([&] { return GetHost(survivor).GetMetrics().unrepaired_flows == 0; }));
    GetHost(other_host).LosePower();
    GetHost(other_host).GetFileSystem().Wipe();
    ASSERT_TRUE(GetHost(kReceiver).Start());
    EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
  }
}

using BlobCopyTest = SecondCopyTest;
INSTANTIATE_TEST_SUITE_P(Sizes, BlobCopyTest, testing::Values(kBlobSize));

TEST_P(BlobCopyTest, DeletedCopyIsRebuiltWithinSeconds) {
  SendFile();
  ExpectOnTime(coflow);
  ASSERT_TRUE(RemoveBlobs(kSender));
  cluster->RunFor(3s);
  ExpectFlowAfterTheLossOfTheReceiver();
}

TEST_P(BlobCopyTest, BlobThatIsDeletedBeforeTheCompletionIsFetchedFirst) {
  coflow = Create(kLead, {.timeout = 20s, .flows = {{0, kReceiver, kSender}, {1, kReceiver, 2}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], kBlobSize);
  cluster->RunFor(2s);
  ASSERT_TRUE(RemoveBlobs(kReceiver));
  Send(coflow, coflow.flows[1], kBlobSize);
  ASSERT_TRUE(cluster->RunUntilFinished(*coflow.watch));
  GetHost(kSender).Kill();
  EXPECT_THAT(ReadVerified(coflow, kReceiver, kBlobSize), ElementsAre(0, 1));
}

TEST_P(BlobCopyTest, BlobThatIsDeletedAfterItsReceiverHasReportedDelaysTheCompletion) {
  for (const bool is_copy_lost : {false, true}) {
    Start({.host_count = 8});
    coflow = Create(kLead, {.timeout = 20s, .flows = {{0, kReceiver, kSender}, {1, 5, 2}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kBlobSize);
    cluster->RunFor(2s);
    GetHost(kSender).Pause();
    ASSERT_TRUE(RemoveBlobs(kReceiver));
    ASSERT_TRUE(!is_copy_lost || RemoveBlobs(kSender));
    cluster->RunFor(1600ms);
    Send(coflow, coflow.flows[1], kBlobSize);
    cluster->RunFor(3s);
    EXPECT_FALSE(coflow.watch->is_finished);
    GetHost(kSender).Resume();
    EXPECT_EQ(GetStatuses(coflow.watch).back(), is_copy_lost ? Status::kMissed : Status::kComplete);
    if (is_copy_lost) continue;
    GetHost(kSender).Kill();
    EXPECT_THAT(ReadVerified(coflow, kReceiver, kBlobSize), ElementsAre(0));
  }
}

TEST_P(BlobCopyTest, SourceThatChangesBetweenTheTransferAndTheCopyIsCopiedBack) {
  Start({.host_count = 8, .fabric = {.link_mbps = 1000}});
  coflow = Create(kLead, {.timeout = 60s, .flows = {{0, kReceiver, kSender}}});
  Open(coflow);
  GetHost(kSender).GetDisk().SetOptions({.sync_latency = 2s});
  const FlowContent content = MakeContent(0, 60'000'000);
  source = std::make_shared<JobSource>(content, /*is_file=*/true);
  coflow.sends.push_back(GetHost(kSender).Submit(
      SendRequest{coflow.spec, 0, kReceiver, content.ComputeChecksum(), source}));
  ASSERT_TRUE(
      cluster->RunUntil([&] { return GetHost(kReceiver).GetMetrics().flows_verified == 1; }));
  source->Change(SourceChange::kOverwrite);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetHost(kSender).GetMetrics().flows_verified, 1);
  Restart(kReceiver, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, content.size), ElementsAre(0));
}

}  // namespace
}  // namespace coflow
