#include "client/gather_session.h"

#include "base/error.h"

namespace coflow {
namespace {

// A renewal is refused while the user is at a limit, to which the previous connection may count.
constexpr Duration kRenewalRetryDelay = std::chrono::milliseconds(100);

}  // namespace

bool NeedsShardIdSupport(const ClientRequest& request) {
  if (const auto* gather = std::get_if<GatherRequest>(&request))
    return gather->IsById() || gather->version || !gather->tree_version.GetVersion().empty();
  if (const auto* serve = std::get_if<ServeRequest>(&request)) return serve->has_own_queue;
  return std::holds_alternative<ServiceUpdateRequest>(request);
}

void GatherSession::StartGather(Time now, uint64_t request_id, ClientRequest request,
                                Time notice_time, ReplyHandler handler) {
  GatherView view(std::get<GatherRequest>(request));
  VersionHistory::Phase phase =
      version_history_.StartPhase(now, uid_, std::get<GatherRequest>(request));
  auto gather =
      std::make_unique<Gather>(Gather{std::move(view), std::move(request),
                                      ShareHandler(std::move(handler)), kNever, std::move(phase)});
  const auto position = gathers_.emplace(request_id, std::move(gather)).first;
  if (!is_connected_ && !is_node_restarting_)
    return EndGather(now, position, MissReason::kNodeLost);
  SetTimer(request_id, position->second->timeout, notice_time);
  if (is_connected_) SendGather(position);
}

void GatherSession::StartService(Time now, uint64_t request_id, ClientRequest request,
                                 ReplyHandler handler) {
  Service& service = services_[request_id];
  service = {std::move(request), ShareHandler(std::move(handler))};
  if (is_connected_) return SendService(services_.find(request_id));
  SetTimer(request_id, service.timeout, now + reconnect_timeout_);
}

void GatherSession::Retire(uint64_t request_id) {
  const auto position = services_.find(request_id);
  if (position == services_.end()) return;
  position->second.is_retired = true;
  UpdateRegistrationLocks();
  SetTimer(request_id, position->second.timeout, kNever);
  if (is_connected_) transport_.SendRequest(request_id, RetireRequest{});
}

void GatherSession::RecordUpdate(const ServiceUpdateRequest& request) {
  const auto position = services_.find(request.registration_id);
  if (position == services_.end()) return;
  ApplyUpdate(request.update, std::get<ServeRequest>(position->second.request));
  UpdateRegistrationLocks();
}

void GatherSession::Stop(Time now, uint64_t request_id) {
  if (const auto gather = gathers_.find(request_id); gather != gathers_.end()) {
    EndGather(now, gather, MissReason::kCancelled);
  } else if (const auto service = services_.find(request_id); service != services_.end()) {
    if (service->second.was_registered) {
      FinishService(service, CallCancelled{kAllCalls});
    } else {
      FinishService(service, Error{ErrorCode::kUnavailable,
                                   "the service was stopped before its registration"});
    }
  } else {
    return;
  }
  if (is_connected_) transport_.SendRequest(request_id, StopRequest{});
}

void GatherSession::RecordWait(uint64_t request_id, Duration wait) {
  if (const auto gather = gathers_.find(request_id); gather != gathers_.end())
    gather->second->wait_us = static_cast<uint32_t>(wait / std::chrono::microseconds(1));
}

void GatherSession::HandleConnect(BootId daemon_boot_id) {
  const bool has_restarted = std::exchange(daemon_boot_id_, daemon_boot_id) != daemon_boot_id;
  is_connected_ = true;
  is_node_restarting_ = false;
  // A gather may need a service of this client.
  for (auto position = services_.begin(); position != services_.end();) {
    auto& [request_id, service] = *position;
    const uint64_t next_id = request_id + 1;
    // The same incarnation knows whether the newer registration has ended since.
    if (!has_restarted) service.newer_access_list.reset();
    std::get<ServeRequest>(service.request).newer_access_list = service.newer_access_list;
    SendService(position);
    position = services_.lower_bound(next_id);
  }
  for (auto position = gathers_.begin(); position != gathers_.end();) {
    const uint64_t next_id = position->first + 1;
    Gather& gather = *position->second;
    uint32_t& min_reply_count = std::get<GatherRequest>(gather.request).min_reply_count;
    if (min_reply_count != 0) min_reply_count = gather.view.GetRepeatedReplyCount();
    gather.wait_us = 0;
    SendGather(position);
    position = gathers_.lower_bound(next_id);
  }
}

Result<> GatherSession::CheckSupport(const ClientRequest& request) const {
  if (supports_shard_ids_ || !NeedsShardIdSupport(request)) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "a version, a gather by shard id and a registration of shard_ids need coflowd 0.7.0 "
      "or later, but this host runs 0.6.0 or earlier");
}

