#include "base/available_cpus.h"

#include <algorithm>
#include <fstream>

#include "base/cgroup.h"

namespace coflow {

size_t CountCgroupCpus(const std::filesystem::path& membership_path,
                       const std::filesystem::path& mount_path) {
  size_t count = SIZE_MAX;
  for (const Cgroup& cgroup : ListCgroups(membership_path, mount_path, "cpu")) {
    // Without a limit, the quota is "max" in version 2 and -1 in version 1.
    int64_t quota_us = 0;
    int64_t period_us = 0;
    if (cgroup.is_version_2) {
      std::ifstream(cgroup.directory / "cpu.max") >> quota_us >> period_us;
    } else {
      std::ifstream(cgroup.directory / "cpu.cfs_quota_us") >> quota_us;
      std::ifstream(cgroup.directory / "cpu.cfs_period_us") >> period_us;
    }
    if (quota_us > 0 && period_us > 0) count = std::min<size_t>(count, quota_us / period_us);
  }
  return count;
}

AvailableCpus FindAvailableCpus() {
  AvailableCpus cpus;
  sched_getaffinity(0, sizeof cpus.set, &cpus.set);
  const size_t quota_count = CountCgroupCpus("/proc/self/cgroup", "/sys/fs/cgroup");
  cpus.count = std::max<size_t>(std::min<size_t>(CPU_COUNT(&cpus.set), quota_count), 1);
  return cpus;
}

}  // namespace coflow
