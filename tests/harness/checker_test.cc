// Hand-made histories of one coflow: hosts 1 and 2 send to host 0, with a deadline of 900 ms.
#include <gmock/gmock.h>
#include <unistd.h>

#include "harness/result.h"

namespace coflow {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;
using enum EventKind;

constexpr CoflowKey kCoflowKey = 77;

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    trace_.AddCoflow({}, milliseconds(900), 1, std::vector<TraceFlow>{{9, 0, 1, 0}, {9, 0, 2, 0}});
    trace_.Normalize();
    AddEvent(0, {.kind = kKey, .host = 0, .detail = kCoflowKey});
    AddEvent(0, {.kind = kOpen, .host = 0, .value = 900'000'000});
  }

  void AddEvent(int time_ms, Event event) {
    event.time = milliseconds(time_ms);
    history_.Record(event);
  }
  void AddUpdate(int time_ms, Status status, HostId host = 0) {
    AddEvent(time_ms, {.kind = kUpdate,
                       .host = host,
                       .status = status,
                       .flags = IsTerminal(status) ? uint8_t{kFinalFlag} : uint8_t{0}});
  }
  void AddSend(int time_ms, std::optional<ErrorCode> error) {
    AddEvent(time_ms, {.kind = kSend, .host = 1});
    AddEvent(time_ms, {.kind = kSendResult, .host = 1, .error = error});
  }
  void AddRead(std::optional<Status> status, int flags, int time_ms = 2000) {
    AddEvent(time_ms, {.kind = kRead, .host = 0});
    AddEvent(time_ms, {.kind = kReadResult,
                       .host = 0,
                       .status = status,
                       .error = status ? std::nullopt : std::optional(ErrorCode::kDataLoss),
                       .flags = static_cast<uint8_t>(flags | kFinalFlag)});
  }
  void AddCompletion(int time_ms = 800) {
    AddUpdate(time_ms, Status::kComplete);
    AddRead(Status::kComplete, kAllFlowsFlag);
  }
  void AddFault(FaultKind kind, HostId host, int start_ms, int end_ms) {
    history_.RecordFault(milliseconds(start_ms), {.kind = kind, .hosts = {host}});
    history_.RecordHeal(milliseconds(end_ms), {.kind = kind, .hosts = {host}});
  }
  void AddStamp(int time_ms, HostId host, StampKind kind) {
    history_.RecordStamp(milliseconds(time_ms), host,
                         {kind, kCoflowKey, kind == StampKind::kNormal ? 4U : 0U});
  }
  // Host 1 stamps demoted at 100 ms; `host` stamps normal in the given period.
  void AddNormalPeriod(HostId host, int start_ms, int end_ms) {
    AddStamp(100, 1, StampKind::kDemoted);
    AddStamp(start_ms, host, StampKind::kNormal);
    AddStamp(end_ms, host, StampKind::kNormal);
    AddStamp(end_ms, host, StampKind::kDemoted);
  }
  void AddSplitPriority(int start_ms, int end_ms) {
    AddNormalPeriod(2, start_ms, end_ms);
    AddCompletion();
  }

  // Goes through a history file, as a later check does.
  nlohmann::ordered_json CheckHistory() {
    const std::string path = testing::TempDir() + "history-" + std::to_string(getpid());
    EventBuffer written;
    auto writer = HistoryWriter::Open(path, {{}, trace_.ComputeFingerprint()}, written).value();
    for (const Event& event : history_.events) writer->Record(event);
    EXPECT_TRUE(writer->Flush());
    Ledger ledger(trace_);
    EventBuffer loaded;
    EXPECT_TRUE(ReadHistory(path, trace_, [&](const Event& event) { loaded.Record(event); }));
    std::filesystem::remove(path);
    EXPECT_TRUE(loaded.events == history_.events);
    for (const Event& event : loaded.events) ledger.Record(event);
    return BuildResult({}, trace_, ledger.Finish(milliseconds(5000)), {});
  }
  // The violated promises, separated by spaces.
  std::string FindViolations() {
    std::string promises;
    const auto result = CheckHistory();
    for (const auto& entry : result["violations_by_promise"].items()) {
      promises += (promises.empty() ? "" : " ") + entry.key();
    }
    return promises;
  }

  std::vector<std::string> ListFailedChecks() {
    std::vector<std::string> checks;
    const auto result = CheckHistory();
    for (const auto& entry : result["violations_by_check"].items()) checks.push_back(entry.key());
    return checks;
  }

  Trace trace_{.host_count = 4};
  EventBuffer history_;
};

