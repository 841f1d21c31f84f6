#include "core/status/lead.h"

#include "base/error.h"
#include "core/status/notice_time.h"

namespace coflow {

Lead::Coflow::Coflow(Lead& lead, const CoflowSpec& coflow_spec, CoflowKey coflow_key)
    : spec(coflow_spec),
      key(coflow_key),
      timer(lead.context_.timers, [this, &lead] { lead.HandleTimeout(*this); }) {}

Lead::Coflow* Lead::Find(CoflowKey key) {
  const auto found = coflows_.find(key);
  return found == coflows_.end() ? nullptr : &found->second;
}

Lead::Coflow* Lead::FindOrCreate(const CoflowSpec& spec) {
  const CoflowKey key = ComputeKey(spec);
  if (Coflow* coflow = Find(key)) return coflow;
  if (coflows_.size() >= kTombstonesPerCoflow * context_.options.max_coflow_count) return nullptr;
  Coflow& coflow = coflows_.try_emplace(key, *this, spec, key).first->second;
  // Within the retry period, having no tombstone proves that this incarnation never opened it.
  const Time deadline{Duration(spec.rank)};
  if (context_.IsCurrentLead(spec) && context_.now < deadline + context_.options.retry_period) {
    coflow.deadline = deadline;
  } else {
    Orphan(coflow);
  }
  return &coflow;
}

Result<> Lead::NormalizeFlows(const CoflowSpec& spec, std::vector<ExpectedFlow>& flows) const {
  if (flows.size() != spec.flow_count) {
    return MakeError(ErrorCode::kInvalidArgument, "the spec has flow_count {}, but flows has {}",
                     spec.flow_count, flows.size());
  }
  const Membership& membership = *context_.options.membership;
  for (ExpectedFlow& flow : flows) {
    if (flow.receiver == kUnknownHost) flow.receiver = spec.lead;
    if (!membership.Contains(flow.receiver) ||
        (flow.sender != kUnknownHost && !membership.Contains(flow.sender))) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "flow {} names a host that is not in the cluster: sender {}, receiver {}",
                       flow.id, flow.sender, flow.receiver);
    }
  }
  std::ranges::sort(flows, {}, &ExpectedFlow::id);
  if (const auto twin = std::ranges::adjacent_find(flows, {}, &ExpectedFlow::id);
      twin != flows.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "flow id {} is listed twice", twin->id);
  }
  std::ranges::stable_sort(flows, {}, &ExpectedFlow::receiver);
  for (size_t index = spec.max_fan_in; index < flows.size(); ++index) {
    if (flows[index].receiver == flows[index - spec.max_fan_in].receiver) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "host {} receives more flows than the spec's max_fan_in {}",
                       flows[index].receiver, spec.max_fan_in);
    }
  }
  return {};
}

void Lead::SetFlows(Coflow& coflow, std::vector<ExpectedFlow> flows) const {
  coflow.flows = std::move(flows);
  coflow.flows_checksum = ComputeChecksum(Encode(coflow.flows));
  coflow.is_sole_sender = std::ranges::all_of(
      coflow.flows, [&](const ExpectedFlow& flow) { return flow.sender == context_.options.host; });
  for (uint32_t index = 0; index < coflow.flows.size(); ++index) {
    Participant& participant = coflow.participants[coflow.flows[index].receiver];
    if (participant.flow_count++ > 0) continue;
    participant.first_flow = index;
    ++coflow.unready_count;
    ++coflow.unsynced_count;
  }
}

