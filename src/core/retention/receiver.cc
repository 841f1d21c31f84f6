#include "core/retention/receiver.h"

#include "base/error.h"
#include "core/status/notice_time.h"

namespace coflow {
namespace {

constexpr int kMaxChecksumFailures = 3;
constexpr uint64_t kMaxUnsyncedLogBytes = 64 << 20;
constexpr size_t kMaxRivalAttempts = 10;

// While a receiver pulls flows back, two senders may offer different attempts and neither may know
// that its own was stored. Remembers `offer`, and returns true if it is among the rival attempts
// whose exchange for the current ones yields the manifest.
bool MatchRivalAttempt(InboundCoflow& coflow, const OfferFrame& offer) {
  if (!coflow.manifest || coflow.flows.size() != coflow.manifest->flow_count) return false;
  uint64_t digest = 0;
  for (const auto& [id, flow] : coflow.flows) {
    digest += ComputeFingerprint(id, id == offer.flow_id ? offer.checksum : flow->checksum);
  }
  std::vector<uint64_t> digests{digest};
  for (const auto& [id, checksum] : coflow.rival_attempts) {
    const InboundFlow* flow = coflow.flows.Find(id);
    if (id == offer.flow_id || flow == nullptr) continue;
    const uint64_t change =
        ComputeFingerprint(id, checksum) - ComputeFingerprint(id, flow->checksum);
    for (size_t index = digests.size(); index-- > 0;) digests.push_back(digests[index] + change);
  }
  if (coflow.rival_attempts.size() < kMaxRivalAttempts) {
    coflow.rival_attempts.emplace(offer.flow_id, offer.checksum);
  }
  return std::ranges::find(digests, coflow.manifest->digest) != digests.end();
}

// True if, in a recovering coflow, `offer` is more likely the acknowledged attempt than `flow`.
bool IsBetterAttempt(InboundFlow& flow, const OfferFrame& offer) {
  InboundCoflow& coflow = flow.coflow;
  if (MatchRivalAttempt(coflow, offer)) return true;
  if (flow.was_stored_before) return false;
  // A sender polls once a receiver has accepted its attempt. If this incarnation has not answered
  // it before, that was an earlier one.
  const bool is_first_offer = !coflow.manifest &&
                              coflow.rival_attempts.size() < kMaxRivalAttempts &&
                              coflow.rival_attempts.emplace(offer.flow_id, offer.checksum).second;
  return offer.was_stored || (is_first_offer && offer.is_poll && flow.is_new_attempt);
}

bool IsListed(const InboundCoflow& coflow, FlowId flow_id) {
  const std::vector<ListedFlow>& list = coflow.list;
  // Ids are usually consecutive.
  const uint64_t index = list.empty() ? 0 : flow_id - list.front().id;
  return (index < list.size() && list[index].id == flow_id) ||
         std::ranges::binary_search(list, flow_id, {}, &ListedFlow::id);
}

}  // namespace

InboundFlow::InboundFlow(InboundCoflow& owner, FlowId flow_id, uint64_t flow_size)
    : coflow(owner), size(flow_size), transfer(owner, flow_id, flow_size) {}

InboundCoflow::InboundCoflow(Receiver& receiver, CoflowKey coflow_key)
    : InboundGroup(receiver.ports_, coflow_key, receiver.buffers_, receiver.proposals_),
      key(coflow_key),
      progress_time(receiver.context_.now),
      solicitation_timer(receiver.context_.timers,
                         [this, &receiver] { receiver.SolicitOffers(*this); }),
      receipt_timer(receiver.context_.timers, [this, &receiver] { receiver.FlushReceipts(*this); }),
      demotion_timer(receiver.context_.timers,
                     [this, &receiver] { receiver.DemoteSilentSenders(*this); }),
      recovery_timer(receiver.context_.timers,
                     [this, &receiver] { receiver.CheckRecovery(*this); }),
      expiry_timer(receiver.context_.timers, [this, &receiver] { receiver.FreeCoflow(*this); }),
      release_check_timer(receiver.context_.timers,
                          [this, &receiver] { receiver.SendReleaseChecks(*this); }) {}

Receiver::Receiver(Context& context, Ports& ports, Follower& follower,
                   std::function<void(const CoflowSpec&)> on_coflow)
    : context_(context),
      transmitter_(ports.GetTransmitter()),
      peers_(ports.GetPeers()),
      follower_(follower),
      on_coflow_(std::move(on_coflow)),
      ports_(ports),
      buffers_{.quota_bytes = context.options.memory_quota_bytes},
      writer_(context, buffers_.allocated_bytes,
              {.on_stored = [this](InboundFlow& flow) { HandleStored(flow); },
               .on_reset = [this](InboundFlow& flow) { HandleReset(flow); }}),
      tombstones_(context),
      demotions_(context, transmitter_, peers_) {}

InboundCoflow* Receiver::FindCoflow(CoflowKey key) {
  const auto found = coflows_.find(key);
  return found == coflows_.end() ? nullptr : &found->second;
}

InboundCoflow* Receiver::FindOrCreateCoflow(CoflowKey key) {
  if (InboundCoflow* coflow = FindCoflow(key)) return coflow;
  if (coflows_.size() >= context_.options.max_coflow_count) return nullptr;
  InboundCoflow& coflow = coflows_.try_emplace(key, *this, key).first->second;
  UpdateExpiry(coflow);
  return &coflow;
}

InboundFlow* Receiver::FindFlow(InboundCoflow* coflow, FlowId flow_id) {
  return coflow == nullptr ? nullptr : coflow->flows.Find(flow_id);
}

// A received flow needs no sender. That includes a restored blob, which may have been acknowledged
// although it counts as stored only once it has been read back.
bool Receiver::IsAbandoned(const InboundFlow& flow) const {
  return !flow.IsReceived() && !flow.was_stored_before &&
         (!flow.is_offered || peers_.IsUnreachable(flow.sender));
}

bool Receiver::HasOtherAttempt(CoflowKey key, const SendRequest& request) {
  const InboundFlow* flow = FindFlow(FindCoflow(key), request.flow_id);
  return flow != nullptr && flow->checksum != request.checksum && !IsAbandoned(*flow) &&
         !flow->coflow.IsRecovering();
}

void Receiver::RemoveOtherAttempt(CoflowKey key, const SendRequest& request) {
  InboundFlow* flow = FindFlow(FindCoflow(key), request.flow_id);
  if (flow == nullptr || flow->checksum == request.checksum || flow->coflow.IsRecovering()) return;
  flow->coflow.extra_senders.insert(flow->sender);
  RemoveFlow(*flow);
}

std::optional<Error> Receiver::GetRefusal() const {
  const NodeOptions& options = context_.options;
  if (context_.is_draining) {
    return MakeError(ErrorCode::kUnavailable, "host {} is draining", options.host).value();
  }
  if (auto error = context_.store.GetWriteError()) {
    return Error{ErrorCode::kResourceExhausted, std::move(error->message)};
  }
  if (context_.metrics.stored_bytes >= options.storage_quota_bytes ||
      coflows_.size() >= options.max_coflow_count || flow_count_ >= options.max_flow_count ||
      tombstones_.GetCount() >= kTombstonesPerCoflow * options.max_coflow_count) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "host {} holds {} unreleased bytes in {} flows of {} coflows; the limits are "
                     "storage_quota_bytes {}, max_flow_count {} and max_coflow_count {}",
                     options.host, context_.metrics.stored_bytes, flow_count_, coflows_.size(),
                     options.storage_quota_bytes, options.max_flow_count, options.max_coflow_count)
        .value();
  }
  return std::nullopt;
}

