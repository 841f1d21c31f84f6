// The flows of one coflow at one of its senders.
#pragma once

#include "base/requests.h"
#include "core/retention/copy_store.h"
#include "core/status/follower.h"
#include "core/transfer/outbound_transfer.h"

namespace coflow {

class Sender;
class SentCoflow;

enum class SendState : uint8_t {
  kQueued,        // The first Offer waits for its turn.
  kOffered,       // The Offer is repeated until the receiver responds.
  kAcknowledged,  // The receiver knows of the flow. The Offer is repeated if the result is overdue.
};

constexpr bool IsValidTransition(SendState /*from*/, SendState to) {
  return to != SendState::kQueued;
}

// A Send of a flow that this host is already sending from another source.
struct QueuedSend {
  RequestHandle handle;
  SendRequest request;
};

struct SentFlow : OutboundTransfer {
  SentFlow(SentCoflow& sent_coflow, const SendRequest& request);

  [[nodiscard]] bool HasSameAttempt(const SendRequest& request) const;
  // True if the source has the attempt of `request` in memory or in this host's store. A job's file
  // can change or fail.
  [[nodiscard]] bool CanShareSource(const SendRequest& request) const;
  // Adds a later Send of the flow. It is queued unless it can share the source.
  void AddRequest(RequestHandle handle, const SendRequest& request);
  std::vector<QueuedSend> TakeQueuedSends();
  [[nodiscard]] Attempt GetAttempt() const { return {GetFlowId(), GetSize(), checksum}; }
  [[nodiscard]] CopyId GetCopyId() const;
  [[nodiscard]] Error MakeFlowError(ErrorCode code, std::string_view cause) const;

  SentCoflow& coflow;
  const uint64_t checksum;
  const Time send_time;
  // The last grant's arrival and deadline, which show for how long the next was delayed.
  Time grant_time = send_time;
  Time grant_deadline;
  Time progress_time = send_time;  // The last event after which a result can still be expected.
  SendState state = SendState::kQueued;
  bool is_in_memory;
  bool is_spilled = false;          // The source is now in this host's store.
  bool has_copy_ended = false;      // This Send's copy is synced, or has failed.
  bool is_copied_here = false;      // Otherwise only SpillFlow makes a copy on this host.
  bool is_source_changed = false;   // The copy has failed its checksum.
  bool is_copy_pending = false;     // This Send has yet to produce the second copy.
  bool needs_confirmation = false;  // The first Offer preceded the sync of that copy.
  bool is_unscheduled = false;      // That Offer let the whole flow leave without a grant.
  // An earlier Send made the copy, or an earlier incarnation of the receiver may have stored the
  // flow.
  bool is_copy_shared = false;
  bool has_earlier_copy = false;    // It may have been acknowledged, so a miss does not erase it.
  bool has_expired_resend = false;  // The bytes that wait now have outlived an earlier grant.
  uint8_t offer_loss_count = 0;
  uint8_t poll_count = 0;
  BootId receiver_boot_id = 0;  // As of the last Offer.
  absl::InlinedVector<RequestHandle, 1> handles;
  std::vector<QueuedSend> queued_sends;  // Each counts as a flow in the limits of the sender.
  Retry retry;
};

class SentCoflow final : public OutboundGroup {
 public:
  SentCoflow(Sender& sender, const CoflowSpec& coflow_spec, CoflowKey key);

  void AddFlow(RequestHandle handle, const SendRequest& request);
  [[nodiscard]] SentFlow* FindFlow(HostId receiver, FlowId flow_id);
  [[nodiscard]] bool HasFlows() const { return !flows_.empty(); }
  [[nodiscard]] bool HasFlowTo(HostId receiver) const;
  [[nodiscard]] const Outcome& GetOutcome() const { return outcome_; }

  void MergeOutcome(Outcome outcome, Time deadline = kNever);
  void HandleGrant(SentFlow& flow, const GrantFrame& frame);
  void HandleReceipt(SentFlow& flow, const ReceiptFrame& frame);
  void HandleIncarnation(HostId peer);
  void HandleMembership();
  // Has the lead announce the outcome to this host, because a silent receiver does not relay it.
  void WatchLead();
  void HandleProposal(Proposal proposal);
  void HandleSourceFailure(const SourceFailure& failure);
  // Notes whether the lead has confirmed that the list names this host for exactly its flows.
  void CheckListing();
  void HandleTimeout();
  // Makes the timer apply CheckFlow to every flow.
  void StartSweep();

