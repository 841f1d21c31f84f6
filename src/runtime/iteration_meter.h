// Measures the iterations of the event loop, by the clock and by the CPU time of its thread. The
// difference is the time for which the thread was preempted or blocked.
#pragma once

#include <ctime>
#include <utility>

#include "base/histogram.h"
#include "coflow/types.h"

namespace coflow {

class IterationMeter {
 public:
  // Call at the end of each iteration, on the loop's thread.
  void RecordIteration(Duration duration) {
    durations_.AddValue(Seconds(duration).count());
    Duration cpu_time = duration;
    if ((unread_time_ += duration) >= kReadInterval) {
      unread_time_ = {};
      const Duration previous = std::exchange(thread_cpu_time_, ReadThreadCpuTime());
      // Otherwise another thread has taken over the loop.
      if (previous <= thread_cpu_time_) cpu_time = std::min(duration, thread_cpu_time_ - previous);
    }
    cpu_times_.AddValue(Seconds(cpu_time).count());
  }

  // Both are in seconds.
  [[nodiscard]] const Histogram& GetDurations() const { return durations_; }
  [[nodiscard]] const Histogram& GetCpuTimes() const { return cpu_times_; }

 private:
  using Seconds = std::chrono::duration<double>;

  static constexpr std::array kBounds{5e-5, 1e-4, 2e-4, 5e-4, 1e-3, 2e-3,
                                      5e-3, 1e-2, 2e-2, 5e-2, 0.1,  1.0};
  // Reading the CPU time takes a system call, so short iterations share one. An iteration's CPU
  // time can therefore include about this much of earlier ones.
  static constexpr Duration kReadInterval = std::chrono::microseconds(200);

  static Duration ReadThreadCpuTime() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  Histogram durations_{kBounds};
  Histogram cpu_times_{kBounds};
  Duration unread_time_{};  // Of the iterations since `thread_cpu_time_` was read.
  Duration thread_cpu_time_{};
};

}  // namespace coflow
