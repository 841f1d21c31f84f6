#pragma once

#include <ctime>
#include <thread>

#include "coflow/types.h"

namespace coflow {

// Decides whether one direction of the link is worth the I/O threads. It estimates CPU time from
// counts, because elapsed time would include preemption and start threads on an oversubscribed
// machine. See journal/io-threads.md.
class LoadMeter {
 public:
  static constexpr Duration kHoldTime = std::chrono::milliseconds(50);

  explicit LoadMeter(Duration message_cost) : message_cost_(message_cost) {}

  // A message is one datagram, or several under segmentation offload.
  void Record(Time now, size_t message_count, size_t byte_count) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      message_count_ = byte_count_ = 0;
    }
    message_count_ += message_count;
    byte_count_ += byte_count;
    if (message_cost_ * message_count_ + Duration(byte_count_ / kBytesPerNanosecond) < kBusyCost)
      return;
    if (now + kHoldTime > busy_until_ + 2 * kWindow) busy_since_ = now;
    busy_until_ = now + kHoldTime;
    has_large_messages_ = byte_count_ >= kLargeMessageBytes * message_count_;
  }

  [[nodiscard]] bool IsBusy(Time now) const { return now < busy_until_; }
  // For longer than one gather lasts.
  [[nodiscard]] bool IsSustained(Time now) const {
    return IsBusy(now) && busy_until_ >= busy_since_ + kHoldTime + 2 * kWindow;
  }
  // On average, when it was last found busy.
  [[nodiscard]] bool HasLargeMessages() const { return has_large_messages_; }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);
  static constexpr Duration kBusyCost = kWindow / 10;
  static constexpr int64_t kBytesPerNanosecond = 3;
  static constexpr int64_t kLargeMessageBytes = 16 << 10;

  Duration message_cost_;
  int64_t message_count_ = 0;
  int64_t byte_count_ = 0;
  bool has_large_messages_ = false;
  Time window_end_;
  Time busy_since_;
  Time busy_until_;
};

// Whether the calling thread is short of CPU time. An I/O thread adds about half to the link's CPU
// cost, so it starts only then.
class SaturationMeter {
 public:
  // Saturated means at least `min_share` of a core between two samples, `window` or more apart.
  SaturationMeter(Duration window, double min_share) : window_(window), min_share_(min_share) {}

  bool IsSaturated(Time now) {
    // In an embedded node several threads take turns, and their clocks cannot be compared. The one
    // that is being measured has another window in which to end its sample.
    const bool is_same_thread = thread_ == std::this_thread::get_id();
    if (now - sample_time_ < (is_same_thread ? 1 : 2) * window_) return is_saturated_;
    thread_ = std::this_thread::get_id();
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    const Duration cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    is_saturated_ =
        is_same_thread && cpu_time - sample_cpu_time_ >= (now - sample_time_) * min_share_;
    sample_time_ = now;
    sample_cpu_time_ = cpu_time;
    return is_saturated_;
  }

 private:
  Duration window_;
  double min_share_;
  std::thread::id thread_;
  Time sample_time_;
  Duration sample_cpu_time_{};
  bool is_saturated_ = false;
};

}  // namespace coflow
