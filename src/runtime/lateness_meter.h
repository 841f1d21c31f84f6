// How late a thread has recently handled its events, such as datagrams, timers or results.
#pragma once

#include <algorithm>
#include <array>

#include "coflow/types.h"

namespace coflow {

class LatenessMeter {
 public:
  struct Lateness {
    Duration recurring{};  // It was reached in three of the last kSecondCount seconds.
    Duration maximum{};
  };

  // The thread has handled at `now` what was due at `due_time`.
  void RecordEvent(Time due_time, Time now) {
    if (due_time >= now - kMinDelay) return;
    const int64_t index = GetSecondIndex(now);
    Second& second = seconds_[index % kSecondCount];
    second.delay = std::max(now - due_time, second.index == index ? second.delay : Duration{});
    second.index = index;
  }

  [[nodiscard]] Lateness GetLateness(Time now) const {
    std::array<Duration, kSecondCount> delays{};
    std::ranges::transform(seconds_, delays.begin(), [now](const Second& second) {
      return second.index + kSecondCount > GetSecondIndex(now) ? second.delay : Duration{};
    });
    std::ranges::sort(delays, std::greater());
    return {.recurring = delays[2], .maximum = delays[0]};
  }

 private:
  static constexpr int64_t kSecondCount = 10;
  // Less is the ordinary cost of a wake-up.
  static constexpr Duration kMinDelay = std::chrono::milliseconds(1);

  struct Second {
    int64_t index = 0;
    Duration delay{};  // The maximum.
  };

  static int64_t GetSecondIndex(Time time) {
    return time.time_since_epoch() / std::chrono::seconds(1);
  }

  std::array<Second, kSecondCount> seconds_;
};

}  // namespace coflow
