// The frames that one node sends in answer to the frames of a gather.
#include "core/transcript.h"

#include <numeric>
#include <random>

#include "core/gather/expired_calls.h"
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The node serves, and host 1 is the lead.
class SenderTranscriptTest : public testing::Test {
 protected:
  static constexpr HostId kLead = 1;

  explicit SenderTranscriptTest(NodeOptions options = {})
      : transcript({.host_count = 5, .store_kind = StoreKind::kNone, .node = std::move(options)}) {}
  void SetUp() override {
    transcript.GetHost().Submit(ServeRequest{kTestService}, [this](const NodeReply& reply) {
      if (const auto* call = std::get_if<ServiceCall>(&reply)) calls.push_back(*call);
    });
    transcript.RunFor(1ms);
  }
  RequestFrame MakeRequest(uint64_t sequence = 1) {
    SimulatedHost& lead = transcript.GetPeer(kLead);
    return {.gather = {kLead, lead.GetBootId(), sequence},
            .issue_time = lead.GetLocalTime(),
            .time_left = 900ms,
            .granted_size = 1000,
            .targets = {{Transcript::kSelf, 0}},
            .body = RequestBody{.service = AsBytes(kTestService),
                                .service_owner_uid = kSimulatedUid,
                                .caller_uid = kSimulatedUid,
                                .timeout = 900ms}};
  }
  void Answer(size_t call_index, uint64_t size) {
    const PayloadRef reply = MakeTestPayload(call_index, size);
    SimulatedHost& host = transcript.GetHost();
    host.Submit(AnswerRequest{calls.at(call_index).call_id, host.GetLocalTime(),
                              ComputePayloadChecksum(reply), reply},
                nullptr);
    transcript.RunFor(1ms);
  }
  // The payload sizes of the ReplyFrames of the last step.
  [[nodiscard]] std::vector<size_t> ListSentSizes() const {
    std::vector<size_t> sizes;
    for (const auto& frame : transcript.ListFrames<ReplyFrame>(kLead)) {
      sizes.push_back(frame.payload.size());
    }
    return sizes;
  }

  std::vector<ServiceCall> calls;
  Transcript transcript;
};

TEST_F(SenderTranscriptTest, RetriesGetProgressOrTheSameReplyFromOneRun) {
  RequestFrame request = MakeRequest();
  transcript.Feed(kLead, request);
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());

  request.is_retry = true;
  transcript.Feed(kLead, request);
  EXPECT_EQ(transcript.ListFrames<CallProgressFrame>(kLead).at(0).progress, CallProgress::kRunning);

  Answer(0, 500);
  EXPECT_THAT(transcript.ListOutput(), ElementsAre("ReplyFrame to 1"));
  transcript.Feed(kLead, request);
  EXPECT_THAT(ListSentSizes(), ElementsAre(500));

  transcript.RunFor(2s);
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());
  transcript.Feed(kLead, request);  // Its deadline has passed.
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(SenderTranscriptTest, ReplyThatLeftWithoutATransferCanBeGrantedAgain) {
  RequestFrame request = MakeRequest();
  request.granted_size = 4000;
  transcript.Feed(kLead, request);
  Answer(0, 4000);
  EXPECT_THAT(transcript.ListOutput(),
              ElementsAre("ReplyFrame to 1", "DataFrame to 1", "DataFrame to 1"));
  EXPECT_FALSE(transcript.GetHost().GetNode().HasUnfinishedCalls());

  const GrantFrame grant{.key = request.gather.GetKey(), .range = {2000, 3000}, .time_left = 890ms};
  transcript.Feed(kLead + 1, grant);
  EXPECT_THAT(transcript.ListFrames<DataFrame>(kLead), IsEmpty());
  transcript.Feed(kLead, grant);
  const std::vector<DataFrame> frames = transcript.ListFrames<DataFrame>(kLead);
  ASSERT_EQ(frames.size(), 1);
  const PayloadRef reply = *MakeResident(MakeTestPayload(0, 4000));
  EXPECT_EQ(frames[0].offset, 2000);
  EXPECT_EQ(AsText(frames[0].payload), AsText(reply->GetResidentBytes().subspan(2000, 1000)));
  EXPECT_EQ(transcript.GetHost().GetMetrics().payload_bytes_retransmitted, 1000);
  EXPECT_FALSE(transcript.GetHost().GetNode().HasUnfinishedCalls());

  transcript.RunFor(3s);
  EXPECT_EQ(transcript.GetHost().GetMetrics().cached_calls, 0);
}

