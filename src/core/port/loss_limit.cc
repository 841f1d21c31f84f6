#include "core/port/loss_limit.h"

#include <utility>

namespace coflow {

bool LossLimit::Interval::IsLossy() const {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  return lost_count > tuning.ignored_loss_share * received_count + tuning.ignored_loss_count;
}

void LossLimit::EndInterval(Time now, double lost_count) {
  current_.delivered.time = now - std::exchange(start_time_, now);
  current_.lost_count = lost_count;
  previous_ = std::exchange(last_, std::exchange(current_, {}));
}

void LossLimit::Update(Time now, bool has_other_cause, double link_mbps) {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  if (trial_interval_count_ > 0) {
    if (--trial_interval_count_ == 0) EndTrial(now);
  } else if (last_.IsLossy()) {
    if (has_other_cause || now < next_trial_time_) return;
    if (mbps_) return StartTrial(std::max(last_.delivered.GetMbps(), *mbps_ / 2));
    // The rate over a stretched interval is that of an idle port.
    const RateSample delivered = previous_.delivered + last_.delivered;
    // Random loss lets the rate follow the load, and a policer does not.
    const bool is_steady = std::abs(last_.delivered.GetMbps() - previous_.delivered.GetMbps()) <
                           delivered.GetMbps() / 8;
    if (previous_.IsLossy() && is_steady && delivered.time < 3 * tuning.loss_interval &&
        delivered.GetMbps() > tuning.min_trial_mbps) {
      StartTrial(delivered.GetMbps());
    }
  } else if (mbps_) {
    for (auto count = last_.delivered.time / tuning.loss_interval; count > 0 && *mbps_ < link_mbps;
         --count) {
      *mbps_ *= 1 + increase_;
      increase_ = std::min(increase_ * increase_growth_, tuning.max_gain - 1);
    }
    if (*mbps_ >= link_mbps) mbps_.reset();
  }
}

// Earlier losses come to light in the first interval, so the second one decides.
void LossLimit::StartTrial(double mbps) {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  // Loss that returns as the limit rises was no coincidence.
  increase_growth_ = mbps_ ? 1 + tuning.pacing_step : tuning.unconfirmed_growth;
  increase_ = tuning.pacing_step / 10;
  mbps_ = std::max(std::min(mbps, mbps_.value_or(mbps)) * (1 - tuning.pacing_step),
                   tuning.min_trial_mbps);
  trial_interval_count_ = 2;
  trial_cause_ = last_;
}

void LossLimit::EndTrial(Time now) {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  if (last_.GetLostShare() < trial_cause_.GetLostShare() / tuning.min_loss_reduction) {
    backoff_ /= 2;
    return;
  }
  // Only a trial below the rate that was delivered is conclusive.
  if (*mbps_ >
      std::max(trial_cause_.delivered.GetMbps(), tuning.min_trial_mbps) * tuning.max_sample_ratio) {
    mbps_ = std::max(*mbps_ / 2, tuning.min_trial_mbps);
    trial_interval_count_ = 2;
    return;
  }
  mbps_.reset();
  backoff_ =
      std::min(tuning.trial_backoff_factor * (backoff_ + tuning.loss_interval), tuning.long_memory);
  next_trial_time_ = now + backoff_;
}

}  // namespace coflow
