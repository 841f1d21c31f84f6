#include "client/session.h"

#include <algorithm>

#include "base/error.h"
#include "base/spec.h"

namespace coflow {
namespace {

using std::chrono::milliseconds;

// A timeout that is short compared with the stalls of every CPU gets at_risk almost at once.
constexpr Duration kMinStallGuardLimit = milliseconds(10);
// The node may still count a failed Read as unfinished, so its repetition needs another id.
constexpr uint64_t kRepetitionFlag = uint64_t{1} << 62;

// Admitted and demoted are alternatives, as are complete and missed.
int GetStage(Status status) {
  if (status == Status::kPending) return 0;
  return IsTerminal(status) ? 2 : 1;
}

bool IsWaitingForOutcome(const ClientRequest& request) {
  return IsWatch(request) || std::holds_alternative<SendRequest>(request) ||
         std::holds_alternative<ReadRequest>(request);
}

// The error of a Read after which another Read can still return flows.
std::optional<ErrorCode> FindInconclusiveError(const NodeReply& reply) {
  const auto* error = std::get_if<Error>(&reply);
  if (error == nullptr || error->code == ErrorCode::kMissed || error->code == ErrorCode::kNotFound)
    return std::nullopt;
  return error->code;
}

Error MakeReconnectError(const ClientRequest& request, bool was_sent, Duration reconnect_timeout) {
  const bool reports_outcome = IsWatch(request) || std::holds_alternative<SendRequest>(request) ||
                               std::holds_alternative<CancelRequest>(request);
  return MakeUnreachableError(
      was_sent && reports_outcome ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable,
      reconnect_timeout);
}

}  // namespace

bool IsWatch(const ClientRequest& request) {
  const auto* open = std::get_if<OpenRequest>(&request);
  return open != nullptr ? open->watch : std::holds_alternative<WatchRequest>(request);
}

Time ComputeNoticeTime(Time now, Duration timeout, std::optional<Time> deadline,
                       TimerLateness lateness) {
  if (!deadline) return now + std::min<Duration>(timeout / 4, milliseconds(250));
  return *deadline -
         std::max({GetMinRiskGuard(timeout), std::min(2 * lateness.loop, timeout / 4),
                   std::min(2 * lateness.standby, std::max(timeout / 2, kMinStallGuardLimit))});
}

Time ComputeLatestDeadline(Time now, const CoflowSpec& spec, bool is_lead,
                           Duration node_clock_offset) {
  const Time limit = now + std::clamp(spec.timeout, Duration{}, kMaxTimeout);
  const bool is_rank_earlier =
      spec.rank < static_cast<uint64_t>((limit + node_clock_offset).time_since_epoch().count());
  return is_lead && is_rank_earlier ? Time(Duration(spec.rank)) - node_clock_offset : limit;
}

ClientSession::ClientSession(SessionOptions options, SessionTransport& transport)
    : options_(options), transport_(transport) {}

uint64_t ClientSession::Submit(Time now, ClientRequest request, ReplyHandler handler) {
  const bool is_serve = std::holds_alternative<ServeRequest>(request);
  if (is_serve) last_serve_id_ = std::max(last_serve_id_ + 1, MakeServeRequestId(now));
  const uint64_t request_id = is_serve ? last_serve_id_ : next_request_id_++;
  Submit(now, request_id, std::move(request), std::move(handler));
  return request_id;
}

void ClientSession::Submit(Time now, uint64_t request_id, ClientRequest request,
                           ReplyHandler handler, bool was_sent) {
  if (const auto* gather = std::get_if<GatherRequest>(&request)) {
    const Time notice_time =
        ComputeNoticeTime(now, gather->timeout, gather->deadline, timer_lateness_);
    return gathers_.StartGather(now, request_id, std::move(request), notice_time,
                                std::move(handler));
  }
  if (std::holds_alternative<ServeRequest>(request)) {
    return gathers_.StartService(now, request_id, std::move(request), std::move(handler));
  }
  if (std::holds_alternative<RetireRequest>(request)) return gathers_.Retire(request_id);
  if (IsContinuation(request)) {
    if (is_connected_) transport_.SendRequest(0, request);
    return;
  }
  Entry& entry = requests_[request_id];
  entry.request = std::move(request);
  entry.handler = std::move(handler);
  entry.latest_deadline = now;

  const CoflowSpec* spec = FindSpec(entry.request);
  const bool is_lead_host = spec != nullptr && spec->lead == options_.host;
  const bool is_lead =
      is_lead_host && (daemon_boot_id_ == 0 || spec->lead_boot_id == daemon_boot_id_);
  if (spec != nullptr)
    entry.latest_deadline = ComputeLatestDeadline(now, *spec, is_lead, node_clock_offset_);
  if (IsWatch(entry.request)) {
    entry.handler = ShareHandler(std::move(entry.handler));
    entry.watch = WatchState{};
    if (auto* watch = std::get_if<WatchRequest>(&entry.request)) watch->start_time = now;
    if (is_lead) entry.watch->deadline = entry.latest_deadline;
  }
  if (const auto* read = std::get_if<ReadRequest>(&entry.request))
    entry.is_deferred = release_queue_.AddRead(read->spec, request_id, /*can_wait=*/!was_sent);
  if (const auto* release = std::get_if<ReleaseRequest>(&entry.request);
      release != nullptr && !was_sent && release_queue_.DeferRelease(release->spec, request_id)) {
    entry.is_deferred = true;
    release_queue_.AddPendingRelease(
        release->spec, request_id,
        release->flow_ids.empty() ? kMaxFlowCount : release->flow_ids.size());
    SendPendingRelease(release->spec);
  }

  if (!is_connected_) {
    StartReconnectTimer(now, request_id, entry);
    return;
  }
  if (entry.is_deferred) return;
  if (auto supported = gathers_.CheckSupport(entry.request); !supported)
    return Finish(requests_.find(request_id), std::move(supported.error()));
  if (entry.watch && is_lead) {
    StartGuardTimer(request_id, entry);
  } else if (is_lead_host) {
    RaiseAtRisk(entry);
  } else if (entry.watch) {
    StartFirstUpdateTimer(now, request_id, entry);
  }
  entry.was_sent = true;
  transport_.SendRequest(request_id, entry.request);
}

void ClientSession::Stop(Time now, uint64_t request_id) {
  for (const uint64_t id : {request_id, request_id | kRepetitionFlag}) {
    if (const auto* read = std::get_if<ReadRequest>(FindRequest(id)))
      return release_queue_.AbandonRead(read->spec, request_id);
  }
  gathers_.Stop(now, request_id);
}

void ClientSession::HandleConnect(Time /*now*/) {
  if (is_connected_) return;
  is_connected_ = true;
  gathers_.HandleConnect(daemon_boot_id_);
  timers_.clear();  // Every watcher got its notice at the disconnection.
  for (const uint64_t request_id : ListRequestIds()) {
    Entry& entry = requests_.at(request_id);
    entry.timeout = kNever;
    if (const auto* release = std::get_if<ReleaseRequest>(&entry.request);
        release != nullptr && release_queue_.GetPendingFlowCount(release->spec) > 0) {
      SendPendingRelease(release->spec);
    }
    if (entry.is_deferred) continue;
    if (auto supported = gathers_.CheckSupport(entry.request); !supported) {
      Finish(requests_.find(request_id), std::move(supported.error()));
      continue;
    }
    entry.was_sent = true;
    transport_.SendRequest(request_id, entry.request);
  }
}

void ClientSession::HandleDisconnect(Time now) {
  if (!is_connected_) return;
  is_connected_ = false;
  gathers_.HandleDisconnect(now);
  for (const uint64_t request_id : ListRequestIds()) {
    StartReconnectTimer(now, request_id, requests_.at(request_id));
  }
}

void ClientSession::HandleReply(Time now, uint64_t request_id, NodeReply reply) {
  const auto position = requests_.find(request_id);
  if (position == requests_.end()) return gathers_.HandleReply(now, request_id, std::move(reply));
  auto* update = std::get_if<StatusUpdate>(&reply);
  if (update != nullptr && position->second.watch) {
    HandleUpdate(now, position, std::move(*update));
  } else {
    // An error is no notice, unless it refuses the request.
    const auto* error = std::get_if<Error>(&reply);
    const std::optional<WatchState>& watch = position->second.watch;
    if (error != nullptr && watch &&
        (watch->has_update || error->code == ErrorCode::kOutcomeUnknown)) {
      RaiseAtRisk(position->second);
    }
    if (error != nullptr && error->code == ErrorCode::kDataLoss && RepeatFailedRead(now, position))
      return;
    if (const auto* change = std::get_if<ServiceUpdateRequest>(&position->second.request);
        change != nullptr && error == nullptr) {
      gathers_.RecordUpdate(*change);
    }
    if (const auto* list = std::get_if<ReportList>(&reply);
        list != nullptr && DeferStaleList(position, *list)) {
      return;
    }
    Finish(position, std::move(reply));
  }
}

// A Release of a running coflow has no effect until the end, and a list need not wait for that.
bool ClientSession::DeferStaleList(RequestMap::iterator position, const ReportList& list) {
  std::optional<uint64_t> release_id;
  for (const CoflowReport& report : list.reports) {
    if (!report.age) continue;
    release_id =
        std::max(release_id, release_queue_.FindPendingRelease(report.spec, position->first));
  }
  if (!release_id) return false;
  deferred_lists_[*release_id].push_back(position->first);
  position->second.is_deferred = true;
  return true;
}

// Often only the client sees that a stored flow is damaged. The repetition makes the node look.
bool ClientSession::RepeatFailedRead(Time now, RequestMap::iterator position) {
  auto* read = std::get_if<ReadRequest>(&position->second.request);
  if (read == nullptr || std::exchange(read->verify_storage, true)) return false;
  const uint64_t request_id = position->first | kRepetitionFlag;
  SetTimer(position->first, position->second, kNever);
  Entry entry = std::move(position->second);
  requests_.erase(position);
  Entry& repetition = requests_.emplace(request_id, std::move(entry)).first->second;
  if (is_connected_) {
    transport_.SendRequest(request_id, repetition.request);
  } else {
    StartReconnectTimer(now, request_id, repetition);
  }
  return true;
}

void ClientSession::HandleUpdate(Time now, RequestMap::iterator position, StatusUpdate update) {
  auto& [request_id, entry] = *position;
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the caller checked it.
  WatchState& watch = *entry.watch;
  const CoflowSpec& spec = *FindSpec(entry.request);
  const bool is_first_deadline = !watch.deadline && update.deadline;
  watch.has_update = true;
  if (update.deadline && !IsTerminal(update.status))
    lead_clocks_.RecordDeadline(spec, *update.deadline);
  if (update.deadline) watch.deadline = update.deadline;
  update.deadline = watch.deadline;

  if (IsFinalUpdate(spec, update)) {
    if (IsTerminal(watch.status) && watch.status != update.status) {
      Finish(position, MakeError(ErrorCode::kInternal, "coflow {} was reported {} after {}",
                                 spec.id, GetName(update.status), GetName(watch.status))
                           .value());
    } else {
      Finish(position, std::move(update));
    }
    return;
  }

  // A demotion is a warning, so it is dropped unless it certainly precedes the deadline. Half of
  // the guard is left for its delivery.
  if (update.status == Status::kDemoted &&
      (!watch.deadline || now >= *watch.deadline - GetMinRiskGuard(spec.timeout) / 2)) {
    return RaiseAtRisk(entry);
  }
  const bool has_advanced = GetStage(update.status) > GetStage(watch.status);
  const bool is_first_notice =
      update.at_risk && (!watch.is_notified || update.unreachable_host != kUnknownHost);
  if (has_advanced) watch.status = update.status;
  update.status = watch.status;
  watch.is_notified |= update.at_risk || watch.status >= Status::kDemoted;
  if (is_connected_) StartGuardTimer(request_id, entry);
  if (has_advanced || is_first_notice || (is_first_deadline && watch.status == Status::kPending)) {
    deliveries_.push_back({entry.handler, std::move(update)});
  }
}

void ClientSession::FailRequests(const Error& error) {
  release_queue_ = {};
  deferred_lists_.clear();
  for (const uint64_t request_id : ListRequestIds()) Finish(requests_.find(request_id), error);
  gathers_.FailRequests(error);
}

Time ClientSession::Poll(Time now) {
  gathers_.Poll(now);
  while (GetNextTimeout() <= now) {
    const auto position = requests_.find(timers_.begin()->second);
    auto& [request_id, entry] = *position;
    if (is_connected_) {
      SetTimer(request_id, entry, kNever);
      RaiseAtRisk(entry);
    } else {
      Finish(position,
             MakeReconnectError(entry.request, entry.was_sent, options_.reconnect_timeout));
    }
  }
  return GetNextTimeout();
}

Time ClientSession::GetNextTimeout() const {
  return std::min(timers_.empty() ? kNever : timers_.begin()->first, gathers_.GetNextTimeout());
}

void ClientSession::RunHandlers() {
  std::vector<Delivery> deliveries;
  while (HasDeliveries()) {
    TakeDeliveries(deliveries);
    for (Delivery& delivery : deliveries) delivery.handler(std::move(delivery.reply));
  }
}

void ClientSession::TakeDeliveries(std::vector<Delivery>& deliveries) {
  deliveries.clear();
  deliveries.swap(deliveries_);
}

const ClientRequest* ClientSession::FindRequest(uint64_t request_id) const {
  const auto position = requests_.find(request_id);
  return position == requests_.end() ? nullptr : &position->second.request;
}

void ClientSession::RaiseAtRisk(Entry& entry) {
  if (!entry.watch || entry.watch->is_notified) return;
  WatchState& watch = *entry.watch;
  watch.is_notified = true;
  deliveries_.push_back(
      {entry.handler,
       StatusUpdate{.status = watch.status, .at_risk = true, .deadline = watch.deadline}});
}

void ClientSession::Finish(RequestMap::iterator position, NodeReply reply) {
  Entry& entry = position->second;
  SetTimer(position->first, entry, kNever);
  const uint64_t request_id = position->first & ~kRepetitionFlag;
  const bool is_read = std::holds_alternative<ReadRequest>(entry.request);
  std::optional<CoflowSpec> spec;
  if (is_read || std::holds_alternative<ReleaseRequest>(entry.request))
    spec = *FindSpec(entry.request);
  const std::optional<ErrorCode> code = is_read ? FindInconclusiveError(reply) : std::nullopt;
  deliveries_.push_back({std::move(entry.handler), std::move(reply), std::move(entry.request)});
  requests_.erase(position);
  if (!spec) return;
  if (code) FailReleases(*spec, request_id, *code);
  SendDeferredRequests(*spec, request_id);
}

void ClientSession::FailReleases(const CoflowSpec& spec, uint64_t read_id, ErrorCode code) {
  for (const uint64_t request_id : release_queue_.TakeLaterReleases(spec, read_id)) {
    Finish(requests_.find(request_id),
           MakeError(code, "nothing was released, because an earlier Read of coflow {} has failed",
                     spec.id)
               .value());
  }
}

void ClientSession::SendDeferredRequests(const CoflowSpec& spec, uint64_t finished_id) {
  for (const uint64_t request_id : release_queue_.RemoveRequest(spec, finished_id))
    SendDeferredRequest(request_id);
  if (!release_queue_.RemovePendingRelease(spec, finished_id)) return;
  SendPendingRelease(spec);
  if (const auto lists = deferred_lists_.extract(finished_id)) {
    for (const uint64_t request_id : lists.mapped()) {
      if (requests_.contains(request_id)) SendDeferredRequest(request_id);
    }
  }
}

void ClientSession::SendDeferredRequest(uint64_t request_id) {
  Entry& entry = requests_.at(request_id);
  entry.is_deferred = false;
  entry.was_sent = is_connected_;
  if (is_connected_) transport_.SendRequest(request_id, entry.request);
}

void ClientSession::SendPendingRelease(const CoflowSpec& spec) {
  if (!is_connected_ || spec.is_shed) return;
  const auto flow_count =
      std::min<uint64_t>(release_queue_.GetPendingFlowCount(spec), kMaxFlowCount);
  transport_.SendRequest(0, PendingReleaseRequest{spec, static_cast<uint32_t>(flow_count)});
}

void ClientSession::StartReconnectTimer(Time now, uint64_t request_id, Entry& entry) {
  RaiseAtRisk(entry);
  const Time start =
      IsWaitingForOutcome(entry.request) ? std::max(now, entry.latest_deadline) : now;
  SetTimer(request_id, entry, start + options_.reconnect_timeout);
}

// The node also estimates the deadline of a watch that starts late, but it may be stopped.
void ClientSession::StartFirstUpdateTimer(Time now, uint64_t request_id, Entry& entry) {
  const Duration timeout = entry.latest_deadline - now;
  Time time = ComputeNoticeTime(now, timeout, {}, {});
  if (const auto deadline = lead_clocks_.EstimateDeadline(*FindSpec(entry.request));
      deadline && *deadline > now) {
    time = std::min(
        time, std::max(ComputeNoticeTime(now, timeout, deadline, {}), now + (*deadline - now) / 2));
  }
  SetTimer(request_id, entry, time);
}

void ClientSession::StartGuardTimer(uint64_t request_id, Entry& entry) {
  if (!entry.watch) return;
  const WatchState& watch = *entry.watch;
  if (watch.is_notified) {
    SetTimer(request_id, entry, kNever);
  } else if (watch.deadline) {
    const Duration timeout = FindSpec(entry.request)->timeout;
    SetTimer(request_id, entry, ComputeNoticeTime({}, timeout, watch.deadline, timer_lateness_));
  }
}

void ClientSession::SetTimer(uint64_t request_id, Entry& entry, Time timeout) {
  if (entry.timeout == timeout) return;
  if (entry.timeout != kNever) timers_.erase({entry.timeout, request_id});
  entry.timeout = timeout;
  if (timeout != kNever) timers_.emplace(timeout, request_id);
}

std::vector<uint64_t> ClientSession::ListRequestIds() const {
  std::vector<uint64_t> request_ids;
  request_ids.reserve(requests_.size());
  for (const auto& [request_id, entry] : requests_) request_ids.push_back(request_id);
  std::ranges::sort(request_ids);
  return request_ids;
}

}  // namespace coflow
