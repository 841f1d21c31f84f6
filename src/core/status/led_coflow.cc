#include "core/status/led_coflow.h"

#include "base/error.h"
#include "core/outcome_record.h"
#include "core/status/accepted_manifests.h"
#include "core/status/lead.h"
#include "core/status/lead_facts.h"
#include "core/status/stored_shedding.h"

namespace coflow {
namespace {

constexpr size_t kReceiversPerFact = 128;
// A receiver commits a success lazily before it acknowledges it.
constexpr Duration kSuccessAckDelay = 2500ms;
// With less, the senders stop within the 200 ms of promise P3 even if no demotion reaches them.
constexpr Duration kMinDemotionTimeLeft = kMaxUrgentBackoff;
constexpr size_t kMaxFlowListFrameBytes = 700;
constexpr size_t kMaxDescribedLateFlowCount = 1000;
// An entry of LeadFact::deadline with this id marks the others as substitutes for a lost one.
constexpr uint64_t kLostClockId = UINT64_MAX;
constexpr Duration kDiskFailurePollInterval = 1s;

// Whether every witness, and at least two, have synced each fact. A success then survives the loss
// of a disk although this host's lacks it, and so is final; see OutcomeSearch.
bool AreFactsOnEveryWitness(const FactLog& facts) {
  const WitnessGroup& group = facts.GetWitnessGroup();
  return facts.IsCaughtUp() && group.GetState() == CoordinatorState::kElected &&
         group.GetWitnesses().size() >= 2 && group.HasAllSessions() &&
         std::ranges::all_of(group.GetWitnesses(), [&](HostId host) {
           const WitnessLink& link = *group.FindLink(host);
           return link.IsFilled() && !link.stream.HasUnsyncedValue();
         });
}

}  // namespace

LedCoflow::LedCoflow(Lead& lead, const CoflowSpec& spec, CoflowKey key)
    : lead_(lead),
      spec_(spec),
      key_(key),
      deadline_(Duration(spec.rank)),
      timer_(GetServices().timers, [this] { HandleTimeout(); }),
      deadline_record_(GetServices(), lead.facts_),
      clock_timer_(GetServices().timers, [this] { CorrectDeadline(); }) {
  lead_.running_keys_.insert(key);
}

LedCoflow::LedCoflow(Lead& lead, const LeadFact& fact, CoflowKey key)
    : LedCoflow(lead, fact.spec, key) {
  // If every clock that knew the deadline is gone, the coflow cannot be shown to be on time.
  const std::optional<Time> deadline = deadline_record_.RestoreDeadline(spec_, fact.deadline);
  deadline_ = deadline.value_or(GetServices().now);
  is_deadline_lost_ =
      !deadline || std::ranges::count(fact.deadline, kLostClockId, &ClockTime::clock_id) > 0;
  decided_ = announced_ = fact.outcome;
  is_acknowledged_ = fact.is_acknowledged;
  is_demotion_announced_ = fact.is_demotion_announced;
  list_.digest = fact.flow_list_digest;
  moves_ = fact.moves;
  recorded_move_mask_ = fact.recorded_move_mask;
  target_flow_counts_ = fact.target_flow_counts;
  announced_.Merge(DescribeMoves(moves_));
  if (!announced_.IsFinal(spec_) && IsResumable()) {
    state_ = LeadState::kPolling;
    return;
  }
  state_ = LeadState::kCommitting;
  if (!announced_.IsFinal(spec_)) announced_.Merge({.is_lead_lost = true, .is_unknown = true});
  if (announced_.IsSuccess()) ReadReceiverFacts();
  // The next restart must not postpone the expiry again.
  if (!deadline && CanResume(spec_) && decided_.IsFinal(spec_)) WriteFact();
  Finish();
  if (is_acknowledged_) return;
  for (const auto& [receiver, flows] : list_.receivers) AnnounceTo(receiver);
  AnnounceMoves();
}

NodeServices& LedCoflow::GetServices() const { return lead_.services_; }

void LedCoflow::ScheduleDeadlineCorrection() {
  const Time time = deadline_record_.GetCorrectionTime(deadline_);
  if (time != kNever) clock_timer_.Set(time);
}

void LedCoflow::HandleClockChange() {
  if (!IsResumable() || decided_.HasEnded() || !deadline_record_.LacksClock()) return;
  deadline_record_.RestartMeasurement();
  CorrectDeadline();
}

// A commit yields fresh readings of the witnesses' clocks.
void LedCoflow::CorrectDeadline() {
  if (decided_.HasEnded()) return;
  WriteFact();
  AwaitCommit([](LedCoflow& coflow) {
    if (coflow.decided_.HasEnded()) return;
    coflow.deadline_ = coflow.deadline_record_.CorrectDeadline(coflow.deadline_);
    coflow.WriteFact();
    coflow.AwaitCommit([](LedCoflow& /*coflow*/) {});
    coflow.ScheduleDeadlineCorrection();
    coflow.Decide();
  });
}

Result<> LedCoflow::Open(FlowList list, std::vector<ExpectedFlow> unwritten_flows,
                         const std::optional<Error>& refusal) {
  NodeServices& services = GetServices();
  const bool is_new = !WasOpened();
  if (!is_new && list_.digest != list.digest) {
    return MakeError(ErrorCode::kConflict, "coflow {} is open with another list of flows",
                     spec_.id);
  }
  if (!is_new && (decided_.IsSuccess() || !list_.receivers.empty())) return {};
  if (is_new && announced_.is_unknown) {
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "lead {} cannot open coflow {} because it has restarted since CreateSpec; "
                     "create a new spec",
                     spec_.lead, spec_.id);
  }
  const bool is_refused = is_new && refusal && !decided_.IsFinal(spec_);
  if (is_new && IsCurrentLead(services, spec_)) {
    ++services.metrics.coflows_opened;
    opened_after_ = services.now - (deadline_ - spec_.timeout);
  }
  // This precedes the list, because only a coflow with a list has to commit its miss.
  if (is_refused) {
    ++services.metrics.coflows_refused;
    DecideMissed(MissReason::kRefused);
  } else if (is_new && !decided_.HasEnded()) {
    query_ = StartStoredQuery(lead_.shedder_, spec_, services.now - (deadline_ - spec_.timeout));
  }
  Decide();
  list_ = std::move(list);
  for (const ReceiverMove move : moves_) list_.MoveFlows(move);
  if (is_refused) return tl::unexpected(*refusal);
  if (state_ == LeadState::kUnopened) StartRunning();
  // An earlier incarnation may not have told every receiver of the miss.
  if (!is_new && state_ == LeadState::kFinished) {
    for (const auto& [receiver, flows] : list_.receivers) AnnounceTo(receiver);
  }
  if (IsResumable() && state_ <= LeadState::kRunning) {
    if (is_new) decided_.HasEnded() ? WriteFact() : CorrectDeadline();
    if (!unwritten_flows.empty()) {
      list_writer_ = std::make_unique<FlowListWriter>(key_, std::move(unwritten_flows));
      WriteList();
    }
  }
  Decide();
  return {};
}

