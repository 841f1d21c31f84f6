#include "core/scenario.h"

namespace coflow {
namespace {

using RemovedLeadSendTest = ScenarioTest;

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
