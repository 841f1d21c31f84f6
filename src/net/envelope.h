// The authenticated envelope around each datagram; see docs/envelope.md.
#pragma once

#include <vector>

#include "base/units.h"
#include "net/gcm.h"
#include "net/keyring.h"

namespace coflow {

inline constexpr size_t kEnvelopeHeaderBytes = kEnvelopeBytes - kGcmTagBytes;
inline constexpr uint64_t kMaxEnvelopeCounter = (uint64_t{1} << 48) - 1;

// There must be at most one for each boot id: it owns the counter that keeps nonces unique.
class EnvelopeSealer {
 public:
  EnvelopeSealer(HostId host, BootId boot_id, const ClusterKey& key, uint64_t first_counter = 0);

  // The counter continues, so returning to an earlier key repeats no nonce.
  void SetKey(const ClusterKey& key);
  // `datagram` is kEnvelopeHeaderBytes of space, the plaintext, and kGcmTagBytes of space. Returns
  // false, and changes nothing, once the counter is exhausted.
  [[nodiscard]] bool Seal(HostId destination, MutableBytes datagram);

 private:
  HostId host_;
  BootId boot_id_;
  uint8_t key_id_ = 0;
  uint64_t counter_;
  GcmKey key_;
};

struct OpenedEnvelope {
  HostId peer = kUnknownHost;
  BootId boot_id = 0;
  Bytes plaintext;
};

// Caches one derived key for each peer. Only an authentic datagram changes the cache.
class EnvelopeOpener {
 public:
  explicit EnvelopeOpener(HostId host) : host_(host) {}

  // `is_member` is indexed by HostId.
  void Configure(Keyring keyring, const std::vector<bool>& is_member);
  // Decrypts to `output`, which may be overwritten even on failure, or in place if that is null.
  std::optional<OpenedEnvelope> Open(MutableBytes datagram, std::byte* output = nullptr);

  [[nodiscard]] uint64_t GetDerivationCount() const { return derivation_count_; }

 private:
  struct Peer {
    std::unique_ptr<GcmKey> key;
    BootId boot_id = 0;
    uint8_t key_id = 0;
    bool is_member = false;
  };

  HostId host_;
  Keyring keyring_;
  std::vector<Peer> peers_;
  std::unique_ptr<GcmKey> candidate_key_;
  uint64_t derivation_count_ = 0;
};

}  // namespace coflow
