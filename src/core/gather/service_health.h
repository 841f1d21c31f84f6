// Judges the workers of one service on this host, and reports them to the OutlierTable.
//
// The service is *stalled* while all of its workers are busy and none has finished a call for much
// longer than usual. It is *faulty* once other replicas have *overtaken* many of its calls: they
// answered in under half of the time, or where it failed. An expensive shard or query cannot cause
// that. Either way it declines the calls that have another replica.
//
// Only a *trial* tests a faulty service, or one whose calls expire. That is a call which runs here
// while its lead uses another replica, so it cannot cost a gather. See journal/service-trials.md.
#pragma once

#include "core/gather/outlier_table.h"

namespace coflow {

enum class CallVerdict : uint8_t { kRun, kRunAsTrial, kDecline };

class ServiceHealth {
 public:
  ServiceHealth(const NodeServices& services, OutlierTable& outliers, ServiceKey key)
      : services_(services), outliers_(outliers), key_(key) {}

  // Call for each new call that has another replica.
  CallVerdict JudgeCall(Duration timeout, bool can_run_trial);

  // A call that is expected to take `expected_time` has taken the last free worker.
  void RecordSaturation(Duration expected_time);
  // A call that started at `start_time` has released its worker after `handler_time`. Returns false
  // if a fault has prolonged it, so that its time says nothing about later calls.
  bool RecordRelease(Time start_time, Duration handler_time, bool was_cancelled, bool is_saturated);
  // The set of workers has changed.
  void ResetStall() { busy_time_.reset(); }

  // A handler has replied in time, after `run_time`.
  void RecordReply(Duration run_time, bool is_trial);
  // A call with `timeout` has expired or failed after `run_time`, and no rival's answer is known.
  void RecordFailure(Duration run_time, Duration timeout, bool is_trial);
  // The run time from which a call is overtaken by a replica that answers it in `rival_time`.
  [[nodiscard]] static Duration GetOvertakenTime(Duration rival_time);
  // Another replica has answered a call in `rival_time`, which has run here for `run_time`.
  void RecordOvertakenCall(Duration run_time, Duration rival_time);
  // Another replica has answered a call for which the handler here has returned an error.
  void RecordOvertakenError();

  void SetKey(ServiceKey key) { key_ = key; }
  [[nodiscard]] ServiceKey GetKey() const { return key_; }
  [[nodiscard]] bool IsFaulty() const {
    return overtaken_share_ > kGatherTuning.health.max_late_share;
  }
  [[nodiscard]] bool IsStalled() const;
  // The same for a call with `timeout`. It reports the stall once long calls cannot explain it.
  bool CheckStall(Duration timeout);
  // Whether the service is faulty, or the leads currently avoid it here.
  [[nodiscard]] bool IsOutlier() const {
    return IsFaulty() || outliers_.Find({services_.options.host, key_}).has_value();
  }

 private:
  // What has happened since the last reply.
  enum class Suspicion : uint8_t {
    kNone,
    kSuspected,  // A call has used up most of its timeout.
    kCleared,    // So has a trial, and its other replica was no better.
  };

  [[nodiscard]] Duration ComputeStallTimeout() const;
  void RecordOvertaken(Duration run_time, Duration delay);

  const NodeServices& services_;
  OutlierTable& outliers_;
  ServiceKey key_;
  std::optional<Time> busy_time_;  // Since then all workers are busy, and none has finished.
  Duration expected_time_{};
  std::optional<Duration> max_gap_;  // The longest recent such period.
  Duration max_handler_time_{};      // Of the recent calls that were not cancelled.
  Time stall_end_time_ = Time::min();
  Duration last_run_time_{};
  double overtaken_share_ = 0;  // A moving average over the calls.
  // Of the last call that was overtaken.
  Time overtaken_time_ = Time::min();
  Duration overtaken_run_time_{};
  int declines_until_trial_ = 0;
  Suspicion suspicion_ = Suspicion::kNone;
};

}  // namespace coflow
