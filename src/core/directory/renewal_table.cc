#include "core/directory/renewal_table.h"

namespace coflow {
namespace {

constexpr size_t kRenewalExpiryBatchSize = 64;

}  // namespace

void RenewalTable::AddRegistrations(HostId host, std::span<const ShardRegistration> registrations,
                                    Time expiry) {
  const Entry* found = FindEntry(host);
  Entry entry = found != nullptr ? *found : Entry();
  entry.expiry = std::max(entry.expiry, expiry);
  MergeRegistrations(entry.registrations, registrations);
  ReplaceEntry(host, std::move(entry));
}

void RenewalTable::EraseRenewedShards(HostId host, std::span<const ShardRegistration> renewed) {
  const Entry* found = FindEntry(host);
  if (found == nullptr) return;
  Entry entry = *found;
  EraseShards(entry.registrations, renewed);
  ReplaceEntry(host, std::move(entry));
}

void RenewalTable::EraseTakenShards(HostId host, std::span<const ShardRegistration> old_list,
                                    std::span<const ShardRegistration> new_list) {
  if (entries_.empty()) return;
  std::vector<ShardRegistration> gains(new_list.begin(), new_list.end());
  EraseShards(gains, old_list);
  if (const Entry* entry = FindEntry(host)) EraseShards(gains, entry->registrations);
  absl::btree_set<HostId> hosts;
  for (const ShardRegistration& gain : gains) hosts.merge(index_.ListReplicas(gain));
  for (const HostId other_host : hosts) EraseRenewedShards(other_host, gains);
}

void RenewalTable::ReplaceEntry(HostId host, Entry entry) {
  Entry& stored = entries_[host];
  index_.ReplaceRegistrations(services_.now, host, stored.registrations, entry.registrations);
  expiries_.erase({stored.expiry, host});
  if (entry.registrations.empty()) {
    entries_.erase(host);
    return;
  }
  stored = std::move(entry);
  expiries_.emplace(stored.expiry, host);
  timer_.SetIfEarlier(stored.expiry);
}

void RenewalTable::ExpireEntries() {
  for (size_t count = 0; !expiries_.empty(); ++count) {
    const auto [expiry, host] = *expiries_.begin();
    if (count == kRenewalExpiryBatchSize || expiry > services_.now)
      return timer_.SetIfEarlier(std::max(expiry, services_.now + 1ms));
    const std::vector<ShardRegistration> registrations = entries_.at(host).registrations;
    ReplaceEntry(host, {});
    on_expiry_(host, registrations);
  }
}

}  // namespace coflow
