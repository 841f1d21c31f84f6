// The storage that the clients' deferred Releases are about to free; see PendingReleaseRequest.
#pragma once

#include <absl/container/btree_map.h>

#include "core/retention/inventory.h"

namespace coflow {

class PendingReleases {
 public:
  PendingReleases(const NodeOptions& options, const Inventory& inventory)
      : options_(options), inventory_(inventory) {}

  void SetFlowCount(ClientId client, CoflowKey key, uint32_t flow_count);
  void HandleDisconnect(ClientId client);
  // Call after any change of the coflow's holding.
  void HandleChange(CoflowKey key);

  // What the Releases of this user's ended coflows will free. Other users do not wait for them,
  // because a stopped job would delay their coflows.
  [[nodiscard]] StorageRefund GetRefund(uint32_t owner_uid) const;
  // Whether a refund was made or withdrawn since the last call.
  bool TakeRefundChange() { return std::exchange(has_refund_change_, false); }

 private:
  struct Coflow {
    uint64_t flow_count = 0;  // The sum over the clients.
    uint32_t owner_uid = 0;
    StorageRefund refund;  // Its part of `refunds_`.
  };

  const NodeOptions& options_;
  const Inventory& inventory_;
  absl::flat_hash_map<ClientId, absl::btree_map<CoflowKey, uint32_t>> flow_counts_;
  size_t entry_count_ = 0;  // Of all clients in `flow_counts_`. It has the limit of the holdings.
  absl::flat_hash_map<CoflowKey, Coflow> coflows_;
  absl::flat_hash_map<uint32_t, StorageRefund> refunds_;  // By owner_uid.
  bool has_refund_change_ = false;
};

}  // namespace coflow
