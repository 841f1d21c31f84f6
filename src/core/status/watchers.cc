#include "core/status/watchers.h"

#include "base/error.h"

namespace coflow {

Watchers::Watcher::Watcher(Watchers& watchers, Kind request_kind, ViewRef coflow_view)
    : kind(request_kind),
      view(std::move(coflow_view)),
      was_running(!view->GetOutcome().HasEnded()),
      timer(watchers.services_.timers, [this, &watchers] { watchers.NoteChange(view->key); }) {}

void Watchers::AddRequest(RequestHandle handle, Kind kind, const ViewRef& view, Time start_time) {
  Watcher& watcher = watchers_.Emplace(view->key, handle, *this, kind, view);
  watcher.start_time = std::min(start_time, services_.now);
  NoteChange(view->key);
  if (kind == Kind::kWatch) {
    if (IsCurrentLead(services_, view->spec)) {
      // The client knows this much from the spec.
      watcher.last_update = {.deadline = view->GetSafeDeadline()};
    } else {
      // A deadline from an earlier response does not show that the lead still runs.
      const bool needs_response =
          view->GetSafeDeadline() > services_.now + services_.options.outcome_timeout;
      if (!std::exchange(view->host_state.is_watching, true) || needs_response) view->QueryLead();
      if (needs_response) {
        watcher.query_time = services_.now;
        watcher.timer.Set(services_.now + services_.options.outcome_timeout);
      }
      ScheduleNotice(watcher);
    }
    return;
  }
  if (kind == Kind::kCancel) view->host_state.failure = MissReason::kCancelled;
  watcher.timer.Set(services_.now +
                    (kind == Kind::kCancel ? 5 : 2) * services_.options.outcome_timeout);
  view->QueryLead();
}

// The client waits a share of the timeout for the deadline, which is too long for a watch that
// starts late. The estimate assumes equal clock rates, so it serves only for this notice. Without
// one the deadline can be near, so the lead gets only half of the guard for its response.
void Watchers::ScheduleNotice(Watcher& watcher) {
  const CoflowView& view = *watcher.view;
  const std::optional<Time> deadline = peers_.EstimateDeadline(view.spec);
  if (view.GetSafeDeadline() || (deadline && *deadline <= services_.now)) return;
  const Duration guard = GetMinRiskGuard(view.spec.timeout);
  watcher.notice_time = deadline ? *deadline - guard : services_.now + guard / 2;
  watcher.timer.Set(std::max(watcher.notice_time, services_.now));
}

// A cancellation takes effect even if its client has gone.
void Watchers::HandleDisconnect(ClientId client) {
  watchers_.EraseClient(client,
                        [](const Watcher& watcher) { return watcher.kind != Kind::kCancel; });
}

void Watchers::SendUpdates() {
  if (lead_.IsRecovered()) {
    for (const CoflowKey key : std::exchange(deferred_keys_, {})) NoteChange(key);
  }
  for (const CoflowKey key : changed_keys_) {
    watchers_.EraseIf(key, [&](RequestHandle handle, Watcher& watcher) {
      return watcher.kind == Kind::kWatch ? UpdateWatch(handle, watcher)
                                          : AnswerRequest(handle, watcher);
    });
  }
  changed_keys_.clear();
}

// Another role can know of a miss before the lead has restored the list that names the late flows.
bool Watchers::DeferUpdate(const CoflowView& view) {
  if (view.GetOutcome().GetStatus() != Status::kMissed || !CanResume(view.spec) ||
      !lead_.AwaitsRecovery(view.spec)) {
    return false;
  }
  deferred_keys_.insert(view.key);
  return true;
}

StatusUpdate Watchers::MakeUpdate(const CoflowView& view) const {
  StatusUpdate update = view.GetOutcome().ToUpdate();
  update.deadline = view.GetSafeDeadline();
  if (update.status == Status::kMissed) update.late_flows = lead_.ListLateFlows(view.key);
  if (!IsFinalUpdate(view.spec, update) && !view.GetUnreachableReceivers().empty()) {
    update.unreachable_host = view.GetUnreachableReceivers().front();
    update.at_risk = true;
  }
  return update;
}

bool Watchers::UpdateWatch(RequestHandle handle, Watcher& watcher) {
  const CoflowView& view = *watcher.view;
  const Outcome outcome = view.GetOutcome();
  Environment& environment = services_.environment;
  if (outcome.is_unknown) {
    environment.SendReply(handle, facts_.ExplainError(MakeUnknownOutcomeError(view.spec)));
    return true;
  }
  const bool is_deferred = DeferUpdate(view);
  if ((is_deferred || (!outcome.HasEnded() && !view.GetSafeDeadline())) &&
      services_.now >= watcher.notice_time) {
    watcher.notice_time = kNever;
    environment.SendReply(handle, StatusUpdate{.at_risk = true});
  }
  if (is_deferred) return false;
  // Without a deciding lead, an unfinished status may be older than one already announced.
  if (!outcome.HasEnded() && (!view.GetSafeDeadline() || outcome.is_lead_lost)) return false;
  if (view.GetResponseTime() >= watcher.query_time || outcome.HasEnded())
    watcher.query_time = kNever;
  if (watcher.query_time == kNever) {
    watcher.timer.Stop();
  } else if (!watcher.timer.IsSet()) {
    watcher.query_time = kNever;
    StatusUpdate notice = MakeUpdate(view);
    notice.at_risk = true;
    environment.SendReply(handle, std::move(notice));
  }
  watcher.has_seen_running |= !outcome.HasEnded() && view.GetResponseTime() != Time::min();
  const std::optional<StatusUpdate>& last = watcher.last_update;
  const bool is_final = outcome.IsFinal(view.spec);
  const std::vector<HostId>& receivers = view.GetUnreachableReceivers();
  const bool have_outages_ended = receivers.empty() && !watcher.named_receivers.empty();
  std::vector<HostId> new_receivers;
  if (!is_final) {
    std::ranges::set_difference(receivers, watcher.named_receivers,
                                std::back_inserter(new_receivers));
  }
  watcher.named_receivers = receivers;
  if (!is_final && last && last->status == outcome.GetStatus() &&
      (outcome.HasEnded() || !receivers.empty() || last->deadline == view.GetSafeDeadline()) &&
      new_receivers.empty() && !have_outages_ended) {
    return false;
  }
  // The decision and the ending can arrive together, and the watcher still sees both steps.
  // But a watch that may have started late gets only the ending, which its job may have seen.
  // With finish_late, it may have seen a miss before any final reason.
  const bool is_late =
      !watcher.has_seen_running &&
      (services_.now >= view.GetDeadline() || (view.spec.finish_late && !view.GetSafeDeadline()));
  const bool lacks_decision =
      watcher.was_running &&
      (watcher.has_seen_running || watcher.start_time < view.GetEarliestEndTime()) && !is_late &&
      (last ? last->status == Status::kPending : is_final || view.GetSafeDeadline());
  if (outcome.HasEnded() && lacks_decision) {
    environment.SendReply(
        handle, StatusUpdate{.status = outcome.decision, .deadline = view.GetSafeDeadline()});
  }
  StatusUpdate update = MakeUpdate(view);
  watcher.last_update = {.status = update.status, .deadline = update.deadline};
  if (new_receivers.empty()) {
    environment.SendReply(handle, std::move(update));
    return is_final;
  }
  // An update names one host. Only the first has the list of late flows, which can be long.
  for (const HostId receiver : new_receivers) {
    update.unreachable_host = receiver;
    environment.SendReply(handle, update);
    update.late_flows.clear();
  }
  return is_final;
}

bool Watchers::AnswerRequest(RequestHandle handle, const Watcher& watcher) {
  const CoflowView& view = *watcher.view;
  const Outcome outcome = view.GetOutcome();
  NodeReply reply;
  // Even a known miss is then no answer: with finish_late, the coflow may still run or have ended.
  if (outcome.is_unknown) {
    reply = facts_.ExplainError(MakeUnknownOutcomeError(view.spec));
  } else if ((outcome.IsFinal(view.spec) ||
              (watcher.kind == Kind::kStatus && view.GetResponseTime() >= watcher.start_time)) &&
             !DeferUpdate(view)) {
    reply = MakeUpdate(view);
  } else if (!watcher.timer.IsSet()) {
    reply = facts_.ExplainError(MakeError(ErrorCode::kUnavailable,
                                          "lead {} of coflow {} does not answer", view.spec.lead,
                                          view.spec.id)
                                    .value());
  } else {
    return false;
  }
  services_.environment.SendReply(handle, std::move(reply));
  return true;
}

}  // namespace coflow
