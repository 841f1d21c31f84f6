#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

class RecomputableTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  Coflow LaunchShuffle() {
    return Launch(
        0, {.timeout = 60s, .flows = {{0, 4, 1}, {1, 4, 4}, {2, 5, 1}}, .recomputable = true},
        GetParam());
  }
};

TEST_P(RecomputableTest, CompletesWithoutSyncsCopiesOrFacts) {
  Start({.host_count = 8, .disk = {.sync_latency = 20s}});
  const Coflow coflow = LaunchShuffle();
  ExpectOnTime(coflow);
  EXPECT_THAT(ReadVerified(coflow, 4, GetParam()), ElementsAre(0, 1));
  const NodeMetrics metrics = cluster->SumMetrics();
  EXPECT_EQ(metrics.held_copies + metrics.own_facts + metrics.witness_facts, 0);
  EXPECT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
  EXPECT_LT(cluster->GetTime(), Time(10s));
}

TEST_P(RecomputableTest, ReadFailsAfterARestartOfTheReceiver) {
  const Coflow coflow = LaunchShuffle();
  ExpectOnTime(coflow);
  cluster->RunFor(5s);
  Restart(4);
  EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
  EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0);
  EXPECT_THAT(ReadVerified(coflow, 5, GetParam()), ElementsAre(2));
}

TEST_P(RecomputableTest, RunningCoflowSurvivesARestartOfAReceiver) {
  GetHost(5).Pause();
  const Coflow coflow = LaunchShuffle();
  cluster->RunFor(3s);
  Restart(4);
  cluster->RunFor(10ms);  // Host 5 has its whole flow in its socket, and would report at once.
  GetHost(5).Resume();
  ExpectOnTime(coflow);
  EXPECT_THAT(ReadVerified(coflow, 4, GetParam()), ElementsAre(0, 1));
}

// The lead may complete the coflow before it learns of the restart.
TEST_P(RecomputableTest, RestartOfAReceiverJustBeforeTheLastReportLosesAllOrNoFlows) {
  GetHost(5).Pause();
  const Coflow coflow = LaunchShuffle();
  cluster->RunFor(3s);
  Restart(4);
  GetHost(5).Resume();
  EXPECT_THAT(GetStatuses(coflow.watch), testing::Contains(Status::kComplete));
  if (const auto error = GetError(GetHost(4).Submit(ReadRequest{coflow.spec}))) {
    EXPECT_EQ(error, ErrorCode::kDataLoss);
    EXPECT_NE(GetError(coflow.sends[0]), std::nullopt);
  } else {
    EXPECT_THAT(ReadVerified(coflow, 4, GetParam()), ElementsAre(0, 1));
  }
  EXPECT_THAT(ReadVerified(coflow, 5, GetParam()), ElementsAre(2));
}

TEST_P(RecomputableTest, StatusIsUnknownAfterARestartOfTheLead) {
  GetHost(5).Pause();
  const Coflow coflow = LaunchShuffle();
  cluster->RunFor(1s);
  Restart(0);
  GetHost(5).Resume();
  EXPECT_EQ(GetError(coflow.watch), ErrorCode::kOutcomeUnknown);
  for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
}

// Bytes that no sync waits for must not make the port take its disk for a slow one.
TEST_P(RecomputableTest, SustainedLoadIsOnTime) {
  Start({.host_count = 8, .fabric = {.link_mbps = 1000}});
  std::vector<Coflow> coflows;
  for (uint64_t index = 0; index < 60; ++index) {
    coflows.push_back(Launch(
        0, {.timeout = 200ms, .flows = MakeFanIn(0, 1, 6), .recomputable = true}, GetParam() / 6));
    cluster->RunFor(50ms);
  }
  for (const Coflow& coflow : coflows) ExpectOnTime(coflow);
}

INSTANTIATE_TEST_SUITE_P(LogAndBlob, RecomputableTest, testing::Values(30'000, 3'000'000));

}  // namespace
}  // namespace coflow
