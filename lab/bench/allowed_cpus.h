#pragma once

#include <sched.h>

#include <vector>

namespace coflow {

// Returns the CPUs in the affinity mask of the calling thread.
inline std::vector<int> ListAllowedCpus() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof mask, &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace coflow
