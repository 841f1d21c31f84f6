// Hints for copies between threads, and for a loop that wakes up. Without them, each cache line is
// awaited in turn, from memory or from the core that last had it. See journal/bulk-throughput.md.
#pragma once

#include "base/payload.h"

namespace coflow {

void PrefetchForReading(Bytes bytes);
// The bytes may be uninitialized.
void PrefetchForWriting(Bytes bytes);
// For the members of `object` itself, not for what they point to.
template <typename T>
void PrefetchObject(const T& object) {
  PrefetchForReading(std::as_bytes(std::span(&object, 1)));
}

}  // namespace coflow
