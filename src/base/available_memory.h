#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <new>
#include <optional>
#include <thread>
#include <utility>

#include "base/error.h"

namespace coflow {

// Bytes that a thread has found available, and is about to allocate. Until it is destroyed, every
// other check counts them as used, so no two threads pass a check with the same bytes.
class MemoryReservation {
 public:
  MemoryReservation() = default;
  explicit MemoryReservation(uint64_t size);
  MemoryReservation(MemoryReservation&& other) noexcept : size_(std::exchange(other.size_, 0)) {}
  MemoryReservation& operator=(MemoryReservation&& other) noexcept {
    std::swap(size_, other.size_);
    return *this;
  }
  ~MemoryReservation();

 private:
  uint64_t size_ = 0;
};

// The bytes that this process can allocate without swapping or an out-of-memory kill, by the
// kernel's estimate, its cgroup, RLIMIT_DATA and RLIMIT_AS. UINT64_MAX if none is readable.
// It reads files.
uint64_t EstimateAvailableMemory();
// Whether the host and the cgroup have `size` bytes, with those that malloc has kept after a free.
bool HasPhysicalMemory(uint64_t size);
// The part of the estimate that comes from cgroups of version 1 or 2. `membership_path` has the
// format of /proc/self/cgroup.
uint64_t EstimateCgroupMemory(const std::filesystem::path& membership_path,
                              const std::filesystem::path& mount_path);

// What ReserveHeap leaves for the small allocations whose failure would abort the process.
uint64_t GetHeapMargin();
// For a language runtime that takes its memory in larger steps than malloc.
void SetHeapMargin(uint64_t size);
// Nothing unless the resource limits let malloc supply `size` bytes and the margin. It counts the
// memory that the calling thread can get from earlier frees.
std::optional<MemoryReservation> ReserveHeap(uint64_t size);
// Null if `size` bytes are not available, or would leave under 4 MiB of a resource limit.
std::shared_ptr<void> AllocatePages(size_t size);
// Throws if the thread cannot start, or if its stack would leave under 4 MiB of a resource limit.
std::thread StartThreadWithinLimits(std::function<void()> function);
// A loaded library's thread-local data is allocated at its first use, where a failure aborts the
// process. So a thread that may throw std::bad_alloc calls this while memory is available.
void AllocateExceptionState();

// Its message is short enough to need no allocation.
inline Error MakeOutOfMemoryError() { return {ErrorCode::kResourceExhausted, "out of memory"}; }

// Returns the Result of `function`, or an error if one of its allocations fails. An estimate cannot
// exclude that, because the job's threads allocate too.
template <typename Function>
auto CatchAllocationFailure(Function function) -> decltype(function()) try {
  AllocateExceptionState();
  return function();
} catch (const std::bad_alloc&) {
  return tl::unexpected(MakeOutOfMemoryError());
}

}  // namespace coflow
