// Finds congestion whose queue is too short to delay a Pong: this host keeps losing over about 40%
// of the datagrams of all peers together, and more than 10 a second.
#pragma once

#include "core/services.h"

namespace coflow {

class LossMeter {
 public:
  // Call for each datagram. `skipped_count` is the size of the gap in the sequence numbers before
  // it, or negative if it is late. `had_gap`: the last one of that peer also followed a gap. After
  // an outage only the first one does, and a dead peer sends none.
  void AddDatagram(Time now, int64_t skipped_count, bool had_gap) {
    const int64_t lost_count = std::clamp<int64_t>(skipped_count, -1, had_gap ? kMaxLostCount : 0);
    if (drain_time_ <= now) {
      is_congested_ = false;
      drain_time_ = now;
    }
    drain_time_ = std::min(drain_time_ + lost_count * kDebtPerLoss - kCreditPerDatagram,
                           now + 2 * kCongestedDebt);
    is_congested_ |= drain_time_ > now + kCongestedDebt;
  }
  [[nodiscard]] bool IsCongested(Time now) const { return is_congested_ && now < drain_time_; }

 private:
  static constexpr int64_t kMaxLostCount = 16;
  // A leaky bucket, whose level is the time in which it drains.
  static constexpr Duration kDebtPerLoss = 100ms;
  static constexpr Duration kCreditPerDatagram = kDebtPerLoss / 3;
  static constexpr Duration kCongestedDebt = 64 * kDebtPerLoss;

  Time drain_time_ = Time::min();
  bool is_congested_ = false;
};

}  // namespace coflow
