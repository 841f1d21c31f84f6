// One seed of FaultMix::kFailureDomains. In each round a rack loses all its disks under load, or a
// zone is cut off. Between the rounds, the labels can appear or change. No acknowledged flow may be
// lost, and no host may need an operator.
#pragma once

#include "sim/campaign.h"

namespace coflow {

SeedReport RunFailureDomainSeed(uint64_t seed, std::ostream* log);

}  // namespace coflow
