// How a LedCoflow treats the receivers that are unlisted, are silent or cannot commit.
#include "core/status/lead.h"
#include "core/status/led_coflow.h"

namespace coflow {

void LedCoflow::HandleMembership() {
  if (state_ > LeadState::kRunning) return;
  NodeServices& services = GetServices();
  bool has_changed = false;
  for (auto& [host, participant] : participants_) {
    const bool is_unlisted = !services.options.membership->Contains(host);
    if (std::exchange(participant.is_unlisted, is_unlisted) == is_unlisted ||
        participant.is_released || !list_.receivers.contains(host)) {
      continue;
    }
    has_changed = true;
    if (is_unlisted || spec_.recomputable) continue;
    // Meanwhile its witnesses can have erased the manifest, so it commits that again.
    participant.synced_flow_count = 0;
    participant.has_restarted = true;
    participant.has_echoed_nonce = false;
    participant.nonce = services.random() | 1;
    AnnounceTo(host);
  }
  if (!has_changed || state_ != LeadState::kRunning) return;
  CountReceivers();
  Decide();
}

bool LedCoflow::IsStalled(HostId receiver) const {
  const auto found = participants_.find(receiver);
  return found != participants_.end() && found->second.stall_count % 2 == 1;
}

void LedCoflow::UpdateReachability(HostId receiver) {
  if (state_ != LeadState::kRunning || !list_.receivers.contains(receiver)) return;
  NodeServices& services = GetServices();
  // It may have released its flows and drained while this host was silent.
  if (spec_.finish_late && CanResume(spec_) && !services.options.membership->Contains(receiver))
    lead_.announcer_.QueryDeputy(key_, receiver, /*is_running=*/true);
  const bool is_silent = lead_.receiver_monitor_.IsSilent(receiver);
  if (!is_silent && !IsStalled(receiver)) return EndOutage(receiver);
  if (!outages_) outages_ = std::make_unique<Outages>(*this);
  if (!outages_->receivers.insert(receiver).second) return;
  services.environment.LogWarning(
      fmt::format("coflow {} is at risk: its receiver, host {}, {}", spec_.id, receiver,
                  is_silent ? "does not respond" : "has no quorum of witnesses"));
  outages_->timer.SetIfEarlier(services.now);
}

void LedCoflow::EndOutage(HostId receiver) {
  if (outages_ && outages_->receivers.erase(receiver) > 0)
    outages_->timer.SetIfEarlier(GetServices().now);
}

// An acknowledgement does not echo these receivers, so the announcement is repeated.
void LedCoflow::AnnounceOutages() {
  if (state_ != LeadState::kRunning) return;
  AnnounceToWatchers();
  const NodeServices& services = GetServices();
  if (!outages_->receivers.empty())
    outages_->timer.Set(services.now + services.options.outcome_timeout);
}

std::vector<HostId> LedCoflow::ListUnreachableReceivers() const {
  std::vector<HostId> receivers;
  if (!outages_ || announced_.IsFinal(spec_)) return receivers;
  const NodeServices& services = GetServices();
  for (const HostId receiver : outages_->receivers) {
    if (receivers.size() == kMaxMoveCount) break;
    // The monitor reports a recovery only at its next check.
    if (IsStalled(receiver) || services.now - lead_.peers_.GetLastHeardTime(receiver) >
                                   services.options.outcome_timeout / 2) {
      receivers.push_back(receiver);
    }
  }
  return receivers;
}

}  // namespace coflow
