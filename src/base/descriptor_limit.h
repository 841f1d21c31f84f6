#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace coflow {

inline constexpr rlim_t kMaxDescriptorLimit = 1 << 17;

// Raises the soft RLIMIT_NOFILE and returns it.
inline uint64_t RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{std::max(limit.rlim_cur, std::min(limit.rlim_max, kMaxDescriptorLimit)),
                      limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

// Occupies each closed descriptor from 0 to 2, so that no file or socket gets its number and then
// receives log lines. Reads and writes of it still fail with EBADF.
inline void ReserveStandardDescriptors() {
  int descriptor = 0;
  while (descriptor >= 0 && descriptor <= STDERR_FILENO)
    descriptor = open("/dev/null", O_PATH | O_CLOEXEC);
  if (descriptor >= 0) close(descriptor);
}

// Grows the kernel's descriptor table now, to hold what a node can use of `descriptor_limit`. Once
// a process has several threads, each growth waits for an RCU grace period, which takes
// milliseconds.
inline void ReserveDescriptorTable(uint64_t descriptor_limit) {
  constexpr uint64_t kMaxUsedDescriptorCount = 1 << 15;
  ReserveStandardDescriptors();
  const int root = open("/", O_PATH | O_CLOEXEC);
  const int highest =
      fcntl(root, F_DUPFD_CLOEXEC, std::min(descriptor_limit, kMaxUsedDescriptorCount) - 1);
  for (const int descriptor : {root, highest}) {
    if (descriptor >= 0) close(descriptor);
  }
}

}  // namespace coflow