Result<> Lead::Open(const CoflowSpec& spec, std::vector<ExpectedFlow> flows,
                    const std::optional<Error>& refusal) {
  if (spec.lead != context_.options.host) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "coflow {} must be opened on its lead, host {}, not on host {}", spec.id,
                     spec.lead, context_.options.host);
  }
  if (auto valid = NormalizeFlows(spec, flows); !valid) return valid;
  Coflow* coflow = FindOrCreate(spec);
  if (coflow == nullptr) {
    return MakeError(ErrorCode::kResourceExhausted, "host {} leads {} coflows, which is the limit",
                     context_.options.host, coflows_.size());
  }
  if (coflow->phase != Phase::kUnopened) {
    if (coflow->flows_checksum != 0 && coflow->flows_checksum != ComputeChecksum(Encode(flows))) {
      return MakeError(ErrorCode::kConflict, "coflow {} is open with another list of flows",
                       spec.id);
    }
    return {};
  }
  ++context_.metrics.coflows_opened;
  coflow->phase = Phase::kOpen;
  coflow->open_time = context_.now;
  SetFlows(*coflow, std::move(flows));
  if (refusal && !coflow->decided.HasEnded()) {
    ++context_.metrics.coflows_refused;
    Miss(*coflow, MissReason::kRefused);
    Decide(*coflow);
    return tl::unexpected(*refusal);
  }
  if (IsResumable(spec) && !coflow->decided.HasEnded()) StartJournal(*coflow);
  Decide(*coflow);
  if (coflow->decided.IsFinal(spec)) return {};
  for (auto& [host, participant] : coflow->participants) {
    if (participant.is_contacted || !coflow->is_sole_sender) SendList(*coflow, host, participant);
  }
  return {};
}

// The list is sent once. A receiver that lacks it hears from a sender, and asks.
void Lead::SendList(Coflow& coflow, HostId host, Participant& participant) {
  participant.is_contacted = true;
  ExpectFrame frame{.spec = coflow.spec,
                    .outcome = coflow.announced,
                    .flow_count = participant.flow_count,
                    .is_sent_by_lead = coflow.is_sole_sender};
  if (coflow.deadline) frame.time_left = *coflow.deadline - context_.now;
  const size_t frame_limit = host == context_.options.host ? kMaxFlowCount : kMaxFlowsPerFrame;
  do {
    frame.flows.clear();
    for (uint32_t index = frame.first_index;
         index < participant.flow_count && frame.flows.size() < frame_limit; ++index) {
      const ExpectedFlow& flow = coflow.flows[participant.first_flow + index];
      frame.flows.push_back({flow.id, flow.sender});
    }
    transmitter_.Post(host, frame);
    frame.first_index += frame.flows.size();
  } while (frame.first_index < participant.flow_count);
}

void Lead::PrepareOffer(CoflowKey key, HostId receiver) {
  Coflow* coflow = Find(key);
  if (coflow == nullptr || coflow->phase != Phase::kOpen) return;
  const auto found = coflow->participants.find(receiver);
  if (found != coflow->participants.end() && !found->second.is_contacted) {
    SendList(*coflow, receiver, found->second);
  }
}

void Lead::HandleReport(HostId peer, const ReportFrame& frame) {
  const bool is_question = frame.spec && frame.spec->lead == context_.options.host;
  Coflow* coflow = is_question ? FindOrCreate(*frame.spec) : Find(frame.key);
  if (coflow == nullptr) return;
  const bool is_retired = coflow->announced.IsSuccess();
  if (!is_retired) coflow->participants[peer].is_contacted |= is_question;
  if (const auto found = coflow->participants.find(peer); found != coflow->participants.end()) {
    Participant& participant = found->second;
    if (frame.outcome.ToEvidence().Covers(coflow->announced.ToEvidence()) &&
        (frame.outcome.is_unknown || !coflow->announced.is_unknown) &&
        (frame.outcome.is_orphaned || !coflow->announced.is_orphaned)) {
      participant.retry.reset();
      if (is_retired) coflow->participants.erase(found);
    }
  }
  if (!is_retired) {
    // It can add a participant, which invalidates references to the others.
    MergeState(*coflow, peer, coflow->participants[peer], frame.state);
    // After the decision to complete, a restarted receiver must pull back exactly that manifest.
    if (frame.state.needs_list && is_question && coflow->flows_checksum != 0 &&
        !coflow->decided.IsSuccess() && coflow->phase != Phase::kOrphaned) {
      SendList(*coflow, peer, coflow->participants[peer]);
    }
  }
  // An earlier incarnation gave the coflow up, and its senders stay on the low priority.
  if (frame.outcome.is_orphaned && coflow->phase == Phase::kRecovering &&
      !coflow->decided.HasEnded())
    Orphan(*coflow);
  // Only a restarted lead can learn a status from others.
  if (!coflow->announced.Covers(frame.outcome.ToEvidence()) && coflow->phase != Phase::kUnopened &&
      !(context_.IsCurrentLead(coflow->spec) && coflow->phase == Phase::kOpen)) {
    coflow->decided.Merge(frame.outcome.ToEvidence());
    Announce(*coflow, frame.outcome.ToEvidence());
  }
  Decide(*coflow);
  if (is_question) SendVerdict(*coflow, peer, frame.sent_time);
}

