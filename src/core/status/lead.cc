#include "core/status/lead.h"

#include "base/error.h"
#include "core/status/lead_facts.h"

namespace coflow {
namespace {

Result<> CheckIsLead(const NodeServices& services, const CoflowSpec& spec, const char* action) {
  if (spec.lead == services.options.host) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "coflow {} must be {} on its lead, host {}, not on host {}", spec.id, action,
                   spec.lead, services.options.host);
}

}  // namespace

Lead::Lead(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
           FactLog& facts, const Timing& timing, StatusAnnouncer& announcer, LoadShedder& shedder,
           std::function<bool(CoflowKey)> has_holding)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      log_(log),
      facts_(facts),
      barrier_(services, facts),
      timing_(timing),
      announcer_(announcer),
      shedder_(shedder),
      has_holding_(std::move(has_holding)),
      receiver_monitor_(services, peers, services.options.outcome_timeout,
                        std::bind_front(&Lead::UpdateReachability, this),
                        std::bind_front(&Lead::UpdateReachability, this)),
      operation_timer_(services.timers,
                       [this] {
                         Operation operation = std::move(operations_.front());
                         operations_.pop_front();
                         AdvanceOperation(std::move(operation));
                       }),
      deferral_timer_(services.timers, [this] { StartDeferredOpens(); }),
      recovery_timer_(services.timers, [this] { RecoverSlice(); }) {}

LedCoflow* Lead::FindCoflow(CoflowKey key) {
  const auto found = coflows_.find(key);
  return found == coflows_.end() ? nullptr : &found->second;
}

Result<> Lead::CheckRoom(uint32_t uid) const {
  const uint64_t max_count = kIdleCoflowMultiple * services_.options.max_coflow_count;
  if (coflows_.size() < max_count)
    return coflow_counts_.CheckShare(services_.options, uid, max_count);
  return MakeError(ErrorCode::kResourceExhausted,
                   "host {} remembers {} coflows that it led, which is {} times max_coflow_count",
                   services_.options.host, coflows_.size(), kIdleCoflowMultiple);
}

// Within the retry period, the absence of a coflow proves that this incarnation never opened it.
bool Lead::CanCreateCoflow(const CoflowSpec& spec) const {
  return IsCurrentLead(services_, spec) &&
         services_.now < Time(Duration(spec.rank)) + services_.options.retry_period;
}

LedCoflow* Lead::FindOrCreateCoflow(const CoflowSpec& spec, CoflowKey key) {
  if (LedCoflow* coflow = FindCoflow(key)) return coflow;
  if (!CanCreateCoflow(spec) || !CheckRoom(spec.owner_uid)) return nullptr;
  coflow_counts_.Add(spec.owner_uid);
  return &coflows_.try_emplace(key, *this, spec, key).first->second;
}

void Lead::ForgetCoflow(CoflowKey key) {
  if (CanResume(coflows_.at(key).GetSpec())) EraseFlowList(facts_, key);
  facts_.ClaimFacts(key, FactKind::kLead);
  facts_.EraseFacts(key, FactKind::kLead);
  coflow_counts_.Remove(coflows_.at(key).GetSpec().owner_uid);
  coflows_.erase(key);
}

void Lead::AdvanceOperation(Operation operation) {
  const Result<bool> is_done = operation.advance();
  if (is_done && !*is_done) {
    operations_.push_back(std::move(operation));
  } else {
    operation.on_result(is_done.map([](bool /*is_done*/) {}));
  }
  if (!operations_.empty()) operation_timer_.SetIfEarlier(services_.now + kSliceInterval);
}

bool Lead::AwaitsRecovery(const CoflowSpec& spec) const {
  return recovery_cursor_ && spec.lead == services_.options.host && !spec.recomputable &&
         !IsCurrentLead(services_, spec) && !coflows_.contains(ComputeKey(spec));
}

