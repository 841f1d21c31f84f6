// What a lead has learned about a service from its earlier gathers.
#pragma once

#include "core/services.h"

namespace coflow {

// A moving average of a latency, and of its deviation from that average.
class LatencyEstimator {
 public:
  void AddSample(Duration sample);

  [[nodiscard]] bool HasSamples() const { return sample_count_ > 0; }
  [[nodiscard]] Duration GetMean() const { return mean_; }
  [[nodiscard]] Duration GetDeviation() const { return deviation_; }
  [[nodiscard]] Duration GetBound(int deviation_count) const {
    return mean_ + deviation_count * deviation_;
  }

 private:
  Duration mean_{};
  Duration deviation_{};
  int sample_count_ = 0;
};

struct GatherSummary {
  double mean_reply_size = 0;
  bool has_outlier = false;  // One reply was a large part of all the bytes.
  // The handlers ended together although their requests were spread out, as after a barrier.
  bool is_synchronized = false;
  Duration max_handler_time{};
};

class ServiceHistory {
 public:
  void AddGather(const GatherSummary& summary);

  // The geometric mean, over gathers, of the mean size of a reply.
  [[nodiscard]] double GetTypicalSize() const;
  // A mean size that few gathers exceed.
  [[nodiscard]] double GetLargeSize() const;
  // True if the typical size predicts a gather's replies about as well as a sample of them would.
  [[nodiscard]] bool HasStableSize() const;
  [[nodiscard]] bool HasOutliers() const;
  [[nodiscard]] bool IsSynchronized() const { return synchronized_gathers_left_ > 0; }
  // How long the slowest handler of a recent gather took.
  [[nodiscard]] std::optional<Duration> GetTailHandlerTime() const {
    return gather_count_ > 0 ? std::optional(tail_handler_time_) : std::nullopt;
  }
  LatencyEstimator& GetHandlerTime() { return handler_time_; }
  // Whether the last gather's calls waited for workers; see CostEstimate.
  [[nodiscard]] std::optional<bool> WasContended() const { return was_contended_; }
  void SetContended(bool is_contended) { was_contended_ = is_contended; }

 private:
  std::optional<bool> was_contended_;
  LatencyEstimator handler_time_;
  Duration tail_handler_time_{};
  int gather_count_ = 0;
  int synchronized_gathers_left_ = 0;
  // Until the first gather ends, replies are assumed to have about 1 KB.
  double log_size_ = 7;
  double log_size_deviation_ = 1;
  double outlier_share_ = 0;
};

}  // namespace coflow
