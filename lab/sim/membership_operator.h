// Carries out a scenario's changes of the membership, as docs/operations.md describes them.
#pragma once

#include "harness/run_summary.h"
#include "sim/cluster.h"
#include "sim/scenario.h"

namespace coflow {

class MembershipOperator {
 public:
  // Schedules the changes. The references must outlive the events.
  MembershipOperator(SimulatedCluster& cluster, const Scenario& scenario);

  // The drains that did not end.
  [[nodiscard]] const Violations& GetViolations() const { return violations_; }

 private:
  void ApplyChange(const MembershipChange& change);
  // Runs `coflow init` on an added host if it waits for hosts that are down.
  void InitializeHost(HostId id);
  // Drains the first of `hosts`, removes it, and goes on with the others. With `is_late`, the
  // removal waits for the drain's timeout.
  void DrainHosts(std::span<const HostId> hosts, bool is_late,
                  std::optional<Time> expiry = std::nullopt);
  void RemoveHosts(const std::vector<HostId>& hosts, bool is_declared = true);

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  Violations violations_;
};

}  // namespace coflow
