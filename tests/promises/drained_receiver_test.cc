// A lead's drain waits for a receiver that has left the cluster file only if that lacks the
// success.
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

}  // namespace
}  // namespace coflow
