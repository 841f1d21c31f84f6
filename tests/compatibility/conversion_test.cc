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
  static void SetLegacyVersion(MemoryFileSystem& disk) {
    const FileRef file = disk.Open(FormatSegmentName(1), OpenMode::kReadWrite).value();
    std::array<uint64_t, 5> header{};
    const MutableBytes bytes = std::as_writable_bytes(std::span(header));
    ASSERT_TRUE(file->Read(0, bytes));
    header[1] = 2;
    header[4] = ComputeChecksum(bytes.first(32));
    ASSERT_TRUE(file->Write(0, std::array{Bytes(bytes)}) && file->Sync());
  }
  // Stops the host, and replaces its disk. A record without bytes drops its group.
  void InstallLog(HostId host, const LegacyLog& log) {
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
      SetLegacyVersion(*disk);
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
  EXPECT_FALSE(IsReadable(first));
  EXPECT_TRUE(IsReadable(second));
}

TEST_F(ConversionTest, DirectoryIsConvertedAfterAStartWithoutIt) {
  RunAllHosts(10s);
  InstallLog(0, MakeReceiverLog({first}));
  RunAllHosts(5s);
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, CoflowsFromAfterARollbackAreConverted) {
  InstallLog(0, MakeReceiverLog({first}));
  RunAllHosts(5s);
  ReleaseCoflow(first);
  InstallLog(0, MakeReceiverLog({first, second}));
  RunAllHosts(5s);
  EXPECT_FALSE(IsReadable(first));
  EXPECT_TRUE(IsReadable(second));
}

TEST_F(ConversionTest, OlderBackupAndStaleCopiesUndoNoReleaseFromBeforeTheUpgrade) {
  LegacyLog log = MakeReceiverLog({first});
  log.push_back({log.front().group});
  InstallLog(0, log);
  InstallCopies(first);
  RunAllHosts(10s);
  EXPECT_FALSE(IsReadable(first));
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0U);
  InstallLog(0, MakeReceiverLog({first}));
  RunAllHosts(5s);
  EXPECT_FALSE(IsReadable(first));
}

TEST_F(ConversionTest, CoflowThatWasOpenAtTheUpgradeAndCompletedAfterARollbackIsConverted) {
  const LegacyLog log = MakeReceiverLog({first});
  InstallLog(0, {log.front()});
  RunAllHosts(300s);
  InstallLog(0, log);
  GetHost(0).SetRollbackConfirmed(true);
  RunAllHosts(5s);
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, ReleaseAfterARollbackIsConverted) {
  LegacyLog log = MakeReceiverLog({first});
  InstallLog(0, log);
  RunAllHosts(5s);
  AddRecord(log, MakeGroup(ComputeKey(first.spec), GroupKind::kLegacyTombstone),
            legacy::TombstoneRecord{MakeSuccess()});
  log.push_back({log.front().group});
  InstallLog(0, log);
  RunAllHosts(5s);
  EXPECT_FALSE(IsReadable(first));
}

TEST_F(ConversionTest, SuccessAfterARollbackReplacesWhatTheLeadHadRecorded) {
  // The lead still has its fact after the first delay, and has erased it after the second.
  for (const Duration delay : {5s, 300s}) {
    SetUp();
    LegacyLog log;
    AddLeadRecord(log, first, {.decision = Status::kAdmitted});
    InstallLog(4, log);
    RunAllHosts(delay);
    std::ranges::copy(MakeReceiverLog({first}, /*outcome=*/{}), std::back_inserter(log));
    AddLeadRecord(log, first, MakeSuccess(), /*receiver=*/4);
    InstallLog(4, log);
    RunAllHosts(1s);
    EXPECT_THAT(GetStatuses(GetHost(3).Submit(StatusRequest{first.spec})),
                testing::ElementsAre(Status::kComplete));
    EXPECT_EQ(GetReadError(first, 4), ErrorCode::kUnavailable);
    GetHost(4).SetRollbackConfirmed(true);
    Restart(4);
    EXPECT_THAT(ReadVerified(first, 4, kFlowBytes), testing::ElementsAre(0, 1));
  }
}

