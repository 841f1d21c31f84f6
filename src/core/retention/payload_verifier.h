// Compares a stored payload with its checksum, block by block. The reads bypass the caches, and can
// block.
#pragma once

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

 private:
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
