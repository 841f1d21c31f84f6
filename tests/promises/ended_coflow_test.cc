// What watches and GetStatus report after the deadline or the end of a coflow.
#include "core/scenario.h"

namespace coflow {
namespace {

using EndedCoflowTest = ScenarioTest;

TEST_F(EndedCoflowTest, WatchWhoseResponseIsDelayedGetsOnlyTheEnding) {
  enum class Delay : uint8_t { kRestart, kPause, kPartition };
  for (const Delay delay : {Delay::kRestart, Delay::kPause, Delay::kPartition}) {
    for (const HostId host : {0, 1, 2, 5}) {
      SCOPED_TRACE(testing::Message() << "delay " << static_cast<int>(delay) << ", host " << host);
      Start({.host_count = 8});
      const Coflow coflow = Launch(0, {.timeout = 60s, .flows = {{0, 2, 1}}}, 1000);
      ExpectOnTime(coflow);
      if (delay == Delay::kRestart) GetHost(host).Kill();
      if (delay == Delay::kPause) GetHost(host).Pause();
      if (delay == Delay::kPartition) cluster->GetFabric().Partition({host});
      // The receiver then takes the ending from its restored holding.
      if (host == 2) GetHost(0).Kill();
      cluster->RunFor(10ms);
      const Log watch = GetHost(host).Submit(WatchRequest{coflow.spec});
      cluster->RunFor(3s);
      cluster->GetFabric().HealPartitions();
      ASSERT_TRUE(GetHost(host).Start());
      GetHost(host).Resume();
      EXPECT_THAT(GetStatuses(watch), testing::ElementsAre(Status::kComplete));
    }
  }
}

TEST_F(EndedCoflowTest, LeadNamesTheLateFlowsForAsLongAsItReportsTheMiss) {
  for (const bool is_recomputable : {false, true}) {
    Coflow coflow = Create(0, {.timeout = 2s,
                               .flows = {{0, 0, 1}, {1, 0, 1}, {2, 3, 1}},
                               .retention = 3600s,
                               .recomputable = is_recomputable});
    Open(coflow);
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], 1000)), ErrorCode::kMissed);
    cluster->RunFor(100s);
    const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
    ASSERT_EQ(GetError(status), std::nullopt);
    EXPECT_THAT(status->GetLast<StatusUpdate>()->late_flows,
                testing::ElementsAre(testing::Field(&ExpectedFlow::id, 1),
                                     testing::Field(&ExpectedFlow::id, 2)));
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(70s);
    EXPECT_EQ(GetHost(0).GetMetrics().lead_coflows, 0U);
  }
}

TEST_F(EndedCoflowTest, MovedReceiverReleasesSingleFlows) {
  Coflow coflow = Create(0, {.timeout = 60s, .finish_late = true, .flows = {{0, 4, 5}}});
  Open(coflow);
  GetHost(4).Kill();
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 6})), std::nullopt);
  ASSERT_TRUE(GetHost(4).Start());
  EXPECT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, {0}})), std::nullopt);
  EXPECT_EQ(GetError(Send(coflow, {0, 6, 5}, 1000)), std::nullopt);
}

TEST_F(EndedCoflowTest, MoveDoesNotReportAnUncommittedEnding) {
  Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 4, 5}}});
  Open(coflow);
  cluster->RunFor(1s);
  DropFrames<WitnessWriteFrame>(INT_MAX, [](const auto& frame) { return frame.owner == 0; });
  const Log send = Send(coflow, coflow.flows[0], 1000);
  cluster->RunFor(1s);
  const MoveRequest move{coflow.spec, 4, 6};
  EXPECT_EQ(GetError(GetHost(0).Submit(move)), ErrorCode::kUnavailable);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_EQ(GetError(send), std::nullopt);
  EXPECT_EQ(GetError(GetHost(0).Submit(move)), ErrorCode::kConflict);
}

TEST_F(EndedCoflowTest, RestartedReceiverWithoutAQuorumFailsBeforeTheDeadline) {
  Start({.host_count = 3});
  const Coflow coflow = Launch(0, {.timeout = 300s, .flows = {{0, 1, 0}}}, 1000);
  ExpectOnTime(coflow);
  cluster->RunFor(5s);
  GetHost(2).Kill();
  Restart(1);
  cluster->RunFor(1s);
  const Time start_time = cluster->GetTime();
  EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
  EXPECT_LT(cluster->GetTime(), start_time + 11s);
  ASSERT_TRUE(GetHost(2).Start());
  EXPECT_THAT(ReadVerified(coflow, 1, 1000), testing::ElementsAre(0));
}

