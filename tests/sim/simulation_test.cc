#include "sim/simulation.h"

#include <gmock/gmock.h>

#include "sim/settings.h"

namespace coflow {
namespace {

using testing::HasSubstr;

nlohmann::ordered_json Simulate(const SimulationOptions& options) {
  return RunSimulation(options, LoadWorkload(options.workload).value()).value().json;
}

SimulationOptions MakeOptions(uint64_t seed, bool has_random_faults) {
  SimulationOptions options;
  options.workload.seed = seed;
  options.workload.duration_s = 2;
  options.has_random_faults = has_random_faults;
  return options;
}

TEST(SimulationTest, LightWorkloadIsOnTimeWithEitherStore) {
  for (const bool uses_real_store : {false, true}) {
    SimulationOptions options = MakeOptions(1, false);
    options.uses_real_store = uses_real_store;
    const auto result = Simulate(options);
    EXPECT_EQ(result["violations"], 0) << result;
    EXPECT_GT(result["on_time"].get<double>(), 0.9 * result["offered"].get<double>());
  }
}

TEST(SimulationTest, OutputDependsOnlyOnTheSeed) {
  for (const bool has_faults : {false, true}) {
    const auto result = Simulate(MakeOptions(1, has_faults));
    EXPECT_EQ(result["violations"], 0) << result;
    EXPECT_EQ(result["convergence_ms_max"].is_null(), !has_faults);
    EXPECT_EQ(result.dump(), Simulate(MakeOptions(1, has_faults)).dump());
    EXPECT_NE(result["event_count"], Simulate(MakeOptions(2, has_faults))["event_count"]);
  }
}

TEST(SimulationTest, OutputOfShardsDoesNotDependOnTheThreadCount) {
  SimulationOptions options = MakeOptions(1, false);
  options.cluster.fabric.rtt = std::chrono::milliseconds(1);
  const auto unsharded = Simulate(options);
  EXPECT_EQ(unsharded["shard_count"], 1);
  options.shard_count = 5;
  const auto sharded = Simulate(options);
  EXPECT_EQ(sharded["violations"], 0) << sharded;
  // Only the order of simultaneous events differs.
  EXPECT_NEAR(sharded["on_time_share"], unsharded["on_time_share"], 0.02);
  EXPECT_NEAR(sharded["datagrams_per_flow"], unsharded["datagrams_per_flow"],
              0.02 * unsharded["datagrams_per_flow"].get<double>());
  EXPECT_EQ(sharded["send_lag_ms"]["max"], 0);
  for (const size_t thread_count : {2, 8}) {
    options.thread_count = thread_count;
    EXPECT_EQ(Simulate(options).dump(), sharded.dump());
  }
}

TEST(SimulationTest, ShardsExcludeFaults) {
  SimulationOptions options = MakeOptions(1, true);
  options.shard_count = 2;
  const auto result = RunSimulation(options, LoadWorkload(options.workload).value());
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("no faults"));
}

TEST(SimulationTest, UnknownPolicyIsAnErrorThatListsThePolicies) {
  SimulationOptions options;
  options.policy_name = "lottery";
  const auto result = RunSimulation(options, LoadWorkload(options.workload).value());
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::AllOf(HasSubstr("coflow"), HasSubstr("lottery")));
}

TEST(SettingsTest, AppliesValidValuesAndNamesInvalidOnes) {
  SimulatedClusterOptions cluster;
  PolicyOptions policy;
  ASSERT_TRUE(ApplySetting("bulk_admission_share=0.25", cluster, policy));
  ASSERT_TRUE(ApplySetting("sync_latency_us=1500", cluster, policy));
  EXPECT_EQ(policy.bulk_admission_share, 0.25);
  EXPECT_EQ(cluster.disk.sync_latency, std::chrono::microseconds(1500));
  for (const char* assignment : {"mtu", "mtu=", "mtu=100", "mtu=nan", "mtu=1e9", "mtu2=1500"}) {
    const auto result = ApplySetting(assignment, cluster, policy);
    ASSERT_FALSE(result) << assignment;
    EXPECT_THAT(result.error().message, HasSubstr("mtu"));
  }
}

}  // namespace
}  // namespace coflow
