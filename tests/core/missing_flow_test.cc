// A Read names a flow as missing only if it cannot have been delivered.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Host 0 leads and keeps its holding, so it remembers the miss. Flow 2 is never sent.
class MissingFlowTest : public ScenarioTest {
 protected:
  void SetUp() override {
    ScenarioTest::SetUp();
    coflow = Create(0, {.timeout = 2s, .flows = {{1, 1, 2}, {2, 0, 2}}});
    coflow.spec.retention = 1h;
  }
  void DeliverFlow() {
    Open(coflow);
    Send(coflow, coflow.flows[0], 100);
    ASSERT_THAT(ReadVerified(coflow, 1, 100), ElementsAre(1));
  }
  std::vector<FlowId> ReadMissingFlows(HostId host, std::vector<FlowId> flow_ids) {
    const Log read = GetHost(host).Submit(ReadRequest{coflow.spec, std::move(flow_ids)});
    const auto* data = Finish(read).GetLast<FlowData>();
    EXPECT_NE(data, nullptr);
    return data != nullptr ? data->missing_flows : std::vector<FlowId>();
  }
  void ReleaseAndForget() {
    ASSERT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(2 * NodeOptions().retry_period);
    ASSERT_THAT(GetStatuses(GetHost(1).Submit(StatusRequest{coflow.spec})),
                ElementsAre(Status::kMissed));
  }

  Coflow coflow;
};

TEST_F(MissingFlowTest, FlowWhoseReleaseIsForgottenIsNotMissing) {
  DeliverFlow();
  ReleaseAndForget();
  for (const bool allows_unknown_status : {false, true}) {
    EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}, allows_unknown_status})),
              ErrorCode::kOutcomeUnknown);
  }
  EXPECT_THAT(ReadMissingFlows(0, {2}), ElementsAre(2));
}

TEST_F(MissingFlowTest, OldDiskDoesNotMakeAReleasedFlowMissing) {
  DeliverFlow();
  cluster->RunFor(2s);
  const auto snapshot = GetHost(1).GetFileSystem().TakeSnapshot();
  ReleaseAndForget();
  GetHost(1).Kill();
  GetHost(1).RestoreDisk(snapshot, RestoreKind::kFiles);
  ASSERT_TRUE(GetHost(1).Start());
  cluster->RunFor(3s);
  EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}})), ErrorCode::kOutcomeUnknown);
}

// The miss is then much older than the deadline.
TEST_F(MissingFlowTest, ForgottenFlowOfACancelledCoflowIsNotMissing) {
  coflow = Create(0, {.timeout = 1h, .flows = coflow.flows});
  coflow.spec.retention = 1h;
  Open(coflow);
  Send(coflow, coflow.flows[0], 100);
  cluster->RunFor(1s);
  ASSERT_EQ(GetError(GetHost(0).Submit(CancelRequest{coflow.spec})), std::nullopt);
  ASSERT_THAT(ReadVerified(coflow, 1, 100), ElementsAre(1));
  ReleaseAndForget();
  EXPECT_THAT(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}})),
              testing::AnyOf(ErrorCode::kNotFound, ErrorCode::kOutcomeUnknown));
}

TEST_F(MissingFlowTest, DeliveredFlowIsReadableAfterACrash) {
  for (const Duration timeout : {300ms, 2000ms}) {
    coflow = Create(0, {.timeout = timeout, .flows = {{1, 1, 2}, {2, 1, 2}}, .retention = 1h});
    DeliverFlow();
    GetHost(1).LosePower();
    ASSERT_TRUE(GetHost(1).Start());
    cluster->RunFor(3s);
    EXPECT_THAT(ReadMissingFlows(1, {1, 2}), ElementsAre(2));
  }
}

TEST_F(MissingFlowTest, DeliveredFlowIsNotMissingOnAnEmptyDisk) {
  for (const Duration delay : {0s, 3s}) {
    coflow = Create(0, {.timeout = 300ms, .flows = {{1, 1, 2}, {2, 1, 2}}, .retention = 1h});
    DeliverFlow();
    cluster->RunFor(delay);
    Restart(1, /*wipe_disk=*/true);
    cluster->RunFor(3s);
    EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}})),
              ErrorCode::kOutcomeUnknown);
    EXPECT_THAT(ReadMissingFlows(1, {2}), ElementsAre(2));
  }
}

// K1953. Host 1 reads flow 1 while the lead is paused. Flow 2 is never sent.
class EarlyDeliveryTest : public MissingFlowTest {
 protected:
  void DeliverFlowWithoutStatus() {
    coflow = Create(0, {.timeout = 2s, .finish_late = true, .flows = {{1, 1, 2}, {2, 1, 2}}});
    coflow.spec.retention = 1h;
    Open(coflow);
    const Log send = Send(coflow, coflow.flows[0], 100);
    cluster->RunFor(1s);
    GetHost(0).Pause();
    ASSERT_THAT(ReadVerified(coflow, 1, 100, /*allow_unknown_status=*/true), ElementsAre(1));
    ASSERT_EQ(GetError(send), ErrorCode::kOutcomeUnknown);
    GetHost(0).Resume();
  }
  void CancelCoflow() {
    cluster->RunFor(4s);
    ASSERT_EQ(GetError(GetHost(0).Submit(CancelRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(1s);
  }
};

TEST_F(EarlyDeliveryTest, FlowIsNotMissingAfterADiskLossAndANewList) {
  for (const int loss_count : {1, 2}) {
    DeliverFlowWithoutStatus();
    for (int count = 0; count < loss_count; ++count) {
      Restart(1, /*wipe_disk=*/true);
      cluster->RunFor(4s);
    }
    CancelCoflow();
    for (int count = 0; count < 2; ++count) {
      EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}})),
                ErrorCode::kOutcomeUnknown);
      // A receiver without flows logs no list.
      EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec})),
                count == 0 ? ErrorCode::kOutcomeUnknown : ErrorCode::kMissed);
      Restart(1);
    }
  }
}

