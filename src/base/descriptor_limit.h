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

// Grows the kernel's descriptor table now, to hold what a node can use of `descriptor_limit`. Once
// a process has several threads, each growth waits for an RCU grace period, which takes
// milliseconds.
inline void ReserveDescriptorTable(uint64_t descriptor_limit) {
  constexpr uint64_t kMaxUsedDescriptorCount = 1 << 15;
  const int root = open("/", O_PATH | O_CLOEXEC);
  const int highest =
      fcntl(root, F_DUPFD_CLOEXEC, std::min(descriptor_limit, kMaxUsedDescriptorCount) - 1);
  for (const int descriptor : {root, highest}) {
    if (descriptor >= 0) close(descriptor);
  }
}

}  // namespace coflow
