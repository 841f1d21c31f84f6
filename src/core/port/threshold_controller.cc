#include "core/port/threshold_controller.h"

#include <cmath>

namespace coflow {
namespace {

constexpr double kIntegralGainPerSecond = 1.5;
constexpr double kProportionalGain = 0.4;
// Bounds the windup while a long queue drains.
constexpr double kMaxIntegralError = 3;
// The gains are low, because the pressure is noisy. Once a resource has been nearly idle for a
// while, the overload is over: the threshold rises as if the pressure had this error, and then
// ends.
constexpr double kIdleError = 3;
constexpr double kIdlePressure = 0.15;
constexpr Duration kMinIdleTime = 100ms;
constexpr Duration kMaxIdleTime = 500ms;
// A threshold that admits everything is kept up to this value, so that it can fall again at once.
constexpr double kMaxThreshold = 1;
// The threshold of a user below its usual rate rises as it would at this pressure.
constexpr double kBelowUsualPressure = 0.5;
constexpr double kRecentShareSeconds = 0.2;
constexpr double kPeakShareSeconds = 30;
// A user gets no threshold with less than this part of the largest share that anyone has had...
constexpr double kMinShedPartOfPeak = 0.5;
// ...and its threshold rises with less than this part of the largest among the shed users.
constexpr double kMinShedPart = 0.7;
// If the pressure outlasts a cut of a user's share to this part, it has another cause.
constexpr double kMinAdmittedPart = 0.03;

}  // namespace

void FlowShare::Decay(double seconds) {
  peak = std::max(peak * std::exp(-seconds / kPeakShareSeconds), recent);
  recent *= std::exp(-seconds / kRecentShareSeconds);
}

void ThresholdController::User::MoveThreshold(Duration elapsed) {
  const double seconds = std::chrono::duration<double>(std::min(elapsed, kMinIdleTime)).count();
  idle_time = pressure < kIdlePressure ? idle_time + elapsed : Duration();
  mean_pressure += (pressure - mean_pressure) * seconds / (seconds + kRecentShareSeconds);
  // A queue that is already draining needs no lower threshold.
  const bool may_fall = pressure >= mean_pressure && share.recent > kMinAdmittedPart * share.peak;
  const double error = idle_time > kMinIdleTime
                           ? -kIdleError
                           : std::min(pressure - 1, may_fall ? kMaxIntegralError : 0);
  *threshold -= kIntegralGainPerSecond * error * seconds;
  if (pressure > 1) threshold = std::min(*threshold, 0.0);
  // An idle node does not poll, so a long step is idle time too.
  if (*threshold > kMaxThreshold || std::max(idle_time, elapsed) > kMaxIdleTime) threshold.reset();
}

void ThresholdController::NoteQuery(const CoflowSpec& spec, double flow_count,
                                    const Membership& membership, bool is_shed) {
  User& user = users_[spec.owner_uid];
  const double share = flow_count / membership.GetShareWeight(spec.owner_uid);
  user.offered_share.recent += share;
  if (!is_shed) user.share.recent += share;
  if (!user.threshold) user.min_weight = std::min(user.min_weight, spec.weight);
}

void ThresholdController::Update(Duration elapsed, double pressure, bool is_overloaded,
                                 const UsualRates* rates) {
  const double seconds = std::chrono::duration<double>(elapsed).count();
  other_share_.Decay(seconds);
  double max_peak = other_share_.recent;
  double max_shed_share = 0;
  for (auto& [uid, user] : users_) {
    user.share.Decay(seconds);
    user.offered_share.Decay(seconds);
    max_peak = std::max(max_peak, user.offered_share.peak);
    if (user.threshold) max_shed_share = std::max(max_shed_share, user.share.recent);
  }
  for (auto& [uid, user] : users_) {
    user.pressure = user.share.recent >= kMinShedPart * max_shed_share ? pressure : 0;
    if (rates != nullptr && !rates->IsAboveUsual(uid))
      user.pressure = std::min(user.pressure, kBelowUsualPressure);
    if (user.offered_share.peak < kMinShedPartOfPeak * max_peak / 2) user.threshold.reset();
    if (!user.threshold && is_overloaded && (rates == nullptr || rates->HasGrown(uid)) &&
        user.pressure > 1 && user.offered_share.peak >= kMinShedPartOfPeak * max_peak) {
      user.threshold = 0;
    }
    if (user.threshold) user.MoveThreshold(elapsed);
  }
}

bool ThresholdController::HasThresholds() const {
  return std::any_of(users_.begin(), users_.end(),
                     [](const auto& entry) { return entry.second.threshold.has_value(); });
}

void ThresholdController::VisitThresholds(
    absl::FunctionRef<void(uint32_t uid, double threshold)> visit) const {
  for (const auto& [uid, user] : users_) {
    if (!user.threshold) continue;
    visit(uid,
          *user.threshold - kProportionalGain * (user.pressure - 1) - std::log(user.min_weight));
  }
}

}  // namespace coflow
