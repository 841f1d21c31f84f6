// Merges the records of all hosts, keeps what is derived from them up to date, and expires them.
#pragma once

#include <deque>

#include "core/directory/handshake_queue.h"
#include "core/directory/record_pusher.h"
#include "core/directory/shard_index.h"

namespace coflow {

// A suspected host stays in look-ups for this long, so that a live one can refute the suspicion.
inline constexpr Duration kSuspicionTimeout = 5s;

class HostTable {
 public:
  HostTable(NodeServices& services, Peers& peers, RecordStore& store, GossipRings& rings,
            RecordPusher& pusher)
      : services_(services),
        store_(store),
        rings_(rings),
        pusher_(pusher),
        handshakes_(services, peers, store) {}

  // Whether MergeRecord would accept `version`. Only a live record can be the first of its host.
  [[nodiscard]] bool IsNewer(HostId host, const RecordVersion& version) const;
  // Requires IsNewer. Returns false, and changes nothing, if the bytes of a live record are
  // malformed.
  bool MergeRecord(HostId host, const RecordVersion& version, std::vector<std::byte> bytes);
  // Puts a host of the cluster file on the rings for a short time, although it has no live record.
  void AddExpectedHost(HostId host);
  // A seed counts as lost even after its departure, since it cannot find the others by itself.
  void AddSeed(HostId host) {
    seeds_.insert(host);
    if (!store_.IsLive(host)) lost_hosts_.insert(host);
  }
  // The seed after `host`, in cyclic order of their ids, or `host` itself if there are no seeds.
  [[nodiscard]] HostId GetNextSeed(HostId host) const {
    if (seeds_.empty()) return host;
    const auto next = seeds_.upper_bound(host);
    return next != seeds_.end() ? *next : *seeds_.begin();
  }
  // Draws a lost host to contact, or none. All hosts together draw each a few times as often as
  // one host calls this.
  std::optional<HostId> DrawLostHost();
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
  void ExpireRecords();

  NodeServices& services_;
  RecordStore& store_;
  GossipRings& rings_;
  RecordPusher& pusher_;
  HandshakeQueue handshakes_;
  ShardIndex index_;
  uint64_t change_count_ = 0;
  absl::btree_set<HostId> lost_hosts_;  // They should have a live record, and may be cut off.
  absl::btree_set<HostId> seeds_;
  ExpiryQueue expected_hosts_;
  ExpiryQueue suspicions_;
  ExpiryQueue tombstones_;
  Timer expiry_timer_{services_.timers, [this] { ExpireRecords(); }};
};

}  // namespace coflow
