#pragma once

#include <cstdint>

namespace coflow::ipc {

// The bytes that this process can allocate without swapping or an out-of-memory kill, by the
// kernel's estimate and the limit of its cgroup. UINT64_MAX if neither is readable. It reads files.
uint64_t EstimateAvailableMemory();

}  // namespace coflow::ipc
