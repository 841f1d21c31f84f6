// The addresses that an event loop usually accesses after a wake-up, which it prefetches together.
//
// A loop that has slept for a few milliseconds finds its private memory in no cache, and none of
// its pages in the TLB. Each access then waits 150 to 450 ns in turn, which costs far more than the
// loop's instructions. Prefetched together, a cache line costs about 15 ns. So list what at least a
// tenth of the wake-ups access, and nothing else. See journal/working-set.md.
//
// The addresses are only hints and are never dereferenced, so they may be stale or wrong.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"

namespace coflow {

// Collects the cache lines of a WorkingSet.
class CacheLineList {
 public:
  void AddRange(const void* address, size_t size);
  template <typename... Objects>
  void AddObjects(const Objects&... objects) {
    (AddBytes(std::as_bytes(std::span(std::addressof(objects), 1))), ...);
  }
  // The members of one object from `first` to `last`.
  template <typename First, typename Last>
  void AddMembers(const First& first, const Last& last) {
    AddRange(&first, reinterpret_cast<uintptr_t>(&last + 1) - reinterpret_cast<uintptr_t>(&first));
  }
  // Each handle, and the start of the heap blocks to which it points. A handle is a callback, a
  // smart pointer or a container that no other thread is modifying.
  template <typename... Handles>
  void AddHandles(const Handles&... handles) {
    (AddHandle(std::as_bytes(std::span(std::addressof(handles), 1))), ...);
  }
  // Each vector, and the element that follows a `clear`.
  template <typename... Vectors>
  void AddVectors(const Vectors&... vectors) {
    AddObjects(vectors...);
    (AddBytes(std::as_bytes(std::span(vectors.data(), vectors.capacity() > 0 ? 1 : 0))), ...);
  }
  // Each std::list or std::map, and its first few nodes.
  template <typename... Containers>
  void AddNodes(const Containers&... containers) {
    AddObjects(containers...);
    (AddFirstNodes(containers), ...);
  }

  [[nodiscard]] std::vector<uintptr_t> TakeDistinctLines();

 private:
  static constexpr size_t kMaxNodeCount = 3;
  static constexpr size_t kNodeLinkBytes = 4 * sizeof(void*);

  void AddBytes(std::span<const std::byte> bytes) { AddRange(bytes.data(), bytes.size()); }
  void AddHandle(std::span<const std::byte> handle);
  template <typename Container>
  void AddFirstNodes(const Container& container) {
    auto node = container.begin();
    for (size_t count = std::min(container.size(), kMaxNodeCount); count > 0; --count, ++node)
      AddRange(reinterpret_cast<const std::byte*>(&*node) - kNodeLinkBytes,
               kNodeLinkBytes + sizeof *node);
  }

  std::vector<uintptr_t> lines_;
};

class WorkingSet {
 public:
  // Call before the loop sleeps. Containers move their storage, so it occasionally calls
  // `list_state` again. It adds the calling thread's stack itself.
  void UpdateIfDue(absl::FunctionRef<void(CacheLineList&)> list_state) {
    if (++sleep_count_ >= update_count_) [[unlikely]]
      Update(list_state);
  }
  // Call first after the loop has slept.
  void Prefetch() const;

 private:
  // These lines of the list are prefetched before `line_count_` has arrived.
  static constexpr size_t kUsualLineCount = 256;
  static constexpr size_t kMaxLineCount = 768;

  void Update(absl::FunctionRef<void(CacheLineList&)> list_state);

  uint64_t sleep_count_ = 0;
  uint64_t update_count_ = 0;
  size_t line_count_ = 0;
  std::array<uintptr_t, kMaxLineCount> lines_{};
};

}  // namespace coflow