void LedCoflow::WriteList() {
  list_writer_->WriteSlice(lead_.facts_);
  list_write_time_ = GetServices().now;
  AwaitCommit([](LedCoflow& coflow) {
    if (!coflow.list_writer_) return;
    if (!coflow.list_writer_->IsDone()) return coflow.WriteList();
    coflow.list_writer_.reset();
    coflow.lead_.ResumeOpens(coflow.key_);
  });
}

void LedCoflow::StartRunning() {
  SetState(state_, LeadState::kRunning);
  ++GetServices().metrics.running_lead_coflows;
  SetMonitoring(true);
  CountReceivers();
  for (const auto& [host, participant] : participants_) {
    if (participant.stall_count > 0) UpdateReachability(host);
  }
  list_cursor_ = 0;
  AnnounceMoves();
  DistributeList();
  if (!SolicitsOffers(spec_)) return;
  const Duration delay = lead_.timing_.GetAcknowledgementDelay(spec_, spec_.lead);
  confirmation_timer_.Set(GetServices().now + delay / 2);
  list_timer_.Set(GetServices().now + delay);
}

// A short coflow is over before a silent receiver could be noticed.
void LedCoflow::SetMonitoring(bool is_monitoring) {
  if (!IsBulk(spec_)) return;
  PeerMonitor& monitor = lead_.receiver_monitor_;
  for (const auto& [receiver, flows] : list_.receivers) {
    is_monitoring ? monitor.AddHost(receiver) : monitor.RemoveHost(receiver);
  }
}

Result<bool> LedCoflow::MoveReceiver(ReceiverMove move) {
  if (HasMove(move)) {
    return uncommitted_move_count_ == 0 &&
           (state_ == LeadState::kFinished ||
            (state_ >= LeadState::kRunning && participants_.contains(move.to) &&
             !lead_.announcer_.IsAnnouncing(key_, move.to)));
  }
  if (state_ < LeadState::kRunning || (state_ == LeadState::kRunning && list_cursor_)) return false;
  // A later incarnation can still decide otherwise.
  if (state_ == LeadState::kCommitting) return false;
  if (state_ == LeadState::kFinished) {
    return MakeError(ErrorCode::kConflict, "coflow {} is already {}", spec_.id,
                     GetName(decided_.ending));
  }
  if (!list_.receivers.contains(move.from)) {
    return MakeError(ErrorCode::kInvalidArgument, "from_host {} receives no flow of coflow {}",
                     move.from, spec_.id);
  }
  if (move.to == move.from || std::ranges::count(moves_, move.to, &ReceiverMove::from) > 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "to_host {} is a host from which flows of coflow {} are moved", move.to,
                     spec_.id);
  }
  if (auto room = CheckMoveLimit(); !room) return tl::unexpected(room.error());
  if (!list_.receivers.contains(move.to)) lead_.receiver_monitor_.AddHost(move.to);
  lead_.receiver_monitor_.RemoveHost(move.from);
  moves_.push_back(move);
  list_.MoveFlows(move);
  CountReceivers();
  EndOutage(move.from);
  WriteFact();
  // No host may learn of a move that a later incarnation might not know.
  ++uncommitted_move_count_;
  AwaitCommit([moves = DescribeMoves(moves_)](LedCoflow& coflow) {
    coflow.announced_.Merge(moves);
    if (--coflow.uncommitted_move_count_ > 0) return;
    for (const ReceiverMove committed : coflow.moves_) coflow.ContactReceiver(committed.to);
    coflow.AnnounceMoves();
    // Among them are the senders that the old receiver cannot tell.
    coflow.AnnounceToWatchers();
  });
  return false;
}

Result<> LedCoflow::CheckMoveLimit() const {
  if (moves_.size() == kMaxMoveCount) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "coflow {} has had {} receivers moved, which is the limit", spec_.id,
                     kMaxMoveCount);
  }
  const Membership& membership = *GetServices().options.membership;
  for (size_t id = 0; moves_.size() == kMaxLegacyMoveCount && id < membership.link_mbps.size();
       ++id) {
    const auto host = static_cast<HostId>(id);
    if (membership.Contains(host) && lead_.peers_.GetBootId(host) != 0 &&
        !lead_.peers_.HasCapability(host, Capability::kManyMoves)) {
      return MakeError(ErrorCode::kResourceExhausted,
                       "coflow {} has had {} receivers moved, which is the limit while host {} "
                       "runs release 0.6.0",
                       spec_.id, kMaxLegacyMoveCount, host);
    }
  }
  return {};
}

uint64_t LedCoflow::GetUnrecordedMoveMask(HostId receiver) const {
  static_assert(kMaxMoveCount <= 64);
  const auto move = std::ranges::find(moves_, receiver, &ReceiverMove::from);
  return move == moves_.end() ? 0 : (uint64_t{1} << (move - moves_.begin())) & ~recorded_move_mask_;
}

void LedCoflow::HandleRecordedMove(HostId receiver) {
  const uint64_t mask = GetUnrecordedMoveMask(receiver);
  if (mask == 0) return;
  recorded_move_mask_ |= mask;
  WriteFact();
  AwaitCommit([](LedCoflow& /*coflow*/) {});
}

void LedCoflow::AnnounceMoves() {
  for (const ReceiverMove move : moves_) {
    for (const HostId host : {move.from, move.to}) {
      participants_.try_emplace(host);
      AnnounceTo(host);
    }
  }
}

