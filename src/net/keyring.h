#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace coflow {

inline constexpr int kKeyIdCount = 16;

struct ClusterKey {
  uint8_t id = 0;  // Below kKeyIdCount; travels in each envelope.
  std::array<uint8_t, 32> secret{};

  bool operator==(const ClusterKey&) const = default;
};

// A one-way hash of the secret.
uint64_t ComputeKeyFingerprint(const ClusterKey& key);

// A host accepts datagrams under every key and sends under the active one.
struct Keyring {
  std::vector<ClusterKey> keys;
  uint8_t active_id = 0;
  // Of the keys that were removed, oldest first. They let a host that was down for a whole rotation
  // recognize its data directory; see store/directory_identity.h.
  std::vector<uint64_t> retired_fingerprints;

  bool operator==(const Keyring&) const = default;

  [[nodiscard]] const ClusterKey* FindKey(uint8_t id) const {
    for (const ClusterKey& key : keys) {
      if (key.id == id) return &key;
    }
    return nullptr;
  }
};

}  // namespace coflow