class FastServiceTranscriptTest : public SenderTranscriptTest {
 protected:
  void SetUp() override {
    SenderTranscriptTest::SetUp();
    for (size_t index = 0; index < 100; ++index) {
      StartCall();
      Answer(index, 100);
    }
  }
  void StartCall() {
    RequestFrame request = MakeRequest(calls.size() + 1);
    request.body->ack_delay_us = 2000;
    transcript.Feed(kLead, request);
  }
  // For the 5 ms after a call has started.
  size_t CountAcknowledgements() {
    transcript.RunFor(5ms);
    return transcript.ListFrames<CallProgressFrame>(kLead).size();
  }
};

TEST_F(FastServiceTranscriptTest, CallIsAcknowledgedOnlyInAWakeUpThatHasAnotherCause) {
  StartCall();
  EXPECT_EQ(CountAcknowledgements(), 0);
  transcript.Feed(kLead + 1, PingFrame{.nonce = 1});
  EXPECT_TRUE(transcript.ListFrames<CallProgressFrame>(kLead).at(0).is_acknowledgement);
  // The deadline is punctual from then on.
  transcript.RunFor(900ms);
  EXPECT_EQ(transcript.GetHost().GetMetrics().calls_cancelled, 1);
}

TEST_F(FastServiceTranscriptTest, CallBehindAnotherIsAcknowledgedPunctually) {
  StartCall();
  StartCall();
  EXPECT_EQ(CountAcknowledgements(), 2);
}

TEST_F(FastServiceTranscriptTest, DeferredCallIsAcknowledgedPunctually) {
  StartCall();
  transcript.GetHost().Submit(DeferRequest{calls.back().call_id}, nullptr);
  EXPECT_EQ(CountAcknowledgements(), 1);
}

TEST_F(FastServiceTranscriptTest, TwoSlowCallsRestoreTheTimers) {
  SimulatedHost& host = transcript.GetHost();
  for (int index = 0; index < 2; ++index) {
    StartCall();
    const Time start_time = host.GetLocalTime();
    transcript.RunFor(1ms);
    const PayloadRef reply = MakeTestPayload(0, 100);
    host.Submit(AnswerRequest{calls.back().call_id, start_time, ComputePayloadChecksum(reply),
                              reply, host.GetLocalTime()},
                nullptr);
    transcript.RunFor(1ms);
  }
  StartCall();
  EXPECT_EQ(CountAcknowledgements(), 1);
}

TEST_F(SenderTranscriptTest, RepeatedRequestRunsAgainOnlyAfterADecline) {
  SimulatedHost& host = transcript.GetHost();
  transcript.Feed(kLead, MakeRequest());
  for (const bool is_declined : {true, false}) {
    host.Submit(AnswerRequest{.call_id = calls.back().call_id,
                              .result = tl::unexpected(Error{ErrorCode::kUnavailable, "stopped"}),
                              .is_declined = is_declined},
                nullptr);
    transcript.RunFor(1ms);
    EXPECT_EQ(transcript.ListFrames<CallProgressFrame>(kLead).at(0).progress,
              CallProgress::kFailed);
    transcript.Feed(kLead, MakeRequest());
    EXPECT_EQ(calls.size(), 2);
  }
}

