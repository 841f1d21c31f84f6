// Opens the data directory that each release wrote; see write_data_directory.sh.
#include <fmt/format.h>

#include <set>

#include "core/scenario.h"
#include "ipc/test_data.h"
#include "store/manual_executor.h"
#include "wire/records.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::Pair;

struct Release {
  const char* version;
  size_t record_type_count;

  [[nodiscard]] std::filesystem::path GetDirectory() const {
    return std::filesystem::path(RELEASES_DIRECTORY) / version;
  }
};
constexpr std::array kReleases{Release{"0.1.0", 9}, Release{"0.2.0", 10}, Release{"0.3.0", 10},
                               Release{"0.4.0", 7}, Release{"0.5.0", 7},  Release{"0.6.0", 6},
                               Release{"0.7.0", 8}};
// From this index on, witness sets name directories by id, so a copied directory has no vote.
constexpr size_t kFirstIdentifiedRelease = 6;

std::vector<Release> ListUnidentifiedReleases(size_t first_index) {
  return {kReleases.begin() + first_index, kReleases.begin() + kFirstIdentifiedRelease};
}

void PrintTo(const Release& release, std::ostream* stream) { *stream << release.version; }

void CopyDataDirectory(const Release& release, FileSystem& destination) {
  for (const auto& entry : std::filesystem::directory_iterator(release.GetDirectory() / "data")) {
    const std::string contents = ReadText(entry.path());
    const FileRef file = destination.Open(entry.path().filename(), OpenMode::kCreate).value();
    ASSERT_TRUE(IsOk(file->Write(0, std::array{std::as_bytes(std::span(contents))})));
    ASSERT_TRUE(IsOk(file->Sync()));
  }
  ASSERT_TRUE(IsOk(destination.SyncDirectory()));
}

// The bytes that write_data_directory.sh sends.
std::string MakeFlowText(FlowId flow_id, size_t size) {
  std::string text;
  while (text.size() < size) text += fmt::format("flow {}\n", flow_id);
  return text.substr(0, size);
}

using ReleasedLogTest = testing::TestWithParam<Release>;
INSTANTIATE_TEST_SUITE_P(Releases, ReleasedLogTest, testing::ValuesIn(kReleases));

TEST_P(ReleasedLogTest, HasRecordsOfEveryTypeAndAllDecode) {
  const auto disk = std::make_shared<MemoryFileSystem>();
  CopyDataDirectory(GetParam(), *disk);
  ManualExecutor executor;
  const auto store = OpenStore(disk, executor, {});
  ASSERT_TRUE(IsOk(store));
  std::set<size_t> types;
  (*store)->Replay([&](Group /*group*/, Bytes bytes, const PayloadRef& /*payload*/) {
    Decoder decoder(bytes);
    DecodeTagged<Record>(decoder,
                         [&](const auto& record) { types.insert(Record(record).index()); });
    EXPECT_TRUE(decoder.IsValid());
    EXPECT_EQ(decoder.GetRemainingSize(), 0);
  });
  EXPECT_EQ(types.size(), GetParam().record_type_count) << testing::PrintToString(types);
}

// Host 0 starts on the directory. The other hosts have empty disks, so they cannot supply its data.
class ReleasedDataDirectoryTest : public ScenarioTest, public testing::WithParamInterface<Release> {
 protected:
  void SetUp() override {
    Start({.host_count = 3,
           .on_warning = [](Time /*time*/, HostId /*host*/, std::string_view message) {
             EXPECT_THAT(std::string(message), testing::Not(testing::HasSubstr("decode")));
           }});
    for (HostId host = 0; host < 3; ++host) GetHost(host).SetUid(LoadSpec("complete").owner_uid);
    RestoreDirectory();
  }
  void RestoreDirectory() {
    GetHost(0).Kill();
    GetHost(0).GetFileSystem().Wipe();
    CopyDataDirectory(GetParam(), GetHost(0).GetFileSystem());
    ASSERT_TRUE(IsOk(GetHost(0).Start()));
  }