void Receiver::Refuse(InboundCoflow& coflow, const Error& cause) {
  if (coflow.view == nullptr || coflow.view->state.failure != MissReason::kNone) return;
  ++context_.metrics.coflows_refused;
  context_.environment.LogWarning(
      fmt::format("refused coflow {}: {}", coflow.view->spec.id, cause.message));
  coflow.view->state.failure = MissReason::kRefused;
  follower_.Publish(*coflow.view, Follower::Delivery::kPrompt);
}

void Receiver::SetSpec(InboundCoflow& coflow, const CoflowSpec& spec) {
  if (coflow.view != nullptr) return;
  coflow.view = &follower_.Acquire(spec, coflow.key);
  UpdateExpiry(coflow);
  for (auto& [id, flow] : coflow.flows)
    QueueReceipt(*flow, context_.GetAcknowledgementDelay(spec, context_.options.host) / 4);
  on_coflow_(spec);
}

void Receiver::RequestList(InboundCoflow& coflow, Duration delay) {
  CoflowView& view = *coflow.view;
  if (coflow.has_list || coflow.IsWhole()) return;
  if (delay > Duration::zero() && view.spec.lead != context_.options.host) {
    if (!std::exchange(view.state.needs_list, true)) follower_.PublishAfter(view, delay);
  } else if (!std::exchange(coflow.has_requested_list, true)) {
    view.state.needs_list = true;
    follower_.Publish(view, Follower::Delivery::kPrompt);
  }
}

