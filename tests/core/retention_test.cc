#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RetentionTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kSize = 30'000;

  std::vector<CoflowId> FindCoflows(HostId host, const CoflowFilter& filter) {
    const Log log = GetHost(host).Submit(ListRequest{filter});
    std::vector<CoflowId> ids;
    for (const CoflowReport& report : Finish(log).GetLast<ReportList>()->reports) {
      ids.push_back(report.spec.id);
    }
    return ids;
  }
};

TEST_F(RetentionTest, MovedFlowsCompleteWithoutResendingTheOthers) {
  GetHost(5).Kill();
  Coflow coflow = Launch(0, {.timeout = 60s, .flows = {{0, 4, 1}, {1, 5, 1}}}, kSize);
  cluster->RunFor(5s);
  EXPECT_EQ(coflow.watch->GetLast<StatusUpdate>()->unreachable_host, 5);
  // Host 4 can have been drawn as the partner that mirrors the flow for host 5.
  const uint64_t mirrored_count = GetHost(4).GetMetrics().held_copies;
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 5, 7})), std::nullopt);
  Restart(0);
  EXPECT_EQ(GetError(Send(coflow, {1, 7, 1}, kSize)), std::nullopt);
  EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kComplete);
  EXPECT_THAT(ReadVerified(coflow, 4, kSize), ElementsAre(0));
  EXPECT_THAT(ReadVerified(coflow, 7, kSize), ElementsAre(1));
  EXPECT_EQ(GetHost(4).GetMetrics().flows_verified, 1 + mirrored_count);
}

TEST_F(RetentionTest, OnlyARunningBulkCoflowCanMoveFlows) {
  const Coflow brief = Launch(0, {.timeout = 100ms, .flows = {{0, 4, 1}}}, kSize);
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{brief.spec, 4, 5})),
            ErrorCode::kInvalidArgument);
  const Coflow bulk = Launch(0, {.timeout = 60s, .flows = {{0, 4, 1}}}, kSize);
  ExpectOnTime(bulk);
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{bulk.spec, 4, 5})), ErrorCode::kConflict);
}

TEST_F(RetentionTest, RetentionOfTheJobFreesBothCopiesAcrossARestart) {
  const Coflow coflow =
      Launch(0, {.timeout = 100ms, .flows = {{0, 4, 1}}, .retention = 100s}, kSize);
  cluster->RunFor(90s);
  Restart(4);
  EXPECT_THAT(ReadVerified(coflow, 4, kSize), ElementsAre(0));
  cluster->RunFor(15s);
  EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
  const NodeMetrics metrics = cluster->SumMetrics();
  EXPECT_EQ(metrics.stored_bytes + metrics.held_copies, 0);
}

TEST_F(RetentionTest, CoflowsAreListedByOwnerAndAge) {
  const Coflow old = Launch(0, {.timeout = 100ms, .flows = {{0, 4, 1}}}, kSize);
  cluster->RunFor(100s);
  ExpectOnTime(Launch(0, {.timeout = 100ms, .flows = {{0, 4, 1}}}, kSize));
  EXPECT_THAT(FindCoflows(4, {.owner_uid = old.spec.owner_uid, .min_age = 50s}),
              ElementsAre(old.spec.id));
  EXPECT_THAT(FindCoflows(4, {.owner_uid = old.spec.owner_uid + 1}), IsEmpty());
}

TEST_F(RetentionTest, OneUserCannotFillTheStorageQuota) {
  Start({.host_count = 8, .node = {.storage_quota_bytes = 10 * kSize, .user_quota_share = 0.1}});
  ExpectOnTime(Launch(0, {.timeout = 100ms, .flows = {{0, 4, 1}}}, kSize));
  const Coflow refused = Launch(0, {.timeout = 100ms, .flows = {{0, 4, 1}}}, kSize);
  EXPECT_EQ(Finish(refused.watch).GetLast<StatusUpdate>()->miss_reason, MissReason::kRefused);
}

TEST_F(RetentionTest, BurstOfBulkOpensDoesNotDelayAShortCoflow) {
  constexpr size_t kBulkCount = 20'000;
  cluster->RunFor(1s);
  for (size_t index = 0; index < kBulkCount; ++index) {
    Coflow bulk = Create(0, {.timeout = 600s, .flows = {{0, 0, 1}}});
    Open(bulk);
  }
  cluster->RunFor(10ms);
  ExpectOnTime(Launch(0, {.timeout = 100ms, .flows = {{0, 0, 1}}}, kSize));
  cluster->RunFor(20s);
  EXPECT_EQ(GetHost(0).GetMetrics().running_lead_coflows, kBulkCount);
}

TEST_F(RetentionTest, ReadOfAMissedCoflowNamesEveryMissingFlowOrFails) {
  Coflow coflow = Create(0, {.timeout = 100ms, .flows = MakeFanIn(4, 1, 2)});
  Open(coflow);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kSize)), ErrorCode::kMissed);
  cluster->RunFor(2s);
  Restart(4);
  const Log read = GetHost(4).Submit(ReadRequest{coflow.spec});
  ASSERT_EQ(GetError(read), std::nullopt);
  EXPECT_THAT(read->GetLast<FlowData>()->missing_flows, ElementsAre(1));
  Restart(4, /*wipe_disk=*/true);
  EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kMissed);
}

TEST_F(RetentionTest, FlowsOfAnAbsentReceiverSurviveTheLossOfEveryOtherDiskInTurn) {
  Start({.host_count = 5});
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = {{0, 2, 1}}}, kSize);
  ExpectOnTime(coflow);
  cluster->RunFor(5s);
  GetHost(2).Kill();
  for (const HostId host : {1, 3, 4, 0, 1, 3, 2}) {
    cluster->RunFor(36s);
    Restart(host, /*wipe_disk=*/true);
  }
  EXPECT_THAT(ReadVerified(coflow, 2, kSize), ElementsAre(0));
}

TEST_F(RetentionTest, SmallClustersSurviveTheLossOfEachDisk) {
  for (const HostId host_count : {2, 3}) {
    Start({.host_count = host_count});
    const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 0, 2)}, kSize);
    ExpectOnTime(coflow);
    for (HostId host = 0; host < host_count; ++host) {
      cluster->RunFor(5s);
      Restart(host, /*wipe_disk=*/true);
      EXPECT_THAT(ReadVerified(coflow, 0, kSize), ElementsAre(0, 1));
    }
  }
}

TEST_F(RetentionTest, RecoveryLetsARestartedHostCatchUpWithoutALostOne) {
  Start({.host_count = 3});
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = {{0, 0, 2}}}, kSize);
  ExpectOnTime(coflow);
  GetHost(2).Kill();
  Restart(0);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_THAT(ReadVerified(coflow, 0, kSize), ElementsAre(0));
}

TEST_F(RetentionTest, EmptyDiskIsNotTrustedWhileTheOnlyWitnessIsDown) {
  Start({.host_count = 2});
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = {{0, 0, 0}}}, kSize);
  ExpectOnTime(coflow);
  GetHost(1).Kill();
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(100s);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
  ASSERT_TRUE(GetHost(1).Start());
  EXPECT_THAT(ReadVerified(coflow, 0, kSize), ElementsAre(0));
}

}  // namespace
}  // namespace coflow
