// The life of outgoing flows: from Send, through the result, to the release of the copy.
//
// The sender holds the copy, so the sender asks when something is overdue; a receiver sends each
// Receipt once.
#pragma once

#include "core/retention/outbound.h"

namespace coflow {

Error MakeConflictError(const CoflowSpec& spec, FlowId flow_id, HostId receiver);

class Sender {
 public:
  using LeadOfferCallback = std::function<void(CoflowKey, HostId receiver)>;

  // `on_lead_offer` runs before the first Offer of each flow of a coflow that this host leads.
  Sender(Context& context, Ports& ports, Follower& follower, LeadOfferCallback on_lead_offer);

  void HandleSend(RequestHandle handle, const SendRequest& request);
  // Keeps a copy of a flow within another host, and offers it only if that host lacks it. The reply
  // comes when the copy is no longer needed. Incarnation `origin_boot_id` of that host took the
  // Send.
  void HandleBackup(RequestHandle handle, const SendRequest& request, BootId origin_boot_id);
  // True if this host holds another attempt of the flow.
  [[nodiscard]] bool HasOtherLocalAttempt(CoflowKey key, FlowId flow_id, uint64_t checksum);
  void HandleGrant(HostId peer, const GrantFrame& frame);
  void HandleReceipt(HostId peer, const ReceiptFrame& frame);
  void HandleDemote(HostId peer, const DemoteFrame& frame);
  void HandleReleaseCheck(HostId peer, ReleaseCheckFrame frame);
  void HandleDisconnect(ClientId client);
  void HandleIncarnation(HostId peer, bool has_restarted);
  void ApplyView(CoflowKey key);
  void Restore(const CopyRecord& record, PayloadRef payload);
  void SpillAll();
  void HandleEvents();

  void Describe(const std::function<CoflowReport*(const CoflowSpec&)>& get_report) const;
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }

 private:
  friend struct OutboundFlow;
  friend struct OutboundCoflow;

  OutboundFlow* FindFlow(CoflowKey key, FlowId flow_id, HostId receiver);
  OutboundFlow& CreateFlow(const SendRequest& request, CoflowKey key);
  // Schedules the flow's unsent bytes, until the deadline.
  void StartFlow(OutboundFlow& flow);
  // The unfinished flows only ask for their results, until a receiver grants their bytes again.
  void StopFlows(OutboundCoflow& coflow);
  [[nodiscard]] bool IsExpired(const OutboundCoflow& coflow) const;
  // Ends the flow's requests with `reply`, and frees it; its coflow too if it was the last.
  // `is_obsolete`: no receiver needs the flow, because the job released it or its coflow failed.
  void RemoveFlow(OutboundFlow& flow, const NodeReply& reply, bool is_obsolete = false);
  void AnswerRequests(OutboundFlow& flow, const NodeReply& reply);
  // Returns false if the coflow has failed and is freed.
  bool MergeOutcome(OutboundCoflow& coflow, Outcome outcome, Time deadline);
  // The same, for the fields of a frame from receiver `peer`.
  bool MergeAnswer(HostId peer, OutboundCoflow& coflow, Outcome outcome, Duration time_left);
  void CheckLeadRestart(OutboundCoflow& coflow);
  void UpdateDemand(OutboundCoflow& coflow);
  void RepeatOffer(OutboundFlow& flow, bool with_payload);
  void HandleFirstOffer(OutboundFlow& flow);
  void Acknowledge(OutboundFlow& flow);
  // The time by which the outcome should have arrived.
  [[nodiscard]] Time GetOverdueTime(const OutboundFlow& flow) const;
  void SchedulePoll(OutboundFlow& flow);
  void Reoffer(OutboundFlow& flow);
  void NoteLostOffer(OutboundFlow& flow);
  void HandleFlowTimeout(OutboundFlow& flow);
  void HandleDeadline(OutboundCoflow& coflow);
  void HandleExpiry(OutboundCoflow& coflow);
  void Spill(OutboundFlow& flow);

  Context& context_;
  Transmitter& transmitter_;
  Peers& peers_;
  Follower& follower_;
  LeadOfferCallback on_lead_offer_;
  Ports& ports_;
  OutboundEvents events_;
  std::unordered_map<CoflowKey, OutboundCoflow> coflows_;
  size_t flow_count_ = 0;
  // A Bloom filter of the coflows of which this incarnation dropped a flow that was not obsolete.
  // Empty until the first one. A false positive only withholds the proof of a release.
  std::vector<bool> dropped_keys_;
};

}  // namespace coflow
