// Measures how long the results of a client's gathers take from the node to the end of their
// callbacks. Each new gather reports that delay to its lead, which counts it as queueing.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace coflow {

class CallbackDelayMeter {
 public:
  // Call from the loop's thread, for a result that the node sent at `report_time`.
  void RecordDelay(Time now, Time report_time) {
    const Duration delay = std::max(now - report_time, Duration::zero());
    const Time record_time = record_time_.load(std::memory_order_relaxed);
    // A long delay stays valid for as long again, because the next batch waits behind this one. But
    // a result that was sent afterwards shows that the backlog has ended. One gather must still
    // report the delay, for `coflow explain`.
    const bool has_ended =
        report_time > record_time && is_reported_.load(std::memory_order_relaxed);
    if (!has_ended && now + delay < record_time + delay_.load(std::memory_order_relaxed)) return;
    delay_.store(delay, std::memory_order_relaxed);
    record_time_.store(now, std::memory_order_relaxed);
    is_reported_.store(false, std::memory_order_relaxed);
  }

  // Call from any thread, for a new gather. Returns zero if the delay is older than `min_time`.
  Duration ReportDelay(Time min_time) {
    if (record_time_.load(std::memory_order_relaxed) < min_time) return Duration::zero();
    is_reported_.store(true, std::memory_order_relaxed);
    return delay_.load(std::memory_order_relaxed);
  }

 private:
  std::atomic<Duration> delay_{};
  std::atomic<Time> record_time_{};
  std::atomic<bool> is_reported_ = false;
};

}  // namespace coflow
