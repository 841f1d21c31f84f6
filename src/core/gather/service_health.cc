#include "core/gather/service_health.h"

#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

constexpr const GatherTuning::Health& kHealth = kGatherTuning.health;
// The longest gap is remembered for about this many calls.
constexpr int kGapWindow = 256;

}  // namespace

void ServiceHealth::RecordSaturation(Duration expected_time) {
  if (busy_time_) return;
  busy_time_ = services_.now;
  expected_time_ = expected_time;
}

void ServiceHealth::RecordRelease(Duration handler_time, bool is_saturated) {
  if (max_gap_) {
    // A stall must not hide the next one.
    const Duration gap =
        std::min(services_.now - busy_time_.value_or(services_.now), ComputeStallTimeout());
    max_gap_ = std::max(*max_gap_ - *max_gap_ / kGapWindow, gap);
  } else {
    max_gap_ = handler_time;
  }
  busy_time_ = is_saturated ? std::optional(services_.now) : std::nullopt;
}

Duration ServiceHealth::ComputeStallTimeout() const {
  return 2 * std::max(max_gap_.value_or(Duration::zero()), expected_time_) +
         kHealth.min_outlier_delay;
}

bool ServiceHealth::IsStalled() const {
  return busy_time_ && services_.now - *busy_time_ > ComputeStallTimeout();
}

bool ServiceHealth::CheckStall() {
  if (!IsStalled()) return false;
  outliers_.ReportSelf(key_, services_.now - *busy_time_);
  return true;
}

void ServiceHealth::RecordAnswer(Duration run_time, bool was_cancelled) {
  last_run_time_ = run_time;
  // A call as slow as the last overtaken one may only have lacked a hedge.
  if (!was_cancelled && run_time < overtaken_time_)
    overtaken_share_ -= overtaken_share_ / kHealth.lateness_window;
}

bool ServiceHealth::RecordRivalAnswer(Duration run_time, Duration rival_time) {
  if (run_time < 2 * rival_time + kGatherTuning.recovery.min_response_timeout) return false;
  overtaken_time_ = run_time;
  overtaken_share_ += (1 - overtaken_share_) / kHealth.lateness_window;
  if (overtaken_share_ > kHealth.max_late_share)
    outliers_.ReportSelf(key_, std::max(run_time, last_run_time_) - rival_time);
  return true;
}

}  // namespace coflow
