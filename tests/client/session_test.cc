#include "client/session.h"

#include <gmock/gmock.h>

#include "base/spec.h"
#include "ipc/time_namespace.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr HostId kLocalHost = 1;
constexpr HostId kOtherHost = 2;
constexpr Time kStart(1000s);

CoflowSpec MakeSpec(HostId lead, Duration timeout = 100ms, bool finish_late = false) {
  return *BuildSpec({.id = 7, .timeout = timeout, .finish_late = finish_late}, {lead, 1, 0},
                    kStart);
}

struct RecordingTransport final : SessionTransport {
  void SendRequest(uint64_t request_id, const ClientRequest& request) override {
    if (const auto* pending = std::get_if<PendingReleaseRequest>(&request))
      return pending_flow_counts.push_back(pending->flow_count);
    sent_ids.push_back(request_id);
  }
  std::vector<uint64_t> sent_ids;
  std::vector<uint32_t> pending_flow_counts;
};

class SessionTest : public testing::Test {
 protected:
  SessionTest() { session_.HandleConnect(kStart); }

  uint64_t Submit(ClientRequest request, Time now = kStart) {
    return session_.Submit(now, std::move(request), [this](NodeReply reply) {
      if (const auto* update = std::get_if<StatusUpdate>(&reply)) {
        replies_.push_back(std::string(GetName(update->status)) + (update->at_risk ? "!" : ""));
      } else if (const auto* error = std::get_if<Error>(&reply)) {
        replies_.emplace_back(GetName(error->code));
      } else {
        replies_.emplace_back("done");
      }
    });
  }
  // An at_risk update ends in "!".
  std::vector<std::string> TakeReplies() {
    session_.RunHandlers();
    return std::exchange(replies_, {});
  }
  void SendUpdate(uint64_t request_id, const StatusUpdate& update) {
    session_.HandleReply(kStart, request_id, update);
  }

  RecordingTransport transport_;
  ClientSession session_{{.host = kLocalHost}, transport_};
  std::vector<std::string> replies_;
};

TEST_F(SessionTest, RepeatsOnlyUnfinishedRequestsInOrder) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  std::vector<uint64_t> expected_ids;
  for (FlowId flow = 0; flow < 50; ++flow) expected_ids.push_back(Submit(SendRequest{spec, flow}));
  session_.HandleReply(kStart, expected_ids.front(), Done{});
  session_.HandleReply(kStart, expected_ids.front(), Done{});
  expected_ids.erase(expected_ids.begin());
  session_.HandleDisconnect(kStart);
  transport_.sent_ids.clear();
  expected_ids.push_back(Submit(ReadRequest{spec}));
  EXPECT_THAT(transport_.sent_ids, IsEmpty());
  session_.HandleConnect(kStart);
  EXPECT_EQ(transport_.sent_ids, expected_ids);
  EXPECT_THAT(TakeReplies(), ElementsAre("done"));
  EXPECT_EQ(session_.GetNextTimeout(), kNever);
}

TEST_F(SessionTest, ReleaseWaitsForEveryRepetitionOfAnEarlierRead) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const uint64_t read_id = Submit(ReadRequest{spec});
  const uint64_t release_id = Submit(ReleaseRequest{spec});
  const uint64_t later_read_id = Submit(ReadRequest{spec});
  const uint64_t other_release_id = Submit(ReleaseRequest{MakeSpec(kOtherHost)});
  const auto take_sent_ids = [&] { return std::exchange(transport_.sent_ids, {}); };
  EXPECT_THAT(take_sent_ids(), ElementsAre(read_id, other_release_id));
  session_.HandleDisconnect(kStart);
  session_.HandleConnect(kStart);
  EXPECT_THAT(take_sent_ids(), ElementsAre(read_id, other_release_id));
  session_.HandleReply(kStart, read_id, Error{ErrorCode::kDataLoss, "wrong checksum"});
  const std::vector<uint64_t> repeated_ids = take_sent_ids();
  ASSERT_THAT(repeated_ids, ElementsAre(testing::Ne(release_id)));
  session_.HandleReply(kStart, repeated_ids[0], FlowData{});
  EXPECT_THAT(take_sent_ids(), ElementsAre(release_id, later_read_id));
}

TEST_F(SessionTest, ReleaseFailsWithAnEarlierReadUnlessTheCoflowIsMissed) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const uint64_t slow_read_id = Submit(ReadRequest{spec});
  const uint64_t first_release_id = Submit(ReleaseRequest{spec});
  const uint64_t refused_read_id = Submit(ReadRequest{spec});
  Submit(ReleaseRequest{spec});
  const uint64_t last_read_id = Submit(ReadRequest{spec});
  session_.HandleReply(kStart, slow_read_id, Error{ErrorCode::kMissed, "no flow list"});
  session_.HandleReply(kStart, refused_read_id, Error{ErrorCode::kUnavailable, "not yet"});
  EXPECT_THAT(TakeReplies(), ElementsAre("missed", "unavailable", "unavailable"));
  EXPECT_THAT(transport_.sent_ids,
              ElementsAre(slow_read_id, first_release_id, refused_read_id, last_read_id));
}

