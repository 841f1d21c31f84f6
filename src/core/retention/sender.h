// The flows that this host's jobs send, from Send until their result. Meanwhile each is copied
// to the copy store, as its second copy.
//
// A receiver sends each Receipt once, so the sender repeats its Offer when one is overdue.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/retention/copy_placement.h"
#include "core/retention/copy_writer.h"
#include "core/retention/sent_coflow.h"
#include "core/status/lead.h"
#include "core/user_counts.h"

namespace coflow {

class Sender {
 public:
  // Returns the bytes that this host has stored as the receiver of an attempt, or null.
  using PayloadFinder = std::function<PayloadRef(CoflowKey, const Attempt&)>;

  Sender(Ports& ports, LogWriter& log, const FactLog& facts, const Timing& timing,
         Follower& follower, Lead& lead, const CopyPlacement& placement, CopyStore& copies,
         PayloadFinder find_received_payload)
      : services_(ports.GetServices()),
        ports_(ports),
        log_(log),
        facts_(facts),
        timing_(timing),
        follower_(follower),
        lead_(lead),
        placement_(placement),
        copies_(copies),
        find_received_payload_(std::move(find_received_payload)),
        copy_writer_(services_, log, copies, std::bind_front(&Sender::HandleCopyEnd, this)),
        receiver_monitor_(services_, ports.GetPeers(), GetSilenceLimit(services_),
                          [this](HostId receiver) { HandleSilentReceiver(receiver); }) {}

  Result<> HandleSend(RequestHandle handle, CoflowKey key, const SendRequest& request);
  // Returns false if this host does not send the flow.
  bool HandleGrant(HostId peer, const GrantFrame& frame);
  void HandleReceipt(HostId peer, const ReceiptFrame& frame);
  void MergeOutcome(CoflowKey key, const Outcome& outcome);
  // See StatusFrame::listed_flow_sum.
  void HandleListedFlows(CoflowKey key, uint64_t flow_sum);
  void HandleViewChange(const CoflowView& view);
  void HandleIncarnation(HostId peer);
  void HandleMembership();
  // Call after each Poll of the egress port.
  void HandlePortEvents();

  // Call before each Poll of the ports.
  void WriteCopies() { copy_writer_.Poll(); }
  // The receiver has the whole flow. Returns false unless a Send is going to produce its copy.
  bool FinishCopy(const CopyId& id);
  // See SentCoflow::HandleCopyRequest.
  bool HandleCopyRequest(const CopyId& id);
  // This host's receiver has stored a flow that this host sends.
  void HandleLocalFlowStored(CoflowKey key, const Attempt& attempt);
  // Fails the Sends of that attempt, if this host has any.
  void FailFlow(const CopyId& id, const Error& cause);

  // The miss of a coflow whose Sends have ended, or an empty outcome.
  [[nodiscard]] Outcome FindRecentMiss(CoflowKey key) const;
  [[nodiscard]] bool HasCoflow(CoflowKey key) const { return coflows_.contains(key); }
  void Describe(CoflowListing& listing) const;
  [[nodiscard]] size_t GetSendingCount() const { return coflows_.size(); }
  // Includes the coflows of which only copies remain.
  [[nodiscard]] size_t CountCoflows() const;

 private:
  friend class SentCoflow;
  friend struct SentFlow;

  // Calls `action` if the coflow exists, and then frees it if it has no flows left.
  template <typename Action>
  void UpdateCoflow(CoflowKey key, Action action);
  void HandleTimeout(CoflowKey key);
  // The second copy of a flow within this host or rack is on a host to which the receiver sends it.
  [[nodiscard]] bool IsCopiedHere(const SendRequest& request) const {
    return !request.spec.recomputable && request.receiver != services_.options.host &&
           !placement_.IsMisplaced(request.receiver);
  }
  Result<> CheckCopyRoom(const CopyId& id, const CoflowSpec& spec, uint64_t size);
  SentFlow* FindFlow(const CopyId& id);
  void HandleCopyEnd(const CopyId& id, bool is_source_changed);
  void RememberOutcome(CoflowKey key, const Outcome& outcome);
  void HandleSilentReceiver(HostId receiver);
  void AddSourceBytes(uint32_t uid, uint64_t size);
  void RemoveSourceBytes(uint32_t uid, uint64_t size);
  [[nodiscard]] bool IsShortOfMemory() const;
  // Visits the flows in turn, for as long as memory is short.
  void SpillSlice();

  NodeServices& services_;
  Ports& ports_;
  const LogWriter& log_;
  const FactLog& facts_;
  const Timing& timing_;
  Follower& follower_;
  Lead& lead_;
  const CopyPlacement& placement_;
  CopyStore& copies_;
  PayloadFinder find_received_payload_;
  CopyWriter copy_writer_;
  // For the receivers of flows that can wait for long. Only a heartbeat reveals that such a
  // receiver has restarted or is lost.
  PeerMonitor receiver_monitor_;
  OutboundEvents events_;
  UserCounts coflow_counts_{"coflows with unfinished sends"};
  UserCounts flow_counts_{"unfinished sends"};
  UserCounts source_byte_counts_{"bytes of sources in memory"};
  std::map<CoflowKey, SentCoflow> coflows_;
  CoflowKey spill_key_ = 0;
  Timer spill_timer_{services_.timers, [this] { SpillSlice(); }};
  // Of recent coflows with the demoted priority, so that a later Send does not raise it again. The
  // first table replaces the second when it is full.
  std::array<absl::flat_hash_map<CoflowKey, Outcome>, 2> recent_outcomes_;
  // The latest calls of HandleListedFlows, indexed by the low bits of the key. They can precede the
  // Sends.
  std::array<std::pair<CoflowKey, uint64_t>, 256> listed_flow_sums_{};
};

}  // namespace coflow
