#include "core/retention/sender.h"

#include "base/error.h"
#include "core/status/notice_time.h"
#include "core/transfer/unscheduled_grant.h"

namespace coflow {
namespace {

constexpr Duration kFirstPollInterval = 1s;
// Spreads the polls of all the senders of a coflow whose outcome is overdue.
constexpr Duration kPollJitter = 40ms;
// Above the memory quota a copy is spilled at its first poll, which most never reach. Above these
// multiples of the quota it is spilled at once, or refused.
constexpr uint64_t kSpillQuotaMultiple = 8;
constexpr uint64_t kRefusalQuotaMultiple = 16;
constexpr int kReofferSharingMultiple = 4;
constexpr size_t kDroppedKeyBitCount = 1 << 18;

Group GetCopyGroup(const OutboundFlow& flow) {
  const std::array<uint64_t, 3> fields{flow.coflow.key, flow.id, flow.receiver};
  return MakeGroup(HashFields(fields), GroupKind::kCopy);
}

Error MakeMissedError(const OutboundCoflow& coflow) {
  return MakeError(ErrorCode::kMissed, "coflow {} is missed: {}", coflow.spec.id,
                   GetName(coflow.outcome.miss_reason))
      .value();
}

Error MakeFlowError(const CoflowSpec& spec, FlowId flow_id, HostId receiver, ErrorCode code,
                    std::string_view cause) {
  return MakeError(code, "flow {} of coflow {} to host {}: {}", flow_id, spec.id, receiver, cause)
      .value();
}

Error MakeFlowError(const OutboundFlow& flow, ErrorCode code, std::string_view cause) {
  return MakeFlowError(flow.coflow.spec, flow.id, flow.receiver, code, cause);
}

OfferFrame MakeOffer(const OutboundFlow& flow, uint64_t unscheduled_size, bool is_repeated) {
  const OutboundCoflow& coflow = flow.coflow;
  OfferFrame frame{.key = coflow.key,
                   .flow_id = flow.id,
                   .size = flow.size,
                   .checksum = flow.checksum,
                   .unscheduled_size = unscheduled_size,
                   .is_demoted = coflow.outcome.IsDemoted(),
                   .is_poll = flow.is_acknowledged,
                   .was_stored = flow.was_stored,
                   .is_fresh = flow.is_fresh};
  if (is_repeated) frame.detail = {coflow.spec, coflow.outcome.ToEvidence(), flow.manifest};
  return frame;
}

}  // namespace

Error MakeConflictError(const CoflowSpec& spec, FlowId flow_id, HostId receiver) {
  return MakeFlowError(spec, flow_id, receiver, ErrorCode::kConflict,
                       "an attempt with other bytes was accepted");
}

OutboundFlow::OutboundFlow(Sender& sender, OutboundCoflow& owner, const SendRequest& request)
    : OutboundTransfer(owner, request.flow_id, request.receiver, request.payload),
      coflow(owner),
      retry(sender.peers_, [this, &sender] { sender.HandleFlowTimeout(*this); }) {}

OutboundCoflow::OutboundCoflow(Sender& sender, const CoflowSpec& coflow_spec, CoflowKey coflow_key)
    : OutboundGroup(sender.ports_, coflow_key, sender.events_),
      owner(sender),
      spec(coflow_spec),
      key(coflow_key),
      deadline(sender.peers_.BoundDeadline(coflow_spec)),
      retention_end(sender.context_.now + spec.timeout + sender.context_.options.copy_retention),
      deadline_timer(sender.context_.timers, [this, &sender] { sender.HandleDeadline(*this); }),
      expiry_timer(sender.context_.timers, [this, &sender] { sender.HandleExpiry(*this); }) {}

Bytes OutboundCoflow::EncodeAnnouncement(OutboundTransfer& transfer, uint64_t granted_size) {
  auto& flow = static_cast<OutboundFlow&>(transfer);
  const bool is_repeated = std::exchange(flow.is_offered, true);
  if (!is_repeated) owner.HandleFirstOffer(flow);
  return owner.transmitter_.EncodeFrame(MakeOffer(flow, granted_size, is_repeated));
}

Sender::Sender(Context& context, Ports& ports, Follower& follower, LeadOfferCallback on_lead_offer)
    : context_(context),
      transmitter_(ports.GetTransmitter()),
      peers_(ports.GetPeers()),
      follower_(follower),
      on_lead_offer_(std::move(on_lead_offer)),
      ports_(ports) {}

OutboundFlow* Sender::FindFlow(CoflowKey key, FlowId flow_id, HostId receiver) {
  const auto coflow = coflows_.find(key);
  if (coflow == coflows_.end()) return nullptr;
  const auto flow = coflow->second.flows.find({flow_id, receiver});
  return flow == coflow->second.flows.end() ? nullptr : flow->second.get();
}

OutboundFlow& Sender::CreateFlow(const SendRequest& request, CoflowKey key) {
  OutboundCoflow& coflow = coflows_.try_emplace(key, *this, request.spec, key).first->second;
  auto& flow = coflow.flows[{request.flow_id, request.receiver}];
  flow = std::make_unique<OutboundFlow>(*this, coflow, request);
  flow->id = request.flow_id;
  flow->receiver = request.receiver;
  flow->size = request.payload->GetSize();
  flow->checksum = request.checksum;
  flow->is_fresh =
      request.receiver == context_.options.host || peers_.GetBootId(request.receiver) != 0;
  flow->is_in_memory = !request.payload->IsOnDisk();
  if (flow->is_in_memory) context_.metrics.copy_memory_bytes += flow->size;
  ++flow_count_;
  coflow.expiry_timer.SetIfEarlier(std::max(coflow.deadline, context_.now) +
                                   3 * context_.options.outcome_timeout);
  return *flow;
}

void Sender::HandleSend(RequestHandle handle, const SendRequest& request) {
  const CoflowKey key = ComputeKey(request.spec);
  const NodeOptions& options = context_.options;
  const uint64_t size = request.payload->GetSize();
  if (OutboundFlow* flow = FindFlow(key, request.flow_id, request.receiver)) {
    if (flow->checksum != request.checksum || flow->size != size) {
      context_.environment.SendReply(
          handle, MakeConflictError(flow->coflow.spec, flow->id, flow->receiver));
    } else if (flow->is_confirmed) {
      context_.environment.SendReply(handle, Done{});
    } else {
      flow->handles.push_back(handle);
      if (flow->backup_handle) Reoffer(*flow);
      flow->coflow.expiry_timer.SetIfEarlier(std::max(flow->coflow.deadline, context_.now) +
                                             3 * options.outcome_timeout);
    }
    return;
  }
  const uint64_t pinned_bytes =
      context_.metrics.copy_memory_bytes + context_.store.GetUnsyncedBytes();
  if (flow_count_ >= options.max_flow_count || coflows_.size() >= options.max_coflow_count ||
      pinned_bytes > kRefusalQuotaMultiple * options.memory_quota_bytes) {
    context_.environment.SendReply(
        handle, MakeError(ErrorCode::kResourceExhausted,
                          "this host holds too many unreleased flows: {} flows of {} coflows, {} "
                          "bytes in memory",
                          flow_count_, coflows_.size(), pinned_bytes)
                    .value());
    return;
  }
  ++context_.metrics.flows_sent;
  OutboundFlow& flow = CreateFlow(request, key);
  OutboundCoflow& coflow = flow.coflow;
  flow.handles.push_back(handle);
  if (coflow.spec.lead == options.host && coflow.view == nullptr) {
    coflow.view = &follower_.Acquire(coflow.spec, key);
    if (!MergeOutcome(coflow, coflow.view->GetOutcome(), coflow.view->deadline)) return;
  }
  if (context_.metrics.copy_memory_bytes > kSpillQuotaMultiple * options.memory_quota_bytes) {
    Spill(flow);
  }
  CheckLeadRestart(coflow);
  StartFlow(flow);
  flow.Announce(ComputeUnscheduledGrant(ports_, coflow, flow));
}

void Sender::UpdateDemand(OutboundCoflow& coflow) {
  // Only then does the lead's decision depend on the egress port's agreement.
  const bool is_sole_sender =
      coflow.view != nullptr && coflow.flows.size() == coflow.spec.flow_count;
  coflow.Schedule(
      coflow.spec,
      {.deadline = coflow.deadline,
       .completion_delay = context_.GetCompletionDelay(coflow.spec) + context_.rtt.GetBase() / 2,
       .decision_deadline =
           is_sole_sender ? GetLastProposalTime(context_, coflow.spec, coflow.deadline) : kNever,
       .status = coflow.outcome.GetDemandStatus()});
}

void Sender::HandleEvents() {
  for (Proposal& proposal : std::exchange(events_.proposals, {})) {
    OutboundCoflow& coflow = coflows_.at(proposal.key);
    if (proposal.status == Status::kDemoted) {
      // The lead has decided by the notice, so a later proposal is only load.
      if (context_.now >= GetNoticeTime(context_, coflow.spec, coflow.deadline)) continue;
      if (coflow.view == nullptr) coflow.view = &follower_.Acquire(coflow.spec, coflow.key);
      if (!coflow.view->state.proposal)
        follower_.ProposeDemotion(*coflow.view, std::move(proposal.cause));
    } else if (coflow.GetTerms().decision_deadline != kNever) {
      coflow.view->state.is_egress_ready = true;
      follower_.Publish(*coflow.view, Follower::Delivery::kLazy);
    }
  }
  for (const auto& [key, flow_id, receiver, error] : std::exchange(events_.source_failures, {})) {
    OutboundFlow& flow = *FindFlow(key, flow_id, receiver);
    transmitter_.Post(receiver, WithdrawFrame{key, flow_id});
    RemoveFlow(flow, MakeFlowError(flow, error.code, error.message));
  }
}

void Sender::RepeatOffer(OutboundFlow& flow, bool with_payload) {
  ++context_.metrics.offers_retransmitted;
  if (!with_payload || flow.is_acknowledged) {
    return transmitter_.SendWithPayload(flow.receiver, kControlQueue, MakeOffer(flow, 0, true), {});
  }
  // One datagram tests the path without risking an incast.
  constexpr size_t kMaxOfferBytes = 150;
  flow.Announce(
      {std::min<uint64_t>(ComputeUnscheduledGrant(ports_, flow.coflow, flow).size,
                          transmitter_.GetMaxPlaintextSize(flow.receiver) - kMaxOfferBytes)});
}

void Sender::StartFlow(OutboundFlow& flow) {
  UpdateDemand(flow.coflow);
  OutboundCoflow& coflow = flow.coflow;
  if (!coflow.spec.finish_late) coflow.deadline_timer.SetLazily(coflow.deadline);
}

// Later bytes are useless, and would compete with those of live coflows. But a receiver may need
// those of a coflow that has completed, or may have.
bool Sender::IsExpired(const OutboundCoflow& coflow) const {
  return context_.now >= coflow.deadline && !coflow.spec.finish_late &&
         !coflow.outcome.IsSuccess() && !coflow.outcome.is_orphaned;
}

bool Sender::HasOtherLocalAttempt(CoflowKey key, FlowId flow_id, uint64_t checksum) {
  const OutboundFlow* flow = FindFlow(key, flow_id, context_.options.host);
  return flow != nullptr && flow->checksum != checksum;
}

void Sender::HandleBackup(RequestHandle handle, const SendRequest& request, BootId origin_boot_id) {
  const CoflowKey key = ComputeKey(request.spec);
  OutboundFlow* flow = FindFlow(key, request.flow_id, request.receiver);
  if (flow != nullptr) {
    context_.environment.SendReply(
        handle, MakeFlowError(*flow, ErrorCode::kUnavailable, "another attempt is held here"));
    return;
  }
  flow = &CreateFlow(request, key);
  flow->Stop();
  flow->backup_handle = handle;
  flow->is_fresh = origin_boot_id == peers_.GetBootId(request.receiver);
  flow->is_offered = flow->is_acknowledged = true;
  flow->retry.Start(flow->receiver, kFirstPollInterval, Urgency::kBackground);
}

void Sender::Restore(const CopyRecord& record, PayloadRef payload) {
  const CoflowKey key = ComputeKey(record.spec);
  if (FindFlow(key, record.flow_id, record.receiver) != nullptr) return;
  OutboundFlow& flow = CreateFlow(
      {record.spec, record.flow_id, record.receiver, record.checksum, std::move(payload)}, key);
  if (std::exchange(flow.is_in_memory, false)) context_.metrics.copy_memory_bytes -= flow.size;
  flow.is_logged = flow.is_offered = flow.is_acknowledged = true;
  flow.Stop();
  flow.is_fresh = false;
  flow.was_stored = record.was_stored;
  flow.manifest = record.manifest;
  flow.coflow.outcome.Merge(record.outcome);
  Reoffer(flow);
}

void Sender::Spill(OutboundFlow& flow) {
  if (!flow.is_in_memory || flow.backup_handle || context_.store.GetWriteError()) return;
  const OutboundCoflow& coflow = flow.coflow;
  flow.SetPayload(
      context_.AppendRecord(GetCopyGroup(flow),
                            CopyRecord{coflow.spec, flow.id, flow.receiver, flow.checksum,
                                       flow.was_stored, coflow.outcome.ToEvidence(), flow.manifest},
                            flow.GetPayload()));
  flow.is_in_memory = false;
  flow.is_logged = true;
  context_.metrics.copy_memory_bytes -= flow.size;
  ++context_.metrics.copies_spilled;
}

void Sender::SpillAll() {
  for (auto& [key, coflow] : coflows_) {
    for (auto& [flow_key, flow] : coflow.flows) Spill(*flow);
  }
}

void Sender::AnswerRequests(OutboundFlow& flow, const NodeReply& reply) {
  for (const RequestHandle handle : flow.handles) context_.environment.SendReply(handle, reply);
  flow.handles.clear();
}

void Sender::RemoveFlow(OutboundFlow& flow, const NodeReply& reply, bool is_obsolete) {
  OutboundCoflow& coflow = flow.coflow;
  if (!is_obsolete) {
    dropped_keys_.resize(kDroppedKeyBitCount);
    dropped_keys_[coflow.key % kDroppedKeyBitCount] = true;
  }
  AnswerRequests(flow, reply);
  if (flow.backup_handle) context_.environment.SendReply(*flow.backup_handle, reply);
  flow.Stop();
  if (flow.is_logged) context_.store.Drop(GetCopyGroup(flow));
  if (flow.is_in_memory) context_.metrics.copy_memory_bytes -= flow.size;
  --flow_count_;
  coflow.flows.erase({flow.id, flow.receiver});
  if (!coflow.flows.empty()) return;
  if (coflow.view != nullptr) follower_.Release(*coflow.view);
  coflows_.erase(CoflowKey{coflow.key});
}

bool Sender::MergeOutcome(OutboundCoflow& coflow, Outcome outcome, Time deadline) {
  outcome.is_unknown = false;
  const bool was_success = coflow.outcome.IsSuccess();
  if (coflow.outcome.Merge(outcome) || deadline + 100us < coflow.deadline) {
    if (coflow.outcome.IsSuccess() && !was_success) StopFlows(coflow);
    coflow.deadline = std::min(coflow.deadline, deadline);
    if (coflow.deadline_timer.IsSet()) coflow.deadline_timer.SetLazily(coflow.deadline);
    UpdateDemand(coflow);
    if (CoflowView* view = follower_.Find(coflow.key)) {
      follower_.MergeOutcome(*view, coflow.outcome.ToEvidence());
    }
  }
  if (!coflow.outcome.IsFailure(coflow.spec)) return true;
  const Error error = MakeMissedError(coflow);
  for (size_t count = coflow.flows.size(); count > 0; --count) {
    RemoveFlow(*coflow.flows.begin()->second, error, /*is_obsolete=*/true);
  }
  return false;
}

bool Sender::MergeAnswer(HostId peer, OutboundCoflow& coflow, Outcome outcome, Duration time_left) {
  peers_.NoteTimeLeft(peer, coflow.spec, time_left);
  return MergeOutcome(coflow, outcome, context_.now + time_left);
}

// A restarted lead orphans its short coflows. It has lost their lists, so a sender whose Offers are
// dropped at the congested port would not be told.
void Sender::CheckLeadRestart(OutboundCoflow& coflow) {
  const CoflowSpec& spec = coflow.spec;
  if (!IsBulk(spec) && !coflow.outcome.IsFinal(spec) &&
      peers_.IsReplaced(spec.lead, spec.lead_boot_id)) {
    MergeOutcome(coflow, {.is_orphaned = true}, coflow.deadline);
  }
}

void Sender::ApplyView(CoflowKey key) {
  const auto found = coflows_.find(key);
  const CoflowView* view = follower_.Find(key);
  if (found != coflows_.end() && view != nullptr) {
    MergeOutcome(found->second, view->GetOutcome(), view->deadline);
  }
}

void Sender::HandleFirstOffer(OutboundFlow& flow) {
  const OutboundCoflow& coflow = flow.coflow;
  if (coflow.spec.lead == context_.options.host) on_lead_offer_(coflow.key, flow.receiver);
  const Duration delay = context_.GetAcknowledgementDelay(coflow.spec, flow.receiver);
  flow.retry.AwaitAnswer(flow.receiver, delay + 2 * context_.GetRetransmissionTimeout(),
                         GetUrgency(coflow.spec, coflow.deadline));
}

void Sender::Acknowledge(OutboundFlow& flow) {
  flow.is_acknowledged = true;
  SchedulePoll(flow);
}

Time Sender::GetOverdueTime(const OutboundFlow& flow) const {
  return flow.coflow.deadline + context_.GetOutcomeDelay(flow.coflow.spec, flow.receiver) +
         4 * context_.GetRetransmissionTimeout();
}

void Sender::SchedulePoll(OutboundFlow& flow) {
  Duration delay = std::clamp(flow.poll_interval, kFirstPollInterval,
                              std::max(kFirstPollInterval, context_.options.retry_period / 4));
  const Time overdue_time = GetOverdueTime(flow);
  if (!flow.is_confirmed && (overdue_time > context_.now || !flow.is_acknowledged)) {
    delay = std::min(delay, std::max(overdue_time - context_.now, Duration::zero()) +
                                context_.AddJitter(kPollJitter));
  }
  // A flow that waits for grants must find a restarted receiver soon after a partition heals.
  flow.retry.AwaitAnswer(flow.receiver, delay,
                         flow.IsFinished() ? Urgency::kBackground : Urgency{overdue_time});
}

void Sender::Reoffer(OutboundFlow& flow) {
  if (flow.is_confirmed) {
    // Every copy that a restarted receiver has not released is offered, which must not crowd out
    // the Offers of live coflows.
    const Duration span =
        4ms + kReofferSharingMultiple * context_.GetSharingDelay(flow.coflow.spec, flow.receiver);
    flow.retry.Start(flow.receiver, Duration(context_.random() % span.count()), Urgency::kUrgent);
  } else if (flow.is_offered) {
    flow.retry.Start(flow.receiver, context_.AddJitter(4ms), Urgency::kUrgent);
  }
}

// Only a large Offer can exceed the path's MTU. A full port drops Offers too, and the probes of all
// their senders would keep it full, so they wait for more losses than a burst causes.
void Sender::NoteLostOffer(OutboundFlow& flow) {
  constexpr uint64_t kMaxSmallOfferBytes = 350;
  constexpr uint8_t kLossesBeforeProbing = 3;
  flow.offer_loss_count += flow.offer_loss_count < kLossesBeforeProbing;
  if (flow.offer_loss_count == kLossesBeforeProbing && flow.GetSentSize() > kMaxSmallOfferBytes) {
    peers_.CheckPathMtu(flow.receiver);
  }
}

void Sender::HandleFlowTimeout(OutboundFlow& flow) {
  if (flow.is_acknowledged && flow.retry.GetAttemptCount() == 1) {
    flow.poll_interval =
        std::min<Duration>(2 * std::max(flow.poll_interval, kFirstPollInterval), 1h);
    // The job has had time to release the flow, so the copy may be needed for long.
    if (flow.is_confirmed ||
        context_.metrics.copy_memory_bytes > context_.options.memory_quota_bytes) {
      Spill(flow);
    }
  }
  // Past the deadline an Offer only asks for the outcome. Repeated urgently and with its payload,
  // it would keep an overloaded receiver overloaded.
  const bool is_late = context_.now > flow.coflow.deadline && !flow.coflow.spec.finish_late;
  if (is_late && flow.IsFinished()) flow.retry.SetUrgency(Urgency::kBackground);
  if (!flow.is_acknowledged && !is_late) NoteLostOffer(flow);
  RepeatOffer(flow, /*with_payload=*/!is_late);
}

void Sender::HandleDeadline(OutboundCoflow& coflow) {
  if (IsExpired(coflow)) StopFlows(coflow);
}

void Sender::StopFlows(OutboundCoflow& coflow) {
  if (coflow.GetUnfinishedCount() == 0) return;
  for (auto& [key, flow] : coflow.flows) {
    if (flow->IsFinished()) continue;
    flow->Stop();
    flow->is_offered = true;
    if (coflow.outcome.IsSuccess()) {
      Reoffer(*flow);
    } else {
      SchedulePoll(*flow);
    }
  }
}

void Sender::HandleExpiry(OutboundCoflow& coflow) {
  const Error error = MakeUnknownOutcomeError(coflow.spec);
  if (context_.now >= coflow.retention_end) {
    for (size_t count = coflow.flows.size(); count > 0; --count) {
      RemoveFlow(*coflow.flows.begin()->second, error);
    }
    return;
  }
  coflow.expiry_timer.Set(coflow.retention_end);
  for (auto& [key, flow] : coflow.flows) {
    if (flow->handles.empty()) continue;
    const bool may_finish_late = coflow.spec.finish_late && !coflow.outcome.IsSuccess();
    if (may_finish_late && !peers_.IsUnreachable(flow->receiver)) {
      coflow.expiry_timer.SetIfEarlier(context_.now + 3 * context_.options.outcome_timeout);
    } else {
      AnswerRequests(*flow, error);
      Spill(*flow);
    }
  }
}

void Sender::HandleGrant(HostId peer, const GrantFrame& frame) {
  OutboundFlow* flow = FindFlow(frame.key, frame.flow_id, peer);
  if (frame.RequestsAnnouncement()) {
    if (flow == nullptr || !flow->is_offered || flow->is_acknowledged) return;
    NoteLostOffer(*flow);
    return RepeatOffer(*flow, /*with_payload=*/true);
  }
  if (flow == nullptr) {
    transmitter_.Post(peer, WithdrawFrame{frame.key, frame.flow_id});
    return;
  }
  const Outcome outcome{
      .decision = IsTerminal(frame.status) ? Status::kPending : frame.status,
      .ending = frame.status == Status::kComplete ? frame.status : Status::kPending,
      .is_orphaned = frame.status == Status::kMissed && !flow->coflow.spec.finish_late};
  if (!flow->is_offered || frame.range.end > flow->size ||
      !MergeAnswer(peer, flow->coflow, outcome, frame.time_left)) {
    return;
  }
  // The Grant was delayed, so it can predate a demotion.
  if (IsExpired(flow->coflow)) return;
  const bool is_revived = flow->IsFinished() && flow->GetSentSize() < flow->size;
  if (is_revived) StartFlow(*flow);
  if (!flow->awaits_receipt) Acknowledge(*flow);
  // If the Grant is a stale one, the receiver would not tell this host of a change of priority.
  if (is_revived && !flow->coflow.outcome.IsSuccess()) {
    flow->awaits_receipt = true;
    Reoffer(*flow);
  }
  flow->HandleGrant(frame);
}

void Sender::HandleReceipt(HostId peer, const ReceiptFrame& frame) {
  OutboundFlow* flow = FindFlow(frame.key, frame.flow_id, peer);
  if (flow == nullptr || flow->checksum != frame.checksum ||
      !MergeAnswer(peer, flow->coflow, frame.outcome, frame.time_left)) {
    return;
  }
  flow->awaits_receipt = false;
  switch (frame.verdict) {
    case FlowVerdict::kConflict:
      return RemoveFlow(*flow, MakeConflictError(flow->coflow.spec, flow->id, flow->receiver));
    case FlowVerdict::kUnexpected:
      return RemoveFlow(*flow, MakeFlowError(*flow, ErrorCode::kInvalidArgument,
                                             "Open did not list this flow for this receiver"));
    case FlowVerdict::kCorrupt:
      return RemoveFlow(*flow, MakeFlowError(*flow, ErrorCode::kDataLoss,
                                             "the bytes do not match the checksum; the source "
                                             "changed after Send, or the path corrupts them"));
    case FlowVerdict::kUnoffered:
      return Reoffer(*flow);
    case FlowVerdict::kConfirmed:
      flow->is_confirmed = true;
      flow->manifest = frame.manifest;
      AnswerRequests(*flow, Done{});
      [[fallthrough]];
    case FlowVerdict::kStored:
      flow->was_stored = flow->is_offered = true;
      flow->Stop();
      break;
    case FlowVerdict::kAccepted:
      break;
  }
  if (frame.is_released) {
    // With another verdict, the receiver's retention may have ended instead.
    return RemoveFlow(
        *flow,
        flow->handles.empty() ? NodeReply(Done{}) : MakeUnknownOutcomeError(flow->coflow.spec),
        /*is_obsolete=*/frame.verdict == FlowVerdict::kConfirmed);
  }
  if (frame.outcome.is_unknown) {
    AnswerRequests(*flow, MakeUnknownOutcomeError(flow->coflow.spec));
  }
  if (flow->is_offered) Acknowledge(*flow);
}

void Sender::HandleDemote(HostId peer, const DemoteFrame& frame) {
  transmitter_.Post(peer, DemoteFrame{frame.key, /*is_acknowledgement=*/true});
  const auto found = coflows_.find(frame.key);
  const Outcome outcome{.decision = frame.is_orphaned ? Status::kPending : Status::kDemoted,
                        .is_orphaned = frame.is_orphaned};
  if (found != coflows_.end()) MergeOutcome(found->second, outcome, found->second.deadline);
}

// This incarnation held the flow and no longer does, so it became obsolete unless it was dropped.
void Sender::HandleReleaseCheck(HostId peer, ReleaseCheckFrame frame) {
  frame.is_released = frame.sender_boot_id == context_.options.boot_id &&
                      FindFlow(frame.key, frame.flow_id, peer) == nullptr &&
                      (dropped_keys_.empty() || !dropped_keys_[frame.key % kDroppedKeyBitCount]);
  if (frame.is_released) transmitter_.Post(peer, frame, kLazyDelay);
}

void Sender::HandleDisconnect(ClientId client) {
  for (auto& [key, coflow] : coflows_) {
    for (auto& [flow_key, flow] : coflow.flows) {
      auto& handles = flow->handles;
      const auto is_client = [&](RequestHandle handle) { return handle.client == client; };
      handles.erase(std::remove_if(handles.begin(), handles.end(), is_client), handles.end());
    }
  }
}

void Sender::HandleIncarnation(HostId peer, bool has_restarted) {
  for (auto& [key, coflow] : coflows_) {
    if (coflow.spec.lead == peer) {
      CheckLeadRestart(coflow);
      // A Send that directly followed this host's start preceded the first reading of that clock.
      MergeOutcome(coflow, {}, peers_.BoundDeadline(coflow.spec));
    }
    for (auto& [flow_key, flow] : coflow.flows) {
      if (flow->receiver != peer) continue;
      flow->is_fresh &= !has_restarted;
      Reoffer(*flow);
    }
  }
}

void Sender::Describe(const std::function<CoflowReport*(const CoflowSpec&)>& get_report) const {
  for (const auto& [key, coflow] : coflows_) {
    CoflowReport* report = get_report(coflow.spec);
    if (report == nullptr) continue;
    report->update = coflow.outcome.ToUpdate();
    report->outbound_flow_count = coflow.flows.size();
    for (const auto& [flow_key, flow] : coflow.flows) {
      report->outbound_bytes += flow->size;
      report->sent_bytes += flow->was_stored ? flow->size : flow->GetSentSize();
    }
  }
}

}  // namespace coflow
