// A lower bound on the monotonic clock of one incarnation of a peer.
#pragma once

#include "core/services.h"

namespace coflow {

// The most by which one host's clock runs faster than another's. chrony slews CLOCK_MONOTONIC by up
// to a twelfth in either direction, and (13/12) / (11/12) is 1.182.
inline constexpr double kClockRateTolerance = 0.182;

// What this host's clock and a peer's showed at nearly the same moment.
struct ClockSample {
  Time local_time;
  Time peer_time;
};

class PeerClock {
 public:
  // The peer's clock showed `peer_time` at or before `now`. A delayed or replayed sample only gives
  // a weaker bound.
  void AddSample(Time now, Time peer_time) {
    // A better sample is not kept for long, so that a step of either clock has no lasting effect.
    constexpr Duration kSampleLifetime = 1s;
    if (ConvertToLocalTime(peer_time) <= now && now < sample_time_ + kSampleLifetime) return;
    sample_time_ = now;
    peer_time_ = peer_time;
  }

  // A local time at which the peer's clock has certainly reached `peer_time`, or kNever.
  [[nodiscard]] Time ConvertToLocalTime(Time peer_time) const {
    if (sample_time_ == kNever) return kNever;
    const Duration distance = peer_time - peer_time_;
    return sample_time_ + distance + Scale(std::chrono::abs(distance), kClockRateTolerance);
  }

 private:
  Time sample_time_ = kNever;
  Time peer_time_;
};

}  // namespace coflow
