#include "harness/watch_ledger.h"

#include <fmt/format.h>

#include <algorithm>

namespace coflow {
namespace {

// A stall counts if it falls within this time before a notice was due, or later.
constexpr Duration kStallWindow = std::chrono::milliseconds(20);
// The library waits for the lead's answer for a quarter of the timeout, and at most this long.
constexpr Duration kMaxLeadWait = std::chrono::milliseconds(250);
// Without a fault, the lead responds within this time, retransmissions on a full port included.
constexpr Duration kLeadResponseTime = std::chrono::milliseconds(50);

// Allows for a lead's clock that is 8.3% fast while the watcher's is 8.3% slow.
Duration ComputeLeadWait(Duration timeout) { return std::min(timeout / 4, kMaxLeadWait) * 6 / 5; }

bool IsForward(Status from, Status to) {
  return from == to || from == Status::kPending || (!IsTerminal(from) && IsTerminal(to));
}

// The length of the part of `window` that any of `intervals` covers.
Duration MeasureCoverage(std::vector<Interval> intervals, Interval window) {
  std::ranges::sort(intervals, {}, &Interval::start);
  Duration covered{};
  for (const Interval interval : intervals) {
    const Duration start = std::max(interval.start, window.start);
    const Duration end = std::min(interval.end, window.end);
    if (end <= start) continue;
    covered += end - start;
    window.start = end;
  }
  return covered;
}

void ObserveLeadUpdate(LeadObservation& lead, const Event& event) {
  if (event.status == Status::kAdmitted) KeepEarliest(lead.admitted, event.time);
  if (event.status == Status::kDemoted) KeepEarliest(lead.demoted, event.time);
  if (event.status == Status::kComplete) KeepEarliest(lead.completed, event.time);
  if (event.status >= Status::kComplete) KeepEarliest(lead.ended, event.time);
  if (event.status == Status::kMissed) {
    lead.is_missed = true;
    lead.miss_reason = static_cast<MissReason>(event.value);
  }
  lead.is_at_risk |= event.HasFlag(kAtRiskFlag);
  lead.is_outcome_unknown |= event.error == ErrorCode::kOutcomeUnknown;
  lead.is_refused |= event.error && !lead.is_outcome_unknown;
}

}  // namespace

WatchLedger::WatchLedger(const Trace& trace, RunSummary& summary)
    : trace_(trace), summary_(summary), hosts_(trace.host_count) {}

void WatchLedger::RecordWatch(const Event& event) {
  const TraceCoflow& coflow = trace_.coflows[event.coflow];
  std::optional<LeadObservation>& lead = summary_.coflows[event.coflow].lead;
  // The status survives a client restart, so that a step backward across it is found.
  Watcher& watcher = hosts_[event.host].watchers[{event.coflow, event.detail}];
  watcher.is_lead = event.kind != EventKind::kWatch;
  if (watcher.is_lead && !lead) lead = {.opened = event.time, .deadline = Duration(event.value)};
  if (watcher.is_lead && !event.HasFlag(kRetryFlag))
    summary_.open_lag.Add(event.time - coflow.start);
  watcher.start = event.time;
  watcher.deadline = lead ? lead->deadline : coflow.GetDeadline();
  watcher.notice_due_time =
      event.host == coflow.lead
          ? watcher.deadline
          : std::max(watcher.deadline, event.time + ComputeLeadWait(coflow.timeout));
  watcher.started_after_end = (summary_.coflows[event.coflow].observations &
                               (kSawComplete | kSawMissed | kSawRunningLate)) != 0;
  watcher.has_update = false;
  watcher.is_status_inherited = true;
  watcher.needs_notice = event.time < watcher.deadline;
}

bool WatchLedger::RecordUpdate(const Event& event) {
  auto& watchers = hosts_[event.host].watchers;
  const auto entry = watchers.find({event.coflow, event.detail});
  if (entry == watchers.end()) {
    summary_.violations.Add("P2/backward", event, "an update follows the last one");
    return false;
  }
  Watcher& watcher = entry->second;
  if (event.status) CheckStatus(watcher, event, *event.status);
  if (event.error) CheckError(watcher, event, *event.error);
  watcher.has_update = true;
  std::optional<LeadObservation>& lead = summary_.coflows[event.coflow].lead;
  if (lead && watcher.is_lead) ObserveLeadUpdate(*lead, event);
  if (event.HasFlag(kFinalFlag)) watchers.erase(entry);
  return true;
}

void WatchLedger::CheckStatus(Watcher& watcher, const Event& event, Status status) {
  const bool is_at_risk = event.HasFlag(kAtRiskFlag);
  // The library of a restarted job has no status to repeat in an at_risk notice.
  if (!watcher.has_update && is_at_risk && status == Status::kPending) {
    return RecordNotice(watcher, event);
  }
  const Status previous = std::exchange(watcher.status, status);
  const bool is_inherited = std::exchange(watcher.is_status_inherited, false);
  if (!IsForward(previous, status)) {
    summary_.violations.Add(
        is_inherited && HasLeadLostDisk(event.coflow) ? "P2/conflict" : "P2/backward", event,
        fmt::format("status {} follows {}", GetName(status), GetName(previous)));
  }
  // The announcement of a stored coflow's completion waits for syncs, so it can be late.
  const bool is_complete_gather =
      status == Status::kComplete && trace_.coflows[event.coflow].is_gather;
  if (is_complete_gather && Duration(event.value) >= watcher.deadline) {
    // The library reads its clock after the last reply callback, so no stall exempts that one.
    summary_.violations.Add("P2/late-complete", event,
                            "the last reply callback returned after the deadline");
  } else if ((status == Status::kDemoted || is_complete_gather) && event.time > watcher.deadline) {
    summary_.late_notices.push_back(
        {event.coflow, event.host, watcher.deadline, event.time, status, watcher.preempted_time});
  }
  // A watch takes effect at some time before its first update, which may be after the coflow's end.
  const bool has_contact = watcher.has_update || event.host == trace_.coflows[event.coflow].lead;
  if (previous == Status::kPending && IsTerminal(status) && has_contact &&
      !watcher.started_after_end && watcher.needs_notice && event.time < watcher.deadline) {
    KeepEarliest(summary_.coflows[event.coflow].first_direct_watch, watcher.start);
  }
  if (is_at_risk || status >= Status::kDemoted) RecordNotice(watcher, event);
}

bool WatchLedger::HasLeadLostDisk(CoflowIndex coflow) const {
  return std::ranges::any_of(summary_.faults, [&](const auto& fault) {
    return fault.host == trace_.coflows[coflow].lead &&
           (fault.kind == FaultKind::kEmptyDisk || fault.kind == FaultKind::kOldDisk);
  });
}

void WatchLedger::CheckError(Watcher& watcher, const Event& event, ErrorCode error) {
  const bool is_refusal = !watcher.has_update && (error == ErrorCode::kUnavailable ||
                                                  error == ErrorCode::kResourceExhausted);
  if (is_refusal) return RecordNotice(watcher, event);
  if (!std::exchange(watcher.needs_notice, false)) return;
  summary_.violations.Add(
      "P2/no-notice", event,
      fmt::format("the watch ended with the error {} and without a notice", GetName(error)));
}

void WatchLedger::RecordNotice(Watcher& watcher, const Event& event) {
  if (!std::exchange(watcher.needs_notice, false) || event.time < watcher.deadline) return;
  if (event.time >= watcher.notice_due_time) {
    return summary_.late_notices.push_back(
        {event.coflow, event.host, watcher.notice_due_time, event.time});
  }
  ++summary_.late_watch_count;
  const Duration due_time = std::max(watcher.deadline, watcher.start + kLeadResponseTime);
  if (event.time >= due_time) {
    summary_.late_notices.push_back({.coflow = event.coflow,
                                     .host = event.host,
                                     .due_time = due_time,
                                     .time = event.time,
                                     .watch_start = watcher.start});
  }
}

void WatchLedger::RecordStall(const Event& event) {
  if (event.HasFlag(kFinalFlag) && event.host != kUnknownHost) {
    auto& watchers = hosts_[event.host].watchers;
    if (const auto entry = watchers.find({event.coflow, event.detail}); entry != watchers.end())
      entry->second.preempted_time = Duration(event.value);
    return;
  }
  (event.host == kUnknownHost ? process_stalls_ : hosts_[event.host].stalls)
      .push_back({event.time - Duration(event.value), event.time});
}

void WatchLedger::StopWatchers(HostId host, Duration time) {
  // Hash iteration order is not deterministic.
  std::map<WatcherKey, Watcher*> watchers;
  for (auto& [key, watcher] : hosts_[host].watchers) watchers.emplace(key, &watcher);
  for (const auto& [key, watcher] : watchers) {
    RecordNotice(*watcher, {.time = time, .host = host, .coflow = key.first});
  }
}

void WatchLedger::MeasureStalls() {
  for (LateNotice& notice : summary_.late_notices) {
    std::vector<Interval> stalls = hosts_[notice.host].stalls;
    stalls.insert(stalls.end(), process_stalls_.begin(), process_stalls_.end());
    notice.stall =
        std::max(notice.stall,
                 MeasureCoverage(std::move(stalls), {notice.due_time - kStallWindow, notice.time}));
  }
}

}  // namespace coflow
