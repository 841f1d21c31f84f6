#include "core/gather/service_history.h"

#include <cmath>

namespace coflow {
namespace {

// The fast replies of a gather arrive first, so an average must span a whole gather.
constexpr int kLatencyWindow = 256;
constexpr int kGatherWindow = 8;
constexpr double kMaxStableLogDeviation = 0.25;
constexpr double kMinOutlierShare = 0.02;
// The requests of a synchronized service are not spread out, so only a new trial shows a change.
constexpr int kSynchronizedGatherCount = 1000;

}  // namespace

void LatencyEstimator::AddSample(Duration sample) {
  // One stalled host must not raise the timeouts of all others.
  if (HasSamples()) sample = std::min<Duration>(sample, 2 * GetBound(4) + 1ms);
  sample_count_ = std::min(sample_count_ + 1, kLatencyWindow);
  mean_ += (sample - mean_) / sample_count_;
  deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / sample_count_;
}

void ServiceHistory::AddGather(const GatherSummary& summary) {
  const double difference = std::log(summary.mean_reply_size + 1) - log_size_;
  if (gather_count_ > 0) {
    log_size_deviation_ += (std::abs(difference) - log_size_deviation_) / gather_count_;
  }
  gather_count_ = std::min(gather_count_ + 1, kGatherWindow);
  log_size_ += difference / gather_count_;
  outlier_share_ += ((summary.has_outlier ? 1 : 0) - outlier_share_) / kGatherWindow;
  synchronized_gathers_left_ = summary.is_synchronized
                                   ? kSynchronizedGatherCount
                                   : std::max(synchronized_gathers_left_ - 1, 0);
  tail_handler_time_ = std::max(summary.max_handler_time,
                                tail_handler_time_ - tail_handler_time_ / (2 * kGatherWindow));
}

double ServiceHistory::GetTypicalSize() const { return std::exp(log_size_); }

double ServiceHistory::GetLargeSize() const {
  return std::exp(log_size_ + 2 * log_size_deviation_);
}

bool ServiceHistory::HasStableSize() const {
  return gather_count_ > 2 && log_size_deviation_ < kMaxStableLogDeviation;
}

bool ServiceHistory::HasOutliers() const { return outlier_share_ > kMinOutlierShare; }

}  // namespace coflow