TEST_F(SessionTest, ReleaseDoesNotDependOnAnAbandonedRead) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const uint64_t abandoned_id = Submit(ReadRequest{spec});
  session_.Stop(kStart, abandoned_id);
  const uint64_t read_id = Submit(ReadRequest{spec});
  const uint64_t release_id = Submit(ReleaseRequest{spec});
  EXPECT_THAT(transport_.sent_ids, ElementsAre(abandoned_id, read_id));
  session_.HandleReply(kStart, read_id, FlowData{});
  EXPECT_THAT(transport_.sent_ids, ElementsAre(abandoned_id, read_id, release_id));
}

TEST_F(SessionTest, ReleaseDependsOnAReadThatIsAbandonedLater) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const uint64_t read_id = Submit(ReadRequest{spec});
  Submit(ReleaseRequest{spec});
  session_.Stop(kStart, read_id);
  const uint64_t later_release_id = Submit(ReleaseRequest{spec, {0}});
  session_.HandleReply(kStart, read_id, Error{ErrorCode::kUnavailable, "not yet"});
  EXPECT_THAT(TakeReplies(), ElementsAre("unavailable", "unavailable"));
  EXPECT_THAT(transport_.sent_ids, ElementsAre(read_id, later_release_id));
}

TEST_F(SessionTest, NodeKnowsOfADeferredReleaseUntilItsResult) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const auto take_flow_counts = [&] { return std::exchange(transport_.pending_flow_counts, {}); };
  const uint64_t read_id = Submit(ReadRequest{spec});
  const uint64_t release_id = Submit(ReleaseRequest{spec, {3, 4}});
  EXPECT_THAT(take_flow_counts(), ElementsAre(2));
  session_.HandleDisconnect(kStart);
  session_.HandleConnect(kStart);
  EXPECT_THAT(take_flow_counts(), ElementsAre(2));
  const uint64_t failing_read_id = Submit(ReadRequest{spec});
  Submit(ReleaseRequest{spec});
  session_.HandleReply(kStart, read_id, FlowData{});
  EXPECT_THAT(take_flow_counts(), ElementsAre(kMaxFlowCount));
  session_.HandleReply(kStart, failing_read_id, Error{ErrorCode::kUnavailable, "not yet"});
  session_.HandleReply(kStart, release_id, Done{});
  EXPECT_THAT(take_flow_counts(), ElementsAre(2, 0));
}

TEST_F(SessionTest, ListWaitsForAnEarlierDeferredReleaseOfAnEndedCoflow) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const ReportList ended{{{.spec = spec, .age = 1s}}};
  const uint64_t read_id = Submit(ReadRequest{spec});
  const uint64_t earlier_list_id = Submit(ListRequest{});
  const uint64_t release_id = Submit(ReleaseRequest{spec});
  session_.HandleReply(kStart, earlier_list_id, ended);
  session_.HandleReply(kStart, Submit(ListRequest{}), ReportList{{{.spec = spec}}});
  EXPECT_THAT(TakeReplies(), ElementsAre("done", "done"));

  const uint64_t list_id = Submit(ListRequest{});
  transport_.sent_ids.clear();
  session_.HandleReply(kStart, read_id, FlowData{});
  session_.HandleReply(kStart, list_id, ended);
  EXPECT_THAT(transport_.sent_ids, ElementsAre(release_id));
  session_.HandleReply(kStart, release_id, Done{});
  EXPECT_THAT(transport_.sent_ids, ElementsAre(release_id, list_id));
  EXPECT_EQ(session_.GetRequestCount(), 1);
  session_.HandleReply(kStart, list_id, ReportList{});
  EXPECT_EQ(session_.GetRequestCount(), 0);
}

TEST_F(SessionTest, ReleaseThatTheDriverHasWrittenIsNotSentAgainAfterARead) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const uint64_t read_id = Submit(ReadRequest{spec});
  session_.Submit(
      kStart, read_id + 1, ReleaseRequest{spec}, [](const NodeReply& /*reply*/) {},
      /*was_sent=*/true);
  transport_.sent_ids.clear();
  session_.HandleReply(kStart, read_id, Error{ErrorCode::kNotFound, "released"});
  EXPECT_THAT(transport_.sent_ids, IsEmpty());
}

