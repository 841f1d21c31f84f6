// Holds the replies of one gather in shared blocks, so that a reply needs no allocation of its own.
// A block lives as long as any reply in it.
#pragma once

#include "base/payload.h"

namespace coflow {

class ReplyArena {
 public:
  struct Buffer {
    PayloadRef payload;
    MutableBytes bytes;  // Those of `payload`, uninitialized.
  };

  // `remaining_count` replies of a similar size, this one included, are still expected. The caller
  // may also use `headroom` bytes before the buffer.
  Buffer Allocate(size_t size, size_t remaining_count, size_t headroom = 0);

 private:
  // The unit of a block, and so the alignment of a reply.
  struct alignas(16) Cell {
    std::byte bytes[16];
  };

  std::shared_ptr<Cell[]> block_;
  std::span<Cell> free_cells_;
};

}  // namespace coflow
