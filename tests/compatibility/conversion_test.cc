// Upgrades from the records of 0.3.0, in orders that a pinned data directory cannot show.
#include "core/scenario.h"
#include "store/log_format.h"
#include "store/manual_executor.h"
#include "wire/records.h"

namespace coflow {
namespace {

// Host 0 receives, host 1 sends, and host 4 leads.
class ConversionTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 1000;
  struct LegacyRecord {
    Group group;
    std::vector<std::byte> bytes;
    PayloadRef payload;
  };
  using LegacyLog = std::vector<LegacyRecord>;

  void SetUp() override {
    Start({.host_count = 5});
    for (Coflow* coflow : {&first, &second})
      *coflow = Create(4, {.timeout = 1s, .flows = MakeFanIn(0, 1, 2)});
    for (HostId host = 0; host < 5; ++host) InstallLog(host, {});
  }

  template <typename Message>
  static void AddRecord(LegacyLog& log, Group group, const Message& record,
                        PayloadRef payload = nullptr) {
    log.push_back({group, {}, std::move(payload)});
    EncodeTagged<Record>(log.back().bytes, record);
  }
  static Attempt MakeAttempt(FlowId flow_id) {
    return {flow_id, kFlowBytes, MakeContent(flow_id, kFlowBytes).ComputeChecksum()};
  }
  static PayloadRef MakePayload(FlowId flow_id) {
    return MakeContent(flow_id, kFlowBytes).MakePayload(/*is_on_disk=*/false);
  }
  static ManifestDigest ComputeDigest(const Coflow& coflow) {
    ManifestDigest digest;
    for (const ExpectedFlow& flow : coflow.flows) digest.Add(MakeAttempt(flow.id));
    return digest;
  }
  static LegacyLog MakeReceiverLog(const std::vector<Coflow>& coflows,
                                   const Outcome& outcome = MakeSuccess()) {
    LegacyLog log;
    for (const Coflow& coflow : coflows) {
      const Group group = MakeGroup(ComputeKey(coflow.spec), GroupKind::kInbound);
      AddRecord(log, group, legacy::InboundRecord{coflow.spec});
      for (const ExpectedFlow& flow : coflow.flows) {
        AddRecord(log, group, FlowRecord{MakeAttempt(flow.id), flow.sender, kFlowBytes},
                  MakePayload(flow.id));
      }
      AddRecord(log, group,
                legacy::InboundRecord{coflow.spec, outcome, ComputeDigest(coflow), true});
    }
    return log;
  }
  static Outcome MakeSuccess() {
    return {.decision = Status::kAdmitted, .ending = Status::kComplete};
  }
  // The record of host 4. A success names the manifest of `receiver`.
  static void AddLeadRecord(LegacyLog& log, const Coflow& coflow, const Outcome& outcome,
                            HostId receiver = 0) {
    const std::vector<legacy::HostManifest> manifests{{receiver, ComputeDigest(coflow)}};
    AddRecord(log, MakeGroup(ComputeKey(coflow.spec), GroupKind::kLegacyLead),
              legacy::LeadRecord{.spec = coflow.spec, .decided = outcome, .announced = outcome},
              outcome.IsSuccess() ? MemoryPayload::Copy(Encode(manifests)) : nullptr);
  }
  void InstallCopies(const Coflow& coflow) {
    for (const ExpectedFlow& flow : coflow.flows) {
      LegacyLog log;
      AddRecord(log, MakeGroup(1, GroupKind::kCopy),
                legacy::CopyRecord{coflow.spec, flow.id, 0, MakeAttempt(flow.id).checksum, true,
                                   MakeSuccess(), ComputeDigest(coflow)},
                MakePayload(flow.id));
      InstallLog(flow.sender, log);
    }
  }
  // The offsets are those of the segment header in docs/disk-format.md.
  static void SetLegacyVersion(MemoryFileSystem& disk, uint64_t format_version) {
    const FileRef file = disk.Open(FormatSegmentName(1), OpenMode::kReadWrite).value();
    std::array<uint64_t, 5> header{};
    const MutableBytes bytes = std::as_writable_bytes(std::span(header));
    ASSERT_TRUE(file->Read(0, bytes));
    header[1] = format_version;
    header[4] = ComputeChecksum(bytes.first(32));
    ASSERT_TRUE(file->Write(0, std::array{Bytes(bytes)}) && file->Sync());
  }
  // Stops the host, and replaces its disk. A record without bytes drops its group.
  void InstallLog(HostId host, const LegacyLog& log, uint64_t format_version = 2) {
    const auto disk = std::make_shared<MemoryFileSystem>();
    if (!log.empty()) {
      ManualExecutor executor;
      const auto store = OpenStore(disk, executor, {}).value();
      store->Replay([](Group /*group*/, Bytes /*record*/, const PayloadRef& /*payload*/) {});
      for (const LegacyRecord& record : log) {
        if (record.bytes.empty()) {
          store->Drop(record.group);
        } else {
          store->Append(record.group, record.bytes, record.payload);
        }
      }
      store->RequestSync();
      executor.RunUntilIdle();
      ASSERT_EQ(store->GetDurableSequence(), store->GetAppendedSequence());
      SetLegacyVersion(*disk, format_version);
    }
    if (GetHost(host).IsRunning()) GetHost(host).Kill();
    GetHost(host).GetFileSystem().Restore(disk->TakeSnapshot());
  }
  void RunAllHosts(Duration duration) {
    for (HostId host = 0; host < 5; ++host) {
      ASSERT_TRUE(GetHost(host).IsRunning() || GetHost(host).Start());
    }
    cluster->RunFor(duration);
  }
  bool IsReadable(const Coflow& coflow) { return ReadVerified(coflow, 0, kFlowBytes).size() == 2; }
  std::optional<ErrorCode> GetReadError(const Coflow& coflow, HostId host,
                                        bool allows_unknown_status = false) {
    return GetError(GetHost(host).Submit(
        ReadRequest{.spec = coflow.spec, .allow_unknown_status = allows_unknown_status}));
  }
  void ReleaseCoflow(const Coflow& coflow) {
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(90s);
  }
  void ExpectRefusal(const Coflow& coflow) {
    const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
    const auto* error = Finish(read).GetLast<Error>();
    ASSERT_NE(error, nullptr);
    EXPECT_EQ(error->code, ErrorCode::kUnavailable);
    EXPECT_THAT(error->message, testing::HasSubstr("a rollback is not supported"));
  }

