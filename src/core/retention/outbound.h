// The sender's state, shared by Sender (the life of a flow) and Egress (its bytes).
#pragma once

#include <absl/container/btree_map.h>

#include "core/status/follower.h"
#include "core/transfer/outbound_transfer.h"

namespace coflow {

class Sender;
struct OutboundCoflow;

struct OutboundFlow : OutboundTransfer {
  OutboundFlow(Sender& sender, OutboundCoflow& owner, const SendRequest& request);

  OutboundCoflow& coflow;
  FlowId id = 0;
  HostId receiver = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  absl::InlinedVector<RequestHandle, 1> handles;
  // Set while the flow is held for a flow within another host; answered when the copy is freed.
  std::optional<RequestHandle> backup_handle;

  Retry retry;  // Retransmissions of the Offer, then polls.
  Duration poll_interval{};
  std::optional<Manifest> manifest;
  bool is_fresh = false;  // See OfferFrame.
  bool is_offered = false;
  bool is_acknowledged = false;
  bool awaits_receipt = false;  // Further Grants, which may be stale too, do not end its Offers.
  uint8_t offer_loss_count = 0;
  bool was_stored = false;
  bool is_confirmed = false;
  bool is_logged = false;
  bool is_in_memory = false;
};

struct OutboundCoflow : OutboundGroup {
  OutboundCoflow(Sender& sender, const CoflowSpec& coflow_spec, CoflowKey coflow_key);
  Bytes EncodeAnnouncement(OutboundTransfer& transfer, uint64_t granted_size) override;

  Sender& owner;
  const CoflowSpec spec;
  const CoflowKey key;
  Outcome outcome;
  Time deadline;               // Never early; receivers correct it.
  CoflowView* view = nullptr;  // Only on the lead, or after a proposal.
  // A flow id has one receiver; the key includes it so that a wrong one gets the receiver's error.
  absl::btree_map<std::pair<FlowId, HostId>, std::unique_ptr<OutboundFlow>> flows;
  Time retention_end;
  Timer deadline_timer;  // Set while a flow is unfinished.
  Timer expiry_timer;
};

}  // namespace coflow