TEST_F(SenderTranscriptTest, CancelledRunCannotAnswerTheRequeuedCall) {
  SimulatedHost& host = transcript.GetHost();
  transcript.Feed(kLead, MakeRequest());
  ASSERT_EQ(calls.size(), 1);
  // The second registration gets the second call, and stops without an answer.
  const RequestHandle handle{1000, MakeServeRequestId(host.GetLocalTime())};
  const auto submit = [&](uint64_t request_id, ClientRequest request) {
    host.GetNode().HandleRequest(host.GetLocalTime(), {handle.client, request_id}, kSimulatedUid,
                                 std::move(request));
    host.GetNode().Poll(host.GetLocalTime());
  };
  submit(handle.request_id, ServeRequest{kTestService});
  RequestFrame request = MakeRequest(2);
  transcript.Feed(kLead, request);
  submit(handle.request_id + 1, ServeRequest{kTestService});
  submit(handle.request_id, RetireRequest{});
  submit(handle.request_id, StopRequest{});
  ASSERT_EQ(host.GetMetrics().calls_started, 3);
  const PayloadRef reply = MakeTestPayload(0, 10);
  request.is_retry = true;
  for (const size_t run_index : {0, 1}) {
    submit(0, AnswerRequest{calls[0].call_id + 1 + run_index, host.GetLocalTime(),
                            ComputePayloadChecksum(reply), reply});
    transcript.RunFor(1ms);
    transcript.Feed(kLead, request);
    EXPECT_EQ(ListSentSizes().size(), run_index);
  }
}

TEST_F(SenderTranscriptTest, RenewalOfAnOlderRegistrationKeepsTheNewerAccessList) {
  SimulatedHost& host = transcript.GetHost();
  for (const Duration age : {Duration(2ms), Duration(0ms)}) {
    const Time now = host.GetLocalTime();
    host.GetNode().HandleRequest(now, {1000, MakeServeRequestId(now - age)}, kSimulatedUid,
                                 ServeRequest{kTestService, {.allow_all_users = true}});
    RequestFrame request = MakeRequest(1 + age.count());
    request.body->caller_uid = kSimulatedUid + 1;
    transcript.Feed(kLead, request);
    EXPECT_EQ(host.GetMetrics().calls_started, age == 0ms ? 1 : 0);
  }
}

TEST_F(SenderTranscriptTest, OnlyTheLeadsOwnFrameIsRelayed) {
  RequestFrame request = MakeRequest();
  request.targets = {{2, 5}, {2, 6}, {Transcript::kSelf, 0}, {3, 7}};
  transcript.Feed(kLead, request);
  EXPECT_THAT(transcript.ListOutput(), ElementsAre("RequestFrame to 2", "RequestFrame to 3"));
  EXPECT_THAT(transcript.ListFrames<RequestFrame>(2).at(0).targets,
              ElementsAre(CallTarget{2, 5}, CallTarget{2, 6}));
  transcript.Feed(4, request);
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());
}

TEST_F(SenderTranscriptTest, WithoutAGrantOnlyALargeReplyIsAnnounced) {
  RequestFrame request = MakeRequest();
  request.granted_size = 0;
  request.min_announced_size = 6000;
  request.targets = {{Transcript::kSelf, 0}, {Transcript::kSelf, 1}};
  transcript.Feed(kLead, request);
  Answer(0, 500);
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());
  Answer(1, 50'000);
  EXPECT_THAT(ListSentSizes(), ElementsAre(0));

  RequestFrame grant = MakeRequest();
  grant.body.reset();
  transcript.Feed(kLead, grant);
  EXPECT_THAT(ListSentSizes(), ElementsAre(500));

  grant.targets = {{Transcript::kSelf, 2}};
  transcript.Feed(kLead, grant);
  EXPECT_EQ(transcript.ListFrames<CallProgressFrame>(kLead).at(0).progress, CallProgress::kUnknown);
}

TEST_F(SenderTranscriptTest, RequestThatARelayHeldGrantsNothing) {
  transcript.RunFor(5s);
  const RequestFrame request = MakeRequest();
  transcript.RunFor(191ms);
  transcript.Feed(2, request);
  Answer(0, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(0));

  transcript.Feed(
      kLead, GrantFrame{.key = request.gather.GetKey(), .range = {0, 500}, .time_left = 707ms});
  EXPECT_THAT(transcript.ListOutput(), ElementsAre("DataFrame to 1"));
}

