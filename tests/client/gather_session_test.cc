#include <gmock/gmock.h>

#include <random>
#include <set>

#include "client/session.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

class GatherSessionTest : public testing::Test, private SessionTransport {
 protected:
  static constexpr Time kStartTime = Time(100s);
  static constexpr Time kDeadline = kStartTime + 100ms;
  static constexpr uint32_t kShardCount = 4;

  GatherSessionTest() { session_.HandleConnect(now_); }

  uint64_t Submit(ClientRequest request) {
    return session_.Submit(now_, std::move(request), [this](NodeReply reply) {
      replies_.emplace_back(now_, std::move(reply));
    });
  }
  uint64_t StartGather(uint32_t min_reply_count = 0) {
    return Submit(GatherRequest{.deadline = kDeadline,
                                .timeout = kDeadline - kStartTime,
                                .min_reply_count = min_reply_count,
                                .shards = std::vector<ReplicaList>(kShardCount, {1})});
  }
  // Runs each timer punctually.
  void AdvanceTo(Time time) {
    for (session_.RunHandlers(); session_.GetNextTimeout() <= time; session_.RunHandlers()) {
      now_ = session_.GetNextTimeout();
      session_.Poll(now_);
    }
    now_ = time;
  }

  Time now_ = kStartTime;
  ClientSession session_{{}, *this};
  std::vector<ClientRequest> sent_;
  std::vector<std::pair<Time, NodeReply>> replies_;

 private:
  void SendRequest(uint64_t /*request_id*/, const ClientRequest& request) override {
    sent_.push_back(request);
  }
};

TEST_F(GatherSessionTest, RepeatedGatherDoesNotCountTheReplyOfAFailedShard) {
  const uint64_t request_id = StartGather(/*min_reply_count=*/1);
  GatherProgress progress{.results = std::vector<ShardResult>(1)};
  GatherProgress failure = progress;
  failure.results[0].result = tl::unexpected(Error{});
  session_.HandleReply(now_, request_id, failure);
  session_.HandleReply(now_, kRestartNoticeId, Done{});
  session_.HandleDisconnect(now_);
  session_.HandleConnect(now_);
  EXPECT_EQ(std::get<GatherRequest>(sent_.back()).min_reply_count, 2);
  progress.update = {.status = Status::kMissed, .miss_reason = MissReason::kEnoughReplies};
  session_.HandleReply(now_, request_id, progress);
  session_.RunHandlers();
  EXPECT_EQ(
      std::get<GatherProgress>(replies_.back().second).update.value_or(GatherUpdate{}).miss_reason,
      MissReason::kShardFailed);
}

TEST_F(GatherSessionTest, KeepsThePromisesWhateverTheNodeReports) {
  std::set<MissReason> seen_reasons;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    now_ = kStartTime;
    replies_.clear();
    const uint64_t request_id = StartGather(random() % (kShardCount + 1));
    while (now_ < kDeadline + 20ms) {
      AdvanceTo(now_ + random() % 20 * 1ms);
      GatherProgress progress{.results = std::vector<ShardResult>(random() % 3)};
      for (ShardResult& shard : progress.results) {
        shard.shard_index = random() % (kShardCount + 1);
        if (random() % 10 == 0) shard.result = tl::unexpected(Error{});
      }
      if (random() % 8 == 0) {
        progress.update = {.status = static_cast<Status>(random() % 5),
                           .miss_reason = MissReason::kRefused};
      }
      session_.HandleReply(now_, request_id, std::move(progress));
      if (random() % 50 == 0) session_.Stop(now_, request_id);
      if (random() % 50 == 0) session_.HandleDisconnect(now_);
      session_.HandleConnect(now_);
    }

    std::set<uint32_t> delivered;
    std::set<uint32_t> absent{0, 1, 2, 3};
    GatherUpdate last;
    Time notice_time = kNever;
    for (const auto& [time, reply] : replies_) {
      ASSERT_FALSE(IsTerminal(last.status));
      const auto& [results, update, report_time, versions, forbids_repetition] =
          std::get<GatherProgress>(reply);
      for (const ShardResult& shard : results) {
        ASSERT_TRUE(delivered.insert(shard.shard_index).second);
        if (shard.result) absent.erase(shard.shard_index);
      }
      if (!update) continue;
      ASSERT_TRUE(last.status == Status::kPending || IsTerminal(update->status) ||
                  (update->status == last.status && update->at_risk && !last.at_risk));
      ASSERT_TRUE(time < kDeadline || update->status == Status::kMissed);
      if (update->at_risk || update->status >= Status::kDemoted)
        notice_time = std::min(notice_time, time);
      last = *update;
    }
    ASSERT_TRUE(IsTerminal(last.status));
    ASSERT_LT(notice_time, kDeadline);
    ASSERT_LE(replies_.back().first, kDeadline);
    ASSERT_THAT(last.absent_shards, testing::ElementsAreArray(absent));
    ASSERT_EQ(last.reply_count, kShardCount - absent.size());
    ASSERT_EQ(last.status == Status::kComplete, absent.empty());
    ASSERT_EQ(session_.GetRequestCount(), 0);
    seen_reasons.insert(last.miss_reason);
  }
  EXPECT_EQ(seen_reasons.size(), 7);
}

