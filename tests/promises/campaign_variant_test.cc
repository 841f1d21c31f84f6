#include <gmock/gmock.h>

#include <sstream>

#include "sim/campaign.h"

namespace coflow {
namespace {

TEST(ManyDisksTest, NoJobGetsWrongBytesBeyondTheFaultModel) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const SeedReport report = RunScenario(GenerateScenario(seed, FaultMix::kManyDisks));
    EXPECT_THAT(report.violations.counts, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(PowerLossTest, EveryPromiseHoldsWhenAllHostsLosePowerTogether) {
  uint64_t complete_count = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const SeedReport report = RunScenario(GenerateScenario(seed, FaultMix::kPowerLoss));
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
    complete_count += report.complete_count;
  }
  EXPECT_GT(complete_count, 40U * 5);
}

}  // namespace
}  // namespace coflow
