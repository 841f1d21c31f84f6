// Merges the records of all hosts, keeps what is derived from them up to date, and expires them.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "core/directory/handshake_queue.h"
#include "core/directory/lost_hosts.h"
#include "core/directory/record_pusher.h"
#include "core/directory/renewal_table.h"

namespace coflow {

// A suspected host stays in look-ups for this long, so that a live one can refute the suspicion.
inline constexpr Duration kSuspicionTimeout = 5s;

// An absent member matches any.
struct ShardQuery {
  [[nodiscard]] bool MatchesVersion(std::string_view name) const {
    return version.value_or(name) == name || name == kAnyVersion;
  }

  uint32_t owner_uid = 0;
  std::string_view service;
  std::optional<std::string_view> version;
  std::optional<uint64_t> shard_id;
};

class HostTable {
 public:
  HostTable(NodeServices& services, Peers& peers, RecordStore& store, GossipRings& rings,
            RecordPusher& pusher)
      : services_(services),
        peers_(peers),
        store_(store),
        rings_(rings),
        pusher_(pusher),
        handshakes_(services, peers, store) {
    AddListedHosts();
  }

  // Whether MergeRecord would accept `version`. Only a live record can be the first of its host.
  [[nodiscard]] bool IsNewer(HostId host, const RecordVersion& version) const;
  // Requires IsNewer. Returns false, and changes nothing, if the bytes of a live record are
  // malformed.
  bool MergeRecord(HostId host, const RecordVersion& version, std::vector<std::byte> bytes);
  // Keeps the suspected record of a host that has none here, but does not list it.
  void AddLostRecord(const RecordFrame& frame, std::vector<std::byte> bytes);
  // Awaits the renewal of those `registrations` of an earlier incarnation that `host` lacks.
  void AwaitRenewals(HostId host, std::span<const ShardRegistration> registrations, Time expiry);
  [[nodiscard]] const RenewalTable& GetRenewals() const { return renewals_; }
  // Puts a host of the cluster file on the rings for a short time, although it has no live record.
  void AddExpectedHost(HostId host);
  [[nodiscard]] bool HasExpectedHosts() const { return !expected_hosts_.empty(); }
  // A seed counts as lost even after its departure, since it cannot find the others by itself.
  void AddSeed(HostId host);
  // Marks the record of `host` as departed if it is that of a joiner that has announced its exit.
  void HandleShutdown(HostId host);
  // The lost hosts to contact in one kDigestInterval.
  std::vector<HostId> DrawLostHosts() {
    return lost_hosts_.DrawContacts(services_, rings_.GetHostCount());
  }
  // A member of the cluster that may have shards that look-ups lack: it has no live record, or its
  // record awaits renewals. The amortized time is in proportion to the hosts that are not accepted.
  std::optional<HostId> FindUnconfirmedHost(absl::FunctionRef<bool(HostId)> accepts_host) const;
  [[nodiscard]] bool IsUnconfirmed(HostId host) const;
  [[nodiscard]] const LostHosts& GetLostHosts() const { return lost_hosts_; }
  // Call after a handshake with `host`.
  void HandleIncarnation(HostId host) { unconfirmed_hosts_.insert(host); }
  // A host that had the shard when it fell silent or when its incarnation ended.
  [[nodiscard]] std::optional<HostId> FindEarlierReplica(const ShardQuery& query) const;
  // Whether an unconfirmed host had a version of the service with a weight, or has not said what
  // it serves.
  [[nodiscard]] bool MayLackWeightedVersion(uint32_t owner_uid, std::string_view service) const;
  bool IsRenewalAwaited(HostId host, const ShardQuery& query);
  // Call after the cluster file has changed. It visits every record.
  void HandleMembership();

  const ServiceEntry* FindService(uint32_t owner_uid, std::string_view service);
  [[nodiscard]] uint64_t GetChangeCount() const { return change_count_; }

 private:
  using ExpiryQueue = std::deque<std::pair<Time, HostId>>;  // With the time of each entry.

  // Replaces what look-ups show of `host`, which is now `record` or nothing.
  void ListRecord(HostId host, Bytes old_bytes, const HostRecord* record);
  // Spreads a tombstone, from which the joiner learns that it must take another id.
  void RefuseJoiner(HostId host, RecordVersion version);
  void SetOnRings(HostId host, bool is_on_rings);
  // `host` is on no ring, and has no live record.
  void AddLostHost(HostId host);
  // Adds the registrations of `stored` to those of lost hosts, or removes them.
  void SetRecordLost(HostId host, StoredRecord& stored, bool is_lost);
  // Call before `record`, which is null for a departure, replaces the bytes of `stored`.
  void RecordShardChanges(HostId host, StoredRecord& stored, bool has_restarted,
                          const HostRecord* record);
  // Removes `registration`'s shards from the lost hosts that its host, with `stored`, has replaced.
  void EraseReplacedShards(const StoredRecord& stored, const ShardRegistration& registration);
  void AddListedHosts();
  void ExpireRecords();
  void ExpireTombstone(HostId host, const StoredRecord& stored);
  void EraseHost(HostId host);

  NodeServices& services_;
  Peers& peers_;
  RecordStore& store_;
  GossipRings& rings_;
  RecordPusher& pusher_;
  HandshakeQueue handshakes_;
  ShardIndex index_;
  uint64_t change_count_ = 0;
  LostHosts lost_hosts_;
  ShardIndex lost_index_;  // Of the records with `is_lost`.
  RenewalTable renewals_{services_};
  // And some for which IsUnconfirmed is false by now, which FindUnconfirmedHost erases.
  mutable absl::btree_set<HostId> unconfirmed_hosts_;
  absl::btree_set<HostId> seeds_;
  HostId last_seed_ = kUnknownHost;   // It stays lost for as long as no other seed responds.
  std::deque<HostId> expired_hosts_;  // Oldest first. Some may have returned.
  ExpiryQueue expected_hosts_;
  ExpiryQueue suspicions_;
  ExpiryQueue departures_;
  ExpiryQueue tombstones_;
  Timer expiry_timer_{services_.timers, [this] { ExpireRecords(); }};
};

}  // namespace coflow
