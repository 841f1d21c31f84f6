#include "core/port/user_shares.h"

#include <cmath>

namespace coflow {
namespace {

constexpr std::chrono::duration<double> kShareWindow = 200ms;
constexpr size_t kMaxUserCount = 1024;
constexpr double kForgottenCount = 0.01;

}  // namespace

void UserShares::RecordFlows(uint32_t uid, double flow_count) {
  if (users_.size() >= kMaxUserCount && !users_.contains(uid)) return;
  users_[uid].weighted_flow_count += flow_count / services_.options.membership->GetShareWeight(uid);
}

void UserShares::RecordRemoteShare(uint32_t uid, double share) {
  const auto found = users_.find(uid);
  if (found == users_.end()) return;
  ++found->second.report_count;
  found->second.reported_share += share;
}

void UserShares::Decay(Duration elapsed) {
  const double factor = std::exp(-(elapsed / kShareWindow));
  for (auto& [uid, user] : users_) {
    user = {user.weighted_flow_count * factor, user.report_count * factor,
            user.reported_share * factor};
  }
  absl::erase_if(users_, [&](const auto& entry) {
    const double share_weight = services_.options.membership->GetShareWeight(entry.first);
    return entry.second.weighted_flow_count * share_weight < kForgottenCount;
  });
}

std::optional<double> UserShares::ComputeLocalShare(uint32_t uid) const {
  const auto found = users_.find(uid);
  if (found == users_.end() || users_.size() < 2) return std::nullopt;
  double max_count = 0;
  for (const auto& entry : users_)
    max_count = std::max(max_count, entry.second.weighted_flow_count);
  return found->second.weighted_flow_count / max_count;
}

double UserShares::ComputeShare(uint32_t uid) const {
  const auto found = users_.find(uid);
  if (found != users_.end() && found->second.report_count >= 1) {
    return found->second.reported_share / found->second.report_count;
  }
  return ComputeLocalShare(uid).value_or(1);
}

}  // namespace coflow
