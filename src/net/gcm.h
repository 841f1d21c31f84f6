// AES-128-GCM without associated data. gcm_ipsec_mb.cc implements it on x86-64, and gcm_openssl.cc
// elsewhere; see journal/cipher.md.
#pragma once

#include <array>
#include <memory>

#include "base/payload.h"
#include "base/working_set.h"

namespace coflow {

inline constexpr size_t kGcmTagBytes = 16;
using GcmSecret = std::array<uint8_t, 16>;
using GcmNonce = std::array<uint8_t, 12>;
using GcmTag = std::span<std::byte, kGcmTagBytes>;

// Fails if the processor or the library cannot run the cipher.
Result<> CheckGcmSupport();

// An expanded key. One thread at a time may use it.
class GcmKey {
 public:
  GcmKey();
  GcmKey(GcmKey&& other) noexcept;
  GcmKey& operator=(GcmKey&& other) noexcept;
  ~GcmKey();

  void SetSecret(const GcmSecret& secret);
  // Works in place.
  void Encrypt(const GcmNonce& nonce, MutableBytes data, GcmTag tag);
  // `output` is the start of `data`, or does not overlap it. After a failure it is unspecified.
  [[nodiscard]] bool Decrypt(const GcmNonce& nonce, Bytes data, std::byte* output, GcmTag tag);
  void ListHotState(CacheLineList& list) const;
  void Prefetch() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coflow
