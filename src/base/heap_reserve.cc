#include "base/heap_reserve.h"

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <new>

#include "base/process_local.h"

namespace coflow {
namespace {

constexpr size_t kHeapReserveBytes = 4 << 20;

struct HeapReserve {
  std::mutex mutex;  // Guards changes of the following.
  std::atomic<void*> address = nullptr;
  uint64_t release_count = 0;
};

std::atomic<std::new_handler> previous_new_handler = nullptr;

// Returns whether the reserve has been freed, by any thread, since this thread's previous call.
bool ReleaseHeapReserve() {
  thread_local uint64_t seen_release_count = 0;
  auto& reserve = GetProcessLocal<HeapReserve>();
  const std::lock_guard lock(reserve.mutex);
  if (void* address = reserve.address.exchange(nullptr)) {
    std::free(address);
    ++reserve.release_count;
  }
  return std::exchange(seen_release_count, reserve.release_count) != reserve.release_count;
}

void HandleFailedAllocation() {
  if (HeapReserveScope::IsEnabled() && ReleaseHeapReserve()) return;
  const std::new_handler handler = previous_new_handler;
  if (handler == nullptr) throw std::bad_alloc();
  handler();
}

}  // namespace

void RestoreHeapReserve() {
  auto& reserve = GetProcessLocal<HeapReserve>();
  if (reserve.address.load(std::memory_order_relaxed) != nullptr) return;
  static std::once_flag is_handler_installed;
  std::call_once(is_handler_installed,
                 [] { previous_new_handler = std::set_new_handler(HandleFailedAllocation); });
  const std::lock_guard lock(reserve.mutex);
  // Unlike mmap, malloc can reuse what the job has freed since it reached its limit.
  if (reserve.address == nullptr) reserve.address = std::malloc(kHeapReserveBytes);
}

}  // namespace coflow