void LedCoflow::DistributeList() {
  // An earlier incarnation may have told only some receivers of the demotion.
  const bool repeats_status = !IsCurrentLead(GetServices(), spec_) && announced_.HasLowPriority();
  auto entry = list_.receivers.lower_bound(list_cursor_.value_or(0));
  for (size_t count = 0; count < kSliceSize && entry != list_.receivers.end(); ++entry) {
    const auto& [receiver, flows] = *entry;
    // The list of a short fan-out shares a datagram with its Offer; see ContactReceiver.
    if (!list_.is_sent_by_lead || IsBulk(spec_) || receiver == spec_.lead ||
        participants_.contains(receiver)) {
      SendList(receiver, 0);
    }
    if (repeats_status) AnnounceTo(receiver);
    count += std::min(flows.size(), kSliceSize);
  }
  list_cursor_ = entry == list_.receivers.end() ? std::nullopt : std::optional(entry->first);
}

// One slice is sent, once. The receiver requests the next one, or one that was lost.
void LedCoflow::SendList(HostId receiver, size_t first_index, size_t max_count) {
  const std::span<const ListedFlow> flows = list_.GetFlows(receiver);
  if (state_ != LeadState::kRunning || flows.empty() || uncommitted_move_count_ > 0) return;
  const NodeServices& services = GetServices();
  const bool is_local = receiver == services.options.host;
  FlowListFrame frame{.spec = spec_,
                      .incarnation = static_cast<uint32_t>(
                          is_local ? services.options.boot_id : lead_.peers_.GetBootId(receiver)),
                      .outcome = announced_,
                      .time_left = deadline_ - services.now,
                      .flow_count = static_cast<uint32_t>(flows.size()),
                      .is_sent_by_lead = list_.is_sent_by_lead};
  participants_[receiver].has_had_list |= frame.incarnation != 0;
  const size_t max_size = is_local ? SIZE_MAX : lead_.transmitter_.GetMaxPlaintextSize(receiver);
  const size_t end = std::min(
      {flows.size(), first_index + max_count, (first_index / kSliceSize + 1) * kSliceSize});
  for (size_t index = first_index; index < end; index += frame.flows.size()) {
    const auto part =
        flows.subspan(index, std::min(end - index, is_local ? kSliceSize : kMaxFlowsPerFrame));
    frame.first_index = index;
    frame.flows.assign(part.begin(), part.end());
    while (max_size < kMaxFlowListFrameBytes && frame.flows.size() > 1 &&
           lead_.transmitter_.EncodeFrame(frame).size() > max_size) {
      frame.flows.resize(frame.flows.size() / 2);
    }
    lead_.transmitter_.Post(receiver, frame);
  }
}

// The frame is sent once. A sender that lacks it repeats its Offers, which are then acknowledged.
void LedCoflow::ConfirmListedSenders() {
  if (state_ != LeadState::kRunning) return;
  absl::btree_map<HostId, uint64_t> sums;
  for (const auto& [receiver, flows] : list_.receivers) {
    for (const ListedFlow& flow : flows) sums[flow.sender] += HashListedFlow(receiver, flow.id);
  }
  sums.erase(kUnknownHost);
  size_t index = 0;
  for (const auto& [sender, sum] : sums) {
    if (!lead_.peers_.HasCapability(sender, Capability::kListedSenders)) continue;
    StatusFrame frame = MakeStatusFrame(sender);
    frame.listed_flow_sum = sum;
    // The senders' timeouts leave room for only a part of the usual spread.
    lead_.transmitter_.Post(sender, frame,
                            kPacedDelay + lead_.timing_.GetSpreadDelay(spec_, index++) / 4);
  }
}

// A receiver that lacked the first flow requests the others.
void LedCoflow::RepeatLists() {
  if (state_ != LeadState::kRunning) return;
  for (const auto& [receiver, flows] : list_.receivers) {
    if (receiver == spec_.lead || IsReady(receiver)) continue;
    SendList(receiver, 0, /*max_count=*/1);
    list_timer_.Set(GetServices().now +
                    GetUrgentBackoffLimit(lead_.timing_.GetRetransmissionTimeout()));
  }
}

void LedCoflow::ContactReceiver(HostId receiver) {
  if (!participants_.contains(receiver)) SendList(receiver, 0);
}

bool LedCoflow::IsSynced(HostId receiver) const {
  const auto found = participants_.find(receiver);
  return found != participants_.end() &&
         (!found->second.is_unlisted || found->second.is_released) &&
         found->second.synced_flow_count == list_.GetFlows(receiver).size();
}

bool LedCoflow::IsReady(HostId receiver) const {
  const auto found = participants_.find(receiver);
  return found != participants_.end() && found->second.is_ready;
}

void LedCoflow::CountReceivers() {
  unready_count_ = unsynced_count_ = 0;
  for (const auto& [receiver, flows] : list_.receivers) {
    unready_count_ += !IsReady(receiver);
    unsynced_count_ += !IsSynced(receiver);
  }
}

bool LedCoflow::MayHaveOtherManifest(HostId receiver) const {
  const auto found = participants_.find(receiver);
  return !IsCurrentLead(GetServices(), spec_) ||
         (found != participants_.end() && found->second.has_restarted);
}

bool LedCoflow::VerifyIncarnation(HostId receiver, const HostState& state) {
  if (!state.can_echo_nonce || !MayHaveOtherManifest(receiver)) return true;
  Participant& participant = participants_.at(receiver);
  if (participant.nonce == 0) participant.nonce = GetServices().random() | 1;
  participant.has_echoed_nonce |= state.nonce == participant.nonce;
  return participant.has_echoed_nonce;
}

