#include "harness/gather_replay.h"

#include <gmock/gmock.h>

#include "harness/conditions.h"
#include "harness/result.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Host 0 gathers from hosts 1 and 2, and the test plays the client library.
class GatherReplayTest : public testing::Test, public GatherClient {
 protected:
  explicit GatherReplayTest(bool has_early_notice = false) : has_early_notice_(has_early_notice) {
    trace_.AddCoflow(10ms, 50ms, 1, std::vector<TraceFlow>{{1000, 0, 1, 0}, {2000, 300, 2, 0}});
    trace_.Normalize();
    trace_.coflows[0].is_gather = true;
    ledger_.emplace(trace_);
    caller_.emplace(trace_, options_, 0, *this, *ledger_).Start(Time());
    now_ = Time(14ms);
    std::exchange(timer_, nullptr)();
  }

  Time GetTime() override { return now_; }
  void RunAt(Time /*time*/, std::function<void()> callback) override { timer_ = callback; }
  void Gather(GatherOptions& options, Bytes request, ResultCallback on_result,
              Callback<GatherUpdate> on_update) override {
    std::tie(gather_, request_, on_result_, on_update_) =
        std::tie(options, request, on_result, on_update);
    if (has_early_notice_) on_update_(GatherUpdate{.status = Status::kDemoted, .at_risk = true});
  }

  Bytes MakeReply(uint32_t shard_index) {
    return PlanReply(trace_, options_, gather_.shards[shard_index].back(), 0, shard_index, request_)
        .value()
        .content.GetChunk();
  }
  nlohmann::ordered_json CompleteGather() {
    on_update_(GatherUpdate{.status = Status::kComplete, .reply_count = 2});
    return BuildResult({}, trace_, ledger_->Finish(1s), {});
  }

  bool has_early_notice_;
  Trace trace_{.host_count = 8, .replica_count = 3};
  ReplayOptions options_;
  Time now_;
  std::function<void()> timer_;
  GatherOptions gather_;
  Bytes request_;
  ResultCallback on_result_;
  Callback<GatherUpdate> on_update_;
  std::optional<Ledger> ledger_;
  std::optional<GatherCaller> caller_;
};

TEST_F(GatherReplayTest, ListsReplicasAndShortensTheTimeoutOfALateStart) {
  EXPECT_EQ(gather_.shards, (std::vector<std::vector<HostId>>{{1, 4, 7}, {2, 5, 0}}));
  EXPECT_EQ(gather_.timeout, 46ms);
  EXPECT_EQ(request_.size(), 200);
}

TEST_F(GatherReplayTest, RightRepliesAreOnTime) {
  on_result_(1, MakeReply(1));
  on_result_(0, MakeReply(0));
  EXPECT_FALSE(caller_->IsIdle());
  const auto result = CompleteGather();
  EXPECT_TRUE(caller_->IsIdle());
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["on_time"], 1);
  EXPECT_EQ(result["on_time_by_read"], 1);
}

// The deadline is at 60 ms.
TEST_F(GatherReplayTest, LateCompleteAfterTimelyRepliesIsAViolation) {
  on_update_(GatherUpdate{.status = Status::kDemoted, .at_risk = true});
  now_ = Time(59ms);
  for (const uint32_t shard_index : {0, 1}) on_result_(shard_index, MakeReply(shard_index));
  now_ = Time(10min);  // No preemption of this test can explain it.
  const auto result = CompleteGather();
  EXPECT_EQ(result["violations_by_check"].value("P2/late-complete", 0), 1);
  EXPECT_EQ(result["on_time"], 0);
}

TEST_F(GatherReplayTest, PreemptionExemptsOnlyItsOwnLengthOfALateComplete) {
  for (const Duration preempted_time : {999us, 1001us}) {
    Ledger ledger(trace_);
    const auto convert_time = [](Duration time) { return static_cast<uint64_t>(time.count()); };
    ledger.Record({10ms, EventKind::kGather, 0, 0, convert_time(60ms)});
    ledger.Record({50ms, EventKind::kUpdate, 0, 0, 0, Status::kDemoted});
    ledger.Record(
        {61ms, EventKind::kStall, 0, 0, convert_time(preempted_time), {}, {}, kFinalFlag});
    ledger.Record(
        {61ms, EventKind::kUpdate, 0, 0, convert_time(59ms), Status::kComplete, {}, kFinalFlag});
    const auto result = BuildResult({}, trace_, ledger.Finish(1s), {});
    EXPECT_EQ(result["violations_by_check"].contains("P2/late-complete"), preempted_time < 1ms);
  }
}

