#include "base/prefetch.h"

namespace coflow {

void PrefetchForReading(Bytes bytes) {
  KeepPrefetches();
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset]);
  }
}

// Without the attribute GCC emits a prefetch for reading.
#ifdef __x86_64__
__attribute__((target("prfchw")))
#endif
void PrefetchForWriting(Bytes bytes) {
  KeepPrefetches();
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(&bytes[offset], /*rw=*/1);
  }
}

}  // namespace coflow
