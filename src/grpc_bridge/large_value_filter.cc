#include "grpc_bridge/large_value_filter.h"

#include <array>
#include <cstdint>
#include <cstring>

namespace coflow {
namespace {

constexpr size_t kMinLargeValueBytes = 16 << 10;
// Like the value, the placeholder exceeds the HPACK table, and empties it if it is indexed. It is
// all zeros, which no valid value has, except that it ends with the value's index.
constexpr size_t kPlaceholderBytes = 127 + (32 << 7);
constexpr std::string_view kPlaceholderSize = "\x7F\x80\x20";  // RFC 7541, section 5.2.

// RFC 7541, appendix B, for each byte. The code is canonical, so the lengths determine it.
constexpr std::array<uint8_t, 256> kHuffmanBitCounts{
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28,
    28, 28, 28, 28, 28, 28, 28, 28, 6,  10, 10, 12, 13, 6,  8,  11, 10, 10, 8,  11, 8,  6,  6,  6,
    5,  5,  5,  6,  6,  6,  6,  6,  6,  6,  7,  8,  15, 6,  12, 10, 13, 6,  7,  7,  7,  7,  7,  7,
    7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  7,  8,  7,  8,  13, 19, 13, 14, 6,
    15, 5,  6,  5,  6,  5,  6,  6,  6,  5,  7,  7,  6,  6,  6,  5,  6,  7,  6,  5,  5,  6,  7,  7,
    7,  7,  7,  15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23,
    24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20, 22, 22, 23, 23, 21,
    23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23,
    26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24,
    21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23,
    26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26};
constexpr int kMaxHuffmanBitCount = 30;

// Stops at an invalid code.
std::string DecodeHuffman(std::string_view input) {
  std::array<std::string, kMaxHuffmanBitCount + 1> symbols;  // By bit count.
  for (size_t symbol = 0; symbol < kHuffmanBitCounts.size(); ++symbol)
    symbols[kHuffmanBitCounts[symbol]] += static_cast<char>(symbol);
  std::string output;
  int bit_count = 0;
  size_t rank = 0;  // The bits so far, minus the first code of that length.
  for (const char byte : input) {
    for (int shift = 7; shift >= 0; --shift) {
      if (++bit_count > kMaxHuffmanBitCount) return output;
      rank = 2 * rank + (static_cast<uint8_t>(byte) >> shift & 1);
      if (rank >= symbols[bit_count].size()) {
        rank -= symbols[bit_count].size();
        continue;
      }
      output += symbols[std::exchange(bit_count, 0)][std::exchange(rank, 0)];
    }
  }
  return output;
}

}  // namespace

std::string_view LargeValueFilter::RestoreValue(std::string_view value) const {
  if (value.size() != kPlaceholderBytes || value.front() != 0) return value;
  size_t index = 0;
  std::memcpy(&index, &value[kPlaceholderBytes - sizeof index], sizeof index);
  return index < values_.size() ? values_[index] : value;
}

void LargeValueFilter::RewriteBlock(std::string& block) {
  if (block.size() < kMinLargeValueBytes) return;
  std::string rewritten;
  size_t position = 0;
  VisitHpackLiterals(block, [&](HpackString /*name*/, HpackString value) {
    if (value.bytes.size() < kMinLargeValueBytes) return;
    const size_t offset = value.encoding.data() - block.data();
    const size_t index = values_.size();
    rewritten.append(block, position, offset - position).append(kPlaceholderSize);
    rewritten.append(kPlaceholderBytes - sizeof index, '\0');
    rewritten.append(reinterpret_cast<const char*>(&index), sizeof index);
    position = offset + value.encoding.size();
    values_.push_back(value.is_huffman ? DecodeHuffman(value.bytes) : std::string(value.bytes));
  });
  block = rewritten.append(block, position);
}

}  // namespace coflow
