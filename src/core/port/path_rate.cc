#include "core/port/path_rate.h"

#include <cmath>
#include <utility>

namespace coflow {

size_t PathRate::AddBusySample(RateSample sample, double link_mbps, uint64_t spacing_bytes,
                               Duration max_base_rtt) {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  if (busy_samples_.size() == tuning.series_length) busy_samples_.erase(busy_samples_.begin());
  busy_samples_.push_back(sample);
  RateSample total;
  size_t count = 0;
  double min_mbps = sample.GetMbps();
  double max_mbps = min_mbps;
  // A rough estimate is better than none, but must not replace a precise one.
  bool has_long_queue = !mbps_;
  for (auto earlier = busy_samples_.rbegin(); earlier != busy_samples_.rend(); ++earlier, ++count) {
    min_mbps = std::min(min_mbps, earlier->GetMbps());
    max_mbps = std::max(max_mbps, earlier->GetMbps());
    has_long_queue &= earlier->has_long_queue;
    if (!has_long_queue && max_mbps > tuning.max_sample_ratio * min_mbps) break;
    total = total + *earlier;
  }
  // Half of a series confirms an estimate that is within half of the samples' tolerance.
  const bool is_confirmation =
      mbps_ && total.GetMbps() * std::sqrt(tuning.max_sample_ratio) > *mbps_;
  is_measured_ = count >= tuning.series_length / (is_confirmation ? 2 : 1);
  if (is_measured_) {
    delivered_ = {};
    SetMbps(total.GetMbps(), link_mbps);
    max_base_rtt_ = max_base_rtt;
    pacing_gain_ = 1 - tuning.pacing_step;
  } else if (count < busy_samples_.size()) {
    RaiseEstimate(sample, link_mbps, spacing_bytes);
  }
  return count;
}

void PathRate::AddIdleSample(RateSample sample, double link_mbps, uint64_t spacing_bytes) {
  busy_samples_.clear();
  is_measured_ = false;
  RaiseEstimate(sample, link_mbps, spacing_bytes);
}

// `sample` has passed the port without evidence of a bottleneck.
void PathRate::RaiseEstimate(RateSample sample, double link_mbps, uint64_t spacing_bytes) {
  if (!mbps_) return;
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  pacing_gain_ = std::max(pacing_gain_, 1 + tuning.pacing_step);
  double mbps = *mbps_ * std::exp2(std::min(sample.time / tuning.doubling_time, 32.0));
  delivered_ = delivered_ + sample;
  if (delivered_.bytes >= tuning.series_length * spacing_bytes) {
    const double delivered_mbps = std::exchange(delivered_, {}).GetMbps();
    if (delivered_mbps > mbps) {
      mbps = std::min(delivered_mbps, mbps * tuning.max_gain);
      pacing_gain_ = std::min(2 * pacing_gain_ - 1, tuning.max_gain);
    }
  }
  SetMbps(mbps, link_mbps);
}

void PathRate::SetMbps(double mbps, double link_mbps) {
  const bool is_limit = mbps < kPortTuning.fabric.max_link_share * link_mbps;
  mbps_ = is_limit ? std::optional(mbps) : std::nullopt;
}

}  // namespace coflow
