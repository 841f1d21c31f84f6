#include "core/gather/service_history.h"

#include <cmath>

#include "core/gather/gather_tuning.h"

namespace coflow {

void LatencyEstimator::AddSample(Duration sample) {
  // One stalled host must not raise the timeouts of all others.
  if (HasSamples()) sample = std::min<Duration>(sample, 2 * GetBound(4) + 1ms);
  sample_count_ = std::min(sample_count_ + 1, kGatherTuning.history.latency_window);
  mean_ += (sample - mean_) / sample_count_;
  deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / sample_count_;
}

void LogAverage::AddSample(double value) {
  const double difference = std::log(value + 1) - mean_;
  if (sample_count_ > 0) deviation_ += (std::abs(difference) - deviation_) / sample_count_;
  sample_count_ = std::min(sample_count_ + 1, kGatherTuning.history.gather_window);
  mean_ += difference / sample_count_;
}

bool LogAverage::IsStable() const {
  return sample_count_ > 2 && deviation_ < kGatherTuning.history.max_stable_log_deviation;
}

void ServiceHistory::AddGather(const GatherSummary& summary) {
  reply_size_.AddSample(summary.mean_reply_size);
  spread_ns_.AddSample(static_cast<double>(summary.spread.count()));
  outlier_share_ +=
      ((summary.has_outlier ? 1 : 0) - outlier_share_) / kGatherTuning.history.gather_window;
  short_call_share_ +=
      (summary.short_call_share - short_call_share_) / kGatherTuning.history.gather_window;
  const Duration tail_time = tail_handler_time_.value_or(Duration::zero());
  tail_handler_time_ = std::max(summary.max_handler_time,
                                tail_time - tail_time / (2 * kGatherTuning.history.gather_window));
}

Duration ServiceHistory::GetLowSpread() const { return Duration(std::llround(spread_ns_.Get(-1))); }

bool ServiceHistory::HasOutliers() const {
  return outlier_share_ > kGatherTuning.history.min_outlier_share;
}

}  // namespace coflow
