// The smoothed latency of an operation. An outage must not raise it for longer than it lasts.
#pragma once

#include <algorithm>

#include "core/services.h"

namespace coflow {

class LatencyEstimate {
 public:
  struct Sample {
    Time start_time;
    Duration max_latency;
  };

  explicit LatencyEstimate(Duration latency) : latency_(latency) {}

  [[nodiscard]] Duration GetLatency() const { return latency_; }
  // The limit is set at the start, so that all the operations that one outage delays can together
  // raise the estimate only by kMaxFactor.
  [[nodiscard]] Sample StartSample(Time now) const { return {now, ComputeLimit(latency_)}; }
  void FinishSample(const Sample& sample, Time now) {
    constexpr Duration kMaxAge = 1s;
    const Duration latency = now - sample.start_time;
    // After an idle period, the cause of a high estimate may have ended.
    if (sample.start_time - kMaxAge > std::exchange(update_time_, now))
      latency_ = std::min(latency_, ComputeLimit(latency));
    if (latency > sample.max_latency && latency_ >= sample.max_latency) return;
    latency_ += (std::min(latency, sample.max_latency) - latency_) / 8;
  }

 private:
  static constexpr int kMaxFactor = 4;

  static Duration ComputeLimit(Duration latency) { return kMaxFactor * latency + 100us; }

  Duration latency_;
  Time update_time_ = kNever;
};

}  // namespace coflow
