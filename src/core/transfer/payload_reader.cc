#include "core/transfer/payload_reader.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "base/prefetch.h"

namespace coflow {
namespace {

// A chunk is as large as what the reader has consumed so far, within these bounds. So thousands of
// flows that each send only their first datagram hold little memory.
constexpr uint64_t kMinReadChunkBytes = 16 << 10;
constexpr uint64_t kMaxReadChunkBytes = 1 << 20;
// A block from the page cache is small enough to stay in the CPU's cache until it is sent.
constexpr uint64_t kMaxCachedBlockBytes = 64 << 10;
// The current chunk, the next one, and two for retransmissions.
constexpr size_t kMaxReadChunkCount = 4;
constexpr Duration kReadChunkIdleTimeout = 250ms;

}  // namespace

class PayloadReader::ChunkCache {
 public:
  explicit ChunkCache(PayloadReader& reader)
      : reader_(reader),
        ready_timer_(reader.services_.timers, reader.on_ready_),
        idle_timer_(reader.services_.timers, [this] { FreeChunksIfIdle(); }) {}
  ChunkCache(const ChunkCache&) = delete;
  ChunkCache& operator=(const ChunkCache&) = delete;
  ~ChunkCache() {
    for (const ChunkRef& chunk : chunks_) chunk->on_completion = nullptr;
  }

  std::optional<Result<Bytes>> TryRead(uint64_t offset, size_t size) {
    const Payload& payload = *reader_.payload_;
    if (!payload.IsOnDisk()) return CopyFromMemory(payload, offset, size);
    if (const PayloadRef copy = payload.FindCachedCopy())
      return CopyFromMemory(*copy, offset, size);

    last_read_time_ = reader_.services_.now;
    if (!idle_timer_.IsSet()) idle_timer_.SetLazily(last_read_time_ + kReadChunkIdleTimeout);
    if (is_page_cached_ && LoadCachedBlock(offset, size)) {
      consumed_bytes_ += size;
      return Bytes(block_).subspan(offset - block_offset_, size);
    }
    // Another miss could start read-ahead, and so wait for a slow device's queue.
    is_page_cached_ = false;
    max_read_size_ = std::max(max_read_size_, size);
    const ChunkRef chunk = FindOrLoadChunk(offset, size);
    is_waiting_ = !chunk || IsLoading(chunk);
    if (is_waiting_) return std::nullopt;
    if (!chunk->bytes) return tl::unexpected(chunk->bytes.error());

    consumed_bytes_ += size;
    // Chunks overlap by one read, so that every read lies within a single chunk.
    if (const uint64_t end = chunk->offset + chunk->size; end < payload.GetSize()) {
      const size_t overlap = std::min(max_read_size_, chunk->size);
      FindOrLoadChunk(end - overlap, overlap + 1, chunk.get());
    }
    // Another core wrote the chunk, so the next read's cache lines are requested now.
    const Bytes rest = (*chunk->bytes)->GetResidentBytes().subspan(offset - chunk->offset);
    PrefetchForReading(rest.subspan(size, std::min(size, rest.size() - size)));
    return rest.first(size);
  }

 private:
  using ChunkRef = std::shared_ptr<PayloadRead>;

  static bool IsLoading(const ChunkRef& chunk) { return !chunk->is_complete; }

  Result<Bytes> CopyFromMemory(const Payload& payload, uint64_t offset, size_t size) {
    copy_buffer_.resize(size);
    return payload.Read(offset, copy_buffer_).map([&] { return Bytes(copy_buffer_); });
  }

  // Returns true if `block_` now holds the range.
  bool LoadCachedBlock(uint64_t offset, size_t size) {
    if (block_offset_ <= offset && offset + size <= block_offset_ + block_.size()) return true;
    const Payload& payload = *reader_.payload_;
    const uint64_t read_count = 1 + std::min(consumed_bytes_, kMaxCachedBlockBytes) / size;
    block_offset_ = offset;
    block_.resize(std::min(read_count * size, payload.GetSize() - offset));
    return payload.TryReadCached(offset, block_);
  }

  // Returns null if the cache is full of chunks that are loading. Never evicts `current_chunk`.
  ChunkRef FindOrLoadChunk(uint64_t offset, size_t size,
                           const PayloadRead* current_chunk = nullptr) {
    const auto found = std::ranges::find_if(chunks_, [&](const ChunkRef& chunk) {
      return chunk->offset <= offset && offset + size <= chunk->offset + chunk->size;
    });
    if (found != chunks_.end()) {
      std::rotate(found, found + 1, chunks_.end());
      return chunks_.back();
    }
    if (chunks_.size() == kMaxReadChunkCount) {
      const auto victim = std::ranges::find_if(chunks_, [&](const ChunkRef& chunk) {
        return !IsLoading(chunk) && chunk.get() != current_chunk;
      });
      if (victim == chunks_.end()) return nullptr;
      chunks_.erase(victim);
    }
    const uint64_t chunk_size =
        size + std::clamp(consumed_bytes_, kMinReadChunkBytes, kMaxReadChunkBytes);
    ChunkRef chunk = chunks_.emplace_back(std::make_shared<PayloadRead>());
    chunk->payload = reader_.payload_;
    chunk->offset = offset;
    chunk->size = std::min(chunk_size, chunk->payload->GetSize() - offset);
    chunk->on_completion = [this] {
      if (std::exchange(is_waiting_, false)) ready_timer_.Set(reader_.services_.now);
    };
    reader_.services_.environment.StartPayloadRead(chunk);
    return chunk;
  }

  void FreeChunksIfIdle() {
    const Time now = reader_.services_.now;
    // The time that a slow disk takes is not idle time, or its chunks would be freed unread.
    if (ready_timer_.IsSet() || std::ranges::any_of(chunks_, IsLoading)) last_read_time_ = now;
    if (now < last_read_time_ + 2 * kReadChunkIdleTimeout) {
      return idle_timer_.SetLazily(now + kReadChunkIdleTimeout);
    }
    chunks_.clear();
    block_ = std::vector<std::byte>();
    consumed_bytes_ = 0;
  }

  PayloadReader& reader_;
  Timer ready_timer_;
  Timer idle_timer_;
  std::vector<ChunkRef> chunks_;  // The least recently used comes first.
  std::vector<std::byte> copy_buffer_;
  std::vector<std::byte> block_;
  uint64_t block_offset_ = 0;
  bool is_page_cached_ = true;  // Until the first miss, after which chunks are used.
  Time last_read_time_;
  uint64_t consumed_bytes_ = 0;
  size_t max_read_size_ = 0;
  bool is_waiting_ = false;
};

PayloadReader::PayloadReader(NodeServices& services, PayloadRef payload,
                             std::function<void()> on_ready)
    : services_(services), payload_(std::move(payload)), on_ready_(std::move(on_ready)) {}

PayloadReader::~PayloadReader() = default;

std::optional<Result<Bytes>> PayloadReader::TryRead(uint64_t offset, size_t size) {
  if (const uint64_t total = payload_->GetSize(); offset > total || size > total - offset) {
    return MakeError(ErrorCode::kDataLoss, "expected {} bytes, payload has {}", offset + size,
                     total);
  }
  if (size == 0) return Bytes();
  if (const Bytes resident = payload_->GetResidentBytes(); !resident.empty()) {
    return resident.subspan(offset, size);
  }
  if (!cache_) cache_ = std::make_unique<ChunkCache>(*this);
  return cache_->TryRead(offset, size);
}

}  // namespace coflow
