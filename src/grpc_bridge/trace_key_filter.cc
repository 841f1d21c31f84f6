#include "grpc_bridge/trace_key_filter.h"

#include <algorithm>
#include <array>
#include <cstdint>

namespace coflow {
namespace {

// An alias is a permutation of its key, so it has the same size with and without Huffman coding.
// No frame changes its size, and the HPACK tables of both ends evict the same entries.
struct TraceKey {
  std::string_view key;
  std::string_view alias;
  std::string_view huffman_key;
  std::string_view huffman_alias;
};

constexpr std::array kTraceKeys{
    TraceKey{"grpc-trace-bin", "grpc-ecart-bin", "\x9a\xca\xc8\xb2\x6c\x19\x0a\xb4\x66\xab",
             "\x9a\xca\xc8\xb1\x48\x3b\x12\xb4\x66\xab"},
    TraceKey{"grpc-tags-bin", "grpc-sgat-bin", "\x9a\xca\xc8\xb2\x47\x32\x16\x8c\xd5\x7f",
             "\x9a\xca\xc8\xb2\x26\x1a\x56\x8c\xd5\x7f"}};

constexpr size_t kMaxHeaderBlockBytes = 16 << 20;

// RFC 9113, section 6.
constexpr uint8_t kHeadersFrameType = 1;
constexpr uint8_t kContinuationFrameType = 9;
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

// RFC 7541, section 5.2. Returns the encoded bytes, and whether they are Huffman-coded.
std::pair<std::string_view, bool> ReadHpackString(std::string_view& input) {
  const uint8_t first_byte = ReadHpackByte(input);
  const uint64_t size = ReadHpackInteger(input, first_byte, 0x7F);
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(bytes.size());
  return {bytes, first_byte >= 0x80};
}

// RFC 7541, section 6. Every reference to a trace key is to an entry that a literal has created.
void ReplaceTraceKeys(std::string& block) {
  for (std::string_view input = block; !input.empty();) {
    const uint8_t first_byte = ReadHpackByte(input);
    const bool is_indexed_field = first_byte >= 0x80;
    const bool is_size_update = (first_byte & 0xE0) == 0x20;
    if (is_indexed_field || is_size_update) {
      ReadHpackInteger(input, first_byte, is_indexed_field ? 0x7F : 0x1F);
      continue;
    }
    if (ReadHpackInteger(input, first_byte, first_byte >= 0x40 ? 0x3F : 0x0F) == 0) {
      const auto [key, is_huffman] = ReadHpackString(input);
      for (const TraceKey& entry : kTraceKeys) {
        if (key != (is_huffman ? entry.huffman_key : entry.key)) continue;
        std::ranges::copy(is_huffman ? entry.huffman_alias : entry.alias,
                          block.begin() + (key.data() - block.data()));
      }
    }
    ReadHpackString(input);
  }
}

}  // namespace

std::string_view RestoreTraceKey(std::string_view key) {
  for (const TraceKey& entry : kTraceKeys) {
    if (key == entry.alias) return entry.key;
  }
  return key;
}

bool TraceKeyFilter::FilterBytes(std::string_view input, std::string& output) {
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

void TraceKeyFilter::ParseFrame(std::string& output) {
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

void TraceKeyFilter::FilterHeaderBlock() {
  std::string block;
  for (const auto& [offset, size] : fragments_) block.append(held_bytes_, offset, size);
  ReplaceTraceKeys(block);
  size_t block_offset = 0;
  for (const auto& [offset, size] : fragments_) {
    block_offset += block.copy(held_bytes_.data() + offset, size, block_offset);
  }
}

}  // namespace coflow
