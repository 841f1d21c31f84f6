// A coflow and its Sends succeed only while each flow is at a listed receiver, and has a confirmed
// second copy in another rack.
#include <fmt/format.h>

#include "core/replication/log_writer.h"
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RevokedReportTest : public ScenarioTest {
 protected:
  static constexpr HostId kReceiver = 0;
  static constexpr HostId kSender = 1;
  static constexpr HostId kLead = 2;
  static constexpr HostId kLastSender = 3;
  static constexpr uint64_t kFlowSize = 300'000;

  // Hosts 0 and 1 share a rack.
  void StartRacks() {
    SimulatedClusterOptions options{.host_count = 8};
    for (size_t host = 0; host < options.host_count; ++host)
      options.labels.push_back({fmt::format("rack{}", host / 2)});
    Start(std::move(options));
    cluster->RunFor(3s);
  }
  void OpenCoflow(CoflowOptions options = {.timeout = 600s}) {
    options.flows = {{0, kReceiver, kSender}, {1, kLead, kLastSender}};
    coflow = Create(kLead, std::move(options));
    Open(coflow);
    cluster->RunFor(100ms);
  }
  Log SendFlow(FlowId id, uint64_t size = kFlowSize) {
    return Send(coflow, coflow.flows[id], size);
  }
  void SyncFirstFlow(CoflowOptions options = {.timeout = 600s}) {
    OpenCoflow(std::move(options));
    SendFlow(0);
    cluster->RunFor(2s);
  }
  void ExpectFlowAfterRackLoss() {
    for (const HostId host : {kReceiver, kSender}) GetHost(host).Kill();
    for (const HostId host : {kReceiver, kSender}) Restart(host, /*wipe_disk=*/true);
    EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowSize), ElementsAre(0));
  }
  StatusUpdate GetStatusUpdate() {
    const Log log = GetHost(kLead).Submit(StatusRequest{coflow.spec});
    const auto* update = Finish(log).GetLast<StatusUpdate>();
    return update != nullptr ? *update : StatusUpdate{};
  }
  std::vector<FlowId> ListLateFlowIds() {
    std::vector<FlowId> ids;
    for (const ExpectedFlow& flow : GetStatusUpdate().late_flows) ids.push_back(flow.id);
    return ids;
  }
  // The receiver has the first of its two flows.
  void StoreFirstOfTwoFlows(CoflowOptions options) {
    options.flows = {{0, kReceiver, kSender}, {1, kReceiver, kLastSender}};
    coflow = Create(kLead, std::move(options));
    Open(coflow);
    SendFlow(0, 100);
    cluster->RunFor(300ms);
  }
  // Only the cluster file of `host` changes.
  void RemoveLeadAt(HostId host, Duration duration) {
    cluster->OmitMembersAt(host, {kLead}, /*is_declared=*/true);
    cluster->RunFor(duration);
  }
  void UndoRemoval() { cluster->SetMembers({}, /*is_member=*/true); }

  Coflow coflow;
};

TEST_F(RevokedReportTest, FlowSentWithinAPartitionedRackIsCopiedOutAfterTheHeal) {
  StartRacks();
  OpenCoflow();
  cluster->GetFabric().Partition({kReceiver, kSender});
  cluster->RunFor(40s);
  const Log send = SendFlow(0);
  cluster->RunFor(2s);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(30s);
  SendFlow(1);
  ASSERT_EQ(GetError(send), std::nullopt);
  ExpectFlowAfterRackLoss();
}

TEST_F(RevokedReportTest, QueryDirectlyAfterAHealGetsTwoRacks) {
  for (const HostId lead : {kLead, kReceiver}) {
    SCOPED_TRACE(lead);
    StartRacks();
    cluster->GetFabric().Partition({kReceiver, kSender});
    cluster->RunFor(60s);
    cluster->GetFabric().HealPartitions();
    coflow = Launch(lead, {.timeout = 1s, .flows = {{0, kReceiver, kSender}}}, kFlowSize);
    ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
    ExpectFlowAfterRackLoss();
  }
}

