#include "core/gather/call_server.h"

#include "base/check.h"
#include "base/error.h"
#include "base/long_status.h"
#include "core/gather/gather_shedding.h"

namespace coflow {
namespace {

constexpr size_t kMaxDueCallsPerPoll = 512;

// Records the version of a new call, which also holds for the gathers that are nested in it.
void BindCallVersion(Call& call, const RequestBody& body, const CallRoute& route) {
  call.version = route.version;
  call.registration = route.registration;
  const bool is_beside_versions =
      route.registration == RegistrationKind::kUnversionedBesideVersions;
  if (!body.tree_version && !is_beside_versions && !body.forbids_partial_version) return;
  TreeVersion tree = body.tree_version.value_or(TreeVersion());
  if (is_beside_versions && tree.GetVersion().empty()) tree.PreferUnversioned();
  if (body.addressing == Addressing::kByHost && call.version != kAnyVersion) {
    tree.TryBind(ComputeServiceKey(body.service_owner_uid, AsText(body.service)), call.version);
  }
  call.tree = std::make_shared<SharedTree>(
      SharedTree{.uses = std::move(tree),
                 .forbids_partial_version = body.forbids_partial_version,
                 .finality = route.finality});
}

// The tree with which the handler must run again, if its gathers have needed another version than
// the one with which they began. The tree of that run is decided, so there is no third.
std::optional<TreeVersion> FindRerunTree(const Call& call, const AnswerRequest& answer) {
  if (!call.tree) return std::nullopt;
  if (const std::optional<std::string>& version = call.tree->better_version) {
    TreeVersion tree(*version);
    if (version->empty()) tree.ForbidChoice();
    for (const auto& [key, complete_versions] : call.tree->skipped_services) {
      if (std::ranges::count(complete_versions, *version) == 0) tree.TryBind(key, "");
    }
    if (tree.TryMerge(call.tree->inherited_uses)) return tree;
  }
  // A nested gather on another node has run without the version that a local one has chosen.
  const bool has_missed_version = answer.remote_tree_version &&
                                  answer.remote_tree_version->GetVersion().empty() &&
                                  !call.tree->uses.GetVersion().empty() &&
                                  call.service->declaration.options.version == kAnyVersion;
  return has_missed_version ? std::optional(call.tree->uses) : std::nullopt;
}

}  // namespace

CallServer::CallServer(Ports& ports, RequestRouter& router, MessageSender& sender,
                       OutlierTable& outliers, SocketHealth& socket_health, Directory& directory)
    : ports_(ports),
      services_(ports.GetServices()),
      transmitter_(ports.GetTransmitter()),
      router_(router),
      socket_health_(socket_health),
      service_table_(services_, outliers, directory),
      sender_(sender),
      // A client that outlives this node must not answer a later node's call by mistake.
      last_call_id_(services_.options.boot_id / 2),
      expiry_timer_(services_.timers, [] {}) {}

Result<> CallServer::Serve(RequestHandle handle, uint32_t uid, ServeRequest request) {
  return service_table_.Register(handle, uid, std::move(request));
}

Result<> CallServer::UpdateService(RequestHandle handle, ServiceUpdateRequest request) {
  return service_table_.Update(handle, std::move(request)).map([&](const auto& calls) {
    FailCalls(calls, "the service has given up the shard or the version");
  });
}

void CallServer::StopServing(ClientId client, std::optional<uint64_t> request_id) {
  // The cancelled run of a requeued call can still answer, and must not match the next run.
  const auto renew_call_id = [this](Call& call) { call.call_id = ++last_call_id_; };
  FailCalls(service_table_.Unregister(client, request_id, renew_call_id), "the service stopped");
}

void CallServer::Retire(RequestHandle handle) {
  const std::vector<Call*> calls = service_table_.Retire(handle.client, handle.request_id);
  if (calls.empty()) return;
  // They are from the queue of one service, which stays in the table until it is unregistered.
  const Service& service = *service_table_.Find(calls.front()->service_id);
  FailCalls(calls, fmt::format("service {:?} is stopping", service.declaration.service));
}

void CallServer::FailCalls(const std::vector<Call*>& calls, std::string_view reason) {
  for (Call* call : calls) {
    const bool has_run = call->state == CallState::kRunning;
    if (has_run) call->failed_run = FailedRun::kCrashed;
    FailCall(*call, {ErrorCode::kUnavailable,
                     fmt::format("{} on host {}", reason, services_.options.host)});
    // The service's next process may take a call that no handler has seen.
    if (!has_run) EraseCall(*call);
  }
}

Time CallServer::BoundIssueTime(HostId peer, const RequestFrame& frame) {
  const auto [lead, boot_id, sequence] = frame.gather;
  if (boot_id == services_.options.boot_id) return std::min(frame.issue_time, services_.now);
  Peers& peers = ports_.GetPeers();
  const Time bound = peers.ConvertToLocalTime(lead, boot_id, frame.issue_time);
  // Only the lead's own datagrams may loosen the bound, so that a paused relay cannot.
  if (bound > services_.now || peer == lead) peers.NoteClock(lead, boot_id, frame.issue_time);
  return std::min(bound, services_.now);
}

void CallServer::HandleRequest(HostId peer, const RequestFrame& frame, PayloadRef payload,
                               Time max_deadline) {
  const GatherId& gather = frame.gather;
  // This host seldom hears from one lead, so its state is in no cache. The misses then overlap.
  if (std::exchange(last_lead_, gather.lead) != gather.lead) {
    ports_.GetPeers().PrefetchPeer(gather.lead);
    calls_.PrefetchNewCall(gather.lead, {gather.GetKey(), frame.targets.front().shard_index});
    transmitter_.PrefetchPeer(gather.lead);
  }
  // A relay can hold a request while its lead restarts, and its age is then unknown. If instead the
  // incarnation is a new one, the lead's retry verifies it.
  if (peer != gather.lead && gather.lead_boot_id != services_.options.boot_id &&
      gather.lead_boot_id != ports_.GetPeers().GetBootId(gather.lead)) {
    ++services_.metrics.stale_datagrams;
    return;
  }
  // A payload that has just arrived whole, or a frame of this host, is not from the socket.
  const bool is_read_late = frame.body && frame.body->ack_delay_us > 0 && !payload &&
                            peer != services_.options.host &&
                            socket_health_.RecordRequest(frame.body->usual_delay_us * 1us);
  if (is_read_late)
    ports_.GetIngress().GetSocketPacer().SetDelaysCalls(socket_health_.IsRareOutlier());
  const Time grant_expiry =
      ComputeGrantExpiry(ports_, gather.lead, gather.lead_boot_id, frame.issue_time);
  // Only a delay that no slew of a clock can explain may shorten the deadline.
  const Time issue_time = BoundIssueTime(peer, frame);
  const Time deadline = std::min(issue_time + frame.time_left, max_deadline);
  if (deadline <= services_.now) {
    ++services_.metrics.requests_expired;
    if (frame.body) RecordExpiredRequest(ports_, frame);
    return;
  }
  if (frame.status == Status::kDemoted) sender_.MergeStatus(gather.GetKey(), frame.status);
  Result<> download;
  if (frame.body && frame.body->offer) {
    // Any such host can be a relay, which may send nothing until a round trip dates its grants.
    if (grant_expiry == Time::min()) ports_.GetPeers().ProbePeer(gather.lead, kGrantLifetime);
    download = router_.StartDownload(peer, frame, deadline, [&] {
      return quota_.MakeRoomForCall(frame.body->caller_uid, frame.body->offer->size);
    });
    if (download) return;
  }
  // A large payload counts in the quota once it is relayed, so this host's calls take theirs first.
  const HostId self = services_.options.host;
  const bool is_relay = download && peer == gather.lead &&
                        (frame.targets.front().host != self || frame.targets.back().host != self);
  const bool is_large = payload != nullptr;
  if (is_relay && !is_large) router_.Forward(frame, payload, {deadline, grant_expiry});
  for (size_t index = 0; index < frame.targets.size(); ++index) {
    const auto [host, shard_index, shard_id] = frame.targets[index];
    if (host != self) continue;
    if (download) {
      HandleTarget(frame, index, {deadline, grant_expiry}, is_read_late, payload);
    } else {
      responder_.SendError(gather.lead, {gather.GetKey(), shard_index}, download.error());
    }
  }
  if (is_relay && is_large) router_.Forward(frame, payload, {deadline, grant_expiry});
}

Result<CallRoute> CallServer::RouteNewCall(const RequestBody& body, const CallTarget& target) {
  // The fetch of a long status is no new work, but the rest of an earlier call's answer.
  const bool is_fetch = AsText(body.service).starts_with(kStatusServicePrefix);
  if (is_draining_ && !is_fetch)
    return MakeError(ErrorCode::kUnavailable, "host {} is draining", services_.options.host);
  if (is_fetch && expected_fetch_count_ > 0) --expected_fetch_count_;
  return service_table_.Route(body, target);
}

CallVerdict CallServer::JudgeCall(const RequestFrame& frame, Service& service, Time deadline,
                                  bool is_read_late) {
  const RequestBody& body = *frame.body;
  // A host that is this far behind would also send the reply late, if there is time for another.
  const Duration call_time = service.pool.GetMeanHandlerTime() + body.usual_delay_us * 1us;
  if (is_read_late && services_.now + 2 * call_time < deadline) return CallVerdict::kDecline;
  return service.health.JudgeCall(body.timeout, !frame.is_hedge && service.pool.HasSpareWorker());
}

void CallServer::HandleTarget(const RequestFrame& frame, size_t target_index, RequestTimes times,
                              bool is_read_late, PayloadRef& payload) {
  const auto [deadline, grant_expiry] = times;
  const uint16_t shard_index = frame.targets[target_index].shard_index;
  const HostId lead = frame.gather.lead;
  const CallKey key(frame.gather.GetKey(), shard_index);
  Call* found = calls_.Find(key);
  // A hedge that the queue has dropped never ran, and must not answer for the failover.
  if (found != nullptr && found->IsDroppedHedge() && !frame.is_hedge)
    EraseCall(*std::exchange(found, nullptr));
  // The lead repeats a call whose nested gathers chose another version than their siblings.
  if (found != nullptr && found->tree && frame.body && frame.body->tree_version &&
      !TreeVersion(*frame.body->tree_version).TryMerge(found->tree->uses)) {
    EraseCall(*std::exchange(found, nullptr));
  }
  const bool is_new = found == nullptr;
  if (is_new && calls_.HasExpired(frame.gather, frame.issue_time + frame.time_left)) {
    ++services_.metrics.requests_expired;
    return;
  }
  if (is_new && !(frame.body && frame.body->IsComplete())) {
    const bool is_arriving = router_.IsDownloading(key.first, shard_index);
    return responder_.SendProgress(lead, key,
                                   is_arriving ? CallProgress::kRunning : CallProgress::kUnknown);
  }
  const bool is_declinable =
      frame.body && (frame.body->declinable_targets >> target_index & 1) != 0;
  const Result<CallRoute> route =
      is_new ? RouteNewCall(*frame.body, frame.targets[target_index]) : CallRoute{};
  if (!route) {
    return responder_.SendError(
        lead, key, route.error(),
        route.error().code == ErrorCode::kNotFound &&
            service_table_.HasUnversionedMatch(*frame.body, frame.targets[target_index]));
  }
  const CallVerdict verdict = is_new && is_declinable
                                  ? JudgeCall(frame, *route->service, deadline, is_read_late)
                                  : CallVerdict::kRun;
  if (verdict == CallVerdict::kDecline)
    return responder_.SendProgress(lead, key, CallProgress::kDeclined);
  const bool is_trial = verdict == CallVerdict::kRunAsTrial;
  const Result<Call*> started =
      is_new ? StartCall(frame, key, *route, deadline, payload, is_trial) : found;
  if (!started) return responder_.SendError(lead, key, started.error());
  Call& call = **started;
  if (frame.body) call.is_declinable = is_declinable;
  if (!is_new) {
    const bool is_promoted = call.spare_reason == SpareReason::kHedge && !frame.is_hedge;
    UpdateCall(call, frame.status, frame.body ? frame.body->cost : call.cost,
               is_promoted ? SpareReason::kNone : call.spare_reason);
    // The lead still counts on this call, so the proposal or its answer may have been lost.
    if (call.state == CallState::kWaiting && call.spare_reason == SpareReason::kRejected &&
        call.status != Status::kDemoted) {
      responder_.SendProposal(call, {});
    }
  }
  // A relayed request without a grant can arrive after the grant that followed it.
  if (!is_new && frame.min_announced_size > 0) return;
  call.min_announced_size = frame.min_announced_size;
  // A retry grants little, but does not revoke a grant that is still unused.
  const uint64_t unused_size = call.IsUnanswered() ? call.grant.size : 0;
  call.grant = {.size = std::max<uint64_t>(frame.granted_size, unused_size),
                .service_class = frame.service_class,
                .expiry = ExtendReplyGrant(grant_expiry, frame.time_left)};
  if (is_trial) return responder_.SendProgress(lead, key, CallProgress::kTrial);
  // A lead that issues the body again has returned from another replica, and expects a response.
  const bool is_reissued = !is_new && frame.body && deadline - frame.time_left > call.arrival_time;
  if (!frame.is_retry && !is_reissued) return responder_.Respond(call);
  if (!is_new) {
    // A retry that was already in the socket when the last response left needs no other.
    if (!frame.is_retry || services_.now - services_.socket_delay >= call.response_time)
      responder_.RespondToRetry(call);
    return;
  }
  call.response_time = services_.now;
  responder_.SendProgress(lead, key, CallProgress::kStarted);
}

void CallServer::SetAckTime(Call& call, Time time) {
  call.ack_time = time;
  call.is_short = false;
  calls_.Schedule(call);
}

void CallServer::HandleAckTimeout(Call& call) {
  SetAckTime(call, kNever);
  if (call.rival_time > Duration::zero()) {
    CancelCall(call, call.rival_time);
  } else if (call.state == CallState::kWaiting && call.is_declinable && call.service != nullptr &&
             call.service->health.CheckStall(call.timeout)) {
    responder_.SendProgress(call.spec.lead, call.key, CallProgress::kDeclined);
    EraseCall(call);
  } else {
    responder_.Acknowledge(call);
  }
}

Result<Call*> CallServer::StartCall(const RequestFrame& frame, CallKey key, const CallRoute& route,
                                    Time deadline, PayloadRef& payload, bool is_trial) {
  const RequestBody& body = *frame.body;
  if (auto share = quota_.CheckUnansweredShare(body.caller_uid); !share)
    return tl::unexpected(share.error());
  if (auto room = quota_.MakeRoomForCall(body.caller_uid, body.payload.size()); !room)
    return tl::unexpected(room.error());
  if (!payload) payload = CopyPayload(body.payload);
  Call& call = calls_.Add(
      key, MakeGatherSpec(frame.gather, body, frame.issue_time + frame.time_left), payload);
  call.deadline = deadline;
  call.status = sender_.MergeStatus(key.first, frame.status);
  call.spare_reason = frame.is_hedge || is_trial ? SpareReason::kHedge : SpareReason::kNone;
  call.is_trial = is_trial;
  call.service = route.service;
  call.service_id = route.service->id;
  call.shard_id = route.shard_id;
  BindCallVersion(call, body, route);
  call.service_hash = HashServiceName(body.service_owner_uid, AsText(body.service));
  ports_.GetShedder().RecordFlows(body.caller_uid, 1);
  call.call_id = ++last_call_id_;
  call.timeout = body.timeout;
  call.cost = body.cost;
  call.tree_call_count = std::min<uint32_t>(body.shard_count * body.sibling_count, kMaxShardCount);
  call.shedding_rank = body.shedding_rank;
  call.failover_count = body.failover_count;
  call.arrival_time = services_.now;
  call.socket_delay = services_.socket_delay;
  // The least ack delay means this iteration, before the handler can crash the process.
  if (body.ack_delay_us > 0 && !is_trial) {
    call.ack_time = services_.now + (body.ack_delay_us - 1) * 1us;
    call.is_short = call.service->pool.IsFastAndIdle();
  }
  calls_.Schedule(call);
  call.service->queue.AddReplyDelay(body.reply_delay_us * 1us);
  call.service->queue.Add(call);
  call.service->RequestPoll();
  return &call;
}

void CallServer::UpdateCall(Call& call, Status status, HandlerCost cost, SpareReason spare_reason) {
  if (status <= call.status && cost == call.cost && spare_reason == call.spare_reason) return;
  if (status == Status::kDemoted && call.status != status && call.state == CallState::kRunning) {
    parent_updates_.push_back({call.call_id, /*is_demoted=*/true});
  }
  if (call.state == CallState::kRunning &&
      std::exchange(call.spare_reason, spare_reason) == SpareReason::kHedge &&
      spare_reason != SpareReason::kHedge) {
    parent_updates_.push_back({call.call_id, /*is_demoted=*/false});
  }
  call.status = std::max(call.status, status);
  if (call.state != CallState::kWaiting || call.service == nullptr) return;
  if (cost.source != CostSource::kUnknown) call.cost = cost;
  call.spare_reason = spare_reason;
  call.service->queue.Insert(call);
  call.service->RequestPoll();
}

Call* CallServer::FindRunningCall(ClientId client, uint64_t call_id) {
  const Service* service = service_table_.FindServiceOfCall(client, call_id);
  return service == nullptr ? nullptr : service->pool.FindCall(call_id);
}

void CallServer::ReportNestedDemotion(NestedDemotion demotion) {
  Call* running = FindParentCall(demotion.client, demotion.uid, demotion.parent_call_id);
  if (running == nullptr || running->status != Status::kPending || running->proposal_retry) return;
  Call& call = *running;
  const GatherProposalFrame frame{.key = call.key.first,
                                  .cause = std::move(demotion.cause),
                                  .shard_index = call.key.second,
                                  .is_nested = true};
  transmitter_.Post(call.spec.lead, frame);
  // The lead acknowledges it by demoting the gather or by cancelling the call.
  call.proposal_retry = std::make_unique<Retry>(ports_.GetPeers(), [this, &call, frame] {
    if (call.state != CallState::kRunning || call.status != Status::kPending)
      return call.proposal_retry.reset();
    transmitter_.Post(call.spec.lead, frame);
  });
  call.proposal_retry->AwaitAnswer(call.spec.lead, transmitter_.GetRtt().GetRetransmissionTimeout(),
                                   Urgency{call.deadline});
}

void CallServer::RecordNestedCost(const NestedEnd& end) {
  if (Call* call = FindParentCall(end.client, end.uid, end.parent_call_id))
    call->nested_cost.Merge(end.cost);
}

bool CallServer::HasUnfinishedCalls() {
  if (expected_fetch_count_ > 0 || calls_.GetUsage().unanswered_count > 0) return true;
  for (; const Call* call = calls_.GetSendingCall(); calls_.SkipSendingCall()) {
    if (responder_.IsUnfinished(*call)) return true;
  }
  return false;
}

void CallServer::HandleDeferral(ClientId client, uint64_t call_id) {
  if (Call* call = FindRunningCall(client, call_id); call != nullptr && call->is_short)
    SetAckTime(*call, call->ack_time);
  service_table_.HandleDeferral(client, call_id);
}

void CallServer::HandleAnswer(ClientId client, AnswerRequest answer) {
  Call* const answered_call = service_table_.HandleAnswer(client, answer);
  if (answered_call == nullptr) return;
  Call& call = *answered_call;
  if (services_.now >= call.deadline || call.rival_time > Duration::zero()) {
    calls_.Finish(call, CallState::kCancelled);
    return SetAckTime(call, kNever);
  }
  if (auto tree = FindRerunTree(call, answer)) return RunAgain(call, std::move(*tree));
  calls_.SetPayload(call, nullptr);
  if (!answer.is_declined) call.failed_run = FailedRun::kReturned;
  Result<PayloadRef> reply = std::move(answer.result).and_then(MakeResident);
  if (!reply) return HandleFailedAnswer(call, reply.error(), answer.is_declined);
  if (answer.remote_tree_version) {
    if (!call.tree) call.tree = std::make_shared<SharedTree>();
    call.has_nested_gathers = true;
    if (!call.tree->uses.TryMerge(*answer.remote_tree_version)) {
      return FailCall(call, {ErrorCode::kConflict,
                             "a nested gather that ran on another node than its parent may have "
                             "used other versions than the rest of its tree"});
    }
  }
  if (auto room = quota_.MakeRoomForReply(call.spec.owner_uid, (*reply)->GetSize()); !room)
    return FailCall(call, room.error());
  calls_.Finish(call, CallState::kAnswered);
  calls_.SetPayload(call, std::move(*reply));
  call.checksum = answer.checksum;
  RecordCallDelay(ports_, call);
  // A reply can also wait at the egress port.
  if (!ports_.GetEgress().HasOtherQueuedDemand(call.key.first)) call.ack_time = kNever;
  responder_.Respond(call);
  if (call.state == CallState::kAnswered) calls_.Schedule(call);
  responder_.WatchUnsentReply(call);
}

void CallServer::RunAgain(Call& call, TreeVersion tree) {
  call.tree = std::make_shared<SharedTree>(SharedTree{
      .uses = std::move(tree), .forbids_partial_version = call.tree->forbids_partial_version});
  ++services_.metrics.version_conflicts;
  SetState(call.state, CallState::kWaiting);
  call.call_id = ++last_call_id_;
  if (!service_table_.RerouteCall(call))
    FailCalls({&call}, "the service has given up the shard or the version");
}

void CallServer::HandleFailedAnswer(Call& call, const Error& error, bool is_declined) {
  if (IsTruncatedStatus(error.message)) {
    // A bridge fetches it at once, unless it is suspended. Other callers never do.
    ++expected_fetch_count_;
    fetch_timer_.Set(
        std::max(call.deadline, fetch_timer_.IsSet() ? fetch_timer_.GetTime() : services_.now));
  }
  FailCall(call, error);
  if (is_declined) EraseCall(call);
}

void CallServer::FailCall(Call& call, const Error& error) {
  calls_.Finish(call, CallState::kFailed);
  SetAckTime(call, kNever);
  call.error_code = error.code;
  calls_.SetPayload(call, CopyPayload(AsBytes(error.message)));
  responder_.Respond(call);
}

void CallServer::PrepareForGrant(HostId peer, const GrantFrame& frame) {
  if (frame.flow_id >= kFirstRequestFlowId) return;
  Call* call = calls_.Find({frame.key, frame.flow_id});
  if (call != nullptr && call->spec.lead == peer) responder_.RestoreTransfer(*call);
}

void CallServer::HandleStatus(HostId peer, const GatherStatusFrame& frame) {
  if (peer == frame.gather.lead) router_.Forward(frame);
  if (frame.silence_us > 0) socket_health_.RecordSilence(peer, frame.silence_us * 1us);
  const CoflowKey key = frame.gather.GetKey();
  if (frame.status == Status::kDemoted) sender_.MergeStatus(key, frame.status);
  for (const auto [host, shard_index, shard_id] : frame.targets) {
    if (frame.status == Status::kMissed) router_.CancelDownload(key, {host, shard_index});
    if (host != services_.options.host) continue;
    Call* const found = calls_.Find({key, shard_index});
    if (found == nullptr) continue;
    Call& call = *found;
    if (frame.status == Status::kMissed) {
      HandleCancellation(call, frame.rival_time_us * 1us);
      continue;
    }
    if (frame.is_caller_paused) {
      if (call.HasReply()) call.pause_expiry = kNever;
      continue;
    }
    call.pause_expiry = std::min(call.pause_expiry, services_.now);
    if (frame.status != Status::kDemoted && call.IsUnanswered()) {
      call.grant.expiry = std::max(call.grant.expiry,
                                   ComputeGrantExpiry(ports_, frame.gather.lead,
                                                      frame.gather.lead_boot_id, frame.issue_time));
    }
    const bool is_reinstated = call.spare_reason == SpareReason::kRejected &&
                               (frame.cost != call.cost || frame.status == Status::kAdmitted);
    UpdateCall(call, frame.status, frame.cost,
               is_reinstated ? SpareReason::kNone : call.spare_reason);
  }
}

void CallServer::HandleCancellation(Call& call, Duration rival_time) {
  if (rival_time > Duration::zero() && call.is_trial && call.state == CallState::kRunning) {
    // A trial runs on until it has shown whether it is as fast.
    call.rival_time = rival_time;
    return SetAckTime(call, call.arrival_time + call.queue_time_us * 1us + 1us +
                                ServiceHealth::GetOvertakenTime(rival_time));
  }
  if (rival_time > Duration::zero() && call.state == CallState::kFailed &&
      call.failed_run == FailedRun::kReturned) {
    if (Service* service = service_table_.Find(call.service_id))
      service->health.RecordOvertakenError();
  }
  CancelCall(call, rival_time);
}

void CallServer::StopCall(Call& call, Duration rival_time) {
  if (call.IsUnanswered()) {
    ++services_.metrics.calls_cancelled;
    if (call.state == CallState::kRunning) {
      call.service->pool.Cancel(call, std::max(rival_time, call.rival_time));
    } else if (call.service != nullptr) {
      call.service->queue.Remove(call);
    }
    calls_.Finish(call, CallState::kCancelled);
  }
  responder_.RemoveTransfer(call);
  SetState(call.state, CallState::kCancelled);
  calls_.SetPayload(call, nullptr);
}

void CallServer::CancelCall(Call& call, Duration rival_time) {
  StopCall(call, rival_time);
  SetAckTime(call, kNever);
}

void CallServer::EraseCall(Call& call) {
  StopCall(call);
  calls_.Erase(call);
}

// ExpiredCalls covers other gathers too, so it gets only deadlines that a slower lead has reached.
void CallServer::ExpireCall(Call& call) {
  if (call.state == CallState::kRunning) RecordCallDelay(ports_, call);
  const Time latest_deadline = call.deadline + Scale(call.timeout, kClockRateTolerance);
  if (std::exchange(call.is_expired, true) || services_.now >= latest_deadline) {
    return EraseCall(call);
  }
  StopCall(call);
  call.deadline = latest_deadline;
  SetAckTime(call, kNever);
}

void CallServer::SendWorkerEvents(WorkerEvents&& events) {
  for (const auto& [call, time] : events.overruns) {
    transmitter_.Post(call->spec.lead, HandlerOverrunFrame{call->key.first, call->key.second,
                                                           static_cast<uint32_t>(time / 1us)});
  }
  for (auto& [call, competitors] : events.rejections)
    responder_.SendProposal(*call, std::move(competitors));
}

void CallServer::Poll() {
  size_t due_count = 0;
  for (; due_count < kMaxDueCallsPerPoll; ++due_count) {
    Call* call = calls_.TakeDueCall();
    if (call == nullptr) break;
    call->deadline <= services_.now ? ExpireCall(*call) : due_acks_.push_back(call->key);
  }
  quota_.Poll();
  if (service_table_.IsPollDue()) SendWorkerEvents(service_table_.Poll());
  // An acknowledgement says whether the call has found a worker.
  for (const CallKey& key : due_acks_) {
    if (Call* call = calls_.Find(key)) HandleAckTimeout(*call);
  }
  due_acks_.clear();
  const Time timeout =
      due_count == kMaxDueCallsPerPoll ? services_.now + 1ns : calls_.GetNextTimeout();
  if (timeout == expiry_timer_.GetTime()) return;
  timeout == kNever ? expiry_timer_.Stop() : expiry_timer_.Set(timeout);
}

}  // namespace coflow
