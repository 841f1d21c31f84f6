// Which hosts serve each shard, according to the records of the directory.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <utility>

#include "wire/host_record.h"

namespace coflow {

struct VersionEntry {
  // By shard id. Each list is sorted, is not empty, and has each host once.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<HostId, 8>> replicas;
  uint64_t weight_sum = 0;
  uint64_t registration_count = 0;
  Time last_new_shard_time;  // When `replicas` last got a new key.
};

struct ServiceEntry {
  [[nodiscard]] bool HasWeight() const {
    return std::ranges::any_of(versions,
                               [](const auto& entry) { return entry.second.weight_sum > 0; });
  }

  std::map<std::string, VersionEntry, std::less<>> versions;  // None is empty.
  std::map<HostId, uint32_t> registration_counts;             // By host.
  bool is_called = false;  // This host has looked the service up for a gather.
};

// Removes from `list` the shards for which a registration of `replicas` answers in the same
// version.
void EraseShards(std::vector<ShardRegistration>& list, std::span<const ShardRegistration> replicas);
// Adds `additions` to `list`, and drops its first registrations if it would not fit a record.
void MergeRegistrations(std::vector<ShardRegistration>& list,
                        std::span<const ShardRegistration> additions);

class ShardIndex {
 public:
  // Takes time in proportion to the two lists.
  void ReplaceRegistrations(Time now, HostId host, std::span<const ShardRegistration> old_list,
                            std::span<const ShardRegistration> new_list);
  [[nodiscard]] const ServiceEntry* FindService(uint32_t owner_uid, std::string_view service) const;
  ServiceEntry* FindService(uint32_t owner_uid, std::string_view service) {
    return const_cast<ServiceEntry*>(std::as_const(*this).FindService(owner_uid, service));
  }
  // The hosts that have a shard for which `registration` answers in the same version.
  absl::btree_set<HostId> ListReplicas(const ShardRegistration& registration);

 private:
  struct KeyLess {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): std::map requires it.
    using Key = std::pair<uint32_t, std::string_view>;
    bool operator()(Key left, Key right) const { return left < right; }
  };

  std::map<std::pair<uint32_t, std::string>, ServiceEntry, KeyLess> services_;
};

}  // namespace coflow
