// The Offers of one coflow that came before its flow list, or from another sender than the flow's.
#pragma once

#include <absl/container/btree_map.h>

#include "core/services.h"
#include "wire/stored_frames.h"

namespace coflow {

struct WaitingOffer {
  HostId sender = kUnknownHost;
  BootId sender_boot_id = 0;
  Attempt attempt;
  bool is_copied = false;        // As in OfferFrame.
  std::vector<std::byte> bytes;  // The first ones.
};

class WaitingOffers {
 public:
  using Key = std::pair<FlowId, HostId>;
  // The totals of all coflows, which bound the table.
  struct Usage {
    size_t offer_count = 0;
  };

  WaitingOffers(NodeServices& services, Usage& usage)
      : options_(services.options), memory_(services.memory), usage_(usage) {}
  WaitingOffers(const WaitingOffers&) = delete;
  WaitingOffers& operator=(const WaitingOffers&) = delete;
  ~WaitingOffers();

  // From now on the Offers also count in `owner_count`, which they keep within `max_owner_count`.
  void SetOwner(size_t& owner_count, size_t max_owner_count);
  // Drops the Offer, or only its payload, if the table is full.
  void AddOffer(HostId sender, BootId sender_boot_id, const OfferFrame& frame, bool keeps_payload);
  // Keeps the bytes if they continue those of the sender's Offer.
  void AppendData(HostId sender, const DataFrame& frame);
  void ConfirmCopy(HostId sender, const Attempt& attempt);
  void RevokeCopies(HostId sender);
  void RevokeCopy(HostId sender, FlowId flow_id);
  // Removes the first Offer from `key` on.
  std::optional<WaitingOffer> TakeOffer(Key key = {});

  [[nodiscard]] const absl::btree_map<Key, WaitingOffer>& GetOffers() const { return offers_; }

 private:
  const NodeOptions& options_;
  MemoryBudget& memory_;
  Usage& usage_;
  size_t* owner_count_ = nullptr;
  size_t max_owner_count_ = 0;
  absl::btree_map<Key, WaitingOffer> offers_;
};

}  // namespace coflow