  Coflow first, second;
};

TEST_F(ConversionTest, SuccessThatOnlyCopiesRecordIsTakenOver) {
  InstallLog(0, MakeReceiverLog({first}, /*outcome=*/{}));
  InstallCopies(first);
  RunAllHosts(5s);
  EXPECT_TRUE(IsReadable(first));
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, LostDiskIsRebuiltFromTheCopiesOfSeveralHolders) {
  InstallCopies(first);
  DropFrames<LegacyCopiesFrame>(30);
  RunAllHosts(60s);
  EXPECT_TRUE(IsReadable(first));
  ReleaseCoflow(first);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0U);
  InstallLog(0, MakeReceiverLog({first, second}));
  RunAllHosts(5s);
  ExpectRefusal(first);
}

TEST_F(ConversionTest, DirectoryIsConvertedAfterAStartWithoutIt) {
  RunAllHosts(10s);
  LegacyLog log = MakeReceiverLog({first});
  AddLeadRecord(log, first, MakeSuccess(), /*receiver=*/4);
  InstallLog(4, log);
  RunAllHosts(5s);
  EXPECT_THAT(ReadVerified(first, 4, kFlowBytes), testing::ElementsAre(0, 1));
}

TEST_F(ConversionTest, OlderBackupAndStaleCopiesUndoNoReleaseFromBeforeTheUpgrade) {
  LegacyLog log = MakeReceiverLog({first});
  log.push_back({log.front().group});
  InstallLog(0, log);
  InstallCopies(first);
  RunAllHosts(10s);
  EXPECT_FALSE(IsReadable(first));
  // No host has a record of the release.
  EXPECT_EQ(cluster->SumMetrics().orphaned_flows, 2U);
  for (const HostId host : {1, 2}) GetHost(host).PruneOrphans();
  cluster->RunFor(5s);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0U);
  InstallLog(0, MakeReceiverLog({first}));
  RunAllHosts(5s);
  EXPECT_FALSE(IsReadable(first));
}

