#include "daemon/heap.h"

#ifdef COFLOW_USES_TCMALLOC

#include <gperftools/malloc_extension.h>
#include <gperftools/tcmalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <thread>
#include <utility>

#include "base/signal_mask.h"

namespace coflow {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;
// A quiet daemon stays below this, so that it pays only for the pages that it touches. Its first
// block is still a huge page: a wake-up touches objects of dozens of size classes, each of which
// would cost a TLB miss. See journal/wake-up-cost.md.
constexpr size_t kSmallPageHeapBytes = 16 << 20;

// The first touch of a huge page clears it, which takes milliseconds in a virtual machine whose
// host must also supply the memory. So a growing heap has its next block ready, and another thread
// touches it in advance. See journal/event-loop-stalls.md.
constexpr size_t kSpareBlockBytes = 16 << 20;
// A smaller heap is probably settling at its working size, and would never use the block.
constexpr size_t kMinHeapBytesForSpare = 96 << 20;
// The rest of a larger block may be capacity that is never used.
constexpr size_t kMaxPopulatedBytes = 64 << 20;

// tcmalloc calls it with its page heap locked.
class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(SysAllocator& base) : base_(base) {
    const ScopedSignalBlock signal_block;
    std::thread([this] { PopulateNewBlocks(); }).detach();
  }

  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    const bool is_first = heap_bytes_ == 0;
    heap_bytes_ += size;
    // Without `actual_size`, the caller cannot use a larger block.
    if ((!is_first && heap_bytes_ <= kSmallPageHeapBytes) || actual_size == nullptr) {
      return base_.Alloc(size, actual_size, alignment);
    }
    if (heap_bytes_ < kMinHeapBytesForSpare || size > kSpareBlockBytes ||
        alignment > kHugePageBytes) {
      return AllocateHugePages(size, actual_size, alignment);
    }
    *actual_size = spare_size_;
    void* address =
        std::exchange(spare_block_, AllocateHugePages(kSpareBlockBytes, &spare_size_, 0));
    return address != nullptr ? address : AllocateHugePages(size, actual_size, alignment);
  }

 private:
  void* AllocateHugePages(size_t size, size_t* actual_size, size_t alignment) {
    void* address = base_.Alloc(std::max(size, kHugePageBytes), actual_size,
                                std::max(alignment, kHugePageBytes));
    if (address == nullptr) return nullptr;
    madvise(address, *actual_size, MADV_HUGEPAGE);  // Only a hint.
    const uint32_t index = new_block_count_;
    if (*actual_size > kHugePageBytes && index - populated_block_count_ < new_blocks_.size()) {
      new_blocks_[index % new_blocks_.size()] = {static_cast<std::byte*>(address),
                                                 std::min(*actual_size, kMaxPopulatedBytes)};
      ++new_block_count_;
      new_block_count_.notify_one();
    }
    return address;
  }

  // A block may be in use by now, which is safe because populating changes no byte.
  [[noreturn]] void PopulateNewBlocks() {
    pthread_setname_np(pthread_self(), "coflow-heap");
    for (;; ++populated_block_count_) {
      new_block_count_.wait(populated_block_count_);
      const std::span<std::byte> block = new_blocks_[populated_block_count_ % new_blocks_.size()];
      for (size_t offset = 0; offset < block.size(); offset += kHugePageBytes) {
        madvise(&block[offset], kHugePageBytes, MADV_POPULATE_WRITE);
      }
    }
  }

  SysAllocator& base_;
  size_t heap_bytes_ = 0;
  void* spare_block_ = nullptr;
  size_t spare_size_ = 0;
  // A ring of the blocks to populate. An allocator cannot use a container that allocates.
  std::array<std::span<std::byte>, 8> new_blocks_;
  std::atomic<uint32_t> new_block_count_ = 0;
  std::atomic<uint32_t> populated_block_count_ = 0;
};

}  // namespace

void ConfigureHeap() {
  MallocExtension& heap = *MallocExtension::instance();
  // The free pages from before main are small ones. They are never touched, so they take no memory.
  size_t free_bytes = 0;
  heap.GetNumericProperty("tcmalloc.pageheap_free_bytes", &free_bytes);
  tc_malloc(free_bytes);
  // Never destroyed: the heap can grow until the process exits.
  static auto* const allocator = new HugePageAllocator(*heap.GetSystemAllocator());
  heap.SetSystemAllocator(allocator);
}

}  // namespace coflow

#else

void coflow::ConfigureHeap() {}

#endif
