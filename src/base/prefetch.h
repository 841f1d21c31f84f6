// Hints for copies between threads, and for a loop that wakes up. Without them, each cache line is
// awaited in turn, from memory or from the core that last had it. See journal/bulk-throughput.md.
#pragma once

#include <atomic>

#include "base/payload.h"

namespace coflow {

inline constexpr size_t kCacheLineBytes = 64;

// GCC 12 finds that a function of only prefetches has no effect, and removes its calls. The fence
// emits no instruction.
inline void KeepPrefetches() { std::atomic_signal_fence(std::memory_order_seq_cst); }

void PrefetchForReading(Bytes bytes);
// The bytes may be uninitialized.
void PrefetchForWriting(Bytes bytes);
// For the members of `object` itself, not for what they point to. It must be small, because a CPU
// drops the prefetches that exceed its queue of misses; see working_set.h.
template <typename T>
[[gnu::always_inline]] inline void PrefetchObject(const T& object) {
  const auto* bytes = reinterpret_cast<const std::byte*>(&object);
  for (size_t offset = 0; offset < sizeof object; offset += kCacheLineBytes)
    __builtin_prefetch(bytes + offset);
  if (sizeof object > alignof(T)) __builtin_prefetch(bytes + sizeof object - 1);
  KeepPrefetches();
}

}  // namespace coflow