TEST_F(ConversionTest, BackupFromBeforeTheSuccessUndoesNoRelease) {
  const LegacyLog log = MakeReceiverLog({first}, /*outcome=*/{});
  InstallLog(0, log);
  InstallCopies(first);
  RunAllHosts(5s);
  ReleaseCoflow(first);
  InstallLog(0, log);
  RunAllHosts(300s);
  EXPECT_FALSE(IsReadable(first));
  GetHost(0).PruneOrphans();
  cluster->RunFor(5s);
  EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, 0U);
}

TEST_F(ConversionTest, CoflowThatIsNewerThanARefusedBackupIsRebuiltOnAnEmptyDisk) {
  InstallLog(0, MakeReceiverLog({first, second}));
  InstallCopies(second);
  RunAllHosts(5s);
  InstallLog(0, MakeReceiverLog({first}));
  DropFrames<WitnessPageFrame>(INT_MAX);
  for (int count = 0; count < 8; ++count) {
    RunAllHosts(2s);
    GetHost(0).Kill();
  }
  cluster->GetFabric().SetFilter(nullptr);
  RunAllHosts(5s);
  ExpectRefusal(second);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(second));
}

// No other host has these bytes, and the earlier release no longer opens the directory.
TEST_F(ConversionTest, FlowsOfARefusedDirectoryCanBeExported) {
  Coflow other_part = first;
  other_part.flows.resize(1);
  other_part.flows[0].id = 100;
  InstallLog(0, MakeReceiverLog({other_part, second}));
  RunAllHosts(10s);
  InstallLog(0, MakeReceiverLog({first}));
  for (int start_count = 0; start_count < 2; ++start_count) {
    RunAllHosts(5s);
    ExpectRefusal(first);
    ExpectOrphans(0, first, 2, kFlowBytes, OrphanCause::kNoManifest);
    GetHost(0).Kill();
  }
}

TEST_F(ConversionTest, NewDiskWhoseRecordsWereAllDroppedIsNoRollback) {
  InstallLog(0, MakeReceiverLog({first}));
  InstallCopies(first);
  RunAllHosts(5s);
  cluster->GetFabric().Partition({0}, PartitionDirection::kBoth, {1, 2, 3, 4});
  Restart(0, /*wipe_disk=*/true);
  Coflow missed = Create(0, {.timeout = 1500ms, .flows = {{0, 1, 0}}});
  EXPECT_EQ(GetError(Send(missed, missed.flows[0], 10)), ErrorCode::kMissed);
  cluster->RunFor(2s);
  Restart(0);
  cluster->GetFabric().HealPartitions();
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, FlowsInAnotherHostsDirectoryAreNotReadAsComplete) {
  InstallLog(3, MakeReceiverLog({first, second}));
  InstallCopies(first);
  RunAllHosts(0s);
  EXPECT_EQ(GetReadError(second, 3), ErrorCode::kDataLoss);
  cluster->RunFor(5s);
  Restart(3);
  EXPECT_EQ(GetReadError(first, 3), ErrorCode::kDataLoss);
  EXPECT_EQ(GetReadError(first, 3, /*allows_unknown_status=*/true), std::nullopt);
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, ReadsStillWaitForASenderAfterARestart) {
  InstallLog(3, MakeReceiverLog({first}));
  InstallCopies(first);
  DropFrames<LegacyCopiesFrame>(INT_MAX);
  RunAllHosts(2s);
  Restart(3);
  const Log read = GetHost(3).Submit(ReadRequest{first.spec});
  cluster->RunFor(1s);
  EXPECT_THAT(read->replies, testing::IsEmpty());
}

TEST_F(ConversionTest, LostDenialOfASenderIsRepeated) {
  InstallLog(3, MakeReceiverLog({first}));
  InstallCopies(first);
  DropFrames<LegacyCopiesFrame>(INT_MAX);
  RunAllHosts(1s);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_EQ(GetReadError(first, 3), ErrorCode::kDataLoss);
}

