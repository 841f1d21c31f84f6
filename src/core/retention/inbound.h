// The receiver's state, shared by Receiver (the life of a coflow), Ingress (grants) and FlowWriter
// (verification and storage).
#pragma once

#include <absl/container/btree_set.h>

#include "core/retention/flow_table.h"
#include "core/status/follower.h"
#include "core/transfer/inbound_transfer.h"

namespace coflow {

class Receiver;
struct InboundCoflow;

// The first cache line has all that receipts and reads need.
struct alignas(64) InboundFlow {
  static constexpr uint32_t kNoBatch = ~uint32_t{0};

  InboundFlow(InboundCoflow& owner, FlowId flow_id, uint64_t flow_size);

  [[nodiscard]] bool IsReceived() const { return transfer.IsReceived(); }

  InboundCoflow& coflow;
  const uint64_t size;
  FlowId id = 0;
  uint64_t checksum = 0;
  HostId sender = 0;
  uint8_t checksum_failure_count = 0;
  bool is_offered = false;      // `sender` holds the flow.
  bool is_replacement = false;  // Of another attempt.
  bool is_new_attempt = false;  // Its first Offer to this incarnation was not a poll.
  bool is_fresh = false;        // Every Offer of the attempt had is_fresh.
  bool needs_receipt = false;
  bool needs_acknowledgement = false;  // The sender repeats its Offer unless a frame comes soon.
  bool is_stored = false;
  bool was_stored_before = false;  // An earlier incarnation stored this attempt.
  bool is_released = false;
  // If the flow is verified and part of a batch: its index in `coflow.batches`, and the offset.
  uint32_t batch_index = kNoBatch;
  uint32_t batch_offset = 0;
  BootId sender_boot_id = 0;  // The incarnation of `sender` that offered the flow.

  InboundTransfer transfer;
  std::unique_ptr<BlobWriter> blob;
  uint64_t logged_size = 0;  // The blob's prefix that the log records as durable.
  PayloadRef payload;        // Set once verified, unless it is a blob or in a batch.
};

struct InboundCoflow : InboundGroup {
  InboundCoflow(Receiver& receiver, CoflowKey coflow_key);

  struct Waiter {
    RequestHandle handle;
    std::vector<FlowId> flow_ids;
    bool is_release = false;
    bool force_sync = false;
  };

  // The lead no longer schedules the coflow, but its bytes may have been acknowledged.
  [[nodiscard]] bool IsRecovering() const { return outcome.IsSuccess() || outcome.is_orphaned; }
  // An earlier incarnation may have accepted any attempt, and nothing says which.
  [[nodiscard]] bool IsUnverifiable() const { return IsRecovering() && !manifest && !has_list; }
  [[nodiscard]] bool IsRunning() const {
    return !outcome.HasEnded() && !outcome.is_orphaned && !outcome.is_unknown;
  }
  // Flows may be granted and stored.
  [[nodiscard]] bool IsAccepting() const {
    return view != nullptr && (has_list || IsRecovering()) && !outcome.IsFailure(view->spec);
  }
  // Exactly the attempts that completed the coflow are stored.
  [[nodiscard]] bool IsWhole() const { return manifest == stored; }
  // Without the list, a recovering receiver accepts flows that were sent to it by mistake.
  [[nodiscard]] bool HasUnlistedFlows() const {
    return outcome.IsSuccess() && manifest && flows.size() > manifest->flow_count &&
           stored.flow_count >= manifest->flow_count;
  }
  [[nodiscard]] Group GetGroup() const { return MakeGroup(key, GroupKind::kInbound); }

  const CoflowKey key;
  CoflowView* view = nullptr;  // Null until the spec is known.
  Outcome outcome;

  std::vector<ListedFlow> list;
  RangeSet list_ranges;
  bool has_list = false;
  bool has_requested_list = false;
  bool is_sent_by_lead = false;

  FlowTable<InboundFlow> flows;
  uint32_t released_count = 0;

  // Verified small flows share log records. The open batch is not yet appended.
  std::vector<PayloadRef> batches;
  FlowBatchRecord open_batch;
  std::shared_ptr<MemoryPayload> open_buffer;
  uint32_t open_size = 0;

  Manifest stored;
  std::optional<Manifest> manifest;
  absl::btree_set<std::pair<FlowId, uint64_t>> rival_attempts;  // Flow id and checksum.
  bool is_logged = false;
  bool was_reported = false;
  bool is_recovery_over = false;
  Time progress_time;

  // Hosts that may count a flow as unfinished although it needs no more bytes from them: they
  // restarted in the middle of it, or another host took it over.
  absl::btree_set<HostId> extra_senders;
  std::vector<FlowId> unsent_receipts;

  std::vector<Waiter> waiters;
  Time offer_time;  // Of the last new flow.
  int solicitation_count = 0;
  Timer solicitation_timer;
  Timer receipt_timer;
  Timer demotion_timer;
  Timer recovery_timer;
  Timer expiry_timer;
  int release_check_count = 0;
  Timer release_check_timer;
};

}  // namespace coflow
