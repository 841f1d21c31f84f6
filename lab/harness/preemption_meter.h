// Measures for how long the kernel has kept one runnable thread from its CPU.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <ctime>
#include <thread>

#include "coflow/types.h"

namespace coflow {

class PreemptionMeter {
 public:
  // Since the construction. Zero on another thread, or if this one has blocked by itself.
  [[nodiscard]] Duration MeasurePreemptedTime() const {
    const PreemptionMeter end;
    if (end.thread_id_ != thread_id_ || end.voluntary_switch_count_ != voluntary_switch_count_)
      return {};
    return std::max<Duration>(
        std::chrono::steady_clock::now() - start_time_ - (end.cpu_time_ - cpu_time_), {});
  }

 private:
  static Duration ReadThreadCpuTime() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  static int64_t ReadVoluntarySwitchCount() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  }

  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::thread::id thread_id_ = std::this_thread::get_id();
  int64_t voluntary_switch_count_ = ReadVoluntarySwitchCount();
  Duration cpu_time_ = ReadThreadCpuTime();
};

}  // namespace coflow