void Receiver::HandleExpect(HostId peer, const ExpectFrame& frame) {
  const CoflowKey key = ComputeKey(frame.spec);
  if (peer != frame.spec.lead || tombstones_.Find(key) != nullptr) return;
  InboundCoflow* coflow = FindOrCreateCoflow(key);
  if (coflow == nullptr) {
    transmitter_.Post(peer, ReportFrame{.key = key, .state = {.failure = MissReason::kRefused}});
    return;
  }
  if (coflow->has_list) return;
  SetSpec(*coflow, frame.spec);
  if (coflow->list_ranges.IsEmpty()) coflow->list.resize(frame.flow_count);
  if (coflow->list.size() != frame.flow_count) return;
  std::ranges::copy(frame.flows, coflow->list.begin() + frame.first_index);
  coflow->list_ranges.Add({frame.first_index, frame.first_index + frame.flows.size()});
  coflow->is_sent_by_lead = frame.is_sent_by_lead;
  CoflowView& view = *coflow->view;
  view.state.needs_list = coflow->list_ranges.GetPrefixLength() < frame.flow_count;
  follower_.MergeOutcome(view, frame.outcome, frame.time_left);
  follower_.ScheduleQuestion(view);
  if (!view.state.needs_list) AcceptList(*coflow);
}

void Receiver::AcceptList(InboundCoflow& coflow) {
  coflow.has_list = true;
  ApplyOutcome(coflow);
  if (!coflow.is_logged && !coflow.list.empty() && !coflow.outcome.HasEnded()) {
    if (const auto refusal = GetRefusal()) Refuse(coflow, *refusal);
  }
  coflow.flows.Reserve(coflow.list.size());
  for (const auto& [id, flow] : std::vector(coflow.flows.begin(), coflow.flows.end())) {
    if (IsListed(coflow, id)) continue;
    PostReceipt(coflow, flow->sender, id, flow->checksum, FlowVerdict::kUnexpected);
    RemoveFlow(*flow);
  }
  for (const auto& [id, flow] : coflow.flows) writer_.Advance(*flow);
  if (coflow.flows.size() >= coflow.list.size()) coflow.solicitation_timer.Stop();
  UpdateDemand(coflow);
  CheckCompletion(coflow);
}

InboundFlow& Receiver::CreateFlow(InboundCoflow& coflow, FlowId flow_id, uint64_t size,
                                  uint64_t checksum) {
  InboundFlow& flow = coflow.flows.Emplace(flow_id, coflow, flow_id, size);
  flow.id = flow_id;
  flow.checksum = checksum;
  ++flow_count_;
  context_.metrics.stored_bytes += size;
  UpdateDemand(coflow);
  coflow.offer_time = context_.now;
  if (coflow.has_list && coflow.flows.size() >= coflow.list.size()) {
    coflow.solicitation_timer.Stop();
  } else if (!coflow.solicitation_timer.IsSet()) {
    coflow.solicitation_timer.Set(context_.now + context_.GetRetransmissionTimeout());
  }
  return flow;
}

