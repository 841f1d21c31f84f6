// What one host publishes in the directory; see docs/directory.md.
#pragma once

#include <algorithm>
#include <numeric>

#include "base/codec.h"
#include "base/failure_domains.h"
#include "coflow/gather.h"

namespace coflow {

// The encoded size of one host's record, and the part of it that one user's registrations may take.
inline constexpr size_t kMaxRecordBytes = 16 << 10;
inline constexpr size_t kMaxUserRecordBytes = 8 << 10;
// Room for the name, the address and the labels, which a reload can change.
inline constexpr size_t kMaxIdentityBytes = 1 << 10;

// The shards that one process serves.
struct ShardRegistration {
  uint32_t owner_uid = 0;
  std::string service;
  std::string version;
  uint32_t weight = 1;
  std::vector<uint64_t> shard_ids;  // Strictly increasing, and not empty.

  bool operator==(const ShardRegistration&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    std::vector<uint64_t> differences(shard_ids.size());
    std::adjacent_difference(shard_ids.begin(), shard_ids.end(), differences.begin());
    codec(owner_uid, service, version, weight, differences);
    if constexpr (Codec::kIsDecoder) {
      std::partial_sum(differences.begin(), differences.end(), differences.begin());
      shard_ids = std::move(differences);
      codec.Require(service.size() <= kMaxServiceNameBytes && !shard_ids.empty() &&
                    std::ranges::adjacent_find(shard_ids, std::greater_equal()) == shard_ids.end());
    }
  }
};

// Hosts store and forward a record as its bytes, so a later release can append fields.
struct HostRecord {
  std::string name;
  std::string address;  // "host:port".
  HostLabels labels;
  uint64_t link_kbps = 0;
  // The wall clock at the host's start. Of two joiners with one id, the earlier keeps it.
  int64_t start_unix_seconds = 0;
  std::vector<ShardRegistration> registrations;
  bool is_joiner = false;
  bool is_stopping = false;  // The host refuses new calls until its next incarnation.
  // Its registrations of kAnyVersion take calls by id for every version. With 0.7.0, they take only
  // those for kAnyVersion. A lead must know that before any handshake, so it is no Capability.
  bool matches_any_version = false;
  bool awaits_renewals = false;  // A running process has shards that `registrations` may lack.

  bool operator==(const HostRecord&) const = default;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(name, address, labels.rack, labels.zone, link_kbps, start_unix_seconds, registrations);
    SerializeFlags(codec, is_joiner, is_stopping, matches_any_version, awaits_renewals);
    codec.Require(link_kbps > 0);
  }
};

inline std::optional<HostRecord> DecodeHostRecord(Bytes bytes) {
  HostRecord record;
  Decoder decoder(bytes);
  decoder(record);
  return decoder.IsValid() ? std::optional(std::move(record)) : std::nullopt;
}

}  // namespace coflow
