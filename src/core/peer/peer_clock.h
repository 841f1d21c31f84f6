// Converts times on the monotonic clock of one incarnation of a peer to this host's clock.
//
// The result is an interval. Its end, the *latest* local time, follows from any frame: the frame
// was sent before it arrived. Its start, the *earliest* local time, needs a round trip: the peer
// sent its answer after this host sent the question. So only a round trip can move the start
// forward, and no delay of the peer's frames, however steady, makes an old frame seem recent. See
// journal/grant-expiry.md.
#pragma once

#include "core/services.h"

namespace coflow {

// The most by which one host's clock runs faster than another's. chrony slews CLOCK_MONOTONIC by up
// to a twelfth in either direction, and (13/12) / (11/12) is 1.182.
inline constexpr double kClockRateTolerance = 0.182;

class PeerClock {
 public:
  // The peer's clock showed `peer_time` at or before `now`. A delayed or replayed sample only gives
  // a weaker bound.
  void AddSample(Time now, Time peer_time) {
    // A better sample is not kept for long, so that a step of either clock has no lasting effect.
    constexpr Duration kSampleLifetime = 1s;
    LimitOffset(now, peer_time);
    if (ConvertToLocalTime(peer_time) <= now && now < sample_time_ + kSampleLifetime) return;
    sample_time_ = now;
    peer_time_ = peer_time;
  }
  // The same, for the earliest time only. It is safe for a sample that another host has held.
  void LimitOffset(Time now, Time peer_time) {
    if (now > std::exchange(confirmation_time_, now) + kMaxSilence) min_offset_.reset();
    if (min_offset_) min_offset_ = std::min(*min_offset_, now - peer_time);
  }
  // The peer's clock showed `peer_time` between `start_time` and `now`.
  void AddRoundTrip(Time start_time, Time now, Time peer_time) {
    AddSample(now, peer_time);
    min_offset_ =
        std::max(min_offset_.value_or(Duration::min()), std::min(start_time, now) - peer_time);
  }

  // Returns true if `peer_time` is later than in all earlier calls.
  bool AdvanceGatherStart(Time peer_time) {
    return peer_time > std::exchange(gather_start_, std::max(gather_start_, peer_time));
  }

  // A local time at which the peer's clock has certainly reached `peer_time`, or kNever.
  [[nodiscard]] Time ConvertToLocalTime(Time peer_time) const {
    if (sample_time_ == kNever) return kNever;
    const Duration distance = peer_time - peer_time_;
    return sample_time_ + distance + Scale(std::chrono::abs(distance), kClockRateTolerance);
  }
  // A local time before which the peer's clock did not show `peer_time`, if one is known.
  // Samples are seconds apart, so this assumes equal rates. It is too late by what the peer's clock
  // has gained since the last sample that was not delayed.
  [[nodiscard]] std::optional<Time> ConvertToEarliestTime(Time peer_time) const {
    return min_offset_ ? std::optional(peer_time + *min_offset_) : std::nullopt;
  }

 private:
  // In this time, clocks that are not being slewed drift apart by at most 50 ms.
  static constexpr Duration kMaxSilence = 250s;

  Time sample_time_ = kNever;
  Time peer_time_;
  std::optional<Duration> min_offset_;  // Of this host's clock from the peer's.
  Time gather_start_ = Time::min();
  Time confirmation_time_;  // Of the last sample.
};

}  // namespace coflow
