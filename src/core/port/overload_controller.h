// Turns the end-to-end delays of one service's queries into an admission threshold.
//
// The signal is the *standing delay*, the lower envelope of the samples. An overloaded queue delays
// every query. A burst, a pause, a lost datagram or a slow handler delays only some, and shedding
// would not help those. The controller holds the standing delay a little above a baseline, which
// stands for round trips, handlers and syncs. So it sheds only while the bottleneck is never idle.
//
// Each update is weighted by the time since the previous one. Any lead that has a sample can
// therefore continue from the state that another lead has published. See journal/shedding.md.
#pragma once

#include "core/services.h"
#include "wire/port_frames.h"

namespace coflow {

inline constexpr Duration kExpiredDelay = Duration::max();

struct DelaySample {
  Duration delay{};  // Or kExpiredDelay.
  Duration timeout{};
  double rank_bound = 0;    // The query's SheddingRank::upper_bound, as a plain logarithm.
  Duration handler_time{};  // A part of `delay` in which the query waited in no queue.
};

// What a lead knows about its own queries of the service.
struct LeadLoad {
  // A sample shows a queue only after passing it. This factor is how the queue has grown since.
  [[nodiscard]] double ComputeGrowth() const;

  double max_rank_bound = 0;  // A threshold above this sheds none of the recent queries.
  double user_share = 1;      // See UserShares.
  double running_count = 0;
  double sampled_running_count = 0;  // When the queries of the latest samples started.
  // The age of the newest sample or threshold that the lead had when it started the query.
  Duration feedback_delay{};
};

class OverloadController {
 public:
  OverloadController() = default;
  // A controller for one host of the service that `other` controls.
  static OverloadController CopyBaseline(const OverloadController& other, Time now);

  void AddSample(Time now, const DelaySample& sample, const LeadLoad& load);
  // Continues from another lead's `state`, which dates from `update_time` on this host's clock.
  void SetState(const ControllerState& state, Time update_time);
  [[nodiscard]] ControllerState GetState() const;

  // Infinite unless the controller sheds.
  [[nodiscard]] double ComputeThreshold(Time now, const LeadLoad& load) const;
  // True if a query with `delay` has waited in a queue like the one that the controller keeps.
  [[nodiscard]] bool IsQueued(Duration delay) const;
  // The standing delay exceeds the target.
  [[nodiscard]] bool HasQueue() const;
  [[nodiscard]] bool IsShedding(Time now) const { return threshold_ && !IsStale(now); }
  // It sheds, or a few more slow samples would make it shed.
  [[nodiscard]] bool IsActive(Time now) const;
  [[nodiscard]] Time GetUpdateTime() const { return update_time_; }
  [[nodiscard]] Duration GetStandingDelay() const { return Scale(timeout_, standing_delay_); }
  [[nodiscard]] Duration GetTimeout() const { return timeout_; }

 private:
  [[nodiscard]] bool IsStale(Time now) const;
  [[nodiscard]] double ConvertToShare(Duration delay) const {
    return std::clamp(1.0 * delay / timeout_, 0.0, 1.0);
  }
  [[nodiscard]] double ComputeQueueing(double delay) const {
    return std::max(delay - baseline_, 0.0) / (1 - baseline_);
  }
  // Of a query that starts now.
  [[nodiscard]] double PredictQueueing(const LeadLoad& load) const {
    return ComputeQueueing(standing_delay_) * load.ComputeGrowth();
  }
  [[nodiscard]] bool ShouldStart(const LeadLoad& load) const;
  void MoveThreshold(double elapsed, double min_threshold, const LeadLoad& load);

  Time update_time_ = Time::min();
  std::optional<double> threshold_;  // The integral term.
  Duration timeout_{};               // A moving average, and the unit of the next two.
  double standing_delay_ = 0;
  double baseline_ = 0;
  double expired_share_ = 0;
};

}  // namespace coflow
