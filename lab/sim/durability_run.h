// One seed of FaultMix::kDurability: long faults overlap in a small cluster, and one disk is lost
// among them. Then all faults heal, the gauges must return to 0, and the next round begins.
#pragma once

#include "sim/campaign.h"

namespace coflow {

SeedReport RunDurabilitySeed(uint64_t seed, std::ostream* log);

}  // namespace coflow