TEST_F(SenderTranscriptTest, GrantOfAReplyOutlastsASlowHostsDelay) {
  transcript.RunFor(5s);
  const RequestFrame request = MakeRequest();
  transcript.RunFor(150ms);
  transcript.Feed(2, request);
  Answer(0, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(500));
}

TEST_F(SenderTranscriptTest, CallsThatFindIdleWorkersReportNoOverrun) {
  transcript.GetHost().Submit(ServeRequest{kTestService, {.concurrency = 8}},
                              [](const NodeReply&) {});
  transcript.RunFor(1ms);
  RequestFrame request = MakeRequest();
  request.body->shard_count = 2;
  request.targets = {{Transcript::kSelf, 0}, {Transcript::kSelf, 1}};
  transcript.Feed(kLead, request);
  transcript.RunFor(100ms);
  EXPECT_THAT(transcript.ListFrames<HandlerOverrunFrame>(kLead), IsEmpty());
}

TEST_F(SenderTranscriptTest, StatusRenewsAGrantFromItsIssueTime) {
  const RequestFrame first = MakeRequest(1);
  const RequestFrame second = MakeRequest(2);
  transcript.Feed(kLead, first);
  transcript.Feed(kLead, second);
  transcript.RunFor(10ms);
  const auto make_status = [&](const RequestFrame& request) {
    return GatherStatusFrame{.gather = request.gather,
                             .status = Status::kPending,
                             .targets = request.targets,
                             .issue_time = transcript.GetPeer(kLead).GetLocalTime()};
  };
  const GatherStatusFrame delayed_status = make_status(second);
  transcript.RunFor(180ms);
  transcript.Feed(kLead, make_status(first));
  transcript.Feed(2, delayed_status);
  Answer(0, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(500));
  Answer(1, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(0));
}

// The lead's host is a shard, so it downloads the request from the relay. That download goes on
// granting after the gather has ended.
TEST_F(SenderTranscriptTest, GrantOfADownloadOnTheLeadsHostDoesNotPermitRelaying) {
  const PayloadRef payload = MakeTestPayload(0, 5000);
  const Bytes bytes = payload->GetResidentBytes();
  RequestFrame request = MakeRequest();
  request.targets = {{Transcript::kSelf, 0}, {kLead, 1}};
  request.body->offer = {bytes.size(), ComputeChecksum(bytes), bytes.size()};
  const CoflowKey key = request.gather.GetKey();
  transcript.Feed(kLead, request);
  for (uint64_t offset = 0; offset < bytes.size(); offset += 1000) {
    transcript.Feed(kLead, DataFrame{key, kFirstRequestFlowId, offset, Status::kPending,
                                     bytes.subspan(offset, 1000)});
  }
  transcript.RunFor(200ms);

  const GrantFrame grant{
      .key = key, .flow_id = kFirstRequestFlowId + 1, .range = {0, 1000}, .time_left = 699ms};
  transcript.Feed(kLead, grant);
  EXPECT_THAT(transcript.ListFrames<DataFrame>(kLead), IsEmpty());

  const GrantFrame renewal{.key = key, .flow_id = kFirstRequestFlowId, .time_left = 699ms};
  transcript.Feed(kLead, renewal, grant);
  EXPECT_THAT(transcript.ListFrames<DataFrame>(kLead), testing::Not(IsEmpty()));
}

TEST_F(SenderTranscriptTest, AfterALongSilenceOneRoundTripRestoresGrantsInRequests) {
  transcript.RunFor(1h);
  const RequestFrame request = MakeRequest(1);
  transcript.Feed(kLead, request);
  Answer(0, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(0));
  transcript.Feed(
      kLead, GrantFrame{.key = request.gather.GetKey(), .range = {0, 500}, .time_left = 899ms});

  transcript.Feed(kLead, MakeRequest(2));
  Answer(1, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(500));
}

