// A receiver's Read when the lead is lost before its announcement of the success has arrived.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Host 0 leads. Flow 0 goes to `receiver`, which is down from its sync until the lead is lost.
class LostLeadTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowSize = 30'000;

  void SyncFirstFlow(Duration timeout, std::chrono::seconds retention = 0s) {
    coflow = Create(
        0, {.timeout = timeout, .flows = {{0, receiver, 1}, {1, 1, 0}}, .retention = retention});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowSize);
    cluster->RunFor(200ms);
    GetHost(receiver).Kill();
  }
  void CompleteAndLoseLead() {
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowSize)), std::nullopt);
    GetHost(0).Kill();
  }
  std::optional<ErrorCode> GetReadError() {
    return GetError(GetHost(receiver).Submit(ReadRequest{coflow.spec}));
  }

  HostId receiver = 4;
  Coflow coflow;
};

TEST_F(LostLeadTest, ReceiverLearnsOfTheSuccessFromTheWitnesses) {
  for (const Duration timeout : {900ms, 10'000ms}) {
    for (const Duration outage : {0s, 100s}) {
      Start({.host_count = 8});
      SyncFirstFlow(timeout);
      CompleteAndLoseLead();
      cluster->RunFor(outage);
      ASSERT_TRUE(GetHost(receiver).Start());
      EXPECT_THAT(ReadVerified(coflow, receiver, kFlowSize), ElementsAre(0));
    }
  }
}

// `coflow prune` releases the coflows that a listing with a minimum age returns.
TEST_F(LostLeadTest, PruneFreesEveryKindOfHoldingOfARemovedLead) {
  for (int variant = 0; variant < 48; ++variant) {
    SCOPED_TRACE(variant);
    const bool is_sealed = (variant & 1) != 0;
    Start({.host_count = 8, .node = {.missed_retention = 1h}});
    coflow = Create(0, {.timeout = (variant & 2) != 0 ? 1h : 900ms,
                        .finish_late = (variant & 4) != 0,
                        .flows = {{0, receiver, 1}, {1, is_sealed ? HostId{1} : receiver, 2}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowSize);
    cluster->RunFor(500ms);
    GetHost(0).Kill();
    cluster->RunFor(2s);
    if (variant / 16 == 1) Restart(receiver);
    cluster->RunFor(10s);
    GetHost(receiver).SetDraining((variant & 8) != 0);
    cluster->SetMembers({0}, /*is_member=*/false);
    if (variant / 16 == 2) Restart(receiver);
    cluster->RunFor(3 * cluster->GetOptions().node.outcome_timeout);
    const Log list = GetHost(receiver).Submit(ListRequest{{.min_age = 0s}});
    ASSERT_THAT(Finish(list).GetLast<ReportList>()->reports, testing::SizeIs(1));
    EXPECT_EQ(GetError(GetHost(receiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    EXPECT_EQ(GetHost(receiver).GetMetrics().inbound_coflows, 0U);
  }
}

TEST_F(LostLeadTest, RetentionStartsWithoutARead) {
  SyncFirstFlow(900ms, /*retention=*/10s);
  CompleteAndLoseLead();
  DropFrames<LeadFactFrame>(INT_MAX);
  ASSERT_TRUE(GetHost(receiver).Start());
  cluster->RunFor(20s);
  EXPECT_EQ(GetHost(receiver).GetMetrics().stored_bytes, kFlowSize);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(60s);
  EXPECT_EQ(GetHost(receiver).GetMetrics().stored_bytes, 0U);
}

TEST_F(LostLeadTest, RestartedWitnessesCountOnceTheLeadIsRemoved) {
  SyncFirstFlow(900ms);
  CompleteAndLoseLead();
  for (const HostId witness : {1, 2, 3}) Restart(witness);
  ASSERT_TRUE(GetHost(receiver).Start());
  EXPECT_EQ(GetReadError(), ErrorCode::kOutcomeUnknown);
  cluster->SetMembers({0}, /*is_member=*/false);
  // The witnesses free the lead's facts after copy_retention.
  cluster->RunFor(2h);
  EXPECT_THAT(ReadVerified(coflow, receiver, kFlowSize), ElementsAre(0));
}

// K1904. Witness 3 is lost with the lead, and witness 2 gets the success only from a deputy. The
// host that knows of the announcement is no voter.
TEST_F(LostLeadTest, SuccessThatAnotherReceiverOrAHolderHasRecordedIsFinal) {
  for (const HostId other_receiver : {0, 10}) {
    SCOPED_TRACE(other_receiver);
    Start({.host_count = 12});
    const HostId last_sender = other_receiver == 0 ? 9 : 0;
    coflow =
        Create(0, {.timeout = 5s, .flows = {{0, receiver, 9}, {1, other_receiver, last_sender}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowSize);
    cluster->RunFor(200ms);
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      return datagram.source != 0 ||
             (datagram.destination != 2 && datagram.destination != receiver);
    });
    CompleteAndLoseLead();
    GetHost(3).Kill();
    EXPECT_THAT(ReadVerified(coflow, receiver, kFlowSize), ElementsAre(0));
  }
}

TEST_F(LostLeadTest, WitnessesKeepTheSuccessUntilEveryReceiverHasIt) {
  SyncFirstFlow(900ms);
  CompleteAndLoseLead();
  cluster->SetMembers({0}, /*is_member=*/false);
  GetHost(2).SetDraining(true);
  cluster->RunFor(90min);
  EXPECT_EQ(GetHost(2).GetMetrics().witnessed_hosts, 1U);
  ASSERT_TRUE(GetHost(receiver).Start());
  cluster->RunFor(10s);
  EXPECT_EQ(GetHost(2).GetMetrics().witnessed_hosts, 0U);
  EXPECT_THAT(ReadVerified(coflow, receiver, kFlowSize), ElementsAre(0));
  cluster->RunFor(1h);
  EXPECT_EQ(GetHost(2).GetMetrics().witness_facts, 0U);
}

// K2055. The lead's disk has the running coflow, and only its witnesses have had the success.
TEST_F(LostLeadTest, SuccessDoesNotBecomeAMissAfterAnUndoneRemovalOfTheLead) {
  Start({.host_count = 8, .node = {.retry_period = 2s, .copy_retention = 10s}});
  coflow = Create(0, {.timeout = 3s, .flows = {{0, receiver, 5}}});
  Open(coflow);
  cluster->RunFor(1s);
  GetHost(0).GetDisk().SetOptions({.sync_latency = 1h});
  Send(coflow, coflow.flows[0], kFlowSize);
  cluster->RunFor(1s);
  GetHost(0).LosePower();
  GetHost(0).GetDisk().SetOptions({});
  cluster->SetMembers({0}, /*is_member=*/false);
  ASSERT_THAT(ReadVerified(coflow, receiver, kFlowSize), ElementsAre(0));
  ASSERT_EQ(GetError(GetHost(receiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(60s);
  cluster->SetMembers({0}, /*is_member=*/true);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_EQ(GetError(GetHost(0).Submit(WatchRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
}

TEST_F(LostLeadTest, DrainedLeadLeavesItsWitnessesNoSuccessToKeep) {
  coflow = Launch(0, {.timeout = 30s, .flows = {{0, receiver, 1}}}, kFlowSize);
  ExpectOnTime(coflow);
  const auto drain_host = [&](HostId host) {
    GetHost(host).SetDraining(true);
    return cluster->RunUntil([&] { return CountDrainWork(GetHost(host).GetMetrics()) == 0; }, 60s);
  };
  ASSERT_EQ(GetError(GetHost(receiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  ASSERT_TRUE(drain_host(0));
  GetHost(0).Kill();
  GetHost(receiver).Kill();
  cluster->OmitMembers({0});
  Restart(2);
  EXPECT_TRUE(drain_host(2));
}

TEST_F(LostLeadTest, UndecidedCoflowStaysUnknown) {
  SyncFirstFlow(900ms);
  GetHost(0).Kill();
  ASSERT_TRUE(GetHost(receiver).Start());
  EXPECT_EQ(GetReadError(), ErrorCode::kOutcomeUnknown);
}

// Its deputy copies the fact to the other witnesses, but the lead could still supersede it.
TEST_F(LostLeadTest, SuccessThatReachedOneWitnessIsNotFinal) {
  SyncFirstFlow(10s);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 0 || datagram.destination == 1 ||
           !HasFrame<WitnessWriteFrame>(datagram);
  });
  const Log send = Send(coflow, coflow.flows[1], kFlowSize);
  cluster->RunFor(1s);
  ASSERT_TRUE(send->replies.empty());
  GetHost(0).Kill();
  cluster->RunFor(60s);
  ASSERT_TRUE(GetHost(receiver).Start());
  EXPECT_EQ(GetReadError(), ErrorCode::kOutcomeUnknown);
  ASSERT_TRUE(GetHost(0).Start());
  cluster->RunFor(5s);
  EXPECT_THAT(ReadVerified(coflow, receiver, kFlowSize), ElementsAre(0));
}

TEST_F(LostLeadTest, SuccessOnOneDiskIsNotFinalInAClusterOfThree) {
  Start({.host_count = 3});
  receiver = 1;
  coflow = Create(0, {.timeout = 4s, .flows = {{0, receiver, 2}}});
  Open(coflow);
  cluster->RunFor(1s);
  // The receiver's replica gets the success, which is never announced.
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 0 || (datagram.destination == 1 && !HasFrame<StatusFrame>(datagram));
  });
  Send(coflow, coflow.flows[0], kFlowSize);
  EXPECT_EQ(GetReadError(), ErrorCode::kOutcomeUnknown);
  GetHost(0).Kill();
  cluster->RunFor(60s);
  EXPECT_THAT(ReadVerified(coflow, receiver, kFlowSize), ElementsAre(0));
}

TEST_F(LostLeadTest, SupersededSuccessOfARemovedLeadDoesNotCount) {
  for (const Duration outage : {0h, 2h}) {
    Start({.host_count = 6});
    receiver = 1;
    coflow = Create(0, {.timeout = 8s, .flows = {{0, receiver, 4}}});
    Open(coflow);
    cluster->RunFor(1s);
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.source != 0 || datagram.destination == 1;
    });
    const Log send = Send(coflow, coflow.flows[0], kFlowSize);
    cluster->RunFor(2s);
    GetHost(receiver).Kill();
    GetHost(0).Kill();
    cluster->GetFabric().SetFilter(nullptr);
    GetHost(0).GetFileSystem().Wipe();
    ASSERT_TRUE(GetHost(0).Start());
    ASSERT_EQ(GetError(send), ErrorCode::kMissed);
    cluster->RunFor(90s);
    GetHost(0).Kill();
    cluster->SetMembers({0}, /*is_member=*/false);
    cluster->RunFor(outage);
    ASSERT_TRUE(GetHost(receiver).Start());
    EXPECT_EQ(GetReadError(), ErrorCode::kOutcomeUnknown);
  }
}

TEST_F(LostLeadTest, MovedReceiverLearnsOfTheMoveFromTheWitnesses) {
  SyncFirstFlow(10s);
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, receiver, 5})), std::nullopt);
  Send(coflow, {0, 5, 1}, kFlowSize);
  CompleteAndLoseLead();
  ASSERT_TRUE(GetHost(receiver).Start());
  EXPECT_EQ(GetReadError(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace coflow
