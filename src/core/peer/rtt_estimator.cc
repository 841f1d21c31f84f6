#include "core/peer/rtt_estimator.h"

namespace coflow {

void RttEstimator::AddSample(Duration sample) {
  if (deviation_ == Duration::zero()) {
    // The first sample replaces initial_rtt, which may be far too low.
    base_ = smoothed_ = std::clamp<Duration>(sample, 1us, std::max<Duration>(base_, 20ms));
    deviation_ = base_ / 8;
    return;
  }
  // A paused peer must not raise the timeouts of all others.
  sample = std::clamp<Duration>(sample, 1us, 4 * GetUpperBound() + 1ms);
  base_ += sample < base_ ? (sample - base_) / 8 : std::min(sample - base_, base_) / 32;
  deviation_ += (std::chrono::abs(sample - smoothed_) - deviation_) / 16;
  smoothed_ += (sample - smoothed_) / 16;
}

// Paths differ, so only a bound far below the estimate shows that it is outdated.
void RttEstimator::AddUpperBound(Duration bound) {
  constexpr Duration kMinError = 1ms;
  if (bound > Duration::zero() && 4 * bound + kMinError < GetUpperBound()) AddSample(bound);
}

Duration RttEstimator::GetRetransmissionTimeout() const {
  constexpr Duration kSchedulingAllowance = 2ms;
  return std::min<Duration>(GetUpperBound(), 20ms + 2 * base_) +
         std::min<Duration>(services_->GetWireTime(services_->options.port_buffer_bytes / 2),
                            10ms) +
         kSchedulingAllowance;
}

}  // namespace coflow
