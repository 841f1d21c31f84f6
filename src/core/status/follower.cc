#include "core/status/follower.h"

#include "base/error.h"

namespace coflow {
namespace {

constexpr Duration kMaxLazyReportTimeout = 100ms;
// This limits the delay of a Read whose StatusFrame is lost.
constexpr Duration kMaxSolicitedReportTimeout = 500ms;
constexpr Duration kOverdueQueryInterval = 500ms;
constexpr Duration kLeadProbeInterval = kMaxUrgentBackoff;

}  // namespace

Error MakeUnknownOutcomeError(const CoflowSpec& spec) {
  return MakeError(
             ErrorCode::kOutcomeUnknown,
             "the outcome of coflow {} is unknown: lead {} or a receiver restarted, is "
             "unreachable, lacks its witnesses, or no longer has a record of it; if that lasts, "
             "`coflow doctor` on those hosts names the remedy",
             spec.id, spec.lead)
      .value();
}

CoflowView::CoflowView(Follower& follower, const CoflowSpec& coflow_spec, CoflowKey coflow_key)
    : spec(coflow_spec),
      key(coflow_key),
      follower_(follower),
      deadline_(follower.services_.now + spec.timeout),
      heard_time_(follower.services_.now),
      retry_(follower.peers_, [this] { SendQuery(); }),
      silence_timer_(follower.services_.timers,
                     [this] {
                       silence_ += silence_step_;
                       CheckSilence();
                     }),
      probe_timer_(follower.services_.timers, [this] { ProbeLead(); }) {
  follower.views_.emplace(key, this);
  if (IsCurrentLead(follower.services_, spec))
    safe_deadline_ = deadline_ = Time(Duration(spec.rank));
}

CoflowView::~CoflowView() { follower_.views_.erase(key); }

Outcome CoflowView::GetOutcome() const {
  Outcome outcome = outcome_;
  outcome.is_unknown = state_ >= ViewState::kLeadSilent && !outcome.IsFinal(spec);
  return outcome;
}

Duration CoflowView::GetQueryWindow() const {
  return HasWideFanIn(spec) || host_state.is_watching ? 0s : GetPollWindow(spec) / 2;
}

Duration CoflowView::DrawOverdueTimeout() const {
  NodeServices& services = follower_.services_;
  const Duration window = GetQueryWindow();
  return std::max(deadline_ - services.now, Duration::zero()) +
         follower_.timing_.GetRetransmissionTimeout() +
         (window > 0s ? services.AddJitter(window) : 0s);
}

void CoflowView::AwaitResponse(Duration timeout, Duration min_interval) {
  if (state_ == ViewState::kIdle) SetState(state_, ViewState::kQuerying);
  retry_.AwaitAnswer(spec.lead, timeout, GetUrgency(spec, deadline_), min_interval);
}

void CoflowView::QueryLead() {
  if (state_ == ViewState::kFinished) return;
  // Distinct times let a StatusFrame name the query to which it responds.
  change_time_ = std::max(follower_.services_.now, last_query_time_ + 1ns);
  AwaitResponse(follower_.timing_.GetRetransmissionTimeout());
  SendQuery();
}

void CoflowView::ReportLazily(bool is_solicited) {
  if (state_ == ViewState::kFinished) return;
  const Time now = follower_.services_.now;
  change_time_ = std::max(now, last_query_time_ + 1ns);
  if (state_ == ViewState::kIdle) {
    const Duration timeout = follower_.timing_.GetRetransmissionTimeout();
    const Duration window = GetQueryWindow();
    if (is_solicited && window > 0s) {
      AwaitResponse(std::min(DrawOverdueTimeout(), kMaxSolicitedReportTimeout), window);
    } else {
      AwaitResponse(std::max(std::min((deadline_ - now) / 2, kMaxLazyReportTimeout), timeout),
                    window > 0s ? timeout : 0s);
    }
  }
  follower_.transmitter_.Post(spec.lead, ReportFrame{key, host_state});
}

void CoflowView::QueryLeadAfter(Duration delay) {
  if (state_ == ViewState::kFinished) return;
  change_time_ = std::max(follower_.services_.now, last_query_time_ + 1ns);
  retry_.Start(spec.lead, delay, GetUrgency(spec, deadline_));
}

bool CoflowView::QueryFlowCount() {
  if (!outcome_.IsSuccess() || has_lead_outcome_ || flow_count_ == 0U) return false;
  if (!retry_.IsRunning()) {
    AwaitResponse(follower_.timing_.GetRetransmissionTimeout());
    SendQuery();
  }
  return true;
}

void CoflowView::SendQuery() {
  last_query_time_ = std::max(follower_.services_.now, change_time_);
  first_query_time_ = std::min(first_query_time_, last_query_time_);
  follower_.transmitter_.Post(spec.lead,
                              ReportFrame{key,
                                          host_state,
                                          {{spec, last_query_time_}},
                                          relayed_success_.value_or(outcome_).GetStatuses()});
}

void CoflowView::ScheduleNextQuery() {
  if (state_ != ViewState::kIdle) return;
  const Time now = follower_.services_.now;
  const Duration timeout = follower_.timing_.GetRetransmissionTimeout();
  if (host_state.list_index) {
    const Duration delay = std::max(std::min(spec.timeout / 16, kMaxLazyReportTimeout), timeout);
    return retry_.AwaitAnswer(spec.lead, delay, GetUrgency(spec, deadline_));
  }
  // The safe deadline is early by a share of the time that was left at the last query, because the
  // lead's clock may run faster. So a watcher queries again before at_risk would be raised.
  if (host_state.is_watching && safe_deadline_ && outcome_.GetStatus() < Status::kDemoted) {
    const Duration guard = GetMinRiskGuard(spec.timeout);
    const Duration time_left = *safe_deadline_ - now;
    if (Scale(time_left, kClockRateTolerance) > guard / 2) {
      return retry_.Start(spec.lead, (time_left - guard) * 3 / 4, GetUrgency(spec, deadline_));
    }
  }
  retry_.AwaitAnswer(spec.lead, deadline_ > now ? DrawOverdueTimeout() : kOverdueQueryInterval,
                     Urgency::kBackground, GetQueryWindow());
}

void CoflowView::MergeOutcome(const Outcome& outcome, std::optional<Duration> time_left) {
  const Time previous_deadline = deadline_;
  if (time_left && !IsCurrentLead(follower_.services_, spec)) {
    deadline_ = std::max(std::min(deadline_, follower_.services_.now + *time_left),
                         safe_deadline_.value_or(Time::min()));
  }
  if (!outcome_.Merge(outcome) && deadline_ == previous_deadline) return;
  follower_.changed_keys_.push_back(key);
  if (outcome_.IsFinal(spec) || outcome_.is_unknown) {
    SetState(state_, ViewState::kFinished);
    retry_.Stop();
    return silence_timer_.Stop();
  }
  if (!host_state.list_index) ScheduleNextQuery();
  CheckSilence();
}

// A final outcome ends the queries, and only the lead's own frame has this host's flow_count. A
// Read needs that after the success of a bulk coflow, on a host that receives nothing, and after a
// miss, on a host to which flows were moved. The same holds for manifest_sum.
void CoflowView::MergeRelayedOutcome(const Outcome& outcome) {
  const bool needs_lead = outcome.IsSuccess()
                              ? IsBulk(spec) || outcome.may_have_other_manifests
                              : outcome.IsFinal(spec) && !outcome.moved_receivers.empty();
  MergeOutcome(
      needs_lead ? Outcome{.decision = outcome.decision, .moved_receivers = outcome.moved_receivers}
                 : outcome.GetStatuses());
  if (!outcome.IsSuccess() || !CanResume(spec) || relayed_success_) return;
  relayed_success_ = outcome;
  const bool has_lead_restarted = spec.lead == follower_.services_.options.host
                                      ? !IsCurrentLead(follower_.services_, spec)
                                      : follower_.peers_.IsReplaced(spec.lead, spec.lead_boot_id);
  if (has_lead_restarted) QueryLead();
}

void CoflowView::EndSilence() {
  heard_time_ = follower_.services_.now;
  if (state_ != ViewState::kLeadSilent) return;
  SetState(state_, ViewState::kQuerying);
  CheckSilence();
}

void CoflowView::HandleLeadStatus(const StatusFrame& frame) {
  follower_.changed_keys_.push_back(key);
  if (frame.manifest_sum != 0) accepted_manifest_sum_ = frame.manifest_sum;
  // The count only grows, until the flows are moved away.
  if ((frame.flow_count == 0U && frame.outcome.IsMoved(follower_.services_.options.host)) ||
      (flow_count_ != 0U && frame.flow_count > flow_count_))
    flow_count_ = frame.flow_count;
  // A receiver on the lead's host relays the outcome with neither a count nor a query's time.
  if (frame.outcome.is_unknown ||
      (frame.outcome.IsFinal(spec) && (frame.flow_count || frame.query_time))) {
    has_lead_outcome_ = true;
    if (state_ == ViewState::kFinished) retry_.Stop();
  }
  // A lead that cannot decide, because it is catching up or cannot commit, sends no time_left.
  const bool is_decisive =
      frame.time_left || frame.outcome.is_unknown || frame.outcome.IsFinal(spec);
  // A delayed response to an earlier incarnation has an old status, and may echo another clock.
  const Time query_time = frame.query_time.value_or(Time::min());
  const bool is_response =
      is_decisive && query_time >= first_query_time_ && query_time <= last_query_time_;
  if (is_decisive) {
    unreachable_receivers_ = frame.other_unreachable_receivers;
    if (frame.unreachable_receiver)
      unreachable_receivers_.insert(unreachable_receivers_.begin(), *frame.unreachable_receiver);
    EndSilence();
  }
  if (is_response) response_time_ = std::max(response_time_, query_time);
  if (frame.time_since_end && !outcome_.HasEnded()) {
    if (spec.lead == follower_.services_.options.host) {
      earliest_end_time_ = follower_.services_.now - *frame.time_since_end;
    } else if (is_response) {
      earliest_end_time_ = query_time - Scale(*frame.time_since_end, 1 + kClockRateTolerance);
    }
  }
  if (is_response && frame.time_left && !frame.is_deadline_lost &&
      !IsCurrentLead(follower_.services_, spec)) {
    // The lead measured time_left after the query left, so this is never late.
    // A lead that has rebooted has itself taken the deadline from a witness's clock.
    const bool is_resumed = follower_.peers_.GetBootId(spec.lead) != spec.lead_boot_id;
    const Duration span = std::chrono::abs(*frame.time_left) + (is_resumed ? spec.timeout : 0s);
    Time deadline = query_time + *frame.time_left;
    if (spec.lead != follower_.services_.options.host) {
      deadline -= Scale(span, kClockRateTolerance);
    } else if (follower_.services_.now + *frame.time_left != Time(Duration(spec.rank))) {
      // This host has rebooted, and its clock may be slower than before.
      deadline -= Scale(std::chrono::abs(*frame.time_left), kClockRateTolerance);
    }
    safe_deadline_ = std::max(safe_deadline_.value_or(deadline), deadline);
  }
  MergeOutcome(frame.outcome, frame.time_left);
  if (state_ == ViewState::kFinished) return;
  if (is_response && query_time >= change_time_) {
    SetState(state_, ViewState::kIdle);
    ScheduleNextQuery();
  }
  CheckSilence();
}

void CoflowView::SetProbing(bool is_probing) {
  const NodeServices& services = follower_.services_;
  // In a smaller cluster, a restarted lead greets every host at once.
  if (!is_probing || CanResume(spec) || spec.lead == services.options.host ||
      services.options.membership->link_mbps.size() <= services.options.handshake.burst_size) {
    return probe_timer_.Stop();
  }
  probe_timer_.SetIfEarlier(services.now + kLeadProbeInterval);
}

void CoflowView::ProbeLead() {
  if (outcome_.HasLowPriority() || state_ >= ViewState::kLeadSilent) return;
  const Time now = follower_.services_.now;
  const Time due_time = follower_.peers_.GetLastDatagramTime(spec.lead) + kLeadProbeInterval;
  if (now >= due_time) follower_.peers_.ProbePeer(spec.lead, kLeadProbeInterval / 2);
  probe_timer_.Set(now >= due_time ? now + kLeadProbeInterval : due_time);
}

void CoflowView::CheckSilence() {
  NodeServices& services = follower_.services_;
  const bool is_removed = services.options.membership->IsRemoved(spec.lead);
  const Time start_time = is_removed ? heard_time_ : std::max(deadline_, heard_time_);
  const Duration limit = 2 * services.options.outcome_timeout;
  silence_ = std::clamp(services.now - start_time, Duration::zero(), silence_);
  if (silence_ < limit) {
    const Duration step = std::min(limit / 4, limit - silence_);
    const Time time = std::max(start_time, services.now) + step;
    if (time >= silence_timer_.GetTime()) return;
    silence_step_ = step;
    return silence_timer_.Set(time);
  }
  if (state_ != ViewState::kLeadSilent) {
    SetState(state_, ViewState::kLeadSilent);
    ++services.metrics.outcomes_unknown;
    follower_.changed_keys_.push_back(key);
  }
  // Unlike is_lead_lost, this spreads to no other host, and so can be undone.
  if (is_removed) MergeOutcome({.is_unknown = true});
}

void CoflowView::HandleMembership() {
  if (state_ != ViewState::kFinished) return CheckSilence();
  if (outcome_.IsFinal(spec) || outcome_.is_lead_lost ||
      follower_.services_.options.membership->IsRemoved(spec.lead)) {
    return;
  }
  outcome_.is_unknown = false;
  SetState(state_, ViewState::kQuerying);
  follower_.changed_keys_.push_back(key);
  heard_time_ = follower_.services_.now;
  CheckSilence();
  QueryLead();
}

ViewRef Follower::GetView(const CoflowSpec& spec, CoflowKey key, const Outcome& known_outcome) {
  CoflowView* existing = FindView(key);
  ViewRef view = existing != nullptr ? existing->shared_from_this()
                                     : std::make_shared<CoflowView>(*this, spec, key);
  view->MergeOutcome(known_outcome);
  if (const EarlyStatus& early = early_statuses_[key % early_statuses_.size()];
      existing == nullptr && early.key == key && early.lead == spec.lead) {
    view->MergeRelayedOutcome(early.outcome);
  }
  if (existing != nullptr || view->state_ == ViewState::kFinished) return view;
  if (spec.lead == services_.options.host) {
    view->QueryLead();
  } else {
    view->ScheduleNextQuery();
  }
  view->CheckSilence();
  return view;
}

CoflowView* Follower::FindView(CoflowKey key) {
  const auto found = views_.find(key);
  return found == views_.end() ? nullptr : found->second;
}

void Follower::HandleStatus(HostId peer, const StatusFrame& frame) {
  if (frame.needs_ack && frame.outcome.HasLowPriority() && !frame.outcome.IsSuccess()) {
    EarlyStatus& early = early_statuses_[frame.key % early_statuses_.size()];
    if (early.key != frame.key || early.lead != peer) early = {frame.key, peer};
    early.outcome.Merge(frame.outcome.GetStatuses());
  }
  CoflowView* view = FindView(frame.key);
  if (view == nullptr) return;
  if (peer == view->spec.lead) return view->HandleLeadStatus(frame);
  view->MergeRelayedOutcome(frame.outcome);
  if (frame.time_left) view->MergeOutcome({}, frame.time_left);  // A sender's upper bound.
}

void Follower::HandleMembership() {
  for (const auto& [key, view] : views_) view->HandleMembership();
}

void Follower::QueryLeads() {
  for (const auto& [key, view] : views_) {
    if (view->state_ == ViewState::kIdle && CanOutlastSilence(view->spec)) view->QueryLead();
  }
}

void Follower::HandleRestart(HostId lead) {
  for (const auto& [key, view] : views_) {
    if (view->spec.lead == lead) view->QueryLead();
  }
}

}  // namespace coflow
