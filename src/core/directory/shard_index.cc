#include "core/directory/shard_index.h"

namespace coflow {
namespace {

bool MatchesVersion(const ShardRegistration& registration, std::string_view version) {
  return registration.version == version || registration.version == kAnyVersion;
}

}  // namespace

void EraseShards(std::vector<ShardRegistration>& list,
                 std::span<const ShardRegistration> replicas) {
  for (const ShardRegistration& replica : replicas) {
    for (ShardRegistration& item : list) {
      if (item.owner_uid != replica.owner_uid || item.service != replica.service ||
          !MatchesVersion(replica, item.version)) {
        continue;
      }
      std::erase_if(item.shard_ids,
                    [&](uint64_t id) { return std::ranges::binary_search(replica.shard_ids, id); });
    }
  }
  std::erase_if(list, [](const ShardRegistration& item) { return item.shard_ids.empty(); });
}

void MergeRegistrations(std::vector<ShardRegistration>& list,
                        std::span<const ShardRegistration> additions) {
  EraseShards(list, additions);
  list.insert(list.end(), additions.begin(), additions.end());
  size_t byte_count = kMaxIdentityBytes;
  const auto last_dropped = std::find_if(list.rbegin(), list.rend(), [&](const auto& item) {
    byte_count += Encode(item).size();
    return byte_count > kMaxRecordBytes;
  });
  list.erase(list.begin(), last_dropped.base());
}

// Entries that become empty are erased last, so that those which the new list fills again keep
// their state.
void ShardIndex::ReplaceRegistrations(Time now, HostId host,
                                      std::span<const ShardRegistration> old_list,
                                      std::span<const ShardRegistration> new_list) {
  for (const ShardRegistration& registration : old_list) {
    ServiceEntry& service = *FindService(registration.owner_uid, registration.service);
    service.registration_counts.erase(host);
    VersionEntry& version = service.versions.at(registration.version);
    version.weight_sum -= registration.weight;
    --version.registration_count;
    for (const uint64_t shard_id : registration.shard_ids) {
      auto& hosts = version.replicas.at(shard_id);
      hosts.erase(std::remove(hosts.begin(), hosts.end(), host), hosts.end());
    }
  }
  for (const ShardRegistration& registration : new_list) {
    ServiceEntry& service = services_[{registration.owner_uid, registration.service}];
    ++service.registration_counts[host];
    VersionEntry& version = service.versions[registration.version];
    version.weight_sum += registration.weight;
    ++version.registration_count;
    for (const uint64_t shard_id : registration.shard_ids) {
      const auto [entry, is_new] = version.replicas.try_emplace(shard_id);
      if (is_new) version.last_new_shard_time = now;
      auto& hosts = entry->second;
      auto* const position = std::ranges::lower_bound(hosts, host);
      if (position == hosts.end() || *position != host) hosts.insert(position, host);
    }
  }
  for (const ShardRegistration& registration : old_list) {
    const auto service = services_.find(KeyLess::Key(registration.owner_uid, registration.service));
    if (service == services_.end()) continue;
    auto& versions = service->second.versions;
    const auto version = versions.find(registration.version);
    if (version == versions.end()) continue;
    auto& replicas = version->second.replicas;
    for (const uint64_t shard_id : registration.shard_ids) {
      if (const auto found = replicas.find(shard_id);
          found != replicas.end() && found->second.empty()) {
        replicas.erase(found);
      }
    }
    if (replicas.empty()) versions.erase(version);
    if (versions.empty()) services_.erase(service);
  }
}

const ServiceEntry* ShardIndex::FindService(uint32_t owner_uid, std::string_view service) const {
  const auto found = services_.find(KeyLess::Key(owner_uid, service));
  return found == services_.end() ? nullptr : &found->second;
}

absl::btree_set<HostId> ShardIndex::ListReplicas(const ShardRegistration& registration) {
  absl::btree_set<HostId> hosts;
  const ServiceEntry* service = FindService(registration.owner_uid, registration.service);
  if (service == nullptr) return hosts;
  for (const auto& [name, version] : service->versions) {
    if (!MatchesVersion(registration, name)) continue;
    for (const uint64_t id : registration.shard_ids) {
      if (const auto found = version.replicas.find(id); found != version.replicas.end())
        hosts.insert(found->second.begin(), found->second.end());
    }
  }
  return hosts;
}

}  // namespace coflow
