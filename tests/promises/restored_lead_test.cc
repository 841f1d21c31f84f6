// Beyond the fault model: a lead and all its witnesses return to old disks, but other hosts still
// know what the lead has announced since.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

// Host 0 leads, and hosts 1 to 3 are its witnesses. Hosts 4 and 5 receive, and host 6 sends.
class RestoredLeadTest : public QuorumTest {
 protected:
  void OpenAndBackUp() {
    StartCluster(9);
    coflow = Create(0, {.timeout = 30s, .flows = {{0, 4, 6}, {1, 5, 6}}});
    Open(coflow);
    cluster->RunFor(1s);
    for (const HostId host : {0, 1, 2, 3})
      backups[host] = GetHost(host).GetFileSystem().TakeSnapshot();
  }
  void RestoreBackups() {
    for (const auto& [host, backup] : backups) GetHost(host).Kill();
    RestoreSnapshots(backups);
  }
  std::optional<Status> GetStatus() {
    const Log log = GetHost(0).Submit(StatusRequest{coflow.spec});
    const auto* update = Finish(log).GetLast<StatusUpdate>();
    return update == nullptr ? std::nullopt : std::optional(update->status);
  }

  Coflow coflow;
  Snapshots backups;
};

TEST_F(RestoredLeadTest, SuccessIsNotFollowedByAMiss) {
  for (const Duration delay : {3s, 40s}) {
    SCOPED_TRACE(delay / 1s);
    OpenAndBackUp();
    for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowBytes);
    cluster->RunFor(delay);
    ASSERT_EQ(GetStatus(), Status::kComplete);
    GetHost(4).Kill();
    Restart(5);
    RestoreBackups();
    EXPECT_NE(GetStatus(), Status::kDemoted);
    cluster->RunFor(30s);
    EXPECT_EQ(GetStatus(), Status::kComplete);
  }
}

TEST_F(RestoredLeadTest, RestoredReceiversReportTheSuccessThatTheirWitnessesHave) {
  OpenAndBackUp();
  for (const HostId host : {4, 5}) backups[host] = GetHost(host).GetFileSystem().TakeSnapshot();
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowBytes);
  cluster->RunFor(40s);
  ASSERT_EQ(GetStatus(), Status::kComplete);
  DropFrames<WitnessPageFrame>(INT_MAX, [](const auto& frame) { return frame.owner >= 4; });
  RestoreBackups();
  cluster->RunFor(50ms);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_EQ(GetStatus(), Status::kComplete);
}

TEST_F(RestoredLeadTest, OldReceiverOfAMoveReportsTheSuccess) {
  OpenAndBackUp();
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
  cluster->RunFor(3s);
  for (auto& [host, backup] : backups) backup = GetHost(host).GetFileSystem().TakeSnapshot();
  for (const FlowId flow_id : {0, 1}) Send(coflow, {flow_id, 5, 6}, kFlowBytes);
  cluster->RunFor(40s);
  ASSERT_EQ(GetStatus(), Status::kComplete);
  GetHost(5).Kill();
  RestoreBackups();
  EXPECT_EQ(GetStatus(), Status::kComplete);
}

TEST_F(RestoredLeadTest, SenderOnTheLeadReportsTheSuccessOfAReceipt) {
  OpenAndBackUp();
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowBytes);
  cluster->RunFor(3s);
  ASSERT_EQ(GetStatus(), Status::kComplete);
  DropFrames<WitnessPageFrame>(INT_MAX);
  RestoreBackups();
  ASSERT_EQ(GetError(Send(coflow, {0, 4, 0}, kFlowBytes)), std::nullopt);
  for (const HostId host : {4, 5}) GetHost(host).Kill();
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(40s);
  EXPECT_EQ(GetStatus(), Status::kComplete);
}

TEST_F(RestoredLeadTest, CancelledCoflowDoesNotResume) {
  OpenAndBackUp();
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  cluster->RunFor(1s);
  RestoreBackups();
  EXPECT_EQ(GetStatus(), Status::kMissed);
}