TEST_F(RevokedReportTest, LostNoticeOfAnUndoneDrainDoesNotWaiveTheRackRule) {
  for (Duration drain_duration = 50us; drain_duration < 1s; drain_duration *= 2) {
    SCOPED_TRACE(drain_duration / 1us);
    Start({.host_count = 3, .labels = {{"rack0"}, {"rack0"}, {"rack1"}}});
    ExpectOnTime(Launch(kReceiver, {.timeout = 10s, .flows = {{0, kReceiver, kLead}}}, 100));
    cluster->RunFor(5s);
    GetHost(kLead).SetDraining(true);
    cluster->RunFor(drain_duration);
    DropFrames<WitnessNoticeFrame>(INT_MAX);
    GetHost(kLead).SetDraining(false);
    cluster->RunFor(20s);
    const uint64_t copy_count = GetHost(kLead).GetMetrics().held_copies;
    ExpectOnTime(Launch(kReceiver, {.timeout = 10s, .flows = {{0, kReceiver, kSender}}}, 100));
    EXPECT_EQ(GetHost(kLead).GetMetrics().held_copies, copy_count + 1);
  }
}

TEST_F(RevokedReportTest, SealedReceiverDelaysTheSuccessUntilTheCopyIsRebuilt) {
  constexpr uint64_t kLargeSize = 4'000'000;
  Start({.host_count = 8, .fabric = {.link_mbps = 10}});
  OpenCoflow();
  SendFlow(0, kLargeSize);
  cluster->RunFor(6s);
  GetHost(kSender).LosePower();  // Otherwise its job repeats the Send.
  Restart(kSender, /*wipe_disk=*/true);
  cluster->RunFor(500ms);
  ASSERT_EQ(GetError(SendFlow(1, 100)), std::nullopt);
  Restart(kReceiver, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, kLargeSize), ElementsAre(0));
}

TEST_F(RevokedReportTest, RepeatedSendWaitsForTheRebuiltCopy) {
  constexpr uint64_t kLargeSize = 4'000'000;
  Start({.host_count = 8, .fabric = {.link_mbps = 10}});
  OpenCoflow();
  SendFlow(0, kLargeSize);
  cluster->RunFor(6s);
  GetHost(kSender).Kill();
  ASSERT_EQ(GetError(SendFlow(1, 100)), std::nullopt);
  Restart(kSender, /*wipe_disk=*/true);
  cluster->RunFor(500ms);
  ASSERT_EQ(GetError(SendFlow(0, kLargeSize)), std::nullopt);
  Restart(kReceiver, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, kLargeSize), ElementsAre(0));
}

TEST_F(RevokedReportTest, RepeatedSendRestoresALostFlow) {
  for (const uint64_t size : {1000, 3'000'000}) {
    SetUp();
    OpenCoflow();
    SendFlow(0, size);
    ASSERT_EQ(GetError(SendFlow(1)), std::nullopt);
    GetHost(kSender).Kill();
    for (const HostId host : {kReceiver, kSender}) Restart(host, /*wipe_disk=*/true);
    ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
    EXPECT_EQ(GetError(SendFlow(0, size)), std::nullopt);
    EXPECT_THAT(ReadVerified(coflow, kReceiver, size), ElementsAre(0));
    EXPECT_EQ(GetHost(kSender).GetMetrics().held_copies, 1U);
  }
}

TEST_F(RevokedReportTest, RepeatedLocalSendOfALostFlowFails) {
  coflow = Launch(kLead, {.timeout = 600s, .flows = {{0, kReceiver, kReceiver}}}, kFlowSize);
  ExpectOnTime(coflow);
  ASSERT_EQ(GetHost(kLead).GetMetrics().held_copies, 1U);
  GetHost(kLead).Kill();
  for (const HostId host : {kReceiver, kLead}) Restart(host, /*wipe_disk=*/true);
  ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
  EXPECT_EQ(GetError(SendFlow(0)), ErrorCode::kDataLoss);
}

// The lead's witnesses have its sealed manifest, and its committed facts have no success.
TEST_F(RevokedReportTest, FlowOfACoflowThatNeverSucceededIsNotUnrepaired) {
  coflow = Create(kReceiver, {.timeout = 900ms, .flows = {{0, kReceiver, 6}, {1, 5, 7}}});
  Open(coflow);
  SendFlow(0);
  cluster->RunFor(500ms);
  ExpectOnTime(Launch(kReceiver, {.timeout = 100ms, .flows = {{0, 5, 7}}}, 100));  // A commit.
  GetHost(6).Kill();
  Restart(kReceiver, /*wipe_disk=*/true);
  cluster->RunFor(40s);
  ASSERT_EQ(GetHost(kReceiver).GetMetrics().inbound_coflows, 1U);
  EXPECT_EQ(GetHost(kReceiver).GetMetrics().unrepaired_flows, 0U);
  ASSERT_TRUE(GetHost(6).Start());
  cluster->RunFor(5s);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowSize, /*allow_unknown_status=*/true),
              ElementsAre(0));
}