void Lead::MergeState(Coflow& coflow, HostId peer, Participant& participant,
                      const HostState& state) {
  participant.is_watching |= state.is_watching;
  if (state.late_flows) participant.late_flows = state.late_flows;
  if (peer == context_.options.host) coflow.is_egress_ready |= state.is_egress_ready;
  if (participant.flow_count > 0) {
    if ((state.is_ingress_ready || state.synced) && !std::exchange(participant.is_ready, true)) {
      --coflow.unready_count;
    }
    if (state.synced && !participant.synced && state.synced->flow_count == participant.flow_count) {
      participant.synced = state.synced;
      participant.is_contacted = true;
      --coflow.unsynced_count;
    }
  }
  if (coflow.phase != Phase::kOpen && coflow.phase != Phase::kUnopened) return;
  if (state.failure != MissReason::kNone) Miss(coflow, state.failure);
  if (state.proposal && coflow.decided.decision == Status::kPending) {
    coflow.decided.decision = Status::kDemoted;
    coflow.demotion_cause = state.proposal;
    Commit(coflow);
  }
}

void Lead::HandleRestart(HostId peer) {
  for (auto& [key, coflow] : coflows_) {
    const auto found = coflow.participants.find(peer);
    if (found == coflow.participants.end() || coflow.decided.IsFinal(coflow.spec)) continue;
    // Its disk may be old, so it must report again. It asks for the list when it has a flow.
    if (std::exchange(found->second.synced, std::nullopt)) ++coflow.unsynced_count;
    if (found->second.flow_count > 0 && coflow.phase != Phase::kOrphaned) {
      SendList(coflow, peer, found->second);
    }
  }
}

// A decision to complete must leave time for its sync.
Time Lead::GetCutoff(const Coflow& coflow) const {
  return *coflow.deadline - context_.GetCompletionDelay(coflow.spec);
}

void Lead::Miss(Coflow& coflow, MissReason reason) {
  if (coflow.decided.IsFinal(coflow.spec)) return;
  if (!coflow.decided.Merge(
          {.decision = Status::kDemoted, .ending = Status::kMissed, .miss_reason = reason})) {
    return;
  }
  Commit(coflow);
}

void Lead::Decide(Coflow& coflow) {
  if (coflow.phase != Phase::kOpen && coflow.phase != Phase::kUnopened) return;
  DecideStatus(coflow);
  if (coflow.witnesses.empty()) return;
  // After this time no later incarnation resumes, so none can contradict an unwitnessed status.
  const Time resumption_end = *coflow.deadline + context_.options.retry_period;
  if (context_.now <= resumption_end) return coflow.timer.SetIfEarlier(resumption_end + 1ns);
  coflow.witnesses.clear();
  Commit(coflow);
}

