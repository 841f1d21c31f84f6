// The registrations that ended with an incarnation in the last 30 s, and are not renewed. It covers
// the hosts that cannot say so with HostRecord::awaits_renewals: those of 0.7.0, those whose
// processes hold no RegistrationLocks, and joiners that have stopped.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/directory/record_store.h"
#include "core/directory/shard_index.h"
#include "core/services.h"

namespace coflow {

// Jobs that run renew their registrations within this time after a restart of their daemon.
inline constexpr Duration kRegistrationRenewalTime = 1s;
// After a restart, a registration that is not renewed for this long counts as ended.
inline constexpr Duration kRenewalTimeout = 30s;

class RenewalTable {
 public:
  struct Entry {
    Time expiry = Time::min();
    std::vector<ShardRegistration> registrations;  // Not empty.
  };
  using Entries = absl::btree_map<HostId, Entry, RecordStore::HostLess>;

  explicit RenewalTable(NodeServices& services) : services_(services) {}

  // Also extends the earlier registrations of `host` to `expiry`.
  void AddRegistrations(HostId host, std::span<const ShardRegistration> registrations, Time expiry);
  // Removes the shards for which `renewed` answers from the entry of `host`.
  void EraseRenewedShards(HostId host, std::span<const ShardRegistration> renewed);

  [[nodiscard]] const Entry* FindEntry(HostId host) const {
    const auto found = entries_.find(host);
    return found == entries_.end() ? nullptr : &found->second;
  }
  [[nodiscard]] const Entries& GetEntries() const { return entries_; }
  [[nodiscard]] const ServiceEntry* FindService(uint32_t owner_uid,
                                                std::string_view service) const {
    return index_.FindService(owner_uid, service);
  }

 private:
  void ReplaceEntry(HostId host, Entry entry);
  void ExpireEntries();

  NodeServices& services_;
  Entries entries_;
  absl::btree_set<std::pair<Time, HostId>> expiries_;
  ShardIndex index_;
  Timer timer_{services_.timers, [this] { ExpireEntries(); }};
};

}  // namespace coflow
