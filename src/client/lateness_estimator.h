#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>

#include "base/units.h"
#include "client/cpu_ticks.h"

namespace coflow {

// A decaying maximum of how late timers have fired. Stalls are rare, so it decays with time and not
// with the count of punctual timers. Thread-safe; of two concurrent samples, one may be lost.
class LatenessEstimator {
 public:
  explicit LatenessEstimator(Duration half_life) : half_life_(half_life) {}

  void AddSample(Time now, Duration lateness) {
    const double decay = std::exp2((sample_time_.exchange(now) - now) / half_life_);
    lateness_ = std::max(std::min(lateness, kMaxSample),
                         std::chrono::duration_cast<Duration>(lateness_.load() * decay));
  }
  [[nodiscard]] Duration GetLateness() const { return lateness_; }

 private:
  // A pause of the process says nothing about later timers.
  static constexpr Duration kMaxSample = std::chrono::milliseconds(50);

  const std::chrono::duration<double> half_life_;
  std::atomic<Time> sample_time_{};
  std::atomic<Duration> lateness_{};
};

// The stall of every vCPU to expect from the steal time between two readings. Timers would show one
// only by expiring in it, and the first to do so may be that of a notice.
inline Duration EstimateStealLateness(CpuTicks from, CpuTicks to) {
  // A few time slices of the hypervisor's scheduler, reached at a steal share of 2.4%.
  constexpr Duration kMaxLateness = std::chrono::milliseconds(6);
  constexpr Duration kLatenessPerShare = std::chrono::milliseconds(250);
  if (to.total <= from.total || to.steal <= from.steal) return {};
  const double share =
      static_cast<double>(to.steal - from.steal) / static_cast<double>(to.total - from.total);
  return std::min(std::chrono::duration_cast<Duration>(kLatenessPerShare * share), kMaxLateness);
}

}  // namespace coflow
