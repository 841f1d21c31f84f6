// A receiver of a recomputable coflow stops after it has reported its flows.
#include "core/scenario.h"

namespace coflow {
namespace {

using StoppedReceiverTest = ScenarioTest;

TEST_F(StoppedReceiverTest, RecomputableCoflowWaitsUntilItsFlowsAreSentAgain) {
  constexpr uint64_t kFlowSize = 1000;
  for (const Duration delay : {0s, 4s}) {
    Coflow coflow =
        Create(0, {.timeout = 60s, .flows = {{0, 4, 1}, {1, 5, 1}}, .recomputable = true});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowSize);
    cluster->RunFor(500ms);
    GetHost(4).Kill();
    cluster->RunFor(delay);
    Send(coflow, coflow.flows[1], kFlowSize);
    cluster->RunFor(1s);
    ASSERT_TRUE(GetHost(4).Start());
    ExpectOnTime(coflow);
    EXPECT_THAT(ReadVerified(coflow, 4, kFlowSize), testing::ElementsAre(0));
  }
}

}  // namespace
}  // namespace coflow
