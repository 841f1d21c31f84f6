#include "core/port/loss_limit.h"

#include <utility>

namespace coflow {

// The rate over a stretched interval is that of an idle port.
bool LossLimit::Interval::IsLossy() const {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  return delivered.time < 2 * tuning.loss_interval &&
         lost_count > tuning.ignored_loss_share * received_count + tuning.ignored_loss_count;
}

// Datagrams that were only overtaken count as missing until they arrive, so only a new maximum is
// a loss.
void LossLimit::EndInterval(Time now, int64_t missing_count) {
  current_.delivered.time = now - std::exchange(start_time_, now);
  current_.lost_count =
      static_cast<double>(std::max<int64_t>(missing_count - max_missing_count_, 0));
  max_missing_count_ = std::max(max_missing_count_, missing_count);
  previous_ = std::exchange(last_, std::exchange(current_, {}));
}

void LossLimit::Update(Time now, bool has_other_cause, double link_mbps) {
  if (trial_interval_count_ > 0) {
    if (--trial_interval_count_ == 0) EndTrial(now);
    return;
  }
  const bool is_lossy = !has_other_cause && last_.IsLossy() && now >= next_trial_time_;
  if (is_lossy && mbps_) return StartTrial(std::max(last_.delivered.GetMbps(), *mbps_ / 2));
  if (is_lossy && previous_.IsLossy())
    return StartTrial((previous_.delivered + last_.delivered).GetMbps());
  if (!mbps_) return;
  *mbps_ *= 1 + increase_;
  increase_ =
      std::min(increase_ * kPortTuning.fabric.increase_growth, kPortTuning.fabric.max_gain - 1);
  if (*mbps_ >= link_mbps) mbps_.reset();
}

// Earlier losses come to light in the first interval, so the second one decides.
void LossLimit::StartTrial(double mbps) {
  mbps_ = std::min(mbps, mbps_.value_or(mbps)) * (1 - kPortTuning.fabric.pacing_step);
  increase_ = kPortTuning.fabric.pacing_step / 10;
  trial_interval_count_ = 2;
  trial_lost_share_ = last_.GetLostShare();
}

void LossLimit::EndTrial(Time now) {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  if (last_.GetLostShare() < trial_lost_share_ / tuning.min_loss_reduction) {
    backoff_ /= 2;
    return;
  }
  mbps_.reset();
  backoff_ =
      std::min(tuning.trial_backoff_factor * (backoff_ + tuning.loss_interval), tuning.long_memory);
  next_trial_time_ = now + backoff_;
}

}  // namespace coflow
