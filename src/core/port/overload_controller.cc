#include "core/port/overload_controller.h"

#include "core/port/overload_tuning.h"

namespace coflow {
namespace {

constexpr double kShareScale = UINT8_MAX;
constexpr double kCountScale = 16;

// A loop whose feedback is `lag` time units old needs a lower gain.
double ReduceGain(double gain, double lag) {
  return gain / (1 + std::min(lag, kOverloadTuning.max_lag) / kOverloadTuning.half_gain_lag);
}

// By how much the threshold of a lead with `count` running queries is below that of one with
// `reference_count`. One or two running queries say nothing about a queue, and count for little.
double ComputeCountPenalty(double count, double reference_count) {
  const double prior_count = kOverloadTuning.prior_running_count;
  return kOverloadTuning.running_count_gain *
         std::log(std::hypot(count, prior_count) / std::hypot(reference_count, prior_count));
}

// 0 for a controller that sets a rate, and near 1 for one that sets a concurrency limit.
double ComputeCountShare(double count) {
  return count / (count + kOverloadTuning.prior_running_count);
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

void MaxRank::Add(Time now, double rank_bound) {
  const Duration elapsed = now - std::exchange(time, now);
  value = std::max(rank_bound, value - std::abs(1.0 * elapsed / kOverloadTuning.rank_decay_time));
}

double LeadLoad::ComputeGrowth() const {
  return (running_count + kOverloadTuning.prior_running_count) /
         (sampled_running_count + kOverloadTuning.prior_running_count);
}

OverloadController OverloadController::CopyBaseline(const OverloadController& other, Time now) {
  OverloadController controller(HostRole::kParticipant);
  controller.timeout_ = other.timeout_;
  controller.standing_delay_ = controller.baseline_ = other.baseline_;
  controller.update_time_ = now - other.GetTimeUnit();
  return controller;
}

OverloadController OverloadController::CopyEvidence() const {
  OverloadController controller = *this;
  controller.threshold_.reset();
  controller.expired_share_ = 0;
  return controller;
}

Duration OverloadController::GetTimeUnit() const {
  return std::max(timeout_, kOverloadTuning.min_time_unit);
}

double OverloadController::ComputeQueueing(Duration delay) const {
  return ComputeQueueingShare(delay, baseline_, timeout_);
}

Time OverloadController::GetExpiry(Duration timeout) const {
  return update_time_ + std::max(kOverloadTuning.min_lifetime,
                                 Scale(std::min(timeout_, timeout), kOverloadTuning.lifetime));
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

bool OverloadController::HasLongQueue() const {
  return ComputeQueueing(standing_delay_) >= kOverloadTuning.start_queueing;
}

bool OverloadController::IsTransportQueue() const {
  return transport_share_ > kOverloadTuning.min_transport_share;
}

// A concurrency limit keeps the whole target, because a busy lead is faster with larger batches.
double OverloadController::ComputeTarget(const LeadLoad& load) const {
  const OverloadTuning& tuning = kOverloadTuning;
  const double target =
      std::lerp(tuning.light_user_target_queueing, tuning.target_queueing, load.user_share);
  if (!threshold_ || !IsOfLead() || !IsTransportQueue()) return target;
  const double factor =
      std::lerp(tuning.transport_target_factor, 1.0, ComputeCountShare(running_count_));
  return std::clamp(ComputeQueueing(baseline_ + tuning.min_transport_target), factor * target,
                    target);
}

double OverloadController::ComputeThreshold(Time now, Duration timeout,
                                            const LeadLoad& load) const {
  // Queries with a short timeout expire without any queue, and show no more than that timeout. So
  // the threshold binds only the queries for which the longest delay so far would be a queue.
  if (!threshold_ || now > GetExpiry(timeout) ||
      ComputeQueueingShare(peak_delay_, load.baseline, timeout) <=
          kOverloadTuning.target_queueing) {
    return kNoThreshold;
  }
  const double gain =
      ReduceGain(kOverloadTuning.proportional_gain, 1.0 * (now - update_time_) / GetTimeUnit());
  const double queueing = ComputeQueueing(standing_delay_);
  // The queries that this delay would make miss are shed first.
  const double further_queueing =
      IsOfLead()
          ? std::max(ComputeQueueingShare(standing_delay_, baseline_, timeout) - queueing, 0.0)
          : 0;
  const double penalty = gain * (queueing - ComputeTarget(load)) +
                         kOverloadTuning.short_timeout_gain * further_queueing +
                         ComputeCountPenalty(load.running_count, running_count_);
  return *threshold_ - std::min(penalty, kOverloadTuning.max_depth);
}

void OverloadController::Update(Time now, const DelaySample& sample, const LeadLoad& load,
                                bool needs_expiry) {
  const OverloadTuning& tuning = kOverloadTuning;
  if (sample.has_expired && sample.delay <= baseline_) return;
  // The expiries of shorter timeouts say nothing against the first delay that is known.
  const bool is_first_delay =
      baseline_ == Duration::zero() && !sample.has_expired && sample.delay > peak_delay_;
  if (timeout_ == Duration::zero() || is_first_delay) Initialize(now, sample);
  const Time expiry = sample.has_expired ? GetExpiry() : GetExpiry(sample.timeout);
  if (is_first_delay || now > expiry) {
    threshold_.reset();
    baseline_ = std::max(baseline_,
                         std::min(sample.handler_time, Scale(sample.timeout, tuning.max_baseline)));
    standing_delay_ = std::min(standing_delay_, baseline_);
    expired_share_ = 0;
  }
  const Duration interval = now - std::exchange(update_time_, now);
  const double elapsed = 1.0 * interval / GetTimeUnit();
  timeout_ += Scale(sample.timeout - timeout_, ComputeWeight(elapsed, tuning.lifetime));
  if (!sample.has_expired) UpdateBaseline(elapsed, sample);
  UpdateStandingDelay(interval, sample, load);
  peak_delay_ = threshold_ ? std::max(peak_delay_, standing_delay_) : standing_delay_;
  if (sample.transport_delay && IsQueued(sample.delay)) {
    const double share =
        std::clamp(1.0 * *sample.transport_delay / (sample.delay - baseline_), 0.0, 1.0);
    transport_share_ += (share - transport_share_) * tuning.max_sample_weight;
  }
  const bool is_overloaded = (sample.has_expired || !needs_expiry) && HasLongQueue();
  expired_share_ += ((is_overloaded ? 1 : 0) - expired_share_) * ComputeWeight(elapsed, 1);
  if (threshold_) {
    MoveThreshold(std::min(elapsed, 1.0), sample, load);
  } else if (ShouldStart(load)) {
    threshold_ = load.max_rank_bound;
    // By Little's law, this count would have had the target delay.
    const Duration target_delay = baseline_ + Scale(timeout_ - baseline_, ComputeTarget(load));
    running_count_ = load.sampled_running_count * target_delay / standing_delay_;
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

// The fastest of many running queries says little about the others, so a controller that limits
// their count follows the mean of about that many samples.
void OverloadController::UpdateStandingDelay(Duration interval, const DelaySample& sample,
                                             const LeadLoad& load) {
  const OverloadTuning& tuning = kOverloadTuning;
  const double count = threshold_ ? running_count_ : 0;
  const Duration excess = sample.delay - standing_delay_;
  const Duration max_rise = std::min(interval, Scale(timeout_, tuning.max_delay_step));
  if (excess <= Duration::zero()) {
    if (!sample.has_expired) standing_delay_ += Scale(excess, 1 / (count + 1));
  } else if (threshold_) {
    const double count_share = ComputeCountShare(count);
    standing_delay_ += Scale(std::min(excess, max_rise), 1 - count_share) +
                       Scale(excess, count_share / (count + tuning.prior_running_count));
  } else {
    // One stall delays all running queries, so each of them is only a part of a sample.
    const double stalled_count = std::clamp(load.running_count, 1.0, tuning.prior_running_count);
    standing_delay_ += std::min(Scale(excess, 1 / stalled_count), max_rise);
  }
}

// While the controller keeps a queue, the baseline must not absorb it. But no queue is left for a
// query that has passed the lowest threshold, so its delay is one that shedding cannot shorten.
void OverloadController::UpdateBaseline(double elapsed, const DelaySample& sample) {
  const OverloadTuning& tuning = kOverloadTuning;
  if (baseline_ == Duration::zero())
    baseline_ = std::min(sample.delay, Scale(timeout_, tuning.max_late_baseline));
  // A concurrency limit follows the mean delay. With a baseline from its fastest samples alone, the
  // transport's jitter would be a queue, and the limit would never end.
  const double smoothing = threshold_ && IsOfLead() && IsTransportQueue()
                               ? tuning.baseline_smoothing * ComputeCountShare(running_count_)
                               : 0;
  const Duration delay = sample.delay + Scale(standing_delay_ - sample.delay, smoothing);
  const bool is_unqueued =
      delay < baseline_ || sample.threshold < sample.rank_bound - tuning.max_depth;
  const double window = is_unqueued  ? tuning.baseline_fall_window
                        : threshold_ ? tuning.shedding_baseline_rise_window
                                     : tuning.baseline_rise_window;
  baseline_ += Scale(std::min(delay, Scale(sample.timeout, tuning.max_baseline)) - baseline_,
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
  // The reference count follows the leads' own, which changes no lead's threshold.
  const double count = std::lerp(running_count_, load.running_count, ComputeWeight(elapsed, 1));
  const double threshold = *threshold_ - ComputeCountPenalty(count, running_count_);
  running_count_ = count;
  // The more queries run, the more of a change of the threshold goes into their count.
  const double count_share = ComputeCountShare(count);
  double gain = ReduceGain(tuning.integral_gain * (1 + count_share),
                           (1 - count_share) * load.feedback_delay / GetTimeUnit());
  // A wait that a plan chose never lowers the threshold. But it shows that the bottleneck is busy,
  // so a higher count would gain little, and the first sign of too high a count is many misses.
  if (error > 0) {
    const double time_share = ComputeQueueing(sample.total_time) / (2 * ComputeTarget(load));
    gain *= 1 - count_share * std::min(time_share * time_share, 1.0);
  }
  threshold_ = std::max(threshold + gain * error * elapsed,
                        std::min(threshold, sample.rank_bound - tuning.max_depth));
  const double headroom =
      IsOfLead() && IsTransportQueue() ? tuning.max_transport_headroom : tuning.max_headroom;
  if (*threshold_ > load.max_rank_bound + headroom + tuning.running_count_gain * count_share / 2) {
    threshold_.reset();
  }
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
          static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(peak_delay_).count()),
      .running_count = static_cast<uint32_t>(std::lround(running_count_ * kCountScale)),
      .transport_share = static_cast<uint8_t>(encode_share(transport_share_, kShareScale))};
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
  running_count_ = state.running_count / kCountScale;
  transport_share_ = state.transport_share / kShareScale;
}

}  // namespace coflow
