#include "net/envelope.h"

#include <sodium.h>

#include <bit>
#include <cstring>
#include <utility>

namespace coflow {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kCounterBytes = 6;
constexpr char kDerivationContext[crypto_generichash_blake2b_PERSONALBYTES + 1] =
    "coflow-envelope2";

// The first 11 bytes of the header. They select the key, which authenticates them.
struct [[gnu::packed]] Origin {
  uint8_t version_and_key_id;
  HostId host;
  BootId boot_id;
};
static_assert(sizeof(Origin) + kCounterBytes == kEnvelopeHeaderBytes);
static_assert(offsetof(Origin, host) == kEnvelopeHostOffset);

Origin MakeOrigin(uint8_t key_id, HostId host, BootId boot_id) {
  return {static_cast<uint8_t>(kWireVersion << 4 | key_id), host, boot_id};
}

Origin ReadOrigin(Bytes datagram) {
  Origin origin{};
  std::memcpy(&origin, datagram.data(), sizeof origin);
  return origin;
}

void DeriveKey(const ClusterKey& cluster_key, const Origin& origin, uint64_t epoch, GcmKey& key) {
  std::array<uint8_t, crypto_generichash_blake2b_SALTBYTES> salt{};
  std::memcpy(salt.data(), &epoch, sizeof epoch);
  GcmSecret secret;
  crypto_generichash_blake2b_salt_personal(
      secret.data(), secret.size(), reinterpret_cast<const uint8_t*>(&origin), sizeof origin,
      cluster_key.secret.data(), cluster_key.secret.size(), salt.data(),
      reinterpret_cast<const uint8_t*>(kDerivationContext));
  key.SetSecret(secret);
}

// The nonce authenticates the rest of the header, and the destination, which is not sent.
GcmNonce MakeNonce(Bytes datagram, HostId destination) {
  GcmNonce nonce{};
  std::memcpy(nonce.data(), datagram.data() + sizeof(Origin), kCounterBytes);
  std::memcpy(nonce.data() + kCounterBytes, &destination, sizeof destination);
  return nonce;
}

MutableBytes GetBody(MutableBytes datagram) {
  return datagram.subspan(kEnvelopeHeaderBytes, datagram.size() - kEnvelopeBytes);
}

}  // namespace

EnvelopeSealer::EnvelopeSealer(HostId host, BootId boot_id, const ClusterKey& key,
                               uint64_t first_counter, uint64_t max_epoch_bytes)
    : host_(host),
      boot_id_(boot_id),
      first_counter_(first_counter),
      max_epoch_bytes_(max_epoch_bytes) {
  SetKey(key);
}

void EnvelopeSealer::SetKey(const ClusterKey& key) {
  cluster_key_ = key;
  DeriveKey(key, MakeOrigin(key.id, host_, boot_id_), first_counter_ >> kEpochShift, key_);
}

void EnvelopeSealer::SetIdentity(HostId host, BootId boot_id) {
  host_ = host;
  boot_id_ = boot_id;
  SetKey(cluster_key_);
}

bool EnvelopeSealer::Seal(HostId destination, MutableBytes datagram) {
  if (destination >= counters_.size()) counters_.resize(destination + 1);
  uint64_t& counter = counters_[destination];
  const uint64_t epoch = first_counter_ >> kEpochShift;
  if (epoch_bytes_ + datagram.size() > max_epoch_bytes_ || counter >> kEpochShift > epoch) {
    first_counter_ = (epoch + 1) << kEpochShift;
    epoch_bytes_ = 0;
    SetKey(cluster_key_);
  }
  counter = std::max(counter, first_counter_);
  if (counter > kMaxEnvelopeCounter) return false;
  const Origin origin = MakeOrigin(cluster_key_.id, host_, boot_id_);
  std::memcpy(datagram.data(), &origin, sizeof origin);
  std::memcpy(datagram.data() + sizeof origin, &counter, kCounterBytes);
  ++counter;
  epoch_bytes_ += datagram.size();
  key_.Encrypt(MakeNonce(datagram, destination), GetBody(datagram), datagram.last<kGcmTagBytes>());
  return true;
}

std::optional<EnvelopeClaim> ReadEnvelopeClaim(Bytes datagram) {
  if (datagram.size() < kEnvelopeBytes) return std::nullopt;
  const Origin origin = ReadOrigin(datagram);
  return EnvelopeClaim{static_cast<uint8_t>(origin.version_and_key_id >> 4), origin.host,
                       origin.boot_id,
                       static_cast<uint8_t>(origin.version_and_key_id % kKeyIdCount)};
}

void EnvelopeOpener::Configure(Keyring keyring, const std::vector<bool>& is_member,
                               HostId first_joiner_id) {
  if (keyring.keys != keyring_.keys) {
    peers_.clear();
    joiners_.clear();
  }
  first_joiner_id_ = first_joiner_id;
  keyring_ = std::move(keyring);
  peers_.resize(is_member.size());
  for (size_t host = 0; host < peers_.size(); ++host) peers_[host].is_member = is_member[host];
}

void EnvelopeOpener::EvictIdleKeys() {
  for (auto next = joiners_.begin(); next != joiners_.end();) {
    if (const auto entry = next++; std::exchange(entry->second.is_idle, true))
      joiners_.erase(entry);
  }
}

std::optional<OpenedEnvelope> EnvelopeOpener::Open(MutableBytes datagram, bool is_join_response) {
  if (datagram.size() < kEnvelopeBytes) return std::nullopt;
  const Origin origin = ReadOrigin(datagram);
  uint64_t counter = 0;
  std::memcpy(&counter, datagram.data() + sizeof origin, kCounterBytes);
  const auto epoch = static_cast<uint32_t>(counter >> kEpochShift);
  const uint8_t key_id = origin.version_and_key_id % kKeyIdCount;
  const HostId host = origin.host;
  const bool is_member = IsMember(host);
  if (origin.version_and_key_id >> 4 != kWireVersion || origin.boot_id == 0 ||
      (!is_member && host < first_joiner_id_)) {
    return std::nullopt;
  }

  Peer* peer = is_member ? &peers_[host] : nullptr;
  if (!is_member) {
    if (const auto found = joiners_.find(host); found != joiners_.end()) peer = &found->second;
  }
  const bool is_cached = peer != nullptr && peer->boot_id == origin.boot_id &&
                         peer->key_id == key_id && peer->epoch == epoch;
  if (!is_cached) {
    const ClusterKey* cluster_key = keyring_.FindKey(key_id);
    if (cluster_key == nullptr) return std::nullopt;
    if (!candidate_key_) candidate_key_.emplace();
    DeriveKey(*cluster_key, origin, epoch, *candidate_key_);
    ++derivation_count_;
  }
  GcmKey& key = is_cached ? *peer->key : *candidate_key_;
  const MutableBytes body = GetBody(datagram);
  const HostId destination = host == kUnknownHost || is_join_response ? kUnknownHost : host_;
  if (!key.Decrypt(MakeNonce(datagram, destination), body, body.data(),
                   datagram.last<kGcmTagBytes>())) {
    return std::nullopt;
  }
  if (!is_cached) {
    if (peer == nullptr) peer = &joiners_[host];
    peer->key.swap(candidate_key_);
    peer->boot_id = origin.boot_id;
    peer->key_id = key_id;
    peer->epoch = epoch;
  }
  if (!is_member) peer->is_idle = false;
  return OpenedEnvelope{origin.host, origin.boot_id, counter, body};
}

}  // namespace coflow
