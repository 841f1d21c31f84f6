#include "harness/ledger.h"

#include <fmt/format.h>

#include <algorithm>

namespace coflow {
namespace {

// A reboot of the lead moves a deadline by at most this much.
constexpr Duration kDeadlineTolerance = std::chrono::milliseconds(2);
// Allows for the offset between the run times of two machines.
constexpr Duration kClockTolerance = std::chrono::milliseconds(100);

std::optional<FlowId> GetSelectedFlow(const Event& event) {
  return event.HasFlag(kOneFlowFlag) ? std::optional(event.detail) : std::nullopt;
}

uint16_t ListObservations(const Event& event) {
  if (event.error == ErrorCode::kMissed) return kSawMissed;
  if (event.error == ErrorCode::kOutcomeUnknown) return kSawOutcomeUnknown;
  if (event.status == Status::kAdmitted) return kSawAdmitted;
  if (event.status == Status::kDemoted) return kSawDemoted;
  if (event.status == Status::kComplete) return kSawComplete;
  if (event.status != Status::kMissed) return 0;
  if (event.HasFlag(kFinishedLateFlag)) return kSawRunningLate | kSawFinished;
  return event.HasFlag(kCanFinishLateFlag) ? kSawRunningLate : kSawMissed;
}

}  // namespace

Ledger::Ledger(const Trace& trace)
    : trace_(trace), watches_(trace, summary_), stamps_(trace, summary_), hosts_(trace.host_count) {
  summary_.coflows.resize(trace.coflows.size());
}

void Ledger::Record(const Event& event) {
  switch (event.kind) {
    case EventKind::kOpen:
    case EventKind::kWatch:
    case EventKind::kGather:
      // A gather has a last update, and then a result.
      CountRequest(event, event.kind == EventKind::kGather ? 2 : 1);
      return watches_.RecordWatch(event);
    case EventKind::kUpdate:
      if (!watches_.RecordUpdate(event)) return;
      return event.HasFlag(kFinalFlag) ? FinishRequest(event) : ObserveReply(event);
    case EventKind::kSend:
      CountRequest(event, 1);
      stamps_.RecordSend(event);
      return RecordSend(event);
    case EventKind::kHandlerReply:
      return RecordSend(event);
    case EventKind::kSendResult:
      return RecordSendResult(event);
    case EventKind::kRead:
    case EventKind::kGetStatus:
    case EventKind::kCancel:
      return CountRequest(event, 1);
    case EventKind::kMove:
      stamps_.RecordSend(event);
      return CountRequest(event, 1);
    case EventKind::kMoveResult:
      if (event.HasFlag(kWrongResultFlag)) {
        summary_.violations.Add("P4/moved-success", event,
                                "a Send or a Read succeeded with the flows of a replaced receiver, "
                                "or a refused move took effect");
      }
      // It may fail in any way, for example because the coflow has missed its deadline.
      return CountRequest(event, -1);
    case EventKind::kDelivery:
      return RecordDelivery(event);
    case EventKind::kReadResult:
      return RecordReadResult(event);
    case EventKind::kGatherResult:
      return RecordGatherResult(event);
    case EventKind::kRelease:
      CountRequest(event, 1);
      return RecordRelease(event);
    case EventKind::kReleaseResult:
      RecordRelease(event);
      return FinishRequest(event);
    case EventKind::kCancelResult:
      if (event.status && !IsTerminal(*event.status)) {
        summary_.violations.Add("P2/undecided-cancel", event, "Cancel did not end the coflow");
      }
      return FinishRequest(event);
    case EventKind::kStatusResult:
      return FinishRequest(event);
    case EventKind::kHandlerRun:
      if (event.HasFlag(kDuplicateFlag)) {
        summary_.violations.Add("api/repeated-handler", event, "a request ran its handler twice");
      }
      if (event.HasFlag(kWrongBytesFlag)) {
        summary_.violations.Add("P1/wrong-bytes", event, "a handler got a wrong request");
      }
      return;
    case EventKind::kClientStop:
      hosts_[event.host].request_counts.clear();
      return watches_.StopWatchers(event.host, event.time);
    case EventKind::kKey:
      // Nested gathers have no record.
      if (event.coflow < trace_.coflows.size()) coflow_indices_.emplace(event.detail, event.coflow);
      return;
    case EventKind::kNormalStamp:
    case EventKind::kDemotedStamp:
    case EventKind::kCopyStamp:
    case EventKind::kArrivalStamp:
      return RecordStampEvent(event);
    case EventKind::kDaemonStop:
      return stamps_.EndIncarnation(event.host);
    case EventKind::kStall:
      return watches_.RecordStall(event);
    case EventKind::kRecovery:
      hosts_[event.host].recovery_time = event.time;
      return;
    case EventKind::kFault:
    case EventKind::kHeal:
      return RecordFaultEvent(event);
  }
}

void Ledger::CountRequest(const Event& event, int change) {
  auto& counts = hosts_[event.host].request_counts;
  const auto entry = counts.try_emplace(event.coflow).first;
  entry->second += change;
  if (entry->second < 0) summary_.violations.Add("P1/duplicate", event, "a reply has no request");
  if (entry->second <= 0) counts.erase(entry);
}

void Ledger::ObserveReply(const Event& event) {
  summary_.coflows[event.coflow].observations |= ListObservations(event);
  // Jobs make only valid requests. The client library reports conflicting terminal statuses as
  // kInternal. A conflict between attempts is judged by CheckPromises, which knows all of them.
  const bool has_other_attempts = event.kind == EventKind::kSendResult && event.detail != 0;
  if (event.error == ErrorCode::kInternal || event.error == ErrorCode::kInvalidArgument ||
      event.error == ErrorCode::kPermissionDenied ||
      (event.error == ErrorCode::kConflict && !has_other_attempts) ||
      (event.error == ErrorCode::kOutcomeUnknown && trace_.coflows[event.coflow].is_gather)) {
    summary_.violations.Add(
        "api/unexpected-error", event,
        fmt::format("{} has the error {}", GetName(event.kind), GetName(*event.error)));
  }
}

void Ledger::FinishRequest(const Event& event) {
  ObserveReply(event);
  CountRequest(event, -1);
}

bool Ledger::IsAfterDeadline(const Event& event) const {
  const std::optional<LeadObservation>& lead = summary_.coflows[event.coflow].lead;
  return event.time > (lead ? lead->deadline + kDeadlineTolerance
                            : trace_.coflows[event.coflow].GetDeadline() + kClockTolerance);
}

void Ledger::RecordSend(const Event& event) {
  const TraceFlow& flow = trace_.GetFlows(event.coflow)[event.value];
  if (event.detail != 0) {
    RecordCopyHolder(event);
    return RecordAttempt(event, IsAfterDeadline(event) ? AttemptRecord::Kind::kSentLate
                                                       : AttemptRecord::Kind::kSent);
  }
  if (event.HasFlag(kRetryFlag)) return;
  summary_.send_lag.Add(event.time - trace_.coflows[event.coflow].start -
                        std::chrono::microseconds(flow.ready_us));
  if (IsAfterDeadline(event)) summary_.coflows[event.coflow].observations |= kSawSendAfterDeadline;
}

void Ledger::RecordSendResult(const Event& event) {
  FinishRequest(event);
  if (event.error == ErrorCode::kConflict) RecordAttempt(event, AttemptRecord::Kind::kConflict);
  if (event.error) return;
  summary_.coflows[event.coflow].observations |=
      event.HasFlag(kCanFinishLateFlag) ? kSawFinished : kSawComplete;
  RecordAttempt(event, AttemptRecord::Kind::kAccepted);
}

void Ledger::RecordAttempt(const Event& event, AttemptRecord::Kind kind) {
  if (event.detail != 0)
    summary_.attempts.push_back({event.coflow, event.value, event.detail, kind});
}

void Ledger::RecordCopyHolder(const Event& event) {
  const uint64_t checksum = event.kind == EventKind::kCopyStamp ? 0 : event.detail;
  summary_.copy_holders.push_back({event.coflow, event.value, event.host, event.time, checksum});
}

bool Ledger::CheckBytes(const Event& event) {
  if (event.HasFlag(kWrongBytesFlag)) {
    summary_.violations.Add("P1/wrong-bytes", event, "the job got wrong bytes or a wrong checksum");
    return false;
  }
  if (event.HasFlag(kDuplicateFlag)) {
    summary_.violations.Add("P1/duplicate", event, "the job got a flow twice");
    return false;
  }
  if (!event.HasFlag(kAllFlowsFlag)) return false;
  if (!event.HasFlag(kRereadFlag)) {
    CoflowRecord& record = summary_.coflows[event.coflow];
    ++record.verified_receiver_count;
    record.last_read_time = std::max(record.last_read_time, event.time);
  }
  return true;
}

void Ledger::RecordReadResult(const Event& event) {
  FinishRequest(event);
  const std::optional<FlowId> flow_id = GetSelectedFlow(event);
  const ReleaseState release = GetReleaseState(event, flow_id);
  if (!event.error && !event.status && !event.HasFlag(kAnyStatusFlag)) {
    summary_.violations.Add("P1/read-without-status", event, "Read succeeded without a status");
  } else if (UndoesRelease(event, flow_id) &&
             (event.value > 0 || event.status == Status::kComplete)) {
    summary_.violations.Add("P1/read-after-release", event,
                            fmt::format("Read succeeded, with {} flows", event.value));
  }
  auto& complete_read_times = hosts_[event.host].complete_read_times;
  const bool has_all_bytes = CheckBytes(event);
  if (has_all_bytes && event.status == Status::kComplete &&
      trace_.coflows[event.coflow].is_recomputable)
    complete_read_times[event.coflow] = event.time;
  if (has_all_bytes || !event.HasFlag(kFinalFlag) || release > ReleaseState::kRequested) return;
  if (event.status == Status::kMissed && !event.HasFlag(kCanFinishLateFlag)) return;
  std::vector<FlowId> released_flow_ids;
  bool has_held_flow = false;
  const std::span<const TraceFlow> flows = trace_.GetFlows(event.coflow);
  for (FlowId id = 0; id < flows.size(); ++id) {
    if (flow_id.value_or(id) != id || flows[id].receiver != event.host) continue;
    const ReleaseState state = GetReleaseState(event, id);
    has_held_flow |= state == ReleaseState::kHeld;
    if (state > release) released_flow_ids.push_back(id);
  }
  // A release can explain any error but data_loss, and after a recovery that too.
  const bool is_released =
      release == ReleaseState::kRequested || (!has_held_flow && !released_flow_ids.empty());
  if (is_released && (event.error != ErrorCode::kDataLoss || hosts_[event.host].recovery_time))
    return;
  summary_.failed_reads.push_back({event.coflow, event.host, event.time, flow_id, event.status,
                                   event.error, event.HasFlag(kAnyStatusFlag)});
  if (const auto last = complete_read_times.find(event.coflow); last != complete_read_times.end())
    summary_.failed_reads.back().last_complete_time = last->second;
  summary_.failed_reads.back().released_flow_ids = std::move(released_flow_ids);
}

void Ledger::RecordDelivery(const Event& event) {
  // A quarantined flow can be any attempt.
  if (event.status || hosts_[event.host].recovery_time < trace_.coflows[event.coflow].start) {
    RecordAttempt(event, event.status == Status::kComplete ? AttemptRecord::Kind::kAccepted
                                                           : AttemptRecord::Kind::kDelivered);
  }
  if (UndoesRelease(event, event.value)) {
    summary_.violations.Add("P1/read-after-release", event,
                            fmt::format("Read returned the released flow {}", event.value));
  }
}

void Ledger::RecordGatherResult(const Event& event) {
  FinishRequest(event);
  if (!CheckBytes(event) && event.status == Status::kComplete) {
    summary_.violations.Add("P1/incomplete", event,
                            fmt::format("the gather is complete with {} of {} replies", event.value,
                                        trace_.coflows[event.coflow].flow_count));
  }
  if (event.HasFlag(kWrongResultFlag)) {
    summary_.violations.Add("api/wrong-result", event,
                            "the gather's reason or absent shards contradict its replies");
  }
}

// Only `unavailable` leaves open whether a failed Release has had an effect.
void Ledger::RecordRelease(const Event& event) {
  Release& release = hosts_[event.host].releases[{event.coflow, GetSelectedFlow(event)}];
  if (event.kind == EventKind::kRelease) {
    ++release.request_count;
  } else if (!event.error) {
    release.success_time = event.time;
  } else if (event.error != ErrorCode::kUnavailable && release.request_count > 0) {
    --release.request_count;
  }
}

// A recovery quarantines the flows because it can have lost their release. They have no status.
bool Ledger::UndoesRelease(const Event& event, std::optional<FlowId> flow_id) const {
  const ReleaseState state = GetReleaseState(event, flow_id);
  return state == ReleaseState::kReleased ||
         (state == ReleaseState::kReleasedBeforeRecovery && event.status);
}

Ledger::ReleaseState Ledger::GetReleaseState(const Event& event,
                                             std::optional<FlowId> flow_id) const {
  const HostHistory& host = hosts_[event.host];
  const auto find_state = [&](std::optional<FlowId> id) {
    const auto entry = host.releases.find({event.coflow, id});
    if (entry == host.releases.end()) return ReleaseState::kHeld;
    const Release& release = entry->second;
    if (!release.success_time)
      return release.request_count > 0 ? ReleaseState::kRequested : ReleaseState::kHeld;
    return release.success_time < host.recovery_time ? ReleaseState::kReleasedBeforeRecovery
                                                     : ReleaseState::kReleased;
  };
  return std::max(find_state(std::nullopt), find_state(flow_id));
}

void Ledger::RecordStampEvent(Event event) {
  // A daemon can also carry the coflows of other jobs.
  const auto index = coflow_indices_.find(event.detail);
  if (index == coflow_indices_.end()) return;
  event.coflow = index->second;
  if (event.kind == EventKind::kCopyStamp) return RecordCopyHolder(event);
  if (event.kind != EventKind::kArrivalStamp) return stamps_.RecordStamp(event);
  summary_.coflows[event.coflow].arrived_dscps |= uint64_t{1} << (event.value % 64);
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

RunSummary Ledger::Finish(Duration end_time) {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const auto id = static_cast<HostId>(index);
    const HostHistory& host = hosts_[id];
    stamps_.EndIncarnation(id);
    watches_.StopWatchers(id, end_time);
    for (const size_t fault : host.open_faults) summary_.faults[fault].interval.end = end_time;
    // Hash iteration order is not deterministic.
    for (const auto& [coflow, count] :
         std::map(host.request_counts.begin(), host.request_counts.end())) {
      summary_.violations.Add("P4/unfinished", {.time = end_time, .host = id, .coflow = coflow},
                              fmt::format("{} requests never ended", count));
    }
  }
  watches_.MeasureStalls();
  return std::move(summary_);
}

}  // namespace coflow
