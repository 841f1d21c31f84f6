// One machine's part of a benchmark of real daemons. See docs/benchmarking.md.
#pragma once

#include <atomic>

#include "bench/machine_record.h"
#include "cluster/local_cluster.h"
#include "harness/conditions.h"

namespace coflow {

struct BenchOptions {
  WorkloadOptions workload;
  // With a cluster_file, the file's host ids must be 0 to workload.host_count - 1.
  LocalClusterOptions cluster;
  bool attach = false;       // Use running daemons, at the cluster file's socket paths.
  bool is_embedded = false;  // Each host is one process, which holds its job and its node.
  RunConditions conditions;
  uint32_t thread_count = 0;
  std::filesystem::path history_path;
  Duration drain_timeout = std::chrono::seconds(60);  // After the last deadline.

  bool inject_faults = false;
  bool expect_faults = false;  // Others inject them; see ReplayOptions.
  FaultScheduleOptions faults;

  // Across machines: the hosts whose address has this name run here.
  std::string machine;
  uint16_t replay_port = 7699;
  double start_at = 0;  // Unix seconds.

  std::function<void(double fraction, std::string_view text)> report_progress;
  const std::atomic<bool>* is_interrupted = nullptr;
};

Result<MachineRecord> RunBench(const BenchOptions& options, const Trace& trace);

}  // namespace coflow
