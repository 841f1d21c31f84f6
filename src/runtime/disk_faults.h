// A slow or full disk, for test clusters.
#pragma once

#include <atomic>

#include "store/file_system.h"

namespace coflow {

struct DiskFaults {
  std::atomic<Duration> sync_delay{};
  std::atomic<double> bytes_per_second = 0;  // Limits each writing thread; 0 for no limit.
  std::atomic<bool> is_full = false;         // Every write fails.
};

std::shared_ptr<FileSystem> InjectDiskFaults(std::shared_ptr<FileSystem> file_system,
                                             std::shared_ptr<const DiskFaults> faults);

}  // namespace coflow