  // Makes the copy cover at least `granted_size` bytes.
  void ExtendCopy(SentFlow& flow, uint64_t granted_size);
  void HandleCopyEnd(SentFlow& flow);
  // The receiver has lost the flow. Returns true if this Send is going to produce a copy for it.
  bool HandleCopyRequest(SentFlow& flow);
  // Makes the received bytes of a local flow its source, so that it takes its space only once.
  void ReplaceTemporaryCopy(SentFlow& flow);
  // Calls SpillFlow for the next `remaining_count` flows at most, and subtracts their number.
  // Returns true after the last flow.
  bool SpillFlows(size_t& remaining_count);

  void Describe(CoflowReport& report) const;

  const CoflowSpec spec;

 private:
  friend struct SentFlow;
  using FlowKey = std::pair<HostId, FlowId>;

  Bytes EncodeAnnouncement(OutboundTransfer& transfer, uint64_t granted_size) override;

  // Never before the true deadline, whatever the rates of the clocks.
  [[nodiscard]] Time GetExpiry() const;
  // Later bytes would be useless, and would compete with those of live coflows.
  [[nodiscard]] bool IsOver() const;
  // When the Sends fail if no receiver responds.
  [[nodiscard]] Time GetResultDeadline() const;
  // When a flow with this `progress_time` fails although receivers respond.
  [[nodiscard]] Time GetResultLimit(Time progress_time) const;
  [[nodiscard]] bool IsOverdue(const SentFlow& flow) const;
  [[nodiscard]] Error MakeOverdueError(const SentFlow& flow) const;
  void UpdateDemand();
  void HandlePendingTimeout();
  // The lead then announces each change of the outcome to this host.
  void RegisterAtLead();
  void CheckFlow(SentFlow& flow);

  // Whether a grant for bytes that have all been sent was delayed for long. A receiver relays no
  // demotion to the sender of a stored flow, so the bytes could get the wrong priority.
  [[nodiscard]] bool IsGrantOutdated(const SentFlow& flow, const GrantFrame& frame) const;
  // Whether the receiver requests the Offer if that is lost.
  [[nodiscard]] bool IsSolicited(const SentFlow& flow) const;
  void AwaitAcknowledgement(SentFlow& flow);
  // The time after which the result of a flow to `receiver` is overdue.
  [[nodiscard]] Duration DrawResultTimeout(HostId receiver) const;
  void OfferAgainSoon(SentFlow& flow);
  void RepeatOffer(SentFlow& flow);
  void Acknowledge(SentFlow& flow, bool is_standby = false);
  // Makes this Send produce a copy, if the copy store has room for it.
  void ReserveCopy(SentFlow& flow);
  void EraseMovedCopies(const SentFlow& flow);
  void ConfirmCopy(SentFlow& flow);
  // Whether this host has synced a second copy.
  [[nodiscard]] bool IsCopied(const SentFlow& flow) const;
  // Whether only SpillFlow copies the flow on this host. That copy ends with the Send at the
  // latest.
  [[nodiscard]] bool HasTemporaryCopy(const SentFlow& flow) const {
    return spec.recomputable || flow.GetReceiver() == services_.options.host;
  }
  // If memory is short, replaces a source in memory with the same bytes on this host's disk, or
  // starts to write them.
  void SpillFlow(SentFlow& flow);
  void SetSpilledSource(SentFlow& flow, PayloadRef payload);
  void CancelCopy(const SentFlow& flow);
  // The flows of another coflow ask for their results soon enough.
  [[nodiscard]] bool MonitorsReceivers() const { return IsBulk(spec) || spec.finish_late; }
  // Fails the Sends that use the present source, and starts the queued ones.
  void FailSource(SentFlow& flow, ErrorCode code, std::string_view cause);
  void AnswerRequests(SentFlow& flow, const NodeReply& reply);
  // A copy that is kept stays until the receiver releases it, or calls it obsolete.
  void RemoveFlow(SentFlow& flow, const NodeReply& reply, bool keeps_copy);

  Sender& sender_;
  NodeServices& services_;
  Outcome outcome_;
  Time deadline_;  // The best estimate, for scheduling.
  Time latest_deadline_;
  Time progress_time_;  // Of the last Send or response.
  Time final_time_;     // When this host learned of the final outcome.
  ViewRef view_;        // Only on the lead, or after a proposal or RegisterAtLead.
  // A flow has one receiver; the key includes it so that a wrong one gets the receiver's error.
  absl::btree_map<FlowKey, std::unique_ptr<SentFlow>> flows_;
  uint64_t total_size_ = 0;
  uint64_t flow_sum_ = 0;  // See StatusFrame::listed_flow_sum.
  bool is_listed_ = false;
  std::optional<FlowKey> sweep_cursor_;
  FlowKey spill_cursor_;
  Timer timer_;
  Timer pending_timer_{services_.timers, [this] { HandlePendingTimeout(); }};
};

}  // namespace coflow