TEST_F(SessionTest, DeferredReleaseThatHasFailedIsNeverSent) {
  const CoflowSpec spec = MakeSpec(kLocalHost, 60s);
  const uint64_t first_read_id = Submit(ReadRequest{spec});
  Submit(ReleaseRequest{spec});
  session_.HandleDisconnect(kStart);
  session_.Poll(kStart + 31s);
  session_.HandleConnect(kStart + 31s);
  session_.HandleReply(kStart + 31s, first_read_id, FlowData{});
  const uint64_t second_read_id = Submit(ReadRequest{spec});
  Submit(ReleaseRequest{spec});
  session_.FailRequests({ErrorCode::kUnavailable, "the client was destroyed"});
  EXPECT_THAT(TakeReplies(), ElementsAre("unavailable", "done", "unavailable", "unavailable"));
  EXPECT_THAT(transport_.sent_ids, ElementsAre(first_read_id, first_read_id, second_read_id));
}

TEST_F(SessionTest, DropsRepeatedAndBackwardUpdates) {
  const uint64_t id = Submit(WatchRequest{MakeSpec(kLocalHost)});
  for (const Status status :
       {Status::kPending, Status::kAdmitted, Status::kAdmitted, Status::kPending, Status::kDemoted,
        Status::kComplete, Status::kMissed}) {
    SendUpdate(id, {.status = status});
  }
  EXPECT_THAT(TakeReplies(), ElementsAre("admitted", "complete"));
  EXPECT_EQ(session_.GetRequestCount(), 0);
  EXPECT_EQ(session_.GetNextTimeout(), kNever);
}

TEST_F(SessionTest, RaisesAtRiskOnceBeforeTheDeadline) {
  const uint64_t id = Submit(OpenRequest{MakeSpec(kLocalHost), {}, true});
  SendUpdate(id, {.status = Status::kAdmitted});
  const Time timeout = session_.GetNextTimeout();
  EXPECT_LE(timeout, kStart + 97ms);
  EXPECT_GE(timeout, kStart + 95ms);
  session_.Poll(timeout - 1ns);
  EXPECT_THAT(TakeReplies(), ElementsAre("admitted"));
  EXPECT_EQ(session_.Poll(timeout), kNever);
  SendUpdate(id, {.status = Status::kAdmitted, .at_risk = true});
  SendUpdate(id, {.status = Status::kComplete});
  EXPECT_THAT(TakeReplies(), ElementsAre("admitted!", "complete"));
}

TEST_F(SessionTest, DemotionReplacesAtRisk) {
  SendUpdate(Submit(WatchRequest{MakeSpec(kLocalHost)}), {.status = Status::kDemoted});
  EXPECT_EQ(session_.GetNextTimeout(), kNever);
  session_.HandleDisconnect(kStart);
  EXPECT_THAT(TakeReplies(), ElementsAre("demoted"));
}

TEST_F(SessionTest, TimerLatenessWidensTheGuard) {
  session_.SetTimerLateness({.loop = 3ms});
  Submit(WatchRequest{MakeSpec(kLocalHost)});
  EXPECT_LE(session_.GetNextTimeout(), kStart + 94ms);
}

TEST_F(SessionTest, OnlyAStallOfEveryThreadTakesHalfOfTheTimeout) {
  session_.SetTimerLateness({.loop = 50ms});
  Submit(WatchRequest{MakeSpec(kLocalHost)});
  EXPECT_EQ(session_.GetNextTimeout(), kStart + 75ms);
  session_.SetTimerLateness({.standby = 50ms});
  Submit(WatchRequest{MakeSpec(kLocalHost)});
  EXPECT_EQ(session_.GetNextTimeout(), kStart + 50ms);
}

TEST_F(SessionTest, RaisesAtRiskAtOnceWhileDisconnected) {
  Submit(WatchRequest{MakeSpec(kLocalHost)});
  session_.HandleDisconnect(kStart);
  EXPECT_THAT(TakeReplies(), ElementsAre("pending!"));
  Submit(WatchRequest{MakeSpec(kOtherHost)});
  EXPECT_THAT(TakeReplies(), ElementsAre("pending!"));
}

TEST_F(SessionTest, RaisesAtRiskWhenTheFirstUpdateIsOverdue) {
  Submit(WatchRequest{MakeSpec(kOtherHost)});
  session_.Poll(kStart + 25ms);
  EXPECT_THAT(TakeReplies(), ElementsAre("pending!"));
}