  static CoflowSpec LoadSpec(const std::string& name) {
    const std::string text = ReadText(GetParam().GetDirectory() / "specs" / name);
    return DecodeSpec(text.substr(0, text.find('\n'))).value();
  }
  // Verifies every byte, and returns each flow's size.
  std::map<FlowId, uint64_t> ReadFlows(HostId host, const std::string& name) {
    const Log log = GetHost(host).Submit(ReadRequest{LoadSpec(name)});
    const auto* data = Finish(log).GetLast<FlowData>();
    std::map<FlowId, uint64_t> sizes;
    if (data == nullptr) return sizes;
    EXPECT_EQ(data->status, Status::kComplete);
    for (const StoredFlow& flow : data->flows) {
      std::string text(flow.payload->GetSize(), '\0');
      const MutableBytes bytes = std::as_writable_bytes(std::span(text));
      EXPECT_TRUE(IsOk(flow.payload->Read(0, bytes)));
      EXPECT_TRUE(text == MakeFlowText(flow.id, text.size())) << flow.id;
      EXPECT_EQ(flow.checksum, ComputeChecksum(bytes));
      sizes[flow.id] = text.size();
    }
    return sizes;
  }
  void ExpectUnreleasedFlows() {
    EXPECT_THAT(ReadFlows(0, "complete"),
                ElementsAre(Pair(0, 0), Pair(1, 70'000), Pair(2, 1'100'000)));
    EXPECT_THAT(ReadFlows(0, "retried"), ElementsAre(Pair(0, 100), Pair(1, 200)));
  }
  // From 0.4.0 on, host 0 has the witness sets of the other hosts, which have both lost their
  // votes.
  void RecoverEmptyHosts() {
    cluster->RunFor(3s);
    if (std::string_view(GetParam().version) < "0.4.0") return;
    EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{LoadSpec("sent")})), ErrorCode::kUnavailable);
    for (const HostId host : {1, 2})
      ASSERT_TRUE(IsOk(RecoverHistory(host, /*assume_current=*/true)));
  }
  std::vector<Status> QueryStatus(const std::string& name) {
    return GetStatuses(GetHost(0).Submit(StatusRequest{LoadSpec(name)}));
  }
};
INSTANTIATE_TEST_SUITE_P(Releases, ReleasedDataDirectoryTest,
                         testing::ValuesIn(ListUnidentifiedReleases(0)));

TEST_P(ReleasedDataDirectoryTest, ReturnsUnreleasedFlows) { ExpectUnreleasedFlows(); }

TEST_P(ReleasedDataDirectoryTest, RepeatsStatuses) {
  EXPECT_THAT(QueryStatus("complete"), ElementsAre(Status::kComplete));
  EXPECT_THAT(QueryStatus("cancelled"), ElementsAre(Status::kMissed));
}

TEST_P(ReleasedDataDirectoryTest, KeepsReleasedFlowsReleased) {
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{LoadSpec("released")})), ErrorCode::kNotFound);
}

TEST_P(ReleasedDataDirectoryTest, ReturnsItsCopyToAReceiverThatRequestsIt) {
  const std::string text = MakeFlowText(0, 5000);
  const CopyOfferFrame offer{
      LoadSpec("sent"), 1, {0, text.size(), ComputeChecksum(std::as_bytes(std::span(text)))}};
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(0).GetMetrics().verified_peers == 2; }));
  std::string received(text.size(), ' ');
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    HasFrame<DataFrame>(datagram, [&](const DataFrame& frame) {
      std::memcpy(received.data() + frame.offset, frame.payload.data(), frame.payload.size());
      return true;
    });
    return false;
  });
  std::vector<std::byte> request;
  EncodeFrame(request, CopyRequestFrame{offer.spec, offer.attempt});
  EncodeFrame(request, GrantFrame{offer.GetTransferKey(), 0, {0, text.size()}});
  GetHost(0).GetNode().HandleDatagram(
      GetHost(0).GetLocalTime(), {1, GetHost(1).GetBootId(), GetHost(1).TakeSequence(0)}, request);
  GetHost(0).Wake();
  cluster->RunFor(100ms);
  EXPECT_TRUE(received == text);
}