TEST_F(SenderTranscriptTest, RequestThatWaitedForASlowHandshakeGrantsNothing) {
  transcript.GetHost().Kill();
  ASSERT_TRUE(transcript.GetHost().Start());
  transcript.RunFor(1ms);
  const PingFrame ping = transcript.ListFrames<PingFrame>(kLead).at(0);
  const RequestFrame request = MakeRequest();
  transcript.RunFor(250ms);
  transcript.Feed(
      kLead,
      PongFrame{.nonce = ping.nonce, .ping_time = ping.sent_time, .sent_time = request.issue_time});
  transcript.Feed(kLead, request);
  Answer(0, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(0));
}

TEST_F(SenderTranscriptTest, DelayBeforeAPongDoesNotExtendGrants) {
  transcript.GetHost().Kill();
  ASSERT_TRUE(transcript.GetHost().Start());
  transcript.RunFor(1ms);
  const PingFrame ping = transcript.ListFrames<PingFrame>(kLead).at(0);
  const RequestFrame request = MakeRequest();
  transcript.RunFor(95ms);
  transcript.Feed(
      kLead,
      PongFrame{.nonce = ping.nonce, .ping_time = ping.sent_time, .sent_time = request.issue_time});
  transcript.RunFor(96ms);
  transcript.Feed(kLead, request);
  Answer(0, 500);
  EXPECT_THAT(ListSentSizes(), ElementsAre(0));
}