TEST_F(RestoredLeadTest, AdmissionIsNotFollowedByADemotion) {
  OpenAndBackUp();
  DropFrames<DataFrame>(INT_MAX, [](const auto& frame) { return frame.offset > 500'000; });
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 1'000'000);
  cluster->RunFor(1s);
  ASSERT_EQ(GetStatus(), Status::kAdmitted);
  RestoreBackups();
  EXPECT_EQ(GetStatus(), Status::kAdmitted);
}

TEST_F(RestoredLeadTest, OldReceiverDoesNotAcceptAMovedFlow) {
  for (const bool restarts : {false, true}) {
    for (const bool repeats_move : {false, true}) {
      SCOPED_TRACE(testing::Message() << restarts << " " << repeats_move);
      OpenAndBackUp();
      GetHost(4).Kill();
      const MoveRequest move{coflow.spec, 4, 7};
      ASSERT_EQ(GetError(GetHost(0).Submit(move)), std::nullopt);
      cluster->RunFor(1s);
      RestoreBackups();
      if (restarts) Restart(7);
      StartHosts({4});
      cluster->RunFor(2s);
      const Log old_send = Send(coflow, {0, 4, 8}, kFlowBytes);
      Send(coflow, coflow.flows[1], kFlowBytes);
      cluster->RunFor(2s);
      if (repeats_move) {
        EXPECT_EQ(GetError(GetHost(0).Submit(move)), std::nullopt);
        EXPECT_EQ(GetError(Send(coflow, {0, 7, 6}, kFlowBytes)), std::nullopt);
      }
      EXPECT_EQ(GetError(old_send), repeats_move ? ErrorCode::kConflict : ErrorCode::kMissed);
    }
  }
}

// The lead learns of the success from host 5, but not where the flows of host 4 went.
TEST_F(RestoredLeadTest, NewReceiverIsNotToldThatItReceivesNothing) {
  OpenAndBackUp();
  for (const HostId host : {7, 8}) backups[host] = GetHost(host).GetFileSystem().TakeSnapshot();
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 7})), std::nullopt);
  Send(coflow, coflow.flows[1], kFlowBytes);
  ASSERT_EQ(GetError(Send(coflow, {0, 7, 6}, kFlowBytes)), std::nullopt);
  cluster->RunFor(1s);
  RestoreBackups();
  ASSERT_EQ(GetStatus(), Status::kComplete);
  EXPECT_EQ(GetError(GetHost(7).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
}

// Host 5 and its witnesses return to disks on which it has sealed its list from before the move.
TEST_F(RestoredLeadTest, NewReceiverDoesNotDeliverItsEarlierListAsComplete) {
  for (const std::string_view lead_fault : {"none", "restart", "crash"}) {
    SCOPED_TRACE(lead_fault);
    OpenAndBackUp();
    Send(coflow, coflow.flows[1], kFlowBytes);
    cluster->RunFor(1s);
    backups.clear();
    for (const HostId host : {5, 6, 7, 8})
      backups[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
    ASSERT_EQ(GetError(Send(coflow, {0, 5, 6}, kFlowBytes)), std::nullopt);
    ASSERT_EQ(ReadVerified(coflow, 5, kFlowBytes).size(), 2);
    cluster->RunFor(1s);
    if (lead_fault == "restart") Restart(0);
    if (lead_fault == "crash") GetHost(0).Kill();
    RestoreBackups();
    cluster->RunFor(3s);
    EXPECT_EQ(GetError(GetHost(5).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
    cluster->RunFor(120s);
    Restart(5);
    EXPECT_EQ(GetError(GetHost(5).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
    EXPECT_EQ(GetError(GetHost(5).Submit(ReadRequest{coflow.spec, {1}})), std::nullopt);
  }
}

// Host 4 and its witnesses return to disks on which it has sealed an attempt that was later
// replaced.
TEST_F(RestoredLeadTest, RestoredReceiverDoesNotDeliverAReplacedAttemptAsComplete) {
  for (const std::string_view lead_fault : {"none", "restart", "crash"}) {
    for (const uint64_t second_size : {kFlowBytes, kFlowBytes + 1}) {
      SCOPED_TRACE(testing::Message() << lead_fault << " " << second_size);
      OpenAndBackUp();
      Send(coflow, {0, 4, 8}, kFlowBytes);
      cluster->RunFor(3s);
      backups.clear();
      for (const HostId host : {4, 5, 6, 7})
        backups[host] = GetHost(host).GetFileSystem().TakeSnapshot();
      GetHost(8).LosePower();
      Restart(4, /*wipe_disk=*/true);
      Send(coflow, coflow.flows[1], kFlowBytes);
      ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], second_size)), std::nullopt);
      cluster->RunFor(3s);
      StartHosts({8});
      if (lead_fault == "restart") Restart(0);
      if (lead_fault == "crash") GetHost(0).Kill();
      RestoreBackups();
      const bool is_replaced = second_size != kFlowBytes;
      for (int start_count = 0; start_count < 2; ++start_count) {
        EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})),
                  is_replaced ? std::optional(ErrorCode::kDataLoss) : std::nullopt);
        Restart(4);
      }
      EXPECT_EQ(GetError(Send(coflow, {0, 4, 8}, kFlowBytes)).has_value(), is_replaced);
    }
  }
}