void GatherSession::SendGather(GatherMap::iterator position) {
  const ClientRequest& request = position->second->request;
  if (supports_shard_ids_) return transport_.SendRequest(position->first, request);
  if (auto supported = CheckSupport(request); !supported)
    return FinishGather(position, std::move(supported.error()));
  // Such a daemon uses only the registrations without a version in any case.
  GatherRequest copy = std::get<GatherRequest>(request);
  copy.tree_version = {};
  transport_.SendRequest(position->first, std::move(copy));
}

// A service that has been registered waits for a daemon that can take it again.
void GatherSession::SendService(ServiceMap::iterator position) {
  auto& [request_id, service] = *position;
  SetTimer(request_id, service.timeout, kNever);
  if (!is_connected_ || service.is_retired) return;
  if (auto supported = CheckSupport(service.request)) {
    transport_.SendRequest(request_id, service.request);
  } else if (!service.was_registered) {
    FinishService(position, std::move(supported.error()));
  }
}

void GatherSession::HandleDisconnect(Time now) {
  is_connected_ = false;
  // The next incarnation repeats every shard, and the view drops the results that it already has.
  while (!is_node_restarting_ && !gathers_.empty())
    EndGather(now, gathers_.begin(), MissReason::kNodeLost);
  for (auto& [request_id, service] : services_) {
    // Calls can precede the reply to a registration, which waits for its publication.
    if (service.was_registered || service.has_had_call)
      deliveries_.push_back({service.handler, CallCancelled{kAllCalls}});
    if (service.was_registered) continue;
    SetTimer(request_id, service.timeout, now + reconnect_timeout_);
  }
}

void GatherSession::HandleReply(Time now, uint64_t request_id, NodeReply reply) {
  if (request_id == kRestartNoticeId) {
    is_node_restarting_ = true;
    return;
  }
  if (const auto service = services_.find(request_id); service != services_.end()) {
    return HandleServiceReply(now, service, std::move(reply));
  }
  const auto gather = gathers_.find(request_id);
  if (gather == gathers_.end()) return;
  if (auto* progress = std::get_if<GatherProgress>(&reply)) {
    HandleProgress(now, gather, std::move(*progress));
  } else {
    FinishGather(gather, std::move(reply));
  }
}

void GatherSession::HandleProgress(Time now, GatherMap::iterator position,
                                   GatherProgress progress) {
  const uint64_t request_id = position->first;
  Gather& gather = *position->second;
  GatherView& view = gather.view;
  CheckVersions(now, gather, progress);
  view.RecordVersion(progress);
  std::erase_if(progress.results,
                [&](const ShardResult& result) { return !view.AcceptResult(result); });
  for (ShardResult& result : progress.results) result.timing.request_delay_us += gather.wait_us;
  const bool has_node_ended =
      (progress.update && IsTerminal(progress.update->status)) || now >= view.GetDeadline();
  progress.update =
      progress.update ? view.ApplyUpdate(now, *progress.update) : view.CheckCompletion(now);
  if (view.HasEnded()) {
    version_history_.EndPhase(now, gather.phase,
                              std::get<GatherRequest>(gather.request).tree_version);
    if (!has_node_ended) transport_.SendRequest(request_id, StopRequest{});
    FinishGather(position, std::move(progress));
  } else if (progress.update || !progress.results.empty() || progress.versions) {
    deliveries_.push_back({gather.handler, std::move(progress)});
  }
}

void GatherSession::CheckVersions(Time now, Gather& gather, GatherProgress& progress) {
  if (progress.versions) {
    // A repetition after a restart of the node must not choose again.
    auto& request = std::get<GatherRequest>(gather.request);
    if (request.IsById()) request.served_version = progress.versions->served_version;
    request.tree_version = progress.versions->tree_version;
    version_history_.AddReport(now, gather.phase, *progress.versions);
  }
  if (!gather.phase.error) return;
  for (ShardResult& shard : progress.results) {
    if (shard.result) shard.result = tl::unexpected(*gather.phase.error);
  }
}