void Lead::Open(OpenRequest request, std::optional<Error> refusal, ResultCallback on_result) {
  const CoflowSpec spec = request.spec;
  if (auto valid = CheckIsLead(services_, spec, "opened"); !valid) return on_result(valid);
  if (AwaitsRecovery(spec))
    return AddWaitingOpen(ComputeKey(spec), {spec.id, spec.owner_uid, std::move(request),
                                             services_.now, std::move(on_result)});
  if (!request.watch && CanResume(spec)) {
    on_result = [this, id = spec.id, uid = spec.owner_uid, key = ComputeKey(spec),
                 reply = std::move(on_result)](Result<> opened) {
      const LedCoflow* coflow = FindCoflow(key);
      if (!opened || coflow == nullptr || !coflow->GetUncommittedListTime())
        return reply(std::move(opened));
      AddWaitingOpen(key, {id, uid, std::nullopt, services_.now, reply});
    };
  }
  StartOpen({spec, std::move(request.flows)}, std::move(refusal), std::move(on_result));
}

void Lead::AddWaitingOpen(CoflowKey key, WaitingOpen open) {
  const uint64_t max_count = kIdleCoflowMultiple * services_.options.max_coflow_count;
  if (waiting_opens_.size() >= max_count) {
    return open.on_result(MakeError(
        ErrorCode::kResourceExhausted,
        "{} calls of Open wait for the witnesses of host {}, which is {} times max_coflow_count",
        waiting_opens_.size(), services_.options.host, kIdleCoflowMultiple));
  }
  if (auto share = waiting_open_counts_.CheckShare(services_.options, open.uid, max_count); !share)
    return open.on_result(share);
  waiting_open_counts_.Add(open.uid);
  waiting_opens_.emplace(key, std::move(open));
  open_timer_.SetIfEarlier(services_.now + services_.options.outcome_timeout);
}

void Lead::ResumeOpens(CoflowKey key) {
  std::vector<WaitingOpen> opens;
  const auto [begin, end] = waiting_opens_.equal_range(key);
  for (auto entry = begin; entry != end; ++entry) opens.push_back(std::move(entry->second));
  waiting_opens_.erase(begin, end);
  for (WaitingOpen& open : opens) {
    waiting_open_counts_.Remove(open.uid);
    if (open.request) {
      Open(std::move(*open.request), std::nullopt, std::move(open.on_result));
    } else {
      open.on_result({});
    }
  }
}

void Lead::ExpireOpens() {
  const Duration timeout = 2 * services_.options.outcome_timeout;
  std::erase_if(waiting_opens_, [&](const auto& entry) {
    const auto& [key, open] = entry;
    const LedCoflow* coflow = FindCoflow(key);
    const auto list_time = coflow != nullptr ? coflow->GetUncommittedListTime() : std::nullopt;
    if ((open.request && open.request->watch) ||
        services_.now < std::max(open.start_time, list_time.value_or(Time::min())) + timeout) {
      return false;
    }
    waiting_open_counts_.Remove(open.uid);
    open.on_result(tl::unexpected(facts_.ExplainError(
        MakeError(ErrorCode::kUnavailable,
                  "the Open of coflow {} is not committed on host {}; repeat the call", open.id,
                  services_.options.host)
            .value())));
    return true;
  });
  if (!waiting_opens_.empty()) open_timer_.Set(services_.now + timeout / 8);
}

void Lead::StartOpen(FlowListBuilder builder, std::optional<Error> refusal,
                     ResultCallback on_result) {
  const CoflowSpec spec = builder.GetSpec();
  Operation operation{[this, builder = std::move(builder), refusal = std::move(refusal)]() mutable {
                        return AdvanceOpen(builder, ListSource::kRequest, refusal);
                      },
                      std::move(on_result)};
  // A bulk Open commits a fact, so a burst of them would delay the commits of short coflows.
  if (!CanResume(spec) || !IsCurrentLead(services_, spec) || !facts_.IsBacklogged()) {
    return AdvanceOperation(std::move(operation));
  }
  deferred_opens_.push_back(std::move(operation));
  deferral_timer_.SetIfEarlier(services_.now + kSliceInterval);
}