// As on a saturated machine, where each frame waits a little longer than the one before.
TEST_F(SenderTranscriptTest, GrowingDelayOfGrantsDoesNotExtendThem) {
  RequestFrame request = MakeRequest();
  request.time_left = request.body->timeout = 10s;
  request.granted_size = 0;
  transcript.Feed(kLead, request);
  Answer(0, 100'000);
  const Time deadline = request.issue_time + request.time_left;
  uint64_t offset = 0;
  for (Duration delay = 1ms; delay < 250ms; delay += 5ms, offset += 1000) {
    transcript.RunFor(50ms);
    const Time issue_time = transcript.GetPeer(kLead).GetLocalTime() - delay;
    transcript.Feed(kLead, GrantFrame{.key = request.gather.GetKey(),
                                      .range = {offset, offset + 1000},
                                      .time_left = deadline - issue_time});
    EXPECT_EQ(transcript.ListFrames<DataFrame>(kLead).empty(), delay > 160ms) << delay / 1ms;
  }
}

TEST_F(SenderTranscriptTest, DelayedRequestDoesNotRunAnExpiredCallAgain) {
  RequestFrame request = MakeRequest();
  transcript.Feed(kLead, request);
  Answer(0, 100);
  transcript.RunFor(3s);
  request.is_retry = true;
  for (int retry = 0; retry < 3; ++retry) transcript.Feed(kLead, request);
  EXPECT_EQ(calls.size(), 1);
  transcript.Feed(kLead, MakeRequest(2));
  EXPECT_EQ(calls.size(), 2);
}

TEST_F(SenderTranscriptTest, FastClockTakesNoRunningGatherForExpired) {
  RequestFrame request = MakeRequest(1);
  request.time_left = request.body->timeout = 20s;
  transcript.Feed(kLead, request);
  Answer(0, 100);
  transcript.RunFor(20s);
  // The lead's clock has lost 1 s meanwhile. Its third gather overtakes the second, and expires.
  RequestFrame second = MakeRequest(2);
  RequestFrame third = MakeRequest(3);
  second.issue_time = third.issue_time = request.issue_time + 19s;
  third.time_left = third.body->timeout = 20ms;
  transcript.Feed(kLead, third);
  Answer(1, 100);
  transcript.RunFor(100ms);
  transcript.Feed(kLead, third);
  transcript.Feed(kLead, request);
  EXPECT_EQ(calls.size(), 2);
  transcript.Feed(kLead, second);
  EXPECT_EQ(calls.size(), 3);
}

class EvictingSenderTranscriptTest : public SenderTranscriptTest {
 protected:
  EvictingSenderTranscriptTest() : SenderTranscriptTest({.max_coflow_count = 1}) {}
};

TEST_F(EvictingSenderTranscriptTest, ExpiredCallDoesNotRunAgainAfterItsEviction) {
  RequestFrame request = MakeRequest();
  request.time_left = request.body->timeout = 20s;
  transcript.Feed(kLead, request);
  Answer(0, 100);
  transcript.RunFor(22s);
  // This request was delayed too, so it does not show that the first deadline has passed.
  RequestFrame other = MakeRequest(2);
  other.issue_time = request.issue_time + 19s;
  transcript.Feed(kLead, other);
  Answer(1, 100);
  transcript.Feed(kLead, GatherStatusFrame{other.gather, Status::kMissed, other.targets});
  request.is_retry = true;
  transcript.Feed(kLead, request);
  EXPECT_EQ(calls.size(), 2);
}

TEST_F(EvictingSenderTranscriptTest, FastClockTakesNoRunningGatherForExpired) {
  RequestFrame request = MakeRequest(1);
  request.time_left = request.body->timeout = 20s;
  transcript.Feed(kLead, request);
  Answer(0, 100);
  transcript.RunFor(20s);
  transcript.Feed(kLead, PingFrame{});
  // The lead's clock has lost 1 s meanwhile. Its third gather evicts the first, and expires.
  RequestFrame second = MakeRequest(2);
  RequestFrame third = MakeRequest(3);
  second.issue_time = third.issue_time = request.issue_time + 19s;
  third.time_left = third.body->timeout = 20ms;
  transcript.Feed(kLead, third);
  Answer(1, 100);
  transcript.RunFor(100ms);
  transcript.Feed(kLead, third);
  transcript.Feed(kLead, third);
  transcript.Feed(kLead, request);
  EXPECT_EQ(calls.size(), 2);
  transcript.Feed(kLead, second);
  EXPECT_EQ(calls.size(), 3);
}

TEST(ExpiredCallsTest, ContainsEveryAddedCall) {
  constexpr BootId kBootId = 1000;
  std::vector<uint64_t> sequences(200);
  std::iota(sequences.begin(), sequences.end(), 1);
  std::ranges::shuffle(sequences, std::mt19937_64(1));
  const auto get_rank = [](uint64_t sequence) {
    return static_cast<int64_t>(1000 - sequence + sequence % 3 * 2);
  };
  ExpiredCalls expired_calls;
  for (size_t count = 1; count <= sequences.size(); ++count) {
    CoflowSpec spec;
    spec.lead = 1;
    spec.lead_boot_id = kBootId;
    spec.rank = get_rank(sequences[count - 1]);
    expired_calls.Add(kBootId + sequences[count - 1], spec);
    for (const uint64_t sequence : std::span(sequences).first(count))
      ASSERT_TRUE(
          expired_calls.Contains({1, kBootId, sequence}, Time(Duration(get_rank(sequence)))));
  }
  EXPECT_FALSE(expired_calls.Contains({1, kBootId, 201}, Time()));
  EXPECT_FALSE(expired_calls.Contains({1, kBootId + 1, 1}, Time()));
}

TEST_F(EvictingSenderTranscriptTest, DelayedGrantForAnEarlierRunIsNoRoundTrip) {
  RequestFrame request = MakeRequest();
  request.granted_size = 5000;
  transcript.Feed(kLead, request);
  Answer(0, 5000);
  // Another call evicts it before a retry and a grant arrive, both 250 ms after their issue.
  RequestFrame other_request = MakeRequest(2);
  other_request.time_left = other_request.body->timeout = 10s;
  transcript.Feed(kLead, other_request);
  Answer(1, 100);
  transcript.RunFor(950ms);
  request.granted_size = 0;
  transcript.Feed(kLead, PingFrame{});
  request.is_retry = true;
  request.issue_time += 700ms;
  request.time_left -= 700ms;
  transcript.Feed(kLead, request);
  Answer(2, 5000);
  transcript.Feed(kLead, GrantFrame{.key = request.gather.GetKey(),
                                    .range = {0, 5000},
                                    .time_left = request.time_left});
  EXPECT_THAT(transcript.ListFrames<DataFrame>(kLead), IsEmpty());
}

TEST_F(SenderTranscriptTest, GrantsOfALeadWithASlowClockAreUsedAfterOneRoundTrip) {
  RequestFrame request = MakeRequest();
  request.time_left = request.body->timeout = 10s;
  request.granted_size = 0;
  transcript.Feed(kLead, request);
  Answer(0, 1000);
  request.is_retry = true;
  for (int retry = 0; retry < 20; ++retry) {
    transcript.RunFor(50ms);
    request.issue_time += 43ms;
    request.time_left -= 43ms;
    transcript.Feed(kLead, request);
  }
  const GrantFrame grant{
      .key = request.gather.GetKey(), .range = {0, 1000}, .time_left = request.time_left};
  transcript.Feed(kLead, grant);
  const PingFrame ping = transcript.ListFrames<PingFrame>(kLead).at(0);
  transcript.Feed(
      kLead,
      PongFrame{.nonce = ping.nonce, .ping_time = ping.sent_time, .sent_time = request.issue_time});
  transcript.Feed(kLead, grant);
  EXPECT_THAT(transcript.ListOutput(), ElementsAre("DataFrame to 1"));
}

TEST_F(SenderTranscriptTest, GrantIssuedAfterTheDeadlineIsIgnored) {
  RequestFrame request = MakeRequest();
  request.granted_size = 0;
  transcript.Feed(kLead, request);
  Answer(0, 500);
  transcript.Feed(
      kLead, GrantFrame{.key = request.gather.GetKey(), .range = {0, 500}, .time_left = -60ms});
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());
}

