// Hints for copies between threads. Without them, each cache line is awaited in turn, from memory
// or from the core that last had it. See journal/bulk-throughput.md.
#pragma once

#include "base/payload.h"

namespace coflow {

void PrefetchForReading(Bytes bytes);
// The bytes may be uninitialized.
void PrefetchForWriting(Bytes bytes);

}  // namespace coflow
