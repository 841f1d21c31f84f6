#include <gmock/gmock.h>

#include "promises/power_loss_scenario.h"
#include "sim/campaign.h"

namespace coflow {
namespace {

TEST(PowerLossTest, EveryPromiseHoldsWhenAllHostsLosePowerTogether) {
  uint64_t complete_count = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const SeedReport report = RunScenario(GeneratePowerLossScenario(seed));
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
    complete_count += report.complete_count;
  }
  EXPECT_GT(complete_count, 40U * 5);
}

}  // namespace
}  // namespace coflow