TEST_F(SenderTranscriptTest, DemotionOutranksARequestThatArrivesAfterIt) {
  const RequestFrame request = MakeRequest();
  transcript.Feed(kLead, GatherStatusFrame{request.gather, Status::kDemoted, request.targets});
  transcript.Feed(2, request);
  Answer(0, 500);
  ASSERT_THAT(ListSentSizes(), ElementsAre(500));
  EXPECT_EQ(transcript.GetDatagrams().front().queue, kDemotedQueue);
}

TEST_F(SenderTranscriptTest, RelayedRequestOfAnotherIncarnationIsDropped) {
  RequestFrame request = MakeRequest();
  ++request.gather.lead_boot_id;
  transcript.Feed(2, request);
  EXPECT_THAT(calls, IsEmpty());
}

// The node leads a gather of one shard, whose replicas are hosts 1 and 2.
class LeadTranscriptTest : public testing::Test {
 protected:
  void SetUp() override {
    SimulatedHost& host = transcript.GetHost();
    host.Submit(GatherRequest{.service = kTestService,
                              .deadline = host.GetLocalTime() + 500ms,
                              .timeout = 500ms,
                              .shards = {{1, 2}},
                              .requests = {MakeTestPayload(0, 10)}},
                [this](const NodeReply& reply) {
                  std::ranges::copy(std::get<GatherProgress>(reply).results,
                                    std::back_inserter(results));
                });
    transcript.RunFor(100us);
    ASSERT_THAT(transcript.ListOutput(), ElementsAre("RequestFrame to 1"));
    key = transcript.ListFrames<RequestFrame>(1).front().gather.GetKey();
  }
  [[nodiscard]] ReplyFrame MakeReply(std::string_view text) const {
    return {.key = key,
            .size = text.size(),
            .checksum = ComputeChecksum(AsBytes(text)),
            .payload = AsBytes(text)};
  }

  std::vector<ShardResult> results;
  Transcript transcript{{.host_count = 5, .store_kind = StoreKind::kNone}};
  CoflowKey key = 0;
};

