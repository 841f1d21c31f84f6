// The flows of one running coflow at one of its receivers.
//
// For each listed flow it follows one sender, and adds the first attempt that it verifies to the
// manifest. It never rejects another attempt: those wait as standbys, and learn their result from
// the manifest once the coflow has succeeded. So nothing that it says is undone by a restart.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/retention/flow_sink.h"
#include "core/retention/receipt_sender.h"
#include "core/retention/receive_limits.h"
#include "core/retention/repairer.h"
#include "core/retention/scrubber.h"
#include "core/status/follower.h"
#include "core/status/status_announcer.h"

namespace coflow {

// The classes that a receiver calls. None of them calls it.
struct ReceiverLayers {
  Ports& ports;
  Transmitter& transmitter;
  Peers& peers;
  LogWriter& log;
  FactLog& facts;
  const Timing& timing;
  StatusAnnouncer& announcer;
  Follower& follower;
  SinkPool& sinks;
  Inventory& inventory;
  ReceiptSender& receipts;
  const CopyPlacement& placement;
  Repairer& repairer;
  Scrubber& scrubber;
  std::function<void(CoflowKey, const Attempt&)> on_local_flow_stored;
};

// If `flow_id` was absent at the miss, tells the lead that it was delayed, and not omitted.
void ReportLateOffer(Transmitter& transmitter, const Holding& holding, FlowId flow_id);

enum class ReceiveState : uint8_t {
  kAnonymous,     // Offers have named the key, and the spec is unknown.
  kAwaitingList,  // Offers wait until the lead's flow list is complete.
  kReceiving,
  kSyncing,    // The manifest is sealed. The flows are being synced, and the manifest committed.
  kChecking,   // The blobs are checked, because one could have been deleted since it was written.
  kRepairing,  // Missing flows are fetched from their holders, and second copies are rebuilt.
  kSynced,     // The lead has been told.
  kClosing,    // The outcome is known, and the senders are being told.
  kClosed,
};

constexpr bool IsValidTransition(ReceiveState from, ReceiveState to) {
  using enum ReceiveState;
  // The list grows if the job moves flows to this host.
  return static_cast<int>(to) == static_cast<int>(from) + 1 ||
         (from == kSynced && to == kRepairing) ||
         (from < kClosing && (to == kClosing || to == kAwaitingList));
}

enum class InboundFlowState : uint8_t { kExpected, kTransferring, kStored };

constexpr bool IsValidTransition(InboundFlowState from, InboundFlowState to) {
  return from == InboundFlowState::kStored ? to == InboundFlowState::kExpected : from != to;
}

class ReceivedCoflow final : public InboundGroup {
 public:
  // `on_timeout` calls HandleTimeout, and may then destroy the coflow.
  ReceivedCoflow(const ReceiverLayers& layers, ReceiveLimits& limits,
                 std::vector<Proposal>& proposals, CoflowKey key, std::function<void()> on_timeout);
  ~ReceivedCoflow() override;

  // For a coflow of which the log has flows.
  void RequestList(const CoflowSpec& spec);
  void HandleElection();
  // See HostState::stall_count.
  void ReportStalls(uint32_t stall_count);
  void HandleList(const FlowListFrame& frame);
  void HandleOffer(HostId peer, const OfferFrame& frame);
  // Call when a pending release has been made or withdrawn.
  void RetryOffers();
  void HandleData(HostId peer, const DataFrame& frame);
  void HandleWithdraw(HostId peer, FlowId flow_id);
  void ConfirmCopy(HostId peer, const Attempt& attempt);
  // `peer` has lost a copy, so its confirmations no longer count.
  void RevokeCopies(HostId peer);
  void RevokeCopy(HostId peer, FlowId flow_id);
  void Refuse(const Error& cause);
  void HandleProposal(Proposal proposal);
  // Call after any change of the view or the holding.
  void HandleChange();
  void ScheduleTimeout() { timer_.SetIfEarlier(services_.now); }
  void HandleTimeout();

  [[nodiscard]] ReceiveState GetState() const { return state_; }
  [[nodiscard]] bool IsExpired() const { return services_.now >= expiry_; }
  void Describe(CoflowListing& listing) const;

 private:
  class Sink final : public FlowSink {
   public:
    Sink(ReceivedCoflow& coflow, const Attempt& attempt);

    BootId sender_boot_id = 0;

   private:
    void HandleVerified(PayloadRef payload) override;
    void HandleCorruption() override;
    void HandleProgress(uint64_t durable_size) override;

    ReceivedCoflow& coflow_;
  };
  struct Flow {
    FlowId id = 0;
    HostId sender = kUnknownHost;  // As listed, until an Offer arrives.
    InboundFlowState state = InboundFlowState::kExpected;
    bool needs_ack = false;  // The sender repeats its Offer unless a frame comes soon.
    bool is_copied = false;  // The sender has confirmed its copy.
    uint64_t checksum = 0;
    std::unique_ptr<Sink> sink;
  };

