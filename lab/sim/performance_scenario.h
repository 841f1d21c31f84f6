// Draws the cluster and the workload of one seed of the performance campaign.
#pragma once

#include "sim/simulation.h"

namespace coflow {

// The resource whose load a scenario draws. The others are mostly idle.
enum class LoadedResource : uint8_t { kWorkers, kIngress, kEgress, kCpu, kNone };

std::string_view GetName(LoadedResource bottleneck);

struct PerformanceScenario {
  SimulationOptions options;
  Trace trace;
  std::string description;  // One line that names every drawn parameter.
};

// Much cheaper than drawing the scenario.
LoadedResource SelectBottleneck(uint64_t seed);
Result<PerformanceScenario> DrawPerformanceScenario(uint64_t seed);

}  // namespace coflow
