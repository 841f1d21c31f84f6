#include "core/scenario.h"

namespace coflow {
namespace {

using RemovedLeadSendTest = ScenarioTest;

TEST_F(RemovedLeadSendTest, SendEndsOnceItsReceiverIsRemovedAndItsLeadHasNoRecord) {
  for (const bool restarts_first : {true, false}) {
    Start({.host_count = 7});
    GetHost(2).Kill();
    const Coflow coflow = Launch(
        0, {.timeout = 1h, .finish_late = true, .flows = {{0, 2, 1}}, .recomputable = true}, 1000);
    for (const bool is_first_step : {true, false}) {
      cluster->RunFor(10s);
      EXPECT_EQ(GetHost(1).GetMetrics().sending_coflows, 1U);
      is_first_step == restarts_first ? Restart(0) : cluster->SetMembers({2}, false);
    }
    cluster->RunFor(10s);
    EXPECT_EQ(GetHost(1).GetMetrics().sending_coflows, 0U);
    EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kOutcomeUnknown);
  }
}

// K832: neither the flow nor its copy may block the sender's drain.
TEST_F(RemovedLeadSendTest,
       SenderOfAStoredFlowDrainsOnceItsReceiverIsRemovedAndItsLeadHasNoRecord) {
  for (const bool restarts_first : {true, false}) {
    Start({.host_count = 7});
    GetHost(2).Kill();
    const Coflow coflow =
        Launch(0, {.timeout = 500ms, .finish_late = true, .flows = {{0, 2, 1}}}, 1000);
    for (const bool is_first_step : {true, false}) {
      cluster->RunFor(10s);
      is_first_step == restarts_first ? Restart(0) : cluster->SetMembers({2}, false);
    }
    cluster->RunFor(10s);
    EXPECT_EQ(GetHost(1).GetMetrics().sending_coflows, 0U);
    EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kOutcomeUnknown);
    GetHost(1).SetDraining(true);
    EXPECT_TRUE(
        cluster->RunUntil([&] { return CountDrainWork(GetHost(1).GetMetrics()) == 0; }, 20s));
  }
}

TEST_F(RemovedLeadSendTest, SendEndsOnceItsLeadAndReceiverAreDeclaredRemoved) {
  for (const bool finish_late : {false, true}) {
    Start({.host_count = 6});
    Coflow coflow =
        Create(0, {.timeout = 1h, .finish_late = finish_late, .flows = MakeFanIn(0, 1, 2)});
    Open(coflow);
    const Log send = Send(coflow, coflow.flows[0], 1000);
    cluster->RunFor(1s);
    GetHost(0).Kill();
    cluster->RunFor(20s);
    EXPECT_EQ(GetHost(1).GetMetrics().sending_coflows, 1U);
    cluster->SetMembers({0}, false);
    cluster->RunFor(5s);
    ASSERT_EQ(GetHost(1).GetMetrics().sending_coflows, 0U);
    EXPECT_EQ(GetError(send), ErrorCode::kOutcomeUnknown);
  }
}

}  // namespace
}  // namespace coflow