  [[nodiscard]] bool AwaitsElection() const;
  [[nodiscard]] bool IsStoring() const {
    return state_ < ReceiveState::kClosing && holding_ && holding_->state == HoldingState::kOpen;
  }
  // Whether flows are lost that new attempts may replace. No report depends on an open manifest,
  // but while the lead is silent, a Read can.
  [[nodiscard]] bool HasReplaceableFlows() const {
    return state_ == ReceiveState::kReceiving && IsStoring() &&
           holding_->manifest->CountFlows(FlowState::kLost) > 0 &&
           view_->GetState() < ViewState::kLeadSilent;
  }
  Flow* FindFlow(FlowId flow_id);
  [[nodiscard]] StorageRefund GetPendingRefund() const;
  [[nodiscard]] std::optional<Error> GetRefusal(const FlowListFrame& frame,
                                                StorageRefund refund) const;
  void SetSpec(const CoflowSpec& spec);
  // Flows were moved to this host, so it no longer reports its manifest as complete.
  void AwaitLongerList();
  void SetListedCount(uint32_t flow_count);
  void AddListedFlow(const ListedFlow& listed);
  void UpdateDemand();
  void SetTimeout(Time& timeout, Time time);

  // Attempts; see received_attempts.cc.
  void HoldOffer(HostId peer, const OfferFrame& frame);
  void TakeWaitingOffers();
  void AcceptOffer(HostId peer, const OfferFrame& frame);
  void HandleUnlistedOffer(HostId peer, const OfferFrame& frame);
  void RejectUnlistedOffers();
  // Returns true if `peer` is now the flow's sender.
  bool ChooseSender(Flow& flow, HostId peer, const OfferFrame& frame);
  void StartAttempt(Flow& flow, const OfferFrame& frame);
  void AbandonAttempt(Flow& flow);
  void ExpectFlow(Flow& flow);
  [[nodiscard]] bool HasSender(const Flow& flow) const;
  void StoreFlow(Flow& flow, const Attempt& attempt, Bytes bytes, PayloadRef payload);
  // A pseudo-random sender of this coflow in another rack, or kUnknownHost if it finds none.
  [[nodiscard]] HostId ChooseOtherSender(FlowId flow_id) const;
  // Replaces a slice of the holders that CopyPlacement no longer allows.
  void CheckPlacement();
  // Whether each stored flow has a confirmed second copy that CopyPlacement allows.
  [[nodiscard]] bool HasSecondCopies() const;
  // The condition under which the lead may count a committed manifest.
  [[nodiscard]] bool CanReport() const {
    return holding_->manifest->CountAbsentFlows() == 0 && HasSecondCopies();
  }
  // Seals the manifest, and makes or revokes the report, as the state of the flows requires.
  void UpdateReport();
  void SealIfComplete();
  // Returns a callback that enters `state`, unless the list has grown or the coflow has ended.
  std::function<void()> MakeSyncCallback(ReceiveState state);
  void AdvanceSync();

  // Frames to senders; see received_notices.cc.
  void SendReceipt(HostId peer, FlowId flow_id, uint64_t checksum, AttemptResult result,
                   Duration delay = kPacedDelay);
  void SendFinalReceipt(HostId peer, const Attempt& attempt);
  void AcknowledgeOffer(Flow& flow, bool is_urgent);
  void SendAcks();
  [[nodiscard]] bool ExpectsFewOffers() const;
  [[nodiscard]] Time GetOfferRequestTime() const;
  void RequestOverdueOffers();
  // From the flow's sender and its standbys.
  void RequestOffers(const Flow& flow);
  void RequestLostFlows();
  void RelayStatus(HostId sender);
  void RelayDemotion();
  void CloseSlice();
  void ReportLateFlows();

  const ReceiverLayers& layers_;
  ReceiveLimits& limits_;
  NodeServices& services_;
  ReceiveState state_ = ReceiveState::kAnonymous;
  ViewRef view_;
  HoldingRef holding_;  // From the first part of the list on.

  std::vector<Flow> flows_;                          // In the order of the list.
  absl::flat_hash_map<FlowId, uint32_t> positions_;  // Of the flows whose ids are not consecutive.
  uint32_t listed_count_ = 0;
  uint32_t expected_count_ = 0;  // In state kExpected.
  bool is_sent_by_lead_ = false;
  bool may_have_responded_ = false;        // To an Offer, with a Receipt or a Grant.
  bool is_list_request_deferred_ = false;  // Until HandleElection.
  WaitingOffers waiting_offers_;
  std::shared_ptr<ReceivedCoflow*> sync_token_;  // Only the latest sync callback refers to it.

  // The positions of the passes that take several slices.
  std::optional<WaitingOffers::Key> offer_cursor_;
  std::optional<size_t> flow_cursor_;
  std::optional<size_t> placement_cursor_;
  uint64_t placement_version_ = layers_.placement.GetVersion();  // At the start of that pass.
  absl::flat_hash_set<HostId> informed_senders_;
  // Senders whose flow another took over. They may still have grants, and so need the status.
  absl::btree_set<HostId> replaced_senders_;
  std::vector<uint32_t> unacknowledged_flows_;
  std::vector<FlowId> missing_flows_;
  FlowStage late_stage_ = FlowStage::kSyncing;  // The least advanced flow that CloseSlice has seen.

  Time offer_time_;  // Of the last new flow.
  // Offers of unlisted flows wait until the lead has answered a query from this time on.
  Time list_check_time_ = kNever;
  int offer_request_count_ = 0;
  size_t offer_request_index_ = 0;    // The next request starts at this flow.
  bool has_recovered_offer_ = false;  // A repeated Offer has brought a new flow since the last one.
  Time last_offer_request_time_ = Time::min();
  // The timer fires at the earliest of these.
  Time ack_time_ = kNever;
  Time offer_request_time_ = kNever;
  Time lost_flow_request_time_ = kNever;
  Time relay_time_ = kNever;
  Time expiry_;
  std::optional<Time> demotion_time_;
  Timer timer_;
};

}  // namespace coflow
