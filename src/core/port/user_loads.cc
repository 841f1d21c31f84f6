#include "core/port/user_loads.h"

#include <cmath>

#include "core/port/port_tuning.h"

namespace coflow {

void UserLoads::Decay() {
  const Time now = services_.now;
  if (now < decay_time_ + kPortTuning.users.decay_interval) return;
  const double factor = std::exp((decay_time_ - now) / kPortTuning.users.load_window);
  decay_time_ = now;
  std::erase_if(entries_, [&](const auto& pair) {
    return now > pair.second.use_time + kPortTuning.users.absence_timeout;
  });
  for (auto& [uid, entry] : entries_) {
    const PortUser& user = entry.user;
    entry.user = {services_.options.membership->GetShareWeight(uid),
                  Scale(user.recent_service, factor), user.query_load * factor,
                  user.query_weight_per_second * factor};
  }
}

UserLoads::Entry& UserLoads::GetEntry(uint32_t uid) {
  const auto [position, is_new] = entries_.try_emplace(uid);
  Entry& entry = position->second;
  if (is_new) entry.user.share_weight = services_.options.membership->GetShareWeight(uid);
  entry.use_time = services_.now;
  return entry;
}

// The estimate of a query's work can shrink, so `asked_time` can be negative.
void UserLoads::NoteQuery(uint32_t uid, Duration asked_time, Duration served_time, double weight) {
  PortUser& user = GetEntry(uid).user;
  user.recent_service += served_time;
  user.query_load = std::max(0.0, user.query_load + asked_time / kPortTuning.users.load_window);
  user.query_weight_per_second += weight / kPortTuning.users.load_window.count();
}

// Each other user keeps what its queries ask for, up to its weighted share.
double UserLoads::ComputeMaxShare(const PortUser& user) const {
  double total_weight = 0;
  for (const auto& [uid, entry] : entries_) total_weight += entry.user.share_weight;
  double share = 1;
  for (const auto& [uid, entry] : entries_) {
    // Queries arrive in bursts, so they need about twice their mean load to be on time.
    if (&entry.user != &user)
      share -= std::min(2 * entry.user.query_load, entry.user.share_weight / total_weight);
  }
  return share;
}

}  // namespace coflow
