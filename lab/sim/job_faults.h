// What the jobs of a scenario do to their stored coflows, besides sending and reading them.
#pragma once

#include "sim/scenario.h"

namespace coflow {

// Makes some coflows recomputable, changes source files during their transfer, and moves the flows
// of receivers that have stored other attempts of all of them.
void AddJobFaults(Scenario& scenario, uint64_t seed);

}  // namespace coflow
