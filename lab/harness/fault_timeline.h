// The faults of a run, and what they exempt from the promises.
#pragma once

#include "harness/run_summary.h"

namespace coflow {

// Calls `visit` with each host that the trace gives a part in `coflow`, some more than once.
template <typename Visitor>
void VisitHosts(const Trace& trace, CoflowIndex coflow, Visitor visit) {
  const TraceCoflow& entry = trace.coflows[coflow];
  visit(entry.lead);
  for (const TraceFlow& flow : trace.GetFlows(coflow)) {
    if (flow.receiver != entry.lead) visit(flow.receiver);
    visit(flow.sender);
    for (uint32_t index = 0; entry.is_gather && index < trace.replica_count; ++index) {
      visit(trace.GetReplica(flow.sender, index));
    }
  }
}

// How long a stored flow may be left with one copy.
struct RepairLimits {
  // From the return of the host that lost its copy, while both holders are free of faults.
  Duration repair_time = std::chrono::seconds(2);
  // A host that is down for this long counts as lost, and the repair starts without it.
  Duration host_loss_timeout = std::chrono::seconds(30);
};

class FaultTimeline {
 public:
  // `trace` must outlive the timeline.
  FaultTimeline(const Trace& trace, const std::vector<FaultRecord>& faults, RepairLimits limits);

  // The faults of the coflow's hosts and of `other_host` that overlap `window`, sorted by start.
  // Some appear more than once.
  [[nodiscard]] std::vector<FaultRecord> FindFaults(CoflowIndex coflow, Interval window,
                                                    std::optional<HostId> other_host = {}) const;
  // Whether `receiver` lost its copy of a flow within `window`, `holder` lost its own by
  // `holding_end`, and the second did so before the first copy had to be rebuilt. Both copies are
  // synced, so only the loss of a disk counts.
  [[nodiscard]] bool HasLostBothCopies(HostId receiver, HostId holder, Interval window,
                                       Duration holding_end) const;

 private:
  [[nodiscard]] Duration ComputeRepairDeadline(const FaultRecord& loss, HostId other_host) const;

  const Trace& trace_;
  RepairLimits limits_;
  std::vector<std::vector<FaultRecord>> host_faults_;  // Empty for a run without faults.
};

}  // namespace coflow