TEST_P(ReleasedDataDirectoryTest, ConvertedFlowsSurviveTheLossOfTheDisk) {
  cluster->RunFor(2s);
  Restart(0, /*wipe_disk=*/true);
  ExpectUnreleasedFlows();
}

TEST_P(ReleasedDataDirectoryTest, RestoringTheDirectoryDoesNotUndoARelease) {
  const CoflowSpec spec = LoadSpec("complete");
  ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{spec})), std::nullopt);
  for (const Duration delay : {1s, 90s, 3600s}) {
    cluster->RunFor(delay);
    RestoreDirectory();
    EXPECT_NE(GetError(GetHost(0).Submit(ReadRequest{spec})), std::nullopt);
    EXPECT_THAT(ReadFlows(0, "retried"), ElementsAre(Pair(0, 100), Pair(1, 200)));
  }
}

TEST_P(ReleasedDataDirectoryTest, ConversionSurvivesAPowerLossAtAnyTime) {
  for (Duration delay = 100us; delay < 10ms; delay += 100us) {
    SetUp();
    cluster->RunFor(delay);
    GetHost(0).LosePower();
    ASSERT_TRUE(IsOk(GetHost(0).Start()));
    ExpectUnreleasedFlows();
  }
}

TEST_P(ReleasedDataDirectoryTest, NewFactsBeforeTheFirstCatchUpDoNotPreventTheConversion) {
  DropFrames<WitnessPageFrame>(INT_MAX);
  cluster->RunFor(1s);
  const Coflow coflow = Launch(0, {.timeout = 900ms, .flows = {{0, 0, 1}}}, 100);
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  GetHost(0).Kill();
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(20s);
  ASSERT_TRUE(IsOk(GetHost(0).Start()));
  ExpectUnreleasedFlows();
}

// Host 0's disk has the copy for host 1, and from 0.4.0 on also its manifest.
TEST_P(ReleasedDataDirectoryTest, DiskThatIsLostDuringTheUpgradeIsRebuiltOrNotCalledReleased) {
  RecoverEmptyHosts();
  cluster->RunFor(30s);
  EXPECT_THAT(ReadFlows(1, "sent"), ElementsAre(Pair(0, 5000)));
  for (const auto& [host, name] : {std::pair(1, "complete"), {2, "sent"}, {2, "complete"}}) {
    EXPECT_THAT(GetError(GetHost(host).Submit(ReadRequest{LoadSpec(name), {0}})),
                testing::Optional(testing::Ne(ErrorCode::kNotFound)));
  }
}

TEST_P(ReleasedDataDirectoryTest, RestoringAHolderDoesNotUndoARelease) {
  RecoverEmptyHosts();
  cluster->RunFor(3s);
  ASSERT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{LoadSpec("sent")})), std::nullopt);
  cluster->RunFor(90s);
  RestoreDirectory();
  cluster->RunFor(10s);
  Restart(1, /*wipe_disk=*/true);
  cluster->RunFor(10s);
  EXPECT_NE(GetError(GetHost(1).Submit(ReadRequest{LoadSpec("sent"), {0}})), std::nullopt);
}

