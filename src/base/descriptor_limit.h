#pragma once

#include <sys/resource.h>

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

}  // namespace coflow
