#include "core/scenario.h"

namespace coflow {
namespace {

using RetryOrderTest = ScenarioTest;

// Each local flow of the bulk coflow repeats a CopyOffer whose urgency has ended.
TEST_F(RetryOrderTest, ExpiredUrgenciesDoNotStarveBackgroundRetries) {
  Start({.host_count = 4, .fabric = {.link_mbps = 100}});
  std::vector<ExpectedFlow> flows(400, {0, 1, 1});
  for (FlowId id = 0; id < flows.size(); ++id) flows[id].id = id;
  Launch(0, {.timeout = 600s, .flows = flows}, 1'000'000);
  cluster->RunFor(3s);
  Coflow coflow = Create(0, {.timeout = 2s, .finish_late = true, .flows = {{0, 3, 2}}});
  Open(coflow);
  const Log watch = GetHost(1).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(17s);
  EXPECT_FALSE(watch->is_finished);
}

}  // namespace
}  // namespace coflow
