#include <gmock/gmock.h>

#include <sstream>

#include "sim/campaign.h"

namespace coflow {
namespace {

void ExpectNoViolations(FaultMix fault_mix, uint64_t first_seed = 1, uint64_t seed_count = 40) {
  uint64_t complete_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const SeedReport report = RunScenario(GenerateScenario(seed, fault_mix));
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
    complete_count += report.complete_count;
  }
  EXPECT_GT(complete_count, seed_count * 5);
}

// In these seeds, a host that mirrors copies has lost all its witnesses, or has none yet.
TEST(MembershipCampaignTest, MirrorWithoutWitnessesFindsAnotherPartner) {
  for (const uint64_t seed : {12101993, 12103547, 12103816, 12104516}) {
    const SeedReport report = RunScenario(GenerateScenario(seed, FaultMix::kMembership));
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(ManyDisksTest, NoJobGetsWrongBytesBeyondTheFaultModel) {
  ExpectNoViolations(FaultMix::kManyDisks);
}

TEST(LongOutageTest, EveryPromiseHoldsWhenFaultsOutlastTheTimeouts) {
  ExpectNoViolations(FaultMix::kLongOutages);
}

// These seeds are slow under the sanitizers, so they run as two tests.
TEST(MembershipCampaignTest, EveryPromiseHoldsWhileHostsAreLostRemovedAndAdded) {
  ExpectNoViolations(FaultMix::kMembership, /*first_seed=*/1, /*seed_count=*/20);
}

TEST(MembershipCampaignTest, EveryPromiseHoldsInFurtherSeeds) {
  ExpectNoViolations(FaultMix::kMembership, /*first_seed=*/21, /*seed_count=*/20);
}

TEST(PowerLossTest, EveryPromiseHoldsWhenAllHostsLosePowerTogether) {
  ExpectNoViolations(FaultMix::kPowerLoss);
}

}  // namespace
}  // namespace coflow