TEST_F(RevokedReportTest, RemovedReceiverIsMovedBeforeTheSuccess) {
  SyncFirstFlow();
  GetHost(kReceiver).Kill();
  cluster->SetMembers({kReceiver}, /*is_member=*/false);
  const Log send = SendFlow(1);
  cluster->RunFor(20s);
  ASSERT_THAT(send->replies, IsEmpty());
  ASSERT_EQ(GetError(GetHost(kLead).Submit(MoveRequest{coflow.spec, kReceiver, 5})), std::nullopt);
  Send(coflow, {0, 5, kSender}, kFlowSize);
  EXPECT_EQ(GetError(send), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 5, kFlowSize), ElementsAre(0));
}

TEST_F(RevokedReportTest, ReceiverReportsAgainOnceItsRemovalIsUndone) {
  for (const bool is_recomputable : {false, true}) {
    SetUp();
    SyncFirstFlow({.timeout = 600s, .recomputable = is_recomputable});
    cluster->OmitMembersAt(kLead, {kReceiver}, /*is_declared=*/true);
    const Log send = SendFlow(1);
    cluster->RunFor(20s);
    ASSERT_THAT(send->replies, IsEmpty());
    UndoRemoval();
    cluster->RunFor(10s);
    EXPECT_EQ(GetStatusUpdate().status, Status::kComplete);
    EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowSize), ElementsAre(0));
  }
}

TEST_F(RevokedReportTest, FlowsOfARemovedReceiverAreLate) {
  SyncFirstFlow({.timeout = 20s});
  GetHost(kReceiver).Kill();
  cluster->SetMembers({kReceiver}, /*is_member=*/false);
  cluster->RunFor(20s);
  EXPECT_THAT(ListLateFlowIds(), ElementsAre(0, 1));
}

TEST_F(RevokedReportTest, FlowThatLacksOnlyItsSecondCopyIsNotLate) {
  cluster->RunFor(1s);
  DropFrames<CopyOfferFrame>(INT_MAX);
  coflow = Launch(kLead, {.timeout = 500ms, .flows = {{0, kReceiver, kReceiver}}}, 1000);
  ASSERT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  cluster->RunFor(100ms);
  EXPECT_THAT(ListLateFlowIds(), IsEmpty());
}

// The removal is shorter or longer than the retention, and the receiver may restart at its end.
TEST_F(RevokedReportTest, RetentionDoesNotRunWhileARemovedLeadCanSucceed) {
  for (const Duration duration : {6s, 40s}) {
    for (const bool restarts : {false, true}) {
      SetUp();
      SyncFirstFlow({.timeout = 600s, .retention = 20s});
      RemoveLeadAt(kReceiver, duration);
      if (restarts) GetHost(kReceiver).Kill();
      UndoRemoval();
      if (restarts) Restart(kReceiver);
      cluster->RunFor(25s);
      const Log list = GetHost(kReceiver).Submit(ListRequest{{.min_age = 0s}});
      EXPECT_THAT(Finish(list).GetLast<ReportList>()->reports, IsEmpty());
      ASSERT_EQ(GetError(SendFlow(1)), std::nullopt);
      EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowSize), ElementsAre(0));
    }
  }
}

TEST_F(RevokedReportTest, UnsealedReceiverGoesOnOnceTheRemovalOfItsLeadIsUndone) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    SetUp();
    coflow = Create(
        kLead, {.timeout = 600s, .flows = {{0, kReceiver, kSender}, {1, kReceiver, kLastSender}}});
    Open(coflow);
    SendFlow(0);
    cluster->RunFor(2s);
    RemoveLeadAt(kReceiver, 30s);
    if (restarts) GetHost(kReceiver).Kill();
    UndoRemoval();
    if (restarts) Restart(kReceiver);
    cluster->RunFor(5s);
    ASSERT_EQ(GetError(SendFlow(1)), std::nullopt);
    Restart(kReceiver);
    const Log read = GetHost(kReceiver).Submit(ReadRequest{coflow.spec});
    ASSERT_EQ(GetError(read), std::nullopt);
    EXPECT_THAT(read->GetLast<FlowData>()->missing_flows, IsEmpty());
    EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowSize), ElementsAre(0, 1));
  }
}

