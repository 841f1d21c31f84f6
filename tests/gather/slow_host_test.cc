// The gathers of healthy leads while hosts are slow or fail, under the load of slow_hosts_bench.
#include <gtest/gtest.h>

#include "core/services.h"
#include "sim/slow_host_run.h"

namespace coflow {
namespace {

constexpr uint32_t kMatrixHostCount = 36;
constexpr uint32_t kMatrixZoneSize = kMatrixHostCount / 3;
constexpr SlowHostLoad kMatrixLoad{.host_count = kMatrixHostCount, .mean_width = 16};

SimulatedSlowHostResult Simulate(const SlowHostLoad& load, const HostFault& fault) {
  SimulatedSlowHostResult result = SimulateSlowHosts(load, fault, MakeSlowHostClusterOptions());
  EXPECT_EQ(result.corrupt_count, 0);
  return result;
}

void ExpectFaultIsHidden(const SlowHostLoad& load, const HostFault& fault) {
  const SimulatedSlowHostResult result = Simulate(load, fault);
  EXPECT_GE(result.GetOnTimeShare(), 0.99);
  EXPECT_LE(result.GetRunsPerCall(), 1.1);
}

std::string GetFaultName(const testing::TestParamInfo<HostFaultKind>& info) {
  std::string name(kHostFaultNames.at(static_cast<size_t>(info.param)));
  std::ranges::replace(name, '-', '_');
  return name;
}

using HostFaultTest = testing::TestWithParam<HostFaultKind>;
INSTANTIATE_TEST_SUITE_P(Kinds, HostFaultTest,
                         testing::Values(HostFaultKind::kKilled, HostFaultKind::kPaused,
                                         HostFaultKind::kStuck, HostFaultKind::kSlow,
                                         HostFaultKind::kFailing, HostFaultKind::kSlowCpu,
                                         HostFaultKind::kShortPauses, HostFaultKind::kDelayedLink,
                                         HostFaultKind::kNarrowLink, HostFaultKind::kFlappingLink,
                                         HostFaultKind::kCutPairs, HostFaultKind::kOneWayCuts,
                                         HostFaultKind::kLossyLink, HostFaultKind::kPartlyStuck,
                                         HostFaultKind::kSlowBursts),
                         GetFaultName);

HostFault MakeFault(HostFaultKind kind, uint32_t victim_count) {
  return {.kind = kind,
          .victim_count = victim_count,
          .factor = kind == HostFaultKind::kSlowCpu ? 200.0 : 10.0};
}

TEST_P(HostFaultTest, ZoneCostsFewGathers) {
  ExpectFaultIsHidden(kMatrixLoad, MakeFault(GetParam(), kMatrixZoneSize));
}

TEST_P(HostFaultTest, ZoneThatGetsWholeGathersCostsFew) {
  SlowHostLoad load = kMatrixLoad;
  load.has_aligned_replicas = true;
  load.lead_count = 4;
  ExpectFaultIsHidden(load, MakeFault(GetParam(), kMatrixZoneSize));
}

TEST_P(HostFaultTest, FaultThatMovesCostsFewGathers) {
  HostFault fault = MakeFault(GetParam(), 2);
  fault.phase_count = 5;
  ExpectFaultIsHidden(kMatrixLoad, fault);
}

using SlowHostDatagramTest = testing::TestWithParam<HostFaultKind>;
INSTANTIATE_TEST_SUITE_P(Kinds, SlowHostDatagramTest,
                         testing::Values(HostFaultKind::kSlow, HostFaultKind::kSlowCpu,
                                         HostFaultKind::kShortPauses, HostFaultKind::kDelayedLink),
                         GetFaultName);

// The host is the only replica of its shards, and many leads call it.
TEST_P(SlowHostDatagramTest, SlowHostGetsAtMostFivePercentMoreDatagrams) {
  const SlowHostLoad load{.host_count = kMatrixHostCount,
                          .lead_count = 60,
                          .replica_count = 1,
                          .worker_count = 16,
                          .utilization = 0.04,
                          .mean_handler_time = 2ms,
                          .mean_width = 16};
  HostFault fault{.duration = 5s, .factor = GetParam() == HostFaultKind::kSlowCpu ? 60.0 : 5.0};
  const double fast_count = Simulate(load, fault).victim_datagram_count;
  fault.kind = GetParam();
  EXPECT_LE(Simulate(load, fault).victim_datagram_count, 1.05 * fast_count);
}

// The late responses of each zone that resumes must not hide the silence of the next.
TEST(SlowHostTest, PauseThatMovesBetweenZonesCostsFewGathers) {
  SlowHostLoad load = kMatrixLoad;
  load.lead_count = 12;
  ExpectFaultIsHidden(load, {.kind = HostFaultKind::kPaused,
                             .victim_count = kMatrixZoneSize,
                             .duration = 2s,
                             .phase_count = 6});
}

TEST(SlowHostTest, LeadWithFewGathersAvoidsADelayedZone) {
  SlowHostLoad load = kMatrixLoad;
  load.lead_count = 1;
  load.utilization = 0.004;
  ExpectFaultIsHidden(
      load,
      {.kind = HostFaultKind::kDelayedLink, .victim_count = kMatrixZoneSize, .duration = 20s});
}

TEST(SlowHostTest, HotShardEjectsNoReplica) {
  SlowHostLoad load = kMatrixLoad;
  load.utilization = 0.2;
  load.hot_shard_factor = 5;
  const SimulatedSlowHostResult result = Simulate(load, {.duration = 3s});
  EXPECT_EQ(result.metrics.outlier_reports, 0);
  const std::vector<HostId> replicas = SlowHostWorkload(load).ListReplicas(0);
  const auto first_count = static_cast<double>(result.run_counts[replicas.front()]);
  for (const HostId host : replicas)
    EXPECT_NEAR(result.run_counts[host], first_count, first_count / 10);
}

// The other two zones could not take the slow one's load.
TEST(SlowHostTest, BusyServiceKeepsUsingAZoneThatIsALittleSlower) {
  SlowHostLoad load = kMatrixLoad;
  load.utilization = 0.85;
  const SimulatedSlowHostResult result = Simulate(
      load, {.kind = HostFaultKind::kSlow, .victim_count = kMatrixZoneSize, .factor = 1.3});
  EXPECT_GE(result.GetOnTimeShare(), 0.93);
  EXPECT_GE(result.run_counts[1], result.run_counts[kMatrixZoneSize + 1] / 2);
}

TEST(SlowHostTest, BusyServiceLeavesAStuckHost) {
  SlowHostLoad load = kMatrixLoad;
  load.utilization = 0.85;
  const double healthy_share = Simulate(load, {}).GetOnTimeShare();
  EXPECT_GE(Simulate(load, {.kind = HostFaultKind::kStuck}).GetOnTimeShare(), healthy_share - 0.02);
}

// Those leads see every other host late or silent.
TEST(SlowHostTest, RackOfBadLeadsEjectsNoHealthyHost) {
  constexpr uint32_t kRackSize = 6;
  const SimulatedSlowHostResult healthy = Simulate(kMatrixLoad, {.duration = 2s});
  for (const HostFaultKind kind :
       {HostFaultKind::kDelayedLink, HostFaultKind::kFlappingLink, HostFaultKind::kCutPairs}) {
    const SimulatedSlowHostResult result =
        Simulate(kMatrixLoad, {.kind = kind, .victim_count = kRackSize, .duration = 2s});
    EXPECT_GE(result.GetOnTimeShare(), 0.99);
    for (HostId host = kRackSize; host < kMatrixHostCount; ++host)
      EXPECT_GE(result.run_counts[host], healthy.run_counts[host] * 3 / 4) << "host " << host;
  }
}

}  // namespace
}  // namespace coflow
