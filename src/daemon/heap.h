// The allocator of coflowd: tcmalloc, with huge pages for the first block and for a large heap.
// See journal/cpu-per-flow.md.
#pragma once

namespace coflow {

// Call once, before any other thread exists. Does nothing in a build with a sanitizer.
void ConfigureHeap();

}  // namespace coflow