void Lead::DecideStatus(Coflow& coflow) {
  Outcome& decided = coflow.decided;
  const bool is_open = coflow.phase == Phase::kOpen;
  const Time cutoff = GetCutoff(coflow);
  const Time abandon_time = *coflow.deadline + context_.options.copy_retention;
  const bool is_synced = is_open && coflow.unsynced_count == 0;
  // Only the true deadline makes a coflow that is already synced late.
  if (context_.now >= (is_synced ? *coflow.deadline : cutoff)) Miss(coflow, MissReason::kDeadline);
  if (context_.now >= abandon_time) Miss(coflow, MissReason::kFlowFailed);
  if (decided.IsFinal(coflow.spec)) return;
  if (is_synced) {
    for (const auto& [host, participant] : coflow.participants) {
      if (participant.synced) coflow.manifests.push_back({host, *participant.synced});
    }
    decided.Merge({.decision = Status::kAdmitted,
                   .ending = Status::kComplete,
                   .finished_late = decided.HasEnded()});
    coflow.timer.Stop();
    return Commit(coflow);
  }
  if (decided.HasEnded()) return coflow.timer.Set(abandon_time);

  const Time notice_time = GetNoticeTime(context_, coflow.spec, *coflow.deadline);
  if (decided.decision == Status::kPending) {
    const bool is_ready = coflow.is_sole_sender && !IsBulk(coflow.spec) ? coflow.is_egress_ready
                                                                        : coflow.unready_count == 0;
    if (context_.now >= notice_time || (is_open && is_ready)) {
      decided.decision = context_.now >= notice_time ? Status::kDemoted : Status::kAdmitted;
      Commit(coflow);
    }
  }
  const Time next_time = decided.decision == Status::kPending ? notice_time : cutoff;
  if (coflow.timer.GetTime() != next_time) coflow.timer.Set(next_time);
}

void Lead::Announce(Coflow& coflow, const Outcome& outcome) {
  const Outcome previous = coflow.announced;
  if (!coflow.announced.Merge(outcome)) return;
  const Outcome& announced = coflow.announced;
  NodeMetrics& metrics = context_.metrics;
  if (announced.decision != previous.decision) {
    coflow.decision_time = context_.now;
    ++(announced.IsDemoted() ? metrics.coflows_demoted : metrics.coflows_admitted);
  }
  if (announced.ending != previous.ending) {
    coflow.end_time = context_.now;
    ++(announced.ending == Status::kComplete ? metrics.coflows_completed : metrics.coflows_missed);
  }
  const bool is_only_decision = !announced.HasEnded() && !announced.is_orphaned;
  coflow.participants.try_emplace(context_.options.host).first->second.is_contacted = true;
  for (auto& [host, participant] : coflow.participants) {
    // The class means nothing to a receiver that has every byte, or that the lead itself sends to.
    const bool is_indifferent =
        is_only_decision && !participant.is_watching && host != context_.options.host &&
        (participant.synced ||
         (coflow.is_sole_sender && !participant.is_ready && !announced.IsDemoted()));
    if (participant.is_contacted && !is_indifferent) PushVerdict(coflow, host, participant);
  }
  if (announced.IsFinal(coflow.spec)) Retire(coflow);
}

void Lead::PushVerdict(Coflow& coflow, HostId host, Participant& participant) {
  const bool is_local = host == context_.options.host;
  SendVerdict(coflow, host, std::nullopt,
              coflow.is_sole_sender && !participant.is_watching ? kPacedDelay : Duration::zero());
  if (is_local) return;
  if (!participant.retry) {
    participant.retry = std::make_unique<Retry>(peers_, [this, key = coflow.key, host] {
      SendVerdict(coflows_.at(key), host, std::nullopt);
    });
  }
  const Duration timeout = 2 * context_.GetRetransmissionTimeout();
  const bool is_final = coflow.announced.IsFinal(coflow.spec) || coflow.announced.is_unknown;
  const Duration lazy_delay = context_.GetOutcomeDelay(coflow.spec, context_.options.host);
  participant.retry->Start(
      host, coflow.announced.HasEnded() ? timeout + lazy_delay : timeout,
      is_final && !participant.is_watching ? Urgency::kBackground : Urgency::kUrgent);
}

void Lead::SendVerdict(const Coflow& coflow, HostId host, std::optional<Time> report_time,
                       Duration delay) {
  VerdictFrame frame{.key = coflow.key, .outcome = coflow.announced, .report_time = report_time};
  // With time_left the Verdict answers clients, so it must not be older than an earlier one.
  if (coflow.deadline && (coflow.phase == Phase::kOpen || coflow.phase == Phase::kUnopened) &&
      coflow.announced.Covers(coflow.resumed)) {
    frame.time_left = *coflow.deadline - context_.now;
  }
  if (coflow.announced.IsSuccess() && (!coflow.manifests.empty() || coflow.spec.flow_count == 0)) {
    const auto found = std::ranges::lower_bound(coflow.manifests, host, {}, &HostManifest::host);
    const bool is_receiver = found != coflow.manifests.end() && found->host == host;
    frame.manifest = is_receiver ? found->manifest : Manifest{};
  }
  transmitter_.Post(host, frame, delay);
}

