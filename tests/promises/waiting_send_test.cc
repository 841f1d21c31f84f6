// P4 for a Send whose receiver has acknowledged it, and then restarts or is lost.
#include "core/scenario.h"

namespace coflow {
namespace {

// The sender is no witness of the other hosts, so they exchange no heartbeats for other reasons.
class WaitingSendTest : public ScenarioTest {
 protected:
  static constexpr HostId kLead = 0;
  static constexpr HostId kReceiver = 10;
  static constexpr HostId kSender = 20;

  void SetUp() override { Start({.host_count = 30, .fabric = {.link_mbps = 100}}); }
  Coflow StartTransfer() {
    Coflow coflow = Launch(kLead, {.timeout = 60s, .flows = {{0, kReceiver, kSender}}}, 20 << 20);
    cluster->RunFor(300ms);
    return coflow;
  }
};

TEST_F(WaitingSendTest, FlowResumesAfterItsReceiverRestartsInAPartition) {
  const Coflow coflow = StartTransfer();
  cluster->GetFabric().Partition({kReceiver});
  Restart(kReceiver);
  cluster->RunFor(3s);
  cluster->GetFabric().HealPartitions();
  ExpectOnTime(coflow);
}

TEST_F(WaitingSendTest, SendToALostReceiverFailsAfterACancellation) {
  const Coflow coflow = StartTransfer();
  GetHost(kReceiver).Kill();
  Finish(GetHost(kLead).Submit(CancelRequest{coflow.spec}));
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  EXPECT_LT(cluster->GetTime(), coflow.deadline - 50s);
}

TEST_F(WaitingSendTest, SendToALostReceiverFailsAfterAMove) {
  for (const Duration move_delay : {0s, 10s}) {
    SetUp();
    const Coflow coflow = StartTransfer();
    GetHost(kReceiver).Kill();
    cluster->RunFor(move_delay);
    ASSERT_EQ(GetError(GetHost(kLead).Submit(MoveRequest{coflow.spec, kReceiver, 5})),
              std::nullopt);
    const Time move_time = cluster->GetTime();
    EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kConflict);
    EXPECT_LT(cluster->GetTime(), move_time + 10s);
  }
}

// K2102. Only the sender still knows the deadline.
TEST_F(WaitingSendTest, ReceiverThatRestartsWithoutItsLeadLearnsThatTheDeadlineHasPassed) {
  Start({.host_count = 8});
  Coflow stored = Create(0, {.timeout = 30s, .flows = {{0, 1, 2}, {1, 1, 3}}});
  Open(stored);
  const Log send_log = Send(stored, stored.flows[0], 1000);
  const Log read = GetHost(1).Submit(ReadRequest{stored.spec});
  cluster->RunFor(1s);
  GetHost(0).Kill();
  cluster->RunFor(28s);
  Restart(1);
  EXPECT_EQ(GetError(send_log), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(GetError(read), ErrorCode::kOutcomeUnknown);
  EXPECT_LT(cluster->GetTime(), stored.deadline + 13s);
}

}  // namespace
}  // namespace coflow
