#include "harness/fault_timeline.h"

#include <algorithm>

namespace coflow {
namespace {

bool Overlaps(Interval first, Interval second) {
  return first.start <= second.end && second.start <= first.end;
}

void SortByStart(std::vector<FaultRecord>& faults) {
  std::ranges::sort(faults, {}, [](const FaultRecord& fault) { return fault.interval.start; });
}

}  // namespace

FaultTimeline::FaultTimeline(const Trace& trace, const std::vector<FaultRecord>& faults,
                             RepairLimits limits)
    : trace_(trace), limits_(limits), host_faults_(faults.empty() ? 0 : trace.host_count) {
  for (const FaultRecord& fault : faults) host_faults_[fault.host].push_back(fault);
}

std::vector<FaultRecord> FaultTimeline::FindFaults(CoflowIndex coflow, Interval window,
                                                   std::optional<HostId> other_host) const {
  std::vector<FaultRecord> faults;
  if (host_faults_.empty()) return faults;
  const auto add_faults = [&](HostId host) {
    for (const FaultRecord& fault : host_faults_[host]) {
      if (Overlaps(fault.interval, window)) faults.push_back(fault);
    }
  };
  VisitHosts(trace_, coflow, add_faults);
  if (other_host) add_faults(*other_host);
  SortByStart(faults);
  return faults;
}

bool FaultTimeline::HasLostBothCopies(HostId receiver, HostId holder, Interval window,
                                      Duration holding_end) const {
  if (host_faults_.empty() || holder == receiver) return false;
  for (const FaultRecord& disk_loss : host_faults_[receiver]) {
    if (!LosesDisk(disk_loss.kind) || !Overlaps(disk_loss.interval, window)) continue;
    const Interval exposure{disk_loss.interval.start, ComputeRepairDeadline(disk_loss, holder)};
    for (const FaultRecord& copy_loss : host_faults_[holder]) {
      if (LosesDisk(copy_loss.kind) && Overlaps(copy_loss.interval, {window.start, holding_end}) &&
          Overlaps(exposure,
                   {copy_loss.interval.start, ComputeRepairDeadline(copy_loss, receiver)})) {
        return true;
      }
    }
  }
  return false;
}

// The repair time does not pass during a further fault of a host that takes part in the repair.
Duration FaultTimeline::ComputeRepairDeadline(const FaultRecord& loss, HostId other_host) const {
  Duration start = loss.interval.end;
  // Only a third host can take the copy of one that is declared lost.
  if (trace_.host_count > 2) {
    start = std::min(start, loss.interval.start + limits_.host_loss_timeout);
  }
  std::vector<FaultRecord> faults = host_faults_[other_host];
  if (start == loss.interval.end) {
    faults.insert(faults.end(), host_faults_[loss.host].begin(), host_faults_[loss.host].end());
  }
  SortByStart(faults);
  Duration remaining_time = limits_.repair_time;
  for (const FaultRecord& fault : faults) {
    if (fault.interval.start > start + remaining_time) break;
    if (fault.kind == FaultKind::kClientRestart) continue;
    remaining_time -= std::max(fault.interval.start, start) - start;
    start = std::max(start, fault.interval.end);
  }
  return start + remaining_time;
}

}  // namespace coflow