TEST_F(ConversionTest, SuccessAfterARollbackReplacesAMissAtTheReceiver) {
  // The missed holding is expiring, released and erased after these delays.
  for (const Duration delay : {5s, 30s, 300s}) {
    SetUp();
    LegacyLog lead_log;
    AddLeadRecord(lead_log, first, {Status::kDemoted, Status::kMissed, MissReason::kCancelled});
    InstallLog(4, lead_log);
    LegacyLog log = MakeReceiverLog({first}, /*outcome=*/{});
    InstallLog(0, log);
    RunAllHosts(delay);
    log.push_back(MakeReceiverLog({first}).back());
    InstallLog(0, log);
    GetHost(0).SetRollbackConfirmed(true);
    RunAllHosts(60s);
    EXPECT_TRUE(IsReadable(first)) << delay / 1s;
  }
}

TEST_F(ConversionTest, BackupFromBeforeTheSuccessUndoesNoRelease) {
  const LegacyLog log = MakeReceiverLog({first}, /*outcome=*/{});
  InstallLog(0, log);
  InstallCopies(first);
  RunAllHosts(5s);
  ReleaseCoflow(first);
  InstallLog(0, log);
  GetHost(0).SetRollbackConfirmed(true);
  RunAllHosts(300s);
  EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, 0U);
}

TEST_F(ConversionTest, PartialReleasesBeforeAndAfterARollbackAreBothKept) {
  first.flows = MakeFanIn(0, 1, 3);
  first.spec.flow_count = 3;
  LegacyLog log = MakeReceiverLog({first});
  InstallLog(0, log);
  RunAllHosts(5s);
  ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{first.spec, {0}})), std::nullopt);
  AddRecord(log, log.front().group, legacy::ReleaseRecord{{1}});
  InstallLog(0, log);
  RunAllHosts(5s);
  EXPECT_THAT(ReadVerified(first, 0, kFlowBytes), testing::ElementsAre(2));
  AddRecord(log, log.front().group, legacy::ReleaseRecord{{2}});
  InstallLog(0, log);
  RunAllHosts(5s);
  EXPECT_EQ(GetReadError(first, 0), ErrorCode::kNotFound);
  EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, 0U);
}

