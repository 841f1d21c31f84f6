#pragma once

#include <cstdint>

namespace coflow::ipc {

// The bytes that this process can allocate without swapping or an out-of-memory kill, by the
// kernel's estimate, its cgroup, RLIMIT_DATA and RLIMIT_AS. UINT64_MAX if none is readable.
// It reads files.
uint64_t EstimateAvailableMemory();

}  // namespace coflow::ipc