TEST_P(ReleasedDataDirectoryTest, KeepsItsFlowsAfterNewWritesAndAPowerLoss) {
  const Coflow coflow = Launch(0, {.timeout = 1s, .flows = MakeFanIn(0, 1, 2)}, 100'000);
  ExpectOnTime(coflow);
  GetHost(0).LosePower();
  ASSERT_TRUE(IsOk(GetHost(0).Start()));
  ExpectUnreleasedFlows();
  EXPECT_THAT(ReadVerified(coflow, 0, 100'000), ElementsAre(0, 1));
}

// K1920. From 0.4.0 on, a directory has votes.
using RestoredDataDirectoryTest = ReleasedDataDirectoryTest;
INSTANTIATE_TEST_SUITE_P(Releases, RestoredDataDirectoryTest,
                         testing::ValuesIn(ListUnidentifiedReleases(3)));

TEST_P(RestoredDataDirectoryTest, BackupFromBeforeTheUpgradeNeedsARecovery) {
  Start({.host_count = 3});
  for (HostId host = 0; host < 3; ++host) {
    GetHost(host).SetUid(LoadSpec("complete").owner_uid);
    GetHost(host).Kill();
    GetHost(host).GetFileSystem().Wipe();
  }
  GetHost(0).GetFileSystem().MarkFilesAsCopies();
  RestoreDirectory();
  for (const HostId host : {1, 2}) ASSERT_TRUE(IsOk(GetHost(host).Start()));
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{LoadSpec("complete")})),
              ErrorCode::kUnavailable);
    Restart(0);
  }
  ASSERT_TRUE(IsOk(RecoverHistory(0, /*assume_current=*/true)));
  ExpectUnreleasedFlows();
}

// The archive of 0.1.0 lacks these coflows.
using BatchedDataDirectoryTest = ReleasedDataDirectoryTest;
INSTANTIATE_TEST_SUITE_P(Releases, BatchedDataDirectoryTest,
                         testing::ValuesIn(ListUnidentifiedReleases(1)));

TEST_P(BatchedDataDirectoryTest, ReturnsBatchedFlows) {
  EXPECT_THAT(ReadFlows(0, "short"), ElementsAre(Pair(0, 300), Pair(1, 301), Pair(2, 302)));
}

TEST_P(BatchedDataDirectoryTest, KeepsTheStoredFlowOfARunningShuffle) {
  const Log log = GetHost(0).Submit(ListRequest{{.id = LoadSpec("running").id}});
  const auto* list = Finish(log).GetLast<ReportList>();
  ASSERT_NE(list, nullptr);
  EXPECT_THAT(list->reports,
              ElementsAre(testing::AllOf(testing::Field(&CoflowReport::verified_flow_count, 1),
                                         testing::Field(&CoflowReport::received_bytes, 90'000))));
}

// The archives before 0.5.0 lack this coflow.
using MovedDataDirectoryTest = ReleasedDataDirectoryTest;
INSTANTIATE_TEST_SUITE_P(Releases, MovedDataDirectoryTest,
                         testing::ValuesIn(ListUnidentifiedReleases(4)));

TEST_P(MovedDataDirectoryTest, ReturnsTheFlowOfAMovedReceiver) {
  EXPECT_THAT(ReadFlows(0, "moved"), ElementsAre(Pair(1, 500)));
  EXPECT_THAT(QueryStatus("moved"), ElementsAre(Status::kComplete));
}

// The copy and both empty disks have new ids, so host 0 has no quorum until its recovery.
using IdentifiedDataDirectoryTest = ReleasedDataDirectoryTest;
INSTANTIATE_TEST_SUITE_P(Releases, IdentifiedDataDirectoryTest,
                         testing::ValuesIn(kReleases.begin() + kFirstIdentifiedRelease,
                                           kReleases.end()));

TEST_P(IdentifiedDataDirectoryTest, ReturnsItsFlowsAndStatusesAfterARecovery) {
  RecoverEmptyHosts();
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{LoadSpec("complete")})),
            ErrorCode::kUnavailable);
  ASSERT_TRUE(IsOk(RecoverHistory(0, /*assume_current=*/true)));

  ExpectUnreleasedFlows();
  EXPECT_THAT(ReadFlows(0, "short"), ElementsAre(Pair(0, 300), Pair(1, 301), Pair(2, 302)));
  EXPECT_THAT(ReadFlows(0, "moved"), ElementsAre(Pair(1, 500)));
  EXPECT_THAT(ReadFlows(1, "sent"), ElementsAre(Pair(0, 5000)));
  EXPECT_THAT(QueryStatus("complete"), ElementsAre(Status::kComplete));
  EXPECT_THAT(QueryStatus("cancelled"), ElementsAre(Status::kMissed));
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{LoadSpec("released")})), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace coflow
