// The promises while hosts drain, tables fill, daemons pause and clocks are slewed.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

class OperatingConditionTest : public ScenarioTest {
 protected:
  // When the watcher got its first update that satisfies `predicate`, or kNever.
  Time FindUpdateTime(const Log& log, const std::function<bool(const StatusUpdate&)>& predicate) {
    for (size_t index = 0; index < Finish(log).replies.size(); ++index) {
      const auto* update = std::get_if<StatusUpdate>(&log->replies[index]);
      if (update != nullptr && predicate(*update)) return log->times[index];
    }
    return kNever;
  }
  Time FindNoticeTime(const Log& log) {
    return FindUpdateTime(log, [](const StatusUpdate& update) {
      return update.at_risk || update.status >= Status::kDemoted;
    });
  }
};

TEST_F(OperatingConditionTest, RunningCoflowCompletesWhileEveryHostDrains) {
  Coflow coflow = Create(1, {.timeout = 5s, .flows = {{0, 0, 0}, {1, 2, 2}, {2, 0, 3}}});
  Open(coflow);
  cluster->RunFor(50ms);
  for (HostId host = 0; host < 8; ++host) GetHost(host).GetNode().SetDraining(true);
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 2 << 20);
  ExpectOnTime(coflow);
}

TEST_F(OperatingConditionTest, RepeatedSendWithinOneHostStoresNothingMore) {
  Coflow coflow = Launch(1, {.timeout = 500ms, .flows = {{0, 0, 0}}}, 100'000);
  ExpectOnTime(coflow);
  const NodeMetrics expected = cluster->SumMetrics();
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 100'000)), std::nullopt);
  }
  EXPECT_EQ(cluster->SumMetrics().stored_bytes, expected.stored_bytes);
  EXPECT_LE(cluster->SumMetrics().copy_memory_bytes, expected.copy_memory_bytes);
}

TEST_F(OperatingConditionTest, ReleasedShufflesDoNotFillTheTables) {
  Start({.host_count = 4, .node = {.max_coflow_count = 8}});
  for (int count = 0; count < 40; ++count) {
    const Coflow coflow = Launch(count % 4, {.timeout = 1h, .flows = {{0, 1, 2}}}, 100);
    ASSERT_THAT(GetStatuses(coflow.watch), testing::Contains(Status::kComplete)) << count;
    ASSERT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(500ms);
  }
}

TEST_F(OperatingConditionTest, PausedWatcherIsNotToldDemotedAfterTheDeadline) {
  Coflow coflow = Create(0, {.timeout = 200ms, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  const Log watch = GetHost(5).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(10ms);
  GetHost(5).Pause();
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 4 << 20);
  cluster->RunFor(195ms);
  GetHost(5).Resume();
  EXPECT_THAT(GetStatuses(coflow.watch), ElementsAre(Status::kDemoted, Status::kMissed));
  EXPECT_THAT(GetStatuses(watch), ElementsAre(Status::kMissed));
  EXPECT_LT(FindNoticeTime(watch), coflow.deadline);
}

TEST_F(OperatingConditionTest, SlewedClocksCauseNoLateNoticeAndNoEarlyStop) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Start({.host_count = 4, .seed = seed, .max_clock_skew = 0.083});
    Coflow coflow = Create(0, {.timeout = 100s, .flows = {{0, 1, 2}, {1, 1, 2}}});
    const Time deadline = GetHost(0).ConvertToSimulatedTime(Time(Duration(coflow.spec.rank)));
    Open(coflow);
    Send(coflow, coflow.flows[0], 100'000);
    const Log watch = GetHost(3).Submit(WatchRequest{coflow.spec});
    cluster->RunFor(1s);
    cluster->GetFabric().Partition({3});
    cluster->RunFor(deadline - cluster->GetTime() - 300ms);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], 100'000)), std::nullopt);
    EXPECT_LT(FindNoticeTime(watch), deadline);
  }
}

TEST_F(OperatingConditionTest, WatchersAreWarnedSoonAfterAReceiverIsCutOff) {
  Coflow coflow = Create(0, {.timeout = 300s, .flows = {{0, 1, 3}, {1, 2, 3}}});
  Open(coflow);
  const Log watch = GetHost(4).Submit(WatchRequest{coflow.spec});
  Send(coflow, coflow.flows[0], 50'000);
  cluster->RunFor(20s);
  cluster->GetFabric().Partition({2});
  const Time partition_time = cluster->GetTime();
  Send(coflow, coflow.flows[1], 50'000);
  EXPECT_LT(FindNoticeTime(coflow.watch), partition_time + 10s);
  EXPECT_LT(FindNoticeTime(watch), partition_time + 10s);
  // A job that allowed minutes for the shuffle can take a while to collect its partial results.
  cluster->RunFor(45s);
  EXPECT_THAT(ReadVerified(coflow, 1, 50'000), ElementsAre(0));
}

}  // namespace
}  // namespace coflow
