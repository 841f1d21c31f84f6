#include "core/port/overload_controller.h"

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

double ComputeQueueingShare(Duration delay, Duration baseline, Duration timeout) {
  const Duration spare_time =
      std::max({timeout - baseline, Scale(timeout, 1 - kOverloadTuning.max_baseline), Duration(1)});
  return std::max(1.0 * (delay - baseline) / spare_time, 0.0);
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
  controller.update_time_ = now - other.GetTimeUnit();
  return controller;
}

Duration OverloadController::GetTimeUnit() const {
  return std::max(timeout_, kOverloadTuning.min_time_unit);
}

double OverloadController::ComputeQueueing(Duration delay) const {
  return ComputeQueueingShare(delay, baseline_, timeout_);
}

bool OverloadController::IsStale(Time now) const {
  return now > update_time_ + std::max(kOverloadTuning.min_lifetime,
                                       Scale(timeout_, kOverloadTuning.lifetime));
}

bool OverloadController::IsActive(Time now) const {
  return !IsStale(now) && (threshold_ || IsQueued(standing_delay_));
}

bool OverloadController::IsQueued(Duration delay) const {
  return ComputeQueueing(delay) > kOverloadTuning.target_queueing / 2;
}

bool OverloadController::HasQueue() const {
  return ComputeQueueing(standing_delay_) > kOverloadTuning.target_queueing;
}

double OverloadController::ComputeThreshold(Time now, Duration timeout,
                                            const LeadLoad& load) const {
  // Queries with a short timeout expire without any queue, and show no more than that timeout. So
  // the threshold binds only the queries for which the longest delay so far would be a queue.
  if (!IsShedding(now) || ComputeQueueingShare(peak_delay_, load.baseline, timeout) <=
                              kOverloadTuning.target_queueing) {
    return kNoThreshold;
  }
  // At a saturated bottleneck the whole delay grows with the running count, even from no queue.
  const double queueing = ComputeQueueing(Scale(standing_delay_, load.ComputeGrowth()));
  const double gain =
      ComputeGain(kOverloadTuning.min_proportional_gain, kOverloadTuning.max_proportional_gain,
                  1.0 * (now - update_time_) / GetTimeUnit(), load);
  return *threshold_ - std::min(gain * (queueing - ComputeTarget(load)), kOverloadTuning.max_depth);
}

void OverloadController::AddSample(Time now, const DelaySample& sample, const LeadLoad& load) {
  const OverloadTuning& tuning = kOverloadTuning;
  if (sample.has_expired && sample.delay <= baseline_) return;
  // The expiries of shorter timeouts say nothing against the first delay that is known.
  const bool is_first_delay =
      baseline_ == Duration::zero() && !sample.has_expired && sample.delay > peak_delay_;
  if (timeout_ == Duration::zero() || is_first_delay) Initialize(now, sample);
  if (is_first_delay || IsStale(now)) {
    threshold_.reset();
    baseline_ = std::max(baseline_,
                         std::min(sample.handler_time, Scale(sample.timeout, tuning.max_baseline)));
  }
  const Duration interval = now - std::exchange(update_time_, now);
  const double elapsed = 1.0 * interval / GetTimeUnit();
  timeout_ += Scale(sample.timeout - timeout_, ComputeWeight(elapsed, tuning.lifetime));
  if (!sample.has_expired) UpdateBaseline(elapsed, sample);
  standing_delay_ =
      std::min(sample.has_expired ? std::max(sample.delay, standing_delay_) : sample.delay,
               standing_delay_ + std::min(interval, Scale(timeout_, tuning.max_delay_step)));
  peak_delay_ = threshold_ ? std::max(peak_delay_, standing_delay_) : standing_delay_;
  const bool is_overloaded =
      sample.has_expired && ComputeQueueing(standing_delay_) >= tuning.start_queueing;
  expired_share_ +=
      ((is_overloaded ? 1 : 0) - expired_share_) * ComputeWeight(elapsed, tuning.expiry_window);
  if (threshold_) {
    MoveThreshold(std::min(elapsed, 1.0), sample, load);
  } else if (ShouldStart(load)) {
    threshold_ = load.max_rank_bound;
  }
}

