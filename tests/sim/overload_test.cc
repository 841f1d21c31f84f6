// Daemons whose CPU cannot carry the offered load. The simulator is deterministic, so no result
// depends on the machine that runs the test.
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace coflow {
namespace {

nlohmann::ordered_json SimulateOverload(const std::string& workload, Duration datagram_cpu_time,
                                        uint64_t seed = 1) {
  SimulationOptions options;
  options.workload.seed = seed;
  options.workload.name = workload;
  options.workload.host_count = 128;
  options.workload.duration_s = 2;
  options.cluster.datagram_cpu_time = datagram_cpu_time;
  return RunSimulation(options, LoadWorkload(options.workload).value()).value().json;
}

TEST(OverloadTest, RetransmissionsDoNotAddToTheOverload) {
  for (const std::string workload : {"fanin", "crossed"}) {
    const auto healthy = SimulateOverload(workload, Duration::zero());
    const auto result = SimulateOverload(workload, std::chrono::microseconds(120));
    EXPECT_LT(result["on_time"], healthy["on_time"]) << workload;
    EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
    EXPECT_LT(result["datagrams_per_flow"].get<double>(),
              1.25 * healthy["datagrams_per_flow"].get<double>())
        << workload;
    EXPECT_LT(result["drop_share"], 0.01) << workload;
  }
}

// A demotion waits for over 200 ms in the sockets of the busiest receivers.
TEST(OverloadTest, ReceiversThatAreFarBehindDoNotSplitAPriority) {
  for (const uint64_t seed : {3, 4}) {
    const auto result = SimulateOverload("crossed", std::chrono::microseconds(120), seed);
    EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  }
}

// The uplinks carry all but the largest tenth of the coflows. If no host yields, most coflows miss.
TEST(OverloadTest, MostQueriesCrossOverloadedUplinksInTime) {
  SimulationOptions options;
  options.workload.name = "racks";
  options.workload.host_count = 80;
  options.workload.duration_s = 0.8;
  options.cluster.fabric.rack_size = 40;
  const auto result = RunSimulation(options, LoadWorkload(options.workload).value()).value().json;
  EXPECT_GT(result["on_time_share"], 0.7);
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
}

// K1070. With widely spaced probes, the uplinks' buffers overflowed before any host slowed down.
TEST(OverloadTest, HostsSlowDownBeforeUplinksOverflow) {
  SimulationOptions options;
  options.workload.name = "racks";
  options.workload.seed = 42;
  options.workload.host_count = 120;
  options.workload.duration_s = 0.3;
  options.cluster.fabric.rack_size = 40;
  const auto result = RunSimulation(options, LoadWorkload(options.workload).value()).value().json;
  EXPECT_LT(result["drop_share"], 0.01);
  EXPECT_GT(result["on_time_share"], 0.7);
}

}  // namespace
}  // namespace coflow
