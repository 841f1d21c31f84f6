// What the running coflows of a receiver use of its tables, and whether it takes another.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "core/retention/inventory.h"
#include "core/retention/pending_releases.h"
#include "core/retention/waiting_offers.h"

namespace coflow {

class ReceiveLimits {
 public:
  ReceiveLimits(const NodeOptions& options, const Inventory& inventory)
      : options_(options), inventory_(inventory) {}

  void SetDraining(bool is_draining) { is_draining_ = is_draining; }
  [[nodiscard]] bool IsDraining() const { return is_draining_; }
  // The cause, if this host cannot take a new coflow of which it receives `flow_count` flows.
  [[nodiscard]] std::optional<Error> GetRefusal(const CoflowSpec& spec, size_t flow_count,
                                                StorageRefund refund) const;
  // The same, for `flow_count` more flows of a coflow.
  [[nodiscard]] std::optional<Error> GetListRefusal(uint32_t owner_uid, size_t flow_count,
                                                    StorageRefund refund) const;
  // The number of flows that one coflow lists for this host has changed. With 0 it uses nothing.
  void ChangeFlowCount(uint32_t owner_uid, size_t previous_count, size_t flow_count);
  // The entries of the receiver's table whose owner is known, with or without a flow list.
  [[nodiscard]] bool HasRoomForEntry(CoflowKey key, uint32_t owner_uid) const;
  void AddEntry(CoflowKey key, uint32_t owner_uid);
  void RemoveEntry(CoflowKey key);
  WaitingOffers::Usage& GetOfferUsage() { return offer_usage_; }
  size_t& GetOfferCount(uint32_t owner_uid) { return offer_counts_[owner_uid]; }
  PendingReleases& GetPendingReleases() { return pending_releases_; }
  // The coflows with Offers that wait for a pending release.
  absl::btree_set<CoflowKey>& GetWaitingKeys() { return waiting_keys_; }

 private:
  const NodeOptions& options_;
  const Inventory& inventory_;
  bool is_draining_ = false;
  size_t flow_count_ = 0;
  absl::flat_hash_map<uint32_t, size_t> flow_counts_;  // By owner_uid.
  absl::flat_hash_map<CoflowKey, uint32_t> entry_owners_;
  absl::flat_hash_map<uint32_t, size_t> entry_counts_;  // By owner_uid.
  WaitingOffers::Usage offer_usage_;
  std::map<uint32_t, size_t> offer_counts_;  // By owner_uid.
  PendingReleases pending_releases_{options_, inventory_};
  absl::btree_set<CoflowKey> waiting_keys_;
};

}  // namespace coflow
