#include "allocations/allocation_counter.h"

#include <cstdlib>
#include <new>

[[gnu::noinline]] void* operator new(size_t size) {
  if (!coflow::is_uncounted_thread) ++coflow::allocation_count;
  void* block = malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}
[[gnu::noinline]] void operator delete(void* block) noexcept { free(block); }
[[gnu::noinline]] void operator delete(void* block, size_t /*size*/) noexcept { free(block); }
