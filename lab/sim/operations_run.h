// One seed of FaultMix::kOperations. Each round is an operator's procedure or a sequence of
// ordinary faults, on a cluster with racks and unreleased flows. CopyChecker compares the
// successes, the gauges and the lists of orphans with the disks.
#pragma once

#include "sim/campaign.h"

namespace coflow {

SeedReport RunOperationsSeed(uint64_t seed, std::ostream* log);

}  // namespace coflow