void LedCoflow::HandleReport(HostId peer, const ReportFrame& frame) {
  const HostState& state = frame.state;
  bool is_verified = true;
  if (state_ != LeadState::kFinished) {
    if (!state.list_index) ContactReceiver(peer);
    const bool was_ready = IsReady(peer);
    const bool was_synced = IsSynced(peer);
    Participant& participant = participants_[peer];
    if (frame.query) participant.query_time = frame.query->time;
    // The same part of the list was lost again.
    if (state.list_index &&
        std::exchange(participant.list_index, state.list_index) == state.list_index &&
        list_.GetFlows(peer).size() > kMaxFlowsPerFrame / 2) {
      lead_.peers_.CheckPathMtu(peer);
    }
    participant.assigned_flow_count =
        std::max(participant.assigned_flow_count, state.assigned_flow_count);
    participant.is_watching |= state.is_watching;
    participant.is_ready |= state.is_ingress_ready || state.synced_flow_count > 0;
    std::tie(participant.revocation_count, participant.synced_flow_count) =
        std::max(std::pair{participant.revocation_count, participant.synced_flow_count},
                 std::pair{state.revocation_count, state.synced_flow_count});
    if (state.manifest_sum != 0 && state.synced_flow_count == participant.synced_flow_count)
      participant.manifest_sum = state.manifest_sum;
    is_verified = VerifyIncarnation(peer, state);
    if (participant.is_superseded || !is_verified) participant.synced_flow_count = 0;
    is_egress_ready_ |= peer == spec_.lead && state.is_egress_ready;
    if (state_ == LeadState::kRunning && list_.receivers.contains(peer)) {
      unready_count_ -= int{IsReady(peer)} - int{was_ready};
      unsynced_count_ -= int{IsSynced(peer)} - int{was_synced};
    }
    participant.stall_count = std::max(participant.stall_count, state.stall_count);
    if (participant.stall_count > 0) UpdateReachability(peer);
  } else if (state.late_flows && !announced_.IsSuccess() &&
             (std::ranges::count(moves_, peer, &ReceiverMove::to) == 0 ||
              state.assigned_flow_count == list_.GetFlows(peer).size())) {
    participants_[peer].late_flows = state.late_flows;
  }
  const std::optional<FlowStage> late_stage = announced_.miss_reason == MissReason::kDeadline &&
                                                      announced_.IsFailure(spec_) &&
                                                      state.synced_flow_count > 0
                                                  ? FlowStage::kSyncing
                                                  : state.late_stage;
  if (late_stage && list_.receivers.contains(peer)) participants_[peer].late_stage = late_stage;
  if (frame.has_late_offer ||
      (late_stage.value_or(FlowStage::kNoResponse) != FlowStage::kNoResponse && !IsSynced(peer))) {
    has_delayed_flow_ = true;
    if (std::exchange(is_sample_deferred_, false)) {
      std::vector<SlowFlow> slow_flows;
      SampleMiss(BuildOutcomeRecord(slow_flows));
    }
  }
  MergeReportedOutcome(frame.outcome);
  if (state_ == LeadState::kUnopened || state_ == LeadState::kRunning) {
    const bool is_obsolete = state.failure == MissReason::kRefused &&
                             std::ranges::count(moves_, peer, &ReceiverMove::from) > 0;
    if (state.failure != MissReason::kNone && !is_obsolete) DecideMissed(state.failure);
    if (state.proposal && decided_.decision == Status::kPending) {
      demotion_cause_ = state.proposal;
      ApplyDecision({.decision = Status::kDemoted});
    }
    Decide();
  }
  if (!frame.query && is_verified) return;
  StatusFrame response = MakeStatusFrame(peer);
  if (frame.query && !IsFlowCountPending(peer)) response.query_time = frame.query->time;
  lead_.transmitter_.Post(peer, response);
  if (state.list_index) SendList(peer, *state.list_index);
}

void LedCoflow::HandleAbsentRelease(HostId receiver, uint32_t flow_count) {
  if (state_ != LeadState::kRunning || !list_.receivers.contains(receiver) ||
      GetServices().options.membership->Contains(receiver)) {
    return;
  }
  if (flow_count == list_.GetFlows(receiver).size()) {
    participants_[receiver].is_released = true;
    CountReceivers();
  }
  HandleReport(receiver, {key_, flow_count == list_.GetFlows(receiver).size()
                                    ? HostState{.synced_flow_count = flow_count}
                                    : HostState{.failure = MissReason::kRefused}});
}

// The receiver's disk may be old, so its manifest no longer counts. It reports a new one.
void LedCoflow::HandleRestart(HostId peer) {
  const auto found = participants_.find(peer);
  if (found == participants_.end() || state_ > LeadState::kRunning) return;
  if (list_.receivers.contains(peer) && IsSynced(peer)) ++unsynced_count_;
  found->second.synced_flow_count = found->second.revocation_count = 0;
  found->second.manifest_sum = found->second.nonce = 0;
  found->second.has_echoed_nonce = false;
  found->second.has_restarted = found->second.has_had_list;
  found->second.query_time.reset();
  if (std::exchange(found->second.stall_count, 0) > 0) UpdateReachability(peer);
  // The other daemon may still replace the manifest, so only a later incarnation can report one.
  found->second.is_superseded = lead_.peers_.HasReturned(peer);
  SendList(peer, 0);
}

void LedCoflow::AnnounceToWatchers() {
  for (const auto& [host, participant] : participants_) {
    if (participant.is_watching || host == spec_.lead) AnnounceTo(host);
  }
}

bool LedCoflow::ConfirmReceivers() {
  if (!spec_.recomputable) return true;
  const Time now = GetServices().now;
  sync_time_ = std::min(sync_time_, now);
  bool is_confirmed = true;
  for (const auto& [receiver, flows] : list_.receivers) {
    if (receiver == spec_.lead || lead_.peers_.GetLastHeardTime(receiver) >= sync_time_) continue;
    is_confirmed = false;
    lead_.peers_.ProbePeer(receiver,
                           now == sync_time_ ? 1ns : lead_.timing_.GetRetransmissionTimeout());
  }
  return is_confirmed;
}

