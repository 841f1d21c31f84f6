#include "harness/ledger.h"

#include <fmt/format.h>

#include <algorithm>

namespace coflow {
namespace {

using std::chrono::milliseconds;

// Shorter runs of normal stamps are not kept, which bounds the summary. It is also the resolution
// of the convergence time.
constexpr Duration kMinNormalInterval = milliseconds(2);
// A stall counts if it falls within this time before the deadline, or later.
constexpr Duration kStallWindow = milliseconds(20);
// Allows for the offset between machines' run times.
constexpr Duration kClockTolerance = milliseconds(100);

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

// Hash iteration order is not deterministic.
template <typename Map>
auto SortByKey(const Map& map) {
  return std::map<typename Map::key_type, typename Map::mapped_type>(map.begin(), map.end());
}

}  // namespace

Ledger::Ledger(const Trace& trace) : trace_(trace), hosts_(trace.host_count) {
  summary_.coflows.resize(trace.coflows.size());
}

void Ledger::Record(const Event& event) {
  switch (event.kind) {
    case EventKind::kOpen:
    case EventKind::kWatch:
      return RecordWatch(event);
    case EventKind::kUpdate:
      return RecordUpdate(event);
    case EventKind::kSend:
      return RecordSend(event);
    case EventKind::kSendResult:
      if (!event.error) summary_.coflows[event.coflow].observations |= kSawComplete;
      ObserveReply(event);
      return CountRequest(event, -1);
    case EventKind::kRead:
    case EventKind::kRelease:
      return CountRequest(event, 1);
    case EventKind::kReadResult:
      return RecordReadResult(event);
    case EventKind::kReleaseResult:
      return CountRequest(event, -1);
    case EventKind::kClientStop:
      hosts_[event.host].request_counts.clear();
      for (auto& [coflow, watcher] : SortByKey(hosts_[event.host].watchers)) {
        RecordNotice({.time = event.time, .host = event.host, .coflow = coflow});
      }
      return;
    case EventKind::kStamp:
      return RecordStampEvent(event);
    case EventKind::kDaemonStop:
      return CloseStamps(event.host, event.time);
    case EventKind::kStall:
      (event.host == kUnknownHost ? process_stalls_ : hosts_[event.host].stalls)
          .push_back({event.time - Duration(event.value), event.time});
      return;
    case EventKind::kFault:
    case EventKind::kHeal:
      return RecordFaultEvent(event);
  }
}

void Ledger::AddViolation(const std::string& promise, const Event& event,
                          std::string_view description) {
  summary_.violations.Add(promise, fmt::format("coflow {}, host {}, at {:.6f} s: {}", event.coflow,
                                               event.host, ToSeconds(event.time), description));
}

void Ledger::CountRequest(const Event& event, int change) {
  auto& counts = hosts_[event.host].request_counts;
  const auto entry = counts.try_emplace(event.coflow).first;
  entry->second += change;
  if (entry->second < 0) AddViolation("P1", event, "a reply has no request");
  if (entry->second <= 0) counts.erase(entry);
}

void Ledger::RecordWatch(const Event& event) {
  CountRequest(event, 1);
  const TraceCoflow& coflow = trace_.coflows[event.coflow];
  const bool is_retry = (event.flags & kRetryFlag) != 0;
  const bool is_lead = event.kind == EventKind::kOpen;
  // The status survives a client restart, so that a step backward across it is found.
  Watcher& watcher = hosts_[event.host].watchers[event.coflow];
  watcher.deadline = is_lead ? Duration(event.value) : coflow.GetDeadline();
  // Until the lead answers, another host knows only the timeout, not how much of it has passed.
  watcher.registration_lag = is_lead ? Duration{} : std::max(event.time - coflow.start, Duration{});
  watcher.has_update = false;
  watcher.needs_notice = event.time < watcher.deadline;
  std::optional<LeadObservation>& lead = summary_.coflows[event.coflow].lead;
  if (is_lead && !lead) lead = LeadObservation{.opened = event.time};
  if (is_lead && !is_retry) summary_.open_lag.Add(event.time - coflow.start);
}

void Ledger::RecordNotice(const Event& event) {
  Watcher& watcher = hosts_[event.host].watchers.at(event.coflow);
  if (std::exchange(watcher.needs_notice, false) && event.time > watcher.deadline) {
    summary_.late_notices.push_back(
        {event.coflow, event.host, watcher.deadline, event.time, watcher.registration_lag});
  }
}

void Ledger::ObserveReply(const Event& event) {
  uint16_t& observations = summary_.coflows[event.coflow].observations;
  if (event.status == Status::kAdmitted) observations |= kSawAdmitted;
  if (event.status == Status::kDemoted) observations |= kSawDemoted;
  if (event.status == Status::kComplete) observations |= kSawComplete;
  if (event.status == Status::kMissed || event.error == ErrorCode::kMissed) {
    observations |= kSawMissed;
  }
  if (event.error == ErrorCode::kOutcomeUnknown) observations |= kSawOutcomeUnknown;
  // The replay sends one attempt of each listed flow, as one user. The client library reports
  // conflicting terminal statuses as kInternal.
  if (event.error == ErrorCode::kInternal || event.error == ErrorCode::kConflict ||
      event.error == ErrorCode::kInvalidArgument || event.error == ErrorCode::kPermissionDenied) {
    AddViolation("api", event, fmt::format("unexpected error {}", GetName(*event.error)));
  }
}

void Ledger::RecordUpdate(const Event& event) {
  auto& watchers = hosts_[event.host].watchers;
  const auto watcher = watchers.find(event.coflow);
  if (watcher == watchers.end()) return AddViolation("P2", event, "an update follows the last one");
  ObserveReply(event);
  const bool is_at_risk = (event.flags & kAtRiskFlag) != 0;
  // A new client's at_risk notice has no status to repeat.
  const bool is_first_update = !std::exchange(watcher->second.has_update, true);
  if (event.status && !(is_first_update && is_at_risk && event.status == Status::kPending)) {
    const Status previous = std::exchange(watcher->second.status, *event.status);
    if (!IsForward(previous, *event.status)) {
      AddViolation("P2", event,
                   fmt::format("status {} follows {}", GetName(*event.status), GetName(previous)));
    }
  }
  if (is_at_risk || event.error || event.status >= Status::kDemoted) RecordNotice(event);

  std::optional<LeadObservation>& lead = summary_.coflows[event.coflow].lead;
  if (lead && event.host == trace_.coflows[event.coflow].lead) {
    if (event.status == Status::kAdmitted && !lead->admitted) lead->admitted = event.time;
    if (event.status == Status::kDemoted && !lead->demoted) lead->demoted = event.time;
    if (event.status == Status::kComplete && !lead->completed) lead->completed = event.time;
    if (event.status == Status::kMissed) {
      lead->is_missed = true;
      lead->miss_reason = static_cast<MissReason>(event.value);
    }
    lead->is_at_risk |= is_at_risk;
    lead->is_outcome_unknown |= event.error == ErrorCode::kOutcomeUnknown;
    lead->is_refused |= event.error && !lead->is_outcome_unknown;
  }
  if ((event.flags & kFinalFlag) != 0) {
    watchers.erase(watcher);
    CountRequest(event, -1);
  }
}

void Ledger::RecordSend(const Event& event) {
  CountRequest(event, 1);
  if ((event.flags & kRetryFlag) != 0) return;
  const TraceCoflow& coflow = trace_.coflows[event.coflow];
  const std::chrono::microseconds ready(trace_.GetFlows(event.coflow)[event.value].ready_us);
  summary_.send_lag.Add(event.time - coflow.start - ready);
  if (event.time > coflow.GetDeadline() + kClockTolerance) {
    summary_.coflows[event.coflow].observations |= kSawSendAfterDeadline;
  }
}

void Ledger::RecordReadResult(const Event& event) {
  CountRequest(event, -1);
  ObserveReply(event);
  if ((event.flags & kWrongBytesFlag) != 0) AddViolation("P1", event, "Read returned wrong bytes");
  if ((event.flags & kDuplicateFlag) != 0) AddViolation("P1", event, "Read returned a flow twice");
  if ((event.flags & kFinalFlag) == 0) return;
  if ((event.flags & (kAllFlowsFlag | kWrongBytesFlag | kDuplicateFlag)) == kAllFlowsFlag) {
    ++summary_.coflows[event.coflow].verified_receiver_count;
  } else if (event.status != Status::kMissed) {
    summary_.failed_reads.push_back(
        {event.coflow, event.host, event.time, event.status == Status::kComplete});
  }
}

void Ledger::CloseNormalInterval(CoflowIndex coflow, HostId host, Interval interval) {
  if (interval.end - interval.start < kMinNormalInterval) return;
  const auto has_host = [host](const TraceFlow& flow) {
    return flow.sender == host || flow.receiver == host;
  };
  if (std::ranges::any_of(trace_.GetFlows(coflow), has_host)) {
    summary_.coflows[coflow].AddNormalInterval(interval);
  } else {
    summary_.backup_intervals.push_back({coflow, host, interval});
  }
}

void Ledger::RecordStampEvent(const Event& event) {
  HostState& host = hosts_[event.host];
  CoflowRecord& record = summary_.coflows[event.coflow];
  const auto stamp = static_cast<StampEvent>(event.value);
  if (stamp == StampEvent::kNormal) {
    host.normal_since.try_emplace(event.coflow, event.time);
    if (host.stamped_demoted.contains(event.coflow)) record.observations |= kSawPriorityRevert;
    return;
  }
  if (const auto since = host.normal_since.extract(event.coflow)) {
    CloseNormalInterval(event.coflow, event.host, {since.mapped(), event.time});
  }
  if (stamp == StampEvent::kDemoted) {
    host.stamped_demoted.insert(event.coflow);
    record.AddDemotedStamp(event.time);
  }
}

void Ledger::CloseStamps(HostId host_id, Duration time) {
  HostState& host = hosts_[host_id];
  for (const auto& [coflow, since] : host.normal_since) {
    CloseNormalInterval(coflow, host_id, {since, time});
  }
  host.normal_since.clear();
  host.stamped_demoted.clear();
}

void Ledger::RecordFaultEvent(const Event& event) {
  std::vector<size_t>& open_faults = hosts_[event.host].open_faults;
  const auto kind = static_cast<FaultKind>(event.value);
  if (event.kind == EventKind::kFault) {
    open_faults.push_back(summary_.faults.size());
    summary_.faults.push_back({kind, event.host, {event.time, event.time}});
    return;
  }
  const auto open = std::ranges::find(open_faults, kind,
                                      [&](size_t index) { return summary_.faults[index].kind; });
  if (open == open_faults.end()) return;
  summary_.faults[*open].interval.end = event.time;
  open_faults.erase(open);
}

Duration Ledger::MeasureStall(const LateNotice& notice) const {
  std::vector<Interval> stalls = hosts_[notice.host].stalls;
  stalls.insert(stalls.end(), process_stalls_.begin(), process_stalls_.end());
  return MeasureCoverage(std::move(stalls), {notice.deadline - kStallWindow, notice.time});
}

RunSummary Ledger::Finish(Duration end_time) {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    HostState& host = hosts_[index];
    CloseStamps(static_cast<HostId>(index), end_time);
    for (const size_t fault : host.open_faults) summary_.faults[fault].interval.end = end_time;
    for (const auto& [coflow, count] : SortByKey(host.request_counts)) {
      const Event event{.time = end_time, .host = static_cast<HostId>(index), .coflow = coflow};
      const bool is_watching = host.watchers.contains(coflow);
      AddViolation("P4", event,
                   fmt::format("{} requests never ended{}", count,
                               is_watching ? ", among them the watch" : ""));
      if (is_watching) RecordNotice(event);
    }
  }
  for (LateNotice& notice : summary_.late_notices) notice.stall += MeasureStall(notice);
  return std::move(summary_);
}

}  // namespace coflow
