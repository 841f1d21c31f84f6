#pragma once

#include <algorithm>
#include <utility>

#include "core/port/port_tuning.h"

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
    period_end_ = now + kPortTuning.burst.period;
    const uint64_t new_size = std::exchange(new_size_, 0);
    if (std::exchange(resent_size_, 0) * kPortTuning.burst.bytes_per_tolerated_loss > new_size) {
      if (factor_ > 1) growth_time_ = now + kPortTuning.burst.pause_after_loss;
      factor_ = std::max(1.0, factor_ * kPortTuning.burst.decrease);
    } else if (is_limiting && new_size > 0 && now >= growth_time_) {
      factor_ = std::min(factor_ * kPortTuning.burst.increase, kPortTuning.burst.max_factor);
    }
  }

  [[nodiscard]] double GetFactor() const { return factor_; }

 private:
  double factor_ = 1;
  Time period_end_;
  Time growth_time_;
  uint64_t new_size_ = 0;
  uint64_t resent_size_ = 0;
};

}  // namespace coflow
