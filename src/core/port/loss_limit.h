// Limits the rate of an ingress port that loses datagrams without having a queue, as behind a
// policer.
//
// Loss alone does not show that the rate is its cause. So each reduction is a trial: it stays only
// if the loss then ends. Otherwise the limit is lifted, and loss is ignored for a time that
// grows. Without loss the limit rises ever faster, so one that a coincidence has confirmed is
// gone within about a second.
#pragma once

#include "core/port/path_rate.h"

namespace coflow {

// Counts losses from a count of missing datagrams; see Peers::GetMissingCount. Datagrams that were
// only overtaken are missing until they arrive, so only a rise above the recent maximum is a loss.
class LossCounter {
 public:
  double TakeLostCount(int64_t missing_count) {
    const int64_t rise = missing_count - max_missing_count_;
    max_missing_count_ = missing_count + std::max<int64_t>(-rise, 0) * 7 / 8;
    return static_cast<double>(std::max<int64_t>(rise, 0));
  }

 private:
  int64_t max_missing_count_ = 0;
};

class LossLimit {
 public:
  explicit LossLimit(Time now) : start_time_(now) {}

  // Returns true if the caller must now call EndInterval, and then Update.
  bool AddDatagrams(Time now, uint64_t wire_bytes, uint64_t count) {
    current_.delivered.bytes += wire_bytes;
    current_.received_count += static_cast<double>(count);
    return now >= start_time_ + kPortTuning.fabric.loss_interval;
  }
  void EndInterval(Time now, double lost_count);
  void Update(Time now, bool has_other_cause, double link_mbps);

  [[nodiscard]] std::optional<double> GetMbps() const { return mbps_; }
  [[nodiscard]] Time GetStartTime() const { return start_time_; }
  // Whether the last interval has lost more than chance explains.
  [[nodiscard]] bool IsLossy() const { return last_.IsLossy(); }
  // The share of the last interval's datagrams that `lost_count` would be.
  [[nodiscard]] double ComputeLostShare(double lost_count) const {
    return Interval{.received_count = last_.received_count, .lost_count = lost_count}
        .GetLostShare();
  }

 private:
  struct Interval {
    // A few datagrams say little, so their share is reduced.
    [[nodiscard]] double GetLostShare() const {
      return lost_count / (lost_count + received_count + kPortTuning.fabric.ignored_loss_count);
    }
    [[nodiscard]] bool IsLossy() const;

    RateSample delivered;
    double received_count = 0;
    double lost_count = 0;
  };

  void StartTrial(double mbps);
  void EndTrial(Time now);

  Time start_time_;  // Of `current_`.
  Interval current_;
  Interval last_;
  Interval previous_;  // The one before `last_`.

  std::optional<double> mbps_;
  double increase_ = 0;  // The share by which the next interval without loss raises the limit.
  double increase_growth_ = 1;    // The multiple by which that share then grows.
  int trial_interval_count_ = 0;  // That remain.
  Interval trial_cause_;          // The interval before the trial.
  Duration backoff_{};
  Time next_trial_time_ = Time::min();
};

}  // namespace coflow