TEST_F(EndedCoflowTest, ReadOfARunningCoflowOutlastsALongCatchUp) {
  Start({.host_count = 2});
  Coflow coflow = Create(0, {.timeout = 600s, .flows = {{0, 1, 0}, {1, 1, 0}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], 1000);
  const Log read = GetHost(1).Submit(ReadRequest{coflow.spec});
  cluster->RunFor(3s);
  GetHost(0).Kill();
  Restart(1);
  cluster->RunFor(13s);
  ASSERT_TRUE(GetHost(0).Start());
  Send(coflow, coflow.flows[1], 1000);
  EXPECT_EQ(GetError(read), std::nullopt);
}

TEST_F(EndedCoflowTest, RestartedReceiverAnswersARepeatedSendUntilTheDeadline) {
  Coflow coflow = Launch(0, {.timeout = 300s, .flows = {{0, 2, 1}}}, 1000);
  ExpectOnTime(coflow);
  cluster->RunFor(5s);
  Restart(2);
  ASSERT_EQ(GetError(GetHost(2).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(280s);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 1000)), std::nullopt);
  cluster->RunFor(90s);
  EXPECT_EQ(GetHost(2).GetMetrics().own_facts, 0U);
}

TEST_F(EndedCoflowTest, CoflowThatFinishesLateNamesASilentReceiverOnce) {
  Coflow coflow = Create(0, {.timeout = 3s, .finish_late = true, .flows = {{0, 5, 1}}});
  Open(coflow);
  const Log remote_watch = GetHost(1).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(4s);
  GetHost(5).Kill();
  cluster->RunFor(15s);
  const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
  Finish(status);
  for (const Log& log : {coflow.watch, remote_watch, status}) {
    const auto names_receiver = [](const NodeReply& reply) {
      const auto* update = std::get_if<StatusUpdate>(&reply);
      return update != nullptr && update->at_risk && update->unreachable_host == 5;
    };
    EXPECT_EQ(std::ranges::count_if(log->replies, names_receiver), 1);
  }
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 5, 6})), std::nullopt);
  EXPECT_EQ(GetError(Send(coflow, {0, 6, 1}, 1000)), std::nullopt);
}

TEST_F(EndedCoflowTest, ReleasesOfAllSingleFlowsLetTheCoflowFinishLate) {
  for (const bool restarts_receiver : {false, true}) {
    Coflow coflow =
        Create(0, {.timeout = 2s, .finish_late = true, .flows = {{0, 4, 1}, {1, 4, 1}, {2, 5, 1}}});
    Open(coflow);
    for (const size_t index : {0, 1}) Send(coflow, coflow.flows[index], 1000);
    cluster->RunFor(3s);
    GetHost(0).Kill();
    for (const FlowId id : {0, 1})
      ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, {id}})), std::nullopt);
    if (restarts_receiver) Restart(4);
    EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec, {}, true})),
              ErrorCode::kNotFound);
    EXPECT_EQ(GetHost(4).GetMetrics().inbound_coflows, 0U);
    dropped_count = 0;
    DropFrames<ReportFrame>(4,
                            [](const auto& frame) { return frame.state.synced_flow_count == 2; });
    ASSERT_TRUE(GetHost(0).Start());
    cluster->RunFor(3s);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[2], 1000)), std::nullopt);
    cluster->RunFor(1s);
    EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
    EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
  }
}

TEST_F(EndedCoflowTest, ReleasesOfAllSingleFlowsLetACoflowThatCannotResumeFinishLate) {
  for (const bool is_recomputable : {false, true}) {
    SCOPED_TRACE(is_recomputable);
    Coflow coflow = Create(0, {.timeout = is_recomputable ? 2s : 1s,
                               .finish_late = true,
                               .flows = {{0, 4, 1}, {1, 5, 1}},
                               .recomputable = is_recomputable});
    Open(coflow);
    cluster->RunFor(200ms);
    cluster->GetFabric().Partition({0}, PartitionDirection::kBoth, {4});
    for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 1000);
    ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, {0}})), std::nullopt);
    cluster->GetFabric().HealPartitions();
    ASSERT_TRUE(cluster->RunUntilFinished(*coflow.sends[1], 25s));
    EXPECT_EQ(GetError(coflow.sends[1]), std::nullopt);
  }
}

TEST_F(EndedCoflowTest, FirstOpenFailsAfterAMissAndARestart) {
  Coflow coflow = Create(0, {.timeout = 2s, .finish_late = true, .flows = {{0, 4, 1}}});
  Send(coflow, coflow.flows[0], 1000);
  cluster->RunFor(10s);
  Restart(0);
  EXPECT_EQ(GetError(GetHost(0).Submit(OpenRequest{coflow.spec, coflow.flows})),
            ErrorCode::kOutcomeUnknown);
}