void LedCoflow::Decide() {
  if (state_ != LeadState::kUnopened && state_ != LeadState::kRunning) return;
  AdoptReportedEnding();
  const NodeServices& services = GetServices();
  const Time now = services.now;
  const bool is_running = state_ == LeadState::kRunning;
  if (unsynced_count_ > 0) sync_time_ = kNever;
  const bool is_synced = is_running && unsynced_count_ == 0 && !HasLostMove() && ConfirmReceivers();
  // A decision to complete must leave time for its commit. But only the true deadline makes a
  // coflow that is already synced late.
  const Time cutoff = deadline_ - lead_.timing_.GetAnnouncementDelay(spec_);
  const Time late_cutoff = deadline_ + services.options.copy_retention;
  if (now >= (is_synced ? deadline_ : cutoff)) DecideMissed(MissReason::kDeadline);
  if (now >= late_cutoff) DecideMissed(MissReason::kFlowFailed);
  if (is_synced) {
    const auto has_restarted = [&](const auto& entry) { return MayHaveOtherManifest(entry.first); };
    ApplyDecision({.decision = Status::kAdmitted,
                   .ending = Status::kComplete,
                   .finished_late = decided_.HasEnded(),
                   .may_have_other_manifests =
                       !spec_.recomputable && std::ranges::any_of(list_.receivers, has_restarted)});
  }
  if (decided_.IsFinal(spec_)) return;

  const Time demotion_deadline = lead_.timing_.GetDemotionDeadline(spec_, deadline_);
  const bool is_ready =
      list_.is_sent_by_lead && !IsBulk(spec_) ? is_egress_ready_ : unready_count_ == 0;
  if (now >= demotion_deadline) ApplyDecision({.decision = Status::kDemoted});
  if (is_running && is_ready) ApplyDecision({.decision = Status::kAdmitted});

  Time timeout = decided_.HasEnded() ? late_cutoff : cutoff;
  if (decided_.decision == Status::kPending) timeout = demotion_deadline;
  if (sync_time_ != kNever) {
    timeout = std::min(timeout,
                       now + std::clamp((now - sync_time_) / 2, kSliceInterval, kMaxUrgentBackoff));
  }
  if (list_cursor_) {
    const Duration delay = std::max(kSliceInterval, lead_.transmitter_.GetLinkBacklog());
    timer_.SetIfEarlier(std::min(timeout, now + delay));
  } else if (timer_.GetTime() != timeout) {
    timer_.Set(timeout);
  }
}

void LedCoflow::DecideMissed(MissReason reason) {
  ApplyDecision({.decision = Status::kDemoted, .ending = Status::kMissed, .miss_reason = reason});
}

void LedCoflow::ApplyDecision(const Outcome& outcome) {
  const Status previous_decision = decided_.decision;
  if (decided_.IsFinal(spec_) || !decided_.Merge(outcome)) return;
  NodeServices& services = GetServices();
  // A pending coflow that misses passes through demoted, but no scheduler demoted it.
  if (previous_decision == Status::kPending && outcome.ending != Status::kMissed) {
    ++(decided_.IsDemoted() ? services.metrics.coflows_demoted : services.metrics.coflows_admitted);
    decided_after_ = services.now - (deadline_ - spec_.timeout);
    if (query_ && (demotion_cause_ || !decided_.IsDemoted())) lead_.shedder_.RecordPlanned(*query_);
  }
  if (decided_.IsFinal(spec_)) {
    if (state_ == LeadState::kRunning) {
      --services.metrics.running_lead_coflows;
      SetMonitoring(false);
    }
    SetState(state_, LeadState::kCommitting);
    timer_.Set(decided_.IsSuccess() ? services.now + kDiskFailurePollInterval
                                    : std::max(GetResumptionEnd(), services.now));
  }
  const bool is_demotion = !outcome.HasEnded() && outcome.IsDemoted();
  const bool needs_commit = decided_.IsSuccess() || (IsResumable() && !is_demotion);
  if (decided_.IsSuccess()) {
    WriteReceiverFacts();
    target_flow_counts_.clear();
    for (const ReceiverMove move : moves_)
      target_flow_counts_.push_back(list_.GetFlows(move.to).size());
  }
  if (needs_commit || decided_.HasEnded()) WriteFact();
  if (!needs_commit) return AnnounceOutcome(decided_);
  AwaitCommit([decided = decided_](LedCoflow& coflow) { coflow.AnnounceOutcome(decided); });
}

void LedCoflow::WriteFact() {
  if (spec_.recomputable) return;
  FactLog& facts = lead_.facts_;
  std::vector<ClockTime> deadline = deadline_record_.ExportDeadline(deadline_);
  // Only a coflow that can resume needs the deadline after a reboot.
  if (decided_.IsFinal(spec_)) deadline.resize(1);
  if (is_deadline_lost_) deadline.push_back({kLostClockId, Time()});
  facts.ClaimFacts(key_, FactKind::kLead);
  WriteLeadFact(facts, key_,
                {spec_, decided_, list_.digest, is_acknowledged_, deadline, moves_,
                 is_demotion_announced_, recorded_move_mask_, target_flow_counts_});
}

void LedCoflow::WriteReceiverFacts() {
  if (spec_.recomputable) return;
  lead_.facts_.ClaimFacts(key_, FactKind::kLead);
  FactId id{key_, FactKind::kLead, 1};
  std::vector<HostId> hosts;
  for (const auto& [receiver, flows] : list_.receivers) {
    hosts.push_back(receiver);
    if (hosts.size() < kReceiversPerFact && receiver != list_.receivers.rbegin()->first) continue;
    lead_.facts_.WriteFact(id, std::exchange(hosts, {}));
    ++id.index;
  }
  std::vector<AcceptedManifest> manifests;
  for (const auto& [receiver, flows] : list_.receivers) {
    const auto found = participants_.find(receiver);
    const bool is_found = found != participants_.end();
    if (reported_.IsSuccess()) {
      // The success precedes the lists and the Reports of this incarnation.
      if (reported_.may_have_other_manifests || (is_found && found->second.has_had_list))
        manifests.push_back({receiver, kLostManifestSum});
    } else if (receiver != spec_.lead && MayHaveOtherManifest(receiver)) {
      // This host's own manifest is committed with the success.
      manifests.push_back({receiver, is_found ? found->second.manifest_sum : 0});
    }
  }
  WriteAcceptedManifests(lead_.facts_, key_, manifests);
}

void LedCoflow::ReadReceiverFacts() {
  FactId id{key_, FactKind::kLead, 1};
  for (; const auto hosts = lead_.facts_.ReadFact<std::vector<HostId>>(id); ++id.index) {
    for (const HostId receiver : *hosts) list_.receivers.try_emplace(receiver);
  }
}

void LedCoflow::AwaitCommit(std::function<void(LedCoflow&)> action) {
  if (spec_.recomputable) return action(*this);
  lead_.facts_.WaitUntilCommitted(0s, [&lead = lead_, key = key_, action = std::move(action)] {
    if (LedCoflow* coflow = lead.FindCoflow(key)) action(*coflow);
  });
}

