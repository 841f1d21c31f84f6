// The test's thread acts as the I/O thread.
#include "client/standby_notifier.h"

#include <gmock/gmock.h>

#include <future>
#include <sstream>

#include "client/event_loop.h"
#include "coflow/client.h"
#include "ipc/test_data.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class StandbyNotifierTest : public testing::Test {
 protected:
  ReplyHandler StartWatch(Duration timeout, std::optional<Time> deadline) {
    ReplyHandler handler = [this](const NodeReply& reply) {
      const auto& update = std::get<StatusUpdate>(reply);
      updates_.push_back(std::string(GetName(update.status)) + (update.at_risk ? "!" : ""));
      ++update_count_;
    };
    notifier_.StartTimer(
        notifier_.WrapHandler(Clock::now(), timeout, deadline, NoticeMode::kSerialized, handler));
    return handler;
  }
  void Deliver(const ReplyHandler& handler, const StatusUpdate& update) { handler(update); }
  bool WaitForUpdates(size_t count) {
    return WaitUntil([&] { return update_count_ >= count; });
  }

  std::vector<std::string> updates_;
  std::atomic<size_t> update_count_ = 0;
  const std::shared_ptr<EventLoop> event_loop_ = CreateEventLoop().value();
  StandbyNotifier& notifier_ = event_loop_->GetDispatcher()->GetNotifier();
  const StandbyNotifier::HandlerScope scope_{notifier_, this};
};

TEST_F(StandbyNotifierTest, RaisesAtRiskOnceWithoutTheIoThread) {
  const ReplyHandler handler = StartWatch(20ms, Clock::now() + 20ms);
  ASSERT_TRUE(WaitForUpdates(1));
  Deliver(handler, {.at_risk = true});
  Deliver(handler, {.status = Status::kAdmitted, .at_risk = true});
  Deliver(handler, {.status = Status::kComplete});
  EXPECT_THAT(updates_, ElementsAre("pending!", "admitted!", "complete"));
}

TEST_F(StandbyNotifierTest, AThreadThatANoticeStartsMayUseEveryCpu) {
  const auto count_cpus = [] {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof cpus, &cpus);
    return CPU_COUNT(&cpus);
  };
  for (int round = 0; round < 4; ++round) {
    std::atomic<int> cpu_count = 0;
    ReplyHandler handler = [&](const NodeReply& /*reply*/) {
      cpu_count = std::async(std::launch::async, count_cpus).get();
    };
    notifier_.StartTimer(notifier_.WrapHandler(Clock::now(), 20ms, Clock::now() + 20ms,
                                               NoticeMode::kSerialized, handler));
    ASSERT_TRUE(WaitUntil([&] { return cpu_count != 0; }));
    EXPECT_EQ(cpu_count, count_cpus());
  }
}

// K1562. The node reports a gather's version only once.
TEST_F(StandbyNotifierTest, DeliversAVersionThatComesWithoutResults) {
  std::string version;
  ReplyHandler handler = [&](const NodeReply& reply) {
    if (const auto& versions = std::get<GatherProgress>(reply).versions)
      version = versions->tree_version.GetVersion();
  };
  notifier_.StartTimer(
      notifier_.WrapHandler(Clock::now(), 1h, Clock::now() + 1h, NoticeMode::kSerialized, handler));
  handler(GatherProgress{.update = GatherUpdate{.status = Status::kDemoted},
                         .versions = GatherVersions{"v1", TreeVersion("v1")}});
  EXPECT_EQ(version, "v1");
}

TEST_F(StandbyNotifierTest, DeliversNoDemotionAfterTheDeadline) {
  const Time deadline = Clock::now() - 1ms;
  const ReplyHandler handler = StartWatch(20ms, deadline);
  Deliver(handler, {.status = Status::kDemoted, .deadline = deadline});
  Deliver(handler, {.status = Status::kMissed, .deadline = deadline});
  EXPECT_THAT(updates_, testing::Not(testing::Contains(testing::StartsWith("demoted"))));
  EXPECT_EQ(updates_.front(), "pending!");
  EXPECT_EQ(updates_.back(), "missed");
}

TEST_F(StandbyNotifierTest, DeliversAnUnreachableHostAfterItsOwnNotice) {
  const ReplyHandler handler = StartWatch(20ms, Clock::now() + 20ms);
  ASSERT_TRUE(WaitForUpdates(1));
  Deliver(handler, {.at_risk = true, .unreachable_host = 2});
  EXPECT_THAT(updates_, ElementsAre("pending!", "pending!"));
}

TEST_F(StandbyNotifierTest, WaitsForARunningCallbackAndRepeatsTheLastStatus) {
  ReplyHandler handler;
  {
    const StandbyNotifier::CallbackLock lock;
    handler = StartWatch(1ms, Clock::now() + 1ms);
    std::this_thread::sleep_for(20ms);
    Deliver(handler, {.status = Status::kAdmitted});
    EXPECT_THAT(updates_, ElementsAre("admitted"));
  }
  ASSERT_TRUE(WaitForUpdates(2));
  EXPECT_THAT(updates_, ElementsAre("admitted", "admitted!"));
}

// The wait stands for a thread that loses its CPU in the library's part of a handler.
TEST_F(StandbyNotifierTest, WaitsForTheJobsCodeButNotForTheRestOfAHandler) {
  ReplyHandler watch;
  auto capture = std::shared_ptr<void>(nullptr, [&](void*) {
    watch = StartWatch(1ms, Clock::now() + 1ms);
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(update_count_, 0);
  });
  SerializeCallback<>(std::function([capture = std::move(capture)] {}))();
  ASSERT_TRUE(WaitForUpdates(1));
  watch = StartWatch(20ms, Clock::now() + 20ms);
  EXPECT_TRUE(WaitForUpdates(2));
}

