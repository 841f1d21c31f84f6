#include "client/cpu_ticks.h"

#include <fstream>

namespace coflow {

// The first line is: cpu user nice system idle iowait irq softirq steal.
CpuTicks ParseCpuTicks(std::istream& stat) {
  std::string label;
  stat >> label;
  CpuTicks ticks;
  uint64_t value = 0;
  for (int index = 0; index < 8 && stat >> value; ++index) {
    ticks.total += value;
    if (index == 3 || index == 4) ticks.idle += value;
    if (index == 7) ticks.steal = value;
  }
  return ticks;
}

CpuTicks ReadCpuTicks() {
  std::ifstream file("/proc/stat");
  return ParseCpuTicks(file);
}

// The fields are the time on a CPU and the time on a run queue, in nanoseconds, and a count.
Duration ReadRunQueueTime() {
  std::ifstream file("/proc/thread-self/schedstat");
  int64_t run_time_ns = 0;
  int64_t wait_time_ns = 0;
  file >> run_time_ns >> wait_time_ns;
  return std::chrono::nanoseconds(wait_time_ns);
}

}  // namespace coflow
