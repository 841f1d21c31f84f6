#include "core/status/follower.h"

#include "base/error.h"

namespace coflow {
namespace {

constexpr Duration kMaxLazyRetry = 100ms;
constexpr Duration kLateQuestionInterval = 500ms;

}  // namespace

Error MakeUnknownOutcomeError(const CoflowSpec& spec) {
  return MakeError(ErrorCode::kOutcomeUnknown,
                   "the outcome of coflow {} is unknown: lead {} or a receiver restarted, is "
                   "unreachable, or no longer has a record of it",
                   spec.id, spec.lead)
      .value();
}

CoflowView::CoflowView(Follower& follower, const CoflowSpec& coflow_spec, CoflowKey coflow_key)
    : spec(coflow_spec),
      key(coflow_key),
      deadline(follower.context_.now + coflow_spec.timeout),
      heard_time_(follower.context_.now),
      retry_(follower.peers_, [this, &follower] { follower.SendReport(*this, true); }),
      abandon_timer_(follower.context_.timers,
                     [this, &follower] { follower.CheckAbandonment(*this); }) {}

Follower::Follower(Context& context, Transmitter& transmitter, Peers& peers,
                   LateFlowSource get_late_flows)
    : context_(context),
      transmitter_(transmitter),
      peers_(peers),
      get_late_flows_(std::move(get_late_flows)) {}

CoflowView& Follower::Acquire(const CoflowSpec& spec, CoflowKey key) {
  const auto [entry, is_new] = views_.try_emplace(key, *this, spec, key);
  CoflowView& view = entry->second;
  ++view.reference_count_;
  if (!is_new) return view;
  if (context_.IsCurrentLead(spec)) {
    view.safe_deadline_ = view.deadline = Time(Duration(spec.rank));
  }
  if (spec.lead == context_.options.host) {
    Publish(view, Delivery::kPrompt);
  } else {
    ScheduleQuestion(view);
  }
  CheckAbandonment(view);
  return view;
}

void Follower::Release(CoflowView& view) {
  if (--view.reference_count_ == 0) unnotified_keys_.push_back(view.key);
}

CoflowView* Follower::Find(CoflowKey key) {
  const auto found = views_.find(key);
  return found == views_.end() ? nullptr : &found->second;
}

void Follower::Publish(CoflowView& view, Delivery delivery) {
  // Distinct times let a Verdict name the Report that it answers.
  view.change_time_ = std::max(context_.now, view.change_time_ + 1ns);
  const Duration timeout = context_.GetRetransmissionTimeout();
  if (delivery == Delivery::kPrompt) {
    view.retry_.AwaitAnswer(view.spec.lead, timeout, GetUrgency(view.spec, view.deadline));
  } else if (view.is_acknowledged_) {
    const Duration delay = std::min((view.deadline - context_.now) / 2, kMaxLazyRetry);
    view.retry_.AwaitAnswer(view.spec.lead, std::max(delay, timeout),
                            GetUrgency(view.spec, view.deadline));
  }
  view.is_acknowledged_ = false;
  SendReport(view, delivery == Delivery::kPrompt);
}

void Follower::PublishAfter(CoflowView& view, Duration delay) {
  if (view.is_acknowledged_)
    view.retry_.AwaitAnswer(view.spec.lead, delay, GetUrgency(view.spec, view.deadline));
}

void Follower::ProposeDemotion(CoflowView& view, DemotionCause cause) {
  view.state.proposal = std::move(cause);
  Publish(view, Delivery::kPrompt);
}

void Follower::SendReport(CoflowView& view, bool is_question, Duration delay) {
  ReportFrame frame{.key = view.key, .outcome = view.outcome_, .state = view.state};
  if (is_question) {
    frame.spec = view.spec;
    frame.sent_time = view.last_question_time_ = std::max(context_.now, view.change_time_);
    view.first_question_time_ = std::min(view.first_question_time_, view.last_question_time_);
  }
  transmitter_.Post(view.spec.lead, frame, delay);
}

// With nothing to report, a host asks only for an outcome that is overdue.
void Follower::ScheduleQuestion(CoflowView& view) {
  if (view.outcome_.IsFinal(view.spec) || view.outcome_.is_unknown) {
    view.retry_.Stop();
    view.is_acknowledged_ = true;
    return;
  }
  if (!view.is_acknowledged_) return;
  const Duration timeout = context_.GetRetransmissionTimeout();
  const Duration time_left = view.deadline - context_.now;
  if (view.state.needs_list && !view.outcome_.is_orphaned) {
    const Duration delay = std::min(view.spec.timeout / 16, kMaxLazyRetry);
    view.retry_.AwaitAnswer(view.spec.lead, std::max(delay, timeout),
                            GetUrgency(view.spec, view.deadline));
  } else {
    const Duration delay =
        time_left > Duration::zero() ? time_left + timeout : kLateQuestionInterval;
    view.retry_.AwaitAnswer(view.spec.lead, delay, Urgency::kBackground);
  }
}

void Follower::MergeOutcome(CoflowView& view, const Outcome& outcome,
                            std::optional<Duration> time_left) {
  const Time previous_deadline = view.deadline;
  if (time_left && !context_.IsCurrentLead(view.spec)) {
    view.deadline = std::min(view.deadline, context_.now + *time_left);
  }
  if (!view.outcome_.Merge(outcome) && view.deadline == previous_deadline) return;
  changed_keys_.push_back(view.key);
  ScheduleQuestion(view);
}

void Follower::HandleVerdict(HostId peer, const VerdictFrame& frame) {
  CoflowView* view = Find(frame.key);
  Duration acknowledgement_delay{};
  if (frame.outcome.HasEnded()) {
    acknowledgement_delay =
        view == nullptr ? kLazyDelay : context_.GetOutcomeDelay(view->spec, peer);
  }
  if (view == nullptr) {
    if (frame.report_time) return;
    transmitter_.Post(peer, ReportFrame{.key = frame.key, .outcome = frame.outcome},
                      acknowledgement_delay);
    return;
  }
  if (peer != view->spec.lead) return;
  view->heard_time_ = context_.now;
  view->is_abandoned_ = false;
  if (frame.manifest) view->manifest = frame.manifest;
  MergeOutcome(*view, frame.outcome, frame.time_left);
  changed_keys_.push_back(view->key);
  CheckAbandonment(*view);
  // A delayed answer to an earlier incarnation has an old status, and may echo another clock.
  const bool is_own_echo = frame.report_time && *frame.report_time >= view->first_question_time_ &&
                           *frame.report_time <= view->last_question_time_;
  if (!frame.report_time) {
    transmitter_.Post(peer, ReportFrame{.key = frame.key, .outcome = view->outcome_},
                      acknowledgement_delay);
  } else if (is_own_echo && frame.time_left) {
    // The lead measured time_left after the Report left, so this is never late.
    view->answer_time_ = std::max(view->answer_time_, *frame.report_time);
    if (!view->safe_deadline_) {
      view->safe_deadline_ = *frame.report_time + Scale(*frame.time_left, 1 - kClockRateTolerance);
    }
  }
  // A restarted lead needs this host's evidence.
  if (!frame.outcome.Covers(view->outcome_.ToEvidence()) && frame.outcome.is_orphaned) {
    SendReport(*view, /*is_question=*/false);
  }
  // A lead that is still recovering cannot answer a client, so the question is repeated.
  const bool is_answer =
      frame.time_left || frame.outcome.is_orphaned || frame.outcome.IsFinal(view->spec);
  if (is_answer && is_own_echo && *frame.report_time >= view->change_time_) {
    view->is_acknowledged_ = true;
    ScheduleQuestion(*view);
  }
}

void Follower::CheckAbandonment(CoflowView& view) {
  if (view.outcome_.IsFinal(view.spec) || context_.IsCurrentLead(view.spec)) {
    view.abandon_timer_.Stop();
    return;
  }
  const Duration wait = 2 * context_.options.outcome_timeout;
  Time time = std::max(view.deadline, view.heard_time_) + wait;
  if (time <= context_.now) {
    context_.metrics.outcomes_unknown += !view.is_abandoned_ && !view.outcome_.is_unknown;
    view.is_abandoned_ = true;
    changed_keys_.push_back(view.key);
    return;
  }
  for (const Waiter& waiter : view.waiters_) {
    if (waiter.kind != WaiterKind::kStatus) continue;
    if (waiter.request_time + wait <= context_.now) {
      unnotified_keys_.push_back(view.key);
    } else {
      time = std::min(time, waiter.request_time + wait);
    }
  }
  view.abandon_timer_.Set(time);
}

CoflowView& Follower::AddWaiter(RequestHandle handle, const CoflowSpec& spec, WaiterKind kind) {
  CoflowView& view = Acquire(spec, ComputeKey(spec));
  view.waiters_.push_back({handle, kind, context_.now});
  unnotified_keys_.push_back(view.key);
  --view.reference_count_;
  return view;
}

void Follower::HandleWatch(RequestHandle handle, const CoflowSpec& spec) {
  CoflowView& view = AddWaiter(handle, spec, WaiterKind::kWatch);
  if (context_.IsCurrentLead(spec)) {
    view.waiters_.back().reported = Outcome{};
  } else if (!view.state.is_watching && !view.outcome_.IsFinal(spec)) {
    view.state.is_watching = true;
    Publish(view, Delivery::kPrompt);
  }
}

void Follower::HandleCancel(RequestHandle handle, const CoflowSpec& spec) {
  CoflowView& view = AddWaiter(handle, spec, WaiterKind::kCancel);
  if (view.outcome_.IsFinal(spec)) return;
  view.state.is_watching = true;
  view.state.failure = MissReason::kCancelled;
  Publish(view, Delivery::kPrompt);
}

void Follower::HandleStatus(RequestHandle handle, const CoflowSpec& spec) {
  CoflowView& view = AddWaiter(handle, spec, WaiterKind::kStatus);
  if (view.outcome_.IsFinal(spec)) return;
  Publish(view, Delivery::kPrompt);
  CheckAbandonment(view);
}

void Follower::HandleDisconnect(ClientId client) {
  for (auto& [key, view] : views_) {
    const auto is_client = [&](const Waiter& waiter) { return waiter.handle.client == client; };
    if (std::erase_if(view.waiters_, is_client) > 0) unnotified_keys_.push_back(key);
  }
}

void Follower::HandleIncarnation(HostId peer) {
  for (auto& [key, view] : views_) {
    if (view.spec.lead == peer) Publish(view, Delivery::kPrompt);
  }
}

std::vector<CoflowKey> Follower::TakeChangedKeys() {
  unnotified_keys_.insert(unnotified_keys_.end(), changed_keys_.begin(), changed_keys_.end());
  return std::exchange(changed_keys_, {});
}

void Follower::NotifyClients() {
  for (const CoflowKey key : unnotified_keys_) {
    CoflowView* view = Find(key);
    if (view == nullptr) continue;
    std::erase_if(view->waiters_, [&](Waiter& waiter) { return NotifyWaiter(*view, waiter); });
    if (view->waiters_.empty() && view->reference_count_ == 0) views_.erase(key);
  }
  unnotified_keys_.clear();
}

bool Follower::NotifyWaiter(CoflowView& view, Waiter& waiter) {
  const Outcome outcome = view.GetOutcome();
  const bool is_final = outcome.IsFinal(view.spec);
  if (outcome.is_unknown && !(outcome.HasEnded() && waiter.kind != WaiterKind::kWatch)) {
    context_.environment.SendReply(waiter.handle, MakeUnknownOutcomeError(view.spec));
    return true;
  }
  if (waiter.kind == WaiterKind::kWatch) {
    // Without a deciding lead, an unfinished status may be older than one already announced.
    if (!outcome.HasEnded() && (!view.safe_deadline_ || outcome.is_orphaned)) return false;
    const Outcome evidence = outcome.ToEvidence();
    if (waiter.reported == evidence) return is_final;
    if (outcome.HasEnded() && waiter.reported && waiter.reported->GetStatus() == Status::kPending) {
      SendUpdate(view, waiter.handle, {.decision = outcome.decision});
    }
    waiter.reported = evidence;
    SendUpdate(view, waiter.handle, outcome);
    return is_final;
  }
  const bool is_status = waiter.kind == WaiterKind::kStatus;
  if (is_final || outcome.is_unknown || (is_status && view.answer_time_ >= waiter.request_time)) {
    SendUpdate(view, waiter.handle, outcome);
    return true;
  }
  if (!is_status || context_.now < waiter.request_time + 2 * context_.options.outcome_timeout) {
    return false;
  }
  context_.environment.SendReply(
      waiter.handle, MakeError(ErrorCode::kUnavailable, "lead {} of coflow {} does not answer",
                               view.spec.lead, view.spec.id)
                         .value());
  return true;
}

void Follower::SendUpdate(const CoflowView& view, RequestHandle handle, const Outcome& outcome) {
  StatusUpdate update = outcome.ToUpdate();
  update.deadline = view.safe_deadline_;
  if (update.status == Status::kMissed) update.late_flows = get_late_flows_(view.key);
  context_.environment.SendReply(handle, std::move(update));
}

}  // namespace coflow
