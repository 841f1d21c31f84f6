#include "sim/campaign.h"

#include <gmock/gmock.h>

#include <sstream>

namespace coflow {
namespace {

constexpr uint64_t kSeedsPerTest = 10;

class CampaignTest : public testing::TestWithParam<uint64_t> {};

TEST_P(CampaignTest, KeepsEveryPromise) {
  SeedReport total;
  RunCampaign(GetParam(), kSeedsPerTest, /*thread_count=*/2, [&](const SeedReport& report) {
    EXPECT_THAT(report.violations.examples, testing::IsEmpty())
        << "replay: coflow sim --campaign " << report.seed << ":1 --verbose";
    total.Merge(report);
  });
  EXPECT_GT(total.fault_count, kSeedsPerTest);
  EXPECT_GT(total.complete_count, total.coflow_count / 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CampaignTest, testing::Range<uint64_t>(1, 300, kSeedsPerTest));

TEST(ShardCampaignTest, NoQueryGetsAnotherShardOrVersion) {
  SeedReport total;
  const auto handle_report = [&](const SeedReport& report) {
    EXPECT_THAT(report.violations.examples, testing::IsEmpty())
        << "replay: coflow sim --campaign " << report.seed << ":1 --fault-mix shards --verbose";
    total.Merge(report);
  };
  RunCampaign(1, kSeedsPerTest, /*thread_count=*/2, handle_report, FaultMix::kShards);
  EXPECT_GT(total.fault_count, kSeedsPerTest);
  EXPECT_GT(total.complete_count, total.coflow_count / 2);
}

// The receiver is down during the move, and the lead then restarts.
TEST(CampaignReplayTest, RelayedSuccessTellsAReplacedReceiverOfTheMove) {
  RunCampaign(31043616, 1, /*thread_count=*/1, [](const SeedReport& report) {
    EXPECT_THAT(report.violations.examples, testing::IsEmpty());
  });
}

TEST(CampaignReplayTest, ASeedRepeatsEveryFrame) {
  std::ostringstream first_log;
  std::ostringstream second_log;
  RunScenario(GenerateScenario(1), &first_log);
  RunScenario(GenerateScenario(1), &second_log);
  EXPECT_NE(first_log.str().find("OfferFrame"), std::string::npos);
  EXPECT_TRUE(first_log.str() == second_log.str());
}

}  // namespace
}  // namespace coflow
