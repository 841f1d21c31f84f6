#pragma once

#include <sys/timerfd.h>

#include "base/units.h"
#include "ipc/descriptor.h"

namespace coflow {

// A timerfd that wakes an event loop no later than its next timeout. The loop watches it
// edge-triggered, and so never reads it.
//
// Setting a kernel timer can reprogram the CPU's timer, which on a virtual machine costs as much as
// sending a datagram. Most timeouts are only a backstop and soon move later. So the timer stays at
// an earlier time if the loop will probably wake several times before then anyway.
class WakeTimer {
 public:
  [[nodiscard]] int GetDescriptor() const { return timer_.Get(); }

  // Call it whenever an event has woken the loop.
  void NoteWakeUp(Time now) {
    const Duration interval = std::min(now - std::exchange(wake_time_, now), kMaxInterval);
    mean_interval_ += (interval - mean_interval_) / kSmoothingDivisor;
  }

  // `timeout` must be later than `now`, and may be kNever.
  void SetTimeout(Time now, Time timeout) {
    const bool is_expiry_distant = expiry_time_ > now + kMinIntervalCount * mean_interval_;
    if (timeout == expiry_time_ || (timeout > expiry_time_ && is_expiry_distant)) return;
    expiry_time_ = timeout;
    itimerspec value{};  // Zero disarms the timer.
    if (timeout != kNever) value.it_value = ipc::MakeTimespec(timeout.time_since_epoch());
    timerfd_settime(timer_.Get(), TFD_TIMER_ABSTIME, &value, nullptr);
  }

 private:
  static constexpr Duration kMaxInterval = std::chrono::seconds(1);
  static constexpr int kSmoothingDivisor = 16;
  // With Poisson arrivals, the timer then expires needlessly once in 50 times.
  static constexpr int kMinIntervalCount = 4;

  ipc::Descriptor timer_{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)};
  Time expiry_time_ = kNever;
  Time wake_time_;
  Duration mean_interval_ = kMaxInterval;
};

}  // namespace coflow