TEST_F(CheckerTest, AcceptsADemotedCoflowThatCompletes) {
  AddUpdate(225, Status::kDemoted);
  AddSend(1, std::nullopt);
  AddCompletion();
  const auto result = CheckHistory();
  EXPECT_EQ(result["violations"], 0);
  EXPECT_EQ(result["on_time"], 1);
  EXPECT_DOUBLE_EQ(result["demotion_notice_p50"], 0.75);
  EXPECT_TRUE(result["convergence_ms_max"].is_null());
  EXPECT_THAT(FormatResult(result), testing::HasSubstr("1 (100.0%"));
}

TEST_F(CheckerTest, CompleteAfterAnAtRiskNoticeIsAllowedButLate) {
  AddEvent(899, {.kind = kUpdate, .host = 0, .status = Status::kPending, .flags = kAtRiskFlag});
  AddCompletion(901);
  EXPECT_EQ(FindViolations(), "");
  EXPECT_EQ(CheckHistory()["on_time"], 0);
}

TEST_F(CheckerTest, FindsBadReads) {
  AddUpdate(800, Status::kComplete);
  const EventBuffer prefix = history_;
  EXPECT_EQ(FindViolations(), "P1");
  for (const int flags : {0, kAllFlowsFlag | kDuplicateFlag, kAllFlowsFlag | kWrongBytesFlag}) {
    history_ = prefix;
    AddRead(Status::kComplete, flags);
    EXPECT_EQ(FindViolations(), "P1");
    EXPECT_EQ(CheckHistory()["on_time"], 0);
  }
}

TEST_F(CheckerTest, ExemptsLostDataOnlyAfterTheLossOfBothCopies) {
  AddUpdate(800, Status::kComplete);
  AddRead(std::nullopt, 0);
  AddFault(FaultKind::kEmptyDisk, 0, 1000, 1100);
  AddFault(FaultKind::kEmptyDisk, 3, 1000, 1100);
  AddFault(FaultKind::kPowerLoss, 1, 850, 890);
  EXPECT_EQ(FindViolations(), "P1");
  AddFault(FaultKind::kEmptyDisk, 1, 900, 950);
  EXPECT_EQ(FindViolations(), "");
  EXPECT_EQ(CheckHistory()["exempt_read_failures"], 1);
}

TEST_F(CheckerTest, FindsDataThatIsLostAfterTheRepairTime) {
  AddUpdate(800, Status::kComplete);
  AddFault(FaultKind::kEmptyDisk, 1, 900, 950);
  AddFault(FaultKind::kEmptyDisk, 0, 3000, 3100);
  AddRead(std::nullopt, 0, 4000);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/lost-data"));
  // The partition delays the repair.
  AddFault(FaultKind::kPartition, 1, 1000, 1500);
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, FurtherFaultExtendsTheRepairTimeOnlyByItsDuration) {
  AddUpdate(800, Status::kComplete);
  AddFault(FaultKind::kEmptyDisk, 1, 900, 950);
  AddFault(FaultKind::kPartition, 1, 2800, 2900);
  AddFault(FaultKind::kEmptyDisk, 0, 3100, 3200);
  AddRead(std::nullopt, 0, 4000);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/lost-data"));
  AddFault(FaultKind::kPartition, 1, 2000, 2100);
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, ExemptsOnlyTheFlowWhoseHoldersFailed) {
  AddUpdate(800, Status::kComplete);
  AddFault(FaultKind::kEmptyDisk, 0, 1000, 1100);
  AddFault(FaultKind::kEmptyDisk, 2, 1000, 1100);
  AddFault(FaultKind::kEmptyDisk, 3, 1000, 1100);
  AddRead(std::nullopt, kOneFlowFlag);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/lost-data"));
  history_.RecordStamp(milliseconds(850), 0, {StampKind::kCopy, kCoflowKey, 0, 3});
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, ExemptsLostRecomputableFlowsOnlyAfterANewCrashOfTheirReceiver) {
  trace_.coflows[0].is_recomputable = true;
  trace_.coflows[0].lead = 3;
  AddFault(FaultKind::kKill, 0, 100, 200);
  AddCompletion();
  AddFault(FaultKind::kKill, 1, 2100, 2200);
  AddFault(FaultKind::kKill, 3, 2100, 2200);
  AddRead(std::nullopt, kRereadFlag, 3000);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/lost-data"));
  AddFault(FaultKind::kKill, 0, 2100, 2200);
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, FindsADeliveryAfterARelease) {
  AddCompletion();
  AddEvent(2100, {.kind = kRelease, .host = 0});
  AddEvent(2100, {.kind = kReleaseResult, .host = 0});
  AddRead(std::nullopt, 0, 2200);
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
  AddRead(Status::kComplete, 0, 2300);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/read-after-release"));
}

