#include "sim/performance_campaign.h"

#include <gmock/gmock.h>

#include "harness/workload_generator.h"

namespace coflow {
namespace {

using Json = nlohmann::ordered_json;

Json MakeRunResult(double on_time_share) {
  return {{"weighted_on_time_share", on_time_share},
          {"offered", 100},
          {"admitted", 50},
          {"admitted_missed", 0},
          {"at_risk", 0},
          {"violations", 0},
          {"violation_examples", Json::array()}};
}

TEST(PerformanceCampaignTest, SeedDeterminesItsScenario) {
  const auto scenario = DrawPerformanceScenario(3).value();
  EXPECT_GT(scenario.trace.coflows.size(), 1500);
  EXPECT_EQ(DrawPerformanceScenario(3)->trace.ComputeFingerprint(),
            scenario.trace.ComputeFingerprint());
  EXPECT_NE(DrawPerformanceScenario(4)->description, scenario.description);
}

TEST(PerformanceCampaignTest, SummaryComparesEachAlternativeWhereItRan) {
  PerformanceSummary summary;
  summary.Add({1, "", {{"defaults", MakeRunResult(0.9)}, {"fifo", MakeRunResult(0.8)}}});
  summary.Add({2, "", {{"defaults", MakeRunResult(0.9)}, {"fifo", MakeRunResult(0.94)}}});
  summary.Add({3, "", {{"defaults", MakeRunResult(0.5)}}});
  const Json fifo = summary.ToJson()["alternatives"]["fifo"];
  EXPECT_EQ(fifo["seeds"], 2);
  EXPECT_NEAR(fifo["mean_difference"].get<double>(), 3, 1e-9);
  EXPECT_EQ(fifo["within_tolerance_share"], 0.5);
  EXPECT_EQ(fifo["large_losses"], 1);
  EXPECT_EQ(fifo["worst_seeds"][0]["seed"], 2);
}

TEST(PerformanceCampaignTest, UnknownAlternativeIsRefused) {
  EXPECT_THAT(RunPerformanceSeed(3, {.alternatives = {"lifo"}}).error().message,
              testing::HasSubstr("got \"lifo\""));
}

TEST(PerformanceCampaignTest, NestedGathersCompleteOnAnIdleCluster) {
  SimulationOptions options;
  options.workload = {
      .link_mbps = 10'000, .duration_s = 1, .job = {.uses_gathers = true, .replica_count = 2}};
  const WorkloadProfile profile{.leaf_count = {9, 9},
                                .total_bytes = {9e3, 9e3},
                                .timeout_s = {0.2, 0.2},
                                .handler_times = {.median_us = 1000, .query_sigma = 0},
                                .nested_share = 1};
  Trace trace = GenerateTrace(profile, options.workload, /*coflows_per_s=*/30).value();
  ASSERT_TRUE(AssignApis(options.workload.job, trace));
  ASSERT_EQ(trace.nested_gathers.size(), 3 * trace.coflows.size());
  const Json result = RunSimulation(options, trace).value().json;
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["on_time_share"], 1);
  EXPECT_GE(result["handler_calls_per_flow"], 3);
}

}  // namespace
}  // namespace coflow
