// The overload controllers that this host runs or has heard of, and their exchange between hosts.
//
// Their states ride on datagrams that are sent anyway, and the most recently updated state of a
// scope wins. Two given hosts seldom exchange a datagram, so each host also passes on the
// thresholds of others.
//
// For the host of a gather, only thresholds and their ends are passed on, and no evidence for one.
// Among thousands of leads, some always see a few slow samples in a row. But no host can judge the
// delay of its stored flows, so the leads of those continue from each other's evidence. The
// controller that all leads share circulates from its first evidence on, with fast and slow samples
// alike, so that it follows the typical lead.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "core/peer/transmitter.h"
#include "core/port/overload_controller.h"
#include "core/port/user_shares.h"

namespace coflow {

class ThresholdTable {
 public:
  ThresholdTable(const NodeServices& services, Transmitter& transmitter)
      : services_(services), transmitter_(transmitter), shares_(services) {}

  void HandleFrame(HostId peer, const ThresholdFrame& frame);
  // Stores and publishes `controller`, which this host has just updated.
  void Publish(const ThresholdScope& scope, const OverloadController& controller);
  // A lead with few queries may send no datagram for a long time. So this sends the last published
  // state that others need to `peer`, which must not be a slow host.
  void SendUpdate(HostId peer);
  // Chooses the states that the next datagrams carry.
  void Poll();

  [[nodiscard]] bool IsEmpty() const { return entries_.empty(); }
  // The pointer is valid until the next call of another method.
  [[nodiscard]] const OverloadController* Find(const ThresholdScope& scope) const;
  // Whether hosts are passing on the state of `scope`.
  [[nodiscard]] bool IsCirculating(const ThresholdScope& scope) const;
  // That state, if it has no threshold and another host has updated it last.
  [[nodiscard]] const OverloadController* FindRemoteEvidence(const ThresholdScope& scope) const;
  // Whether the host of `scope` has raised its threshold itself, at `time` or a time unit earlier.
  [[nodiscard]] bool HasSpareCapacity(const ThresholdScope& scope, Time time) const;
  // Calls `visit` with each host and controller whose scope differs from `scope` only in the host.
  template <typename Visitor>
  void VisitHosts(const ThresholdScope& scope, Visitor visit) const {
    const auto end = entries_.upper_bound({scope.uid, scope.service, scope.role, kUnknownHost});
    for (auto entry = entries_.lower_bound({scope.uid, scope.service, scope.role, 0}); entry != end;
         ++entry) {
      visit(entry->first.host, entry->second.controller);
    }
  }
  // Calls `visit` with each scope and controller of `uid`.
  template <typename Visitor>
  void VisitUser(uint32_t uid, Visitor visit) const {
    for (auto entry = entries_.lower_bound({uid, 0, HostRole::kLead, 0});
         entry != entries_.end() && entry->first.uid == uid; ++entry) {
      visit(entry->first, entry->second.controller);
    }
  }
  UserShares& GetShares() { return shares_; }
  [[nodiscard]] const UserShares& GetShares() const { return shares_; }

 private:
  struct Entry {
    OverloadController controller{HostRole::kLead};
    HostId author = kUnknownHost;  // The host that last updated it.
    // Until then other hosts may hold its last threshold or evidence, and need its state.
    Time circulation_expiry = Time::min();
    const std::vector<ThresholdScope>* rotation = nullptr;  // The list that has its scope.
  };

  // Does nothing if the table is full.
  void Store(const ThresholdScope& scope, const OverloadController& controller, HostId author);
  // Returns false if this host has recently heard the state of `frame` from any host.
  bool RecordFirstArrival(const ThresholdFrame& frame);
  void MergeFrame(const ThresholdScope& scope, const ThresholdFrame& frame);
  // Lists `scope` among those that datagrams carry in turn, if other hosts need its state.
  void AddToRotation(const ThresholdScope& scope, Entry& entry);
  // Drops the inactive controllers, and makes the lists anew.
  void ScanEntries();
  [[nodiscard]] ThresholdFrame MakeFrame(const ThresholdScope& scope, const Entry& entry) const;

  const NodeServices& services_;
  Transmitter& transmitter_;
  UserShares shares_;
  absl::btree_map<ThresholdScope, Entry> entries_;
  // Of the states that this host has heard, in two generations.
  absl::flat_hash_set<uint32_t> state_hashes_;
  absl::flat_hash_set<uint32_t> older_state_hashes_;
  std::optional<ThresholdScope> unsent_scope_;
  Time next_update_time_;
  Time poll_time_;
  Time next_scan_time_;
  std::vector<ThresholdScope> own_scopes_;
  std::vector<ThresholdScope> other_scopes_;
  std::vector<ThresholdScope> suspect_scopes_;
  size_t rotation_index_ = 0;
};

}  // namespace coflow