void Lead::StartDeferredOpens() {
  for (size_t count = 0;
       count < kSliceSize / 16 && !deferred_opens_.empty() && !facts_.IsBacklogged(); ++count) {
    AdvanceOperation(std::move(deferred_opens_.front()));
    deferred_opens_.pop_front();
  }
  if (!deferred_opens_.empty()) deferral_timer_.Set(services_.now + kSliceInterval);
}

Result<bool> Lead::AdvanceOpen(FlowListBuilder& builder, ListSource source,
                               const std::optional<Error>& refusal) {
  Result<bool> is_built = builder.AddSlice(*services_.options.membership);
  if (!is_built || !*is_built) return is_built;
  const CoflowSpec& spec = builder.GetSpec();
  const CoflowKey key = ComputeKey(spec);
  LedCoflow* coflow = FindCoflow(key);
  if (coflow == nullptr && !CanCreateCoflow(spec)) {
    // Without finish_late, a coflow of this incarnation has certainly ended by now.
    if (IsCurrentLead(services_, spec) && !spec.finish_late) return true;
    return MakeError(ErrorCode::kOutcomeUnknown,
                     "lead {} has no record of coflow {}, and cannot open it because it has "
                     "restarted since CreateSpec or the deadline has passed; create a new spec",
                     spec.lead, spec.id);
  }
  if ((coflow == nullptr || !coflow->WasOpened()) && !builder.CheckHosts())
    return tl::unexpected(builder.CheckHosts().error());
  if (coflow = FindOrCreateCoflow(spec, key); coflow != nullptr) {
    return coflow
        ->Open(builder.TakeList(),
               source == ListSource::kFacts ? std::vector<ExpectedFlow>() : builder.TakeFlows(),
               refusal)
        .map([] { return true; });
  }
  ++services_.metrics.coflows_refused;
  services_.environment.RecordOutcome({.id = spec.id,
                                       .rank = spec.rank,
                                       .owner_uid = spec.owner_uid,
                                       .timeout = spec.timeout,
                                       .weight = spec.weight,
                                       .status = Status::kMissed,
                                       .miss_reason = MissReason::kRefused,
                                       .flow_count = spec.flow_count});
  Time& watermark = refusal_watermarks_.try_emplace(spec.owner_uid, Time::min()).first->second;
  watermark = std::max(watermark, GetCreationTime(spec));
  return tl::unexpected(CheckRoom(spec.owner_uid).error());
}

void Lead::MoveReceiver(const CoflowSpec& spec, ReceiverMove move, ResultCallback on_result) {
  if (auto valid = CheckIsLead(services_, spec, "changed"); !valid) return on_result(valid);
  const Time expiry = services_.now + 2 * services_.options.outcome_timeout;
  AdvanceOperation({[=, this] { return AdvanceMove(spec, move, expiry); }, std::move(on_result)});
}

Result<bool> Lead::AdvanceMove(const CoflowSpec& spec, ReceiverMove move, Time expiry) {
  if (!IsBulk(spec)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "only a coflow with a timeout above 1 s can move flows; coflow {} has {} ms",
                     spec.id, spec.timeout / 1ms);
  }
  LedCoflow* coflow = FindCoflow(ComputeKey(spec));
  if (coflow == nullptr && !recovery_cursor_) {
    return MakeError(ErrorCode::kNotFound, "host {} has no record of coflow {}", spec.lead,
                     spec.id);
  }
  // An earlier call may have started the move, before the cluster file has changed.
  const bool is_started = coflow != nullptr && coflow->HasMove(move);
  const bool is_valid = is_started || services_.options.membership->Contains(move.to);
  if (!is_valid && !recovery_cursor_) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "to_host {} is not in the cluster file, as stored coflows require", move.to);
  }
  if (services_.now < expiry)
    return coflow != nullptr && is_valid ? coflow->MoveReceiver(move) : false;
  const auto error =
      is_started
          ? MakeError(ErrorCode::kUnavailable,
                      "the flows of coflow {} are being moved to to_host {}, but it or a witness "
                      "does not respond; repeat the call, or move them on from there",
                      spec.id, move.to)
          : MakeError(ErrorCode::kUnavailable,
                      "coflow {} is not open on host {}, or its ending is not committed", spec.id,
                      spec.lead);
  return tl::unexpected(facts_.ExplainError(error.value()));
}

