#include "core/directory/host_table.h"

#include <absl/strings/ascii.h>

namespace coflow {
namespace {

// After this time, a host that still has the live record can bring it back. It then expires again.
constexpr Duration kTombstoneLifetime = 10min;
constexpr size_t kExpiryBatchSize = 64;
// Of the lost hosts that are not in the cluster file, this many outlast kTombstoneLifetime.
constexpr size_t kMaxExpiredHostCount = 128;

uint32_t HashLabel(const std::string& label) {
  const std::string text = absl::AsciiStrToLower(label);
  return text.empty() ? 0
                      : static_cast<uint32_t>(ComputeChecksum(std::as_bytes(std::span(text)))) | 1;
}

size_t CountRegisteredShards(const HostRecord& record) {
  size_t count = 0;
  for (const ShardRegistration& registration : record.registrations)
    count += registration.shard_ids.size();
  return count;
}

// A replica of the query's shard, which must be `only_host` if that is set.
std::optional<HostId> FindIndexedReplica(const ServiceEntry* entry, const ShardQuery& query,
                                         std::optional<HostId> only_host = std::nullopt) {
  if (entry == nullptr) return std::nullopt;
  for (const auto& [name, version] : entry->versions) {
    if (!query.MatchesVersion(name)) continue;
    const auto& replicas = version.replicas;
    const auto found = query.shard_id ? replicas.find(*query.shard_id) : replicas.begin();
    if (found == replicas.end()) continue;
    for (const HostId host : found->second) {
      if (only_host.value_or(host) == host) return host;
    }
  }
  return std::nullopt;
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
  const StoredRecord* previous = store_.Find(host);
  const bool has_restarted = previous != nullptr && previous->version.boot_id != version.boot_id;
  StoredRecord& stored = store_.SetVersion(services_.now, host, version);
  unconfirmed_hosts_.insert(host);
  if (record) stored.awaits_renewals = record->awaits_renewals;
  if (version.state == RecordState::kSuspected) {
    stored.membership_end_time = services_.now + kTombstoneLifetime;
    AddLostHost(host);
    suspicions_.emplace_back(services_.now, host);
    expiry_timer_.SetIfEarlier(services_.now + kSuspicionTimeout);
  } else {
    lost_hosts_.Erase(host);
    SetRecordLost(host, stored, false);
    stored.is_listed = stored.IsLive();
    RecordShardChanges(host, stored, has_restarted, record ? &*record : nullptr);
    ListRecord(host, std::exchange(stored.bytes, std::move(bytes)), record ? &*record : nullptr);
  }
  if (version.state >= RecordState::kDeparted) {
    if (seeds_.contains(host)) AddLostHost(host);
    departures_.emplace_back(services_.now, host);
    tombstones_.emplace_back(services_.now, host);
    expiry_timer_.SetIfEarlier(services_.now + kSuspicionTimeout);
  }
  SetOnRings(host, stored.IsLive());
  HandleShutdown(host);  // The joiner's last changes can arrive after its ShutdownFrame.
  return true;
}

// The joiner's own tombstone reaches only its successors, which may be exiting too.
void HostTable::HandleShutdown(HostId host) {
  const StoredRecord* stored = store_.Find(host);
  if (stored == nullptr || stored->version.state >= RecordState::kDeparted ||
      !peers_.HasShutDown(host) || !peers_.HasCapability(host, Capability::kJoiner) ||
      peers_.GetBootId(host) != stored->version.boot_id) {
    return;
  }
  RecordVersion version = stored->version;
  version.state = RecordState::kDeparted;
  MergeRecord(host, version, {});
  pusher_.QueueRecord(host, services_.options.host);
}

void HostTable::AddLostRecord(const RecordFrame& frame, std::vector<std::byte> bytes) {
  const HostId host = frame.host;
  const Membership& membership = *services_.options.membership;
  const std::optional<HostRecord> record = DecodeHostRecord(bytes);
  if (!record || !services_.MayBePeer(host) || (record->is_joiner && membership.IsReserved(host)))
    return;
  StoredRecord& stored = store_.SetVersion(services_.now, host, frame.version);
  stored.bytes = std::move(bytes);
  stored.awaits_renewals = record->awaits_renewals;
  stored.membership_end_time =
      services_.now + std::min<Duration>(frame.membership_seconds * 1s, kTombstoneLifetime);
  SetRecordLost(host, stored, true);
  if (!membership.Contains(host) && peers_.GetBootId(host) == 0 && !seeds_.contains(host))
    services_.environment.SetPeerAddress(host, record->address);
  AddLostHost(host);
  if (frame.membership_seconds == 0) return ExpireTombstone(host, stored);
  tombstones_.emplace_back(services_.now, host);
  expiry_timer_.SetIfEarlier(services_.now + kTombstoneLifetime);
}

void HostTable::RefuseJoiner(HostId host, RecordVersion version) {
  version.state = RecordState::kRefused;
  MergeRecord(host, version, {});
  pusher_.QueueRecord(host, services_.options.host);
  // The host of the cluster file may only have been cut off.
  if (services_.options.membership->Contains(host)) AddLostHost(host);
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
  hosts.Set(host,
            {static_cast<float>(record->link_kbps) / 1000, HashLabel(record->labels.rack),
             HashLabel(record->labels.zone), record->is_stopping, record->matches_any_version});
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

void HostTable::AddListedHosts() {
  const Membership& membership = *services_.options.membership;
  for (size_t id = 0; id < membership.link_mbps.size(); ++id) {
    const auto host = static_cast<HostId>(id);
    if (membership.Contains(host)) unconfirmed_hosts_.insert(unconfirmed_hosts_.end(), host);
  }
}

void HostTable::HandleMembership() {
  AddListedHosts();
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
  std::vector<HostId> removed_hosts;
  for (const auto kind :
       {LostHosts::Kind::kStable, LostHosts::Kind::kRecentJoiner, LostHosts::Kind::kExpired}) {
    std::ranges::copy_if(lost_hosts_.GetHosts(kind), std::back_inserter(removed_hosts),
                         [&](HostId host) { return !services_.MayBePeer(host); });
  }
  for (const HostId host : removed_hosts) {
    lost_hosts_.Erase(host);
    if (StoredRecord* stored = store_.Find(host)) SetRecordLost(host, *stored, false);
  }
}

void HostTable::AddExpectedHost(HostId host) {
  SetOnRings(host, true);
  expected_hosts_.emplace_back(services_.now, host);
  expiry_timer_.SetIfEarlier(services_.now + kSuspicionTimeout);
}

void HostTable::AddSeed(HostId host) {
  const HostId previous_seed = std::exchange(last_seed_, host);
  if (previous_seed != host && previous_seed != kUnknownHost && !store_.IsLive(previous_seed)) {
    // Its tombstone may have expired already, or it may never have had a record.
    tombstones_.emplace_back(services_.now, previous_seed);
    expiry_timer_.SetIfEarlier(services_.now + kTombstoneLifetime);
  }
  seeds_.insert(host);
  if (!store_.IsLive(host)) AddLostHost(host);
}

void HostTable::AddLostHost(HostId host) {
  if (host == services_.options.host || !services_.MayBePeer(host)) return;
  const StoredRecord* stored = store_.Find(host);
  const auto record = stored != nullptr ? DecodeHostRecord(stored->bytes) : std::nullopt;
  const bool is_stable = seeds_.contains(host) || services_.options.membership->Contains(host) ||
                         (record && !record->is_joiner);
  unconfirmed_hosts_.insert(host);
  lost_hosts_.Add(host, is_stable ? LostHosts::Kind::kStable : LostHosts::Kind::kRecentJoiner);
}

void HostTable::SetRecordLost(HostId host, StoredRecord& stored, bool is_lost) {
  if (std::exchange(stored.is_lost, is_lost) == is_lost) return;
  const HostRecord record = *DecodeHostRecord(stored.bytes);
  is_lost ? lost_index_.ReplaceRegistrations(services_.now, host, {}, record.registrations)
          : lost_index_.ReplaceRegistrations(services_.now, host, record.registrations, {});
}

bool HostTable::IsUnconfirmed(HostId host) const {
  const StoredRecord* stored = store_.Find(host);
  if (host == services_.options.host) return stored != nullptr && stored->awaits_renewals;
  if (!services_.MayBePeer(host)) return false;
  if (stored != nullptr && stored->IsLive()) return stored->awaits_renewals;
  if (!services_.options.membership->Contains(host)) {
    return stored != nullptr && stored->version.state == RecordState::kSuspected &&
           services_.now < stored->membership_end_time;
  }
  // A handshake shows that a host has no shards if it runs 0.6.0, or its directory is inactive.
  return peers_.GetBootId(host) == 0 || peers_.HasCapability(host, Capability::kActiveDirectory) ||
         (peers_.HasCapability(host, Capability::kDirectory) && lost_hosts_.Contains(host));
}

std::optional<HostId> HostTable::FindUnconfirmedHost(
    absl::FunctionRef<bool(HostId)> accepts_host) const {
  for (auto host = unconfirmed_hosts_.begin(); host != unconfirmed_hosts_.end();) {
    if (!IsUnconfirmed(*host)) {
      host = unconfirmed_hosts_.erase(host);
    } else if (accepts_host(*host)) {
      return *host;
    } else {
      ++host;
    }
  }
  return std::nullopt;
}

std::optional<HostId> HostTable::FindEarlierReplica(const ShardQuery& query) const {
  const std::optional<HostId> host =
      FindIndexedReplica(lost_index_.FindService(query.owner_uid, query.service), query);
  return host ? host
              : FindIndexedReplica(renewals_.FindService(query.owner_uid, query.service), query);
}

bool HostTable::MayLackWeightedVersion(uint32_t owner_uid, std::string_view service) const {
  const ServiceEntry* awaited = renewals_.FindService(owner_uid, service);
  if (awaited != nullptr && awaited->HasWeight()) return true;
  const ServiceEntry* lost = lost_index_.FindService(owner_uid, service);
  const auto may_have_weight = [&](HostId host) {
    const StoredRecord* stored = store_.Find(host);
    return stored == nullptr || stored->awaits_renewals ||
           (lost != nullptr && lost->HasWeight() && lost->registration_counts.contains(host));
  };
  return FindUnconfirmedHost(may_have_weight).has_value();
}

bool HostTable::IsRenewalAwaited(HostId host, const ShardQuery& query) {
  const ServiceEntry* service = renewals_.FindService(query.owner_uid, query.service);
  if (!query.shard_id) return service != nullptr && service->registration_counts.contains(host);
  return FindIndexedReplica(service, query, host).has_value();
}

void HostTable::AwaitRenewals(HostId host, std::span<const ShardRegistration> registrations,
                              Time expiry) {
  if (expiry <= services_.now) return;
  renewals_.AddRegistrations(host, registrations, expiry);
  if (store_.IsLive(host))
    renewals_.EraseRenewedShards(host, DecodeHostRecord(store_.Find(host)->bytes)->registrations);
}

void HostTable::RecordShardChanges(HostId host, StoredRecord& stored, bool has_restarted,
                                   const HostRecord* record) {
  const HostRecord old_record = DecodeHostRecord(stored.bytes).value_or(HostRecord());
  // The processes of a joiner that departs may be waiting for its restart.
  if (has_restarted || record == nullptr)
    renewals_.AddRegistrations(host, old_record.registrations, services_.now + kRenewalTimeout);
  for (const ShardRegistration& registration : old_record.registrations)
    EraseReplacedShards(stored, registration);
  if (record == nullptr) return;
  if (CountRegisteredShards(*record) > CountRegisteredShards(old_record))
    stored.last_gain_time = services_.now;
  renewals_.EraseRenewedShards(host, record->registrations);
}

// A replica that has run beside a lost member says nothing about it.
void HostTable::EraseReplacedShards(const StoredRecord& stored,
                                    const ShardRegistration& registration) {
  for (const HostId host : lost_index_.ListReplicas(registration)) {
    StoredRecord& lost = *store_.Find(host);
    if (stored.last_gain_time < lost.membership_end_time - kTombstoneLifetime &&
        IsUnconfirmed(host))
      continue;
    SetRecordLost(host, lost, false);
    HostRecord record = *DecodeHostRecord(lost.bytes);
    EraseShards(record.registrations, {&registration, 1});
    lost.awaits_renewals = record.awaits_renewals = true;  // It no longer has all of its shards.
    lost.bytes = Encode(record);
    SetRecordLost(host, lost, true);
  }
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
    AddLostHost(host);
  });
  expire(suspicions_, kSuspicionTimeout, [this](Time time, HostId host, StoredRecord* stored) {
    if (stored == nullptr || stored->change_time != time) return;
    if (std::exchange(stored->is_listed, false)) {
      ListRecord(host, stored->bytes, nullptr);
      SetRecordLost(host, *stored, services_.MayBePeer(host));
    }
    stored->change_time = services_.now;
    tombstones_.emplace_back(services_.now, host);
  });
  expire(departures_, kSuspicionTimeout,
         [this](Time, HostId host, StoredRecord*) { peers_.ForgetPeer(host); });
  expire(tombstones_, kTombstoneLifetime, [this](Time time, HostId host, StoredRecord* stored) {
    if (stored == nullptr) return EraseHost(host);
    if (stored->change_time <= time && !stored->is_listed) ExpireTombstone(host, *stored);
  });
}

// A suspected host may be cut off for any time, so its record is kept while there is room.
void HostTable::ExpireTombstone(HostId host, const StoredRecord& stored) {
  peers_.ForgetPeer(host);
  if (host != last_seed_) seeds_.erase(host);
  if (stored.version.state != RecordState::kSuspected || !services_.MayBePeer(host))
    return EraseHost(host);
  if (services_.options.membership->Contains(host)) return;
  if (host != last_seed_) lost_hosts_.Add(host, LostHosts::Kind::kExpired);
  std::erase(expired_hosts_, host);
  expired_hosts_.push_back(host);
  if (expired_hosts_.size() <= kMaxExpiredHostCount) return;
  const HostId oldest_host = expired_hosts_.front();
  expired_hosts_.pop_front();
  if (lost_hosts_.GetHosts(LostHosts::Kind::kExpired).contains(oldest_host)) EraseHost(oldest_host);
}

void HostTable::EraseHost(HostId host) {
  if (StoredRecord* stored = store_.Find(host)) SetRecordLost(host, *stored, false);
  store_.Erase(host);
  if (host == last_seed_) return;
  seeds_.erase(host);
  if (!services_.options.membership->Contains(host)) lost_hosts_.Erase(host);
}

const ServiceEntry* HostTable::FindService(uint32_t owner_uid, std::string_view service) {
  ServiceEntry* entry = index_.FindService(owner_uid, service);
  if (entry != nullptr && !std::exchange(entry->is_called, true)) {
    for (const auto& [host, count] : entry->registration_counts) handshakes_.AddHost(host);
  }
  return entry;
}

}  // namespace coflow
