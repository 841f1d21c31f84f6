#include "core/scenario.h"

namespace coflow {
namespace {

using RepairTest = ScenarioTest;

TEST_F(RepairTest, ShuffleThatNeedsTheWholePortDoesNotStarveARepair) {
  constexpr uint64_t kFlowBytes = 30'000;
  Start({.host_count = 8});
  const Coflow stored = Launch(1, {.timeout = 900ms, .flows = MakeFanIn(0, 2, 4)}, kFlowBytes);
  ExpectOnTime(stored);
  GetHost(0).Kill();
  GetHost(0).GetFileSystem().Wipe();
  // One holder is paused until the shuffle is under way and protected.
  GetHost(2).Pause();
  ASSERT_TRUE(GetHost(0).Start());
  Launch(1, {.timeout = 8s, .weight = kMaxWeight, .flows = MakeFanIn(0, 3, 5)}, 15'000'000);
  cluster->RunFor(1s);
  GetHost(2).Resume();
  // Queries take all that the shuffle leaves.
  for (int index = 0; index < 40; ++index) {
    Launch(0, {.timeout = 300ms, .flows = MakeFanIn(0, 3, 5)}, 50'000);
    cluster->RunFor(50ms);
  }
  EXPECT_EQ(GetHost(0).GetMetrics().flows_recovered, 4);
}

}  // namespace
}  // namespace coflow