void Lead::HandleReport(HostId peer, const ReportFrame& frame) {
  if (!frame.query) {
    if (LedCoflow* coflow = FindCoflow(frame.key)) coflow->HandleReport(peer, frame);
    return;
  }
  const CoflowSpec& spec = frame.query->spec;
  if (spec.lead != services_.options.host) return;
  // With finish_late, a new entry would wait for copy_retention for an Open that was refused.
  const auto watermark = refusal_watermarks_.find(spec.owner_uid);
  const bool may_be_refused = spec.finish_late && watermark != refusal_watermarks_.end() &&
                              GetCreationTime(spec) <= watermark->second;
  LedCoflow* coflow = may_be_refused ? FindCoflow(frame.key) : FindOrCreateCoflow(spec, frame.key);
  if (coflow != nullptr) return coflow->HandleReport(peer, frame);
  // While this host recovers, a short coflow may yet prove to have ended, and a bulk one resume.
  const bool is_recovering = recovery_cursor_ && !IsCurrentLead(services_, spec);
  Outcome outcome{.is_lead_lost = !is_recovering || !CanResume(spec), .is_unknown = !is_recovering};
  if (is_recovering && CanResume(spec)) RelayReportedOutcome(spec, frame, outcome);
  // After the catch-up it is certain to decide, so a wait for a clock must not count as silence.
  // Without `query_time`, nobody takes `outcome` for the current status.
  if (is_recovering && CanResume(spec) && facts_.IsCaughtUp()) {
    return transmitter_.Post(peer, StatusFrame{.key = frame.key,
                                               .outcome = outcome,
                                               .time_left = spec.timeout,
                                               .is_deadline_lost = true});
  }
  transmitter_.Post(
      peer, StatusFrame{.key = frame.key, .outcome = outcome, .query_time = frame.query->time});
}

// A recovery can take seconds, and an announcement of an earlier incarnation needs none.
void Lead::RelayReportedOutcome(const CoflowSpec& spec, const ReportFrame& report,
                                Outcome& outcome) {
  Outcome known = report.outcome;
  const auto fact = facts_.ReadFact<LeadFact>({report.key, FactKind::kLead, 0});
  if (fact && fact->is_demotion_announced) known.Merge({.decision = Status::kDemoted});
  if (!reported_outcomes_.contains(report.key) &&
      (known == Outcome{} || reported_outcomes_.size() >= services_.options.max_coflow_count)) {
    return;
  }
  Outcome& reported = reported_outcomes_[report.key];
  const bool was_relayed = reported.HasLowPriority();
  reported.Merge(known.GetStatuses());
  // A final outcome needs each receiver's flow_count.
  if (!reported.HasLowPriority() || reported.IsFinal(spec)) return;
  outcome.Merge(reported);
  if (!was_relayed) {
    // The list on this disk can be old or absent, but each receiver also sends a Report.
    absl::btree_set<HostId> receivers;
    const auto flows = ReadFlowList(facts_, report.key, spec.flow_count);
    for (size_t index = 0; flows && index < flows->size(); ++index)
      receivers.insert((*flows)[index].receiver);
    receivers.erase(kUnknownHost);
    for (const HostId receiver : receivers) {
      announcer_.AnnounceStatus(receiver, {report.key, reported},
                                {.expiry = services_.now + services_.options.retry_period});
    }
  }
}

void Lead::HandleAck(HostId peer, const StatusAckFrame& frame) {
  if (LedCoflow* coflow = FindCoflow(frame.key)) coflow->HandleAck(peer, frame);
}

void Lead::HandleAbsentRelease(CoflowKey key, HostId receiver, uint32_t flow_count) {
  if (LedCoflow* coflow = FindCoflow(key)) coflow->HandleAbsentRelease(receiver, flow_count);
}

void Lead::HandleRestart(HostId peer) {
  for (const CoflowKey key : running_keys_) coflows_.at(key).HandleRestart(peer);
}

