#include "daemon/heap.h"

#ifdef COFLOW_USES_TCMALLOC

#include <gperftools/malloc_extension.h>
#include <gperftools/tcmalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <thread>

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

// tcmalloc calls it with its page heap locked.
class HugePageAllocator final : public SysAllocator {
 public:
  explicit HugePageAllocator(SysAllocator& base) : base_(base) {
    const ScopedSignalBlock signal_block;
    std::thread([this] { PopulateSpareBlocks(); }).detach();
  }

  void* Alloc(size_t size, size_t* actual_size, size_t alignment) override {
    const bool is_first = heap_bytes_ == 0;
    heap_bytes_ += size;
    // Without `actual_size`, the caller cannot use a larger block.
    if ((!is_first && heap_bytes_ <= kSmallPageHeapBytes) || actual_size == nullptr) {
      return base_.Alloc(size, actual_size, alignment);
    }
    if (is_first || size > kSpareBlockBytes || alignment > kHugePageBytes) {
      return AllocateHugePages(size, actual_size, alignment);
    }
    *actual_size = spare_size_;
    void* address = spare_block_.exchange(AllocateHugePages(kSpareBlockBytes, &spare_size_, 0));
    spare_block_.notify_one();
    return address != nullptr ? address : AllocateHugePages(size, actual_size, alignment);
  }

 private:
  void* AllocateHugePages(size_t size, size_t* actual_size, size_t alignment) {
    void* address = base_.Alloc(std::max(size, kHugePageBytes), actual_size,
                                std::max(alignment, kHugePageBytes));
    if (address != nullptr) madvise(address, *actual_size, MADV_HUGEPAGE);  // Only a hint.
    return address;
  }

  // The block may be in use by now, which is safe because populating changes no byte.
  [[noreturn]] void PopulateSpareBlocks() {
    pthread_setname_np(pthread_self(), "coflow-heap");
    for (void* block = nullptr;;) {
      spare_block_.wait(block);
      block = spare_block_;
      for (size_t offset = 0; block != nullptr && offset < kSpareBlockBytes;
           offset += kHugePageBytes) {
        madvise(static_cast<std::byte*>(block) + offset, kHugePageBytes, MADV_POPULATE_WRITE);
      }
    }
  }

  SysAllocator& base_;
  size_t heap_bytes_ = 0;
  std::atomic<void*> spare_block_ = nullptr;
  size_t spare_size_ = 0;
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
