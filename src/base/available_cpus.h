#pragma once

#include <sched.h>

#include <filesystem>

namespace coflow {

struct AvailableCpus {
  cpu_set_t set{};   // The affinity mask of the calling thread.
  size_t count = 1;  // The whole CPUs that the mask and the cgroup's quota allow; at least 1.
};

// It reads files.
AvailableCpus FindAvailableCpus();
// The whole CPUs that the quotas of cgroups of version 1 or 2 allow, or SIZE_MAX.
// `membership_path` has the format of /proc/self/cgroup.
size_t CountCgroupCpus(const std::filesystem::path& membership_path,
                       const std::filesystem::path& mount_path);

}  // namespace coflow