void Receiver::RemoveFlow(InboundFlow& flow) {
  InboundCoflow& coflow = flow.coflow;
  writer_.FlushBatch(coflow);
  if (coflow.is_logged) context_.AppendRecord(coflow.GetGroup(), RemovalRecord{flow.id});
  writer_.Abandon(flow);
  if (flow.is_stored) {
    --coflow.stored.flow_count;
    coflow.stored.digest -= ComputeFingerprint(flow.id, flow.checksum);
  }
  coflow.released_count -= flow.is_released;
  --flow_count_;
  context_.metrics.stored_bytes -= flow.size;
  coflow.flows.Erase(flow.id);
  UpdateDemand(coflow);
}

InboundFlow* Receiver::AcceptAttempt(InboundCoflow& coflow, HostId peer, const OfferFrame& frame) {
  const auto answer = [&](FlowVerdict verdict) -> InboundFlow* {
    PostReceipt(coflow, peer, frame.flow_id, frame.checksum, verdict);
    return nullptr;
  };
  // After a provisional refusal the sender keeps its copy, and polls.
  const auto refuse = [&](bool is_provisional) -> InboundFlow* {
    if (!is_provisional && (coflow.has_list || coflow.IsWhole()))
      return answer(FlowVerdict::kConflict);
    // Without the list, this host may yet learn that an earlier incarnation stored this attempt.
    // With no answer the sender asks again soon, but it must learn of a low priority.
    coflow.extra_senders.insert(peer);
    return is_provisional || coflow.outcome.HasLowPriority() ? answer(FlowVerdict::kAccepted)
                                                             : nullptr;
  };
  if (coflow.view != nullptr && coflow.outcome.IsFailure(coflow.view->spec)) {
    return answer(FlowVerdict::kAccepted);
  }
  InboundFlow* flow = FindFlow(&coflow, frame.flow_id);
  if (flow != nullptr && flow->checksum == frame.checksum && flow->size == frame.size) return flow;
  if (frame.is_fresh && coflow.IsUnverifiable()) return refuse(/*is_provisional=*/true);
  if (!coflow.IsRecovering() && !frame.was_stored && has_local_rival_(frame)) {
    return refuse(/*is_provisional=*/false);
  }
  const bool is_replacement = flow != nullptr;
  if (is_replacement) {
    // Until the manifest is matched, either attempt may be the acknowledged one, so both senders
    // keep their copies.
    const bool is_undecided = coflow.IsRecovering() && !coflow.IsWhole();
    const bool is_superseded = is_undecided && IsBetterAttempt(*flow, frame);
    if (!IsAbandoned(*flow) && !is_superseded) {
      // A replacement may stem from the stale Offer of a refused attempt, and then be withdrawn.
      return refuse(is_undecided || (flow->is_replacement && !flow->IsReceived()));
    }
    coflow.extra_senders.insert(flow->sender);
    RemoveFlow(*flow);
  } else if (coflow.has_list ? !IsListed(coflow, frame.flow_id) : coflow.IsWhole()) {
    return answer(FlowVerdict::kUnexpected);
  }
  const NodeOptions& options = context_.options;
  if (flow_count_ >= options.max_flow_count ||
      context_.metrics.stored_bytes + frame.size > options.storage_quota_bytes) {
    Refuse(coflow,
           MakeError(ErrorCode::kResourceExhausted,
                     "flow {} of {} bytes exceeds storage_quota_bytes {} or max_flow_count {}",
                     frame.flow_id, frame.size, options.storage_quota_bytes, options.max_flow_count)
               .value());
    return nullptr;
  }
  InboundFlow& accepted = CreateFlow(coflow, frame.flow_id, frame.size, frame.checksum);
  accepted.is_replacement = is_replacement;
  accepted.is_new_attempt = !frame.is_poll;
  accepted.is_fresh = true;
  return &accepted;
}

