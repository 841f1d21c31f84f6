#pragma once

#include "base/payload.h"
#include "base/range_set.h"

namespace coflow {

// A flow up to this size is assembled in memory and logged whole; a larger one becomes a blob.
inline constexpr uint64_t kMaxLoggedFlowBytes = 1 << 20;
inline constexpr uint64_t kBlobChunkBytes = 256 << 10;

// Collects the bytes of one flow, in any order, into chunks that leave in order.
class Reassembly {
 public:
  // `allocated_bytes` is a total that this object keeps up to date; it must outlive it. With
  // `is_one_chunk`, a flow above kMaxLoggedFlowBytes is not divided either.
  Reassembly(uint64_t size, uint64_t& allocated_bytes, bool is_one_chunk = false);
  Reassembly(const Reassembly&) = delete;
  Reassembly& operator=(const Reassembly&) = delete;
  ~Reassembly() { Reset(0); }

  // Forgets everything, and treats the first `prefix_size` bytes as received and taken.
  void Reset(uint64_t prefix_size);
  // Returns how many bytes were new. The bytes must end within the flow. `expected_size` is the
  // prefix that is on its way; a short one gets a buffer of only that size until more arrives.
  uint64_t Insert(uint64_t offset, Bytes bytes, uint64_t expected_size = ~uint64_t{0});
  // The next chunk if it is full, otherwise null. A logged flow is one chunk.
  PayloadRef TakeChunk();

  [[nodiscard]] const RangeSet& GetRanges() const { return ranges_; }
  [[nodiscard]] uint64_t GetReceivedSize() const { return received_size_; }
  [[nodiscard]] uint64_t GetChunkSize() const { return chunk_size_; }
  [[nodiscard]] uint64_t GetTakenSize() const { return taken_size_; }
  [[nodiscard]] bool HasBuffers() const { return !chunks_.empty(); }

 private:
  // Makes the one chunk of a flow hold at least `size` bytes.
  void GrowOnlyChunk(uint64_t size);

  uint64_t size_;
  uint64_t chunk_size_;
  uint64_t& allocated_bytes_;
  uint64_t taken_size_ = 0;
  uint64_t received_size_ = 0;
  RangeSet ranges_;
  absl::InlinedVector<std::shared_ptr<MemoryPayload>, 1> chunks_;
};

}  // namespace coflow