TEST_F(EarlyDeliveryTest, OtherFlowIsMissingIfTheManifestHasLostNoEntry) {
  DeliverFlowWithoutStatus();
  CancelCoflow();
  EXPECT_THAT(ReadMissingFlows(1, {1, 2}), ElementsAre(2));
  Restart(1);
  EXPECT_THAT(ReadMissingFlows(1, {1, 2}), ElementsAre(2));
}

TEST_F(EarlyDeliveryTest, CoflowSucceedsAfterADiskLossIfItsFlowsAreSentAgain) {
  DeliverFlowWithoutStatus();
  Restart(1, /*wipe_disk=*/true);
  cluster->RunFor(4s);
  const Log first_send = Send(coflow, coflow.flows[0], 100);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], 100)), std::nullopt);
  EXPECT_EQ(GetError(first_send), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 1, 100), ElementsAre(1, 2));
}

// A late coflow delivers flows from an open manifest.
TEST_F(MissingFlowTest, FlowThatWasReadWithoutAStatusIsNotMissing) {
  coflow = Launch(0, {.timeout = 2s, .finish_late = true, .flows = {{1, 1, 2}, {2, 1, 7}}}, 100);
  GetHost(7).LosePower();
  cluster->RunFor(1s);
  GetHost(0).Pause();
  ASSERT_THAT(ReadVerified(coflow, 1, 100, /*allow_unknown_status=*/true), ElementsAre(1));
  GetHost(1).Kill();
  GetHost(0).Resume();
  ASSERT_EQ(GetError(GetHost(0).Submit(CancelRequest{coflow.spec})), std::nullopt);
  ASSERT_TRUE(GetHost(1).Start());
  EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}})), ErrorCode::kOutcomeUnknown);
}

TEST_F(MissingFlowTest, RebootDoesNotShortenTheRecordOfARelease) {
  coflow = Create(0, {.timeout = 1h, .flows = coflow.flows});
  Open(coflow);
  Send(coflow, coflow.flows[0], 100);
  cluster->RunFor(1s);
  ASSERT_EQ(GetError(GetHost(0).Submit(CancelRequest{coflow.spec})), std::nullopt);
  ASSERT_THAT(ReadVerified(coflow, 1, 100), ElementsAre(1));
  ASSERT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  GetHost(1).LosePower();
  ASSERT_TRUE(GetHost(1).Start());
  cluster->RunFor(2 * NodeOptions().retry_period);
  EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}})), ErrorCode::kNotFound);
}

// The lead's record of the miss outlasts its holding.
TEST_F(MissingFlowTest, LeadDoesNotNameItsOwnReleasedFlow) {
  DropFrames<CopyOfferFrame>(INT_MAX);
  coflow = Launch(0, {.timeout = 500ms, .flows = {{1, 0, 0}}}, 100);
  ASSERT_THAT(ReadVerified(coflow, 0, 100), ElementsAre(1));
  ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  while (cluster->GetTime() < coflow.deadline + NodeOptions().retry_period + 10s) {
    ASSERT_NE(GetError(GetHost(0).Submit(ReadRequest{coflow.spec, {1}})), std::nullopt);
    cluster->RunFor(500ms);
  }
}

TEST_F(MissingFlowTest, RestartDoesNotMakeADeliveredRecomputableFlowMissing) {
  coflow.spec.recomputable = true;
  DeliverFlow();
  Restart(1);
  EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec, {1}})), ErrorCode::kOutcomeUnknown);
}

TEST_F(MissingFlowTest, ReceiverWithoutTheListNamesTheFlowsOfARecentMiss) {
  GetHost(1).Kill();
  Open(coflow);
  cluster->RunFor(3s);
  ASSERT_TRUE(GetHost(1).Start());
  EXPECT_THAT(ReadMissingFlows(1, {1}), ElementsAre(1));
}

// The miss arrives before and after the holding without flows has expired.
TEST_F(MissingFlowTest, MissThatFollowsAnUnknownOutcomeIsNoRelease) {
  for (const Duration delay : {0s, 15s}) {
    coflow = Create(0, {.timeout = 5s, .flows = {{1, 1, 2}, {2, 1, 2}}});
    coflow.spec.retention = 1h;
    Open(coflow);
    Send(coflow, coflow.flows[0], 100);
    cluster->RunFor(4s);
    cluster->GetFabric().Partition({0});
    Restart(1);
    ASSERT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
    cluster->RunFor(delay);
    cluster->GetFabric().HealPartitions();
    for (const Duration interval : {2s, 20s}) {
      cluster->RunFor(interval);
      EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec})), ErrorCode::kMissed);
    }
  }
}

}  // namespace
}  // namespace coflow