void LedCoflow::AnnounceOutcome(const Outcome& outcome) {
  const bool had_ended = announced_.HasEnded();
  if (outcome.IsDemoted() && CanResume(spec_) && !decided_.HasEnded() &&
      !std::exchange(is_demotion_announced_, true) && WasOpened()) {
    WriteFact();
    lead_.log_.WaitUntilDurable(0s, [] {});
  }
  if (!announced_.Merge(outcome)) return;
  // A miss can precede the commit of a move, and is the last status that a receiver waits for.
  if (announced_.IsFailure(spec_)) announced_.Merge(DescribeMoves(moves_));
  COFLOW_CHECK(!announced_.IsSuccess() || uncommitted_move_count_ == 0);
  if (announced_.HasEnded() && !had_ended) {
    NodeServices& services = GetServices();
    ++(announced_.ending == Status::kComplete ? services.metrics.coflows_completed
                                              : services.metrics.coflows_missed);
    finished_after_ = services.now - (deadline_ - spec_.timeout);
    end_time_ = services.now;
    lead_.ended_keys_.push_back(key_);
    if (announced_.ending == Status::kComplete && query_ && !demotion_cause_) {
      RecordCompleteQuery(lead_.shedder_, *query_, spec_, list_, *finished_after_);
    }
  }
  participants_.try_emplace(spec_.lead);
  for (const HostId receiver : announced_.moved_receivers) participants_.try_emplace(receiver);
  size_t index = 0;
  for (const auto& [host, participant] : participants_) {
    // A change of priority alone is not sent to a receiver that has synced its flows. Nor is an
    // admission sent to the receivers of a short fan-out, which do not propose it.
    const bool is_needless =
        !announced_.HasEnded() && !participant.is_watching && host != spec_.lead &&
        ((participant.synced_flow_count > 0 && IsSynced(host)) ||
         (list_.is_sent_by_lead && !participant.is_ready && !announced_.IsDemoted()));
    if (!is_needless) AnnounceTo(host, index++);
  }
  if (announced_.IsFailure(spec_) && !had_ended && SolicitsOffers(spec_)) AnnounceMissToSenders();
  if (announced_.IsFinal(spec_)) Finish();
}

// The frame is sent once. A sender that lacks it asks its receivers for the result.
void LedCoflow::AnnounceMissToSenders() {
  absl::flat_hash_set<HostId> senders;
  for (const auto& [receiver, flows] : list_.receivers) {
    for (const ListedFlow& flow : flows) {
      if (flow.sender == kUnknownHost || participants_.contains(flow.sender) ||
          !senders.insert(flow.sender).second) {
        continue;
      }
      lead_.transmitter_.Post(flow.sender, StatusFrame{key_, announced_},
                              kPacedDelay + lead_.timing_.GetSpreadDelay(spec_, senders.size()));
    }
  }
}

void LedCoflow::AnnounceTo(HostId host, size_t index) {
  const NodeServices& services = GetServices();
  // Without the outcome, a receiver could not deliver its flows, and a moved one would keep them.
  // So they are told however late.
  const bool is_essential = (announced_.IsSuccess() && list_.receivers.contains(host)) ||
                            (announced_.IsFinal(spec_) && GetUnrecordedMoveMask(host) != 0);
  if (host == spec_.lead && !is_essential) {
    return lead_.transmitter_.Post(host, MakeStatusFrame(host));
  }
  const auto found = participants_.find(host);
  const bool is_watching = found != participants_.end() && found->second.is_watching;
  const Time end = std::max(deadline_, services.now);
  const bool may_run_late = spec_.finish_late && !announced_.IsFinal(spec_);
  const Time expiry = std::max(end + services.options.retry_period,
                               may_run_late ? deadline_ + services.options.copy_retention : end);
  const Time urgency_end = may_run_late ? expiry : end + services.options.outcome_timeout;
  // Senders stop by themselves at the deadline, and receivers then query the lead.
  const bool is_ending =
      IsCurrentLead(services, spec_) && !IsBulk(spec_) && !spec_.finish_late && !is_watching &&
      host != spec_.lead &&
      deadline_ + Scale(spec_.timeout, kClockRateTolerance) <= services.now + kMinDemotionTimeLeft;
  // A synced receiver of a short coflow also queries the lead if the success is overdue.
  const bool is_urgent = !(announced_.IsSuccess() || is_ending) || is_watching || IsBulk(spec_);
  Duration send_delay = list_.is_sent_by_lead && !is_watching ? kPacedDelay : 0s;
  if (is_ending && !announced_.IsSuccess())
    send_delay += lead_.timing_.GetSpreadDelay(spec_, index);
  if (is_ending && IsWide(spec_) && announced_.IsFailure(spec_) && IsSynced(host)) {
    lead_.announcer_.StopAnnouncement(key_, host);
    return lead_.transmitter_.Post(host, MakeStatusFrame(host), send_delay);
  }
  lead_.announcer_.AnnounceStatus(
      host, MakeStatusFrame(host),
      {.send_delay = send_delay,
       .ack_delay = is_urgent ? (announced_.HasEnded() ? kLazyDelay : 0s) : kSuccessAckDelay,
       .urgency = announced_.IsSuccess() || is_ending ? Urgency::kBackground
                  : announced_.HasLowPriority()       ? GetDemotionUrgency(urgency_end)
                                                      : GetUrgency(spec_, urgency_end),
       .expiry = is_essential ? kNever : expiry});
  if (announced_.HasLowPriority() && !announced_.IsFinal(spec_)) MonitorDemotion(host);
}

void LedCoflow::MonitorDemotion(HostId receiver) {
  if (list_.is_sent_by_lead || !list_.receivers.contains(receiver)) return;
  if (!demotion_relay_) {
    demotion_relay_ = std::make_unique<DemotionRelay>(
        GetServices(), lead_.announcer_, key_, list_, [this](HostId sender) {
          if (announced_.IsFinal(spec_)) return;
          const Time end = std::max(deadline_, GetServices().now + kBulkTimeout);
          lead_.announcer_.AnnounceStatus(
              sender, MakeStatusFrame(sender),
              {.send_delay = kPacedDelay, .urgency = GetDemotionUrgency(end), .expiry = end});
        });
  }
  demotion_relay_->AddReceiver(receiver);
}