TEST_F(RevokedReportTest, ReleaseDuringTheRemovalOfTheLeadFailsTheCoflow) {
  SyncFirstFlow();
  RemoveLeadAt(kReceiver, 6s);
  ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(100s);
  UndoRemoval();
  cluster->RunFor(5s);
  EXPECT_EQ(GetError(SendFlow(1)), ErrorCode::kMissed);
}

// K1944. The holder is down, so the receiver cannot confirm its copy. If its Reports are lost, the
// lead succeeds with the one from before the removal.
TEST_F(RevokedReportTest, SealedManifestSurvivesAnUndoneRemovalOfItsLead) {
  constexpr uint64_t kLargeSize = 4'000'000;
  for (const bool loses_reports : {false, true}) {
    SCOPED_TRACE(loses_reports);
    Start({.host_count = 8, .fabric = {.link_mbps = 10}});
    OpenCoflow();
    SendFlow(0, kLargeSize);
    cluster->RunFor(6s);
    RemoveLeadAt(kReceiver, 6s);
    GetHost(kSender).LosePower();
    UndoRemoval();
    if (loses_reports) {
      cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
        return !HasFrame<ReportFrame>(
            datagram, [](const ReportFrame& frame) { return frame.state.revocation_count > 0; });
      });
    }
    cluster->RunFor(500ms);
    ASSERT_EQ(GetError(SendFlow(1, 100)), std::nullopt);
    cluster->GetFabric().SetFilter(nullptr);
    // With the revocation, the success has waited for a new copy.
    if (!loses_reports) Restart(kReceiver, /*wipe_disk=*/true);
    EXPECT_THAT(ReadVerified(coflow, kReceiver, kLargeSize), ElementsAre(0));
  }
}

// K1942.
TEST_F(RevokedReportTest, ReportThatFollowsAnUndoneRemovalOutranksEarlierRevocations) {
  SyncFirstFlow();
  for (int count = 0; count < 2; ++count) {
    DropFrames<CopyOfferFrame>(INT_MAX);
    if (count == 0) GetHost(kSender).LosePower();
    Restart(kSender, /*wipe_disk=*/true);
    cluster->RunFor(500ms);
    RemoveLeadAt(kReceiver, 6s);
    cluster->GetFabric().SetFilter(nullptr);
    UndoRemoval();
    cluster->RunFor(10s);
  }
  ASSERT_EQ(GetError(SendFlow(1)), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowSize), ElementsAre(0));
}

// K1943. The receiver restarts never, during the removal, or at its end.
TEST_F(RevokedReportTest, RetentionOfAnUnsealedReceiverDoesNotRunWhileItsLeadIsRemoved) {
  for (const bool has_flow : {false, true}) {
    for (const int restart_step : {0, 1, 2}) {
      SCOPED_TRACE(fmt::format("has_flow {}, restart_step {}", has_flow, restart_step));
      SetUp();
      coflow = Create(kLead, {.timeout = 600s,
                              .flows = {{0, kReceiver, kSender}, {1, kReceiver, kLastSender}},
                              .retention = 10s});
      Open(coflow);
      if (has_flow) SendFlow(0);
      cluster->RunFor(2s);
      RemoveLeadAt(kReceiver, 10s);
      if (restart_step == 1) Restart(kReceiver);
      cluster->RunFor(40s);
      if (restart_step == 2) GetHost(kReceiver).Kill();
      UndoRemoval();
      if (restart_step == 2) Restart(kReceiver);
      cluster->RunFor(5s);
      SendFlow(0);
      ASSERT_EQ(GetError(SendFlow(1)), std::nullopt);
      EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowSize), ElementsAre(0, 1));
    }
  }
}

TEST_F(RevokedReportTest, ReleaseOfAnUnsealedReceiverDuringTheRemovalOfTheLeadFailsTheCoflow) {
  OpenCoflow();
  RemoveLeadAt(kReceiver, 6s);
  ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  UndoRemoval();
  cluster->RunFor(5s);
  SendFlow(0);
  cluster->RunFor(5s);
  EXPECT_EQ(GetStatusUpdate().status, Status::kMissed);
}

