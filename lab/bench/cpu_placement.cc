#include "bench/cpu_placement.h"

#include <algorithm>

namespace coflow {
namespace {

// CPU costs in µs. A sender wakes for each flow, and a receiver handles several at once.
constexpr double kSentFlowCost = 150;
constexpr double kReceivedFlowCost = 50;
constexpr double kByteCost = 0.006;
constexpr size_t kMinPlacedCpuCount = 8;
constexpr size_t kMinHostsPerCpu = 4;
// A bound daemon cannot leave a CPU that other work takes, so binding pays only on a full machine.
constexpr double kMinCpuShare = 0.4;

std::vector<double> EstimateCosts(const Trace& trace) {
  std::vector<double> costs(trace.host_count, kSentFlowCost);
  for (CoflowIndex coflow = 0; coflow < trace.coflows.size(); ++coflow) {
    for (const TraceFlow& flow : trace.GetFlows(coflow)) {
      const double byte_cost = kByteCost * static_cast<double>(flow.bytes);
      costs[flow.sender] += kSentFlowCost + byte_cost;
      costs[flow.receiver] += kReceivedFlowCost + byte_cost;
    }
  }
  return costs;
}

}  // namespace

std::map<HostId, int> PlaceHosts(const Trace& trace, std::vector<HostId> hosts,
                                 std::span<const int> cpus) {
  const std::vector<double> costs = EstimateCosts(trace);
  double total_cost = 0;
  for (const HostId host : hosts) total_cost += costs[host];
  const double capacity = 1e3 * ToMilliseconds(trace.GetLastStart()) * cpus.size();
  if (cpus.size() < kMinPlacedCpuCount || hosts.size() < kMinHostsPerCpu * cpus.size() ||
      total_cost < kMinCpuShare * capacity)
    return {};
  std::ranges::stable_sort(hosts, std::greater(), [&](HostId host) { return costs[host]; });
  std::map<HostId, int> placement;
  std::vector<double> loads(cpus.size());
  for (const HostId host : hosts) {
    if (costs[host] * cpus.size() > total_cost) continue;
    const auto lightest = std::ranges::min_element(loads);
    *lightest += costs[host];
    placement[host] = cpus[lightest - loads.begin()];
  }
  return placement;
}

}  // namespace coflow