TEST_F(SessionTest, UsesTheDeadlineOfTheFirstUpdateOnAnotherHost) {
  const uint64_t id = Submit(WatchRequest{MakeSpec(kOtherHost)});
  SendUpdate(id, {.deadline = kStart + 60ms});
  SendUpdate(id, {.deadline = kStart + 60ms});
  session_.Poll(kStart + 50ms);
  EXPECT_THAT(TakeReplies(), ElementsAre("pending"));
  session_.Poll(kStart + 59500us);
  EXPECT_THAT(TakeReplies(), ElementsAre("pending!"));
}

TEST_F(SessionTest, EstimatesTheDeadlineOfALateWatchFromAnEarlierOne) {
  const uint64_t id = Submit(WatchRequest{MakeSpec(kOtherHost)});
  SendUpdate(id, {.deadline = kStart + 60ms});
  SendUpdate(id, {.status = Status::kComplete});
  TakeReplies();
  CoflowSpec spec = MakeSpec(kOtherHost, 2s);
  const Time deadline = kStart + 2s - 40ms;
  Submit(WatchRequest{spec}, deadline - 20ms);
  ++spec.lead_boot_id;
  Submit(WatchRequest{spec}, deadline - 20ms);
  session_.Poll(deadline - 10ms);
  EXPECT_THAT(TakeReplies(), ElementsAre("pending!"));
}

TEST_F(SessionTest, RepeatsAWatchWithItsStartTimeOnTheNewDaemonsClock) {
  session_.SetNodeClockOffset(1h);
  session_.HandleDisconnect(kStart);
  const uint64_t id = Submit(WatchRequest{MakeSpec(kOtherHost)});
  ClientRequest request = *session_.FindRequest(id);
  ipc::ShiftTimes(request, 5h);  // As the connection does for each write.
  EXPECT_EQ(std::get<WatchRequest>(request).start_time, kStart + 5h);
}

TEST_F(SessionTest, KeepsWatchingALateShuffle) {
  const CoflowSpec spec = MakeSpec(kLocalHost, 10s, true);
  const StatusUpdate missed{.status = Status::kMissed, .miss_reason = MissReason::kDeadline};
  const uint64_t id = Submit(WatchRequest{spec});
  SendUpdate(id, missed);
  SendUpdate(id, missed);
  SendUpdate(id, {.status = Status::kMissed, .finished_late = true});
  EXPECT_THAT(TakeReplies(), ElementsAre("missed", "missed"));

  const uint64_t second_id = Submit(WatchRequest{spec});
  SendUpdate(second_id, missed);
  SendUpdate(second_id, {.status = Status::kComplete});
  EXPECT_THAT(TakeReplies(), ElementsAre("missed", "internal"));
}

TEST_F(SessionTest, FailsRequestsAfterTheReconnectTimeout) {
  const CoflowSpec spec = MakeSpec(kLocalHost, 10s);
  Submit(SendRequest{spec});
  Submit(StatusRequest{spec});
  session_.HandleDisconnect(kStart);
  Submit(SendRequest{spec, 1});
  EXPECT_EQ(session_.Poll(kStart + 29s), kStart + 30s);
  EXPECT_EQ(session_.Poll(kStart + 30s), kStart + 40s);
  EXPECT_THAT(TakeReplies(), ElementsAre("unavailable"));
  EXPECT_EQ(session_.Poll(kStart + 40s), kNever);
  EXPECT_THAT(TakeReplies(), ElementsAre("outcome_unknown", "unavailable"));
}

TEST_F(SessionTest, HandlersMaySubmit) {
  const CoflowSpec spec = MakeSpec(kLocalHost);
  const uint64_t id = session_.Submit(kStart, ReadRequest{spec},
                                      [&](const NodeReply&) { Submit(ReleaseRequest{spec}); });
  session_.HandleReply(kStart, id, FlowData{});
  session_.RunHandlers();
  session_.FailRequests({ErrorCode::kUnavailable, ""});
  EXPECT_THAT(TakeReplies(), ElementsAre("unavailable"));
}

TEST_F(SessionTest, RepeatsADamagedReadAfterTheReconnection) {
  const uint64_t request_id = Submit(ReadRequest{MakeSpec(kLocalHost)});
  session_.HandleDisconnect(kStart);
  session_.HandleReply(kStart, request_id, Error{ErrorCode::kDataLoss, "checksum"});
  EXPECT_THAT(TakeReplies(), IsEmpty());
  EXPECT_NE(session_.GetNextTimeout(), kNever);
  session_.HandleConnect(kStart);
  ASSERT_EQ(transport_.sent_ids.size(), 2);
  const uint64_t repetition_id = transport_.sent_ids.back();
  EXPECT_TRUE(std::get<ReadRequest>(*session_.FindRequest(repetition_id)).verify_storage);
  session_.HandleReply(kStart, repetition_id, FlowData{});
  EXPECT_THAT(TakeReplies(), ElementsAre("done"));
}

}  // namespace
}  // namespace coflow