TEST_F(CheckerTest, OnlyAReleaseThatMayHaveHadAnEffectExplainsAFailedRead) {
  const auto add_failed_requests = [&](int time_ms, ErrorCode release_error, ErrorCode read_error) {
    AddEvent(time_ms, {.kind = kRelease, .host = 0});
    AddEvent(time_ms, {.kind = kReleaseResult, .host = 0, .error = release_error});
    AddEvent(time_ms, {.kind = kRead, .host = 0});
    AddEvent(time_ms, {.kind = kReadResult, .host = 0, .error = read_error, .flags = kFinalFlag});
  };
  AddCompletion();
  const EventBuffer completion = history_;
  add_failed_requests(2100, ErrorCode::kOutcomeUnknown, ErrorCode::kNotFound);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/false-release"));
  history_ = completion;
  add_failed_requests(2100, ErrorCode::kUnavailable, ErrorCode::kNotFound);
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
  add_failed_requests(2200, ErrorCode::kUnavailable, ErrorCode::kDataLoss);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/lost-data"));
}

TEST_F(CheckerTest, RecoveryMayReturnAnEarlierReleasedFlowOnlyWithoutAStatus) {
  const auto add_release = [&](int time_ms) {
    AddEvent(time_ms, {.kind = kRelease, .host = 0});
    AddEvent(time_ms, {.kind = kReleaseResult, .host = 0});
  };
  AddCompletion();
  add_release(2100);
  AddEvent(2200, {.kind = kRecovery, .host = 0});
  AddEvent(2300, {.kind = kDelivery, .host = 0});
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
  const EventBuffer recovery = history_;
  AddEvent(2400, {.kind = kDelivery, .host = 0, .status = Status::kComplete});
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/read-after-release"));
  history_ = recovery;
  add_release(2400);
  AddEvent(2500, {.kind = kDelivery, .host = 0});
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/read-after-release"));
}

TEST_F(CheckerTest, FindsADeliveredAttemptThatWasNotAcknowledged) {
  AddEvent(1, {.kind = kSend, .host = 1, .detail = 11});
  AddEvent(800, {.kind = kSendResult, .host = 1, .detail = 11});
  AddCompletion();
  EXPECT_THAT(ListFailedChecks(), IsEmpty());
  AddEvent(2000, {.kind = kDelivery, .host = 0, .detail = 12});
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P1/two-attempts"));
}

TEST_F(CheckerTest, AnErrorIsNoNotice) {
  AddEvent(10,
           {.kind = kUpdate, .host = 0, .error = ErrorCode::kOutcomeUnknown, .flags = kFinalFlag});
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P2/no-notice"));
}

TEST_F(CheckerTest, FindsADemotionAfterTheDeadline) {
  AddEvent(899, {.kind = kUpdate, .host = 0, .status = Status::kPending, .flags = kAtRiskFlag});
  AddUpdate(901, Status::kDemoted);
  AddUpdate(902, Status::kMissed);
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P2/late-demoted"));
}

TEST_F(CheckerTest, FindsAWatcherThatSkipsAStepOfTheLead) {
  AddEvent(0, {.kind = kWatch, .host = 1});
  AddUpdate(1, Status::kPending, 1);
  AddUpdate(10, Status::kAdmitted);
  AddUpdate(800, Status::kComplete, 1);
  AddCompletion();
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P2/skipped-step"));
}

TEST_F(CheckerTest, FindsTwoQueuesForOnePriority) {
  AddStamp(10, 1, StampKind::kDemoted);
  history_.RecordStamp(milliseconds(10), 2, {StampKind::kDemoted, kCoflowKey, 2});
  AddCompletion();
  EXPECT_THAT(ListFailedChecks(), ElementsAre("P3/mixed-queues"));
}

TEST_F(CheckerTest, SuccessfulSendRequiresReadableBytes) {
  AddEvent(9, {.kind = kUpdate, .host = 0, .status = Status::kPending, .flags = kAtRiskFlag});
  AddEvent(10,
           {.kind = kUpdate, .host = 0, .error = ErrorCode::kOutcomeUnknown, .flags = kFinalFlag});
  AddRead(std::nullopt, 0);
  EXPECT_EQ(FindViolations(), "");
  AddSend(1, std::nullopt);
  EXPECT_EQ(FindViolations(), "P1");
}

TEST_F(CheckerTest, FindsASuccessfulSendOfAMissedCoflow) {
  AddUpdate(800, Status::kMissed);
  AddRead(Status::kMissed, kAllFlowsFlag);
  AddSend(1, std::nullopt);
  EXPECT_EQ(FindViolations(), "P2");
}

TEST_F(CheckerTest, FindsABackwardStatus) {
  AddUpdate(10, Status::kAdmitted);
  AddUpdate(20, Status::kPending);
  AddCompletion();
  EXPECT_EQ(FindViolations(), "P2");
}

