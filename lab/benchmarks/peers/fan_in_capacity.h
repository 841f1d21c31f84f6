// Finds the highest rate of a fan-in at which 99% of the rounds are on time.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "fan_in.h"

namespace coflow {

// The rounds of all trials of one search.
inline constexpr uint32_t kMaxSearchRoundCount = 4'000'000;

// Starts at `rounds_per_second`, and ends at a resolution of 10%. Each trial has Poisson arrivals
// for `duration_seconds`. The processes are those whose CPU time is reported.
nlohmann::json FindCapacity(const FanIn& fan_in, FanInTransport& transport,
                            std::span<const pid_t> aggregator_ids,
                            std::span<const pid_t> sender_ids);

}  // namespace coflow
