// The round trip of the fabric without queues, against which delays are judged.
//
// A minimum of all round trips would select a daemon on the same machine, and under a lasting
// overload it would include the queue. So the base is the median of the last probes of idle ports.
// A limited port keeps draining any real queue, so it also moves the base if a whole series of its
// probes disagrees with it. See journal/base-round-trip.md.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "core/port/port_tuning.h"

namespace coflow {

class BaseRtt {
 public:
  // The median of this many responses survives one that is local or late.
  static constexpr size_t kMinSampleCount = 3;

  explicit BaseRtt(Duration initial_rtt) : rtt_(initial_rtt) {}

  void AddIdleSample(Duration rtt) {
    samples_[sample_count_++ % samples_.size()] = std::max<Duration>(rtt, 1us);
    RestartSeries();
    if (sample_count_ < kMinSampleCount) return;
    std::array sorted = samples_;
    const std::span recent = std::span(sorted).first(std::min(sample_count_, sorted.size()));
    std::ranges::sort(recent);
    rtt_ = recent[recent.size() / 2];
  }

  void AddBusySample(Duration rtt, Duration max_unqueued_rtt) {
    // No queue makes a round trip shorter.
    if (rtt < rtt_) return AddIdleSample(rtt);
    min_busy_rtt_ = busy_count_ == 0 ? rtt : std::min(min_busy_rtt_, rtt);
    busy_count_ = min_busy_rtt_ > max_unqueued_rtt ? busy_count_ + 1 : 0;
    if (busy_count_ < samples_.size()) return;
    RestartSeries();
    rtt_ = min_busy_rtt_;
    samples_.fill(rtt_);
    sample_count_ = samples_.size();
  }

  void RestartSeries() { busy_count_ = 0; }

  [[nodiscard]] Duration Get() const { return rtt_; }
  [[nodiscard]] bool IsStarting() const { return sample_count_ < samples_.size(); }

 private:
  Duration rtt_;
  std::array<Duration, 7> samples_{};
  size_t sample_count_ = 0;
  // Of the current series of delayed probes from a busy port.
  size_t busy_count_ = 0;
  Duration min_busy_rtt_{};
};

}  // namespace coflow
