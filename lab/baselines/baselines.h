// Published schedulers, as policies for the product's transport. See README.md.
#pragma once

#include <functional>

#include "harness/trace.h"
#include "sched/policy.h"

namespace coflow {

// What a policy that coordinates ports gets from the simulator. A spec's id indexes `trace`.
struct BaselineContext {
  const Trace& trace;
  double link_mbps = 0;
  std::function<Time(HostId, Time)> convert_to_global_time;
  std::function<void(HostId source, HostId destination, size_t size)> charge_control_datagram;
};

enum class FlowOrder : uint8_t {
  kShortestFirst,  // By the flow's remaining bytes.
  kRoundRobin,     // One datagram of each flow in turn.
};

// Per-flow scheduling that ignores coflows, until their deadline.
std::unique_ptr<Policy> CreatePerFlowPolicy(FlowOrder flow_order);
// Earliest deadline first; drops a coflow once it cannot finish alone on one of its ports.
std::unique_ptr<Policy> CreateEdfDropPolicy();
// A zero `period` renegotiates on every change, at no cost.
std::unique_ptr<Policy> CreateD2casPolicy(const BaselineContext& context, Duration period);
std::unique_ptr<Policy> CreateVarysPolicy(const BaselineContext& context);
std::unique_ptr<Policy> CreateDcoflowPolicy(const BaselineContext& context);

}  // namespace coflow
