// Keeps two copies of every flow that this host has stored: its own, and one at the flow's holder.
//
// The holder is normally the flow's sender, which confirms its copy before the manifest is sealed.
// If it does not, or if the sender is this host or in its rack, the flow is offered to a host that
// takes it.
//
// When a holder restarts or reports a damaged copy, or this host restarts, each flow that they
// share is offered to the holder, which takes it if it lacks it, or is requested from the holder if
// this host lacks it. A slow routine sweep does the same without an event. A holder is replaced if
// it is silent for GetRepairDelay, refuses its copy, drains or is in this host's rack. The flow is
// then offered to one candidate after another, and a sealed manifest names the successor only once
// that has the copy.
//
// A host that cannot catch up does not know its manifests. It then keeps second copies of all the
// flows in its log, and records nothing; a CopySearch finds those copies.
#pragma once

#include "core/retention/copy_placement.h"
#include "core/retention/copy_search.h"
#include "core/retention/copy_sender.h"
#include "core/retention/copy_store.h"
#include "core/retention/inventory.h"

namespace coflow {

class Repairer {
 public:
  Repairer(NodeServices& services, Transmitter& transmitter, Peers& peers, FactLog& facts,
           const CopyPlacement& placement, const PeerMonitor& holder_monitor, Inventory& inventory,
           CopySender& copy_sender, CopySearch& search);

  // Call once the inventory is recovered.
  void Start();
  // `holder` may have lost its copies. For this host itself: the flows without a holder may get
  // one.
  void CheckHolder(HostId holder);
  void ReplaceHolder(HostId holder);
  void HandleMembership();
  // Acknowledges the request of `source` once the flow has two copies without that host's.
  void HandOverCopy(HostId source, const CopyHandoverFrame& frame);
  // The same, unless `source` is the holder. It gets no response while the flow needs a repair.
  void HandleSurplusQuery(HostId source, const CopyHandoverFrame& frame);
  // Call at each heartbeat of `holder`. Tells it if this host has stopped counting one of its
  // copies.
  void SendSurplusNotice(HostId holder);
  void HandleSurplusAck(HostId holder, const SurplusNoticeFrame& frame);

  // The flow of a running coflow has no confirmed second copy. Its holder is asked for one after
  // `delay`, with the coflow's deadline, unless it has confirmed one by then. A holder in this
  // host's rack is replaced at once, by `other_sender` if that is in another one.
  void RequireCopy(Holding& holding, const ManifestFlow& flow, Duration delay,
                   HostId other_sender = kUnknownHost);
  // Fetches a missing flow from its holder, or searches for it if that is lost.
  void RecoverFlow(Holding& holding, const ManifestFlow& flow);
  // Removes a lost flow from an open manifest, so that it can be received again.
  void RemoveLostFlow(Holding& holding, FlowId flow_id);
  // `peer` has synced a copy of the attempt.
  void ConfirmCopy(HostId peer, CoflowKey key, const Attempt& attempt);
  // Marks a flow whose bytes are not intact as missing, and requests it from its holder. Undoes
  // that if they are intact after all.
  void HandleVerdict(CoflowKey key, FlowId flow_id, Integrity integrity);
  // A missing flow is stored again.
  void HandleRecovery(CoflowKey key, FlowId flow_id);
  // Whether a flow of a holding without an outcome lacks a confirmed second copy.
  [[nodiscard]] bool HasUncopiedFlows(CoflowKey key) const;
  // Whether the second copy of a stored flow is absent or in doubt, also after the outcome.
  [[nodiscard]] bool IsRepairPending(const Holding& holding, const ManifestFlow& flow) const;
  // Returns true once the quota of every other host has refused the first copy of the flow. For a
  // local flow, hosts that are silent or cannot store it are awaited only for GetSilenceLimit, and
  // not until the deadline.
  bool RecordRefusal(HostId peer, const CopyResultFrame& frame);
  // Of a copy that this host sent or requested as the flow's receiver.
  void HandleResult(HostId peer, const CopyResultFrame& frame);
  // Call after any change of the holding.
  void HandleChange(const Holding& holding);

  // The flows that are not known to have two copies. A flow can be counted twice.
  [[nodiscard]] size_t CountUnrepairedFlows() const;
  // The unreleased flows that have a holder: all of them, or only those with one in this rack.
  [[nodiscard]] size_t CountHeldFlows(bool is_own_rack_only) const;

 private:
  using Id = std::pair<CoflowKey, FlowId>;
  struct QueuedFlow {
    Id id;
    uint32_t refusal_count = 0;
    bool is_new_holder = false;
  };
  // First copies and repairs have separate queues and limits, so neither can starve the other.
  using QueueId = std::pair<HostId, bool>;  // The holder, and whether it is for first copies.
  struct HolderQueue {
    std::deque<QueuedFlow> flows;
    size_t task_count = 0;
  };
  struct UncopiedFlow {
    bool is_local = false;  // No other host has had a copy.
    // Set, possibly to kUnknownHost, if the sender is in this host's rack; see RequireCopy.
    std::optional<HostId> other_sender;
    absl::btree_map<HostId, bool> is_over_quota;  // By the last refusal of each host.
    Time refusal_time;                            // Of the last one.
    Time wait_expiry = kNever;                    // See RecordRefusal.
  };
  struct Handover {
    HostId source = kUnknownHost;
    CopyHandoverFrame request;
    HostId successor = kUnknownHost;  // The host that is offered the flow.
  };
  // An offer to the holder, or a request from it.
  struct Task {
    Task(Repairer& repairer, Id id)
        : retry(repairer.peers_, [&repairer, id] { repairer.HandleTimeout(id); }) {}

