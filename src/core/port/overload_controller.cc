#include "core/port/overload_controller.h"

#include <limits>

#include "core/port/overload_tuning.h"

namespace coflow {
namespace {

constexpr double kShareScale = UINT8_MAX;

double ComputeTarget(const LeadLoad& load) {
  return std::lerp(kOverloadTuning.light_user_target_queueing, kOverloadTuning.target_queueing,
                   load.user_share);
}

double ComputeGain(double min_gain, double max_gain, double lag, const LeadLoad& load) {
  const double lag_factor =
      1 + std::min(lag, kOverloadTuning.max_lag) / kOverloadTuning.half_gain_lag;
  const double count = std::max({load.running_count, load.sampled_running_count, 1.0}) - 1;
  return std::lerp(min_gain / lag_factor, max_gain,
                   count / (count + kOverloadTuning.prior_running_count));
}

double ComputeWeight(double elapsed, double window) {
  return std::min(elapsed / (elapsed + window), kOverloadTuning.max_sample_weight);
}

}  // namespace

double LeadLoad::ComputeGrowth() const {
  return (running_count + kOverloadTuning.prior_running_count) /
         (sampled_running_count + kOverloadTuning.prior_running_count);
}

OverloadController OverloadController::CopyBaseline(const OverloadController& other, Time now) {
  OverloadController controller;
  controller.timeout_ = other.timeout_;
  controller.standing_delay_ = controller.baseline_ = other.baseline_;
  controller.update_time_ = now - other.timeout_;
  return controller;
}

bool OverloadController::IsStale(Time now) const {
  return now > update_time_ + std::max(kOverloadTuning.min_lifetime,
                                       Scale(timeout_, kOverloadTuning.lifetime));
}

bool OverloadController::IsActive(Time now) const {
  return !IsStale(now) &&
         (threshold_ || ComputeQueueing(standing_delay_) > kOverloadTuning.min_active_queueing);
}

bool OverloadController::IsQueued(Duration delay) const {
  return ComputeQueueing(ConvertToShare(delay)) > kOverloadTuning.target_queueing / 2;
}

bool OverloadController::HasQueue() const {
  return ComputeQueueing(standing_delay_) > kOverloadTuning.target_queueing;
}

double OverloadController::ComputeThreshold(Time now, const LeadLoad& load) const {
  if (!IsShedding(now)) return std::numeric_limits<double>::infinity();
  // At a saturated bottleneck the whole delay grows with the running count, even from no queue.
  const double queueing =
      std::max(PredictQueueing(load), ComputeQueueing(standing_delay_ * load.ComputeGrowth()));
  const double gain =
      ComputeGain(kOverloadTuning.min_proportional_gain, kOverloadTuning.max_proportional_gain,
                  1.0 * (now - update_time_) / timeout_, load);
  return *threshold_ - std::min(gain * (queueing - ComputeTarget(load)), kOverloadTuning.max_depth);
}

void OverloadController::AddSample(Time now, const DelaySample& sample, const LeadLoad& load) {
  const OverloadTuning& tuning = kOverloadTuning;
  const bool has_expired = sample.delay == kExpiredDelay;
  const Duration timeout = std::max(sample.timeout, tuning.min_time_unit);
  const bool is_first = timeout_ == Duration::zero();
  if (is_first) {
    timeout_ = timeout;
    update_time_ = now - timeout_;
    standing_delay_ = baseline_ =
        has_expired ? 0
                    : std::min(tuning.initial_baseline_factor * ConvertToShare(sample.delay),
                               tuning.max_initial_baseline);
  }
  if (is_first || IsStale(now)) {
    threshold_.reset();
    baseline_ = std::clamp(ConvertToShare(sample.handler_time),
                           std::min(baseline_, tuning.max_baseline), tuning.max_baseline);
  }
  const double elapsed = 1.0 * (now - std::exchange(update_time_, now)) / timeout_;
  timeout_ += Scale(timeout - timeout_, ComputeWeight(elapsed, tuning.lifetime));
  const double delay = ConvertToShare(sample.delay);
  const double min_threshold = sample.rank_bound - tuning.max_depth;
  if (!has_expired) {
    // No queue is left at the lowest threshold.
    const bool may_be_queued =
        threshold_ && *threshold_ > min_threshold && standing_delay_ > baseline_;
    const double rise_window =
        may_be_queued ? tuning.shedding_baseline_rise_window : tuning.baseline_rise_window;
    baseline_ +=
        (std::min(delay, tuning.max_baseline) - baseline_) *
        ComputeWeight(elapsed, delay < baseline_ ? tuning.baseline_fall_window : rise_window);
  }
  standing_delay_ = std::min(
      delay, standing_delay_ + std::min(elapsed * tuning.max_delay_slope, tuning.max_delay_step));
  const bool is_overloaded =
      has_expired && ComputeQueueing(standing_delay_) > tuning.start_queueing;
  expired_share_ +=
      ((is_overloaded ? 1 : 0) - expired_share_) * ComputeWeight(elapsed, tuning.expiry_window);
  if (threshold_) {
    MoveThreshold(std::min(elapsed, tuning.max_integration_time), min_threshold, load);
  } else if (ShouldStart(load)) {
    threshold_ = load.max_rank_bound;
  }
}

// A surge would queue the work of many timeouts before its first query expires.
bool OverloadController::ShouldStart(const LeadLoad& load) const {
  const bool is_surge = load.running_count >= kOverloadTuning.busy_running_count &&
                        PredictQueueing(load) > kOverloadTuning.surge_queueing;
  return ComputeQueueing(standing_delay_) > ComputeTarget(load) &&
         (is_surge || expired_share_ > kOverloadTuning.start_expired_share);
}

void OverloadController::MoveThreshold(double elapsed, double min_threshold, const LeadLoad& load) {
  const OverloadTuning& tuning = kOverloadTuning;
  const double error = std::clamp(std::log(ComputeTarget(load) / (PredictQueueing(load) + 1e-6)),
                                  -tuning.max_error, tuning.max_error);
  const double gain = ComputeGain(tuning.min_integral_gain, tuning.max_integral_gain,
                                  1.0 * load.feedback_delay / timeout_, load);
  threshold_ = std::max(*threshold_ + gain * error * elapsed, std::min(*threshold_, min_threshold));
  if (*threshold_ > load.max_rank_bound + tuning.max_headroom) threshold_.reset();
}

ControllerState OverloadController::GetState() const {
  const auto encode_share = [](double share) {
    return static_cast<uint8_t>(std::lround(share * kShareScale));
  };
  ControllerState state{.timeout_ms = static_cast<uint16_t>(timeout_ / 1ms),
                        .delay = encode_share(standing_delay_),
                        .baseline = static_cast<uint16_t>(baseline_ * UINT16_MAX),
                        .expired_share = encode_share(expired_share_)};
  if (threshold_) state.threshold = static_cast<int32_t>(std::lround(*threshold_ * kRankScale));
  return state;
}

void OverloadController::SetState(const ControllerState& state, Time update_time) {
  update_time_ = update_time;
  threshold_.reset();
  if (state.threshold) threshold_ = *state.threshold / kRankScale;
  timeout_ = std::max<Duration>(state.timeout_ms * 1ms, kOverloadTuning.min_time_unit);
  standing_delay_ = state.delay / kShareScale;
  baseline_ = std::min(1.0 * state.baseline / UINT16_MAX, kOverloadTuning.max_baseline);
  expired_share_ = state.expired_share / kShareScale;
}

}  // namespace coflow
