#include "core/transfer/reassembly.h"

#include "base/prefetch.h"

namespace coflow {

Reassembly::Reassembly(uint64_t size, uint64_t& allocated_bytes, bool is_one_chunk)
    : size_(size),
      chunk_size_(is_one_chunk || size <= kMaxLoggedFlowBytes ? size : kBlobChunkBytes),
      allocated_bytes_(allocated_bytes) {}

void Reassembly::Reset(uint64_t prefix_size) {
  for (const auto& chunk : chunks_) allocated_bytes_ -= chunk->GetSize();
  chunks_.clear();
  ranges_.Clear();
  taken_size_ = received_size_ = ranges_.Add({0, prefix_size});
}

// A waiting flow holds only its first bytes. Its full buffer is then one that another flow has just
// freed, which is still in the CPU's cache.
void Reassembly::GrowOnlyChunk(uint64_t size) {
  if (chunks_.empty()) {
    chunks_.push_back(MemoryPayload::Allocate(size <= size_ / 2 ? size : size_));
    allocated_bytes_ += chunks_.front()->GetSize();
  } else if (chunks_.front()->GetSize() < size) {
    const auto prefix = std::exchange(chunks_.front(), MemoryPayload::Allocate(size_));
    CopyBytes(prefix->GetResidentBytes(), chunks_.front()->GetMutableBytes().data());
    allocated_bytes_ += size_ - prefix->GetSize();
  }
}

uint64_t Reassembly::Insert(uint64_t offset, Bytes bytes, uint64_t expected_size) {
  const uint64_t end = offset + bytes.size();
  const uint64_t new_size = ranges_.Add({offset, end});
  if (new_size == 0) return 0;
  received_size_ += new_size;
  if (chunk_size_ == size_ && taken_size_ == 0)
    GrowOnlyChunk(std::clamp(expected_size, end, size_));
  for (uint64_t position = std::max(offset, taken_size_); position < end;) {
    const size_t index = (position - taken_size_) / chunk_size_;
    while (chunks_.size() <= index) {
      const uint64_t begin = taken_size_ + chunks_.size() * chunk_size_;
      chunks_.push_back(MemoryPayload::Allocate(std::min(chunk_size_, size_ - begin)));
      allocated_bytes_ += chunks_.back()->GetSize();
    }
    const MutableBytes target =
        chunks_[index]->GetMutableBytes().subspan(position - taken_size_ - index * chunk_size_);
    const size_t count = std::min<uint64_t>(target.size(), end - position);
    CopyBytes(bytes.subspan(position - offset, count), target.data());
    PrefetchForWriting(target.subspan(count, std::min(count, target.size() - count)));
    position += count;
  }
  return new_size;
}

PayloadRef Reassembly::TakeChunk() {
  if (chunks_.empty() || ranges_.GetPrefixLength() < std::min(taken_size_ + chunk_size_, size_)) {
    return nullptr;
  }
  PayloadRef chunk = std::move(chunks_.front());
  chunks_.erase(chunks_.begin());
  taken_size_ += chunk->GetSize();
  allocated_bytes_ -= chunk->GetSize();
  return chunk;
}

}  // namespace coflow
