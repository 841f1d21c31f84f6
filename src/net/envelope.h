// The authenticated envelope around each datagram; see docs/envelope.md.
#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "net/gcm.h"
#include "net/keyring.h"

namespace coflow {

inline constexpr size_t kEnvelopeHeaderBytes = kEnvelopeBytes - kGcmTagBytes;
// Of the low byte of the sender's host id.
inline constexpr uint32_t kEnvelopeHostOffset = 1;
inline constexpr uint64_t kMaxEnvelopeCounter = (uint64_t{1} << 48) - 1;
// The version of the wire format: the envelope and the frames in it.
inline constexpr uint8_t kWireVersion = 3;
// The counter's bits above these are the epoch. Each epoch has a key of its own.
inline constexpr int kEpochShift = 28;
// One key encrypts at most this much, which is below the 2^38.5 bytes of RFC 8446, section 5.5.
inline constexpr uint64_t kMaxEpochBytes = uint64_t{1} << 38;

// There must be at most one for each boot id: it owns the counters that keep nonces unique. Each
// destination has its own counter, so that it sees consecutive values.
class EnvelopeSealer {
 public:
  EnvelopeSealer(HostId host, BootId boot_id, const ClusterKey& key, uint64_t first_counter = 0,
                 uint64_t max_epoch_bytes = kMaxEpochBytes);

  // The counters continue, so returning to an earlier key repeats no nonce.
  void SetKey(const ClusterKey& key);
  // The counters continue here too.
  void SetIdentity(HostId host, BootId boot_id);
  // `datagram` is kEnvelopeHeaderBytes of space, the plaintext, and kGcmTagBytes of space. Returns
  // false, and leaves it unchanged, once the counters are exhausted.
  [[nodiscard]] bool Seal(HostId destination, MutableBytes datagram);
  void ListHotState(CacheLineList& list) const { key_.ListHotState(list); }
  void PrefetchCounter(HostId destination) const {
    if (destination < counters_.size()) PrefetchObject(counters_[destination]);
  }

 private:
  HostId host_;
  BootId boot_id_;
  uint64_t first_counter_;  // Of the current epoch.
  uint64_t epoch_bytes_ = 0;
  uint64_t max_epoch_bytes_;
  std::vector<uint64_t> counters_;  // By destination.
  ClusterKey cluster_key_;
  GcmKey key_;
};

// What the header of a datagram claims. None of it is authenticated.
struct EnvelopeClaim {
  uint8_t version = 0;
  HostId host = kUnknownHost;
  BootId boot_id = 0;
  uint8_t key_id = 0;
};
std::optional<EnvelopeClaim> ReadEnvelopeClaim(Bytes datagram);

struct OpenedEnvelope {
  HostId peer = kUnknownHost;
  BootId boot_id = 0;
  uint64_t counter = 0;
  Bytes plaintext;
};

// Caches one derived key for each peer. Only an authentic datagram changes the cache.
class EnvelopeOpener {
 public:
  explicit EnvelopeOpener(HostId host) : host_(host) {}

  // `is_member` is indexed by HostId. Any id from `first_joiner_id` on is accepted too, and so is
  // kUnknownHost, the source of a JoinRequest.
  void Configure(Keyring keyring, const std::vector<bool>& is_member,
                 HostId first_joiner_id = kUnknownHost);
  void SetHost(HostId host) { host_ = host; }
  // Frees the keys of the joiners that have sent nothing since the previous call.
  void EvictIdleKeys();
  // Decrypts in place. After a failure the bytes of `datagram` are unspecified. A JoinResponse is
  // sealed for kUnknownHost, and not for this host.
  std::optional<OpenedEnvelope> Open(MutableBytes datagram, bool is_join_response = false);
  // A datagram from `host` follows. PrefetchKey reads what PrefetchPeer loads.
  void PrefetchPeer(HostId host) const {
    if (host < peers_.size()) PrefetchObject(peers_[host]);
  }
  void PrefetchKey(HostId host) const {
    if (host < peers_.size() && peers_[host].key) peers_[host].key->Prefetch();
  }

  [[nodiscard]] bool IsMember(HostId host) const {
    return host < peers_.size() && peers_[host].is_member;
  }
  // False for an incarnation that has sent an authentic datagram: its header is only corrupted.
  [[nodiscard]] bool IsFromOtherVersion(const EnvelopeClaim& claim) const {
    return claim.version != kWireVersion && claim.version != 0 && IsMember(claim.host) &&
           peers_[claim.host].boot_id != claim.boot_id;
  }
  [[nodiscard]] uint64_t GetDerivationCount() const { return derivation_count_; }

 private:
  struct Peer {
    std::optional<GcmKey> key;
    BootId boot_id = 0;
    uint32_t epoch = 0;
    uint8_t key_id = 0;
    bool is_member = false;
    bool is_idle = false;
  };

  HostId host_;
  Keyring keyring_;
  std::vector<Peer> peers_;
  absl::flat_hash_map<HostId, Peer> joiners_;
  HostId first_joiner_id_ = kUnknownHost;
  std::optional<GcmKey> candidate_key_;
  uint64_t derivation_count_ = 0;
};

}  // namespace coflow