TEST_F(GatherSessionTest, AGatherIsNeverRepeatedAndACancellationReachesTheNode) {
  session_.Stop(now_, StartGather());
  EXPECT_TRUE(std::holds_alternative<StopRequest>(sent_.at(1)));
  StartGather();
  session_.HandleDisconnect(now_);
  StartGather();
  session_.HandleConnect(now_);
  EXPECT_EQ(sent_.size(), 3);
  EXPECT_EQ(session_.GetRequestCount(), 0);
}

TEST_F(GatherSessionTest, RenewsAServiceAfterAnyOutageUntilTheNodeAccepts) {
  const uint64_t request_id = Submit(ServeRequest{"search"});
  session_.HandleReply(now_, request_id, Done{});
  session_.HandleDisconnect(now_);
  AdvanceTo(now_ + 1h);
  session_.HandleConnect(now_);
  session_.HandleReply(now_, request_id, Error{ErrorCode::kConflict});
  AdvanceTo(now_ + 1s);
  session_.HandleReply(now_, request_id, Done{});
  session_.HandleReply(now_, request_id, ServiceCall{.call_id = 5});
  AdvanceTo(now_ + 1h);
  EXPECT_EQ(sent_.size(), 3);
  ASSERT_EQ(replies_.size(), 3);
  EXPECT_EQ(std::get<CallCancelled>(replies_[1].second).call_id, kAllCalls);
  EXPECT_EQ(std::get<ServiceCall>(replies_[2].second).call_id, 5);
}

TEST_F(GatherSessionTest, ADaemonWithoutShardIdsGetsNoRequestThatNeedsThem) {
  const auto submit_all = [this] {
    Submit(ServeRequest{"search", {.shard_ids = {1}}});
    Submit(ServiceUpdateRequest{});
    Submit(GatherRequest{.deadline = kDeadline, .timeout = 100ms, .shard_ids = {1}});
  };
  session_.HandleReply(now_, kRestartNoticeId, Done{});
  session_.HandleDisconnect(now_);
  submit_all();
  session_.SetShardIdSupport(false);
  session_.HandleConnect(now_);
  submit_all();
  StartGather();
  AdvanceTo(now_ + 1ms);
  EXPECT_EQ(sent_.size(), 1);
  ASSERT_EQ(replies_.size(), 6);
  for (const auto& [time, reply] : replies_) {
    EXPECT_EQ(std::get<Error>(reply).code, ErrorCode::kInvalidArgument);
    EXPECT_NE(std::get<Error>(reply).message.find("0.7.0"), std::string::npos);
  }
}

TEST_F(GatherSessionTest, AFirstRegistrationFailsAfterTheReconnectTimeout) {
  Submit(ServeRequest{"search"});
  session_.HandleDisconnect(now_);
  AdvanceTo(now_ + 1h);
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_[0].first, kStartTime + SessionOptions().reconnect_timeout);
  EXPECT_EQ(std::get<Error>(replies_[0].second).code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace coflow
