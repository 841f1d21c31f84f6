// Compares a stored payload with its checksum, block by block. The reads bypass the caches, and can
// block.
#pragma once

#include <cstddef>
#include <cstring>

#include "base/payload.h"
#include "base/xxh3.h"

namespace coflow {

class PayloadVerifier {
 public:
  PayloadVerifier() { XXH3_64bits_reset(&hash_); }

  // Hashes the next block of `payload`, which ends at `end` or before. `buffer` is scratch space.
  Result<> ReadBlock(const Payload& payload, uint64_t end, std::vector<std::byte>& buffer) {
    constexpr uint64_t kMaxBlockBytes = 256 << 10;
    buffer.resize(std::min(kMaxBlockBytes, end - offset_));
    return payload.ReadFromDevice(offset_, buffer).map([&] {
      XXH3_64bits_update(&hash_, buffer.data(), buffer.size());
      offset_ += buffer.size();
    });
  }

  [[nodiscard]] uint64_t GetOffset() const { return offset_; }
  // Of the bytes before GetOffset.
  [[nodiscard]] uint64_t GetChecksum() const { return XXH3_64bits_digest(&hash_); }

  // The version of the XXH3 library, and then the words of `hash_` that depend on the input.
  [[nodiscard]] std::vector<uint64_t> ExportState() const {
    std::vector<uint64_t> state(kStateWordCount + 1, XXH_versionNumber());
    std::memcpy(&state[1], &hash_, kStateWordCount * sizeof(uint64_t));
    return state;
  }
  // Has no effect unless `state` is from ExportState with the same version of the library.
  void ImportState(std::span<const uint64_t> state) {
    if (state.size() != kStateWordCount + 1 || state[0] != XXH_versionNumber()) return;
    std::memcpy(&hash_, &state[1], kStateWordCount * sizeof(uint64_t));
    offset_ = hash_.totalLen;
  }

 private:
  static constexpr size_t kStateWordCount = offsetof(XXH3_state_t, totalLen) / sizeof(uint64_t) + 1;
  static_assert(offsetof(XXH3_state_t, extSecret) > offsetof(XXH3_state_t, totalLen));

  XXH3_state_t hash_{};
  uint64_t offset_ = 0;
};

// False also if `payload` cannot be read.
inline bool HasChecksum(const Payload& payload, uint64_t checksum) {
  PayloadVerifier verifier;
  std::vector<std::byte> buffer;
  while (verifier.GetOffset() < payload.GetSize()) {
    if (!verifier.ReadBlock(payload, payload.GetSize(), buffer)) return false;
  }
  return verifier.GetChecksum() == checksum;
}

}  // namespace coflow
