#include "core/status/lead.h"

#include "base/error.h"

namespace coflow {
namespace {

Result<> CheckIsLead(const NodeServices& services, const CoflowSpec& spec, const char* action) {
  if (spec.lead == services.options.host) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "coflow {} must be {} on its lead, host {}, not on host {}", spec.id, action,
                   spec.lead, services.options.host);
}

Time GetCreationTime(const CoflowSpec& spec) { return Time(Duration(spec.rank)) - spec.timeout; }

}  // namespace

Lead::Lead(NodeServices& services, Transmitter& transmitter, Peers& peers, LogWriter& log,
           FactLog& facts, const Timing& timing, StatusAnnouncer& announcer, LoadShedder& shedder)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      log_(log),
      facts_(facts),
      timing_(timing),
      announcer_(announcer),
      shedder_(shedder),
      receiver_monitor_(services, peers, services.options.outcome_timeout,
                        [this](HostId receiver) { HandleSilentReceiver(receiver); }),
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

bool Lead::IsFull() const {
  return coflows_.size() >= kIdleCoflowMultiple * services_.options.max_coflow_count;
}

LedCoflow* Lead::FindOrCreateCoflow(const CoflowSpec& spec, CoflowKey key) {
  if (LedCoflow* coflow = FindCoflow(key)) return coflow;
  // Within the retry period, the absence of a coflow proves that this incarnation never opened it.
  if (!IsCurrentLead(services_, spec) || IsFull() ||
      services_.now >= Time(Duration(spec.rank)) + services_.options.retry_period) {
    return nullptr;
  }
  return &coflows_.try_emplace(key, *this, spec, key).first->second;
}

void Lead::ForgetCoflow(CoflowKey key) {
  facts_.ClaimFacts(key, FactKind::kLead);
  facts_.EraseFacts(key, FactKind::kLead);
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

void Lead::Open(const CoflowSpec& spec, std::vector<ExpectedFlow> flows,
                std::optional<Error> refusal, ResultCallback on_result) {
  if (auto valid = CheckIsLead(services_, spec, "opened"); !valid) return on_result(valid);
  // A client repeats its Open after a restart, which restores a list that was lost with the disk.
  if (recovery_cursor_ && CanResume(spec) && !IsCurrentLead(services_, spec) &&
      !coflows_.contains(ComputeKey(spec))) {
    std::vector<ExpectedFlow>& restored = restored_lists_[ComputeKey(spec)];
    if (restored.size() != spec.flow_count) restored = flows;
  }
  Operation operation{
      [this, builder = FlowListBuilder(spec, std::move(flows)),
       refusal = std::move(refusal)]() mutable { return AdvanceOpen(builder, refusal); },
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

Result<bool> Lead::AdvanceOpen(FlowListBuilder& builder, const std::optional<Error>& refusal) {
  Result<bool> is_built = builder.AddSlice(*services_.options.membership);
  if (!is_built || !*is_built) return is_built;
  const CoflowSpec& spec = builder.GetSpec();
  if (LedCoflow* coflow = FindOrCreateCoflow(spec, ComputeKey(spec))) {
    return coflow->Open(builder.TakeList(), refusal).map([] { return true; });
  }
  if (!IsFull() || !IsCurrentLead(services_, spec)) return true;
  ++services_.metrics.coflows_refused;
  refusal_watermark_ = std::max(refusal_watermark_, GetCreationTime(spec));
  return MakeError(ErrorCode::kResourceExhausted,
                   "host {} remembers {} coflows that it led, which is {} times max_coflow_count",
                   spec.lead, coflows_.size(), kIdleCoflowMultiple);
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
  if (!services_.options.membership->Contains(move.to)) {
    return MakeError(ErrorCode::kInvalidArgument, "to_host {} is not in the cluster", move.to);
  }
  LedCoflow* coflow = FindCoflow(ComputeKey(spec));
  if (coflow == nullptr && !recovery_cursor_) {
    return MakeError(ErrorCode::kNotFound, "host {} has no record of coflow {}", spec.lead,
                     spec.id);
  }
  if (services_.now < expiry) return coflow != nullptr ? coflow->MoveReceiver(move) : false;
  const auto error =
      coflow != nullptr && coflow->HasMove(move)
          ? MakeError(ErrorCode::kUnavailable,
                      "the flows of coflow {} are being moved to to_host {}, but it or a witness "
                      "does not respond; repeat the call, or move them on from there",
                      spec.id, move.to)
          : MakeError(ErrorCode::kUnavailable, "coflow {} is not open on host {}", spec.id,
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
  const bool may_be_refused = spec.finish_late && GetCreationTime(spec) <= refusal_watermark_;
  LedCoflow* coflow = may_be_refused ? FindCoflow(frame.key) : FindOrCreateCoflow(spec, frame.key);
  if (coflow != nullptr) return coflow->HandleReport(peer, frame);
  // While this host recovers, a short coflow may yet prove to have ended, and a bulk one resume.
  const bool is_recovering = recovery_cursor_ && !IsCurrentLead(services_, spec);
  const Outcome outcome{.is_lead_lost = !is_recovering || !CanResume(spec),
                        .is_unknown = !is_recovering};
  transmitter_.Post(
      peer, StatusFrame{.key = frame.key, .outcome = outcome, .query_time = frame.query->time});
}

void Lead::HandleRestart(HostId peer) {
  for (const CoflowKey key : running_keys_) coflows_.at(key).HandleRestart(peer);
}

void Lead::HandleSilentReceiver(HostId receiver) {
  for (const CoflowKey key : running_keys_) coflows_.at(key).HandleSilentReceiver(receiver);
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
  RecoverSlice();
}

void Lead::RecoverSlice() {
  for (size_t count = 0; count < kSliceSize / 4 && recovery_cursor_; ++count) {
    const std::optional<CoflowKey> key = facts_.TakeNextKey(recovery_cursor_);
    if (!key || coflows_.contains(*key)) continue;
    const auto fact = facts_.ReadFact<LeadFact>({*key, FactKind::kLead, 0});
    if (!fact) {
      facts_.EraseFacts(*key, FactKind::kLead);
      continue;
    }
    coflows_.try_emplace(*key, *this, *fact, *key);
    if (const auto list = restored_lists_.extract(*key)) {
      Open(fact->spec, std::move(list.mapped()), std::nullopt, [](const Result<>& /*result*/) {});
    }
  }
  if (recovery_cursor_) return recovery_timer_.Set(services_.now + kSliceInterval);
  for (const auto& [key, flows] : std::exchange(restored_lists_, {})) {
    log_.GetStore().Drop(MakeGroup(key, GroupKind::kFlowList));
  }
  on_recovered_();
}

std::vector<ExpectedFlow> Lead::ListLateFlows(CoflowKey key) const {
  const auto found = coflows_.find(key);
  return found == coflows_.end() ? std::vector<ExpectedFlow>()
                                 : found->second.ListLateFlows(kMaxFlowCount);
}

size_t Lead::CountUncommittedCoflows() const {
  return std::ranges::count_if(running_keys_, [&](CoflowKey key) {
    const LeadState state = coflows_.at(key).GetState();
    return state == LeadState::kResuming || state == LeadState::kCommitting;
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
