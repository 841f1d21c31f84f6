#include "core/gather/gather.h"

#include <fmt/format.h>

#include <bit>

#include "base/check.h"
#include "base/request_prefix.h"
#include "core/gather/gather_tuning.h"
#include "core/gather/reply_timing.h"

namespace coflow {
namespace {

constexpr uint8_t kMaxMixedReplyCount = 3;
// The bounds on the tentative results that a gather holds back. A caller may stop long before its
// deadline, so they wait only as long as the first has taken, or for kMinTentativeTime.
constexpr Duration kMinTentativeTime = 20ms;
constexpr uint64_t kMaxTentativeBytes = 16 << 20;
// For how long a service gets no partial version after one has been overruled too late.
constexpr Duration kPartialVersionBackoff = 15s;
// For how long a service's gathers wait longer after a sibling has contradicted a released reply.
constexpr Duration kLateConflictLifetime = 15s;

Duration GetCallTime(const ReplyFrame& frame) {
  return frame.queue_time_us * 1us + frame.handler_time_us * 1us;
}

SelectionTerms MakeSelectionTerms(const GatherRequest& request, uint32_t caller_uid,
                                  ServiceHistory& history, const DelayModel& delays,
                                  std::mt19937_64& random) {
  const Duration response_time =
      history.GetHandlerTime().GetBound(kGatherTuning.recovery.hedge_deviation_count) +
      delays.GetUsualDelay();
  // From half of the wait that counts as an overload, a growing share of the gathers uses all
  // zones.
  const double overload =
      history.GetQueueTime().GetTimeoutShare() / kGatherTuning.recovery.max_queue_share;
  const bool has_spare_time = 4 * response_time < request.timeout;
  // A gather without the time for hedges misses if any of its hosts turns slow, so it uses few. It
  // leaves half of their idle workers to other gathers.
  const uint32_t concurrent_call_count =
      has_spare_time ? 1 : std::max(history.GetIdleWorkerCount() / 2, 1U);
  return {.service = ComputeServiceKey(request.service_owner_uid.value_or(caller_uid),
                                       request.service, request.served_version.value_or("")),
          .queue_time = Scale(request.timeout, history.GetQueueTime().GetTimeoutShare()),
          .has_spare_time = has_spare_time,
          .prefers_own_zone = !request.IsById() || overload < 0.5 ||
                              2 * overload - 1 < std::generate_canonical<double, 32>(random),
          .concurrent_call_count = concurrent_call_count};
}

BatchTerms MakeBatchTerms(Ports& ports, const GatherRequest& request, uint32_t caller_uid,
                          ServiceHistory& history) {
  IngressPort& ingress = ports.GetIngress();
  BatchTerms terms{
      .uid = caller_uid,
      .deadline = request.deadline,
      .reply_work = ComputeReplyWork(ports.GetServices(), history.GetReplySize().Get(1))};
  // On a busy link, the order of the plan matters more than the cost of datagrams.
  const bool is_link_busy =
      ingress.GetPlannedTime() >
          Scale(request.timeout, kGatherTuning.requests.busy_timeout_share) &&
      ingress.GetCapacity().GetBottleneck(terms.reply_work) != Bottleneck::kCpu;
  // Members have no sample, so replies of unknown size would each reserve their whole grant.
  const LogAverage& size = history.GetReplySize();
  const bool needs_sample = !size.IsStable() && 2 * size.Get(2) > ports.GetServices().options.mtu;
  if (history.HasShortCalls() && !needs_sample && !is_link_busy)
    terms.latency = ingress.GetRtt().GetBase() + history.GetHandlerTime().GetBound(2);
  return terms;
}

}  // namespace

Gather::Gather(GatherResources& resources, const GatherId& id, RequestHandle handle,
               const Query& query, GatherRequest request, std::shared_ptr<ServiceHistory> history,
               GatherVersion version)
    : InboundGroup(resources.ports, id.GetKey(), resources.buffers, resources.proposals),
      resources_(resources),
      services_(resources.ports.GetServices()),
      handle_(handle),
      query_(query),
      table_(MakeSelectionTerms(request, query.uid, *history, resources.model.delays,
                                services_.random),
             std::move(request.shards), std::move(request.preferences), resources.model.selector,
             resources.ports.GetIngress()),
      request_(std::move(request)),
      history_(std::move(history)),
      version_(std::move(version)),
      writer_(resources.ports, resources.router, resources.model.selector, *this, id, request_,
              table_, query.uid, version_),
      ack_delay_(ChooseAckDelay(history_->GetHandlerTime(), request_.timeout)),
      batch_(resources.batcher.AddGather(
          *this, table_, MakeBatchTerms(resources.ports, request_, query.uid, *history_))),
      scheduler_(resources.ports, request_, table_, writer_, *history_, batch_->first_host),
      switcher_(resources.ports, request_, table_, scheduler_, writer_, resources.model, *history_),
      monitor_(resources.ports, request_, *this, table_, scheduler_, switcher_, resources.model,
               history_->GetHandlerTime(), ack_delay_),
      cost_(request_, table_.GetSize()),
      timer_(services_.timers, [this] { HandleTimeout(); }) {
  if (version_.GetSharedTree()->forbids_partial_version ||
      services_.now < history_->GetPartialVersionTime()) {
    writer_.ForbidPartialVersion();
  }
  writer_.SetCost(cost_.Get());
  writer_.SetDelays(resources.model.delays, ack_delay_);
  resources.model.retry_budget.AddRequests(table_.GetSize());
  history_->GetHedgeBudget().AddRequests(table_.GetSize());
  history_->GetFailoverBudget().AddRequests(table_.GetSize());
  // The lead decides before the client library's timer would.
  const Duration delay = std::min(
      kGatherTuning.decision.caller_delay + 2 * services_.timer_lateness, request_.timeout / 8);
  demotion_deadline_ = request_.deadline - GetMinRiskGuard(request_.timeout) - delay;
  const Duration rtt = resources.ports.GetTransmitter().GetRtt().GetBase();
  Schedule(writer_.MakeSpec(),
           {.deadline = request_.deadline,
            .completion_delay = std::min(delay + rtt, request_.timeout / 4),
            .decision_deadline =
                demotion_deadline_ - std::min(kMinPlanExpiry + delay, request_.timeout / 8)});
  UpdateDemand();
  RequestPoll();
}

uint64_t Gather::SumRequestBytes() const {
  uint64_t size = 0;
  for (const PayloadRef& payload : request_.requests) size += payload->GetSize();
  return size;
}

void Gather::Activate() {
  if (phase_ == Phase::kWaiting) SetState(phase_, Phase::kPlanning);
  UpdatePortNeed();
  RequestPoll();
}

PortWork Gather::EstimateUnannouncedWork() const {
  return scheduler_.EstimateWork(GetUnannouncedCount());
}

bool Gather::IsEstimateReliable() const {
  const bool may_hide_outlier = history_->HasOutliers() && table_.GetCount(ShardState::kHeld) > 0;
  return GetUnannouncedCount() <= GetAnnouncedCount() && !may_hide_outlier && !HasSilentSenders() &&
         services_.now +
                 kGatherTuning.decision.admission_response_count * monitor_.ComputeResponseBound() <
             request_.deadline;
}

bool Gather::HasSilentSenders() const {
  // Once every reply has its grant, the last ones are those of the slowest hosts.
  if (GetUnannouncedCount() > 0 && table_.GetCount(ShardState::kHeld) == 0 &&
      table_.GetCount(ShardState::kUngranted) == 0) {
    return true;
  }
  if (GetUnannouncedCount() > 0 &&
      services_.now + monitor_.ComputeResponseBound() > request_.deadline)
    return true;
  return GetAnnouncedCount() == 0 || monitor_.HasSilentShards() ||
         table_.GetCount(ShardState::kRunning) > 0 || table_.GetCount(ShardState::kQueued) > 0 ||
         table_.GetCount(ShardState::kFailed) > 0;
}

bool Gather::CanGrantUnannounced(ServiceClass /*service_class*/) const {
  if (phase_ != Phase::kRunning || scheduler_.GetNextGrantTime() > services_.now) return false;
  // The replies to further requests would only wait in the memory of their senders.
  return table_.GetCount(ShardState::kRetrying) > 0 || table_.GetCount(ShardState::kHeld) == 0 ||
         !IsWaitingForMemory();
}

bool Gather::GrantUnannounced(ServiceClass service_class) {
  absl::InlinedVector<Gather*, 32> members;
  absl::InlinedVector<RequestScheduler*, 32> followers;
  for (Gather* member : batch_->members) {
    if (member != this && member->scheduler_.CanFollow(scheduler_) &&
        member->GetServiceClass() == service_class && !member->IsPaused() &&
        member->CanGrantUnannounced(service_class)) {
      members.push_back(member);
      followers.push_back(&member->scheduler_);
    }
  }
  if (!scheduler_.GrantNext(service_class, followers)) return false;
  members.push_back(this);
  for (Gather* member : members) {
    member->RecordRequests();
    member->RequestPoll();
  }
  return true;
}

void Gather::RecordRequests() {
  monitor_.RecordRequests();
  if (table_.GetCount(ShardState::kHeld) < table_.GetSize())
    resources_.batcher.RecordRequests(batch_);
}

void Gather::UpdateBatch() {
  if (phase_ == Phase::kEnded) std::erase(batch_->members, this);
  if (is_answered_) return;
  is_answered_ =
      phase_ == Phase::kEnded ||
      table_.GetRespondedCount() >= kGatherTuning.batches.answered_share * table_.GetSize();
  if (is_answered_) resources_.batcher.RecordAnswer(*batch_);
}

void Gather::UpdateDemand() {
  SetUnannouncedCount(table_.GetSize() - GetUnreceivedCount() -
                      table_.GetCount(ShardState::kDelivered) -
                      table_.GetCount(ShardState::kFailed));
}

// Demoted gathers must not keep new ones waiting.
bool Gather::IsDisplaced() const {
  return phase_ == Phase::kRunning && GetStatus() == Status::kDemoted &&
         resources_.planned_count > services_.options.gather.max_planned_count / 2;
}

// Each Poll of the port visits every planned gather. So if there are many, one that only awaits
// small replies leaves the plan, however long its handlers take.
bool Gather::ComputePortNeed() const {
  if (phase_ != Phase::kRunning) return phase_ == Phase::kPlanning;
  const GatherParameters& parameters = services_.options.gather;
  if (IsDisplaced() || IsPaused()) return false;
  if ((needs_port_ && resources_.planned_count <= parameters.max_idle_planned_count) ||
      scheduler_.GetNextGrantTime() != kNever) {
    return true;
  }
  // Bytes that no host sends take no port time.
  if (monitor_.AreAllShardsSilent()) return false;
  return GetUnreceivedCount() > 0 ||
         resources_.ports.GetIngress().GetPortTime(MeasureSize().remaining) >
             request_.timeout / parameters.max_planned_count;
}

void Gather::UpdatePortNeed() {
  if (IsDisplaced()) resources_.displaced_gathers.emplace(request_.deadline, GetKey());
  if (ComputePortNeed() == needs_port_) return;
  needs_port_ = !needs_port_;
  resources_.planned_count += needs_port_ ? 1 : -1;
  auto& planned = resources_.planned_gathers[query_.uid];
  if (needs_port_) {
    planned.emplace(request_.deadline, GetKey());
  } else {
    planned.erase({request_.deadline, GetKey()});
  }
  resources_.has_new_demands |= needs_port_;
  UpdateHasWork();
}

void Gather::RequestPoll() {
  if (!std::exchange(is_poll_due_, true)) resources_.changed_keys.push_back(GetKey());
}

Shard* Gather::FindUnfinishedShard(uint64_t index, HostId peer) {
  return phase_ == Phase::kRunning ? table_.FindUnfinished(index, peer) : nullptr;
}

void Gather::HandleReply(HostId peer, const ReplyFrame& frame, PayloadRef verified_reply) {
  Shard* shard = FindUnfinishedShard(frame.shard_index, peer);
  if (shard == nullptr || !AcceptVersion(*shard, peer, frame)) return;
  if (!AcceptAnnouncement(*shard, peer, frame)) return;
  // The reserved port time has passed while a slow handler ran. Grants to other flows must still
  // leave room for these bytes, so they are charged again.
  if ((frame.ungranted_size > 0 || resources_.ports.GetIngress().GetChargedSize() > 0) &&
      scheduler_.IsSlowHandler(GetCallTime(frame))) {
    table_.ReleaseReservation(*shard, /*has_arrived=*/false);
  }
  if (frame.payload.size() == frame.size) {
    table_.ReleaseReservation(*shard, peer != services_.options.host);
    if (verified_reply) {
      monitor_.RecordTransfer(*shard, frame.size);
    } else {
      if (ComputeChecksum(frame.payload) != frame.checksum) return DiscardCorruptReply(*shard);
      ReplyArena::Buffer buffer = receivers_.arena.Allocate(frame.size, GetUnannouncedCount());
      CopyBytes(frame.payload, buffer.bytes.data());
      verified_reply = std::move(buffer.payload);
    }
    AddWholeFlow(frame.size);
    return AddResult(*shard, peer, frame.checksum, std::move(verified_reply));
  }
  const uint64_t granted_size = frame.size - frame.ungranted_size;
  table_.ExtendReservation(*shard, ComputeReplyWork(services_, granted_size));
  if (receivers_.direct_count == 0) overdue_time_ = ComputeOverdueTime(*shard);
  const bool is_direct = shard->receiver.emplace(receivers_, peer, frame).IsDirect();
  if (GetStatus() > frame.status && GetStatus() == Status::kDemoted && frame.ungranted_size > 0) {
    writer_.SendStatus({{{peer, shard->index}}}, Status::kDemoted);
  }
  AcceptData(*shard, 0, frame.payload);
  if (!is_direct && !shard->HasResult()) monitor_.RecordRequests();
}

bool Gather::RunsEarlierRelease(HostId host) const {
  const Peers& peers = resources_.ports.GetPeers();
  return !peers.HasCapability(host, Capability::kDirectory) && peers.GetBootId(host) != 0;
}

bool Gather::AcceptVersion(Shard& shard, HostId peer, const ReplyFrame& frame) {
  // A host of 0.6.0 will need the registrations without a version, so its siblings must not bind
  // others first.
  if (frame.tree_version && version_.WouldChangeTree(*frame.tree_version) &&
      table_.HasReplica([this](HostId host) { return RunsEarlierRelease(host); })) {
    version_.BindOtherServicesUnversioned();
  }
  const Result<GatherVersion::Verdict> verdict = version_.AddReply(
      request_, peer, frame, /*reports_nested_gathers=*/!RunsEarlierRelease(peer));
  if (!verdict) {
    const Error& error = verdict.error();
    HandleProgress(
        peer, {GetKey(), shard.index, CallProgress::kFailed, error.code, AsBytes(error.message)});
    return false;
  }
  if (version_.HasTentativeReplies() && tentative_expiry_ == kNever) {
    tentative_expiry_ =
        services_.now + std::max(GetAge(), std::min(request_.timeout / 8, kMinTentativeTime));
  }
  if (*verdict == GatherVersion::Verdict::kAccept) return true;
  if (services_.now >= tentative_expiry_)
    history_->SetLateConflictExpiry(services_.now + kLateConflictLifetime);
  if (version_.GetTentativeFinality() >= VersionFinality::kPartial &&
      GetAge() > request_.timeout / 2)
    history_->SetPartialVersionTime(services_.now + kPartialVersionBackoff);
  if (*verdict == GatherVersion::Verdict::kRestartGather) {
    DiscardTentativeReplies();
    return false;
  }
  if (peer != shard.host || shard.receiver) return false;
  ++services_.metrics.version_conflicts;
  writer_.RecordVersionConflict();
  shard.needs_body = true;
  shard.EndSilence();
  scheduler_.QueueRetry(shard);
  RequestPoll();
  return false;
}

Time Gather::GetCommitTime() const {
  if (phase_ == Phase::kEnded || delivered_bytes_ > kMaxTentativeBytes) return Time::min();
  // A later sibling may be unable to follow.
  if (version_.GetTentativeFinality() == VersionFinality::kPartial)
    return request_.deadline - request_.timeout / 4;
  const Time latest_time = GetStartTime() + request_.timeout / 2;
  return services_.now < history_->GetLateConflictExpiry()
             ? latest_time
             : std::min(tentative_expiry_, latest_time);
}

void Gather::EndTentativeReplies() {
  const bool is_full = version_.GetTentativeFinality() >= VersionFinality::kPartial &&
                       delivered_bytes_ > kMaxTentativeBytes;
  // A shard that is still to reply may need another version.
  if (is_full && phase_ != Phase::kEnded && GetUnannouncedCount() > 0) {
    version_.GetSharedTree()->forbids_partial_version = true;
    version_.DiscardReplies();
  } else if (version_.CommitReplies()) {
    return;
  }
  DiscardTentativeReplies();
}

void Gather::DiscardTentativeReplies() {
  ++services_.metrics.version_conflicts;
  progress_.results.clear();
  will_restart_ = miss_reason_ != MissReason::kCancelled;
  Stop(MissReason::kShardFailed);
}

void Gather::QueueRestart() {
  ++services_.metrics.gathers_stopped;
  GatherRequest request = request_;
  request.is_restarted = true;
  request.is_hedge = false;
  if (!request.IsById()) {
    for (const Shard& shard : table_.GetShards()) {
      ReplicaSet replicas = 1;
      while (table_.HasReplicaOutside(shard, replicas)) replicas = replicas << 1 | 1;
      request.shards.push_back(table_.ListReplicas(shard, replicas));
    }
  }
  resources_.restarts.push_back(
      {handle_, query_, std::move(request), version_.GetSharedTree(), is_parent_demoted_});
}

Time Gather::ComputeOverdueTime(const Shard& shard) const {
  return shard.announcement_time +
         resources_.ports.GetTransmitter().GetRtt().GetRetransmissionTimeout();
}

void Gather::StartOverdueTransfers() {
  overdue_time_ = kNever;
  for (Shard& shard : table_.GetShards()) {
    if (!shard.receiver || !shard.receiver->IsDirect()) continue;
    if (const Time time = ComputeOverdueTime(shard); time > services_.now) {
      overdue_time_ = std::min(overdue_time_, time);
    } else {
      shard.receiver->StartTransfer();
    }
  }
  UpdateDemand();
}

bool Gather::AcceptAnnouncement(Shard& shard, HostId peer, const ReplyFrame& frame) {
  if (shard.receiver) {
    const HostId sender = shard.receiver->GetSender();
    if (peer == sender && frame.checksum == shard.receiver->GetChecksum()) {
      shard.EndSilence();
      AcceptData(shard, 0, frame.payload);
      return false;
    }
    // Another run of the handler may have other bytes, so only one run's are kept. The other
    // replica keeps its reply until this one is verified.
    const bool is_replaced = peer == sender || shard.receiver->IsStalled() ||
                             frame.payload.size() == frame.size ||
                             (shard.is_transfer_slow && sender == shard.first_host);
    if (!is_replaced) {
      AcceptData(shard, 0, {});
      return false;
    }
    shard.receiver.reset();
  }
  shard.optional_wait = std::min(frame.optional_wait_us, frame.handler_time_us) * 1us;
  shard.handler_time = frame.handler_time_us * 1us;
  shard.announcement_time = services_.now;
  StartTiming(shard, peer, GetStartTime(),
              CallTimes{frame.handler_time_us, frame.queue_time_us, frame.delays},
              (shard.expects_ack && HasOneAttempt(shard)) ||
                  resources_.ports.GetPeers().HasCapability(peer, Capability::kHostHealth));
  const Duration handler_time = GetCallTime(frame);
  table_.RecordRoundTrip(shard, peer, services_.now - shard.delivery_time - handler_time);
  shard.lateness = std::max(services_.now - shard.GetDueTime(handler_time), Duration::zero());
  scheduler_.RecordAnnouncement(shard, frame.size, handler_time);
  cost_.AddReply(shard.index, shard.handler_time);
  if (!monitor_.RecordAnnouncement(shard, peer, handler_time)) {
    history_->GetQueueTime().AddSample(frame.queue_time_us * 1us, request_.timeout,
                                       table_.GetSize());
  }
  shard.host = peer;
  return true;
}

void Gather::HandleData(HostId peer, const DataFrame& frame) {
  Shard* shard = FindUnfinishedShard(frame.flow_id, peer);
  if (shard != nullptr && shard->receiver && shard->receiver->GetSender() == peer) {
    AcceptData(*shard, frame.offset, frame.payload);
  } else if (shard != nullptr && shard->host == peer) {
    monitor_.HandleLostAnnouncement(*shard);
    RequestPoll();
  }
}

void Gather::AcceptData(Shard& shard, uint64_t offset, Bytes bytes) {
  ReplyReceiver& receiver = *shard.receiver;
  if (receiver.AcceptData(offset, bytes) > 0) {
    shard.progress_stage = FlowStage::kTransferring;
    shard.progress_time = services_.now;
    shard.EndSilence();
  }
  shard.host = receiver.GetSender();
  shard.wait_time = std::max(shard.wait_time, services_.now);
  if (shard.reservation != PortWork{}) {
    const uint64_t awaited_size = receiver.WasGranted() ? 0 : receiver.GetOutstandingSize();
    table_.ReleaseReservation(shard, shard.host != services_.options.host,
                              ComputePayloadWork(services_, awaited_size));
  }
  if (receiver.IsReceived()) {
    monitor_.RecordTransfer(shard, receiver.GetSize());
    PayloadRef reply = receiver.TakeVerifiedReply();
    // A repeated request runs an evicted call again, and a DataFrame does not name its run.
    const bool may_mix_runs =
        shard.is_hedged || shard.request_count > 1 + std::popcount(shard.failed_replicas);
    // Only repeated failures of the same reply show that it is corrupt.
    const uint64_t checksum = shard.receiver->GetChecksum();
    if (!reply && std::exchange(shard.failed_checksum, checksum) != checksum)
      shard.mixed_reply_count = 0;
    if (!reply && may_mix_runs && shard.mixed_reply_count < kMaxMixedReplyCount) {
      ++shard.mixed_reply_count;
      shard.receiver.reset();
      scheduler_.QueueRetry(shard);
      UpdateDemand();
      return RequestPoll();
    }
    if (!reply) return DiscardCorruptReply(shard);
    AddResult(shard, shard.host, shard.receiver->GetChecksum(), std::move(reply));
    return;
  }
  UpdateDemand();
  if (shard.state != ShardState::kReceiving) {
    // The monitor has no check scheduled for a shard whose retry is queued.
    if (shard.state == ShardState::kRetrying) monitor_.RecordRequests();
    table_.SetState(shard, ShardState::kReceiving);
    RequestPoll();
  }
}

// Datagrams are authenticated, so the sender's memory holds the wrong bytes, and a retry would
// return them again.
void Gather::DiscardCorruptReply(Shard& shard) {
  ++services_.metrics.checksum_failures;
  const std::string message =
      fmt::format("the reply of host {} for shard {} fails its checksum", shard.host, shard.index);
  HandleProgress(shard.host, {GetKey(), shard.index, CallProgress::kFailed, ErrorCode::kDataLoss,
                              AsBytes(message)});
}

void Gather::HandleProgress(HostId peer, const CallProgressFrame& frame) {
  Shard* shard = FindUnfinishedShard(frame.shard_index, peer);
  if (shard == nullptr) return;
  RequestPoll();
  if (frame.progress == CallProgress::kDeclined || frame.progress == CallProgress::kTrial) {
    if (!shard->receiver)
      switcher_.HandleDecline(*shard, peer, frame.progress == CallProgress::kTrial);
    return;
  }
  if (frame.progress == CallProgress::kRunning || frame.progress == CallProgress::kWaiting)
    history_->RecordIdleWorkerCount(frame.idle_worker_count);
  if (frame.progress != CallProgress::kFailed) {
    ShardTable::RecordProgress(*shard, peer, frame, services_.now);
    return monitor_.HandleProgress(*shard, peer, frame);
  }
  // Like a reply of that host's version, its refusal is overruled by a host that has no versions.
  if (frame.has_unversioned_match && !AcceptVersion(*shard, peer,
                                                    {.registration = RegistrationKind::kVersioned,
                                                     .finality = VersionFinality::kPartial})) {
    return;
  }
  shard->last_error =
      std::make_unique<Error>(Error{frame.error_code, std::string(AsText(frame.error_message))});
  if (shard->receiver && shard->receiver->GetSender() == peer) shard->receiver.reset();
  if (switcher_.TryFailOver(*shard, peer, frame)) return UpdateDemand();
  StartTiming(*shard, peer, GetStartTime(), frame.times, /*reports_delays=*/true);
  if (frame.run == FailedRun::kNone) {
    ShardResolver& resolver = resources_.model.resolver;
    *shard->last_error =
        resolver.ExplainFailure(request_, shard->index, std::move(*shard->last_error));
    shard->is_unserved = request_.IsById() && peer == services_.options.host &&
                         resolver.FindReplicas(request_, shard->index).empty();
    if (request_.version && RunsEarlierRelease(peer))
      shard->last_error->message = fmt::format("host {} runs 0.6.0, which has no versions", peer);
  }
  AddResult(*shard, peer, 0, tl::unexpected(*shard->last_error));
}

void Gather::AddResult(Shard& shard, HostId host, uint64_t checksum, Result<PayloadRef> result) {
  table_.SetState(shard, result ? ShardState::kDelivered : ShardState::kFailed);
  table_.ReleaseReservation(shard, /*has_arrived=*/false);
  shard.receiver.reset();
  if (!result) shard.lateness = std::max(services_.now - shard.GetDueTime({}), Duration::zero());
  FinishTiming(shard, GetAge() - services_.socket_delay);
  if (result) {
    last_shard_ = &shard;
    if (2 * table_.GetCount(ShardState::kDelivered) <= table_.GetSize() + 1)
      typical_shard_ = &shard;
    ++services_.metrics.flows_verified;
    if (missing_required_count_ > 0) {
      if (--missing_required_count_ == 0 && services_.now < request_.deadline)
        sufficient_after_ = GetAge();
      required_wait_ = std::max(required_wait_, GetAge() - shard.optional_wait);
    }
    delivered_bytes_ += (*result)->GetSize();
    dropped_count_ -= std::exchange(shard.is_dropped, false) ? 1 : 0;
    switcher_.HandleReply(shard, host);
  } else {
    switcher_.HandleError(shard, host);
  }
  if (progress_.results.empty()) {
    progress_.results.reserve(result_batch_size_);
    // An iteration has only a few replies for each member of a batch, and a report costs more.
    const Duration delay = batch_->members.size() > 1 ? kGatherTuning.batches.report_delay : 0s;
    report_time_ = std::min(services_.now + delay, request_.deadline - request_.timeout / 4);
  }
  progress_.results.push_back({shard.index, host, checksum, std::move(result),
                               request_.reports_timings ? shard.timing : ShardTiming{}});
  UpdateDemand();
  RequestPoll();
  const uint32_t reply_count = table_.GetCount(ShardState::kDelivered);
  if (reply_count == table_.GetSize()) {
    Stop(MissReason::kNone);
  } else if (request_.min_reply_count > 0 && reply_count >= request_.min_reply_count) {
    Stop(MissReason::kEnoughReplies);
  } else if (reply_count + table_.GetCount(ShardState::kFailed) == table_.GetSize()) {
    Stop(MissReason::kShardFailed);
  } else if (shard.state == ShardState::kFailed && !DropShard(shard)) {
    Demote(std::nullopt);
  }
}

bool Gather::DropShard(Shard& shard) {
  dropped_count_ += std::exchange(shard.is_dropped, true) ? 0 : 1;
  const uint32_t required_count =
      request_.required_reply_count != 0 ? request_.required_reply_count : request_.min_reply_count;
  return required_count != 0 && dropped_count_ + required_count <= table_.GetSize();
}

void Gather::HandleProposal(HostId peer, const GatherProposalFrame& frame) {
  if (!frame.IsForCall()) {
    // A port that sends requests serves other hosts' shards too.
    bool is_needed =
        frame.cause.side == PortSide::kEgress && writer_.GetUploadTime() > Duration::zero();
    for (Shard& shard : table_.GetShards()) {
      if (shard.host == peer && !shard.HasResult() && !DropShard(shard)) is_needed = true;
    }
    if (is_needed) Demote(frame.cause);
    return;
  }
  Shard* shard = FindUnfinishedShard(frame.shard_index, peer);
  if (shard == nullptr || shard->host != peer || shard->receiver || GetStatus() == Status::kDemoted)
    return;
  if (frame.is_nested) {
    // Another replica would call the same shards.
    if (!DropShard(*shard)) Demote(frame.cause);
  } else if (GetStatus() == Status::kPending && frame.cost == cost_.Get()) {
    if (!switcher_.TryMove(*shard) && !DropShard(*shard)) Demote(frame.cause);
  } else {
    writer_.SetCost(cost_.Get());
    writer_.SendStatus({{{peer, shard->index}}}, GetStatus());
  }
  RequestPoll();
}

void Gather::HandleOverrun(HostId peer, const HandlerOverrunFrame& frame) {
  if (FindUnfinishedShard(frame.shard_index, peer) == nullptr) return;
  cost_.AddOverrun(frame.shard_index, frame.handler_time_us * 1us);
  RequestPoll();
}

// The ShutdownFrame can overtake a reply, so a shard without another replica does not fail.
void Gather::HandleShutdown(HostId peer) {
  if (phase_ == Phase::kEnded) return;
  for (Shard& shard : table_.GetShards()) {
    if (shard.HasResult()) continue;
    if (shard.host == peer) {
      switcher_.TryLeaveHost(shard, /*is_silent=*/true);
    } else if (std::ranges::count(shard.relays, peer) > 0 && !shard.receiver) {
      monitor_.RepeatRequest(shard);
    }
    RequestPoll();
  }
}

// A reply whose grant has expired needs another round trip. That matters only near the deadline, so
// only then are grants renewed, early enough for the renewal to arrive before they expire.
Time Gather::ComputeRenewalTime() const {
  const Duration delay = std::min(resources_.model.delays.GetMaxDelay(), kGrantLifetime / 2);
  // A later reply is probably too late in any case.
  const Time last_reply_time = request_.deadline - delay / 2;
  if (GetStatus() != Status::kPending || grant_expiry_ >= last_reply_time) return kNever;
  return std::max(grant_expiry_ - delay, last_reply_time - kGrantLifetime);
}

void Gather::UpdateSendersIfDue() {
  if (GetStatus() != Status::kPending) return;
  if (!cost_.TakeUpdate() && services_.now < ComputeRenewalTime()) return;
  grant_expiry_ = services_.now + kGrantLifetime;
  writer_.SetCost(cost_.Get());
  NotifyUnfinishedSenders(Status::kPending);
}

bool Gather::Decide(Status status) {
  if (GetStatus() != Status::kPending || phase_ == Phase::kEnded) return false;
  MergeStatus(status);
  decided_after_ = GetAge();
  progress_.update = GatherUpdate{.status = status};
  RequestPoll();
  return true;
}

// The port's plan does not know how slow the slowest host is, whose bytes are the last to come.
void Gather::Admit() {
  Duration max_delay = resources_.model.delays.GetMaxDelay();
  if (GetStatus() != Status::kPending) return;
  for (const Shard& shard : table_.GetShards()) {
    if (shard.state == ShardState::kHeld && resources_.ports.GetPeers().IsUnreachable(shard.host))
      return;
    if (!shard.HasResult()) max_delay = std::max(max_delay, table_.GetHostDelay(shard));
  }
  const Duration delay = kGatherTuning.decision.admission_response_count * max_delay;
  if (services_.now + delay > request_.deadline) return;
  services_.metrics.gathers_admitted += Decide(Status::kAdmitted);
}

void Gather::Demote(std::optional<DemotionCause> cause) {
  if (!Decide(Status::kDemoted)) return;
  ++services_.metrics.gathers_demoted;
  if (cause && request_.parent_call_id != 0) {
    resources_.nested_demotions.push_back(
        {handle_.client, query_.uid, request_.parent_call_id, *cause});
  }
  demotion_cause_ = std::move(cause);
  resources_.router.DemoteUploads(GetKey());
  // The calls expire about when a notice from the guard would arrive.
  if (services_.now < demotion_deadline_) NotifyUnfinishedSenders(Status::kDemoted);
}

void Gather::DemoteWithParent() {
  is_parent_demoted_ = true;
  is_demotion_inherited_ |= GetStatus() == Status::kPending;
  Demote(std::nullopt);
}

void Gather::PromoteHedge() {
  if (!writer_.ClearHedge() || phase_ != Phase::kRunning) return;
  for (Shard& shard : table_.GetShards()) {
    if (shard.state == ShardState::kAwaited || shard.state == ShardState::kRunning)
      scheduler_.QueueRetry(shard);
  }
  RequestPoll();
}

void Gather::NotifyUnfinishedSenders(Status status) {
  std::vector<CallTarget> targets;
  for (const Shard& shard : table_.GetShards()) {
    if (shard.state == ShardState::kHeld || shard.HasResult() ||
        (shard.receiver && status == Status::kPending))
      continue;
    // Another cost would revoke a rejection that the lead has accepted.
    ReplicaSet excluded =
        shard.failed_replicas | (status == Status::kPending ? shard.rejecting_replicas : 0);
    // Grants expire, so a host that is behind can do without a renewal or a demotion.
    if (status != Status::kMissed) {
      excluded |= shard.left_replicas & ~table_.GetReplicaSet(shard, shard.host);
      if (monitor_.IsBacklogged(shard)) excluded |= table_.GetReplicaSet(shard, shard.host);
    }
    for (const HostId host : table_.ListReplicas(shard, shard.chosen_replicas & ~excluded)) {
      targets.push_back({host, shard.index});
    }
  }
  std::ranges::stable_sort(targets, {}, &CallTarget::host);
  writer_.SendStatus(targets, status);
}

void Gather::NotifyPausedSenders() {
  for (const auto& [host, shard_index] : paused_calls_)
    writer_.SendStatus({{{host, shard_index}}}, GetStatus());
  paused_calls_.clear();
}

void Gather::Stop(MissReason reason) {
  if (reason == MissReason::kCancelled) will_restart_ = false;
  if (phase_ == Phase::kEnded) return;
  SetState(phase_, Phase::kEnded);
  miss_reason_ = services_.now >= request_.deadline ? MissReason::kDeadline : reason;
  Unschedule();
  RequestPoll();
  // Senders know the deadline themselves.
  if (miss_reason_ > MissReason::kDeadline) NotifyUnfinishedSenders(Status::kMissed);
}

void Gather::HandleTimeout() {
  const Time now = services_.now;
  if (now >= request_.deadline) Stop(MissReason::kDeadline);
  if (now >= demotion_deadline_) Demote(std::nullopt);
  RequestPoll();
  if (phase_ != Phase::kRunning) return;
  if (GetStatus() != Status::kDemoted && now >= scheduler_.ComputeReleaseTime()) {
    scheduler_.ReleaseHeldRequests();
    resources_.batcher.RecordRequests(batch_);
  }
  if (receivers_.direct_count > 0 && now >= overdue_time_) StartOverdueTransfers();
  if (now < monitor_.GetCheckTime()) return;
  monitor_.CheckShards();
  if (services_.memory.HasUnreservedRoom()) return;
  for (Shard& shard : table_.GetShards()) {
    if (shard.receiver) shard.receiver->FreeBuffersIfStalled();
  }
}

void Gather::SendInitialRequests() {
  SetState(phase_, Phase::kRunning);
  grant_expiry_ =
      ExtendReplyGrant(services_.now + kGrantLifetime, request_.deadline - services_.now);
  const bool is_alone = batch_->members.size() == 1;
  scheduler_.Start(resources_.model.delays.GetDeviation(),
                   is_alone ? 0s : resources_.ports.GetIngress().GetPortTime(batch_->work));
  if (GetStatus() != Status::kDemoted && is_alone) scheduler_.SendFirstRequests();
  RecordRequests();
  resources_.has_new_demands |= table_.GetCount(ShardState::kHeld) > 0;
}

bool Gather::Poll() {
  if (services_.now >= request_.deadline) Stop(MissReason::kDeadline);
  if (phase_ == Phase::kPlanning) SendInitialRequests();
  if (version_.HasTentativeReplies() && services_.now >= GetCommitTime()) EndTentativeReplies();
  is_poll_due_ = false;
  UpdatePortNeed();
  UpdateBatch();
  if (will_restart_ && services_.now < request_.deadline) {
    QueueRestart();
    return false;
  }
  if (phase_ == Phase::kEnded) {
    if (progress_.update) {
      services_.environment.SendReply(handle_, GatherProgress{.update = progress_.update});
    }
    const bool is_complete = miss_reason_ == MissReason::kNone;
    progress_.update = {.status = is_complete ? Status::kComplete : Status::kMissed,
                        .miss_reason = miss_reason_};
    progress_.report_time = services_.now;
    RecordOutcome();
  }
  if (version_.HasTentativeReplies()) {
    if (progress_.update) {
      services_.environment.SendReply(
          handle_, GatherProgress{.update = std::exchange(progress_.update, std::nullopt)});
    }
  } else if (progress_.update || (!progress_.results.empty() && services_.now >= report_time_)) {
    result_batch_size_ = std::max(result_batch_size_, progress_.results.size());
    version_.FillReport(request_, progress_);
    services_.environment.SendReply(handle_, std::exchange(progress_, {}));
  }
  if (phase_ == Phase::kEnded) return false;

  Time timeout = GetStatus() == Status::kPending ? demotion_deadline_ : request_.deadline;
  if (phase_ == Phase::kRunning) {
    if (version_.HasTentativeReplies()) {
      timeout = std::min(timeout, GetCommitTime());
    } else if (!progress_.results.empty()) {
      timeout = std::min(timeout, report_time_);
    }
    UpdateSendersIfDue();
    if (!paused_calls_.empty() && !IsPaused()) NotifyPausedSenders();
    timeout = std::min({timeout, monitor_.GetCheckTime(), ComputeRenewalTime()});
    if (receivers_.direct_count > 0) timeout = std::min(timeout, overdue_time_);
    if (GetStatus() != Status::kDemoted)
      timeout = std::min(timeout, scheduler_.ComputeReleaseTime());
    if (const Time grant_time = scheduler_.GetNextGrantTime(); grant_time > services_.now) {
      timeout = std::min(timeout, grant_time);
    }
  }
  if (timeout != timer_.GetTime()) timer_.Set(timeout);
  return true;
}

uint64_t Gather::GetShardId(const Shard& shard) const {
  if (request_.IsById()) return request_.shard_ids[shard.index];
  Bytes request =
      request_.requests[request_.requests.size() > 1 ? shard.index : 0]->GetResidentBytes();
  const Result<RequestHeader> header = DecodeRequestHeader(request, shard.index);
  return header ? header->shard_id.value_or(shard.index) : shard.index;
}

std::optional<TimedReply> Gather::DescribeReply(const Shard* shard) const {
  if (shard == nullptr) return std::nullopt;
  return TimedReply{GetShardId(*shard), shard->host, shard->timing};
}

void Gather::RecordOutcome() {
  const bool is_complete = miss_reason_ == MissReason::kNone;
  NodeMetrics& metrics = services_.metrics;
  const bool has_missed = miss_reason_ == MissReason::kDeadline && !sufficient_after_;
  ++(is_complete  ? metrics.gathers_completed
     : has_missed ? metrics.gathers_missed
                  : metrics.gathers_stopped);
  const Time start_time = request_.deadline - request_.timeout;
  absl::InlinedVector<SlowFlow, kMaxSlowFlowCount> slow_flows;
  for (const Shard& shard :
       is_complete ? std::span(last_shard_, 1) : std::as_const(table_).GetShards()) {
    if ((shard.state == ShardState::kDelivered) == is_complete &&
        slow_flows.size() < kMaxSlowFlowCount) {
      slow_flows.push_back(table_.DescribeShard(shard, start_time));
      slow_flows.back().id = GetShardId(shard);
    }
  }
  if (request_.parent_call_id != 0) {
    resources_.nested_ends.push_back(
        {handle_.client, query_.uid, request_.parent_call_id, GetNestedCost()});
  }
  scheduler_.UpdateHistory();
  monitor_.UpdateModel();
  if (!is_parent_demoted_)
    RecordGatherDelays(resources_.ports, query_, request_, table_, demotion_cause_);
  const bool is_demoted = GetStatus() == Status::kDemoted;
  services_.environment.RecordOutcome(
      {.id = request_.id,
       .owner_uid = GetSpec().owner_uid,
       .service = request_.service,
       .timeout = request_.timeout,
       .weight = request_.weight,
       .status = progress_.update->status,
       .miss_reason = miss_reason_,
       .finished_after = GetAge(),
       .admitted_after = is_demoted ? std::nullopt : decided_after_,
       .demoted_after = is_demoted ? decided_after_ : std::nullopt,
       .demotion_cause = demotion_cause_ ? &*demotion_cause_ : nullptr,
       .flow_count = table_.GetSize(),
       .delivered_flow_count = table_.GetCount(ShardState::kDelivered),
       .delivered_bytes = delivered_bytes_,
       .retry_count = monitor_.GetRetryCount(),
       .hedge_count = switcher_.GetHedgeCount(),
       .slow_flows = slow_flows,
       .is_demotion_inherited = is_demotion_inherited_,
       .client_id = handle_.client,
       .callback_delay = request_.callback_delay,
       .loss_count = monitor_.GetLossCount(),
       .sufficient_after = sufficient_after_,
       .typical_reply = DescribeReply(typical_shard_),
       .last_reply = DescribeReply(last_shard_)});
}

}  // namespace coflow