TEST_F(EndedCoflowTest, DrainingLeadRefusesAFirstOpenAfterTheDeadline) {
  Coflow coflow = Create(0, {.timeout = 2s, .finish_late = true, .flows = {{0, 4, 1}}});
  Send(coflow, coflow.flows[0], 1000);
  cluster->RunFor(3s);
  GetHost(0).SetDraining(true);
  EXPECT_EQ(GetError(GetHost(0).Submit(OpenRequest{coflow.spec, coflow.flows})),
            ErrorCode::kUnavailable);
  EXPECT_NE(GetError(coflow.sends[0]), std::nullopt);
}

TEST_F(EndedCoflowTest, ResumingCoflowCountsForADrain) {
  Coflow coflow = Create(0, {.timeout = 600s, .flows = {{0, 4, 1}}});
  Open(coflow);
  cluster->RunFor(3s);
  GetHost(4).Pause();
  Restart(0);
  for (int step = 0; step < 100; ++step) {
    cluster->RunFor(10ms);
    const NodeMetrics metrics = GetHost(0).GetMetrics();
    ASSERT_GT(metrics.catching_up + metrics.running_lead_coflows + metrics.unrecorded_outcomes, 0U);
  }
}

TEST_F(EndedCoflowTest, ForgottenReleaseOfAMovedFlowIsNotReportedAsALoss) {
  Coflow coflow = Create(0, {.timeout = 5s, .flows = {{0, 2, 1}}});
  Open(coflow);
  GetHost(2).Kill();  // The lead remembers the success until this host returns.
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 2, 4})), std::nullopt);
  ASSERT_EQ(GetError(Send(coflow, {0, 4, 1}, 1000)), std::nullopt);
  const auto snapshot = GetHost(4).GetFileSystem().TakeSnapshot();
  ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(100s);
  GetHost(4).Kill();
  GetHost(4).GetFileSystem().Restore(snapshot);
  ASSERT_TRUE(GetHost(4).Start());
  EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
}

TEST_F(EndedCoflowTest, MissNamesAMovedFlowThatItsTargetNeverHeardOf) {
  for (const bool is_cut_off : {true, false}) {
    Coflow coflow = Create(0, {.timeout = 3s, .flows = {{0, 4, 1}, {1, 4, 1}, {2, 5, 1}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], 1000);
    cluster->RunFor(200ms);
    if (is_cut_off) cluster->GetFabric().Partition({0}, PartitionDirection::kOutbound, {4});
    GetHost(0).Submit(MoveRequest{coflow.spec, 5, 4});
    cluster->RunFor(10s);
    cluster->GetFabric().HealPartitions();
    const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
    ASSERT_EQ(GetError(status), std::nullopt);
    std::vector<FlowId> flow_ids;
    for (const ExpectedFlow& flow : status->GetLast<StatusUpdate>()->late_flows)
      flow_ids.push_back(flow.id);
    EXPECT_THAT(flow_ids, testing::IsSupersetOf({1, 2}));
    EXPECT_TRUE(is_cut_off || flow_ids.size() == 2);
  }
}

TEST_F(EndedCoflowTest, ReleaseOfEachFlowFreesAMissedCoflow) {
  Coflow coflow = Create(0, {.timeout = 3600s, .flows = {{0, 4, 1}, {1, 4, 1}, {2, 4, 1}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], 1000);
  cluster->RunFor(1s);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  for (const FlowId id : {0, 1, 1, 7})
    ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, {id}})), std::nullopt);
  const Log read = GetHost(4).Submit(ReadRequest{coflow.spec, {2}});
  ASSERT_EQ(GetError(read), std::nullopt);
  EXPECT_THAT(read->GetLast<FlowData>()->missing_flows, testing::ElementsAre(2));
  ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, {2}})), std::nullopt);
  EXPECT_EQ(GetHost(4).GetMetrics().stored_bytes, 0U);
  EXPECT_EQ(GetHost(4).GetMetrics().inbound_coflows, 0U);
}

TEST_F(EndedCoflowTest, ReleaseOfAMissingFlowSurvivesARestart) {
  for (const bool has_stored_flow : {false, true}) {
    SCOPED_TRACE(has_stored_flow);
    Coflow coflow = Create(0, {.timeout = 3600s, .flows = {{0, 4, 1}, {1, 4, 1}, {2, 4, 1}}});
    Open(coflow);
    if (has_stored_flow) Send(coflow, coflow.flows[0], 1000);
    cluster->RunFor(1s);
    Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
    for (const FlowId id : {1, 0, 2}) {
      EXPECT_EQ(GetHost(4).GetMetrics().inbound_coflows, 1U);
      ASSERT_EQ(GetError(GetHost(4).Submit(ReleaseRequest{coflow.spec, {id}})), std::nullopt);
      GetHost(4).LosePower();
      ASSERT_TRUE(GetHost(4).Start());
      cluster->RunFor(2s);
    }
    ASSERT_EQ(GetHost(4).GetMetrics().inbound_coflows, 0U);
  }
}

}  // namespace
}  // namespace coflow
