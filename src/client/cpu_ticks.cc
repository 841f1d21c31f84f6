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

}  // namespace coflow
