// The life of incoming coflows: offers, the flow list, the outcome, reads and the release.
// receiver.cc handles frames from senders and the lead; receiver_notices.cc sends receipts,
// demotions and solicitations; receiver_clients.cc has reads, releases and recovery from the log.
#pragma once

#include <absl/container/btree_map.h>

#include "core/port/ports.h"
#include "core/retention/flow_writer.h"
#include "core/retention/tombstones.h"
#include "core/status/demotion_relay.h"

namespace coflow {

class Receiver {
 public:
  // `on_coflow` runs when a coflow's spec first becomes known.
  Receiver(Context& context, Ports& ports, Follower& follower,
           std::function<void(const CoflowSpec&)> on_coflow);

  void HandleOffer(HostId peer, const OfferFrame& frame);
  void HandleData(HostId peer, const DataFrame& frame);
  void HandleWithdraw(HostId peer, const WithdrawFrame& frame);
  void HandleDemoteAcknowledgement(HostId peer, CoflowKey key) {
    demotions_.Acknowledge(key, peer);
  }
  void HandleExpect(HostId peer, const ExpectFrame& frame);
  void HandleReleaseProof(HostId peer, const ReleaseCheckFrame& frame);
  void HandleRestart(HostId peer);
  void ApplyView(CoflowKey key);
  void Poll();
  void HandleProposals();
  [[nodiscard]] bool HasAnswers() const { return !answerable_keys_.empty(); }

  void HandleRead(RequestHandle handle, ReadRequest request);
  void HandleRelease(RequestHandle handle, ReleaseRequest request);
  void HandleDisconnect(ClientId client);

  void Restore(CoflowKey key, const InboundRecord& record);
  void Restore(CoflowKey key, const FlowRecord& record, PayloadRef payload);
  void Restore(CoflowKey key, const FlowBatchRecord& record, const PayloadRef& payload);
  void Restore(CoflowKey key, const ReleaseRecord& record);
  void Restore(CoflowKey key, const RemovalRecord& record) {
    restored_[key].flows.erase(record.flow_id);
  }
  void Restore(CoflowKey key, const TombstoneRecord& record, const PayloadRef& payload) {
    tombstones_.Restore(key, record, payload);
  }
  void FinishRestore();

  // The second copy of a refused attempt could be pulled back in place of the accepted one, so an
  // attempt within this host is decided before it is copied. It is refused if HasOtherAttempt;
  // otherwise RemoveOtherAttempt removes an abandoned one, and `callback` returns true for the
  // Offers of later ones.
  [[nodiscard]] bool HasOtherAttempt(CoflowKey key, const SendRequest& request);
  void RemoveOtherAttempt(CoflowKey key, const SendRequest& request);
  void SetLocalRivalCallback(std::function<bool(const OfferFrame&)> callback) {
    has_local_rival_ = std::move(callback);
  }
  // The cause, if this host cannot take another coflow.
  [[nodiscard]] std::optional<Error> GetRefusal() const;
  void Describe(const std::function<CoflowReport*(const CoflowSpec&)>& get_report) const;
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }

 private:
  friend struct InboundFlow;
  friend struct InboundCoflow;
  struct RestoredCoflow {
    std::optional<InboundRecord> record;
    absl::btree_map<FlowId, std::pair<FlowRecord, PayloadRef>> flows;
    std::vector<FlowId> released_ids;
  };

  InboundCoflow* FindCoflow(CoflowKey key);
  // Null if the table is full.
  InboundCoflow* FindOrCreateCoflow(CoflowKey key);
  static InboundFlow* FindFlow(InboundCoflow* coflow, FlowId flow_id);
  void SetSpec(InboundCoflow& coflow, const CoflowSpec& spec);
  void RequestList(InboundCoflow& coflow, Duration delay = {});
  // How long a Receipt may wait for a datagram to share.
  [[nodiscard]] Duration GetReceiptDelay(const InboundCoflow& coflow,
                                         bool is_acknowledgement) const;
  // How long an acknowledgement waits in its coflow, where a Grant or the outcome can replace it.
  [[nodiscard]] Duration GetAcknowledgementHold(const InboundCoflow& coflow) const;
  void UpdateDemand(InboundCoflow& coflow);
  void AcceptList(InboundCoflow& coflow);
  void Refuse(InboundCoflow& coflow, const Error& cause);
  InboundFlow& CreateFlow(InboundCoflow& coflow, FlowId flow_id, uint64_t size, uint64_t checksum);
  void RemoveFlow(InboundFlow& flow);
  // True if another attempt may replace `flow`.
  [[nodiscard]] bool IsAbandoned(const InboundFlow& flow) const;
  // Returns the flow if this attempt is the accepted one; otherwise answers the sender.
  InboundFlow* AcceptAttempt(InboundCoflow& coflow, HostId peer, const OfferFrame& frame);
  void SolicitOffers(InboundCoflow& coflow);
  void AcceptBytes(InboundFlow& flow, uint64_t offset, Bytes bytes);
  void HandleStored(InboundFlow& flow);
  void HandleReset(InboundFlow& flow);
  void CheckCompletion(InboundCoflow& coflow);
  void ApplyOutcome(InboundCoflow& coflow);
  void RemoveFreshFlows(InboundCoflow& coflow);
  void ApplyFailure(InboundCoflow& coflow);
  void DemoteSilentSenders(InboundCoflow& coflow);
  void RelayDemotion(InboundCoflow& coflow);
  // Repeats the demotion until `sender` acknowledges it.
  void SendDemotion(InboundCoflow& coflow, HostId sender);

  void PostReceipt(InboundCoflow& coflow, HostId sender, FlowId flow_id, uint64_t checksum,
                   FlowVerdict verdict, bool is_released = false, Duration delay = {});
  void PostReceipt(InboundFlow& flow, bool is_released = false, Duration delay = {});
  void QueueReceipt(InboundFlow& flow, Duration delay);
  void QueueAllReceipts(InboundCoflow& coflow, Duration delay);
  void FlushReceipts(InboundCoflow& coflow);

  void AddWaiter(const CoflowSpec& spec, InboundCoflow::Waiter waiter);
  void CheckRecovery(InboundCoflow& coflow);
  void RemoveUnlistedFlows(InboundCoflow& coflow);
  void AnswerWaiters(InboundCoflow& coflow);
  [[nodiscard]] NodeReply ReadFlows(InboundCoflow& coflow,
                                    const std::vector<FlowId>& flow_ids) const;
  // Returns true if every flow is now released.
  bool ReleaseFlows(InboundCoflow& coflow, const std::vector<FlowId>& flow_ids);
  void ConfirmRelease(const InboundCoflow::Waiter& waiter);
  void SendReleaseChecks(InboundCoflow& coflow);
  void UpdateExpiry(InboundCoflow& coflow);
  void FreeCoflow(InboundCoflow& coflow);

  Context& context_;
  Transmitter& transmitter_;
  Peers& peers_;
  Follower& follower_;
  std::function<void(const CoflowSpec&)> on_coflow_;
  std::function<bool(const OfferFrame&)> has_local_rival_ = [](const OfferFrame&) { return false; };
  Ports& ports_;
  ReceiveBuffers buffers_;  // Reassembly buffers and open batches.
  std::vector<Proposal> proposals_;
  FlowWriter writer_;
  Tombstones tombstones_;
  DemotionRelay demotions_;
  size_t flow_count_ = 0;
  std::unordered_map<CoflowKey, InboundCoflow> coflows_;
  std::vector<CoflowKey> answerable_keys_;
  absl::btree_map<CoflowKey, RestoredCoflow> restored_;
};

}  // namespace coflow
