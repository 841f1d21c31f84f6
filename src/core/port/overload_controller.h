// Turns the end-to-end delays of one service's queries into an admission threshold.
//
// The signal is the *standing delay*, the lower envelope of the samples. An overloaded queue delays
// every query. A burst, a pause, a lost datagram or a slow handler delays only some, and shedding
// would not help those. The controller holds the standing delay a little above a baseline, which
// stands for round trips, handlers and syncs. So it sheds only while the bottleneck is never idle.
//
// A threshold alone sets a rate, and a rate that is slightly too high fills a queue without bound,
// which a plan may hide until its queries miss. So each lead's threshold also falls with its count
// of running queries. For a busy lead, the controller thus sets a concurrency limit.
//
// An expired query shows only that its delay exceeds its own timeout. It can raise the standing
// delay to that value, and never lowers it.
//
// Each update is weighted by the time since the previous one. Any lead that has a sample can
// therefore continue from the state that another lead has published. See journal/admission.md.
#pragma once

#include <limits>

#include "core/services.h"
#include "wire/port_frames.h"

namespace coflow {

inline constexpr double kNoThreshold = std::numeric_limits<double>::infinity();

struct DelaySample {
  Duration delay{};
  bool has_expired = false;  // `delay` is then only a lower bound.
  Duration timeout{};
  double rank_bound = 0;            // The query's SheddingRank::upper_bound, as a plain logarithm.
  double threshold = kNoThreshold;  // The one that the query passed.
  Duration handler_time{};          // A part of `delay` in which the query waited in no queue.
  Duration total_time{};  // From its start to its end, including the waits that plans chose.
  // The part of `delay` that passed in sockets, event loops and the network, if that is known. All
  // services and stored coflows pass those queues.
  std::optional<Duration> transport_delay;
};

// The highest recent SheddingRank::upper_bound, as a plain logarithm.
struct MaxRank {
  void Add(Time now, double rank_bound);

  double value = std::numeric_limits<double>::lowest();
  Time time;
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
  Duration baseline{};  // Of the lead's own controller.
};

class OverloadController {
 public:
  explicit OverloadController(HostRole role) : role_(role) {}
  // A controller for one host of the service that `other` controls.
  static OverloadController CopyBaseline(const OverloadController& other, Time now);

  // The same queue without a threshold, which further samples must start.
  [[nodiscard]] OverloadController CopyEvidence() const;

  void AddSample(Time now, const DelaySample& sample, const LeadLoad& load) {
    Update(now, sample, load, /*needs_expiry=*/true);
  }
  // The same for the evidence that all leads share. One lead's surge does not start it. But a long
  // queue at one lead after another needs no expiries, most of which their plans hide as demotions.
  void ConfirmEvidence(Time now, const DelaySample& sample, LeadLoad load) {
    load.running_count = 0;
    Update(now, sample, load, /*needs_expiry=*/false);
  }
  // Continues from another lead's `state`, which dates from `update_time` on this host's clock.
  void SetState(const ControllerState& state, Time update_time);
  [[nodiscard]] ControllerState GetState() const;

  // For a query with `timeout`. Returns kNoThreshold if it need not be shed at any rank.
  [[nodiscard]] double ComputeThreshold(Time now, Duration timeout, const LeadLoad& load) const;
  // True if a query with `delay` has waited in a queue like the one that the controller keeps.
  [[nodiscard]] bool IsQueued(Duration delay) const;
  // The standing delay exceeds the target.
  [[nodiscard]] bool HasQueue() const;
  // The standing delay is long enough for expiries to start a threshold.
  [[nodiscard]] bool HasLongQueue() const;
  // Its queue is not in the service or its caller; see DelaySample::transport_delay.
  [[nodiscard]] bool IsTransportQueue() const;
  [[nodiscard]] bool IsShedding(Time now) const { return threshold_ && !IsStale(now); }
  // It sheds, or a few more slow samples would make it shed.
  [[nodiscard]] bool IsActive(Time now) const;
  // It has a queue, in which a query has just expired.
  [[nodiscard]] bool IsSuspect(Time now) const {
    return expired_share_ > 0 && HasQueue() && now < update_time_ + GetTimeUnit();
  }
  // Without another sample, its threshold and its evidence end at this time. A `timeout` below the
  // mean gives the earlier time at which they end for a query with that timeout.
  [[nodiscard]] Time GetExpiry(Duration timeout = Duration::max()) const;
  [[nodiscard]] Time GetUpdateTime() const { return update_time_; }
  [[nodiscard]] Duration GetStandingDelay() const { return standing_delay_; }
  [[nodiscard]] Duration GetBaseline() const { return baseline_; }
  // See OverloadTuning.
  [[nodiscard]] double ComputeQueueing(Duration delay) const;
  [[nodiscard]] double GetRunningCount() const { return running_count_; }
  [[nodiscard]] Duration GetTimeout() const { return timeout_; }
  // The unit of the plain times in OverloadTuning.
  [[nodiscard]] Duration GetTimeUnit() const;

 private:
  [[nodiscard]] bool IsStale(Time now) const { return now > GetExpiry(); }
  // One host's delays are too noisy for a finer control, under which its threshold would not end.
  [[nodiscard]] bool IsOfLead() const { return role_ == HostRole::kLead; }
  [[nodiscard]] double ComputeTarget(const LeadLoad& load) const;
  [[nodiscard]] bool ShouldStart(const LeadLoad& load) const;
  void Update(Time now, const DelaySample& sample, const LeadLoad& load, bool needs_expiry);
  void Initialize(Time now, const DelaySample& sample);
  void UpdateStandingDelay(Duration interval, const DelaySample& sample, const LeadLoad& load);
  // In these two, `elapsed` is in time units.
  void UpdateBaseline(double elapsed, const DelaySample& sample);
  void MoveThreshold(double elapsed, const DelaySample& sample, const LeadLoad& load);

  HostRole role_;
  Time update_time_ = Time::min();
  std::optional<double> threshold_;  // The integral term. Present while it sheds.
  double running_count_ = 0;         // `threshold_` is that of a lead with this count.
  Duration timeout_{};               // A moving average.
  Duration standing_delay_{};
  Duration peak_delay_{};  // The highest standing delay since the shedding started.
  Duration baseline_{};
  double expired_share_ = 0;
  double transport_share_ = 0;  // Of the queueing; a moving average.
};

}  // namespace coflow
