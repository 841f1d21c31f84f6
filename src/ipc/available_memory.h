#pragma once

#include <cstdint>
#include <filesystem>

namespace coflow::ipc {

// The bytes that this process can allocate without swapping or an out-of-memory kill, by the
// kernel's estimate, its cgroup, RLIMIT_DATA and RLIMIT_AS. UINT64_MAX if none is readable.
// It reads files.
uint64_t EstimateAvailableMemory();
// Whether malloc can supply `size` bytes in blocks of `block_size`. Unlike the estimate, it counts
// the memory that the process has freed and malloc has kept.
bool CanAllocateBlocks(uint64_t size, uint64_t block_size);
// The part of the estimate that comes from cgroups of version 1 or 2. `membership_path` has the
// format of /proc/self/cgroup.
uint64_t EstimateCgroupMemory(const std::filesystem::path& membership_path,
                              const std::filesystem::path& mount_path);

}  // namespace coflow::ipc
