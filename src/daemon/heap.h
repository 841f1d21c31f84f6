// The allocator of coflowd: tcmalloc, whose heap uses huge pages once it is large.
// See journal/cpu-per-flow.md.
#pragma once

namespace coflow {

// Call once, before any other thread exists. Does nothing in a build with a sanitizer.
void ConfigureHeap();

}  // namespace coflow
