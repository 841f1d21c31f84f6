#include "core/port/threshold_controller.h"

#include <cmath>

namespace coflow {
namespace {

constexpr double kIntegralGainPerSecond = 1.5;
constexpr double kProportionalGain = 0.4;
// The gains are low, because the pressure is noisy. Once a resource has been nearly idle for a
// while, the overload is over, and the threshold rises as if the pressure had this error.
constexpr double kIdleError = 3;
constexpr double kIdlePressure = 0.15;
constexpr Duration kMinIdleTime = 100ms;
// Bounds the windup while a long queue drains.
constexpr double kMaxIntegralError = 3;
// A threshold that admits everything is kept up to this value, so that it can fall again at once.
constexpr double kMaxLogShare = 1;
constexpr double kMinLogShare = -20;
constexpr double kShareSeconds = 0.2;
// A user with less than this part of the largest share is not shed.
constexpr double kMinShedShare = 0.7;
constexpr double kForgottenShare = 1e-4;

}  // namespace

void ThresholdController::NoteQuery(const CoflowSpec& spec, const Membership& membership) {
  User& user = users_[spec.owner_uid];
  user.share += 1 / membership.GetShareWeight(spec.owner_uid);
  if (!user.log_share) user.min_weight = std::min(user.min_weight, spec.weight);
}

void ThresholdController::Update(Duration elapsed, double pressure, bool is_overloaded) {
  const double seconds = std::chrono::duration<double>(elapsed).count();
  double max_share = 0;
  for (const auto& [uid, user] : users_) max_share = std::max(max_share, user.share);
  for (auto& [uid, user] : users_) {
    user.pressure = user.share >= kMinShedShare * max_share ? pressure : 0;
    user.share *= std::exp(-seconds / kShareSeconds);
    if (!user.log_share && !(is_overloaded && user.pressure > 1)) continue;
    user.idle_time = user.pressure < kIdlePressure ? user.idle_time + elapsed : Duration();
    user.mean_pressure +=
        (user.pressure - user.mean_pressure) * seconds / (seconds + kShareSeconds);
    // A queue that is already draining needs no lower threshold.
    const double max_error = user.pressure < user.mean_pressure ? 0 : kMaxIntegralError;
    const double error =
        user.idle_time > kMinIdleTime ? -kIdleError : std::min(user.pressure - 1, max_error);
    user.log_share = std::max(user.log_share.value_or(0) - kIntegralGainPerSecond * error * seconds,
                              kMinLogShare);
    if (user.pressure > 1) user.log_share = std::min(*user.log_share, 0.0);
    if (*user.log_share > kMaxLogShare) user.log_share.reset();
  }
  absl::erase_if(users_, [](const auto& entry) {
    return !entry.second.log_share && entry.second.share < kForgottenShare;
  });
}

bool ThresholdController::HasThresholds() const {
  return std::any_of(users_.begin(), users_.end(),
                     [](const auto& entry) { return entry.second.log_share.has_value(); });
}

void ThresholdController::VisitThresholds(
    absl::FunctionRef<void(uint32_t uid, double threshold)> visit) const {
  for (const auto& [uid, user] : users_) {
    if (!user.log_share) continue;
    visit(uid,
          *user.log_share - kProportionalGain * (user.pressure - 1) - std::log(user.min_weight));
  }
}

}  // namespace coflow