void Lead::HandleMembership() {
  // A decision can finish a coflow.
  for (const CoflowKey key : std::vector(running_keys_.begin(), running_keys_.end()))
    coflows_.at(key).HandleMembership();
}

void Lead::UpdateReachability(HostId receiver) {
  for (const CoflowKey key : running_keys_) coflows_.at(key).UpdateReachability(receiver);
}

void Lead::HandleClockChange() {
  clock_cursor_ = 0;
  clock_timer_.Set(services_.now);
}

void Lead::UpdateClocksSlice() {
  auto key = running_keys_.lower_bound(clock_cursor_);
  for (size_t count = 0;
       count < kSliceSize / 16 && key != running_keys_.end() && !facts_.IsBacklogged();
       ++count, ++key)
    coflows_.at(*key).HandleClockChange();
  if (key == running_keys_.end()) return;
  clock_cursor_ = *key;
  clock_timer_.Set(services_.now + kSliceInterval);
}

void Lead::PrepareOffer(CoflowKey key, HostId receiver) {
  if (LedCoflow* coflow = FindCoflow(key)) coflow->ContactReceiver(receiver);
}

void Lead::RecordOutcomes() {
  for (const CoflowKey key : ended_keys_) {
    if (LedCoflow* coflow = FindCoflow(key)) coflow->RecordEnding();
  }
  ended_keys_.clear();
}

void Lead::RestoreFlowList(CoflowKey key, const PayloadRef& payload) {
  std::vector<ExpectedFlow>& list = restored_lists_[key];
  const auto flows = LoadValue<std::vector<ExpectedFlow>>(payload);
  if (flows) list.insert(list.end(), flows->begin(), flows->end());
}

uint64_t Lead::ComputeRestoredListDigest(const CoflowSpec& spec) const {
  const auto found = restored_lists_.find(ComputeKey(spec));
  if (found == restored_lists_.end()) return 0;
  FlowListBuilder builder(spec, found->second);
  Result<bool> is_built = false;
  while (is_built && !*is_built) is_built = builder.AddSlice(*services_.options.membership);
  return is_built ? builder.TakeList().digest : 0;
}

void Lead::StartRecovery(std::function<void()> on_recovered) {
  on_recovered_ = std::move(on_recovered);
  recovery_start_time_ = services_.now;
  RecoverSlice();
}

bool Lead::AwaitsClock(const LeadFact& fact) {
  const Duration timeout =
      std::min<Duration>(fact.spec.timeout, services_.options.host_loss_timeout);
  return !fact.outcome.HasEnded() && services_.now < recovery_start_time_ + timeout &&
         !facts_.ImportTime(fact.deadline) && !facts_.GetWitnessGroup().RequestClocks();
}

void Lead::RecoverSlice() {
  for (size_t count = 0; count < kSliceSize / 4 && recovery_cursor_; ++count) {
    const std::optional<CoflowKey> key = facts_.TakeNextKey(recovery_cursor_);
    if (!key || coflows_.contains(*key)) continue;
    const auto fact = ReadLeadFact(facts_.GetTable(), *key);
    const CoflowKey list_owner = GetFlowListKey(*key);
    if (fact && AwaitsClock(*fact)) {
      has_skipped_coflow_ = true;
    } else if (fact) {
      RestoreCoflow(*fact, *key);
      count += fact->spec.flow_count / 16;
    } else if (!coflows_.contains(list_owner) &&
               !facts_.ReadFact<LeadFact>({list_owner, FactKind::kLead, 0})) {
      facts_.EraseFacts(*key, FactKind::kLead);
    }
  }
  if (recovery_cursor_) return recovery_timer_.Set(services_.now + kSliceInterval);
  if (std::exchange(has_skipped_coflow_, false)) {
    recovery_cursor_ = 0;
    return recovery_timer_.Set(services_.now +
                               std::max(kLazyDelay, (services_.now - recovery_start_time_) / 16));
  }
  for (const auto& [key, flows] : std::exchange(restored_lists_, {})) {
    log_.GetStore().Drop(MakeGroup(key, GroupKind::kFlowList));
  }
  reported_outcomes_.clear();
  absl::btree_set<CoflowKey> unknown_keys;
  for (const auto& [key, open] : waiting_opens_) {
    if (open.request) unknown_keys.insert(key);
  }
  for (const CoflowKey key : unknown_keys) ResumeOpens(key);
  on_recovered_();
}

