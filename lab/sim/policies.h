// The policies that `coflow sim --policy` can select.
#pragma once

#include <map>

#include "harness/trace.h"
#include "sim/cluster.h"

namespace coflow {

// The references outlive the policy. One instance serves every node, so a central policy sees
// every port. PlanPort's times are on the calling host's clock: convert them with
// SimulatedHost::ConvertToSimulatedTime. A spec's id is its index in `trace`. Charge coordination
// with Fabric::ChargeControlDatagram, and make a host poll with SimulatedHost::Wake.
struct PolicyContext {
  const Trace& trace;
  const PolicyOptions& options;
  SimulatedCluster& cluster;
};

using PolicyFactory = std::function<std::unique_ptr<Policy>(const PolicyContext&)>;

// Starts with "coflow". Other policies add themselves from static initializers.
std::map<std::string, PolicyFactory>& GetPolicyRegistry();

struct PolicyRegistrar {
  PolicyRegistrar(const std::string& name, PolicyFactory factory) {
    GetPolicyRegistry()[name] = std::move(factory);
  }
};

}  // namespace coflow
