#include "core/retention/sent_coflow.h"

#include "base/error.h"
#include "core/retention/sender.h"
#include "core/transfer/reassembly.h"
#include "core/transfer/unscheduled_grant.h"

namespace coflow {
namespace {

// Spreads the Offers of all the senders of a coflow whose result is overdue.
constexpr Duration kPollJitter = 40ms;
// An Offer waits for the sync of its copy for at most this long, and a quarter of the timeout. A
// separate confirmation costs the receiver's port more than that wait (journal/second-copies.md).
constexpr Duration kMaxCopyWait = 40ms;
// Below this timeout the wait costs more, so a flow that needs grants is offered at once.
constexpr Duration kMinCopyWaitTimeout = 20ms;
// With less, the coflow ends within the time that promise P3 allows for a demotion.
constexpr Duration kMinRegistrationTimeLeft = 200ms;
// With less, a sender registers only if its receiver is silent. If all senders of such queries did,
// they would overload the daemons; see journal/bugs/bug-010-daemons-that-lack-split.md.
constexpr Duration kMinEagerRegistrationTimeLeft = kMaxUrgentTimeout + kMinRegistrationTimeLeft;
constexpr std::string_view kConflictCause = "an attempt with other bytes was accepted";
constexpr std::string_view kMovedCause = "the flows of this receiver were moved to another";

uint64_t GetPinnedSize(const SendRequest& request) {
  return request.payload->IsOnDisk() ? 0 : request.payload->GetSize();
}

}  // namespace

SentFlow::SentFlow(SentCoflow& sent_coflow, const SendRequest& request)
    : OutboundTransfer(sent_coflow, request.flow_id, request.receiver, request.payload),
      coflow(sent_coflow),
      checksum(request.checksum),
      send_time(coflow.services_.now),
      grant_deadline(coflow.deadline_),
      is_in_memory(!request.payload->IsOnDisk()),
      retry(coflow.sender_.ports_.GetPeers(), [this] { coflow.RepeatOffer(*this); }) {}

bool SentFlow::HasSameAttempt(const SendRequest& request) const {
  return request.checksum == checksum && request.payload->GetSize() == GetSize();
}

bool SentFlow::CanShareSource(const SendRequest& request) const {
  return HasSameAttempt(request) &&
         (is_spilled || GetPayload()->GetResidentBytes().size() == GetSize());
}

void SentFlow::AddRequest(RequestHandle handle, const SendRequest& request) {
  progress_time = coflow.progress_time_ = coflow.services_.now;
  if (CanShareSource(request)) return handles.push_back(handle);
  queued_sends.push_back({handle, request});
  coflow.sender_.flow_counts_.Add(coflow.spec.owner_uid);
  coflow.sender_.AddSourceBytes(coflow.spec.owner_uid, GetPinnedSize(request));
}

std::vector<QueuedSend> SentFlow::TakeQueuedSends() {
  for (const QueuedSend& send : queued_sends) {
    coflow.sender_.flow_counts_.Remove(coflow.spec.owner_uid);
    coflow.sender_.RemoveSourceBytes(coflow.spec.owner_uid, GetPinnedSize(send.request));
  }
  return std::exchange(queued_sends, {});
}

CopyId SentFlow::GetCopyId() const {
  return {coflow.GetKey(), GetReceiver(), GetFlowId(), checksum};
}

Error SentFlow::MakeFlowError(ErrorCode code, std::string_view cause) const {
  return MakeError(code, "flow {} of coflow {} to host {}: {}", GetFlowId(), coflow.spec.id,
                   GetReceiver(), cause)
      .value();
}

SentCoflow::SentCoflow(Sender& sender, const CoflowSpec& coflow_spec, CoflowKey key)
    : OutboundGroup(sender.ports_, key, sender.events_),
      spec(coflow_spec),
      sender_(sender),
      services_(sender.services_),
      deadline_(sender.ports_.GetPeers().BoundDeadline(spec)),
      latest_deadline_(sender.ports_.GetPeers().ConvertToLocalTime(spec.lead, spec.lead_boot_id,
                                                                   Time(Duration(spec.rank)))),
      timer_(services_.timers, [&sender, key] { sender.HandleTimeout(key); }) {
  if (spec.lead != services_.options.host) return;
  view_ = sender.follower_.GetView(spec, key);
  deadline_ = view_->GetDeadline();
  if (IsCurrentLead(services_, spec)) latest_deadline_ = deadline_;
  MergeOutcome(view_->GetOutcome());
}

SentFlow* SentCoflow::FindFlow(HostId receiver, FlowId flow_id) {
  const auto found = flows_.find({receiver, flow_id});
  return found == flows_.end() ? nullptr : found->second.get();
}

bool SentCoflow::HasFlowTo(HostId receiver) const {
  const auto flow = flows_.lower_bound({receiver, 0});
  return flow != flows_.end() && flow->first.first == receiver;
}

Time SentCoflow::GetExpiry() const {
  if (spec.finish_late) return deadline_ + services_.options.copy_retention;
  return std::min(latest_deadline_, deadline_ + Scale(spec.timeout, kClockRateTolerance));
}

bool SentCoflow::IsOver() const { return outcome_.IsFinal(spec) || services_.now >= GetExpiry(); }

Time SentCoflow::GetResultDeadline() const {
  return (outcome_.IsFinal(spec) ? progress_time_ : std::max(deadline_, progress_time_)) +
         3 * services_.options.outcome_timeout;
}

Time SentCoflow::GetResultLimit(Time progress_time) const {
  return std::max(outcome_.IsFinal(spec) ? final_time_ : GetExpiry(), progress_time) +
         5 * services_.options.outcome_timeout;
}

Error SentCoflow::MakeOverdueError(const SentFlow& flow) const {
  const HostId receiver = flow.GetReceiver();
  const bool is_silent = receiver != services_.options.host &&
                         sender_.ports_.GetPeers().GetLastHeardTime(receiver) <
                             services_.now - 2 * services_.options.outcome_timeout;
  const std::string_view cause =
      is_silent ? "is silent, and has given no result" : "responds, but has no result";
  Error error = MakeUnknownOutcomeError(spec);
  error.message += fmt::format("; host {} {} for flow {}", receiver, cause, flow.GetFlowId());
  // The Send may have succeeded, so the code stays.
  error.message = sender_.facts_.ExplainError(error).message;
  return error;
}

void SentCoflow::AddFlow(RequestHandle handle, const SendRequest& request) {
  SentFlow& flow =
      *(flows_[{request.receiver, request.flow_id}] = std::make_unique<SentFlow>(*this, request));
  flow.handles.push_back(handle);
  sender_.flow_counts_.Add(spec.owner_uid);
  total_size_ += flow.GetSize();
  flow_sum_ += HashListedFlow(request.receiver, request.flow_id);
  CheckListing();
  progress_time_ = services_.now;
  if (flow.is_in_memory) sender_.AddSourceBytes(spec.owner_uid, flow.GetSize());
  flow.is_copy_shared = sender_.copies_.RenewCopy(flow.GetCopyId()) != CopyState::kAbsent;
  flow.has_earlier_copy = sender_.copies_.FindIntegrity(flow.GetCopyId()).has_value();
  flow.is_copied_here = sender_.IsCopiedHere(request);
  if (flow.is_copied_here && !flow.is_copy_shared) {
    // The flow has taken the room of a copy for another receiver, and the lead knows the moves.
    if (!sender_.copies_.CheckRoom(flow.GetCopyId(), spec.owner_uid, flow.GetSize())) WatchLead();
    EraseMovedCopies(flow);
    ReserveCopy(flow);
  }
  if (MonitorsReceivers()) sender_.receiver_monitor_.AddHost(request.receiver);
  if (sender_.receiver_monitor_.IsSilent(request.receiver)) WatchLead();
  // The lead may not know this sender, and a receiver that lacks CPU time relays a demotion late.
  if (spec.lead != services_.options.host && spec.lead != request.receiver &&
      (spec.finish_late || deadline_ > services_.now + kMinRegistrationTimeLeft) &&
      !pending_timer_.IsSet()) {
    pending_timer_.Set(services_.now + services_.AddJitter(kMaxUrgentTimeout));
  }
  UpdateDemand();
  if (IsOver() || outcome_.IsMoved(request.receiver)) return CheckFlow(flow);
  InitialGrant grant = ComputeUnscheduledGrant(sender_.ports_, *this, flow);
  if (flow.is_in_memory && sender_.IsShortOfMemory()) {
    SpillFlow(flow);
  } else if (!IsBulk(spec) || grant.size == flow.GetSize()) {
    ExtendCopy(flow, grant.size);
    const bool may_wait = grant.size == flow.GetSize() || spec.timeout >= kMinCopyWaitTimeout;
    if (may_wait && flow.is_copy_pending && flow.GetSize() <= kMaxLoggedFlowBytes)
      grant.delay += std::min(spec.timeout / 4, kMaxCopyWait);
  }
  flow.Announce(grant);
}

bool SentCoflow::SpillFlows(size_t& remaining_count) {
  for (auto entry = flows_.lower_bound(spill_cursor_); entry != flows_.end(); ++entry) {
    spill_cursor_ = entry->first;
    if (remaining_count == 0) return false;
    --remaining_count;
    SpillFlow(*entry->second);
  }
  spill_cursor_ = {};
  return true;
}

void SentCoflow::SpillFlow(SentFlow& flow) {
  if (!flow.is_in_memory || !sender_.IsShortOfMemory()) return;
  PayloadRef payload;
  if (flow.GetReceiver() == services_.options.host)
    payload = sender_.find_received_payload_(GetKey(), flow.GetAttempt());
  if (!payload && sender_.copies_.GetState(flow.GetCopyId()) == CopyState::kSynced)
    payload = sender_.copies_.FindPayload(flow.GetCopyId());
  if (!payload && !flow.has_copy_ended && !IsOver()) {
    if (HasTemporaryCopy(flow) || !(flow.is_copied_here || flow.is_copy_shared)) ReserveCopy(flow);
    ExtendCopy(flow, flow.GetSize());
  }
  if (payload) SetSpilledSource(flow, std::move(payload));
}

void SentCoflow::SetSpilledSource(SentFlow& flow, PayloadRef payload) {
  if (std::exchange(flow.is_in_memory, false))
    sender_.RemoveSourceBytes(spec.owner_uid, flow.GetSize());
  flow.is_spilled = true;
  flow.SetPayload(std::move(payload));
}

void SentCoflow::ReplaceTemporaryCopy(SentFlow& flow) {
  if (!flow.is_spilled && !(flow.is_in_memory && flow.is_copy_pending)) return;
  PayloadRef payload = sender_.find_received_payload_(GetKey(), flow.GetAttempt());
  if (!payload) return;
  SetSpilledSource(flow, std::move(payload));
  CancelCopy(flow);
  flow.is_copy_pending = false;
  sender_.copies_.EraseCopy(flow.GetCopyId());
}

void SentCoflow::CancelCopy(const SentFlow& flow) {
  sender_.copy_writer_.CancelCopy(flow.GetCopyId());
  sender_.copies_.CancelReservation(flow.GetCopyId());
}

void SentCoflow::ReserveCopy(SentFlow& flow) {
  if (!sender_.CheckCopyRoom(flow.GetCopyId(), spec, flow.GetSize())) return;
  sender_.copies_.ReserveCopy(flow.GetCopyId(), spec.owner_uid, flow.GetSize());
  flow.is_copy_pending = true;
}

bool SentCoflow::IsCopied(const SentFlow& flow) const {
  return flow.GetReceiver() != services_.options.host &&
         sender_.copies_.GetState(flow.GetCopyId()) == CopyState::kSynced;
}

void SentCoflow::ExtendCopy(SentFlow& flow, uint64_t granted_size) {
  if (!flow.is_copy_pending || sender_.log_.GetStore().GetFlowWriteError() ||
      sender_.copies_.GetState(flow.GetCopyId()) != CopyState::kAbsent) {
    return;
  }
  sender_.copy_writer_.ExtendCopy(GetKey(), {spec, flow.GetReceiver(), flow.GetAttempt()},
                                  flow.GetPayload(), granted_size, deadline_);
}

// If the copy has failed, the receiver makes one from the bytes that it has verified.
void SentCoflow::HandleCopyEnd(SentFlow& flow) {
  flow.is_copy_pending = false;
  flow.has_copy_ended = true;
  SpillFlow(flow);
  if (flow.state == SendState::kQueued && flow.GetState() == OutboundTransferState::kDelayed &&
      !IsOver()) {
    InitialGrant grant = ComputeUnscheduledGrant(sender_.ports_, *this, flow);
    if (grant.expiry != kNever) grant.expiry -= services_.now - flow.send_time;
    flow.Announce(grant);
  }
  ConfirmCopy(flow);
}

bool SentCoflow::HandleCopyRequest(SentFlow& flow) {
  if (!outcome_.IsSuccess()) return false;
  if (!flow.is_copied_here && !flow.is_copy_shared) {
    FailSource(flow, ErrorCode::kDataLoss,
               "the receiver has lost this flow of a complete coflow, and no host has a copy");
    return false;
  }
  const bool is_copying = sender_.FinishCopy(flow.GetCopyId());
  if (is_copying || IsCopied(flow)) flow.progress_time = services_.now;
  return is_copying;
}

// A receiver ignores a confirmation that precedes the Offer, and the control queue can overtake an
// Offer with payload. So it follows the receiver's response, which also paces it. A flow that needs
// no grant gets that response late, so its confirmation uses the queue of its payload.
void SentCoflow::ConfirmCopy(SentFlow& flow) {
  const bool is_acknowledged = flow.state == SendState::kAcknowledged;
  if (!flow.needs_confirmation || !(is_acknowledged || flow.is_unscheduled) || !IsCopied(flow))
    return;
  flow.needs_confirmation = false;
  Transmitter& transmitter = sender_.ports_.GetTransmitter();
  const CopyResultFrame frame{GetKey(), flow.GetAttempt()};
  if (is_acknowledged) return transmitter.Post(flow.GetReceiver(), frame, kPacedDelay);
  transmitter.SendWithPayload(flow.GetReceiver(), GetPayloadQueue(spec, GetTerms().status), frame,
                              {});
}

void SentCoflow::UpdateDemand() {
  const bool is_over = IsOver();
  if (!sweep_cursor_) {
    const Time result_deadline = std::max(GetResultDeadline(), services_.now + kBulkTimeout);
    // Later Sends must not postpone the end of the earlier ones.
    const Time limit = std::min(std::max(GetResultLimit(Time::min()), services_.now + kBulkTimeout),
                                timer_.GetTime());
    timer_.SetLazily(std::min(is_over ? limit : GetExpiry(), result_deadline));
  }
  if (is_over) {
    // The flows that are not yet offered must ask for their results.
    if (IsScheduled() && GetUnfinishedCount() > 0) StartSweep();
    return Unschedule();
  }
  const Timing& timing = sender_.timing_;
  // Only then does the lead's decision depend on the egress port's agreement.
  const bool is_sole_sender = view_ && flows_.size() == spec.flow_count;
  Schedule(spec, {.deadline = deadline_,
                  .completion_delay = timing.GetCompletionDelay(spec) +
                                      sender_.ports_.GetTransmitter().GetRtt().GetBase() / 2,
                  .decision_deadline =
                      is_sole_sender ? timing.GetProposalDeadline(spec, deadline_) : kNever,
                  .status = outcome_.GetDemandStatus()});
}

void SentCoflow::MergeOutcome(Outcome outcome, Time deadline) {
  constexpr Duration kMinDeadlineChange = 100us;
  outcome.is_unknown = false;
  if (outcome.moved_receivers.size() > outcome_.moved_receivers.size()) StartSweep();
  if (outcome.is_lead_lost && !outcome_.is_lead_lost &&
      !services_.options.membership->removed_hosts.empty())
    StartSweep();
  const bool has_changed = outcome_.Merge(outcome);
  const bool is_earlier =
      deadline < deadline_ - kMinDeadlineChange && !IsCurrentLead(services_, spec);
  if (!has_changed && !is_earlier) return;
  if (is_earlier) deadline_ = deadline;
  if (has_changed && outcome_.IsFinal(spec)) {
    final_time_ = progress_time_ = services_.now;
    // The flows of a short coflow ask for a missing result soon enough.
    if (!outcome_.IsSuccess() || IsBulk(spec) || spec.finish_late) StartSweep();
  }
  UpdateDemand();
  if (!has_changed) return;
  if (CoflowView* view = sender_.follower_.FindView(GetKey())) view->MergeRelayedOutcome(outcome_);
}

void SentCoflow::StartSweep() {
  sweep_cursor_ = FlowKey();
  timer_.Set(services_.now);
}

void SentCoflow::HandleTimeout() {
  if (!sweep_cursor_) sweep_cursor_ = FlowKey();
  UpdateDemand();
  for (size_t count = 0; count < kSliceSize / 2 && sweep_cursor_; ++count) {
    const auto entry = flows_.lower_bound(*sweep_cursor_);
    sweep_cursor_.reset();
    if (entry == flows_.end()) break;
    if (const auto next = std::next(entry); next != flows_.end()) sweep_cursor_ = next->first;
    CheckFlow(*entry->second);
  }
  if (sweep_cursor_) return timer_.Set(services_.now + kSliceInterval);
  UpdateDemand();
}

void SentCoflow::EraseMovedCopies(const SentFlow& flow) {
  for (const HostId receiver : outcome_.moved_receivers)
    sender_.copies_.EraseFlow(GetKey(), receiver, flow.GetFlowId());
}

bool SentCoflow::IsOverdue(const SentFlow& flow) const {
  const Time time = std::min(GetResultDeadline(), GetResultLimit(flow.progress_time));
  if (services_.now < time || !outcome_.IsSuccess()) return services_.now >= time;
  // The result of a complete coflow is certain to come, so a backoff must not use up its time. The
  // first poll follows the Pong that ends the backoff.
  Peers& peers = sender_.ports_.GetPeers();
  const HostId receiver = flow.GetReceiver();
  const bool is_polling =
      flow.poll_count == 0 && flow.retry.IsRunning() && flow.retry.GetAttemptCount() <= 1 &&
      services_.now < peers.GetLastPongTime(receiver) + services_.options.outcome_timeout;
  return !is_polling &&
         services_.now >= time + 2 * peers.GetRetryLimiter().GetAddedBackoff(receiver);
}

void SentCoflow::CheckFlow(SentFlow& flow) {
  EraseMovedCopies(flow);
  if (outcome_.IsFailure(spec)) {
    return RemoveFlow(flow,
                      MakeError(ErrorCode::kMissed, "coflow {} is missed: {}", spec.id,
                                GetName(outcome_.miss_reason))
                          .value(),
                      /*keeps_copy=*/flow.has_earlier_copy);
  }
  if (outcome_.IsMoved(flow.GetReceiver())) {
    return RemoveFlow(flow, flow.MakeFlowError(ErrorCode::kConflict, kMovedCause),
                      /*keeps_copy=*/false);
  }
  // No host is left that could accept the flow, or move it to another receiver.
  if (const Membership& membership = *services_.options.membership;
      (membership.IsRemoved(spec.lead) || outcome_.is_lead_lost) &&
      membership.IsRemoved(flow.GetReceiver())) {
    return RemoveFlow(flow, MakeUnknownOutcomeError(spec), /*keeps_copy=*/true);
  }
  if (IsOverdue(flow)) return RemoveFlow(flow, MakeOverdueError(flow), /*keeps_copy=*/true);
  if (flow.state == SendState::kQueued
          ? IsOver()
          : flow.receiver_boot_id != sender_.ports_.GetPeers().GetBootId(flow.GetReceiver())) {
    OfferAgainSoon(flow);
  } else if (flow.state == SendState::kAcknowledged && outcome_.IsSuccess() &&
             MonitorsReceivers() && flow.retry.GetAttemptCount() == 0 && !flow.retry.IsWaiting()) {
    // The poll of any other coflow is due soon after its deadline, and must not be postponed.
    flow.retry.AwaitAnswer(flow.GetReceiver(), services_.AddJitter(kBulkTimeout),
                           Urgency::kBackground);
  }
}

Bytes SentCoflow::EncodeAnnouncement(OutboundTransfer& transfer, uint64_t granted_size) {
  auto& flow = static_cast<SentFlow&>(transfer);
  OfferFrame frame{GetKey(), flow.GetAttempt(), granted_size, std::nullopt, IsCopied(flow)};
  if (flow.state == SendState::kQueued) {
    SetState(flow.state, SendState::kOffered);
    flow.needs_confirmation = !spec.recomputable && !frame.is_copied;
    flow.is_unscheduled = granted_size == flow.GetSize();
    const HostId receiver = flow.GetReceiver();
    flow.receiver_boot_id = sender_.ports_.GetPeers().GetBootId(receiver);
    AwaitAcknowledgement(flow);
    if (spec.lead == services_.options.host) sender_.lead_.PrepareOffer(GetKey(), receiver);
  } else {
    frame.spec = spec;
  }
  return sender_.ports_.GetTransmitter().EncodeFrame(frame);
}

void SentCoflow::CheckListing() {
  const auto& sums = sender_.listed_flow_sums_;
  is_listed_ =
      SolicitsOffers(spec) && sums[GetKey() % sums.size()] == std::pair(GetKey(), flow_sum_);
  if (!is_listed_ || IsOver()) return;
  for (const auto& [key, flow] : flows_) {
    if (flow->state == SendState::kOffered && flow->is_unscheduled &&
        flow->retry.GetAttemptCount() == 0 && IsSolicited(*flow)) {
      AwaitAcknowledgement(*flow);
    }
  }
}

bool SentCoflow::IsSolicited(const SentFlow& flow) const {
  return is_listed_ &&
         sender_.ports_.GetPeers().HasCapability(flow.GetReceiver(), Capability::kListedSenders);
}

// The late acknowledgements of a wide coflow are mostly those of slow hosts.
void SentCoflow::AwaitAcknowledgement(SentFlow& flow) {
  const Timing& timing = sender_.timing_;
  const HostId receiver = flow.GetReceiver();
  Duration min_interval = IsWide(spec) ? timing.GetRetransmissionTimeout() : 0s;
  Duration timeout =
      timing.GetAcknowledgementDelay(spec, receiver) + 2 * timing.GetRetransmissionTimeout();
  // A flow with bytes left needs the response, which brings a demotion in time for P3.
  if (flow.is_unscheduled && IsSolicited(flow)) {
    timeout = std::max(timeout, DrawResultTimeout(receiver));
    min_interval = GetPollWindow(spec) / 2;
  }
  flow.retry.AwaitAnswer(receiver, timeout, GetUrgency(spec, deadline_), min_interval);
}

Duration SentCoflow::DrawResultTimeout(HostId receiver) const {
  const Timing& timing = sender_.timing_;
  return deadline_ - services_.now + kLazyDelay + timing.GetSharingDelay(spec, receiver) +
         4 * timing.GetRetransmissionTimeout() +
         services_.AddJitter(std::max(kPollJitter, GetPollWindow(spec)));
}

// An acknowledged flow is offered without payload, because this host may have missed a demotion.
void SentCoflow::OfferAgainSoon(SentFlow& flow) {
  if (flow.state == SendState::kQueued) {
    SetState(flow.state, SendState::kOffered);
    flow.needs_confirmation = flow.is_copy_pending;
  }
  const BootId boot_id = sender_.ports_.GetPeers().GetBootId(flow.GetReceiver());
  flow.is_copy_shared |= flow.receiver_boot_id != 0 && flow.receiver_boot_id != boot_id;
  flow.receiver_boot_id = boot_id;
  flow.retry.AwaitAnswer(flow.GetReceiver(), services_.AddJitter(IsOver() ? kPollJitter : 4ms),
                         GetUrgency(spec, deadline_), IsOver() ? GetPollWindow(spec) : 0s);
}

void SentCoflow::RepeatOffer(SentFlow& flow) {
  constexpr size_t kMaxOfferHeaderBytes = 152;
  constexpr uint64_t kMaxSmallOfferBytes = 350;
  constexpr uint8_t kLossesBeforeProbing = 3;
  const Time payload_expiry = flow.send_time + 40ms;
  ++services_.metrics.offers_retransmitted;
  Transmitter& transmitter = sender_.ports_.GetTransmitter();
  const HostId receiver = flow.GetReceiver();
  // Past the deadline an Offer only asks for the result. With its payload, it would keep an
  // overloaded receiver overloaded. And a sender that has long been without a response may have
  // missed a demotion.
  const Time earliest_deadline =
      std::min(deadline_, latest_deadline_ - Scale(spec.timeout, kClockRateTolerance));
  if (flow.state == SendState::kAcknowledged || services_.now > payload_expiry || IsOver() ||
      (services_.now > earliest_deadline && !spec.finish_late)) {
    return transmitter.SendWithPayload(
        receiver, kControlQueue, OfferFrame{GetKey(), flow.GetAttempt(), 0, spec, IsCopied(flow)},
        {});
  }
  // Only a large Offer can exceed the path's MTU. A full port drops Offers too, and the probes of
  // all their senders would keep it full, so they wait for more losses than a burst causes.
  flow.offer_loss_count += flow.offer_loss_count < kLossesBeforeProbing;
  if (flow.offer_loss_count == kLossesBeforeProbing && flow.GetSentSize() > kMaxSmallOfferBytes) {
    sender_.ports_.GetPeers().CheckPathMtu(receiver);
  }
  // One datagram tests the path without risking an incast.
  flow.Announce(
      {.size = std::min<uint64_t>(ComputeUnscheduledGrant(sender_.ports_, *this, flow).size,
                                  transmitter.GetMaxPlaintextSize(receiver) - kMaxOfferHeaderBytes),
       .expiry = payload_expiry});
}

void SentCoflow::Acknowledge(SentFlow& flow, bool is_standby) {
  constexpr int kMaxPollDoublingCount = 5;
  constexpr Duration kFirstPollInterval = 100ms;
  const Time now = services_.now;
  const HostId receiver = flow.GetReceiver();
  SetState(flow.state, SendState::kAcknowledged);
  progress_time_ = now;
  ConfirmCopy(flow);
  Duration delay = DrawResultTimeout(receiver);
  // A standby polls, because its Offer is what makes the receiver abandon a dead sender.
  if (is_standby || now > deadline_ || outcome_.IsSuccess()) {
    flow.poll_count += flow.retry.GetAttemptCount() > 0 && flow.poll_count < kMaxPollDoublingCount;
    delay = std::min(
        services_.AddJitter((is_standby ? 1 : 8) * kFirstPollInterval * (1 << flow.poll_count)),
        services_.options.outcome_timeout);
  }
  flow.retry.AwaitAnswer(receiver, delay, Urgency::kBackground, GetPollWindow(spec));
}

bool SentCoflow::IsGrantOutdated(const SentFlow& flow, const GrantFrame& frame) const {
  if (flow.GetSentSize() < flow.GetSize() || outcome_.HasLowPriority() || IsOver() ||
      frame.status >= Status::kDemoted) {
    return false;
  }
  const Duration drift = Scale(services_.now - flow.grant_time, 2 * kClockRateTolerance);
  return services_.now + frame.time_left - drift - kMaxUrgentBackoff > flow.grant_deadline;
}

void SentCoflow::HandleGrant(SentFlow& flow, const GrantFrame& frame) {
  if (flow.state == SendState::kQueued) return;
  if (frame.RequestsAnnouncement()) {
    return flow.state == SendState::kOffered ? RepeatOffer(flow) : OfferAgainSoon(flow);
  }
  // The flow may be stored, and the coflow demoted since. The response to an Offer tells both.
  if (IsGrantOutdated(flow, frame)) return OfferAgainSoon(flow);
  flow.grant_time = services_.now;
  flow.grant_deadline = services_.now + frame.time_left;
  sender_.ports_.GetPeers().NoteTimeLeft(flow.GetReceiver(), spec, frame.time_left);
  // A grant's status is the one by which its port schedules, so only a decision is the lead's.
  MergeOutcome(
      IsTerminal(frame.status) ? Outcome{.is_lead_lost = true} : Outcome{.decision = frame.status},
      services_.now + frame.time_left);
  // A grant can be addressed to an earlier incarnation of this host. The receiver then asks for the
  // Offer when the bytes arrive.
  Acknowledge(flow);
  if (IsOver()) return;
  // A repeated grant can cross the flow's last bytes, and a receiver relays no demotion to the
  // sender of a stored flow. So that grant expires, unless the receiver then asks again.
  flow.has_expired_resend =
      flow.HasGrantedBytes() &&
      (flow.has_expired_resend || flow.GetState() == OutboundTransferState::kIdle);
  const bool can_be_stored = flow.GetSentSize() == flow.GetSize() && !flow.has_expired_resend &&
                             !outcome_.HasLowPriority();
  flow.HandleGrant(frame, can_be_stored ? services_.now + kMaxUrgentBackoff : kNever);
  ExtendCopy(flow, frame.range.end);
}

void SentCoflow::HandleReceipt(SentFlow& flow, const ReceiptFrame& frame) {
  if (frame.time_left)
    sender_.ports_.GetPeers().NoteTimeLeft(flow.GetReceiver(), spec, *frame.time_left);
  MergeOutcome(frame.outcome);
  progress_time_ = services_.now;
  // A restarted lead can wait so long for a clock. The receiver reports a lead that is silent.
  if (!outcome_.IsFinal(spec) && services_.now < GetExpiry() + services_.options.host_loss_timeout)
    flow.progress_time = services_.now;
  if (outcome_.IsFailure(spec)) return CheckFlow(flow);
  const auto fail = [&](ErrorCode code, std::string_view cause) {
    // A receiver without a store answers no heartbeat, so it would never free the copy.
    RemoveFlow(flow, flow.MakeFlowError(code, cause),
               /*keeps_copy=*/frame.result != AttemptResult::kNoStore || flow.is_copy_shared);
  };
  switch (frame.result) {
    case AttemptResult::kAccepted:
      return RemoveFlow(flow, Done{}, /*keeps_copy=*/!frame.is_released);
    case AttemptResult::kConflict:
      return FailSource(flow, ErrorCode::kConflict, kConflictCause);
    case AttemptResult::kMoved:
      return fail(ErrorCode::kConflict, kMovedCause);
    case AttemptResult::kUnlisted:
      return fail(ErrorCode::kInvalidArgument, "Open did not list this flow for this receiver");
    case AttemptResult::kNoStore:
      return fail(ErrorCode::kUnavailable, "the receiver's node has no data_directory");
    case AttemptResult::kCorrupt:
      return FailSource(
          flow, ErrorCode::kDataLoss,
          "the bytes do not match the checksum; the source changed after Send, or the path "
          "corrupts them");
    case AttemptResult::kStored:
    case AttemptResult::kStandby:
    case AttemptResult::kPending:
      break;
  }
  if (frame.is_released || frame.outcome.is_unknown) {
    return RemoveFlow(flow, MakeOverdueError(flow), /*keeps_copy=*/true);
  }
  if (flow.state == SendState::kQueued) return;
  if (frame.result == AttemptResult::kPending) {
    flow.grant_deadline = kNever;
  } else {
    flow.Stop();
  }
  Acknowledge(flow, /*is_standby=*/frame.result == AttemptResult::kStandby);
  // A receiver that has restarted without its lead counts the whole timeout from its start.
  if (IsBulk(spec) && !spec.finish_late && !outcome_.IsFinal(spec) && IsOver() &&
      spec.lead != services_.options.host && flow.GetReceiver() != spec.lead) {
    sender_.ports_.GetTransmitter().Post(flow.GetReceiver(),
                                         StatusFrame{.key = GetKey(), .time_left = 0s});
  }
}

void SentCoflow::HandleIncarnation(HostId peer) {
  Peers& peers = sender_.ports_.GetPeers();
  if (peer == spec.lead) {
    // A Send that directly followed this host's start preceded the first reading of that clock.
    latest_deadline_ =
        std::min(latest_deadline_,
                 peers.ConvertToLocalTime(peer, spec.lead_boot_id, Time(Duration(spec.rank))));
    // The lead of a coflow that does not resume has lost the list of those whom it could tell.
    MergeOutcome({.is_lead_lost = !CanResume(spec) && peers.IsReplaced(peer, spec.lead_boot_id)},
                 latest_deadline_);
    UpdateDemand();
  }
  if (HasFlowTo(peer)) StartSweep();
}

void SentCoflow::HandleMembership() {
  if (services_.options.membership->IsRemoved(spec.lead) || outcome_.is_lead_lost) StartSweep();
}

void SentCoflow::WatchLead() {
  if (MonitorsReceivers() && !outcome_.IsFinal(spec)) RegisterAtLead();
}

void SentCoflow::HandlePendingTimeout() {
  if (outcome_.GetStatus() != Status::kPending || IsOver() || GetUnfinishedCount() == 0) return;
  Time silence_time = kNever;
  for (const auto& [key, flow] : flows_) {
    if (spec.finish_late || deadline_ > flow->send_time + kMinEagerRegistrationTimeLeft)
      return RegisterAtLead();
    const HostId receiver = flow->GetReceiver();
    if (flow->IsFinished() || receiver == spec.lead || receiver == services_.options.host) continue;
    const Time heard_time = sender_.ports_.GetPeers().GetLastDatagramTime(receiver);
    silence_time =
        std::min(silence_time, std::max(flow->send_time, heard_time) + kMaxUrgentBackoff);
  }
  if (silence_time <= services_.now) return RegisterAtLead();
  // A receiver that falls silent later has relayed every demotion that P3 concerns.
  if (silence_time < deadline_ - kMinRegistrationTimeLeft + kMaxUrgentBackoff)
    pending_timer_.Set(silence_time);
}

void SentCoflow::RegisterAtLead() {
  if (!view_) view_ = sender_.follower_.GetView(spec, GetKey());
  if (!std::exchange(view_->host_state.is_watching, true)) view_->QueryLead();
  MergeOutcome(view_->GetOutcome());
}

void SentCoflow::HandleProposal(Proposal proposal) {
  if (proposal.status == Status::kAdmitted) {
    view_->host_state.is_egress_ready = true;
    return view_->ReportLazily();
  }
  // The lead has decided by then, so a later proposal is only load.
  if (services_.now >= sender_.timing_.GetDemotionDeadline(spec, deadline_)) return;
  if (!view_) view_ = sender_.follower_.GetView(spec, GetKey());
  if (view_->host_state.proposal) return;
  view_->host_state.proposal = std::move(proposal.cause);
  view_->QueryLead();
}

void SentCoflow::HandleSourceFailure(const SourceFailure& failure) {
  SentFlow* flow = FindFlow(failure.receiver, failure.flow_id);
  if (flow == nullptr) return;
  sender_.ports_.GetTransmitter().Post(failure.receiver, WithdrawFrame{GetKey(), failure.flow_id});
  FailSource(*flow, failure.error.code, failure.error.message);
}

void SentCoflow::FailSource(SentFlow& flow, ErrorCode code, std::string_view cause) {
  const std::vector<QueuedSend> sends = flow.TakeQueuedSends();
  RemoveFlow(flow, flow.MakeFlowError(code, cause), /*keeps_copy=*/true);
  for (const auto& [handle, request] : sends) {
    SentFlow* next_flow = FindFlow(request.receiver, request.flow_id);
    next_flow != nullptr ? next_flow->AddRequest(handle, request) : AddFlow(handle, request);
  }
}

void SentCoflow::AnswerRequests(SentFlow& flow, const NodeReply& reply) {
  for (const RequestHandle handle : flow.handles) services_.environment.SendReply(handle, reply);
  flow.handles.clear();
  for (const auto& [handle, request] : flow.TakeQueuedSends()) {
    const bool is_conflict = std::holds_alternative<Done>(reply) && !flow.HasSameAttempt(request);
    services_.environment.SendReply(
        handle, is_conflict ? flow.MakeFlowError(ErrorCode::kConflict, kConflictCause) : reply);
  }
}

void SentCoflow::RemoveFlow(SentFlow& flow, const NodeReply& reply, bool keeps_copy) {
  AnswerRequests(flow, reply);
  if (flow.is_in_memory) sender_.RemoveSourceBytes(spec.owner_uid, flow.GetSize());
  CancelCopy(flow);
  EraseMovedCopies(flow);
  if (!keeps_copy || HasTemporaryCopy(flow)) sender_.copies_.EraseCopy(flow.GetCopyId());
  if (MonitorsReceivers()) sender_.receiver_monitor_.RemoveHost(flow.GetReceiver());
  sender_.flow_counts_.Remove(spec.owner_uid);
  total_size_ -= flow.GetSize();
  flows_.erase(FlowKey(flow.GetReceiver(), flow.GetFlowId()));
}

void SentCoflow::Describe(CoflowReport& report) const {
  report.update = outcome_.ToUpdate();
  report.outbound_flow_count += flows_.size();
  report.outbound_bytes += total_size_;
  report.sent_bytes += total_size_ - ComputePayloadSize(services_, MeasureSize().remaining);
}

}  // namespace coflow