TEST_F(LeadTranscriptTest, IgnoresAHostThatItDidNotAsk) {
  transcript.Feed(2, MakeReply("unrequested"));
  transcript.Feed(3, MakeReply("unrequested"));
  EXPECT_THAT(results, IsEmpty());
  transcript.Feed(1, MakeReply("requested"));
  EXPECT_EQ(results.size(), 1);
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());
}

TEST_F(LeadTranscriptTest, CorruptRepliesFailOverAndAreNeverDelivered) {
  ReplyFrame corrupt = MakeReply("reply");
  ++corrupt.checksum;
  transcript.Feed(1, corrupt);
  EXPECT_THAT(transcript.ListOutput(), ElementsAre("RequestFrame to 2"));

  corrupt.payload = AsBytes("re");
  transcript.Feed(2, corrupt);
  transcript.Feed(2, DataFrame{.key = key, .offset = 2, .payload = AsBytes("ply")});
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results.front().result.error().code, ErrorCode::kDataLoss);
}

TEST_F(LeadTranscriptTest, ReplyThatMixesAHedgeAndAFailoverIsRequestedAgain) {
  for (int step = 0; transcript.GetHost().GetMetrics().requests_hedged == 0; ++step) {
    ASSERT_LT(step, 40'000);
    transcript.RunFor(10us);
  }
  transcript.Feed(1, CallProgressFrame{key, 0, CallProgress::kFailed, ErrorCode::kUnavailable});
  ReplyFrame first_run = MakeReply("first");
  first_run.payload = AsBytes("fi");
  transcript.Feed(2, first_run);
  transcript.Feed(2, DataFrame{.key = key, .offset = 2, .payload = AsBytes("her")});
  transcript.Feed(2, MakeReply("other"));
  ASSERT_EQ(results.size(), 1);
  EXPECT_TRUE(results.front().result);
}

TEST_F(LeadTranscriptTest, RepliesOfManyRunsAreNoDataLoss) {
  transcript.Feed(1, CallProgressFrame{key, 0, CallProgress::kUnknown});
  for (const char* text : {"run 1", "run 2", "run 3", "run 4", "run 5"}) {
    ReplyFrame run = MakeReply(text);
    run.payload = AsBytes("ru");
    transcript.Feed(1, run);
    transcript.Feed(1, DataFrame{.key = key, .offset = 2, .payload = AsBytes("her")});
  }
  EXPECT_EQ(transcript.GetHost().GetMetrics().checksum_failures, 0);
  transcript.Feed(1, MakeReply("other"));
  ASSERT_EQ(results.size(), 1);
  EXPECT_TRUE(results.front().result);
}

TEST_F(LeadTranscriptTest, ReplyThatMixesTwoRunsIsRequestedAgain) {
  transcript.Feed(1, CallProgressFrame{key, 0, CallProgress::kUnknown});
  ReplyFrame first_run = MakeReply("first");
  first_run.payload = AsBytes("fi");
  transcript.Feed(1, first_run);
  transcript.Feed(1, DataFrame{.key = key, .offset = 2, .payload = AsBytes("her")});
  EXPECT_THAT(transcript.ListOutput(), ElementsAre("RequestFrame to 1"));
  transcript.Feed(1, MakeReply("other"));
  ASSERT_EQ(results.size(), 1);
  EXPECT_TRUE(results.front().result);
}

TEST_F(LeadTranscriptTest, ProposalDemotesOnceAndLaterGrantsSaySo) {
  transcript.Feed(1, GatherProposalFrame{key, {.host = 1, .side = PortSide::kEgress}});
  EXPECT_THAT(transcript.ListOutput(), ElementsAre("GatherStatusFrame to 1"));
  transcript.Feed(1, GatherProposalFrame{key, {.host = 1, .side = PortSide::kEgress}});
  EXPECT_THAT(transcript.ListOutput(), IsEmpty());
  transcript.Feed(1, ReplyFrame{.key = key, .size = 2000, .ungranted_size = 2000});
  EXPECT_EQ(transcript.ListFrames<GrantFrame>(1).at(0).status, Status::kDemoted);
}

}  // namespace
}  // namespace coflow
