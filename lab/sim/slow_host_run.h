// Runs one cell of the slow-host matrix in the simulator.
#pragma once

#include "harness/slow_host_workload.h"
#include "sim/cluster.h"

namespace coflow {

struct SimulatedSlowHostResult : SlowHostResult {
  // The mean datagrams that were sent during the fault to each of its first victims, and to each
  // other host that serves.
  double victim_datagram_count = 0;
  double other_datagram_count = 0;
  // The handler runs of each host during the fault.
  std::vector<uint64_t> run_counts;
  NodeMetrics metrics;  // Of all hosts.
};

// `options` describes the network and the CPUs. Its host count, seed and store are replaced.
SimulatedSlowHostResult SimulateSlowHosts(const SlowHostLoad& load, const HostFault& fault,
                                          SimulatedClusterOptions options);
// A fabric of 10 Gbps with a little jitter, on which a datagram takes 10 us of CPU time.
SimulatedClusterOptions MakeSlowHostClusterOptions();

}  // namespace coflow
