// The sender's state, shared by Sender (the life of a flow) and Egress (its bytes).
#pragma once

#include <absl/container/btree_map.h>

#include "core/port/port_planner.h"
#include "core/status/follower.h"

namespace coflow {

class Sender;
struct OutboundCoflow;

struct OutboundFlow {
  OutboundFlow(Sender& sender, OutboundCoflow& owner);

  // The position in the egress queue.
  struct QueueKey {
    Lane lane;
    int64_t order;
    uint64_t sequence;

    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
    auto operator<=>(const QueueKey&) const = default;
  };

  OutboundCoflow& coflow;
  FlowId id = 0;
  HostId receiver = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  PayloadRef payload;
  absl::InlinedVector<RequestHandle, 1> handles;
  // Set while the flow is held for a flow within another host; answered when the copy is freed.
  std::optional<RequestHandle> backup_handle;

  RangeSet pending;        // Granted or unscheduled, and not yet sent.
  uint64_t sent_size = 0;  // The end of the furthest byte sent.
  std::optional<uint64_t> last_resend_offset;
  Lane granted_lane = Lane::kDeadline;
  std::optional<QueueKey> queue_key;

  Retry retry;  // The spreading delay, then retransmissions of the Offer, then polls.
  Duration poll_interval{};
  std::optional<Manifest> manifest;
  bool is_fresh = false;  // See OfferFrame.
  bool is_offered = false;
  bool is_acknowledged = false;
  bool awaits_receipt = false;  // Further Grants, which may be stale too, do not end its Offers.
  uint8_t offer_loss_count = 0;
  bool is_deferred = false;  // Waits for the receiver to pull it.
  bool is_pulled = false;
  bool uses_lane_queue = false;  // Otherwise its Offer and unscheduled bytes use kUnscheduledQueue.
  bool is_finished = false;      // Counts for no more work at the port.
  bool was_stored = false;
  bool is_confirmed = false;
  bool is_logged = false;
  bool is_in_memory = false;
};

struct OutboundCoflow : PlannedCoflow {
  OutboundCoflow(Sender& sender, const CoflowSpec& coflow_spec, CoflowKey coflow_key);

  const CoflowSpec spec;
  const CoflowKey key;
  Outcome outcome;
  Time deadline;               // Never early; receivers correct it.
  CoflowView* view = nullptr;  // Only on the lead, or after a proposal.
  // A flow id has one receiver; the key includes it so that a wrong one gets the receiver's error.
  absl::btree_map<std::pair<FlowId, HostId>, std::unique_ptr<OutboundFlow>> flows;
  uint32_t unfinished_count = 0;
  uint64_t total_wire_bytes = 0;
  uint64_t remaining_wire_bytes = 0;
  Time retention_end;
  Timer deadline_timer;  // Set while a flow is unfinished.
  Timer expiry_timer;
};

}  // namespace coflow
