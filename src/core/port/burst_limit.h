#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace coflow {

// How many times the configured share of the port buffer a burst of grants may be. A daemon that
// polls less often than that share drains cannot fill its port, but the real buffer is often
// deeper. So the factor rises while that limits the port and no bytes are lost, and falls at a
// loss. See journal/busiest-receiver.md.
class BurstLimit {
 public:
  void NoteGrant(uint64_t size, bool is_resend) { (is_resend ? resent_size_ : new_size_) += size; }

  // `is_limiting`: grants wait while the port idles, and larger bursts would cover the polls' gaps.
  void Advance(Time now, bool is_limiting) {
    if (now < period_end_) return;
    period_end_ = now + kPeriod;
    const uint64_t new_size = std::exchange(new_size_, 0);
    if (std::exchange(resent_size_, 0) * kBytesPerToleratedLoss > new_size) {
      if (factor_ > 1) growth_time_ = now + kPauseAfterLoss;
      factor_ = std::max(1.0, factor_ * kDecrease);
    } else if (is_limiting && new_size > 0 && now >= growth_time_) {
      factor_ = std::min(factor_ * kIncrease, kMaxFactor);
    }
  }

  [[nodiscard]] double GetFactor() const { return factor_; }

 private:
  // Longer than the detection of a loss takes.
  static constexpr Duration kPeriod = std::chrono::milliseconds(10);
  static constexpr Duration kPauseAfterLoss = std::chrono::milliseconds(100);
  static constexpr uint64_t kBytesPerToleratedLoss = 200;
  static constexpr double kIncrease = 1.15;
  static constexpr double kDecrease = 0.7;
  static constexpr double kMaxFactor = 16;

  double factor_ = 1;
  Time period_end_;
  Time growth_time_;
  uint64_t new_size_ = 0;
  uint64_t resent_size_ = 0;
};

}  // namespace coflow
