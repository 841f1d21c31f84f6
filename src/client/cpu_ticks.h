#pragma once

#include <cstdint>
#include <istream>

#include "base/units.h"

namespace coflow {

// The time of all CPUs since the boot, in the ticks of /proc/stat.
struct CpuTicks {
  uint64_t total = 0;
  uint64_t idle = 0;
  uint64_t steal = 0;  // A vCPU was runnable, and the hypervisor ran something else.
};

CpuTicks ParseCpuTicks(std::istream& stat);
// Zero if /proc/stat is unreadable.
CpuTicks ReadCpuTicks();
// For how long the calling thread has waited for a CPU in total; 0 if the kernel does not say.
Duration ReadRunQueueTime();

}  // namespace coflow
