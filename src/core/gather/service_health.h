// Judges the workers of one service on this host, and reports them to the OutlierTable.
//
// The service is *stalled* while all of its workers are busy and none has finished a call for much
// longer than usual. It is *slow* while other replicas answer many of its calls in under half of
// the time, which an expensive shard or query cannot cause. See journal/outlier-table.md.
#pragma once

#include "core/gather/outlier_table.h"

namespace coflow {

class ServiceHealth {
 public:
  ServiceHealth(const NodeServices& services, OutlierTable& outliers, ServiceKey key)
      : services_(services), outliers_(outliers), key_(key) {}

  // A call that is expected to take `expected_time` has taken the last free worker.
  void RecordSaturation(Duration expected_time);
  // A call has released its worker after `handler_time`.
  void RecordRelease(Duration handler_time, bool is_saturated);
  // The set of workers has changed.
  void ResetStall() { busy_time_.reset(); }
  // A handler has answered after `run_time`.
  void RecordAnswer(Duration run_time, bool was_cancelled);
  // Another replica has answered a call in `rival_time`, which has run here for `run_time` so far.
  // Returns false if that says nothing yet.
  bool RecordRivalAnswer(Duration run_time, Duration rival_time);

  [[nodiscard]] bool IsStalled() const;
  // The same, and reports a stall.
  bool CheckStall();
  // Whether the leads currently avoid this service here.
  [[nodiscard]] bool IsOutlier() const {
    return outliers_.Find({services_.options.host, key_}).has_value();
  }

 private:
  [[nodiscard]] Duration ComputeStallTimeout() const;

  const NodeServices& services_;
  OutlierTable& outliers_;
  const ServiceKey key_;
  std::optional<Time> busy_time_;  // Since then all workers are busy, and none has finished.
  Duration expected_time_{};
  std::optional<Duration> max_gap_;  // The longest recent such period.
  Duration last_run_time_{};
  double overtaken_share_ = 0;  // A moving average over the calls.
  Duration overtaken_time_{};   // The run time of the last call that was overtaken.
};

}  // namespace coflow
