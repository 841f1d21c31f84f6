#include "base/prefetch.h"

#include <atomic>

namespace coflow {
namespace {

constexpr size_t kCacheLineBytes = 64;

// GCC 12 finds that a function of only prefetches has no effect, and with link-time optimization it
// removes the calls. The fence emits no instruction.
void KeepCalls() { std::atomic_signal_fence(std::memory_order_seq_cst); }

}  // namespace

void PrefetchForReading(Bytes bytes) {
  KeepCalls();
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
  }
}

// Without the attribute GCC emits a prefetch for reading.
#ifdef __x86_64__
__attribute__((target("prfchw")))
#endif
void PrefetchForWriting(Bytes bytes) {
  KeepCalls();
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset], /*rw=*/1);
  }
}

}  // namespace coflow