void Receiver::HandleOffer(HostId peer, const OfferFrame& frame) {
  InboundCoflow* coflow = FindCoflow(frame.key);
  if (coflow == nullptr) {
    if (const Tombstones::Entry* tombstone = tombstones_.Find(frame.key)) {
      transmitter_.Post(peer, Tombstones::AnswerOffer(*tombstone, frame));
      return;
    }
    if (coflow = FindOrCreateCoflow(frame.key); coflow == nullptr) return;
  }
  if (frame.detail) {
    SetSpec(*coflow, frame.detail->spec);
    if (!coflow->manifest) coflow->manifest = frame.detail->manifest;
    follower_.MergeOutcome(*coflow->view, frame.detail->outcome.ToEvidence());
    RequestList(*coflow);
    ApplyOutcome(*coflow);
  }
  InboundFlow* flow = AcceptAttempt(*coflow, peer, frame);
  if (flow == nullptr) return;
  flow->was_stored_before |= frame.was_stored;
  flow->is_fresh &= frame.is_fresh;
  if (flow->is_offered && flow->sender != peer) coflow->extra_senders.insert({flow->sender, peer});
  if (!frame.was_stored && flow->transfer.GetReceivedSize() > 0) coflow->extra_senders.insert(peer);
  // An identical attempt on another host takes over, but a poll only from a sender that is gone.
  const bool is_new_sender = flow->sender != peer && !flow->IsReceived() &&
                             (!frame.is_poll || peers_.IsUnreachable(flow->sender));
  if (!flow->is_offered || is_new_sender) {
    flow->sender = peer;
    flow->sender_boot_id = peers_.GetBootId(peer);
    flow->is_offered = true;
    flow->checksum_failure_count = 0;
    coflow->progress_time = context_.now;
    flow->transfer.Start(peer, frame.size <= kMaxLoggedFlowBytes ? frame.unscheduled_size : 0);
  }
  if (flow->sender == peer) AcceptBytes(*flow, 0, frame.payload);
  if (flow->size == 0) writer_.Advance(*flow);
  if (coflow->view == nullptr) return;
  if (coflow->outcome.HasLowPriority() && !frame.is_demoted && !flow->IsReceived()) {
    demotions_.Acknowledge(frame.key, peer);
    SendDemotion(*coflow, peer);
  }
  if (flow->sender != peer || frame.detail || coflow->outcome.HasLowPriority()) {
    const HostId sender = std::exchange(flow->sender, peer);
    const bool needs_receipt = flow->needs_receipt;
    PostReceipt(*flow);
    flow->sender = sender;
    if (sender != peer) flow->needs_receipt = needs_receipt;
  } else {
    flow->needs_acknowledgement = true;
    QueueReceipt(*flow, GetAcknowledgementHold(*coflow));
  }
}

void Receiver::HandleData(HostId peer, const DataFrame& frame) {
  InboundFlow* flow = FindFlow(FindCoflow(frame.key), frame.flow_id);
  if (flow == nullptr) {
    // This sender has missed the end of the coflow, and would learn of it only at its next poll.
    const Tombstones::Entry* tombstone = tombstones_.Find(frame.key);
    if (tombstone != nullptr && tombstone->outcome.HasLowPriority() &&
        !HasDemotedPriority(frame.status)) {
      demotions_.SendOnce(frame.key, peer, tombstone->outcome);
    }
    return;
  }
  if (flow->sender != peer) return;
  // A delayed Grant has made a restarted sender believe that its Offer arrived.
  if (!flow->is_offered) return PostReceipt(*flow);
  InboundCoflow& coflow = flow->coflow;
  if (coflow.view != nullptr && coflow.outcome.IsFailure(coflow.view->spec)) return;
  if (frame.status == Status::kDemoted && coflow.view != nullptr && !coflow.outcome.IsDemoted()) {
    follower_.MergeOutcome(*coflow.view, {.decision = Status::kDemoted});
  }
  AcceptBytes(*flow, frame.offset, frame.payload);
}

void Receiver::AcceptBytes(InboundFlow& flow, uint64_t offset, Bytes bytes) {
  if (flow.IsReceived()) return;
  flow.coflow.progress_time = context_.now;
  // A flow that arrives in one piece needs no reassembly buffer.
  if (offset == 0 && bytes.size() == flow.size && !flow.transfer.WasGranted() &&
      FlowWriter::CanBatch(flow)) {
    flow.transfer.Reset(flow.size);
    context_.metrics.payload_bytes_received += flow.size;
    return writer_.StoreInBatch(flow, bytes);
  }
  if (flow.transfer.AcceptData(offset, bytes) == 0) return;
  writer_.Advance(flow);
}

