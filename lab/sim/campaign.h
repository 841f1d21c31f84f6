// The seeded fault campaign. See docs/simulator.md.
#pragma once

#include <ostream>

#include "harness/checker.h"
#include "sim/scenario.h"

namespace coflow {

struct SeedReport {
  uint64_t seed = 0;
  uint64_t coflow_count = 0;
  uint64_t complete_count = 0;
  uint64_t fault_count = 0;
  uint64_t datagram_count = 0;
  uint64_t exempt_read_failure_count = 0;
  uint64_t beyond_model_count = 0;  // Exempt violations; see DiskHistory::IsBeyondFaultModel.
  uint64_t remedy_count = 0;
  uint64_t orphan_count = 0;
  uint64_t late_watch_count = 0;
  Duration convergence_max{};
  Violations violations;

  void Merge(const SeedReport& other);
};

// `log`, if not null, gets the faults, requests, replies and frames.
SeedReport RunScenario(Scenario scenario, std::ostream* log = nullptr);
SeedReport RunSeed(uint64_t seed, FaultMix fault_mix, std::ostream* log = nullptr);

// Runs the seeds on `thread_count` threads. `handle_report` is called for each, in seed order.
void RunCampaign(uint64_t first_seed, uint64_t seed_count, unsigned thread_count,
                 const std::function<void(const SeedReport&)>& handle_report,
                 FaultMix fault_mix = FaultMix::kStandard);

}  // namespace coflow
