// The table of the running coflows that this host receives; see received_coflow.h. Once a coflow
// has its outcome, it leaves the table, and its holding answers late senders.
#pragma once

#include "core/retention/receipt_sender.h"
#include "core/retention/received_coflow.h"
#include "core/retention/repairer.h"
#include "core/retention/scrubber.h"
#include "core/status/status_announcer.h"

namespace coflow {

class Receiver {
 public:
  Receiver(Ports& ports, LogWriter& log, FactLog& facts, const Timing& timing,
           StatusAnnouncer& announcer, Follower& follower, SinkPool& sinks, Inventory& inventory,
           ReceiptSender& receipts, Repairer& repairer, Scrubber& scrubber);

  void HandleList(HostId peer, const FlowListFrame& frame);
  void HandleOffer(HostId peer, const OfferFrame& frame);
  // Returns false if the key is not that of a running coflow.
  bool HandleData(HostId peer, const DataFrame& frame);
  void HandleWithdraw(HostId peer, const WithdrawFrame& frame);
  void ConfirmCopy(HostId peer, CoflowKey key, const Attempt& attempt);
  void RevokeCopies(HostId peer);
  // Call after any change of the coflow's view or holding.
  void HandleChange(CoflowKey key);
  // Call once the inventory is recovered.
  void HandleRecovery();
  // Call after each Poll of the ingress port.
  void HandlePortEvents();

  void SetDraining(bool is_draining) { is_draining_ = is_draining; }
  [[nodiscard]] bool IsDraining() const { return is_draining_; }
  // The cause, if this host cannot take a new coflow of which it receives `flow_count` flows.
  [[nodiscard]] std::optional<Error> GetRefusal(const CoflowSpec& spec, size_t flow_count) const;

  [[nodiscard]] bool HasCoflow(CoflowKey key) const { return coflows_.contains(key); }
  void Describe(CoflowListing& listing) const;
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }

 private:
  friend class ReceivedCoflow;

  struct Usage {
    size_t coflow_count = 0;
    size_t flow_count = 0;
  };

  ReceivedCoflow* FindCoflow(CoflowKey key);
  // Returns false if the table is full, and then tells the lead if `spec` names it.
  bool CreateCoflow(CoflowKey key, const CoflowSpec* spec);
  // Calls `action` if the coflow exists, and then frees it if it has expired.
  template <typename Action>
  void UpdateCoflow(CoflowKey key, Action action);
  void HandleTimeout(CoflowKey key);
  // The holding, if it takes no more flows.
  [[nodiscard]] const Holding* FindClosedHolding(CoflowKey key) const;

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  Ports& ports_;
  LogWriter& log_;
  FactLog& facts_;
  const Timing& timing_;
  StatusAnnouncer& announcer_;
  Follower& follower_;
  SinkPool& sinks_;
  Inventory& inventory_;
  ReceiptSender& receipts_;
  Repairer& repairer_;
  Scrubber& scrubber_;
  bool is_draining_ = false;
  size_t flow_count_ = 0;
  absl::btree_map<uint32_t, Usage> usage_;  // By owner_uid.
  size_t waiting_offer_count_ = 0;
  uint64_t waiting_bytes_ = 0;
  std::vector<Proposal> proposals_;
  std::map<CoflowKey, ReceivedCoflow> coflows_;
};

}  // namespace coflow
