// One run of `coflow sim`.
#pragma once

#include "harness/conditions.h"
#include "harness/result.h"
#include "sim/cluster_options.h"

namespace coflow {

struct SimulationOptions {
  WorkloadOptions workload;
  // The workload sets host_count, seed and link_mbps.
  SimulatedClusterOptions cluster;
  bool uses_real_store = false;  // Always so with faults; otherwise a TimingStore.
  std::string policy_name = "coflow";
  PolicyOptions policy;
  RunConditions conditions;
  bool has_random_faults = false;
  Duration fault_interval{};  // The mean; zero: see FaultScheduleOptions.
  std::string history_path;   // Empty: no history file.
  // The hosts are divided among this many event queues, which reorders simultaneous events.
  // 0: chosen from the workload.
  size_t shard_count = 0;
  size_t thread_count = 1;  // At most one for each shard is used.
  // Called now and then with the share of the run that is done.
  std::function<void(double)> on_progress;
};

struct SimulationResult {
  nlohmann::ordered_json json;
  RunSummary summary;
};

// The result depends only on `trace` and `options`, and not on `thread_count`.
Result<SimulationResult> RunSimulation(const SimulationOptions& options, const Trace& trace);

}  // namespace coflow