void GatherSession::HandleServiceReply(Time now, ServiceMap::iterator position, NodeReply reply) {
  auto& [request_id, service] = *position;
  if (auto* list = std::get_if<AccessList>(&reply)) {
    const bool is_newer = list->registration_time > GetServeTime(request_id);
    service.newer_access_list = is_newer ? std::optional(std::move(*list)) : std::nullopt;
    return;
  }
  if (std::holds_alternative<Error>(reply)) {
    if (!service.was_registered) return FinishService(position, std::move(reply));
    return SetTimer(request_id, service.timeout, now + kRenewalRetryDelay);
  }
  service.has_had_call |= std::holds_alternative<ServiceCall>(reply);
  if (std::holds_alternative<Done>(reply)) {
    service.confirmed_boot_id = daemon_boot_id_;
    const bool is_renewal = std::exchange(service.was_registered, true);
    UpdateRegistrationLocks();
    if (is_renewal) return;
  }
  deliveries_.push_back({service.handler, std::move(reply)});
}

void GatherSession::FailRequests(const Error& error) {
  while (!gathers_.empty()) FinishGather(gathers_.begin(), error);
  while (!services_.empty()) FinishService(services_.begin(), error);
}

void GatherSession::Poll(Time now) {
  while (GetNextTimeout() <= now) {
    const uint64_t request_id = timers_.begin()->second;
    if (const auto gather = gathers_.find(request_id); gather != gathers_.end()) {
      HandleGatherTimeout(now, gather);
    } else {
      HandleServiceTimeout(services_.find(request_id));
    }
  }
}

// The node ends a gather at the deadline too, so it needs no StopRequest.
void GatherSession::HandleGatherTimeout(Time now, GatherMap::iterator position) {
  Gather& gather = *position->second;
  if (now >= gather.view.GetDeadline()) {
    return EndGather(now, position, is_connected_ ? MissReason::kDeadline : MissReason::kNodeLost);
  }
  SetTimer(position->first, gather.timeout, gather.view.GetDeadline());
  if (auto notice = gather.view.RaiseNotice(now)) {
    deliveries_.push_back({gather.handler, GatherProgress{.update = std::move(notice)}});
  }
}

void GatherSession::HandleServiceTimeout(ServiceMap::iterator position) {
  if (!position->second.was_registered) {
    return FinishService(position,
                         MakeUnreachableError(ErrorCode::kUnavailable, reconnect_timeout_));
  }
  SendService(position);
}

void GatherSession::EndGather(Time now, GatherMap::iterator position, MissReason reason) {
  const Gather& gather = *position->second;
  version_history_.EndPhase(now, gather.phase,
                            std::get<GatherRequest>(gather.request).tree_version);
  const GatherUpdate missed{.status = Status::kMissed, .miss_reason = reason};
  FinishGather(position, GatherProgress{.update = position->second->view.ApplyUpdate(now, missed)});
}

void GatherSession::FinishGather(GatherMap::iterator position, NodeReply reply) {
  SetTimer(position->first, position->second->timeout, kNever);
  deliveries_.push_back({std::move(position->second->handler), std::move(reply)});
  gathers_.erase(position);
}

void GatherSession::FinishService(ServiceMap::iterator position, NodeReply reply) {
  SetTimer(position->first, position->second.timeout, kNever);
  deliveries_.push_back({std::move(position->second.handler), std::move(reply)});
  services_.erase(position);
  UpdateRegistrationLocks();
}

void GatherSession::UpdateRegistrationLocks() {
  RegistrationLocks locks;
  for (const auto& [request_id, service] : services_) {
    if (!service.was_registered || service.is_retired) continue;
    const bool has_shard_ids = !std::get<ServeRequest>(service.request).options.shard_ids.empty();
    locks.emplace(
        has_shard_ids ? PendingRenewals::kWithShardIds : PendingRenewals::kWithoutShardIds,
        service.confirmed_boot_id);
  }
  if (locks == registration_locks_) return;
  registration_locks_ = std::move(locks);
  transport_.SetRegistrationLocks(registration_locks_);
}

void GatherSession::SetTimer(uint64_t request_id, Time& timeout, Time new_timeout) {
  if (timeout != kNever) timers_.erase({timeout, request_id});
  timeout = new_timeout;
  if (timeout != kNever) timers_.emplace(timeout, request_id);
}

}  // namespace coflow
