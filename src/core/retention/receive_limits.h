// What the running coflows of a receiver use of its tables, and whether it takes another.
#pragma once

#include "core/retention/inventory.h"
#include "core/retention/waiting_offers.h"

namespace coflow {

class ReceiveLimits {
 public:
  ReceiveLimits(const NodeOptions& options, const Inventory& inventory)
      : options_(options), inventory_(inventory) {}

  void SetDraining(bool is_draining) { is_draining_ = is_draining; }
  [[nodiscard]] bool IsDraining() const { return is_draining_; }
  // The cause, if this host cannot take a new coflow of which it receives `flow_count` flows.
  [[nodiscard]] std::optional<Error> GetRefusal(const CoflowSpec& spec, size_t flow_count) const;
  // The number of flows that one coflow lists for this host has changed. With 0 it uses nothing.
  void ChangeFlowCount(uint32_t owner_uid, size_t previous_count, size_t flow_count);
  WaitingOffers::Usage& GetOfferUsage() { return offer_usage_; }

 private:
  struct Usage {
    size_t coflow_count = 0;
    size_t flow_count = 0;
  };

  const NodeOptions& options_;
  const Inventory& inventory_;
  bool is_draining_ = false;
  size_t flow_count_ = 0;
  absl::btree_map<uint32_t, Usage> usage_;  // By owner_uid.
  WaitingOffers::Usage offer_usage_;
};

}  // namespace coflow