// K1946. The removal logs a list of missing flows, and the first start discards the manifest.
TEST_F(RevokedReportTest, ListOfMissingFlowsCountsOnlyWithItsManifest) {
  coflow = Create(
      kLead, {.timeout = 600s, .flows = {{0, kReceiver, kSender}, {1, kReceiver, kLastSender}}});
  Open(coflow);
  SendFlow(0);
  cluster->RunFor(2s);
  RemoveLeadAt(kReceiver, 6s);
  UndoRemoval();
  cluster->RunFor(5s);
  GetHost(kReceiver).Kill();
  ASSERT_EQ(GetError(GetHost(kLead).Submit(CancelRequest{coflow.spec})), std::nullopt);
  for (int count = 0; count < 2; ++count) {
    Restart(kReceiver);
    cluster->RunFor(2s);
    EXPECT_EQ(GetError(GetHost(kReceiver).Submit(ReadRequest{coflow.spec})), ErrorCode::kMissed);
  }
}

// K1990.
TEST_F(RevokedReportTest, ReleaseOfAFlowSurvivesARestartAndAnUndoneRemovalOfTheLead) {
  for (const bool restarts_again : {false, true}) {
    SCOPED_TRACE(restarts_again);
    SetUp();
    coflow = Create(kLead, {.timeout = 2s,
                            .finish_late = true,
                            .flows = {{0, kReceiver, kSender}, {1, kReceiver, kLastSender}}});
    Open(coflow);
    SendFlow(0, 100);
    cluster->RunFor(1s);
    cluster->GetFabric().Partition({kLead});
    ASSERT_THAT(ReadVerified(coflow, kReceiver, 100, /*allow_unknown_status=*/true),
                ElementsAre(0));
    ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec, {0}})), std::nullopt);
    Restart(kReceiver);
    cluster->RunFor(3s);
    RemoveLeadAt(kReceiver, 6s);
    if (restarts_again) {
      Restart(kReceiver);
      cluster->RunFor(3s);
    }
    UndoRemoval();
    cluster->GetFabric().HealPartitions();
    cluster->RunFor(10s);
    SendFlow(0, 100);
    ASSERT_EQ(GetError(SendFlow(1, 100)), std::nullopt);
    EXPECT_THAT(ReadVerified(coflow, kReceiver, 100), ElementsAre(1));
  }
}