void OverloadController::Initialize(Time now, const DelaySample& sample) {
  timeout_ = sample.timeout;
  update_time_ = now - GetTimeUnit();
  if (sample.has_expired) return;
  standing_delay_ = baseline_ =
      std::min(Scale(sample.delay, kOverloadTuning.initial_baseline_factor),
               Scale(timeout_, kOverloadTuning.max_initial_baseline));
}

// While the controller keeps a queue, the baseline must not absorb it. But no queue is left for a
// query that has passed the lowest threshold, so its delay is one that shedding cannot shorten.
void OverloadController::UpdateBaseline(double elapsed, const DelaySample& sample) {
  const OverloadTuning& tuning = kOverloadTuning;
  const bool is_unqueued =
      sample.delay < baseline_ || sample.threshold < sample.rank_bound - tuning.max_depth;
  const double window = is_unqueued  ? tuning.baseline_fall_window
                        : threshold_ ? tuning.shedding_baseline_rise_window
                                     : tuning.baseline_rise_window;
  baseline_ += Scale(std::min(sample.delay, Scale(sample.timeout, tuning.max_baseline)) - baseline_,
                     ComputeWeight(elapsed, window));
}

// A surge would queue the work of many timeouts before its first query expires.
bool OverloadController::ShouldStart(const LeadLoad& load) const {
  const double queueing = ComputeQueueing(standing_delay_);
  const bool is_surge = load.running_count >= kOverloadTuning.busy_running_count &&
                        queueing * load.ComputeGrowth() > kOverloadTuning.surge_queueing;
  return queueing > ComputeTarget(load) &&
         (is_surge || expired_share_ > kOverloadTuning.start_expired_share);
}

void OverloadController::MoveThreshold(double elapsed, const DelaySample& sample,
                                       const LeadLoad& load) {
  const OverloadTuning& tuning = kOverloadTuning;
  const double queueing = ComputeQueueing(standing_delay_) * load.ComputeGrowth();
  const double error = std::clamp(std::log(ComputeTarget(load) / (queueing + 1e-6)),
                                  -tuning.max_error, tuning.max_error);
  const double gain = ComputeGain(tuning.integral_gain, tuning.integral_gain,
                                  1.0 * load.feedback_delay / GetTimeUnit(), load);
  const double change = gain * error * elapsed;
  threshold_ =
      std::max(*threshold_ + change, std::min(*threshold_, sample.rank_bound - tuning.max_depth));
  if (*threshold_ > load.max_rank_bound + tuning.max_headroom) threshold_.reset();
}

ControllerState OverloadController::GetState() const {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout_);
  const auto encode_share = [](double share, double scale) {
    return std::lround(std::min(share, 1.0) * scale);
  };
  ControllerState state{
      .timeout_ms = static_cast<uint16_t>(std::min<int64_t>(timeout.count(), UINT16_MAX)),
      .delay = static_cast<uint8_t>(encode_share(1.0 * standing_delay_ / timeout, kShareScale)),
      .baseline = static_cast<uint16_t>(encode_share(1.0 * baseline_ / timeout, UINT16_MAX)),
      .expired_share = static_cast<uint8_t>(encode_share(expired_share_, kShareScale)),
      .peak_delay_ms =
          static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(peak_delay_).count())};
  if (threshold_) state.threshold = static_cast<int32_t>(std::lround(*threshold_ * kRankScale));
  return state;
}

void OverloadController::SetState(const ControllerState& state, Time update_time) {
  update_time_ = update_time;
  threshold_.reset();
  if (state.threshold) threshold_ = *state.threshold / kRankScale;
  timeout_ = std::max<Duration>(state.timeout_ms * 1ms, 1ms);
  standing_delay_ = Scale(timeout_, state.delay / kShareScale);
  peak_delay_ = state.peak_delay_ms != 0 ? state.peak_delay_ms * 1ms : timeout_;
  baseline_ =
      Scale(timeout_, std::min(1.0 * state.baseline / UINT16_MAX, kOverloadTuning.max_baseline));
  expired_share_ = state.expired_share / kShareScale;
}

}  // namespace coflow
