// The flows of one coflow that this host receives. To the ingress port they are one demand; the
// group sums their work, and chooses the flow for each of the demand's turns.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "core/port/ports.h"

namespace coflow {

class InboundTransfer;

// Where the received bytes of some groups wait for their consumer. The owner of the groups keeps it
// up to date. The buffers count in the node's MemoryBudget.
struct ReceiveBuffers {
  bool is_reserved_by_owner = false;  // It has counted the whole size of each flow in the budget.
  // The consumer takes a flow only when it is complete, so a started flow will need its whole size.
  bool keeps_whole_flows = false;
  bool is_paused = false;  // The consumer is behind, so nothing is granted.
  // The same, for the flows above kMaxLoggedFlowBytes only, which leave in several chunks.
  bool is_streaming_paused = false;
  bool takes_only_repairs = false;  // Groups without a guaranteed share get no grants.
  DrainMeter drain;                 // Has no effect unless the owner calls SetBacklog.
  // The flows that were started although the budget had no room for them.
  std::vector<const InboundTransfer*> over_quota_transfers;
};

// A flow is *unannounced* until its first datagram tells its size. After that it is either an
// InboundTransfer, or was received whole. The group must outlive its transfers. It can exist before
// the spec is known, and grants only while it is scheduled (see Demand::Schedule).
class InboundGroup : public IngressDemand {
 public:
  InboundGroup(Ports& ports, CoflowKey key, ReceiveBuffers& buffers,
               std::vector<Proposal>& proposals);

  // Sets the number of flows that are expected and not yet announced.
  void SetUnannouncedCount(uint32_t count);
  // Counts a flow that arrived whole with its announcement, and so needs no transfer.
  void AddWholeFlow(uint64_t size);

  [[nodiscard]] uint32_t GetAnnouncedCount() const { return announced_count_; }
  [[nodiscard]] uint32_t GetUnannouncedCount() const { return unannounced_count_; }
  // The announced flows that lack bytes.
  [[nodiscard]] uint32_t GetUnreceivedCount() const { return unreceived_count_; }
  [[nodiscard]] DemandSize MeasureSize() const final;

 protected:
  // The work of all unannounced flows. By default they are assumed to resemble the announced ones.
  [[nodiscard]] virtual PortWork EstimateUnannouncedWork() const;
  // Whether that estimate is good enough to admit the coflow on.
  [[nodiscard]] virtual bool IsEstimateReliable() const { return false; }
  // Whether a datagram is overdue. By default, any absent announcement is.
  [[nodiscard]] virtual bool HasSilentSenders() const {
    return unannounced_count_ > 0 || probed_count_ > 0;
  }
  // Whether the port plans the demand while all its missing flows are unannounced. Call
  // UpdateHasWork when that changes.
  [[nodiscard]] virtual bool PlansUnannouncedFlows() const {
    return announced_count_ > 0 && !IsBulk(GetSpec());
  }
  void UpdateHasWork();
  // Whether the next announced flow lacks room in the MemoryBudget.
  [[nodiscard]] bool IsWaitingForMemory() const;
  // While this is true, the port grants nothing to the demand.
  [[nodiscard]] virtual bool IsPaused() const { return false; }
  // An owner that grants unannounced flows with frames of its own overrides these two. While the
  // first returns true, the port calls the second in the demand's time slot, after its transfers.
  // That reserves port time with IngressPort::TryReserve, and returns false if it gets none.
  [[nodiscard]] virtual bool CanGrantUnannounced(ServiceClass /*service_class*/) const {
    return false;
  }
  virtual bool GrantUnannounced(ServiceClass /*service_class*/) { return false; }

 private:
  friend class InboundTransfer;
  // By flow order, and then by a number that makes the key unique.
  using TransferQueue = absl::btree_map<std::pair<int64_t, int64_t>, InboundTransfer*>;

  std::optional<int64_t> GetNextFlowOrder(ServiceClass service_class) final;
  bool GrantNext(ServiceClass service_class) final;
  [[nodiscard]] std::optional<HostId> GetSoleSender() const final;

  // The flow order of the next grant, and its transfer; null for the unannounced flows.
  std::optional<std::pair<int64_t, InboundTransfer*>> SelectNext(ServiceClass service_class);
  [[nodiscard]] const TransferQueue& SelectQueue() const;
  [[nodiscard]] bool HasMemoryFor(const InboundTransfer& transfer) const;
  [[nodiscard]] bool CanExceedQuota() const;
  [[nodiscard]] bool IsBlocked() const;
  [[nodiscard]] size_t GetBulkWorkingSetSize() const;
  // The most bytes that a flow with `remaining_work` may have outstanding.
  [[nodiscard]] uint64_t ComputeFlowLimit(PortWork remaining_work,
                                          ServiceClass service_class) const;
  // A sender has reported that granted bytes have been in its queue for `delay`.
  void RecordSenderDelay(Duration delay);
  // For how long a sender may hold granted bytes before it is probed, going by those reports.
  [[nodiscard]] Duration GetSenderTimeout() const;
  void AddAnnouncedFlow(uint64_t size);
  void RemoveAnnouncedFlow(uint64_t size);
  void AddReservation(InboundTransfer& transfer);
  void RemoveReservation(InboundTransfer& transfer);
  void ReleaseIdleReservations();

  Ports& ports_;
  ReceiveBuffers& buffers_;
  // The transfers that can take a grant: those that hold a buffer, and those that would need one.
  TransferQueue started_queue_;
  TransferQueue unstarted_queue_;
  uint32_t announced_count_ = 0;
  uint32_t unannounced_count_ = 0;
  uint32_t unreceived_count_ = 0;
  uint32_t probed_count_ = 0;
  uint32_t receiving_count_ = 0;  // The transfers in the state kReceiving.
  uint64_t reserved_bytes_ = 0;   // For the buffers of the flows that are being granted.
  absl::flat_hash_set<InboundTransfer*> reserved_transfers_;
  Timer reservation_timer_{ports_.GetServices().timers, [this] { ReleaseIdleReservations(); }};
  HostId last_sender_ = kUnknownHost;
  // When a transfer was last in the state kReceiving, or its sender reported queued bytes.
  Time activity_time_ = ports_.GetServices().now;
  Duration sender_timeout_{};
  Time sender_timeout_expiry_;
  PortWork announced_work_;
  PortWork remaining_work_;
  double squared_wire_bytes_ = 0;  // Summed over the announced flows.
};

}  // namespace coflow
