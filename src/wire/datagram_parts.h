// A datagram for a peer with Capability::kCoalescing can have several parts, each of which could
// have been a datagram of its own. Every part but the last has a header: a marker, and the size of
// the part in two bytes, little-endian. Padding can precede a part.
#pragma once

#include <optional>
#include <utility>

#include "base/payload.h"

namespace coflow {

// No frame starts with these bytes: they are headers of the reserved frame types 63 and 62.
inline constexpr std::byte kPartMarker{0x7e};
inline constexpr std::byte kPartPadding{0x7c};
inline constexpr size_t kPartHeaderBytes = 3;

// Returns the end of the header.
inline std::byte* WritePartHeader(size_t part_size, std::byte* output) {
  output[0] = kPartMarker;
  output[1] = static_cast<std::byte>(part_size);
  output[2] = static_cast<std::byte>(part_size >> 8);
  return output + kPartHeaderBytes;
}

// Removes the first part from `plaintext`, and returns it. Returns nothing if its header is
// malformed.
inline std::optional<Bytes> TakePart(Bytes& plaintext) {
  Bytes bytes = std::exchange(plaintext, {});
  while (!bytes.empty() && bytes[0] == kPartPadding) bytes = bytes.subspan(1);
  if (bytes.empty() || bytes[0] != kPartMarker) return bytes;
  if (bytes.size() < kPartHeaderBytes) return std::nullopt;
  const size_t size = std::to_integer<size_t>(bytes[1]) | std::to_integer<size_t>(bytes[2]) << 8;
  if (size > bytes.size() - kPartHeaderBytes) return std::nullopt;
  plaintext = bytes.subspan(kPartHeaderBytes + size);
  return bytes.subspan(kPartHeaderBytes, size);
}

}  // namespace coflow
