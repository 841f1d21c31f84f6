// A Send that cannot succeed ends soon after its deadline, and then holds nothing of its job.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using testing::HasSubstr;

using OverdueSendTest = ScenarioTest;
using NewClusterSendTest = QuorumTest;

TEST_F(NewClusterSendTest, SendWithoutAHistoryFailsAndNamesTheRemedy) {
  for (int variant = 0; variant < 12; ++variant) {
    SCOPED_TRACE(variant);
    StartCluster(6, {0, 1, 2});
    GetHost(4).Kill();
    AddHosts({0, 1, 2});
    cluster->RunFor(20s);
    const auto lead = static_cast<HostId>(variant / 4);
    Coflow coflow = Launch(lead,
                           {.timeout = (variant & 1) != 0 ? 5s : 200ms,
                            .finish_late = (variant & 2) != 0,
                            .flows = {{0, 0, 1}}},
                           1000);
    const Log send = coflow.sends[0];
    ASSERT_NE(GetError(send), std::nullopt);
    EXPECT_LT(cluster->GetTime(), coflow.deadline + 12s);
    if (GetError(send) != ErrorCode::kMissed) {
      EXPECT_THAT(send->GetLast<Error>()->message, HasSubstr("coflow init"));
    }
    if (!CanResume(coflow.spec)) continue;
    StartHosts({4});
    cluster->RunFor(10s);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 1000)),
              coflow.spec.finish_late ? std::nullopt : std::optional(ErrorCode::kMissed));
  }
}

// The receiver knows of the success, but cannot judge the attempt without its manifest.
TEST_F(OverdueSendTest, SendToAReceiverWithoutAQuorumEndsAndSucceedsLater) {
  Coflow coflow = Launch(0, {.timeout = 2s, .flows = {{0, 1, 0}}}, 1000);
  ExpectOnTime(coflow);
  for (const HostId host : {2, 3, 4}) GetHost(host).Kill();
  Restart(1, /*wipe_disk=*/true);
  const Log send = Send(coflow, coflow.flows[0], 1000);
  ASSERT_EQ(GetError(send), ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(send->GetLast<Error>()->message, HasSubstr("host 1 responds, but has no result"));
  EXPECT_LT(cluster->GetTime(), coflow.deadline + 12s);
  for (const HostId host : {2, 3, 4}) ASSERT_TRUE(GetHost(host).Start());
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 1000)), std::nullopt);
}

TEST_F(OverdueSendTest, ResponsesOfAnotherReceiverDoNotProlongASend) {
  Coflow coflow = Launch(0, {.timeout = 2s, .flows = {{0, 1, 0}, {1, 5, 0}}}, 1000);
  ExpectOnTime(coflow);
  for (const HostId host : {2, 3, 4, 5}) GetHost(host).Kill();
  Restart(1, /*wipe_disk=*/true);
  const Log send = Send(coflow, coflow.flows[1], 1000);
  while (!send->is_finished && cluster->GetTime() < coflow.deadline + 30s) {
    Send(coflow, coflow.flows[0], 1000);
    cluster->RunFor(500ms);
  }
  EXPECT_LT(cluster->GetTime(), coflow.deadline + 12s);
  ASSERT_EQ(GetError(send), ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(send->GetLast<Error>()->message, HasSubstr("host 5 is silent"));
}

TEST_F(OverdueSendTest, FailedSendOfALateCoflowDoesNotDelayADrain) {
  for (const bool is_recomputable : {false, true}) {
    SetUp();
    Coflow coflow = Create(0, {.timeout = 2s,
                               .finish_late = true,
                               .flows = {{0, 0, 1}},
                               .recomputable = is_recomputable});
    Open(coflow);
    cluster->RunFor(1s);
    GetHost(0).Kill();
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], 100'000)), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(GetHost(1).GetMetrics().sending_coflows, 0U);
    EXPECT_EQ(GetHost(1).GetMetrics().copy_memory_bytes, 0U);
    if (is_recomputable) continue;
    ASSERT_TRUE(GetHost(0).Start());
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 100'000)), std::nullopt);
  }
}

}  // namespace
}  // namespace coflow
