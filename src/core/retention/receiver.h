// The table of the running coflows that this host receives; see received_coflow.h. Once a coflow
// has its outcome, it leaves the table, and its holding answers late senders.
#pragma once

#include "core/retention/received_coflow.h"

namespace coflow {

class Receiver {
 public:
  explicit Receiver(const ReceiverLayers& layers)
      : services_(layers.ports.GetServices()),
        layers_(layers),
        limits_(services_.options, layers.inventory) {}

  void HandleList(HostId peer, const FlowListFrame& frame);
  void HandleStatus(HostId peer, const StatusFrame& frame);
  void HandleOffer(HostId peer, const OfferFrame& frame);
  // Returns false if the key is not that of a running coflow.
  bool HandleData(HostId peer, const DataFrame& frame);
  void HandleWithdraw(HostId peer, const WithdrawFrame& frame);
  void ConfirmCopy(HostId peer, CoflowKey key, const Attempt& attempt);
  void RefuseCoflow(CoflowKey key, const Error& cause);
  void RevokeCopies(HostId peer);
  void RevokeCopy(HostId peer, CoflowKey key, FlowId flow_id);
  // Call after any change of the coflow's view or holding.
  void HandleChange(CoflowKey key);
  // Call once the inventory is recovered.
  void HandleRecovery();
  void HandleElection();
  // Tells the leads if this host has been without a quorum for outcome_timeout, or has one again.
  void CheckQuorum();
  // Has the running coflows check their holders, if CopyPlacement has become stricter.
  void CheckPlacement();
  void HandleMembership();
  // Call after each Poll of the ingress port.
  void HandlePortEvents();

  // Retries the Offers that wait for a pending release, if one has been made or withdrawn.
  void RetryOffers();
  ReceiveLimits& GetLimits() { return limits_; }
  [[nodiscard]] bool HasCoflow(CoflowKey key) const { return coflows_.contains(key); }
  void Describe(CoflowListing& listing) const;
  [[nodiscard]] size_t GetCoflowCount() const { return coflows_.size(); }

 private:
  ReceivedCoflow* FindCoflow(CoflowKey key);
  // Returns false if the table or the owner's share of it is full, and then tells the lead if
  // `spec` names it.
  bool CreateCoflow(CoflowKey key, const CoflowSpec* spec);
  // Calls `action` if the coflow exists, and then frees it if it has expired.
  template <typename Action>
  void UpdateCoflow(CoflowKey key, Action action);
  void HandleTimeout(CoflowKey key);
  // The holding, if it takes no more flows.
  [[nodiscard]] const Holding* FindClosedHolding(CoflowKey key) const;
  void RefuseReleasedCoflow(const Holding& holding);
  void UpdateReleasedView(CoflowKey key);
  // Resumes a holding that was closed because its lead was removed, once that is undone.
  void UpdateLeadRemoval(CoflowKey key);
  void FollowListedLead(Holding& holding);
  void ResumeHolding(CoflowKey key);

  NodeServices& services_;
  const ReceiverLayers layers_;
  ReceiveLimits limits_;
  std::vector<Proposal> proposals_;
  uint32_t stall_count_ = 0;  // See HostState.
  uint64_t placement_version_ = 0;
  absl::btree_set<CoflowKey> removed_lead_keys_;  // See UpdateLeadRemoval.
  std::map<CoflowKey, ViewRef> closed_views_;     // The same.
  std::map<CoflowKey, ViewRef> released_views_;   // See UpdateReleasedView.
  std::map<CoflowKey, ReceivedCoflow> coflows_;
};

}  // namespace coflow
