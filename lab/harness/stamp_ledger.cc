#include "harness/stamp_ledger.h"

#include <algorithm>

#include "harness/fault_timeline.h"

namespace coflow {
namespace {

// Shorter periods of normal stamps are not kept, which bounds the summary. It is also the
// resolution of the convergence time.
constexpr Duration kMinNormalInterval = std::chrono::milliseconds(2);
// A Send is late if it comes this long after the start of its coflow.
constexpr Duration kLateSendDelay = std::chrono::milliseconds(20);
// A host with more coflows than this forgets those whose deadline is kStampRetention in the past.
constexpr size_t kMinPrunedCoflowCount = 4096;
constexpr Duration kStampRetention = std::chrono::seconds(10);

}  // namespace

StampLedger::StampLedger(const Trace& trace, RunSummary& summary)
    : trace_(trace), summary_(summary), hosts_(trace.host_count) {}

void StampLedger::RecordSend(const Event& event) {
  if (event.time < trace_.coflows[event.coflow].start + kLateSendDelay) return;
  hosts_[event.host].late_send_times[event.coflow].push_back(event.time);
}

void StampLedger::RecordStamp(const Event& event) {
  HostStamps& host = hosts_[event.host];
  if (host.coflows.size() > std::max(kMinPrunedCoflowCount, 2 * host.pruned_size)) {
    PruneCoflows(event.host, event.time - kStampRetention);
  }
  SenderStamps& stamps = host.coflows[event.coflow];
  CoflowRecord& record = summary_.coflows[event.coflow];
  if (event.kind == EventKind::kDemotedStamp) {
    stamps.is_demoted = true;
    record.demoted_queues |= 1U << event.value;
    KeepEarliest(record.first_demoted_stamp, event.time);
    return;
  }
  record.normal_queues |= 1U << event.value;
  if (std::exchange(stamps.is_demoted, false)) {
    record.observations |= kSawPriorityRevert;
    summary_.violations.Add("P3/reversal", event, "the sender stamped normal after demoted");
  }
  // Only unfinished senders hear of a demotion. One that was idle until another Send starts anew.
  if (stamps.normal && HasSendSince(event, stamps.normal->end + kMinNormalInterval)) {
    ClosePeriod(event.coflow, event.host, stamps);
  }
  stamps.normal = {stamps.normal ? stamps.normal->start : event.time, event.time};
}

bool StampLedger::HasSendSince(const Event& event, Duration since) const {
  const auto& send_times = hosts_[event.host].late_send_times;
  const auto entry = send_times.find(event.coflow);
  if (entry == send_times.end()) return false;
  const auto time = std::ranges::lower_bound(entry->second, since);
  return time != entry->second.end() && *time <= event.time;
}

bool StampLedger::IsListed(CoflowIndex coflow, HostId host) const {
  bool is_listed = false;
  VisitHosts(trace_, coflow, [&](HostId listed_host) { is_listed |= listed_host == host; });
  return is_listed;
}

void StampLedger::ClosePeriod(CoflowIndex coflow, HostId host, SenderStamps& stamps) {
  std::optional<Interval> period = std::exchange(stamps.normal, std::nullopt);
  if (!period) return;
  const TraceCoflow& entry = trace_.coflows[coflow];
  // A gather's request carries the priority, so even a sender's first datagram must have it.
  if (entry.is_gather) period->start = entry.start;
  if (period->end - period->start < kMinNormalInterval) return;
  // IsListed visits every flow, so it is skipped for a period that is too short to be a violation.
  if (period->end - period->start <= kConvergenceLimit || IsListed(coflow, host)) {
    summary_.coflows[coflow].AddNormalInterval(*period);
  } else {
    summary_.unlisted_intervals.push_back({coflow, host, *period});
  }
}

void StampLedger::PruneCoflows(HostId host, Duration max_deadline) {
  auto& coflows = hosts_[host].coflows;
  absl::erase_if(coflows, [&](auto& entry) {
    if (trace_.coflows[entry.first].GetDeadline() > max_deadline) return false;
    ClosePeriod(entry.first, host, entry.second);
    return true;
  });
  hosts_[host].pruned_size = coflows.size();
}

void StampLedger::EndIncarnation(HostId host) {
  PruneCoflows(host, Duration::max());
  hosts_[host].coflows.rehash(0);
}

}  // namespace coflow
