#pragma once

#include "harness/random.h"
#include "sim/scenario.h"

namespace coflow {

// The campaign's workload for `seed` on slow disks, while every host loses power at once, again and
// again. No sender's copy survives, so only what was synced in time does.
inline Scenario GeneratePowerLossScenario(uint64_t seed) {
  using namespace std::chrono_literals;
  Scenario scenario = GenerateScenario(seed);
  scenario.cluster.disk.sync_latency = 10ms;
  scenario.faults.clear();
  Sampler sampler(seed);
  for (Duration period{}; period < 3s; period += 300ms) {
    const Duration start = period + 1ms * sampler.DrawIndex(250);
    for (size_t host = 0; host < scenario.cluster.host_count; ++host) {
      const Duration duration = 1ms * (1 + sampler.DrawIndex(40));
      scenario.faults.push_back(
          {FaultKind::kPowerLoss, start, duration, {static_cast<HostId>(host)}});
    }
  }
  scenario.last_heal = 3s;
  for (ScriptedCoflow& coflow : scenario.scripted_coflows) {
    if (coflow.must_complete)
      coflow.start = std::max<Duration>(coflow.start, scenario.last_heal + 1500ms);
  }
  return scenario;
}

}  // namespace coflow
