// How a LedCoflow resumes after a restart. Beyond the fault model, the lead and its witnesses can
// all have lost commits, so it adopts what other hosts know of its earlier announcements.
#include <algorithm>

#include "core/status/lead.h"
#include "core/status/led_coflow.h"

namespace coflow {

void LedCoflow::PollReceivers() {
  if (state_ != LeadState::kPolling) return;
  constexpr int kTimeoutDivisor = 8;
  const NodeServices& services = GetServices();
  Duration span = services.options.outcome_timeout;
  if (deadline_ > services.now) span = std::min(span, deadline_ - services.now);
  const Time expiry = services.now + span / kTimeoutDivisor;
  timer_.Set(expiry);
  for (const auto& [receiver, flows] : list_.receivers) {
    polled_hosts_.insert(receiver);
    for (const ListedFlow& flow : flows) {
      if (flow.sender != spec_.lead && services.options.membership->Contains(flow.sender))
        polled_hosts_.insert(flow.sender);
    }
  }
  for (const ReceiverMove move : moves_) {
    if (services.options.membership->Contains(move.from)) polled_hosts_.insert(move.from);
  }
  for (const HostId host : polled_hosts_)
    lead_.announcer_.AnnounceStatus(host, MakeStatusFrame(host), {.expiry = expiry});
  if (polled_hosts_.empty()) CommitResumption();
}

void LedCoflow::HandleAck(HostId peer, const StatusAckFrame& frame) {
  if (frame.is_move_committed) HandleRecordedMove(peer);
  MergeReportedOutcome(frame.known_outcome);
  if (polled_hosts_.erase(peer) > 0 && polled_hosts_.empty()) CommitResumption();
}

// The new version supersedes any decision that the earlier incarnation left uncommitted.
void LedCoflow::CommitResumption() {
  SetState(state_, LeadState::kResuming);
  timer_.Stop();
  polled_hosts_.clear();
  ScheduleDeadlineCorrection();
  decided_.Merge({.decision = reported_.decision});
  decided_.Merge({.decision = Status::kDemoted});
  AdoptReportedEnding();
  if (state_ != LeadState::kResuming) return;
  WriteFact();
  AwaitCommit([](LedCoflow& coflow) {
    SetState(coflow.state_, LeadState::kUnopened);
    coflow.AnnounceOutcome(coflow.decided_);
    if (!coflow.list_.receivers.empty()) coflow.StartRunning();
    coflow.Decide();
  });
}

void LedCoflow::MergeReportedOutcome(const Outcome& outcome) {
  if (IsCurrentLead(GetServices(), spec_) || !reported_.Merge(outcome.GetStatuses())) return;
  // A demotion must not wait for a receiver that is catching up.
  if (state_ == LeadState::kPolling && reported_.IsDemoted() && !polled_hosts_.empty()) {
    for (const auto& [receiver, flows] : list_.receivers) {
      lead_.announcer_.AnnounceStatus(receiver, {key_, {.decision = Status::kDemoted}},
                                      {.expiry = timer_.GetTime()});
    }
  }
  Decide();
}

void LedCoflow::AdoptReportedEnding() {
  if (!reported_.HasEnded()) return;
  // A later move has discarded flows on which that success depends.
  const auto is_reported = [&](ReceiverMove move) { return reported_.IsMoved(move.from); };
  if (reported_.IsSuccess() && !std::ranges::all_of(moves_, is_reported)) return;
  Outcome outcome = reported_;
  // The job can still repeat the lost moves, in any order.
  if (!outcome.IsFinal(spec_)) outcome.moved_receivers.clear();
  ApplyDecision(outcome);
}

bool LedCoflow::HasLostMove() const {
  const auto is_receiver = [&](HostId host) { return list_.receivers.contains(host); };
  const auto has_longer_list = [&](const auto& entry) {
    return entry.second.assigned_flow_count > list_.GetFlows(entry.first).size() &&
           std::ranges::count(moves_, entry.first, &ReceiverMove::from) == 0;
  };
  return !IsCurrentLead(GetServices(), spec_) &&
         (std::ranges::any_of(reported_.moved_receivers, is_receiver) ||
          std::ranges::any_of(participants_, has_longer_list));
}

}  // namespace coflow
