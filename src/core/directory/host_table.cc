#include "core/directory/host_table.h"

#include <absl/strings/ascii.h>

namespace coflow {
namespace {

// After this time, a host that still has the live record can bring it back. It then expires again.
constexpr Duration kTombstoneLifetime = 10min;
constexpr size_t kExpiryBatchSize = 64;
constexpr size_t kLostHostContactCount = 4;

uint32_t HashLabel(const std::string& label) {
  const std::string text = absl::AsciiStrToLower(label);
  return text.empty() ? 0
                      : static_cast<uint32_t>(ComputeChecksum(std::as_bytes(std::span(text)))) | 1;
}

}  // namespace

bool HostTable::IsNewer(HostId host, const RecordVersion& version) const {
  const StoredRecord* stored = store_.Find(host);
  return stored != nullptr ? version > stored->version : version.state == RecordState::kLive;
}

bool HostTable::MergeRecord(HostId host, const RecordVersion& version,
                            std::vector<std::byte> bytes) {
  const std::optional<HostRecord> record = DecodeHostRecord(bytes);
  if (version.state == RecordState::kLive && !record) return false;
  if (record && record->is_joiner && services_.options.membership->IsReserved(host)) {
    RefuseJoiner(host, version);
    return true;
  }
  ++services_.metrics.directory_changes;
  StoredRecord& stored = store_.SetVersion(services_.now, host, version);
  if (version.state == RecordState::kSuspected) {
    lost_hosts_.insert(host);
    suspicions_.emplace_back(services_.now, host);
    expiry_timer_.SetIfEarlier(services_.now + kSuspicionTimeout);
  } else {
    lost_hosts_.erase(host);
    stored.is_listed = stored.IsLive();
    ListRecord(host, std::exchange(stored.bytes, std::move(bytes)), record ? &*record : nullptr);
  }
  if (version.state >= RecordState::kDeparted) {
    if (seeds_.contains(host)) lost_hosts_.insert(host);
    tombstones_.emplace_back(services_.now, host);
    expiry_timer_.SetIfEarlier(services_.now + kTombstoneLifetime);
  }
  SetOnRings(host, stored.IsLive());
  return true;
}

void HostTable::RefuseJoiner(HostId host, RecordVersion version) {
  version.state = RecordState::kRefused;
  MergeRecord(host, version, {});
  pusher_.QueueRecord(host, services_.options.host);
  // The host of the cluster file may only have been cut off.
  if (services_.options.membership->Contains(host)) lost_hosts_.insert(host);
}

void HostTable::ListRecord(HostId host, Bytes old_bytes, const HostRecord* record) {
  ++change_count_;
  PublishedHosts& hosts = services_.published_hosts;
  const HostRecord old_record = hosts.Contains(host) ? *DecodeHostRecord(old_bytes) : HostRecord();
  // A host that is missing from an outdated cluster file cannot be called.
  if (record == nullptr || !services_.MayBePeer(host)) {
    hosts.Erase(host);
    return index_.ReplaceRegistrations(services_.now, host, old_record.registrations, {});
  }
  index_.ReplaceRegistrations(services_.now, host, old_record.registrations, record->registrations);
  hosts.Set(host, {static_cast<float>(record->link_kbps) / 1000, HashLabel(record->labels.rack),
                   HashLabel(record->labels.zone)});
  if (host == services_.options.host) return;
  if (!services_.options.membership->Contains(host))
    services_.environment.SetPeerAddress(host, record->address);
  if (std::ranges::any_of(record->registrations, [&](const ShardRegistration& registration) {
        return index_.FindService(registration.owner_uid, registration.service)->is_called;
      })) {
    handshakes_.AddHost(host);
  }
}

void HostTable::SetOnRings(HostId host, bool is_on_rings) {
  if (is_on_rings ? rings_.AddHost(host) : rings_.RemoveHost(host))
    pusher_.SetSuccessors(rings_.ListSuccessors());
}

void HostTable::HandleMembership() {
  std::vector<std::pair<HostId, RecordVersion>> refused_joiners;
  store_.VisitRecords(~BucketSet{0}, 0, [&](HostId host, const StoredRecord& stored) {
    if (stored.is_listed && host >= kFirstJoinerId &&
        services_.options.membership->IsReserved(host) &&
        DecodeHostRecord(stored.bytes)->is_joiner) {
      refused_joiners.emplace_back(host, stored.version);
    } else if (stored.is_listed &&
               services_.MayBePeer(host) != services_.published_hosts.Contains(host)) {
      const std::optional<HostRecord> record = DecodeHostRecord(stored.bytes);
      ListRecord(host, stored.bytes, &*record);
    }
    return true;
  });
  for (const auto& [host, version] : refused_joiners) RefuseJoiner(host, version);
  absl::erase_if(lost_hosts_, [&](HostId host) { return !services_.MayBePeer(host); });
}

void HostTable::AddExpectedHost(HostId host) {
  SetOnRings(host, true);
  expected_hosts_.emplace_back(services_.now, host);
  expiry_timer_.SetIfEarlier(services_.now + kSuspicionTimeout);
}

std::optional<HostId> HostTable::DrawLostHost() {
  if (lost_hosts_.empty() || services_.random() % (rings_.GetHostCount() + 1) >=
                                 kLostHostContactCount * lost_hosts_.size()) {
    return std::nullopt;
  }
  return *std::next(lost_hosts_.begin(),
                    static_cast<ptrdiff_t>(services_.random() % lost_hosts_.size()));
}

void HostTable::ExpireRecords() {
  const auto expire = [this](ExpiryQueue& queue, Duration timeout, auto on_expiry) {
    for (size_t count = 0; !queue.empty(); ++count, queue.pop_front()) {
      const auto [time, host] = queue.front();
      if (count == kExpiryBatchSize || time + timeout > services_.now)
        return expiry_timer_.SetIfEarlier(std::max(time + timeout, services_.now + 1ms));
      if (!store_.IsLive(host)) on_expiry(time, host, store_.Find(host));
    }
  };
  expire(expected_hosts_, kSuspicionTimeout, [this](Time, HostId host, StoredRecord*) {
    SetOnRings(host, false);
    lost_hosts_.insert(host);
  });
  expire(suspicions_, kSuspicionTimeout, [this](Time time, HostId host, StoredRecord* stored) {
    if (stored == nullptr || stored->change_time != time) return;
    if (std::exchange(stored->is_listed, false)) ListRecord(host, stored->bytes, nullptr);
    stored->change_time = services_.now;
    tombstones_.emplace_back(services_.now, host);
  });
  expire(tombstones_, kTombstoneLifetime, [this](Time time, HostId host, StoredRecord* stored) {
    if (stored == nullptr || stored->change_time != time || stored->is_listed) return;
    store_.Erase(host);
    seeds_.erase(host);
    if (!services_.options.membership->Contains(host)) lost_hosts_.erase(host);
  });
}

const ServiceEntry* HostTable::FindService(uint32_t owner_uid, std::string_view service) {
  ServiceEntry* entry = index_.FindService(owner_uid, service);
  if (entry != nullptr && !std::exchange(entry->is_called, true)) {
    for (const auto& [host, count] : entry->registration_counts) handshakes_.AddHost(host);
  }
  return entry;
}

}  // namespace coflow