TEST_F(CheckerTest, FindsObserversThatDisagree) {
  AddEvent(0, {.kind = kWatch, .host = 1});
  AddUpdate(10, Status::kAdmitted);
  AddUpdate(10, Status::kDemoted, 1);
  AddUpdate(800, Status::kComplete, 1);
  AddCompletion();
  EXPECT_EQ(FindViolations(), "P2");
}

TEST_F(CheckerTest, FindsACompletionWithALateFlow) {
  AddUpdate(10, Status::kDemoted);
  AddSend(1500, std::nullopt);
  AddCompletion(1600);
  EXPECT_EQ(FindViolations(), "P2");
}

TEST_F(CheckerTest, ExemptsALateNoticeOnlyByAnEqualStall) {
  AddUpdate(905, Status::kMissed);
  history_.RecordStall(milliseconds(500), 0, milliseconds(100));
  history_.RecordStall(milliseconds(905), 1, milliseconds(100));
  history_.RecordStall(milliseconds(905), 0, milliseconds(4));
  history_.RecordStall(milliseconds(905), 0, milliseconds(4));
  EXPECT_EQ(FindViolations(), "P2");
  history_.RecordStall(milliseconds(905), kUnknownHost, milliseconds(12));
  EXPECT_EQ(FindViolations(), "");
  EXPECT_EQ(CheckHistory()["stalled_watchers"], 1);
}

TEST_F(CheckerTest, FindsASplitPriorityUnlessAnInvolvedHostFailed) {
  AddSplitPriority(0, 400);
  AddFault(FaultKind::kPartition, 3, 50, 350);
  EXPECT_EQ(FindViolations(), "P3");
  AddFault(FaultKind::kPartition, 2, 50, 190);
  EXPECT_EQ(FindViolations(), "P3");
  AddFault(FaultKind::kPause, 0, 200, 350);
  EXPECT_EQ(FindViolations(), "");
  EXPECT_DOUBLE_EQ(CheckHistory()["convergence_ms_max"], 50);
}

TEST_F(CheckerTest, FindsTheSplitPriorityOfABackupUnlessItsHostFailed) {
  AddNormalPeriod(3, 0, 500);
  AddSplitPriority(0, 110);
  EXPECT_EQ(FindViolations(), "P3");
  AddFault(FaultKind::kPause, 3, 50, 290);
  EXPECT_EQ(FindViolations(), "P3");
  AddFault(FaultKind::kPartition, 3, 280, 450);
  EXPECT_EQ(FindViolations(), "");
  EXPECT_DOUBLE_EQ(CheckHistory()["convergence_ms_max"], 50);
}

TEST_F(CheckerTest, FindsASplitPriorityOfSendersDuringTheFaultOfABackup) {
  AddNormalPeriod(3, 0, 500);
  AddFault(FaultKind::kPause, 3, 50, 490);
  AddSplitPriority(10, 400);
  EXPECT_EQ(FindViolations(), "P3");
}

TEST_F(CheckerTest, AllowsALateSenderOneRoundTrip) {
  AddSplitPriority(600, 610);
  EXPECT_EQ(FindViolations(), "");
  EXPECT_EQ(CheckHistory()["priority_changes_max"], 1);
  AddStamp(700, 2, StampKind::kNormal);
  EXPECT_EQ(FindViolations(), "P3");
  EXPECT_EQ(CheckHistory()["priority_changes_max"], 2);
}

TEST_F(CheckerTest, FindsARequestThatNeverEnds) {
  AddEvent(1, {.kind = kSend, .host = 2, .value = 1});
  AddCompletion();
  EXPECT_EQ(FindViolations(), "P4");
  AddEvent(3000, {.kind = kClientStop, .host = 2});
  EXPECT_EQ(FindViolations(), "");
}

TEST_F(CheckerTest, FindsTooLittleProgress) {
  for (int count = 0; count < 60; ++count) {
    trace_.AddCoflow(milliseconds(1), milliseconds(9), 1, std::vector<TraceFlow>{{9, 0, 1, 0}});
  }
  trace_.Normalize();
  AddCompletion();
  EXPECT_EQ(FindViolations(), "progress");
}

TEST_F(CheckerTest, ReportsADscpThatNoSenderChose) {
  AddStamp(10, 1, StampKind::kNormal);
  history_.RecordStamp(milliseconds(11), 0, {StampKind::kArrival, kCoflowKey, 4 * 8});
  EXPECT_EQ(std::ranges::count(ListFailedChecks(), "P3/wrong-dscp"), 0);
  history_.RecordStamp(milliseconds(12), 0, {StampKind::kArrival, kCoflowKey, 0});
  EXPECT_EQ(std::ranges::count(ListFailedChecks(), "P3/wrong-dscp"), 1);
}

}  // namespace
}  // namespace coflow