void Receiver::HandleWithdraw(HostId peer, const WithdrawFrame& frame) {
  InboundFlow* flow = FindFlow(FindCoflow(frame.key), frame.flow_id);
  if (flow == nullptr || flow->sender != peer || !flow->is_offered || flow->IsReceived()) return;
  flow->is_offered = false;
  flow->transfer.Detach();
  // In case the frame was a stale one.
  PostReceipt(*flow);
}

void Receiver::HandleRestart(HostId peer) {
  for (auto& [key, coflow] : coflows_) {
    for (auto& [id, flow] : coflow.flows) {
      if (flow->sender != peer || flow->IsReceived()) continue;
      flow->is_offered = false;
      flow->transfer.Detach();
    }
  }
}

void Receiver::HandleReset(InboundFlow& flow) {
  if (flow.checksum_failure_count >= kMaxChecksumFailures) {
    flow.is_offered = false;
    PostReceipt(flow.coflow, flow.sender, flow.id, flow.checksum, FlowVerdict::kCorrupt);
  } else if (!flow.is_offered) {
    PostReceipt(flow);
  }
  if (flow.is_offered) flow.transfer.Start(flow.sender, 0);
}

void Receiver::HandleStored(InboundFlow& flow) {
  flow.coflow.progress_time = context_.now;
  if (restored_.empty()) CheckCompletion(flow.coflow);
}

void Receiver::CheckCompletion(InboundCoflow& coflow) {
  CoflowView& view = *coflow.view;
  if (coflow.IsRecovering()) {
    if (coflow.HasUnlistedFlows()) answerable_keys_.push_back(coflow.key);
    if (!coflow.IsWhole()) return;
    // Pulled back: the senders learn that their attempts count, and the job can read.
    view.state.needs_list = false;
    if (coflow.is_logged) writer_.LogCoflow(coflow);
    if (coflow.outcome.IsSuccess()) QueueAllReceipts(coflow, kLazyDelay);
    UpdateDemand(coflow);
    UpdateExpiry(coflow);
    answerable_keys_.push_back(coflow.key);
    return;
  }
  if (!coflow.has_list || coflow.stored.flow_count != coflow.list.size() || view.state.synced ||
      coflow.outcome.IsFailure(view.spec)) {
    return;
  }
  coflow.manifest = coflow.stored;
  writer_.FlushBatch(coflow);
  if (coflow.list.empty()) return;
  const auto report = [this, key = coflow.key] {
    InboundCoflow* synced = FindCoflow(key);
    if (synced == nullptr) return;
    synced->view->state.synced = synced->stored;
    follower_.Publish(*synced->view, Follower::Delivery::kLazy);
  };
  // A lead on this host syncs its own record, which follows these flows in the same log.
  if (view.spec.lead == context_.options.host) return report();
  coflow.was_reported = true;
  writer_.LogCoflow(coflow);
  context_.SyncReceivedFlows(view.spec, view.deadline, report);
}

void Receiver::ApplyView(CoflowKey key) {
  InboundCoflow* coflow = FindCoflow(key);
  if (coflow == nullptr || coflow->view == nullptr) return;
  ApplyOutcome(*coflow);
  UpdateDemand(*coflow);
}

void Receiver::ApplyOutcome(InboundCoflow& coflow) {
  const CoflowView& view = *coflow.view;
  const Outcome previous = std::exchange(coflow.outcome, view.GetOutcome());
  const bool has_new_manifest = view.manifest && coflow.manifest != view.manifest;
  if (has_new_manifest) coflow.manifest = view.manifest;
  if (coflow.outcome == previous && !has_new_manifest) return;
  if (!coflow.IsRunning()) writer_.FlushBatch(coflow);
  if (coflow.IsUnverifiable()) RemoveFreshFlows(coflow);
  answerable_keys_.push_back(coflow.key);
  UpdateExpiry(coflow);
  if (coflow.outcome.IsSuccess() ? !previous.IsSuccess()
                                 : coflow.outcome.HasLowPriority() && !previous.HasLowPriority()) {
    RelayDemotion(coflow);
  }
  if (coflow.outcome.IsFinal(view.spec)) demotions_.StopAt(coflow.key, view.deadline);
  if (coflow.outcome.IsFailure(view.spec)) {
    if (!previous.IsFailure(view.spec)) ApplyFailure(coflow);
    return;
  }
  if (coflow.outcome.is_unknown && !previous.is_unknown) QueueAllReceipts(coflow, kPacedDelay);
  if (!coflow.IsRecovering()) return;
  if (!coflow.IsWhole()) {
    coflow.progress_time = context_.now;
    for (auto& [id, flow] : coflow.flows) writer_.Advance(*flow);
    UpdateDemand(coflow);
  }
  CheckCompletion(coflow);
}

