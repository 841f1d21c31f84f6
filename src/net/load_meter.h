#pragma once

#include <ctime>

#include "coflow/types.h"

namespace coflow {

// Decides whether one direction of the link is worth a thread. It estimates CPU time from counts,
// because elapsed time would include preemption and start threads on an oversubscribed machine.
// See journal/io-threads.md.
class LoadMeter {
 public:
  explicit LoadMeter(Duration message_cost) : message_cost_(message_cost) {}

  // A message is one datagram, or several under segmentation offload.
  void Record(Time now, size_t message_count, size_t byte_count) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      cost_ = {};
    }
    cost_ += message_cost_ * message_count + Duration(byte_count / kBytesPerNanosecond);
    if (cost_ >= kBusyCost) busy_until_ = now + kHoldTime;
  }

  [[nodiscard]] bool IsBusy(Time now) const { return now < busy_until_; }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);
  static constexpr Duration kBusyCost = kWindow / 10;
  static constexpr Duration kHoldTime = std::chrono::milliseconds(50);
  static constexpr size_t kBytesPerNanosecond = 3;

  Duration message_cost_;
  Duration cost_{};
  Time window_end_;
  Time busy_until_;
};

// Whether the calling thread is short of CPU time. An I/O thread adds about half to the link's CPU
// cost, so it starts only then.
class SaturationMeter {
 public:
  bool IsSaturated(Time now) {
    if (now - sample_time_ < kWindow) return is_saturated_;
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    const Duration cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    is_saturated_ = cpu_time - sample_cpu_time_ >= (now - sample_time_) * kSaturatedShare;
    sample_time_ = now;
    sample_cpu_time_ = cpu_time;
    return is_saturated_;
  }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);
  static constexpr double kSaturatedShare = 0.8;

  Time sample_time_;
  Duration sample_cpu_time_{};
  bool is_saturated_ = false;
};

}  // namespace coflow
