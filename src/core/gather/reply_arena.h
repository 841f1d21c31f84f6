// Copies the small replies of one gather into shared blocks, which saves an allocation for each. A
// block lives as long as any reply in it.
#pragma once

#include "base/payload.h"

namespace coflow {

class ReplyArena {
 public:
  explicit ReplyArena(size_t reply_count) : slicer_(std::min(reply_count, kMaxSliceCount)) {}

  // `remaining_count` replies of a similar size, this one included, are still expected.
  PayloadRef Copy(Bytes bytes, size_t remaining_count) {
    if (!block_ || used_size_ + bytes.size() > block_->GetSize()) {
      const size_t expected_size = std::min(bytes.size() * remaining_count, kMaxBlockBytes);
      block_ = MemoryPayload::Allocate(std::max(expected_size, bytes.size()));
      used_size_ = 0;
    }
    CopyBytes(bytes, block_->GetMutableBytes().data() + used_size_);
    used_size_ += bytes.size();
    return slicer_.Slice(block_, used_size_ - bytes.size(), bytes.size());
  }

 private:
  static constexpr size_t kMaxBlockBytes = 32 << 10;
  static constexpr size_t kMaxSliceCount = 64;

  std::shared_ptr<MemoryPayload> block_;
  size_t used_size_ = 0;
  PayloadSlicer slicer_;
};

}  // namespace coflow