TEST_F(ConversionTest, CoflowThatALaterLogLacksIsKeptUntilItIsConfirmedAsUnreleased) {
  LegacyLog log = MakeReceiverLog({first});
  InstallLog(0, log);
  RunAllHosts(5s);
  log.push_back({log.front().group});
  InstallLog(0, log);
  // The first incarnation writes records of its own, but converts nothing.
  DropFrames<WitnessPageFrame>(INT_MAX);
  RunAllHosts(3s);
  cluster->GetFabric().SetFilter(nullptr);
  Restart(0);
  EXPECT_EQ(GetReadError(first, 0), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(GetReadError(first, 0, /*allows_unknown_status=*/true), std::nullopt);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_EQ(GetReadError(first, 0), ErrorCode::kOutcomeUnknown);
  GetHost(0).SetUnreleasedConfirmed(true);
  Restart(0);
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, CoflowThatIsNewerThanABackupStaysReadable) {
  InstallLog(0, MakeReceiverLog({first, second}));
  RunAllHosts(5s);
  InstallLog(0, MakeReceiverLog({first}));
  DropFrames<WitnessPageFrame>(INT_MAX);
  for (int count = 0; count < 8; ++count) {
    RunAllHosts(2s);
    GetHost(0).Kill();
  }
  cluster->GetFabric().SetFilter(nullptr);
  RunAllHosts(5s);
  EXPECT_TRUE(IsReadable(second));
}

TEST_F(ConversionTest, NewDiskWhoseRecordsWereAllDroppedIsNoRollback) {
  InstallLog(0, MakeReceiverLog({first}));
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

TEST_F(ConversionTest, MissAfterARollbackDoesNotFreeACompleteCoflow) {
  LegacyLog log = MakeReceiverLog({first}, /*outcome=*/{});
  InstallLog(0, log);
  InstallCopies(first);
  RunAllHosts(5s);
  ASSERT_TRUE(IsReadable(first));
  AddRecord(log, MakeGroup(ComputeKey(first.spec), GroupKind::kLegacyTombstone),
            legacy::TombstoneRecord{{Status::kAdmitted, Status::kMissed, MissReason::kDeadline},
                                    /*was_whole=*/true});
  log.push_back({log.front().group});
  InstallLog(0, log);
  RunAllHosts(5s);
  EXPECT_EQ(GetReadError(first, 0), ErrorCode::kOutcomeUnknown);
  GetHost(0).SetUnreleasedConfirmed(true);
  Restart(0);
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, CoflowsOfAnUnrelatedLogNeedTheConfirmationOfARollback) {
  InstallLog(0, MakeReceiverLog({first}));
  RunAllHosts(5s);
  InstallLog(0, MakeReceiverLog({second}));
  RunAllHosts(5s);
  EXPECT_EQ(GetReadError(second, 0), ErrorCode::kUnavailable);
  GetHost(0).SetRollbackConfirmed(true);
  Restart(0);
  EXPECT_TRUE(IsReadable(second));
}

TEST_F(ConversionTest, CoflowThatMayBeFromABackupIsKeptUntilTheRollbackIsConfirmed) {
  LegacyLog log = MakeReceiverLog({first});
  log.push_back({log.front().group});
  InstallLog(0, log);
  RunAllHosts(5s);
  InstallLog(0, MakeReceiverLog({second}));
  InstallCopies(second);
  RunAllHosts(300s);
  Restart(0, /*wipe_disk=*/true);
  for (const bool allows_unknown_status : {false, true})
    EXPECT_EQ(GetReadError(second, 0, allows_unknown_status), ErrorCode::kUnavailable);
  GetHost(0).SetRollbackConfirmed(true);
  Restart(0);
  EXPECT_TRUE(IsReadable(second));
  cluster->RunFor(5s);
  GetHost(0).SetRollbackConfirmed(false);
  Restart(0);
  EXPECT_TRUE(IsReadable(second));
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
  RunAllHosts(0s);
  EXPECT_TRUE(IsReadable(first));
  cluster->RunFor(5s);
  EXPECT_EQ(GetReadError(first, 0), ErrorCode::kNotFound);
}

TEST_F(ConversionTest, OwnDirectoryReplacesTheFlowsOfAnotherHost) {
  Coflow other_part = first;
  other_part.flows.resize(1);
  other_part.flows[0].id = 100;
  InstallLog(0, MakeReceiverLog({other_part}));
  InstallCopies(first);
  RunAllHosts(0s);
  EXPECT_EQ(GetReadError(first, 0), ErrorCode::kDataLoss);
  cluster->RunFor(5s);
  InstallLog(0, MakeReceiverLog({first}));
  RunAllHosts(5s);
  EXPECT_TRUE(IsReadable(first));
}

TEST_F(ConversionTest, ResumedCoflowThatALaterLogLacksMayHaveBeenReleased) {
  for (const bool is_in_converted_log : {false, true}) {
    SCOPED_TRACE(is_in_converted_log);
    SetUp();
    RunAllHosts(0s);
    first = Create(4, {.timeout = 300s, .flows = first.flows});
    Open(first);
    cluster->RunFor(1s);
    Restart(4);
    LegacyLog log = MakeReceiverLog({second});
    const LegacyLog records = MakeReceiverLog({first});
    if (is_in_converted_log) log.push_back(records.front());
    LegacyLog converted_log = log;
    if (is_in_converted_log) converted_log.insert(converted_log.end(), 20, records.front());
    InstallLog(0, converted_log);
    RunAllHosts(5s);
    for (const ExpectedFlow& flow : first.flows) Send(first, flow, kFlowBytes);
    ASSERT_TRUE(IsReadable(first));
    const Coflow later = Launch(4, {.timeout = 300s, .flows = first.flows}, kFlowBytes);
    cluster->RunFor(5s);
    InstallLog(0, log);
    RunAllHosts(5s);
    EXPECT_TRUE(IsReadable(first));

    log.insert(log.end(), records.begin(), records.end());
    log.push_back({records.front().group});
    InstallLog(0, log);
    RunAllHosts(5s);
    EXPECT_EQ(GetReadError(first, 0), ErrorCode::kOutcomeUnknown);
    EXPECT_TRUE(IsReadable(later));
    GetHost(0).SetUnreleasedConfirmed(true);
    Restart(0);
    EXPECT_TRUE(IsReadable(first));
  }
}

}  // namespace
}  // namespace coflow
