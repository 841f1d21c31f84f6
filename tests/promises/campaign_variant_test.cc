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

// The campaign's coflows are too narrow for pulls at the default threshold.
TEST(PullFaultTest, EveryPromiseHoldsWhenNarrowCoflowsArePulled) {
  bool has_pulled = false;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Scenario scenario = GenerateScenario(seed);
    scenario.cluster.node.transport.sampled_flow_count = 1;
    for (ScriptedCoflow& coflow : scenario.scripted_coflows) {
      coflow.options.has_fixed_senders = std::ranges::none_of(
          coflow.options.flows,
          [](const ExpectedFlow& flow) { return flow.sender == kUnknownHost; });
    }
    std::ostringstream log;
    const SeedReport report = RunScenario(std::move(scenario), has_pulled ? nullptr : &log);
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
    has_pulled |= log.str().find("Pull") != std::string::npos;
  }
  EXPECT_TRUE(has_pulled);
}

}  // namespace
}  // namespace coflow
