#include "core/gather/call_server.h"

#include <bit>

#include "base/check.h"
#include "base/error.h"
#include "base/long_status.h"

namespace coflow {
namespace {

// An upper bound on the encoded size of a CallProgressFrame, without its message.
constexpr size_t kMaxErrorHeaderBytes = 19;
// The memory of a call's entries in the tables of this class and of MessageSender.
constexpr uint64_t kCallOverheadBytes = 2048;
// The allocator's size classes, or a container's spare capacity, add up to a quarter to a payload.
constexpr double kPayloadMemoryFactor = 1.25;
// Sent replies leave the rest of memory_quota to the rest of the process and to free heap pages.
constexpr double kRetainedQuotaShare = 0.75;
// Other roles do not displace this share while it fits, so that a lost reply can be sent again.
constexpr double kMinRetainedQuotaShare = 0.125;
// Bounds the work of EvictFinishedCalls when many replies are still being sent. It skips more calls
// for more bytes, so that it has seen every call before the rest of the quota is used up.
constexpr uint64_t kMinSkippedCallCount = 64;
constexpr uint64_t kBytesPerSkippedCall = kCallOverheadBytes / 4;
// With less time left, an unsent reply expires before a check could free it.
constexpr Duration kMinCheckedTimeLeft = 1s;
constexpr uint32_t kChecksBeforeReport = 4;
constexpr size_t kMaxChecksPerTimeout = 1024;
constexpr Duration kMinCheckInterval = 10ms;
// Such a reply passes the smallest path MTU, so its loss says nothing about that.
constexpr size_t kMaxSmallReplyBytes = 256;

uint64_t EstimateMemoryBytes(const PayloadRef& payload) {
  return payload ? static_cast<uint64_t>(kPayloadMemoryFactor * payload->GetSize()) : 0;
}

}  // namespace

CallServer::CallServer(Ports& ports, RequestRouter& router, MessageSender& sender,
                       OutlierTable& outliers, SocketHealth& socket_health)
    : ports_(ports),
      services_(ports.GetServices()),
      transmitter_(ports.GetTransmitter()),
      router_(router),
      socket_health_(socket_health),
      service_table_(services_, outliers),
      sender_(sender),
      // A client that outlives this node must not answer a later node's call by mistake.
      last_call_id_(services_.options.boot_id / 2),
      expiry_timer_(services_.timers, [] {}) {}

Result<> CallServer::Serve(RequestHandle handle, uint32_t uid, ServeRequest request) {
  return service_table_.Register(handle, uid, std::move(request)).map([&] {
    services_.environment.SendReply(handle, Done{});
  });
}

void CallServer::StopServing(ClientId client, std::optional<uint64_t> request_id) {
  // The cancelled run of a requeued call can still answer, and must not match the next run.
  const auto renew_call_id = [this](Call& call) {
    unanswered_calls_.erase({call.deadline, call.call_id});
    call.call_id = ++last_call_id_;
    unanswered_calls_.emplace(call.deadline, call.call_id);
  };
  FailCalls(service_table_.Unregister(client, request_id, renew_call_id), "the service stopped");
}

void CallServer::Retire(RequestHandle handle) {
  FailCalls(service_table_.Retire(handle.client, handle.request_id), "the service is stopping");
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
  const Time grant_expiry =
      ComputeGrantExpiry(ports_, gather.lead, gather.lead_boot_id, frame.issue_time);
  // Only a delay that no slew of a clock can explain may shorten the deadline.
  const Time issue_time = BoundIssueTime(peer, frame);
  const Time deadline = std::min(issue_time + frame.time_left, max_deadline);
  if (deadline <= services_.now) {
    ++services_.metrics.requests_expired;
    return;
  }
  if (frame.status == Status::kDemoted) sender_.MergeStatus(gather.GetKey(), frame.status);
  Result<> download;
  if (frame.body && frame.body->offer) {
    // Any such host can be a relay, which may send nothing until a round trip dates its grants.
    if (grant_expiry == Time::min()) ports_.GetPeers().ProbePeer(gather.lead, kGrantLifetime);
    download = router_.StartDownload(peer, frame, deadline, [&] {
      return MakeRoomForCall(frame.body->caller_uid, frame.body->offer->size);
    });
    if (download) return;
  }
  // A large payload counts in the quota once it is relayed, so this host's calls take theirs first.
  const bool is_relay = download && peer == gather.lead;
  const bool is_large = payload != nullptr;
  if (is_relay && !is_large) router_.Forward(frame, payload, {deadline, grant_expiry});
  for (size_t index = 0; index < frame.targets.size(); ++index) {
    const auto [host, shard_index] = frame.targets[index];
    if (host != services_.options.host) continue;
    if (download) {
      HandleTarget(frame, index, {deadline, grant_expiry}, is_read_late, payload);
    } else {
      SendError(gather.lead, {gather.GetKey(), shard_index}, download.error().code,
                AsBytes(download.error().message));
    }
  }
  if (is_relay && is_large) router_.Forward(frame, payload, {deadline, grant_expiry});
}

CallVerdict CallServer::JudgeCall(const RequestFrame& frame, Time deadline, bool is_read_late) {
  const RequestBody& body = *frame.body;
  const Result<Service*> found =
      service_table_.Authorize({body.service_owner_uid, AsText(body.service)}, body.caller_uid);
  if (!found) return CallVerdict::kRun;
  Service& service = **found;
  // A host that is this far behind would also send the reply late, if there is time for another.
  const Duration call_time = service.pool.GetMeanHandlerTime() + body.usual_delay_us * 1us;
  if (is_read_late && services_.now + 2 * call_time < deadline) return CallVerdict::kDecline;
  return service.health.JudgeCall(!frame.is_hedge && service.pool.HasSpareWorker());
}

void CallServer::SendDecline(HostId lead, CallKey key, CallProgress progress) {
  ++services_.metrics.calls_declined;
  transmitter_.Post(lead, CallProgressFrame{key.first, key.second, progress});
}

void CallServer::HandleTarget(const RequestFrame& frame, size_t target_index, RequestTimes times,
                              bool is_read_late, PayloadRef& payload) {
  const auto [deadline, grant_expiry] = times;
  const uint16_t shard_index = frame.targets[target_index].shard_index;
  const HostId lead = frame.gather.lead;
  const CallKey key(frame.gather.GetKey(), shard_index);
  auto found = calls_.find(key);
  // A hedge that the queue has dropped never ran, and must not answer for the failover.
  if (found != calls_.end() && found->second.IsDroppedHedge() && !frame.is_hedge) {
    EraseCall(found->second);
    found = calls_.end();
  }
  const bool is_new = found == calls_.end();
  if (is_new && expired_calls_.Contains(frame.gather, frame.issue_time + frame.time_left)) {
    ++services_.metrics.requests_expired;
    return;
  }
  if (is_new && !frame.body) {
    const bool is_arriving = router_.IsDownloading(key.first, shard_index);
    return transmitter_.Post(
        lead, CallProgressFrame{key.first, shard_index,
                                is_arriving ? CallProgress::kRunning : CallProgress::kUnknown});
  }
  const bool is_declinable =
      frame.body && (frame.body->declinable_targets >> target_index & 1) != 0;
  const CallVerdict verdict =
      is_new && is_declinable ? JudgeCall(frame, deadline, is_read_late) : CallVerdict::kRun;
  if (verdict == CallVerdict::kDecline) return SendDecline(lead, key);
  const bool is_trial = verdict == CallVerdict::kRunAsTrial;
  const Result<Call*> started =
      is_new ? StartCall(frame, key, deadline, payload, is_trial) : &found->second;
  if (!started) return SendError(lead, key, started.error().code, AsBytes(started.error().message));
  Call& call = **started;
  if (frame.body) call.is_declinable = is_declinable;
  if (!is_new) {
    const bool is_promoted = call.spare_reason == SpareReason::kHedge && !frame.is_hedge;
    UpdateCall(call, frame.status, frame.body ? frame.body->cost : call.cost,
               is_promoted ? SpareReason::kNone : call.spare_reason);
    // The lead still counts on this call, so the proposal or its answer may have been lost.
    if (call.state == CallState::kWaiting && call.spare_reason == SpareReason::kRejected &&
        call.status != Status::kDemoted) {
      SendProposal(call, {});
    }
  }
  // A relayed request without a grant can arrive after the grant that followed it.
  if (!is_new && frame.min_announced_size > 0) return;
  call.min_announced_size = frame.min_announced_size;
  // A retry grants little, but does not revoke a grant that is still unused.
  const uint64_t unused_size = call.IsUnanswered() ? call.grant.size : 0;
  call.grant = {.size = std::max<uint64_t>(frame.granted_size, unused_size),
                .service_class = frame.service_class,
                .expiry = grant_expiry};
  if (is_trial) return SendDecline(lead, key, CallProgress::kTrial);
  // A lead that issues the body again has returned from another replica, and expects a response.
  const bool is_reissued = !is_new && frame.body && deadline - frame.time_left > call.arrival_time;
  if (!frame.is_retry && !is_reissued) return Respond(call);
  if (!is_new) {
    // A retry that was already in the socket when the last response left needs no other.
    if (!frame.is_retry || services_.now - services_.socket_delay >= call.response_time)
      RespondToRetry(call);
    return;
  }
  call.response_time = services_.now;
  transmitter_.Post(lead, CallProgressFrame{key.first, shard_index, CallProgress::kStarted});
}

void CallServer::RespondToRetry(Call& call) {
  const auto [key, shard_index] = call.key;
  const HostId lead = call.spec.lead;
  if (call.IsUnanswered()) return ReportUnansweredCall(call, /*is_acknowledgement=*/false);
  // A lead that has the announcement grants nothing in its retry.
  const auto* message = sender_.Find(key, lead, shard_index);
  if (message != nullptr &&
      (call.grant.size == 0 || message->GetState() == OutboundTransferState::kQueued)) {
    ReportQueuedReply(call);
    if (call.grant.size == 0) return;
  } else if (call.state == CallState::kAnnounced) {
    if (++call.retry_count >= 2 && call.payload->GetSize() > kMaxSmallReplyBytes)
      ports_.GetPeers().CheckPathMtu(lead);
    // A lead that gets this frame before any reply has lost one.
    if (ports_.GetPeers().HasCapability(lead, Capability::kHostHealth))
      transmitter_.Post(lead, CallProgressFrame{key, shard_index, CallProgress::kRepeated});
  }
  Respond(call);
}

void CallServer::ReportUnansweredCall(Call& call, bool is_acknowledgement) {
  CallProgressFrame frame{
      call.key.first, call.key.second,
      call.state == CallState::kWaiting ? CallProgress::kWaiting : CallProgress::kRunning};
  frame.remaining_time_us =
      (call.service == nullptr || call.service->health.CheckStall()
           ? call.deadline - services_.now
           : std::min(call.service->pool.EstimateRemainingTime(call), call.timeout)) /
      1us;
  frame.is_acknowledgement = is_acknowledgement;
  call.response_time = services_.now;
  if (call.rival_time == Duration::zero()) SetAckTime(call, kNever);
  transmitter_.Post(call.spec.lead, frame);
}

void CallServer::SetAckTime(Call& call, Time time) {
  if (call.ack_time != kNever) calls_by_ack_time_.erase({call.ack_time, call.key});
  call.ack_time = time;
  if (time != kNever) calls_by_ack_time_.emplace(time, call.key);
}

void CallServer::AcknowledgeCalls() {
  while (!calls_by_ack_time_.empty() && calls_by_ack_time_.begin()->first <= services_.now) {
    Call& call = calls_.at(calls_by_ack_time_.begin()->second);
    SetAckTime(call, kNever);
    if (call.rival_time > Duration::zero()) {
      CancelCall(call, call.rival_time);
    } else if (call.state == CallState::kWaiting && call.is_declinable && call.service != nullptr &&
               call.service->health.CheckStall()) {
      SendDecline(call.spec.lead, call.key);
      EraseCall(call);
    } else if (call.IsUnanswered()) {
      ReportUnansweredCall(call, /*is_acknowledgement=*/true);
    } else if (const auto* message = sender_.Find(call.key.first, call.spec.lead, call.key.second);
               message != nullptr && message->GetState() == OutboundTransferState::kQueued) {
      ReportQueuedReply(call, /*is_acknowledgement=*/true);
    }
  }
}

Result<Call*> CallServer::StartCall(const RequestFrame& frame, CallKey key, Time deadline,
                                    PayloadRef& payload, bool is_trial) {
  const RequestBody& body = *frame.body;
  // The fetch of a long status is no new work, but the rest of an earlier call's answer.
  const bool is_fetch = AsText(body.service).starts_with(kStatusServicePrefix);
  if (is_draining_ && !is_fetch)
    return MakeError(ErrorCode::kUnavailable, "host {} is draining", services_.options.host);
  if (is_fetch && expected_fetch_count_ > 0) --expected_fetch_count_;
  const Result<Service*> service =
      service_table_.Authorize({body.service_owner_uid, AsText(body.service)}, body.caller_uid);
  if (!service) return tl::unexpected(service.error());
  if (auto share = unanswered_counts_.CheckShare(services_.options, body.caller_uid,
                                                 services_.options.max_coflow_count);
      !share)
    return tl::unexpected(share.error());
  if (auto room = MakeRoomForCall(body.caller_uid, body.payload.size()); !room)
    return tl::unexpected(room.error());
  Call& call = calls_[key];
  call.key = key;
  call.spec = MakeGatherSpec(frame.gather, body, frame.issue_time + frame.time_left);
  call_counts_.Add(call.spec.owner_uid);
  unanswered_counts_.Add(call.spec.owner_uid);
  memory_bytes_.Add(call.spec.owner_uid, kCallOverheadBytes);
  call.deadline = deadline;
  call.status = sender_.MergeStatus(key.first, frame.status);
  call.spare_reason = frame.is_hedge || is_trial ? SpareReason::kHedge : SpareReason::kNone;
  call.is_trial = is_trial;
  call.service = *service;
  call.service_key = call.service->health.GetKey();
  ports_.GetShedder().RecordFlows(body.caller_uid, 1);
  call.call_id = ++last_call_id_;
  call.timeout = body.timeout;
  call.cost = body.cost;
  call.tree_call_count = std::min<uint32_t>(body.shard_count * body.sibling_count, kMaxShardCount);
  call.shedding_rank = body.shedding_rank;
  call.failover_count = body.failover_count;
  call.arrival_time = services_.now;
  // The least ack delay means this iteration, before the handler can crash the process.
  if (body.ack_delay_us > 0 && !is_trial)
    SetAckTime(call, services_.now + (body.ack_delay_us - 1) * 1us);
  calls_by_deadline_.emplace(deadline, key);
  unanswered_calls_.emplace(deadline, call.call_id);
  if (!payload) payload = MemoryPayload::Copy(body.payload);
  unanswered_bytes_.Add(call.spec.owner_uid, kCallOverheadBytes);
  SetPayload(call, payload);
  call.service->queue.AddReplyDelay(body.reply_delay_us * 1us);
  call.service->queue.Insert(call);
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

void CallServer::SendProposal(const Call& call, std::vector<CoflowId> competitors) {
  transmitter_.Post(call.spec.lead,
                    GatherProposalFrame{.key = call.key.first,
                                        .cause = {.host = services_.options.host,
                                                  .side = PortSide::kEgress,
                                                  .competitors = std::move(competitors),
                                                  .bottleneck = Bottleneck::kHandler},
                                        .shard_index = call.key.second,
                                        .cost = call.cost});
}

const Call* CallServer::FindRunningCall(ClientId client, uint64_t call_id) {
  const Service* service = service_table_.FindServiceOfCall(client, call_id);
  return service == nullptr ? nullptr : service->pool.FindCall(call_id);
}

void CallServer::ReportNestedDemotion(NestedDemotion demotion) {
  const Call* running = FindRunningCall(demotion.client, demotion.parent_call_id);
  if (running == nullptr || running->status != Status::kPending || running->proposal_retry) return;
  Call& call = calls_.at(running->key);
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

void CallServer::RecordNestedCost(ClientId client, uint64_t call_id, const NestedCost& cost) {
  if (const Call* running = FindRunningCall(client, call_id))
    calls_.at(running->key).nested_cost.Merge(cost);
}

bool CallServer::IsUnfinished(const Call& call) {
  const auto* message = sender_.Find(call.key.first, call.spec.lead, call.key.second);
  return call.state <= CallState::kAnswered || (message != nullptr && !message->IsFinished());
}

void CallServer::ScheduleReplyCheck(const Call& call, uint32_t count) {
  if (call.deadline < services_.now + kMinCheckedTimeLeft || !IsUnfinished(call)) return;
  reply_checks_.push_back(
      {services_.now + LeadProber::kProbeInterval, call.key, call.call_id, count});
  reply_check_timer_.SetIfEarlier(reply_checks_.front().time);
}

void CallServer::CheckUnsentReplies() {
  for (size_t count = 0; !reply_checks_.empty(); ++count) {
    const ReplyCheck check = reply_checks_.front();
    if (check.time > services_.now || count == kMaxChecksPerTimeout)
      return reply_check_timer_.Set(std::max(check.time, services_.now + kMinCheckInterval));
    reply_checks_.pop_front();
    const auto found = calls_.find(check.key);
    if (found == calls_.end()) continue;
    Call& call = found->second;
    if (call.call_id != check.call_id || !IsUnfinished(call)) continue;
    lead_prober_.ProbeLead(call.spec.lead);
    // A lead that does not need the reply responds with a cancellation.
    // The notice that a caller has resumed can be lost, and the caller can pause again.
    const bool has_paused = call.pause_expiry != Time::min();
    if (check.count % kChecksBeforeReport == 0 && (has_paused || std::has_single_bit(check.count)))
      ReportQueuedReply(call);
    ScheduleReplyCheck(call, check.count + 1);
  }
}

void CallServer::ReportQueuedReply(Call& call, bool is_acknowledgement) {
  // The lead confirms a pause in its response.
  call.pause_expiry = std::min(call.pause_expiry, services_.now + LeadProber::kProbeInterval);
  const auto [key, shard_index] = call.key;
  CallProgressFrame frame{key, shard_index, CallProgress::kQueued};
  frame.is_port_uncontended = !ports_.GetEgress().HasOtherQueuedDemand(key);
  frame.is_acknowledgement = is_acknowledgement;
  transmitter_.Post(call.spec.lead, frame);
}

bool CallServer::HasUnfinishedCalls() {
  if (expected_fetch_count_ > 0) return true;
  return std::ranges::any_of(calls_, [&](const auto& entry) { return IsUnfinished(entry.second); });
}

bool CallServer::EvictFinishedCalls(uint32_t uid, size_t call_count, uint64_t size) {
  const NodeOptions& options = services_.options;
  const MemoryBudget& memory = services_.memory;
  const uint64_t new_bytes =
      static_cast<uint64_t>(kPayloadMemoryFactor * size) + call_count * kCallOverheadBytes;
  const auto fits = [&] {
    return calls_.size() + call_count <= options.max_coflow_count && memory.HasRoom(new_bytes);
  };
  const auto can_retain = [&] {
    return memory.GetUsedBytes() + new_bytes <= kRetainedQuotaShare * memory.quota_bytes ||
           memory.call_bytes + new_bytes <= kMinRetainedQuotaShare * memory.quota_bytes;
  };
  const uint64_t max_skipped_count = kMinSkippedCallCount + size / kBytesPerSkippedCall;
  const uint64_t share_bytes = GetUserLimit(options, memory.quota_bytes);
  // Only replies may exceed the share, because those can be evicted for another user.
  if (call_count > 0 &&
      unanswered_bytes_.GetCount(uid) + router_.GetDownloadBytes(uid) >= share_bytes) {
    return false;
  }
  const auto exceeds_user_limit = [&] {
    // Reassembly evicts no unsent reply, so it keeps a quarter of the rest.
    const uint64_t max_user_bytes = memory.quota_bytes - (memory.quota_bytes - share_bytes) / 4;
    return GetUserBytes(uid) >= share_bytes && GetUserBytes(uid) + new_bytes > max_user_bytes;
  };
  // An evicted call may have to run again, so an unsent reply only makes room for a refused one.
  const auto can_evict = [&](const Call& call) {
    if (!IsUnfinished(call)) return true;
    return new_bytes > 0 && (!fits() || exceeds_user_limit()) &&
           (call.spec.owner_uid == uid || GetUserBytes(uid) < share_bytes) &&
           (services_.now < call.pause_expiry || lead_prober_.IsSilent(call.spec.lead));
  };
  for (uint64_t skipped_count = 0; !fits() || !can_retain();) {
    if (skipped_count >= std::min<uint64_t>(finished_calls_.size(), max_skipped_count)) {
      if (new_bytes == 0) return fits();
      if (exceeds_user_limit()) return false;
      router_.EvictRelayedPayloads(new_bytes);
      const bool is_below_count_share =
          call_counts_.GetCount(uid) < GetUserLimit(options, options.max_coflow_count);
      if (GetUserBytes(uid) < share_bytes)
        EvictExcessReplies(is_below_count_share ? call_count : 0, new_bytes);
      return fits();
    }
    Call& call = *finished_calls_.front();
    if (!can_evict(call)) {
      ++skipped_count;
      finished_calls_.splice(finished_calls_.end(), finished_calls_, finished_calls_.begin());
    } else {
      ++services_.metrics.calls_evicted;
      EraseCall(call);
    }
  }
  return true;
}

void CallServer::EvictExcessReplies(size_t call_count, uint64_t size) {
  const NodeOptions& options = services_.options;
  const uint64_t share_bytes = GetUserLimit(options, services_.memory.quota_bytes);
  const uint64_t share_count = GetUserLimit(options, options.max_coflow_count);
  const auto has_excess = [&](uint32_t uid) {
    const bool has_excess_bytes =
        !services_.memory.HasRoom(size) && GetUserBytes(uid) > share_bytes;
    const bool has_excess_calls = calls_.size() + call_count > options.max_coflow_count &&
                                  call_counts_.GetCount(uid) > share_count;
    return (has_excess_bytes || has_excess_calls) &&
           call_counts_.GetCount(uid) > unanswered_counts_.GetCount(uid);
  };
  while (std::ranges::any_of(memory_bytes_.GetCounts(),
                             [&](const auto& entry) { return has_excess(entry.first); })) {
    Call& call = *finished_calls_.front();
    if (!has_excess(call.spec.owner_uid)) {
      finished_calls_.splice(finished_calls_.end(), finished_calls_, finished_calls_.begin());
      continue;
    }
    if (IsUnfinished(call)) {
      const std::string message = fmt::format(
          "host {} evicted the reply for another user, because the calls of uid {} exceed "
          "user_quota_share {} of memory_quota_bytes {} or max_coflow_count {}",
          options.host, call.spec.owner_uid, options.user_quota_share, services_.memory.quota_bytes,
          options.max_coflow_count);
      SendError(call.spec.lead, call.key, ErrorCode::kResourceExhausted, AsBytes(message));
    }
    ++services_.metrics.calls_evicted;
    EraseCall(call);
  }
}

Result<> CallServer::MakeRoomForCall(uint32_t uid, uint64_t request_size) {
  if (EvictFinishedCalls(uid, 1, request_size)) return {};
  return MakeError(ErrorCode::kResourceExhausted,
                   "host {} already has {} unfinished calls with {} bytes, and uses {} of "
                   "memory_quota_bytes {}; the calls and requests of uid {} take {} bytes, and "
                   "user_quota_share is {}",
                   services_.options.host, calls_.size(), cached_bytes_,
                   services_.memory.GetUsedBytes(), services_.memory.quota_bytes, uid,
                   GetUserBytes(uid), services_.options.user_quota_share);
}

void CallServer::FinishCall(Call& call, CallState state) {
  unanswered_bytes_.Remove(call.spec.owner_uid,
                           kCallOverheadBytes + EstimateMemoryBytes(call.payload));
  SetState(call.state, state);
  call.service = nullptr;
  // A reply can also wait at the egress port.
  if (state != CallState::kAnswered || !ports_.GetEgress().HasOtherQueuedDemand(call.key.first))
    SetAckTime(call, kNever);
  unanswered_counts_.Remove(call.spec.owner_uid);
  unanswered_calls_.erase({call.deadline, call.call_id});
  call.eviction_position = finished_calls_.insert(finished_calls_.end(), &call);
}

void CallServer::HandleAnswer(ClientId client, AnswerRequest answer) {
  Call* const answered_call = service_table_.HandleAnswer(client, answer);
  if (answered_call == nullptr) return;
  Call& call = *answered_call;
  SetPayload(call, nullptr);
  if (services_.now >= call.deadline || call.rival_time > Duration::zero())
    return FinishCall(call, CallState::kCancelled);
  if (!answer.is_declined) call.failed_run = FailedRun::kReturned;
  Result<PayloadRef> reply = std::move(answer.result).and_then(MakeResident);
  if (!reply) {
    if (IsTruncatedStatus(reply.error().message)) {
      // A bridge fetches it at once. A library's caller, or one that has failed over, never does.
      constexpr Duration kFetchTimeout = 1s;
      ++expected_fetch_count_;
      fetch_timer_.Set(std::max(std::min(call.deadline, services_.now + kFetchTimeout),
                                fetch_timer_.IsSet() ? fetch_timer_.GetTime() : services_.now));
    }
    FailCall(call, reply.error());
    if (answer.is_declined) EraseCall(call);
    return;
  }
  if (const uint64_t size = (*reply)->GetSize();
      !EvictFinishedCalls(call.spec.owner_uid, 0, size)) {
    return FailCall(call, {ErrorCode::kResourceExhausted,
                           fmt::format("a reply of {} bytes exceeds what memory_quota leaves on "
                                       "host {}, which holds {} bytes of other calls",
                                       size, services_.options.host, cached_bytes_)});
  }
  FinishCall(call, CallState::kAnswered);
  SetPayload(call, std::move(*reply));
  call.checksum = answer.checksum;
  Respond(call);
  ScheduleReplyCheck(call, 1);
}

void CallServer::SetPayload(Call& call, PayloadRef payload) {
  if (call.payload) cached_bytes_ -= call.payload->GetSize();
  memory_bytes_.Add(call.spec.owner_uid, EstimateMemoryBytes(payload));
  memory_bytes_.Remove(call.spec.owner_uid, EstimateMemoryBytes(call.payload));
  if (call.IsUnanswered()) {
    unanswered_bytes_.Add(call.spec.owner_uid, EstimateMemoryBytes(payload));
    unanswered_bytes_.Remove(call.spec.owner_uid, EstimateMemoryBytes(call.payload));
  }
  services_.memory.call_bytes = memory_bytes_.GetTotal();
  call.payload = std::move(payload);
  if (call.payload) cached_bytes_ += call.payload->GetSize();
}

void CallServer::FailCall(Call& call, const Error& error) {
  FinishCall(call, CallState::kFailed);
  call.error_code = error.code;
  SetPayload(call, MemoryPayload::Copy(AsBytes(error.message)));
  Respond(call);
}

void CallServer::Respond(Call& call) {
  if (call.state == CallState::kFailed) {
    SendError(call.spec.lead, call.key, call.error_code, call.payload->GetResidentBytes(),
              call.failed_run, call.nested_cost.failover_count);
  } else if (call.HasReply() && call.payload->GetSize() >= call.min_announced_size) {
    SendReply(call);
  }
}

void CallServer::SendReply(Call& call) {
  const auto [key, shard_index] = call.key;
  const HostId lead = call.spec.lead;
  const Bytes bytes = call.payload->GetResidentBytes();
  call.status = sender_.MergeStatus(key, call.status);
  const ReplyFrame frame{
      .key = key,
      .shard_index = shard_index,
      .status = call.status,
      .size = bytes.size(),
      .checksum = call.checksum,
      .handler_time_us = call.handler_time_us,
      .queue_time_us = call.queue_time_us,
      .optional_wait_us = static_cast<uint32_t>(call.nested_cost.optional_wait / 1us)};
  const size_t header_size =
      kMaxReplyHeaderBytes + (frame.optional_wait_us > 0 ? kMaxOptionalWaitBytes : 0);
  SetState(call.state, CallState::kAnnounced);
  call.response_time = services_.now;
  const bool is_one_granted_datagram =
      bytes.size() <= call.grant.size && services_.now <= call.grant.expiry &&
      bytes.size() + header_size <= transmitter_.GetMaxPlaintextSize(lead);
  if (is_one_granted_datagram && !sender_.HasGather(key) &&
      ports_.GetEgress().TrySendQueryDatagram(lead, call.spec, call.deadline, call.status, frame,
                                              bytes)) {
    return;
  }
  MessageSender::Message& message =
      sender_.Add(key, call.spec, call.deadline, call.status, lead, shard_index, call.payload);
  message.announcement = frame;
  message.Announce(call.grant);
}

void CallServer::SendError(HostId lead, CallKey key, ErrorCode code, Bytes message, FailedRun run,
                           uint8_t nested_failover_count) {
  ++services_.metrics.call_errors_sent;
  const size_t size = std::min({message.size(), kMaxShardErrorBytes,
                                transmitter_.GetMaxPlaintextSize(lead) - kMaxErrorHeaderBytes});
  CallProgressFrame frame{key.first, key.second, CallProgress::kFailed, code, message.first(size)};
  frame.run = run;
  frame.nested_failover_count = nested_failover_count;
  transmitter_.Post(lead, frame);
}

void CallServer::HandleStatus(HostId peer, const GatherStatusFrame& frame) {
  if (peer == frame.gather.lead) router_.Forward(frame);
  const CoflowKey key = frame.gather.GetKey();
  if (frame.status == Status::kDemoted) sender_.MergeStatus(key, frame.status);
  for (const auto [host, shard_index] : frame.targets) {
    if (frame.status == Status::kMissed) router_.CancelDownload(key, {host, shard_index});
    if (host != services_.options.host) continue;
    const auto found = calls_.find(CallKey(key, shard_index));
    if (found == calls_.end()) continue;
    Call& call = found->second;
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
    if (Service* service = service_table_.Find(call.service_key))
      service->health.RecordOvertakenError();
  }
  CancelCall(call, rival_time);
}

void CallServer::CancelCall(Call& call, Duration rival_time) {
  if (call.IsUnanswered()) {
    ++services_.metrics.calls_cancelled;
    if (call.state == CallState::kRunning) {
      call.service->pool.Cancel(call, std::max(rival_time, call.rival_time));
    } else if (call.service != nullptr) {
      call.service->queue.Remove(call);
    }
    FinishCall(call, CallState::kCancelled);
  } else if (call.state == CallState::kAnnounced) {
    sender_.Remove(call.key.first, call.spec.lead, call.key.second);
  }
  SetState(call.state, CallState::kCancelled);
  SetAckTime(call, kNever);
  SetPayload(call, nullptr);
}

void CallServer::EraseCall(Call& call) {
  if (call.is_expired) expired_calls_.Add(call.key.first, call.spec);
  CancelCall(call);
  const CallKey key = call.key;
  finished_calls_.erase(call.eviction_position);
  calls_by_deadline_.erase({call.deadline, key});
  call_counts_.Remove(call.spec.owner_uid);
  memory_bytes_.Remove(call.spec.owner_uid, kCallOverheadBytes);
  services_.memory.call_bytes = memory_bytes_.GetTotal();
  calls_.erase(key);
}

// ExpiredCalls covers other gathers too, so it gets only deadlines that a slower lead has reached.
void CallServer::ExpireCall(Call& call) {
  const Time latest_deadline = call.deadline + Scale(call.timeout, kClockRateTolerance);
  if (std::exchange(call.is_expired, true) || services_.now >= latest_deadline) {
    return EraseCall(call);
  }
  CancelCall(call);
  calls_by_deadline_.erase({std::exchange(call.deadline, latest_deadline), call.key});
  calls_by_deadline_.emplace(call.deadline, call.key);
}

void CallServer::Poll() {
  while (!calls_by_deadline_.empty() && calls_by_deadline_.begin()->first <= services_.now) {
    ExpireCall(calls_.at(calls_by_deadline_.begin()->second));
  }
  if (services_.memory.GetReassemblyBytes() > 0)
    EvictFinishedCalls(/*uid=*/0, /*call_count=*/0, /*size=*/0);
  services_.memory.can_evict_calls =
      !finished_calls_.empty() && !IsUnfinished(*finished_calls_.front());
  WorkerEvents events = service_table_.Poll();
  for (const auto& [call, time] : events.overruns) {
    transmitter_.Post(call->spec.lead, HandlerOverrunFrame{call->key.first, call->key.second,
                                                           static_cast<uint32_t>(time / 1us)});
  }
  for (auto& [call, competitors] : events.rejections) {
    SendProposal(*call, std::move(competitors));
  }
  AcknowledgeCalls();
  if (calls_.empty()) return expiry_timer_.Stop();
  // A handler is told of its deadline punctually. Answered calls only hold memory, so they usually
  // expire in a wake-up that has another cause.
  const Time deadline = calls_by_deadline_.begin()->first;
  const Time timeout =
      std::min({unanswered_calls_.empty() ? kNever : unanswered_calls_.begin()->first,
                calls_by_ack_time_.empty() ? kNever : calls_by_ack_time_.begin()->first,
                RoundUpToSecond(deadline + 1s)});
  if (timeout != expiry_timer_.GetTime()) expiry_timer_.Set(timeout);
}

}  // namespace coflow
