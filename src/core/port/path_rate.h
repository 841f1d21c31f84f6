// The rate of the path at one port, from samples of the bytes that passed it.
//
// That rate is the capacity only while more bytes are queued; otherwise it is merely the offered
// load. Jitter looks like a queue too, but its samples vary with the offered load, whereas those of
// a bottleneck agree. So only a series of busy samples that agree sets the estimate. While probes
// find no queue, the port is paced above the estimate, which follows the rate that is then
// delivered. See journal/measured-capacity.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "core/port/port_tuning.h"

namespace coflow {

struct RateSample {
  [[nodiscard]] double GetMbps() const {
    return 8000.0 * static_cast<double>(bytes) /
           static_cast<double>(std::max<int64_t>(time.count(), 1));
  }
  RateSample operator+(const RateSample& other) const {
    return {bytes + other.bytes, time + other.time};
  }

  uint64_t bytes = 0;
  Duration time{};
  // Jitter does not explain the delay, so the rates of such samples need not agree.
  bool has_long_queue = false;
};

class PathRate {
 public:
  // `spacing_bytes` is the least spacing of probes. An estimate is valid only while the base round
  // trip stays below `max_base_rtt`. Returns how many of the last samples agree.
  size_t AddBusySample(RateSample sample, double link_mbps, uint64_t spacing_bytes,
                       Duration max_base_rtt);
  void AddIdleSample(RateSample sample, double link_mbps, uint64_t spacing_bytes);
  void CheckBaseRtt(Duration base_rtt) {
    if (base_rtt >= max_base_rtt_) mbps_.reset();
  }

  // Absent while the path is not known to be slower than the link.
  [[nodiscard]] std::optional<double> GetMbps() const { return mbps_; }
  // Whether the last sample has set or confirmed an estimate.
  [[nodiscard]] bool IsMeasured() const { return mbps_ && is_measured_; }
  // The multiple of the estimate at which to pace: below 1 to drain a queue, and above 1 to find
  // out whether the path has become faster.
  [[nodiscard]] double GetPacingGain() const { return pacing_gain_; }

 private:
  void RaiseEstimate(RateSample sample, double link_mbps, uint64_t spacing_bytes);
  void SetMbps(double mbps, double link_mbps);

  std::optional<double> mbps_;
  bool is_measured_ = false;
  Duration max_base_rtt_{};
  double pacing_gain_ = 1;
  // Of the last consecutive probes that were delayed.
  absl::InlinedVector<RateSample, kPortTuning.fabric.series_length> busy_samples_;
  RateSample delivered_;  // Since the estimate was last measured or raised.
};

}  // namespace coflow
