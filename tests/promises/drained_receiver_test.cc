// A lead's drain waits for a receiver that has left the cluster file only if that lacks the
// success.
#include "core/replication/candidate_order.h"
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

class DrainedReceiverTest : public QuorumTest {
 protected:
  static constexpr HostId kReceiver = 4;

  Coflow LaunchToReceiver() {
    return Launch(0, {.timeout = 5s, .flows = {{0, kReceiver, sender}}}, kFlowBytes);
  }
  // Also kills the receiver.
  Coflow CompleteWithoutTellingReceiver() {
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return !HasFrame<StatusFrame>(datagram,
                                    [](const auto& frame) { return frame.outcome.IsSuccess(); });
    });
    Coflow coflow = LaunchToReceiver();
    EXPECT_THAT(GetStatuses(coflow.watch), testing::Contains(Status::kComplete));
    GetHost(kReceiver).Kill();
    cluster->GetFabric().SetFilter(nullptr);
    return coflow;
  }
  bool DrainLead() {
    GetHost(0).SetDraining(true);
    return cluster->RunUntil([&] { return GetHost(0).GetMetrics().unrecorded_outcomes == 0; }, 30s);
  }
};

TEST_F(DrainedReceiverTest, RestartedLeadDrainsAfterTheReceiverHasLeft) {
  // After the longer outage, the receiver has erased its facts.
  for (const Duration lead_outage : {0s, 100s}) {
    SCOPED_TRACE(lead_outage / 1s);
    StartCluster(6);
    const Coflow coflow = LaunchToReceiver();
    ExpectOnTime(coflow);
    GetHost(0).Kill();
    ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
    cluster->RunFor(lead_outage);
    ASSERT_TRUE(DrainHost(kReceiver));
    GetHost(kReceiver).Kill();
    cluster->OmitMembers({kReceiver});
    StartHosts({0});
    cluster->RunFor(2s);
    EXPECT_TRUE(DrainLead());
  }
}

// U45.
TEST_F(DrainedReceiverTest, LeadFindsADeputyBeyondTheFirstCandidates) {
  StartCluster(32);
  NodeOptions options;
  options.membership = std::make_shared<Membership>(GetHost(0).GetMembership());
  const std::vector<HostId> candidates =
      ListLikelyVoters(options, kReceiver, kVoterCount, [](HostId /*host*/) { return true; });
  HostId lead = 0;
  while (lead == kReceiver || std::ranges::count(candidates, lead) > 0) ++lead;
  for (const HostId host : candidates) {
    GetHost(host).Kill();
    cluster->RunFor(15s);
  }
  DropFrames<StatusAckFrame>(INT_MAX,
                             [](const StatusAckFrame& frame) { return frame.outcome.IsSuccess(); });
  const Coflow coflow = Launch(lead, {.timeout = 5s, .flows = {{0, kReceiver, lead}}}, kFlowBytes);
  ExpectOnTime(coflow);
  ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  GetHost(kReceiver).Kill();
  cluster->OmitMembers({kReceiver});
  ASSERT_GT(GetHost(lead).GetMetrics().unrecorded_outcomes, 0U);
  GetHost(lead).SetDraining(true);
  EXPECT_TRUE(
      cluster->RunUntil([&] { return GetHost(lead).GetMetrics().unrecorded_outcomes == 0; }, 120s));
}

TEST_F(DrainedReceiverTest, OmittedReceiverThatLacksTheSuccessIsAwaited) {
  const Coflow coflow = CompleteWithoutTellingReceiver();
  cluster->OmitMembers({kReceiver});
  EXPECT_FALSE(DrainLead());
  AddHosts({kReceiver});
  EXPECT_TRUE(DrainLead());
  EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowBytes), testing::ElementsAre(0));
}

TEST_F(DrainedReceiverTest, NewHostWithTheIdOfARemovedReceiverLearnsTheSuccess) {
  for (const bool is_id_reused : {true, false}) {
    StartCluster(6);
    const Coflow coflow = CompleteWithoutTellingReceiver();
    RemoveHosts({kReceiver});
    EXPECT_TRUE(DrainLead());
    cluster->RunFor(100s);
    Restart(0);
    cluster->RunFor(100s);
    EXPECT_EQ(GetHost(0).GetMetrics().unreachable_peers, 0U);
    if (is_id_reused) {
      AddHosts({kReceiver});
      EXPECT_THAT(ReadVerified(coflow, kReceiver, kFlowBytes), testing::ElementsAre(0));
    }
    cluster->RunFor(is_id_reused ? 30s : cluster->GetOptions().node.copy_retention);
    EXPECT_EQ(GetHost(0).GetMetrics().lead_coflows, 0U);
  }
}

TEST_F(DrainedReceiverTest, LateCoflowEndsWithoutAReceiverThatReleasedItAndLeft) {
  for (const bool is_declared : {false, true}) {
    for (const bool has_all_flows : {true, false}) {
      SCOPED_TRACE(testing::Message() << is_declared << has_all_flows);
      StartCluster(6);
      Coflow coflow = Create(0, {.timeout = 2s,
                                 .finish_late = true,
                                 .flows = {{0, kReceiver, 1}, {1, kReceiver, 1}, {2, 5, 1}}});
      Open(coflow);
      Send(coflow, coflow.flows[0], kFlowBytes);
      if (has_all_flows) Send(coflow, coflow.flows[1], kFlowBytes);
      cluster->RunFor(3s);
      GetHost(0).Kill();
      ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
      ASSERT_TRUE(DrainHost(kReceiver));
      GetHost(kReceiver).Kill();
      is_declared ? cluster->SetMembers({kReceiver}, false) : cluster->OmitMembers({kReceiver});
      StartHosts({0});
      cluster->RunFor(3s);
      const Log send = Send(coflow, coflow.flows[2], kFlowBytes);
      cluster->RunFor(30s);
      EXPECT_EQ(GetHost(0).GetMetrics().running_lead_coflows, 0U);
      EXPECT_EQ(GetError(send), has_all_flows ? std::nullopt : std::optional(ErrorCode::kMissed));
      EXPECT_TRUE(DrainLead());
    }
  }
}

TEST_F(DrainedReceiverTest, UnreleasedFlowsOfARemovedReceiverCanStillBeMoved) {
  Coflow coflow =
      Create(0, {.timeout = 2s, .finish_late = true, .flows = {{0, kReceiver, 1}, {1, 5, 1}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(3s);
  RemoveHosts({kReceiver});
  Restart(0);
  Send(coflow, coflow.flows[1], kFlowBytes);
  cluster->RunFor(60s);
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, kReceiver, 3})), std::nullopt);
  EXPECT_EQ(GetError(Send(coflow, {0, 3, 1}, kFlowBytes)), std::nullopt);
}

}  // namespace
}  // namespace coflow