// They were sent after this host's restart, so they may be rivals of attempts that were lost with
// its disk. Their senders keep them, in case a manifest turns up.
void Receiver::RemoveFreshFlows(InboundCoflow& coflow) {
  for (const auto& [id, flow] : std::vector(coflow.flows.begin(), coflow.flows.end())) {
    if (!flow->is_fresh) continue;
    coflow.extra_senders.insert(flow->sender);
    RemoveFlow(*flow);
  }
}

void Receiver::ApplyFailure(InboundCoflow& coflow) {
  UpdateDemand(coflow);
  for (auto& [id, flow] : coflow.flows) {
    if (!flow->is_stored) writer_.Abandon(*flow);
  }
  QueueAllReceipts(coflow, kPacedDelay);
  if (coflow.is_logged) writer_.LogCoflow(coflow);
  CoflowView& view = *coflow.view;
  if (!coflow.has_list || view.state.synced) return;
  std::vector<FlowId> late_flows;
  for (const ListedFlow& listed : coflow.list) {
    const InboundFlow* flow = FindFlow(&coflow, listed.id);
    if (flow == nullptr || !flow->is_stored) late_flows.push_back(listed.id);
  }
  // Without this report the lead counts every flow of this host as late.
  const bool is_local = view.spec.lead == context_.options.host;
  if (late_flows.size() < coflow.list.size() &&
      (is_local || late_flows.size() <= kMaxFlowsPerFrame)) {
    transmitter_.Post(view.spec.lead, ReportFrame{.key = coflow.key,
                                                  .outcome = coflow.outcome.ToEvidence(),
                                                  .state = {.late_flows = std::move(late_flows)}});
  }
}

void Receiver::Poll() {
  writer_.Poll();
  for (const CoflowKey key : std::exchange(answerable_keys_, {})) {
    InboundCoflow* coflow = FindCoflow(key);
    if (coflow == nullptr) continue;
    if (coflow->HasUnlistedFlows()) RemoveUnlistedFlows(*coflow);
    AnswerWaiters(*coflow);
  }
  buffers_.is_paused = context_.store.GetUnsyncedBytes() >= kMaxUnsyncedLogBytes;
  buffers_.is_streaming_paused = !writer_.CanWriteBlobs();
}

void Receiver::UpdateDemand(InboundCoflow& coflow) {
  if (!coflow.IsAccepting()) return coflow.Unschedule();
  const CoflowView& view = *coflow.view;
  coflow.SetUnannouncedCount(coflow.list.size() -
                             std::min(coflow.list.size(), coflow.flows.size()));
  coflow.Schedule(view.spec,
                  {.deadline = view.deadline,
                   .completion_delay = context_.GetCompletionDelay(view.spec),
                   .decision_deadline = GetLastProposalTime(context_, view.spec, view.deadline),
                   .status = coflow.outcome.GetDemandStatus()});
}

void Receiver::HandleProposals() {
  for (Proposal& proposal : std::exchange(proposals_, {})) {
    InboundCoflow& coflow = *FindCoflow(proposal.key);
    CoflowView& view = *coflow.view;
    if (proposal.status == Status::kDemoted) {
      if (!view.state.proposal) follower_.ProposeDemotion(view, std::move(proposal.cause));
    } else if (!coflow.is_sent_by_lead || IsBulk(view.spec)) {
      view.state.is_ingress_ready = true;
      follower_.Publish(view, Follower::Delivery::kLazy);
    }
  }
}

}  // namespace coflow