    HostId holder = kUnknownHost;
    bool is_first_copy = false;
    uint32_t refusal_count = 0;
    bool is_routine = false;           // Nothing suggests that the holder lacks its copy.
    bool may_add_copy = false;         // `holder` is a candidate, and has not refused.
    std::optional<Handover> handover;  // `holder` is then not yet in the manifest.
    Retry retry;  // Repeats a request, or delays the next offer after a refusal.
  };
  // One pass over the manifests, for the holders that had an event before it began.
  struct Sweep {
    absl::btree_map<HostId, bool> is_holder_lost;
    CoflowKey key = 0;
    size_t flow_index = 0;
  };

  [[nodiscard]] std::pair<Holding*, const ManifestFlow*> FindFlow(Id id) const;
  void AdvanceWork();
  void RequestOverdueCopies();
  void SweepSlice();
  void ScheduleRoutineSweep();
  void AdvanceRoutineSweep();
  // Starts a sweep of all holders.
  void CheckAllHolders();
  void FinishTask(CoflowKey key, FlowId flow_id);
  void MarkLost(Holding& holding, const ManifestFlow& flow);
  [[nodiscard]] bool IsUnreachable(HostId host) const;
  // Returns nothing if no other host has a store, and `previous_host` only if there is no other.
  [[nodiscard]] std::optional<HostId> ChooseHolder(Id id, HostId previous_host,
                                                   uint32_t refusal_count,
                                                   bool allows_own_rack = false) const;
  // A holder for a flow of a running coflow that adds no host to those that could delay it.
  [[nodiscard]] std::optional<HostId> ChooseFirstHolder(const Holding& holding,
                                                        const ManifestFlow& flow) const;
  // Starts or continues the flow's search for a holder.
  void AssignHolder(Holding& holding, const ManifestFlow& flow, uint32_t refusal_count);
  void RecordHolder(Holding& holding, const ManifestFlow& flow, HostId holder);
  [[nodiscard]] std::optional<HostId> FindCandidate(Id id) const;
  [[nodiscard]] bool HasPendingWork(Id id) const;
  // An uncopied flow of a sealed manifest may be acknowledged, so its copy is a repair.
  [[nodiscard]] bool NeedsFirstCopy(Id id) const;
  void EnqueueFlow(HostId holder, QueuedFlow flow);
  // Replaces the flow's task, if it has one.
  Task& CreateTask(Id id, HostId holder, uint32_t refusal_count);
  void StartTask(HostId holder, QueuedFlow queued);
  void OfferHandover(Holding& holding, const ManifestFlow& flow, Handover handover, HostId holder,
                     uint32_t refusal_count);
  void AcknowledgeHandover(Handover handover);
  void ConfirmSurplusCopies();
  // `holder` may have a copy that no manifest names, so its next heartbeat gets a notice.
  void NoteSurplus(HostId holder);
  void SendHandoverAck(const Handover& handover);
  void HandleTimeout(Id id);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  FactLog& facts_;
  const CopyPlacement& placement_;
  const PeerMonitor& holder_monitor_;
  Inventory& inventory_;
  CopySender& copy_sender_;
  CopySearch& search_;
  bool is_started_ = false;
  bool can_sweep_ = false;  // From Start on, or once that is overdue.
  Sweep routine_sweep_;
  Sweep sweep_;
  Sweep next_sweep_;
  std::map<QueueId, HolderQueue> queues_;
  absl::btree_set<QueueId> ready_queues_;  // They may be able to start a task.
  std::map<Id, Task> tasks_;
  // The position of each search for a holder: the host of the flow's task or queue entry.
  absl::btree_map<Id, HostId> candidates_;
  absl::btree_map<Id, UncopiedFlow> uncopied_flows_;   // See HasUncopiedFlows.
  std::deque<std::pair<Time, Id>> awaited_copies_;     // Until their holders are asked.
  absl::btree_map<HostId, uint64_t> surplus_notices_;  // The notice_count, until it is echoed.
  uint64_t surplus_notice_count_ = 0;
  absl::btree_map<HostId, Time> check_times_;  // Of the last CheckHolder.
  std::vector<Handover> surplus_queries_;      // Until ConfirmSurplusCopies.
  Timer surplus_timer_{services_.timers, [this] { ConfirmSurplusCopies(); }};
  Timer timer_;
  Timer awaited_copy_timer_;
  Timer start_timer_;
  Timer routine_timer_;
};

}  // namespace coflow
