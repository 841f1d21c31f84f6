// What a lead has learned about a service from its earlier gathers.
#pragma once

#include <cmath>

#include "core/gather/budgets.h"
#include "core/gather/queue_time_average.h"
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

// A moving average, over gathers, of the logarithm of a positive quantity.
class LogAverage {
 public:
  // `initial_value` counts only until the first sample.
  explicit LogAverage(double initial_value) : mean_(std::log(initial_value)) {}

  void AddSample(double value);
  // The geometric mean, moved by `deviation_count` mean deviations.
  [[nodiscard]] double Get(double deviation_count = 0) const {
    return std::exp(mean_ + deviation_count * deviation_);
  }
  // A value that few samples exceed. The deviation of the first samples is often too low.
  [[nodiscard]] double GetUpperBound() const {
    return Get(2) * std::exp(2.0 / std::max(sample_count_, 1));
  }
  [[nodiscard]] bool IsStable() const;

 private:
  double mean_;
  double deviation_ = 1;
  int sample_count_ = 0;
};

struct GatherSummary {
  double mean_reply_size = 0;
  bool has_outlier = false;  // One reply was a large part of all the bytes.
  Duration spread{};         // See ReplySample::GetSpread.
  Duration max_handler_time{};
  double short_call_share = 0;  // See GatherTuning::Batches::max_handler_time.
};

class ServiceHistory {
 public:
  explicit ServiceHistory(const GatherParameters& parameters) : hedge_budget_(parameters) {}

  void AddGather(const GatherSummary& summary);

  // Of each gather's mean reply size.
  [[nodiscard]] const LogAverage& GetReplySize() const { return reply_size_; }
  // A spread of the replies in time that most gathers exceed.
  [[nodiscard]] Duration GetLowSpread() const;
  [[nodiscard]] bool HasOutliers() const;
  // Most of its calls cost a host less than their datagrams and wake-ups do.
  [[nodiscard]] bool HasShortCalls() const { return short_call_share_ > 0.5; }
  // How long the slowest handler of a recent gather took.
  [[nodiscard]] std::optional<Duration> GetTailHandlerTime() const { return tail_handler_time_; }
  LatencyEstimator& GetHandlerTime() { return handler_time_; }
  // What the network and the other hosts add to a reply before it reaches the lead's socket.
  LatencyEstimator& GetArrivalDelay() { return arrival_delay_; }
  QueueTimeAverage& GetQueueTime() { return queue_time_; }
  FailoverBudget& GetFailoverBudget() { return failover_budget_; }
  // Before this time, its gathers hold provisional replies for as long as a second run would fit.
  [[nodiscard]] Time GetLateConflictExpiry() const { return late_conflict_expiry_; }
  void SetLateConflictExpiry(Time time) { late_conflict_expiry_ = time; }
  HedgeBudget& GetHedgeBudget() { return hedge_budget_; }
  // A host has reported `count`. The estimate falls at once and rises slowly, so it is near that of
  // the busiest host.
  void RecordIdleWorkerCount(uint32_t count) {
    idle_worker_count_ =
        std::min<double>(count, idle_worker_count_ + (count - idle_worker_count_) /
                                                         kGatherTuning.history.call_window);
  }
  [[nodiscard]] uint32_t GetIdleWorkerCount() const { return idle_worker_count_; }
  // Before this time, its calls have SharedTree::forbids_partial_version.
  [[nodiscard]] Time GetPartialVersionTime() const { return partial_version_time_; }
  void SetPartialVersionTime(Time time) { partial_version_time_ = time; }

 private:
  Time partial_version_time_ = Time::min();
  Time late_conflict_expiry_ = Time::min();
  QueueTimeAverage queue_time_;
  FailoverBudget failover_budget_;
  HedgeBudget hedge_budget_;
  LatencyEstimator handler_time_;
  LatencyEstimator arrival_delay_;
  std::optional<Duration> tail_handler_time_;
  LogAverage reply_size_{1100};
  LogAverage spread_ns_{1};
  double outlier_share_ = 0;
  double idle_worker_count_ = 0;
  double short_call_share_ = 0;
};

}  // namespace coflow