// K1991.
TEST_F(RevokedReportTest, ReceiverThatIsRemovedDuringACancelGetsTheMissAfterTheUndo) {
  coflow = Create(
      kLead, {.timeout = 600s, .flows = {{0, kReceiver, kSender}, {1, kReceiver, kLastSender}}});
  Open(coflow);
  SendFlow(0);
  const Log read = GetHost(kReceiver).Submit(ReadRequest{coflow.spec});
  cluster->RunFor(2s);
  cluster->GetFabric().Partition({kReceiver});
  cluster->OmitMembersAt(kLead, {kReceiver}, /*is_declared=*/true);
  ASSERT_EQ(GetError(GetHost(kLead).Submit(CancelRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(8s);
  UndoRemoval();
  cluster->GetFabric().HealPartitions();
  EXPECT_TRUE(cluster->RunUntil([&] { return read->GetLast<FlowData>() != nullptr; }, 30s));
}

// K1991. The lead drops its announcement after copy_retention.
TEST_F(RevokedReportTest, ReceiverGetsTheMissAfterARemovalBeyondCopyRetention) {
  Start({.host_count = 8, .node = {.copy_retention = 10s}});
  StoreFirstOfTwoFlows({.timeout = 600s});
  const Log read = GetHost(kReceiver).Submit(ReadRequest{coflow.spec});
  cluster->RunFor(2s);
  cluster->GetFabric().Partition({kReceiver});
  cluster->SetMembers({kReceiver}, /*is_member=*/false);
  ASSERT_EQ(GetError(GetHost(kLead).Submit(CancelRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(40s);
  cluster->SetMembers({kReceiver}, /*is_member=*/true);
  cluster->GetFabric().HealPartitions();
  EXPECT_TRUE(cluster->RunUntil([&] { return read->GetLast<FlowData>() != nullptr; }, 30s));
}

TEST_F(RevokedReportTest, SenderGetsTheMissAfterARemovalBeyondCopyRetention) {
  Start({.host_count = 8, .node = {.copy_retention = 10s}});
  StoreFirstOfTwoFlows({.timeout = 600s});
  // After this outage the sender watches the lead, and no longer queries it.
  cluster->GetFabric().Partition({kSender});
  cluster->RunFor(20s);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(20s);
  cluster->GetFabric().Partition({kSender});
  cluster->SetMembers({kSender}, /*is_member=*/false);
  ASSERT_EQ(GetError(GetHost(kLead).Submit(CancelRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(40s);
  cluster->SetMembers({kSender}, /*is_member=*/true);
  cluster->GetFabric().HealPartitions();
  EXPECT_TRUE(cluster->RunUntilFinished(*coflow.sends[0], 30s));
}

// K2059. No deputy replaces the sender.
TEST_F(RevokedReportTest, SenderGetsTheMissAfterALongRemovalAtTheLeadAndTheReceiver) {
  Start({.host_count = 8, .node = {.copy_retention = 10s}});
  StoreFirstOfTwoFlows({.timeout = 600s});
  const auto is_cut_off = [](HostId host, HostId peer) {
    return host == kSender && (peer == kLead || peer == kReceiver);
  };
  const auto filter = [&](const SimulatedDatagram& datagram) {
    return !is_cut_off(datagram.source, datagram.destination) &&
           !is_cut_off(datagram.destination, datagram.source);
  };
  cluster->GetFabric().SetFilter(filter);
  cluster->RunFor(20s);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(20s);
  cluster->GetFabric().SetFilter(filter);
  for (const HostId host : {kLead, kReceiver})
    cluster->OmitMembersAt(host, {kSender}, /*is_declared=*/true);
  ASSERT_EQ(GetError(GetHost(kLead).Submit(CancelRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(40s);
  UndoRemoval();
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_TRUE(cluster->RunUntilFinished(*coflow.sends[0], 30s));
}

// K1990b.
TEST_F(RevokedReportTest, FlowThatIsReleasedBeforeItArrivesIsNotDeliveredAfterAnUndoneRemoval) {
  for (const bool finish_late : {false, true}) {
    for (const int restart_step : {0, 1, 2}) {
      SCOPED_TRACE(fmt::format("finish_late {}, restart_step {}", finish_late, restart_step));
      SetUp();
      StoreFirstOfTwoFlows({.timeout = finish_late ? 500ms : 600s, .finish_late = finish_late});
      if (restart_step == 1) {
        cluster->GetFabric().Partition({kLead});
        cluster->RunFor(2s);
        Restart(kReceiver);
      }
      RemoveLeadAt(kReceiver, 6s);
      ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec, {1}})),
                std::nullopt);
      if (restart_step == 2) Restart(kReceiver, /*wipe_disk=*/true);
      UndoRemoval();
      cluster->GetFabric().HealPartitions();
      cluster->RunFor(3s);
      EXPECT_NE(GetError(SendFlow(1, 100)), std::nullopt);
      cluster->RunFor(1s);
      EXPECT_EQ(GetStatusUpdate().miss_reason, MissReason::kRefused);
      EXPECT_THAT(ReadVerified(coflow, kReceiver, 100), testing::Not(testing::Contains(1)));
    }
  }
}

// K2056. The lead stays cut off until the receiver has restarted and its holding has expired.
TEST_F(RevokedReportTest, RecordOfAReleaseDuringARemovalLastsWhileTheCoflowCanRun) {
  for (const bool finish_late : {false, true}) {
    for (const bool releases_all : {false, true}) {
      SCOPED_TRACE(fmt::format("finish_late {}, releases_all {}", finish_late, releases_all));
      SetUp();
      StoreFirstOfTwoFlows({.timeout = finish_late ? 500ms : 600s, .finish_late = finish_late});
      cluster->GetFabric().Partition({kLead});
      cluster->RunFor(2s);
      Restart(kReceiver);
      RemoveLeadAt(kReceiver, 6s);
      for (const FlowId id : {1, 0}) {
        ReleaseRequest release{coflow.spec};
        if (!releases_all) release.flow_ids = {id};
        ASSERT_EQ(GetError(GetHost(kReceiver).Submit(release)), std::nullopt);
      }
      UndoRemoval();
      Restart(kReceiver);
      cluster->RunFor(200s);
      cluster->GetFabric().HealPartitions();
      cluster->RunFor(5s);
      SendFlow(0, 100);
      EXPECT_NE(GetError(SendFlow(1, 100)), std::nullopt);
      EXPECT_THAT(ReadVerified(coflow, kReceiver, 100), IsEmpty());
    }
  }
}

// K2057.
TEST_F(RevokedReportTest, ReleaseOfAFlowFailsIfTheLeadIsRemovedBeforeItsListArrives) {
  cluster->GetFabric().Partition({kLead});
  OpenCoflow();
  const Log release = GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec, {0}});
  cluster->RunFor(500ms);
  RemoveLeadAt(kReceiver, 6s);
  EXPECT_EQ(GetError(release), ErrorCode::kOutcomeUnknown);
  UndoRemoval();
  cluster->GetFabric().HealPartitions();
  SendFlow(0);
  ASSERT_EQ(GetError(SendFlow(1)), std::nullopt);
  EXPECT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec, {0}})), std::nullopt);
}

// K1993.
TEST_F(RevokedReportTest, ReceiverThatIsDownAtTheEndOfARemovalRecordsTheMiss) {
  StoreFirstOfTwoFlows({.timeout = 600s, .retention = 5s});
  RemoveLeadAt(kReceiver, 20s);
  GetHost(kReceiver).Kill();
  UndoRemoval();
  ASSERT_EQ(GetError(GetHost(kLead).Submit(CancelRequest{coflow.spec})), std::nullopt);
  DropFrames<WitnessPageFrame>(INT_MAX);
  Restart(kReceiver);
  cluster->RunFor(2s);
  cluster->GetFabric().SetFilter(nullptr);
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(kReceiver).GetMetrics().catching_up == 0; }));
  cluster->RunFor(3s);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, 100), ElementsAre(0));
  cluster->RunFor(5s);
  EXPECT_EQ(GetHost(kReceiver).GetMetrics().stored_bytes, 0U);
}