// In one step, because a restored coflow already answers queries, and a miss needs its list.
void Lead::RestoreList(FlowListBuilder builder, ListSource source) {
  while (!AdvanceOpen(builder, source, std::nullopt).value_or(true)) {
  }
}

void Lead::RestoreCoflow(const LeadFact& fact, CoflowKey key) {
  if (coflows_.try_emplace(key, *this, fact, key).second) coflow_counts_.Add(fact.spec.owner_uid);
  const auto logged_list = restored_lists_.extract(key);
  if (CanResume(fact.spec) && fact.flow_list_digest != 0 && !fact.outcome.IsSuccess()) {
    // An incomplete list belongs to an Open that had not succeeded, which its client repeats.
    if (auto flows = ReadFlowList(facts_, key, fact.spec.flow_count)) {
      RestoreList({fact.spec, std::move(*flows)}, ListSource::kFacts);
    } else if (logged_list) {
      RestoreList({fact.spec, std::move(logged_list.mapped())}, ListSource::kRequest);
    }
  }
  LedCoflow& coflow = coflows_.at(key);
  if (const auto reported = reported_outcomes_.extract(key))
    coflow.MergeReportedOutcome(reported.mapped());
  coflow.PollReceivers();
  ResumeOpens(key);
}

std::vector<ExpectedFlow> Lead::ListLateFlows(CoflowKey key) const {
  const auto found = coflows_.find(key);
  return found == coflows_.end() ? std::vector<ExpectedFlow>()
                                 : found->second.ListLateFlows(kMaxFlowCount);
}

std::vector<FlowId> Lead::ListOwnLateFlows(CoflowKey key) const {
  std::vector<FlowId> flow_ids;
  const auto found = coflows_.find(key);
  if (found == coflows_.end() || !found->second.HasCurrentLateFlows()) return flow_ids;
  for (const ExpectedFlow& flow : found->second.ListLateFlows(kMaxFlowCount)) {
    if (flow.receiver == services_.options.host) flow_ids.push_back(flow.id);
  }
  std::ranges::sort(flow_ids);
  return flow_ids;
}

void Lead::SetDraining(bool is_draining) {
  if (std::exchange(is_draining_, is_draining) || !is_draining || coflows_.empty()) return;
  for (auto& [key, coflow] : coflows_) coflow.HandleDrain();
  CommitIfDraining();
}

void Lead::CommitIfDraining() {
  if (!is_draining_) return;
  ++drain_commit_count_;
  facts_.WaitUntilReplicated(0s, [this] { --drain_commit_count_; });
}

size_t Lead::CountUnwrittenAcknowledgements() const {
  if (!is_draining_) return 0;
  return drain_commit_count_ + std::ranges::count_if(coflows_, [&](const auto& entry) {
           return entry.second.IsSuccess() && entry.second.HasUnwrittenAcknowledgement() &&
                  !announcer_.IsAwaitingReceiver(entry.first);
         });
}

size_t Lead::CountUncommittedCoflows() const {
  return std::ranges::count_if(running_keys_, [&](CoflowKey key) {
    const LedCoflow& coflow = coflows_.at(key);
    const LeadState state = coflow.GetState();
    return (state < LeadState::kRunning && coflow.WasOpened()) || state == LeadState::kCommitting;
  });
}

void Lead::Describe(CoflowListing& listing) const {
  const auto describe = [&](CoflowKey key, const LedCoflow& coflow) {
    if (CoflowReport* report = listing.AddReport(key, coflow.GetSpec())) coflow.Describe(*report);
  };
  if (!listing.IsRunningOnly()) return listing.VisitTable(coflows_, describe);
  listing.VisitTable(running_keys_, [&](CoflowKey key) { describe(key, coflows_.at(key)); });
}

}  // namespace coflow
