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
    ReplaceEntry(host, {});
  }
}

}  // namespace coflow
