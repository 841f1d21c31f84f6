#include "core/port/overload_controller.h"

#include <limits>

namespace coflow {
namespace {

// The controller's unit of time is the queries' mean timeout, but at least this.
constexpr Duration kMinTimeUnit = 50ms;
// The following times are in that unit.
constexpr double kUpdateInterval = 0.125;
constexpr double kDelayWindow = 0.09;
constexpr double kExpiryWindow = 0.45;
constexpr double kBaselineRiseWindow = 30;
constexpr double kBaselineFallWindow = 0.25;
// The baseline rises this fast while some queries are on time although the threshold is
// kIneffectiveDepth below what the past throughput supports. Shedding cannot shorten such a delay.
constexpr double kIneffectiveWindow = 1.4;
constexpr double kIneffectiveDepth = 0.8;
constexpr double kMaxIntegrationTime = 1.5;
// Without a sample, a threshold rises at this rate and then ends, so no message has to end it.
constexpr double kRiseWithoutSamples = 0.1;
constexpr double kLifetime = 3;
constexpr Duration kMinLifetime = 600ms;

// The largest weights of one update in the moving averages. With the first, neither one or two
// expiries nor the burst of them after a pause start the shedding.
constexpr double kMaxExpiryWeight = 0.2;
constexpr double kMaxDelayWeight = 0.5;
constexpr double kStartExpiredShare = 0.4;
constexpr double kMinTotalExpiry = 0.7;
// A surge would queue the work of many timeouts before its first query expires. So shedding also
// starts when SampleContext::supported_share is below the first value, and the queueing exceeds its
// target by the second.
constexpr double kSurgeShare = 0.3;
constexpr double kSurgeMargin = 0.1;
constexpr double kActiveExpiredShare = 0.05;
constexpr double kMaxBaseline = 0.9;
// The first sample may already have waited in a queue.
constexpr double kMaxInitialBaseline = 0.2;

// The queueing that the user with the largest share is held to, and one with no share.
constexpr double kTargetQueueing = 0.2;
constexpr double kLightUserTargetQueueing = 0.6;
// The backlog penalty starts this far above the target, and grows with this gain.
constexpr double kBacklogMargin = 0.03;
constexpr double kBacklogGain = 10;
constexpr double kProportionalGain = 1.0;
constexpr double kIntegralGain = 0.14;
// Replaces kIntegralGain while a rising threshold is kRecoveryDepth below the supported one or the
// queueing is below kIdleTargetShare of its target, and while nearly all queries expire and the
// supported one is unknown.
constexpr double kRecoveryGain = 0.6;
constexpr double kIdleTargetShare = 0.3;
constexpr double kRecoveryDepth = 0.4;
// The error is the logarithm of the target over the queueing, up to this value.
constexpr double kMaxError = 1.6;
// A threshold stays at most this far below the queries' ranks, which admits 1% of them.
constexpr double kMaxDepth = 4.6;
// Stands for an unknown SampleContext::supported_share in the two tests of depth above.
constexpr double kMinSupportedShare = 0.05;
// A threshold that sheds nothing is kept up to this far above the ranks, so it can fall at once.
constexpr double kMaxHeadroom = 1;

constexpr double kShareScale = UINT8_MAX;

double ComputeTarget(double user_share) {
  return std::lerp(kLightUserTargetQueueing, kTargetQueueing, user_share);
}

// How far below a rank bound the threshold that admits `share` is.
double ComputeDepth(double share) { return std::clamp(-std::log(share), 0.0, kMaxDepth); }

}  // namespace

OverloadController OverloadController::CopyBaseline(const OverloadController& other, Time now) {
  OverloadController controller;
  controller.timeout_ = other.timeout_;
  controller.delay_ = controller.baseline_ = other.baseline_;
  controller.update_time_ = now - other.timeout_;
  return controller;
}

bool OverloadController::IsStale(Time now) const {
  return now > update_time_ + std::max(kMinLifetime, Scale(timeout_, kLifetime));
}

bool OverloadController::IsActive(Time now) const {
  return !IsStale(now) && (threshold_ || expired_share_ > kActiveExpiredShare);
}

double OverloadController::GetThreshold(Time now) const {
  if (!IsShedding(now)) return std::numeric_limits<double>::infinity();
  return *threshold_ + kRiseWithoutSamples * (1.0 * (now - update_time_) / timeout_);
}

double OverloadController::ComputeBacklogPenalty(double backlog, double user_share) const {
  const double excess = ComputeQueueing(backlog) - ComputeTarget(user_share) - kBacklogMargin;
  return kBacklogGain * std::max(excess, 0.0);
}

void OverloadController::AddSample(Time now, const DelaySample& sample,
                                   const SampleContext& context) {
  if (timeout_ == Duration::zero()) {
    timeout_ = std::max(sample.timeout, kMinTimeUnit);
    update_time_ = now - timeout_;
    delay_ = baseline_ = sample.has_expired ? 0 : std::min(sample.delay, kMaxInitialBaseline);
  }
  if (IsStale(now)) {
    threshold_.reset();
    expired_share_ = 0;
    interval_ = {};
  }
  ++interval_.sample_count;
  if (!sample.has_expired) interval_.delay += sample.delay;
  interval_.expired_count += sample.has_expired;
  interval_.timeout += std::max(sample.timeout, kMinTimeUnit);
  interval_.rank_bound += sample.rank_bound;
  if (now >= update_time_ + Scale(timeout_, kUpdateInterval)) {
    Update(now, std::exchange(interval_, {}), context);
  }
}

void OverloadController::Update(Time now, const Interval& interval, const SampleContext& context) {
  const double elapsed = 1.0 * (now - std::exchange(update_time_, now)) / timeout_;
  const auto move_average = [&](double& average, double value, double window, double max_weight) {
    average += (value - average) * std::min(elapsed / (elapsed + window), max_weight);
  };
  const double count = interval.sample_count;
  const double previous_queueing = ComputeQueueing(delay_);
  timeout_ += Scale(interval.timeout / count - timeout_, kMaxExpiryWeight);
  move_average(expired_share_, interval.expired_count / count, kExpiryWindow, kMaxExpiryWeight);
  // A queue also delays the queries that are on time, but a lost datagram or a slow handler does
  // not. So expiries count as delay only when hardly any query is on time.
  const double on_time_count = count - interval.expired_count;
  const double expiry_weight =
      std::max(expired_share_ - kMinTotalExpiry, 0.0) / (1 - kMinTotalExpiry);
  move_average(
      delay_,
      on_time_count > 0 ? interval.delay / on_time_count : std::lerp(delay_, 1.0, expiry_weight),
      kDelayWindow, kMaxDelayWeight);

  const double rank_bound = interval.rank_bound / count;
  const double supported_depth = ComputeDepth(context.supported_share.value_or(kMinSupportedShare));
  const bool is_ineffective =
      threshold_ && *threshold_ < rank_bound - supported_depth - kIneffectiveDepth;
  const double rise_window = is_ineffective ? kIneffectiveWindow : kBaselineRiseWindow;
  if (on_time_count > 0) {
    const double delay =
        std::min({delay_, kMaxBaseline, std::max(interval.delay / on_time_count, baseline_)});
    move_average(baseline_, delay, delay < baseline_ ? kBaselineFallWindow : rise_window,
                 kMaxExpiryWeight);
  }
  MoveThreshold(std::min(elapsed, kMaxIntegrationTime), ComputeQueueing(delay_) - previous_queueing,
                rank_bound, context);
}

void OverloadController::MoveThreshold(double elapsed, double queueing_increase, double rank_bound,
                                       const SampleContext& context) {
  const double queueing = ComputeQueueing(delay_);
  const double target = ComputeTarget(context.user_share);
  const double error = std::log(target / std::max(queueing, target * std::exp(-kMaxError)));
  const bool is_surge =
      context.supported_share.value_or(1) < kSurgeShare && queueing > target + kSurgeMargin;
  const bool is_overloaded = expired_share_ > kStartExpiredShare && error < 0;
  // The threshold that would admit as many queries as have recently been on time.
  const double supported_threshold = rank_bound -
                                     ComputeDepth(context.supported_share.value_or(1)) -
                                     kProportionalGain * (queueing - target);
  if (!threshold_) {
    if (is_overloaded || is_surge) threshold_ = supported_threshold;
    return;
  }
  const double supported_depth = ComputeDepth(context.supported_share.value_or(kMinSupportedShare));
  // A lead that knows its supported share also has the backlog penalty against an overshoot.
  const bool is_recovering =
      (error > 0 && *threshold_ < rank_bound - supported_depth - kRecoveryDepth) ||
      (context.supported_share && queueing < kIdleTargetShare * target);
  const bool is_collapsed =
      error < 0 && !context.supported_share && expired_share_ > kMinTotalExpiry;
  const double start = error < 0 ? std::min(*threshold_, context.max_rank_bound) : *threshold_;
  double threshold =
      start + (is_recovering || is_collapsed ? kRecoveryGain : kIntegralGain) * error * elapsed -
      kProportionalGain * queueing_increase;
  if (is_overloaded) threshold = std::min(threshold, supported_threshold);
  threshold_ = std::max(threshold, std::min(start, rank_bound - kMaxDepth));
  if (*threshold_ > context.max_rank_bound + kMaxHeadroom) threshold_.reset();
}

ControllerState OverloadController::GetState() const {
  const auto encode_share = [](double share) {
    return static_cast<uint8_t>(std::lround(share * kShareScale));
  };
  ControllerState state{.timeout_ms = static_cast<uint16_t>(timeout_ / 1ms),
                        .delay = encode_share(delay_),
                        .baseline = static_cast<uint16_t>(baseline_ * UINT16_MAX),
                        .expired_share = encode_share(expired_share_)};
  if (threshold_) state.threshold = static_cast<int32_t>(std::lround(*threshold_ * kRankScale));
  return state;
}

void OverloadController::SetState(const ControllerState& state, Time update_time) {
  update_time_ = update_time;
  threshold_.reset();
  if (state.threshold) threshold_ = *state.threshold / kRankScale;
  timeout_ = std::max<Duration>(state.timeout_ms * 1ms, kMinTimeUnit);
  delay_ = state.delay / kShareScale;
  baseline_ = std::min(1.0 * state.baseline / UINT16_MAX, kMaxBaseline);
  expired_share_ = state.expired_share / kShareScale;
}

}  // namespace coflow
