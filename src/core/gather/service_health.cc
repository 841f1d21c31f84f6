#include "core/gather/service_health.h"

#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

constexpr const GatherTuning::Health& kHealth = kGatherTuning.health;

}  // namespace

CallVerdict ServiceHealth::JudgeCall(Duration timeout, bool can_run_trial) {
  using enum CallVerdict;
  if (CheckStall(timeout)) return kDecline;
  if (!IsFaulty()) return can_run_trial && suspicion_ == Suspicion::kSuspected ? kRunAsTrial : kRun;
  declines_until_trial_ = std::max(declines_until_trial_ - 1, 0);
  if (declines_until_trial_ > 0 || !can_run_trial) return kDecline;
  declines_until_trial_ = kHealth.lateness_window;
  return kRunAsTrial;
}

void ServiceHealth::RecordSaturation(Duration expected_time) {
  if (busy_time_) return;
  busy_time_ = services_.now;
  expected_time_ = expected_time;
}

bool ServiceHealth::RecordRelease(Time start_time, Duration handler_time, bool was_cancelled,
                                  bool is_saturated) {
  if (IsStalled()) stall_end_time_ = services_.now;
  const bool is_overtaken = was_cancelled && start_time <= overtaken_time_;
  if (!is_overtaken) {
    // A stall that no other replica has shown to be a fault may be the service's new pace.
    const Duration gap =
        std::min(services_.now - busy_time_.value_or(services_.now), ComputeStallTimeout());
    max_gap_ = max_gap_
                   ? std::max(*max_gap_ - *max_gap_ / kGatherTuning.history.latency_window, gap)
                   : handler_time;
  }
  max_handler_time_ -= max_handler_time_ / kGatherTuning.history.latency_window;
  if (!was_cancelled) max_handler_time_ = std::max(max_handler_time_, handler_time);
  busy_time_ = is_saturated ? std::optional(services_.now) : std::nullopt;
  last_run_time_ = handler_time;
  return !is_overtaken && start_time >= stall_end_time_;
}

Duration ServiceHealth::ComputeStallTimeout() const {
  return 2 * std::max(max_gap_.value_or(Duration::zero()), expected_time_) +
         kHealth.min_outlier_delay;
}

bool ServiceHealth::IsStalled() const {
  return busy_time_ && services_.now - *busy_time_ > ComputeStallTimeout();
}

// A few long calls can occupy every worker of a healthy service. An entry would outlast them, and
// make their leads run them again on other replicas, which then stall too.
bool ServiceHealth::CheckStall(Duration timeout) {
  if (!IsStalled()) return false;
  const Duration stall_time = services_.now - *busy_time_;
  const Duration max_call_time =
      std::min(timeout, std::max(2 * max_handler_time_, kHealth.max_outlier_lifetime));
  if (overtaken_time_ >= *busy_time_ || stall_time > max_call_time)
    outliers_.ReportService(key_, stall_time);
  return true;
}

void ServiceHealth::RecordReply(Duration run_time, bool is_trial) {
  suspicion_ = Suspicion::kNone;
  if (is_trial) {
    overtaken_share_ /= 2;
    declines_until_trial_ = 0;
  } else if (run_time < overtaken_run_time_) {
    // A call as slow as the last overtaken one may only have lacked a hedge.
    overtaken_share_ -= overtaken_share_ / kHealth.lateness_window;
  }
}

void ServiceHealth::RecordFailure(Duration run_time, Duration timeout, bool is_trial) {
  if (2 * run_time < timeout || suspicion_ == Suspicion::kCleared) return;
  // A trial that fails after a reply was only an expensive call.
  if (!is_trial) {
    suspicion_ = Suspicion::kSuspected;
  } else if (suspicion_ == Suspicion::kSuspected) {
    suspicion_ = Suspicion::kCleared;
  }
}

Duration ServiceHealth::GetOvertakenTime(Duration rival_time) {
  return 2 * rival_time + kGatherTuning.recovery.min_response_timeout;
}

void ServiceHealth::RecordOvertakenCall(Duration run_time, Duration rival_time) {
  overtaken_time_ = services_.now;
  RecordOvertaken(run_time, std::max(std::max(run_time, last_run_time_) - rival_time,
                                     kGatherTuning.recovery.min_response_timeout));
}

void ServiceHealth::RecordOvertakenError() { RecordOvertaken(Duration::max(), kNoAnswer); }

void ServiceHealth::RecordOvertaken(Duration run_time, Duration delay) {
  overtaken_run_time_ = run_time;
  declines_until_trial_ =
      IsFaulty() && declines_until_trial_ > 0 ? declines_until_trial_ : kHealth.lateness_window;
  // Two trials suffice for a return, however long the fault has lasted.
  overtaken_share_ = std::min(overtaken_share_ + (1 - overtaken_share_) / kHealth.lateness_window,
                              4 * kHealth.max_late_share);
  if (IsFaulty()) outliers_.ReportService(key_, delay);
}

}  // namespace coflow
