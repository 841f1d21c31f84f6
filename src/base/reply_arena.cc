#include "base/reply_arena.h"

namespace coflow {
namespace {

// A caller that keeps one reply pins its block. Larger ones would also be mapped one by one.
constexpr size_t kMaxArenaBlockBytes = 120 << 10;
constexpr size_t kMaxRepliesPerBlock = 64;

// It precedes its bytes in the block, and owns nothing, so it is never destroyed.
class alignas(16) ArenaPayload final : public Payload {
 public:
  ArenaPayload(size_t size, size_t offset) : size_(size), offset_(offset) {}

  [[nodiscard]] uint64_t GetSize() const override { return size_; }
  Result<> Read(uint64_t offset, MutableBytes destination) const override {
    return ReadBytes(GetResidentBytes(), offset, destination);
  }
  [[nodiscard]] Bytes GetResidentBytes() const override {
    return {reinterpret_cast<const std::byte*>(this) + offset_, size_};
  }
  [[nodiscard]] bool IsPartOfLargerOwner() const override { return true; }

 private:
  uint32_t size_;
  uint32_t offset_;  // Of the bytes, from this object.
};

}  // namespace

ReplyArena::Buffer ReplyArena::Allocate(size_t size, size_t remaining_count, size_t headroom) {
  const auto count_cells = [](size_t bytes) { return (bytes + sizeof(Cell) - 1) / sizeof(Cell); };
  const size_t offset = count_cells(sizeof(ArenaPayload) + headroom) * sizeof(Cell);
  const size_t cell_count = count_cells(offset + size);
  if (cell_count > free_cells_.size()) {
    const size_t reply_count = std::min(
        {remaining_count, kMaxRepliesPerBlock, kMaxArenaBlockBytes / sizeof(Cell) / cell_count});
    const size_t block_size = cell_count * std::max<size_t>(reply_count, 1);
    block_ = std::make_shared_for_overwrite<Cell[]>(block_size);
    free_cells_ = {block_.get(), block_size};
  }
  auto* payload = new (free_cells_.data()) ArenaPayload(size, offset);
  free_cells_ = free_cells_.subspan(cell_count);
  return {PayloadRef(block_, payload), {reinterpret_cast<std::byte*>(payload) + offset, size}};
}

}  // namespace coflow
