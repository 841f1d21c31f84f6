// One seed of FaultMix::kShards: a search in two tiers and two phases, by shard id, while a
// ShardFleet moves shards and deploys versions. A VersionTreeJob runs beside it. Three of four
// seeds have faults, and half have joiners.
#pragma once

#include "sim/campaign.h"

namespace coflow {

SeedReport RunShardSeed(uint64_t seed, std::ostream* log);

}  // namespace coflow
