#include <gmock/gmock.h>

#include <sstream>

#include "sim/campaign.h"

namespace coflow {
namespace {

constexpr uint64_t kSeedsPerTest = 5;

// The parameter is the first seed.
class CampaignVariantTest : public testing::TestWithParam<uint64_t> {
 protected:
  static void ExpectNoViolations(FaultMix fault_mix) {
    uint64_t complete_count = 0;
    for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
      const SeedReport report = RunScenario(GenerateScenario(seed, fault_mix));
      EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
      complete_count += report.complete_count;
    }
    EXPECT_GT(complete_count, kSeedsPerTest * 5);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, CampaignVariantTest,
                         testing::Range<uint64_t>(1, 41, kSeedsPerTest));

// In these seeds, a host that mirrors copies has lost all its witnesses, or has none yet.
TEST(MembershipCampaignTest, MirrorWithoutWitnessesFindsAnotherPartner) {
  for (const uint64_t seed : {12101993, 12103547, 12103816, 12104516}) {
    const SeedReport report = RunScenario(GenerateScenario(seed, FaultMix::kMembership));
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
  }
}

// In these seeds, one rack has about half of the hosts.
TEST(FailureDomainCampaignTest, EveryPromiseHoldsWhenRacksAndZonesFail) {
  for (const auto& [seed, fault_mix] : {std::pair(700044, FaultMix::kRackLoss),
                                        {701062, FaultMix::kRackLoss},
                                        {700073, FaultMix::kFailureDomains}}) {
    const SeedReport report = RunSeed(seed, fault_mix);
    EXPECT_THAT(report.violations.examples, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST_P(CampaignVariantTest, NoJobGetsWrongBytesBeyondTheFaultModel) {
  ExpectNoViolations(FaultMix::kManyDisks);
}

TEST_P(CampaignVariantTest, EveryPromiseHoldsWhenFaultsOutlastTheTimeouts) {
  ExpectNoViolations(FaultMix::kLongOutages);
}

TEST_P(CampaignVariantTest, EveryPromiseHoldsWhileHostsAreLostRemovedAndAdded) {
  ExpectNoViolations(FaultMix::kMembership);
}

TEST_P(CampaignVariantTest, EveryPromiseHoldsWhenAllHostsLosePowerTogether) {
  ExpectNoViolations(FaultMix::kPowerLoss);
}

// K1931. In these seeds, a receiver withdraws an offer or forgets a holder.
using SurplusCampaignTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, SurplusCampaignTest, testing::Values(175, 353, 44000034));

TEST_P(SurplusCampaignTest, HolderThatNoManifestNamesFreesItsCopy) {
  EXPECT_THAT(RunSeed(GetParam(), FaultMix::kOperations).violations.examples, testing::IsEmpty());
}

// Release 0.7.0 fails these with the bugs of journal/operations-campaign.md.
using OperationsCampaignTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, OperationsCampaignTest, testing::Values(3, 12, 27, 41, 44, 53));

TEST_P(OperationsCampaignTest, SuccessesGaugesAndOrphansAgreeWithTheDisks) {
  const SeedReport report = RunSeed(GetParam(), FaultMix::kOperations);
  EXPECT_THAT(report.violations.examples, testing::IsEmpty());
  EXPECT_GT(report.complete_count, 5U);
}

using DomainCampaignTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, DomainCampaignTest, testing::Range<uint64_t>(1, 7));

TEST_P(DomainCampaignTest, NoFlowIsLostWithARackOrAZone) {
  for (const FaultMix fault_mix : {FaultMix::kRackLoss, FaultMix::kFailureDomains}) {
    const SeedReport report = RunSeed(GetParam(), fault_mix);
    EXPECT_THAT(report.violations.examples, testing::IsEmpty());
    EXPECT_GT(report.complete_count, 5U);
  }
}

}  // namespace
}  // namespace coflow
