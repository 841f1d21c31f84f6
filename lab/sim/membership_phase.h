// The second phase of a scenario with FaultMix::kMembership: hosts are lost for good, drained,
// removed and added, while receivers that have lost their disks stay away.
#pragma once

#include "harness/random.h"
#include "sim/scenario.h"

namespace coflow {

// At `time`, a coflow among `hosts` must complete.
struct ProgressCheck {
  Duration time{};
  std::vector<HostId> hosts;
};

// Adds hosts without jobs to the cluster, adds the faults and the changes of the membership, and
// moves the audit behind them. Every host with a job is back for the audit.
std::vector<ProgressCheck> DrawMembershipPhase(Scenario& scenario, Sampler& sampler);

}  // namespace coflow