TEST_F(GatherReplayTest, CompleteAfterALateReplyCallbackIsAViolation) {
  on_update_(GatherUpdate{.status = Status::kDemoted, .at_risk = true});
  on_result_(0, MakeReply(0));
  now_ = Time(61ms);
  on_result_(1, MakeReply(1));
  EXPECT_EQ(CompleteGather()["violations_by_check"]["P2/late-complete"], 1);
}

TEST_F(GatherReplayTest, LateCompleteWithoutAnEarlierNoticeIsAViolation) {
  for (const uint32_t shard_index : {0, 1}) on_result_(shard_index, MakeReply(shard_index));
  now_ = Time(61ms);
  EXPECT_EQ(CompleteGather()["violations_by_check"]["P2/late-notice"], 1);
}

TEST_F(GatherReplayTest, OneWrongByteIsAViolation) {
  const Bytes expected = MakeReply(1);
  std::vector<std::byte> reply(expected.begin(), expected.end());
  reply.back() ^= std::byte{1};
  on_result_(0, MakeReply(0));
  on_result_(1, Bytes(reply));
  const auto result = CompleteGather();
  EXPECT_GT(result["violations"], 0);
  EXPECT_EQ(result["on_time"], 0);
}

TEST_F(GatherReplayTest, SecondReplyOfAShardIsAViolation) {
  for (const uint32_t shard_index : {0, 1, 1}) on_result_(shard_index, MakeReply(shard_index));
  EXPECT_GT(CompleteGather()["violations"], 0);
}

TEST_F(GatherReplayTest, HandlerRefusesARequestThatWasNotSentToIt) {
  EXPECT_FALSE(PlanReply(trace_, options_, /*host=*/3, 0, 0, request_));
  EXPECT_FALSE(PlanReply(trace_, options_, 1, /*id=*/1, 0, request_));
  EXPECT_FALSE(PlanReply(trace_, options_, 1, 0, /*shard_index=*/2, request_));
  EXPECT_FALSE(PlanReply(trace_, options_, 1, 0, 0, MakeReply(0).first(request_.size())));
}

TEST_F(GatherReplayTest, HandlerAddsItsStallToItsTime) {
  options_.job.handler = {.time_ms = 10, .stall_share = 1, .stall_ms = 115};
  const ReplyPlan plan = PlanReply(trace_, options_, 2, 0, 1, request_).value();
  EXPECT_EQ(plan.handler_time, 125ms);
  EXPECT_EQ(plan.ready_time, 300us);
}

// A standby thread delivers the notice while the caller is descheduled in Gather.
class EarlyNoticeTest : public GatherReplayTest {
 protected:
  EarlyNoticeTest() : GatherReplayTest(/*has_early_notice=*/true) {}
};

TEST_F(EarlyNoticeTest, NoticeBeforeTheReturnOfGatherCounts) {
  now_ = Time(61ms);
  on_update_(GatherUpdate{
      .status = Status::kMissed, .miss_reason = MissReason::kDeadline, .absent_shards = {0, 1}});
  const auto result = BuildResult({}, trace_, ledger_->Finish(1s), {});
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["at_risk"], 1);
}

TEST(RunConditionsTest, ParsesTimedValuesAndRefusesBadOnes) {
  EXPECT_EQ(ParseTimedValue("kill", "7@1.5")->time, 1500ms);
  EXPECT_EQ(ParseTimedValue("kill", "7")->value, 7);
  for (const std::string text : {"", "@1", "7@", "7@-1", "7@nan", "7@1@2"}) {
    EXPECT_FALSE(ParseTimedValue("kill", text)) << text;
  }
  EXPECT_TRUE(ValidateConditions({.loss = 0.5, .path_rates = {{50}}, .killed_hosts = {{3}}}, 4));
  EXPECT_FALSE(ValidateConditions({.loss = NAN}, 4));
  EXPECT_FALSE(ValidateConditions({.path_rates = {{0}}}, 4));
  EXPECT_FALSE(ValidateConditions({.killed_hosts = {{4}}}, 4));
  EXPECT_FALSE(ValidateConditions({.killed_hosts = {{1, 1s}, {1, 2s}}}, 4));
}

}  // namespace
}  // namespace coflow
