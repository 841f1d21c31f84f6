// Turns the end-to-end delays of one service's queries into an admission threshold.
//
// The controller is idle until queries expire or surge. It then moves the threshold, by a
// proportional and an integral term, so that queueing takes a fixed share of the timeout. Queueing
// is the delay above a baseline, which stands for all that shedding cannot shorten: round trips,
// handlers and syncs.
//
// Each update is weighted by the time since the previous one. Any lead that has a sample can
// therefore continue from the state that another lead has published. See journal/shedding.md.
#pragma once

#include "core/services.h"
#include "wire/port_frames.h"

namespace coflow {

struct DelaySample {
  double delay = 0;  // As a share of `timeout`, from 0 to 1.
  bool has_expired = false;
  Duration timeout{};
  double rank_bound = 0;  // The query's SheddingRank::upper_bound, as a plain logarithm.
};

// What the lead that has a sample knows besides it.
struct SampleContext {
  double max_rank_bound = 0;  // A threshold above this sheds none of the recent queries.
  // The best recent rate of on-time queries divided by the offered rate, if it is known.
  std::optional<double> supported_share;
  double user_share = 1;  // See UserShares.
};

class OverloadController {
 public:
  OverloadController() = default;
  // A controller for one host of the service that `other` controls.
  static OverloadController CopyBaseline(const OverloadController& other, Time now);

  void AddSample(Time now, const DelaySample& sample, const SampleContext& context);
  // Continues from another lead's `state`, which dates from `update_time` on this host's clock.
  void SetState(const ControllerState& state, Time update_time);
  [[nodiscard]] ControllerState GetState() const;

  // Infinite unless the controller sheds.
  [[nodiscard]] double GetThreshold(Time now) const;
  // By how much to lower a threshold while the running queries need `backlog`, a share of the
  // timeout. Samples show a queue only once queries have passed it, which is too late to damp it.
  [[nodiscard]] double ComputeBacklogPenalty(double backlog, double user_share) const;
  [[nodiscard]] bool IsShedding(Time now) const { return threshold_ && !IsStale(now); }
  // It sheds, or a few more expiries would make it shed.
  [[nodiscard]] bool IsActive(Time now) const;
  [[nodiscard]] Time GetUpdateTime() const { return update_time_; }
  [[nodiscard]] Duration GetTimeout() const { return timeout_; }

 private:
  // Sums over the samples since the last update.
  struct Interval {
    double sample_count = 0;
    double delay = 0;  // Of those that were on time.
    double expired_count = 0;
    Duration timeout{};
    double rank_bound = 0;
  };

  [[nodiscard]] bool IsStale(Time now) const;
  [[nodiscard]] double ComputeQueueing(double delay) const {
    return std::max(delay - baseline_, 0.0) / (1 - baseline_);
  }
  void MoveThreshold(double elapsed, double queueing_increase, double rank_bound,
                     const SampleContext& context);
  void Update(Time now, const Interval& interval, const SampleContext& context);

  Time update_time_ = Time::min();
  std::optional<double> threshold_;
  // Moving averages of the samples.
  Duration timeout_{};
  double delay_ = 0;
  double baseline_ = 0;
  double expired_share_ = 0;
  Interval interval_;
};

}  // namespace coflow