void Lead::Retire(Coflow& coflow) {
  coflow.witnesses.clear();
  if (coflow.announced.IsSuccess()) {
    coflow.flows = {};
    absl::erase_if(coflow.participants, [](const auto& entry) { return !entry.second.retry; });
  }
  if (IsResumable(coflow.spec)) context_.store.Drop(MakeGroup(coflow.key, GroupKind::kFlowList));
  // After a restart, receivers ask again at once, so even an old tombstone stays briefly.
  const Time end = std::max(coflow.deadline.value_or(context_.now), context_.now);
  coflow.timer.Set(RoundUpToSecond(end + context_.options.retry_period));
}

void Lead::HandleTimeout(Coflow& coflow) {
  if (coflow.announced.IsFinal(coflow.spec) || coflow.announced.is_unknown) {
    if (coflow.is_logged) context_.store.Drop(MakeGroup(coflow.key, GroupKind::kLead));
    coflows_.erase(CoflowKey{coflow.key});
  } else if (coflow.phase == Phase::kRecovering) {
    Orphan(coflow);
  } else if (coflow.phase == Phase::kOrphaned) {
    ++context_.metrics.outcomes_unknown;
    Announce(coflow, {.is_unknown = true});
    Retire(coflow);
  } else {
    Decide(coflow);
  }
}

bool Lead::HasFailed(CoflowKey key) const {
  const auto found = coflows_.find(key);
  return found != coflows_.end() && found->second.announced.IsFailure(found->second.spec);
}

std::vector<ExpectedFlow> Lead::GetLateFlows(CoflowKey key) const {
  std::vector<ExpectedFlow> late_flows;
  const auto found = coflows_.find(key);
  if (found == coflows_.end()) return late_flows;
  const Coflow& coflow = found->second;
  for (const ExpectedFlow& flow : coflow.flows) {
    const Participant& participant = coflow.participants.at(flow.receiver);
    if (participant.late_flows ? std::ranges::binary_search(*participant.late_flows, flow.id)
                               : !participant.synced) {
      late_flows.push_back(flow);
    }
  }
  return late_flows;
}

size_t Lead::CountRunningCoflows() const {
  return std::ranges::count_if(coflows_, [](const auto& entry) {
    const Coflow& coflow = entry.second;
    return (coflow.phase == Phase::kOpen || coflow.phase == Phase::kRecovering) &&
           !coflow.announced.IsFinal(coflow.spec);
  });
}

void Lead::Describe(const std::function<CoflowReport*(const CoflowSpec&)>& get_report) const {
  for (const auto& [key, coflow] : coflows_) {
    CoflowReport* report = get_report(coflow.spec);
    if (report == nullptr) continue;
    report->is_lead = true;
    report->update = coflow.announced.ToUpdate();
    report->update.deadline = coflow.deadline;
    report->outcome_unknown = coflow.announced.is_unknown && !coflow.announced.HasEnded();
    if (report->update.status == Status::kMissed) report->update.late_flows = GetLateFlows(key);
    report->demotion_cause = coflow.demotion_cause;
    if (!context_.IsCurrentLead(coflow.spec) || !coflow.deadline) continue;
    const auto get_offset = [start =
                                 *coflow.deadline - coflow.spec.timeout](std::optional<Time> time) {
      return time ? std::optional(*time - start) : std::nullopt;
    };
    report->opened_after = get_offset(coflow.open_time);
    (coflow.announced.IsDemoted() ? report->demoted_after : report->admitted_after) =
        get_offset(coflow.decision_time);
    report->finished_after = get_offset(coflow.end_time);
  }
}

}  // namespace coflow