bool LedCoflow::IsFlowCountPending(HostId host) const {
  return (uncommitted_move_count_ > 0 || state_ != LeadState::kRunning) &&
         state_ != LeadState::kFinished && std::ranges::count(moves_, host, &ReceiverMove::to) > 0;
}

std::optional<uint32_t> LedCoflow::GetFinalFlowCount(HostId host) const {
  if (!list_.receivers.contains(host)) {
    // An adopted success can name a move that this lead has lost, whose target can be any host.
    const bool knows_receivers = (!list_.receivers.empty() || spec_.flow_count == 0) &&
                                 announced_.moved_receivers.size() <= moves_.size();
    return knows_receivers ? std::optional(0U) : std::nullopt;
  }
  const uint32_t count = GetTargetFlowCount(moves_, target_flow_counts_, host);
  return count > 0 ? std::optional(count) : std::nullopt;
}

StatusFrame LedCoflow::MakeStatusFrame(HostId host) const {
  const NodeServices& services = GetServices();
  StatusFrame frame{.key = key_, .outcome = announced_};
  const bool is_deciding = state_ == LeadState::kFinished
                               ? IsCurrentLead(services, spec_) || finished_after_
                               : state_ > LeadState::kResuming &&
                                     (announced_.HasEnded() || !reported_.HasEnded()) &&
                                     (services.now < deadline_ || announced_.Covers(decided_) ||
                                      lead_.facts_.IsBacklogged());
  if (is_deciding) frame.time_left = deadline_ - services.now;
  frame.is_deadline_lost = is_deadline_lost_;
  // An earlier incarnation may have announced the ending before any watch started.
  if (announced_.HasEnded())
    frame.time_since_end = end_time_ ? services.now - *end_time_ : kMaxTimeout;
  if (const auto found = participants_.find(host); found != participants_.end()) {
    const Participant& participant = found->second;
    if (participant.is_watching && !IsFlowCountPending(host))
      frame.query_time = participant.query_time;
    if (!participant.has_echoed_nonce && !decided_.IsFinal(spec_)) frame.nonce = participant.nonce;
  }
  // A count of 0 makes the host release its flows, so it must hold however late the frame arrives.
  const bool is_moved = std::ranges::any_of(
      moves_, [&](ReceiverMove move) { return move.from == host || move.to == host; });
  if (announced_.IsFailure(spec_)) {
    // A new receiver must know that its list has grown. A restarted lead has only an upper bound.
    if (std::ranges::count(moves_, host, &ReceiverMove::to) > 0)
      frame.flow_count = list_.receivers.empty() ? spec_.flow_count : list_.GetFlows(host).size();
  } else if (announced_.IsSuccess()) {
    frame.flow_count = GetFinalFlowCount(host);
    if (CanResume(spec_) || announced_.may_have_other_manifests)
      frame.manifest_sum = FindAcceptedManifestSum(lead_.facts_.GetTable(), key_, host);
  } else if (is_moved && uncommitted_move_count_ == 0 && state_ == LeadState::kRunning) {
    frame.flow_count = list_.GetFlows(host).size();
  }
  if (const std::vector<HostId> receivers = ListUnreachableReceivers(); !receivers.empty()) {
    frame.unreachable_receiver = receivers.front();
    frame.other_unreachable_receivers.assign(receivers.begin() + 1, receivers.end());
  }
  return frame;
}

void LedCoflow::Finish() {
  const NodeServices& services = GetServices();
  SetState(state_, LeadState::kFinished);
  lead_.running_keys_.erase(key_);
  if (announced_.IsSuccess()) {
    for (auto& [receiver, flows] : list_.receivers) flows = std::vector<ListedFlow>();
    participants_.clear();
    if (CanResume(spec_)) EraseFlowList(lead_.facts_, key_);
  }
  if (std::exchange(list_writer_, nullptr)) lead_.ResumeOpens(key_);
  const bool is_restored = !IsCurrentLead(services, spec_) && !finished_after_;
  // Releases before 0.6.0 kept the list in the lead's log.
  if (IsResumable() && !IsCurrentLead(services, spec_))
    lead_.log_.GetStore().Drop(MakeGroup(key_, GroupKind::kFlowList));
  const Time latest_deadline = is_deadline_lost_ ? deadline_ + spec_.timeout : deadline_;
  // Repeated restarts must not keep a coflow forever.
  const Time end =
      is_restored && !spec_.finish_late ? latest_deadline : std::max(latest_deadline, services.now);
  expiry_ = RoundUpToSecond(end + services.options.retry_period);
  timer_.Set(announced_.IsSuccess() ? RoundUpToSecond(services.now + kSuccessAckDelay) : expiry_);
}

Time LedCoflow::GetResumptionEnd() const {
  const Duration span =
      spec_.timeout + (spec_.finish_late ? GetServices().options.copy_retention : 0s);
  return deadline_ - spec_.timeout + Scale(span, 1 + kClockRateTolerance);
}

bool LedCoflow::HasUnwrittenAcknowledgement() const {
  return state_ == LeadState::kFinished && !is_acknowledged_ && !spec_.recomputable &&
         (!moves_.empty() ||
          (announced_.IsSuccess() && list_.receivers.size() > list_.receivers.count(spec_.lead)));
}

void LedCoflow::HandleDrain() {
  if (HasUnwrittenAcknowledgement()) timer_.SetIfEarlier(GetServices().now);
}

// No later daemon can still decide a success, but one that has replaced this one can have done so.
// Until that is ruled out, the followers report an unknown outcome, as for any silent lead.
void LedCoflow::AnnounceUncommittedMiss() {
  const Time now = GetServices().now;
  lead_.barrier_.WaitUntilConfirmed(now, [&lead = lead_, key = key_](const Result<>& confirmed) {
    LedCoflow* coflow = lead.FindCoflow(key);
    if (coflow == nullptr || coflow->state_ != LeadState::kCommitting) return;
    if (confirmed) return coflow->AnnounceOutcome(coflow->decided_);
    if (!lead.facts_.GetFencingError()) coflow->AnnounceUncommittedMiss();
  });
}