TEST_F(ConversionTest, RetentionDoesNotEndWhileReadsWaitForASender) {
  first.spec.retention = 2s;
  InstallLog(0, MakeReceiverLog({first}));
  InstallCopies(first);
  DropFrames<LegacyCopiesFrame>(INT_MAX);
  RunAllHosts(3500ms);
  EXPECT_EQ(GetReadError(first, 0, /*allows_unknown_status=*/true), std::nullopt);
  cluster->RunFor(5s);
  EXPECT_EQ(GetReadError(first, 0), ErrorCode::kNotFound);
}

TEST_F(ConversionTest, RolledBackDirectoryIsRefusedUntilTheUpgradedOneReturns) {
  // The earlier release has dropped the coflow after this many of its records.
  for (const size_t record_count : {1, 4}) {
    SCOPED_TRACE(record_count);
    SetUp();
    const LegacyLog converted_log = MakeReceiverLog({first});
    LegacyLog log = converted_log;
    log.resize(record_count);
    log.push_back({log.front().group});
    InstallLog(0, converted_log);
    InstallCopies(first);
    RunAllHosts(5s);
    GetHost(0).Kill();
    const auto upgraded_disk = GetHost(0).GetFileSystem().TakeSnapshot();
    InstallLog(0, log);
    RunAllHosts(5s);
    ExpectRefusal(first);
    Restart(0);
    cluster->RunFor(5s);
    ExpectRefusal(first);
    GetHost(0).Kill();
    GetHost(0).GetFileSystem().Restore(upgraded_disk);
    RunAllHosts(5s);
    EXPECT_TRUE(IsReadable(first));
  }
}

TEST_F(ConversionTest, DirectoryThatNoSenderConfirmsIsQuarantined) {
  InstallLog(3, MakeReceiverLog({first}));
  RunAllHosts(0s);
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_EQ(GetReadError(first, 3), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(GetReadError(first, 3, /*allows_unknown_status=*/true), std::nullopt);
    EXPECT_EQ(GetHost(3).GetMetrics().quarantined_coflows, 1U);
    Restart(3);
  }
  ASSERT_TRUE(RecoverHistory(3, /*assume_current=*/true));
  EXPECT_THAT(ReadVerified(first, 3, kFlowBytes), testing::ElementsAre(0, 1));
}

TEST_F(ConversionTest, LateConfirmationOfASenderEndsTheQuarantine) {
  InstallLog(0, MakeReceiverLog({first, second}));
  InstallCopies(first);
  DropFrames<LegacyCopiesFrame>(INT_MAX);
  RunAllHosts(10s);
  EXPECT_EQ(GetReadError(second, 0), ErrorCode::kOutcomeUnknown);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(30s);
  EXPECT_TRUE(IsReadable(second));
  EXPECT_EQ(GetHost(0).GetMetrics().quarantined_coflows, 0U);
}

// Format 4 is that of 0.5.0, which saved a new witness's watermark only after 5 s. In format 5, a
// witness without one has lost its replica.
TEST_F(ConversionTest, WitnessOfFormat4NeedsNoWatermark) {
  for (const uint64_t format_version : {4, 5}) {
    const WitnessSet set{.version = {7, 2},
                         .current = {.witnesses = {1, 2, 3}, .spares = {4}},
                         .erased_version = {0, 1}};
    for (HostId host = 0; host < 5; ++host) {
      LegacyLog log;
      AddRecord(log, MakeGroup(0, GroupKind::kReplica),
                ReplicaRecord{0, 1, Ballot{7}, set, host <= 1 ? FactVersion{7, 9} : FactVersion{}});
      InstallLog(host, log, format_version);
    }
    // The first start raises the format.
    ASSERT_TRUE(GetHost(2).Start());
    cluster->RunFor(1s);
    GetHost(2).LosePower();
    GetHost(3).GetFileSystem().Wipe();
    RunAllHosts(10s);
    EXPECT_EQ(GetHost(0).GetNode().GetHistoryStatus().state,
              format_version == 4 ? HistoryState::kReady : HistoryState::kNeedsRecovery);
  }
}

}  // namespace
}  // namespace coflow