// K1994. The closing takes five slices.
TEST_F(RevokedReportTest, ReceiverGoesOnIfTheRemovalOfItsLeadIsUndoneWhileItClosesTheCoflow) {
  CoflowOptions options{.timeout = 600s};
  for (FlowId id = 0; id < 5 * kSliceSize; ++id) options.flows.push_back({id, kReceiver, kSender});
  coflow = Create(kLead, std::move(options));
  Open(coflow);
  cluster->RunFor(2s);
  RemoveLeadAt(kReceiver, 0s);
  ASSERT_TRUE(
      cluster->RunUntil([&] { return GetHost(kReceiver).GetMetrics().outcomes_unknown > 0; }, 10s));
  UndoRemoval();
  cluster->RunFor(5s);
  for (const ExpectedFlow& flow : coflow.flows) SendFlow(flow.id, 10);
  ASSERT_EQ(GetError(coflow.sends.back()), std::nullopt);
  EXPECT_EQ(ReadVerified(coflow, kReceiver, 10).size(), coflow.flows.size());
}

// K1995.
TEST_F(RevokedReportTest, ShortLateCoflowGoesOnIfItsReceiverIsDownAtTheEndOfARemoval) {
  StoreFirstOfTwoFlows({.timeout = 500ms, .finish_late = true});
  RemoveLeadAt(kReceiver, 20s);
  GetHost(kReceiver).Kill();
  UndoRemoval();
  Restart(kReceiver);
  cluster->RunFor(15s);
  ASSERT_EQ(GetError(SendFlow(1, 100)), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, 100), ElementsAre(0, 1));
}

// The manifest has the released flow after the absent one.
TEST_F(RevokedReportTest, ListThatRemovesAbsentFlowsKeepsTheReleasedOnes) {
  coflow = Create(kLead, {.timeout = 2s, .finish_late = true, .flows = MakeFanIn(kReceiver, 3, 3)});
  Open(coflow);
  for (const FlowId id : {0, 1}) {
    SendFlow(id, 100);
    cluster->RunFor(500ms);
  }
  cluster->GetFabric().Partition({kLead});
  ASSERT_THAT(ReadVerified(coflow, kReceiver, 100, /*allow_unknown_status=*/true),
              ElementsAre(0, 1));
  ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec, {1}})), std::nullopt);
  cluster->GetFabric().HealPartitions();
  for (int count = 0; count < 2; ++count) {
    Restart(kReceiver, /*wipe_disk=*/true);
    cluster->RunFor(5s);
  }
  for (const FlowId id : {0, 1, 2}) SendFlow(id, 100);
  ASSERT_EQ(GetError(coflow.sends.back()), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, 100), ElementsAre(0, 2));
}

}  // namespace
}  // namespace coflow