void LedCoflow::HandleTimeout() {
  if (state_ == LeadState::kPolling) return CommitResumption();
  if (state_ == LeadState::kCommitting) {
    if (!decided_.IsSuccess()) return AnnounceUncommittedMiss();
    if (lead_.log_.GetStore().GetDiskFailure() && uncommitted_move_count_ == 0 &&
        AreFactsOnEveryWitness(lead_.facts_)) {
      return AnnounceOutcome(decided_);
    }
    return timer_.Set(GetServices().now + kDiskFailurePollInterval);
  }
  if (state_ != LeadState::kFinished) {
    if (list_cursor_) DistributeList();
    return Decide();
  }
  const NodeServices& services = GetServices();
  const bool needs_acks = (announced_.IsSuccess() || !moves_.empty()) && !is_acknowledged_;
  if (needs_acks && lead_.announcer_.IsAwaitingReceiver(key_)) {
    lead_.announcer_.QueryDeputies(key_);
    const Duration interval = lead_.is_draining_ ? Duration(1s) : services.options.retry_period / 4;
    return timer_.Set(RoundUpToSecond(services.now + interval));
  }
  // This host reports the miss for as long as it has a holding, and late_flows needs the list.
  if (services.now >= expiry_ && announced_.IsFailure(spec_) && lead_.has_holding_(key_))
    expiry_ = RoundUpToSecond(services.now + services.options.retry_period / 16);
  if (services.now >= expiry_) return lead_.ForgetCoflow(key_);
  if (needs_acks) {
    const bool needs_fact = HasUnwrittenAcknowledgement();
    is_acknowledged_ = true;
    if (needs_fact) {
      WriteFact();
      lead_.CommitIfDraining();
    }
  }
  timer_.Set(expiry_);
}

// A later incarnation lacks the receivers' reports, and so counts every flow as late.
bool LedCoflow::HasCurrentLateFlows() const {
  const NodeServices& services = GetServices();
  return announced_.IsFailure(spec_) &&
         (end_time_ ||
          (!is_deadline_lost_ && services.now < deadline_ + services.options.retry_period / 2));
}

std::vector<ExpectedFlow> LedCoflow::ListLateFlows(size_t max_count) const {
  std::vector<ExpectedFlow> late_flows;
  for (const auto& [receiver, flows] : list_.receivers) {
    if (IsSynced(receiver)) continue;
    const auto found = participants_.find(receiver);
    const std::vector<FlowId>* late_ids = found != participants_.end() && found->second.late_flows
                                              ? &*found->second.late_flows
                                              : nullptr;
    for (const ListedFlow& flow : flows) {
      if (late_flows.size() == max_count) return late_flows;
      if (late_ids == nullptr || std::ranges::binary_search(*late_ids, flow.id)) {
        late_flows.push_back({flow.id, receiver, flow.sender});
      }
    }
  }
  return late_flows;
}

OutcomeRecord LedCoflow::BuildOutcomeRecord(std::vector<SlowFlow>& slow_flows) const {
  const bool is_complete = announced_.ending == Status::kComplete;
  OutcomeRecord record{.id = spec_.id,
                       .rank = spec_.rank,
                       .owner_uid = spec_.owner_uid,
                       .timeout = spec_.timeout,
                       .weight = spec_.weight,
                       .status = announced_.ending,
                       .miss_reason = announced_.miss_reason,
                       .finished_after = finished_after_.value_or(0s),
                       .demotion_cause = demotion_cause_ ? &*demotion_cause_ : nullptr,
                       .flow_count = spec_.flow_count,
                       .delivered_flow_count = is_complete ? spec_.flow_count : 0};
  (announced_.IsDemoted() ? record.demoted_after : record.admitted_after) = decided_after_;
  for (const auto& [host, participant] : participants_) {
    const size_t count = list_.GetFlows(host).size();
    record.delivered_flow_count += participant.late_flows
                                       ? count - std::min(count, participant.late_flows->size())
                                       : participant.synced_flow_count;
  }
  for (const ExpectedFlow& flow : ListLateFlows(kMaxSlowFlowCount)) {
    const HostId remote_host = flow.receiver == spec_.lead ? flow.sender : flow.receiver;
    slow_flows.push_back({.id = flow.id,
                          .sender = flow.sender,
                          .receiver = flow.receiver,
                          .is_host_unreachable = lead_.peers_.IsUnreachable(remote_host)});
  }
  record.slow_flows = slow_flows;
  return record;
}

void LedCoflow::SampleMiss(const OutcomeRecord& record) {
  RecordMissedQuery(lead_.shedder_, lead_.peers_, *query_, deadline_ - spec_.timeout, spec_.lead,
                    record);
}

void LedCoflow::RecordEnding() {
  std::vector<SlowFlow> slow_flows;
  const OutcomeRecord record = BuildOutcomeRecord(slow_flows);
  if (query_ && announced_.miss_reason == MissReason::kDeadline) {
    // A flow that no job sends has waited in no queue. Only a receiver can show that it was sent.
    is_sample_deferred_ = !has_delayed_flow_ && !demotion_cause_ && !slow_flows.empty();
    is_sample_deferred_ ? lead_.shedder_.RecordDelays(*query_, std::nullopt, {})
                        : SampleMiss(record);
    // A slow disk still writes the flows of a missed coflow, so it counts as running until then.
    lead_.log_.WaitUntilDurable(kLazyDelay, [query = *query_] {});
    query_->token = query_->planned_token = nullptr;
  }
  if (!is_sample_deferred_) query_.reset();
  GetServices().environment.RecordOutcome(record);
}

void LedCoflow::Describe(CoflowReport& report) const {
  report.is_lead = true;
  report.update = announced_.ToUpdate();
  report.update.deadline = is_deadline_lost_ ? std::nullopt : std::optional(deadline_);
  report.outcome_unknown = announced_.is_unknown;
  if (report.update.status == Status::kMissed) {
    report.update.late_flows = ListLateFlows(kMaxDescribedLateFlowCount);
    for (const auto& [host, participant] : participants_) {
      if (report.late_receivers.size() == kMaxSlowFlowCount) break;
      if (participant.late_stage && !IsSynced(host))
        report.late_receivers.push_back({host, *participant.late_stage});
    }
  }
  report.demotion_cause = demotion_cause_;
  report.opened_after = opened_after_;
  (announced_.IsDemoted() ? report.demoted_after : report.admitted_after) = decided_after_;
  report.finished_after = finished_after_;
}

}  // namespace coflow