// The I/O thread has begun a handler of another client when a notice destroys its own.
TEST_F(StandbyNotifierTest, ACallbackWaitsForASuspendedOneAndClosesItsClientFirst) {
  const int other_client = 0;
  std::atomic<bool> is_suspended = false;
  std::atomic<bool> is_closed = false;
  const auto close = [&] {
    const StandbyNotifier::HandlerScope scope(notifier_, &other_client);
    const StandbyNotifier::CallbackLock lock;
    updates_.emplace_back("closed");
    is_closed = true;
  };
  ReplyHandler handler = [&](const NodeReply& /*notice*/) {
    notifier_.SuspendCallback(&other_client, close, [&] {
      is_suspended = true;
      EXPECT_TRUE(WaitUntil([&] { return is_closed.load(); }));
    });
    updates_.emplace_back("resumed");
  };
  notifier_.StartTimer(
      notifier_.WrapHandler(Clock::now(), 1ms, Clock::now(), NoticeMode::kSerialized, handler));
  ASSERT_TRUE(WaitUntil([&] { return is_suspended.load(); }));
  const StandbyNotifier::CallbackLock lock;
  EXPECT_THAT(updates_, ElementsAre("closed", "resumed"));
}

TEST_F(StandbyNotifierTest, AConcurrentNoticeOverlapsTheResultsOfItsGatherButNotItsUpdates) {
  std::atomic<bool> is_in_results = false;
  std::atomic<bool> is_in_notice = false;
  bool has_update = false;
  StandbyNotifier::Timer timer;
  ReplyHandler handler = [&](const NodeReply& reply) {
    const auto* progress = std::get_if<GatherProgress>(&reply);
    if (progress == nullptr) {
      EXPECT_TRUE(is_in_results);
      is_in_notice = true;
      EXPECT_TRUE(WaitUntil([&] { return !is_in_results; }));
      std::this_thread::sleep_for(20ms);
      is_in_notice = false;
    } else if (progress->update) {
      EXPECT_FALSE(is_in_notice);
      has_update = true;
    } else {
      is_in_results = true;
      notifier_.StartTimer(timer);
      EXPECT_TRUE(WaitUntil([&] { return is_in_notice.load(); }));
      is_in_results = false;
    }
  };
  timer = notifier_.WrapHandler(Clock::now(), 1ms, Clock::now(), NoticeMode::kConcurrent, handler);
  GatherProgress progress{.update = GatherUpdate{.status = Status::kComplete}};
  progress.results.emplace_back();
  const StandbyNotifier::CallbackLock lock;
  handler(std::move(progress));
  EXPECT_TRUE(has_update);
}

TEST_F(StandbyNotifierTest, ADemotionOrALaterDeadlineCancelsTheTimer) {
  std::vector<ReplyHandler> handlers;
  {
    const StandbyNotifier::CallbackLock lock;
    Deliver(handlers.emplace_back(StartWatch(1ms, Clock::now() + 1ms)),
            {.status = Status::kDemoted});
    Deliver(handlers.emplace_back(StartWatch(1ms, std::nullopt)),
            {.status = Status::kAdmitted, .deadline = Clock::now() + 1h});
    handlers.push_back(StartWatch(100ms, std::nullopt));
  }
  ASSERT_TRUE(WaitForUpdates(3));
  const StandbyNotifier::CallbackLock lock;
  EXPECT_THAT(updates_, ElementsAre("demoted", "admitted", "pending!"));
}

TEST_F(StandbyNotifierTest, KeepsALiveTimerAmongManyFinishedOnes) {
  const ReplyHandler handler = StartWatch(300ms, Clock::now() + 300ms);
  for (int index = 0; index < 10'000; ++index) StartWatch(1h, Clock::now() + 1h);
  ASSERT_TRUE(WaitForUpdates(1));
  EXPECT_THAT(updates_, ElementsAre("pending!"));
}

TEST(LatenessEstimatorTest, DecaysWithTimeAndLimitsAPause) {
  LatenessEstimator estimator(5s);
  estimator.AddSample(Time(100s), 1h);
  EXPECT_EQ(estimator.GetLateness(), 50ms);
  estimator.AddSample(Time(105s), 1ms);
  EXPECT_EQ(estimator.GetLateness(), 25ms);
}

TEST(LatenessEstimatorTest, StealTimeImpliesALimitedLateness) {
  std::istringstream stat("cpu  40 0 20 700 30 1 1 8 5 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
  const CpuTicks ticks = ParseCpuTicks(stat);
  EXPECT_EQ(ticks.idle, 730);
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(EstimateStealLateness({}, ticks)),
            2500us);
  EXPECT_EQ(EstimateStealLateness(ticks, {.total = 900, .steal = 50}), 6ms);
  EXPECT_EQ(EstimateStealLateness(ticks, {.total = 900, .steal = 8}), 0ms);
  EXPECT_EQ(EstimateStealLateness(ticks, {}), 0ms);
}

TEST(RunQueueGuardTest, OnlyAWaitForACpuWidensTheGuardBeyondAQuarter) {
  const Time now(1h);
  StandbyNotifier notifier;
  const auto get_guard = [&] {
    return now + 100ms - ComputeNoticeTime(now, 100ms, now + 100ms, notifier.GetTimerLateness());
  };
  notifier.AddLoopSample(now, 20ms, [] { return Duration::zero(); });
  EXPECT_EQ(get_guard(), 25ms);
  notifier.AddLoopSample(now, 20ms, [] { return Duration(1s); });
  EXPECT_EQ(get_guard(), 40ms);
}

}  // namespace
}  // namespace coflow