TEST_F(RestoredLeadTest, ListedSenderReportsTheSuccess) {
  OpenAndBackUp();
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowBytes);
  cluster->RunFor(3s);
  ASSERT_EQ(GetStatus(), Status::kComplete);
  for (const HostId host : {4, 5}) GetHost(host).Kill();
  RestoreBackups();
  cluster->RunFor(40s);
  EXPECT_EQ(GetStatus(), Status::kComplete);
}

TEST_F(RestoredLeadTest, ListedSenderReportsTheCancellation) {
  OpenAndBackUp();
  Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(1s);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  cluster->RunFor(1s);
  for (const HostId host : {4, 5}) GetHost(host).Kill();
  RestoreBackups();
  EXPECT_EQ(GetStatus(), Status::kMissed);
}

// Only host 8 keeps the success. Hosts 9 and 10 send different attempts to host 4.
TEST_F(RestoredLeadTest, AdoptedSuccessDoesNotAcceptAManifestThatMayHaveBeenReplaced) {
  for (const bool is_replaced : {false, true}) {
    SCOPED_TRACE(is_replaced);
    StartCluster(11);
    coflow = Create(0, {.timeout = 60s, .flows = {{0, 4, 9}, {1, 8, 10}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowBytes);
    cluster->RunFor(3s);
    for (HostId host = 0; host < 8; ++host)
      backups[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    GetHost(9).LosePower();
    if (is_replaced) Restart(4, /*wipe_disk=*/true);
    Send(coflow, {0, 4, 10}, kFlowBytes + 1);
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowBytes)), std::nullopt);
    cluster->RunFor(3s);
    RestoreBackups();
    ASSERT_EQ(GetStatus(), Status::kComplete);
    for (int start_count = 0; start_count < 2; ++start_count) {
      EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})),
                is_replaced ? std::optional(ErrorCode::kOutcomeUnknown) : std::nullopt);
      cluster->RunFor(3s);
      Restart(4);
    }
    const ReadRequest read{.spec = coflow.spec, .allow_unknown_status = true};
    EXPECT_EQ(GetError(GetHost(4).Submit(read)), std::nullopt);
    EXPECT_EQ(GetError(GetHost(8).Submit(ReadRequest{coflow.spec})), std::nullopt);
  }
}

TEST_F(RestoredLeadTest, ReplacedAttemptOfAShortCoflowIsNotDeliveredAsComplete) {
  for (const uint64_t second_size : {kFlowBytes, kFlowBytes + 1}) {
    SCOPED_TRACE(second_size);
    StartCluster(10);
    coflow = Create(0, {.timeout = 1s, .flows = {{0, 4, 8}, {1, 1, 9}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowBytes);
    cluster->RunFor(200ms);
    for (const HostId host : {4, 5, 6, 7})
      backups[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    GetHost(8).LosePower();
    Restart(4, /*wipe_disk=*/true);
    Send(coflow, coflow.flows[1], kFlowBytes);
    ASSERT_EQ(GetError(Send(coflow, {0, 4, 9}, second_size)), std::nullopt);
    cluster->RunFor(3s);
    RestoreBackups();
    EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})),
              second_size != kFlowBytes ? std::optional(ErrorCode::kDataLoss) : std::nullopt);
  }
}

}  // namespace
}  // namespace coflow
