#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <new>

#include "base/error.h"

namespace coflow {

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

// Null if `size` bytes are not available, or would leave under 1 MiB of a resource limit.
std::shared_ptr<void> AllocatePages(size_t size);
// False if a new thread would start with under 1 MiB left of a resource limit.
bool HasMemoryForThread();

// Its message is short enough to need no allocation.
inline Error MakeOutOfMemoryError() { return {ErrorCode::kResourceExhausted, "out of memory"}; }

// Returns the Result of `function`, or an error if one of its allocations fails. An estimate cannot
// exclude that, because the job's threads allocate too.
template <typename Function>
auto CatchAllocationFailure(Function function) -> decltype(function()) try {
  return function();
} catch (const std::bad_alloc&) {
  return tl::unexpected(MakeOutOfMemoryError());
}

}  // namespace coflow
