#include "core/status/demotion_relay.h"

namespace coflow {

void DemotionRelay::Send(CoflowKey key, HostId sender, const Outcome& outcome) {
  Demotion& demotion = demotions_.try_emplace(key, *this, key).first->second;
  demotion.outcome = outcome;
  const auto [entry, is_new] = demotion.retries.try_emplace(
      sender, peers_, [this, key, sender] { SendOnce(key, sender, demotions_.at(key).outcome); });
  if (!is_new) return;
  entry->second.AwaitAnswer(sender, 2 * context_.GetRetransmissionTimeout(), Urgency::kUrgent);
  SendOnce(key, sender, outcome);
}

void DemotionRelay::SendOnce(CoflowKey key, HostId sender, const Outcome& outcome) {
  transmitter_.Post(sender, DemoteFrame{.key = key, .is_orphaned = !outcome.IsDemoted()},
                    kPacedDelay);
}

void DemotionRelay::Acknowledge(CoflowKey key, HostId sender) {
  const auto found = demotions_.find(key);
  if (found == demotions_.end()) return;
  found->second.retries.erase(sender);
  if (found->second.retries.empty()) demotions_.erase(found);
}

void DemotionRelay::StopAt(CoflowKey key, Time time) {
  const auto found = demotions_.find(key);
  if (found == demotions_.end()) return;
  if (time <= context_.now || demotions_.size() > context_.options.max_coflow_count) {
    demotions_.erase(found);
  } else {
    found->second.timer.SetIfEarlier(time);
  }
}

}  // namespace coflow
