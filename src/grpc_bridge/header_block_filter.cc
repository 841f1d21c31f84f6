#include "grpc_bridge/header_block_filter.h"

#include <algorithm>
#include <cstdint>

namespace coflow {
namespace {

constexpr size_t kMaxHeaderBlockBytes = 16 << 20;

// RFC 9113, section 6.
constexpr uint8_t kHeadersFrameType = 1;
constexpr uint8_t kContinuationFrameType = 9;
constexpr uint8_t kEndStreamFlag = 0x01;
constexpr uint8_t kEndHeadersFlag = 0x04;
constexpr uint8_t kPaddedFlag = 0x08;
constexpr uint8_t kPriorityFlag = 0x20;
constexpr size_t kPriorityBytes = 5;

// Returns 0 at the end of `input`.
uint8_t ReadHpackByte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto value = static_cast<uint8_t>(input.front());
  input.remove_prefix(1);
  return value;
}

// RFC 7541, section 5.1. `first_byte` has been read.
uint64_t ReadHpackInteger(std::string_view& input, uint8_t first_byte, uint8_t prefix_mask) {
  uint64_t value = first_byte & prefix_mask;
  if (value < prefix_mask) return value;
  for (int shift = 0;; shift = std::min(shift + 7, 35)) {
    const uint8_t byte = ReadHpackByte(input);
    value += uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
}

HpackString ReadHpackString(std::string_view& input) {
  const std::string_view start = input;
  const uint8_t first_byte = ReadHpackByte(input);
  const uint64_t size = ReadHpackInteger(input, first_byte, 0x7F);
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(bytes.size());
  return {bytes, first_byte >= 0x80, start.substr(0, start.size() - input.size())};
}

}  // namespace

// RFC 7541, section 6.
void VisitHpackLiterals(std::string_view block,
                        absl::FunctionRef<void(HpackString name, HpackString value)> visit) {
  while (!block.empty()) {
    const uint8_t first_byte = ReadHpackByte(block);
    const bool is_indexed_field = first_byte >= 0x80;
    const bool is_size_update = (first_byte & 0xE0) == 0x20;
    if (is_indexed_field || is_size_update) {
      ReadHpackInteger(block, first_byte, is_indexed_field ? 0x7F : 0x1F);
      continue;
    }
    const bool has_name =
        ReadHpackInteger(block, first_byte, first_byte >= 0x40 ? 0x3F : 0x0F) == 0;
    const HpackString name = has_name ? ReadHpackString(block) : HpackString();
    visit(name, ReadHpackString(block));
  }
}

bool HeaderBlockFilter::FilterBytes(std::string_view input, std::string& output) {
  while (!input.empty()) {
    const bool is_held = unfiltered_size_ == 0;
    const std::string_view part =
        input.substr(0, is_held ? required_size_ - held_bytes_.size() : unfiltered_size_);
    input.remove_prefix(part.size());
    if (!is_held) {
      output += part;
      unfiltered_size_ -= part.size();
      continue;
    }
    held_bytes_ += part;
    if (held_bytes_.size() == required_size_) ParseFrame(output);
    if (required_size_ > kMaxHeaderBlockBytes) return false;
  }
  return true;
}

void HeaderBlockFilter::ParseFrame(std::string& output) {
  std::string_view frame = std::string_view(held_bytes_).substr(frame_offset_);
  size_t payload_size = 0;
  for (int index = 0; index < 3; ++index) payload_size = payload_size << 8 | ReadHpackByte(frame);
  const uint8_t type = ReadHpackByte(frame);
  const uint8_t flags = ReadHpackByte(frame);
  frame.remove_prefix(sizeof(uint32_t));  // The stream id.

  if (type != kHeadersFrameType && type != kContinuationFrameType) {
    unfiltered_size_ = payload_size;
  } else if (frame.size() < payload_size) {
    required_size_ += payload_size;
    return;
  } else {
    if (type == kHeadersFrameType) {
      const size_t padding_size = (flags & kPaddedFlag) != 0 ? ReadHpackByte(frame) : 0;
      frame.remove_suffix(std::min(padding_size, frame.size()));
      if ((flags & kPriorityFlag) != 0) frame.remove_prefix(std::min(kPriorityBytes, frame.size()));
    }
    fragments_.emplace_back(frame.data() - held_bytes_.data(), frame.size());
    if ((flags & kEndHeadersFlag) == 0) {
      frame_offset_ = held_bytes_.size();
      required_size_ += kFrameHeaderBytes;
      return;
    }
    FilterHeaderBlock();
  }
  output += std::exchange(held_bytes_, {});
  fragments_.clear();
  frame_offset_ = 0;
  required_size_ = kFrameHeaderBytes;
}

void HeaderBlockFilter::FilterHeaderBlock() {
  std::string block;
  for (const auto& [offset, size] : fragments_) block.append(held_bytes_, offset, size);
  const size_t original_size = block.size();
  RewriteBlock(block);
  if (block.size() != original_size) {
    held_bytes_.resize(kFrameHeaderBytes);
    for (int index = 0; index < 3; ++index)
      held_bytes_[index] = static_cast<char>(block.size() >> (16 - 8 * index));
    held_bytes_[4] = static_cast<char>((held_bytes_[4] & kEndStreamFlag) | kEndHeadersFlag);
    held_bytes_ += block;
    return;
  }
  size_t block_offset = 0;
  for (const auto& [offset, size] : fragments_) {
    block_offset += block.copy(held_bytes_.data() + offset, size, block_offset);
  }
}

}  // namespace coflow
