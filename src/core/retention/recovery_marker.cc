#include "core/retention/recovery_marker.h"

#include "core/status/timing.h"

namespace coflow {

void RecoveryMarker::Load(bool is_recovering) {
  const auto fact = facts_.ReadFact<RecoveryFact>(kRecoveryFactId);
  if (is_recovering) {
    start_time_ = node_start_time_;
  } else if (fact && fact->start_time) {
    const bool has_rebooted = fact->start_time->clock_id != services_.options.clock_id;
    start_time_ = has_rebooted ? node_start_time_ - fact->min_age : fact->start_time->time;
    later_times_ = fact->later_times;
  }
  if (start_time_) WriteFact();
}

void RecoveryMarker::Clear() {
  if (!std::exchange(start_time_, std::nullopt)) return;
  later_times_.clear();
  timer_.Stop();
  facts_.WriteFact(kRecoveryFactId, RecoveryFact{});
}

// A reboot loses at most half of the age.
void RecoveryMarker::WriteFact() {
  const Time start_time = start_time_.value_or(services_.now);
  const Duration age = services_.now - start_time;
  if (age > Scale(kMaxTimeout + services_.options.copy_retention, 1 + 2 * kClockRateTolerance))
    return Clear();
  facts_.WriteFact(kRecoveryFactId, RecoveryFact{ClockTime{services_.options.clock_id, start_time},
                                                 age, later_times_});
  timer_.Set(services_.now + std::max(age, services_.options.retry_period));
}

bool RecoveryMarker::MayHaveLostFacts(const CoflowSpec& spec, Time deadline) const {
  if (!start_time_ || spec.recomputable || IsCurrentLead(services_, spec)) return false;
  const auto later = std::ranges::find(later_times_, spec.lead_boot_id, &LeadTime::boot_id);
  if (later != later_times_.end() && later->time <= GetCreationTime(spec)) return false;
  return GetEarliestStartTime(spec, deadline) < *start_time_;
}

// The first leads have the coflows that are nearest to the recovery.
void RecoveryMarker::RecordLaterCoflow(const CoflowSpec& spec) {
  constexpr size_t kMaxLeadCount = 20;  // The fact must fit in kMaxFactBytes.
  if (!start_time_ || !CanResume(spec)) return;
  const LeadTime time{spec.lead_boot_id, GetCreationTime(spec)};
  const auto later = std::ranges::find(later_times_, time.boot_id, &LeadTime::boot_id);
  if (later == later_times_.end() ? later_times_.size() == kMaxLeadCount : later->time <= time.time)
    return;
  later == later_times_.end() ? later_times_.push_back(time) : void(*later = time);
  WriteFact();
}

bool RecoveryMarker::MayHaveLostRecord(const CoflowSpec& spec, Time deadline) const {
  if (MayHaveLostFacts(spec, deadline)) return true;
  if (!spec.recomputable && !spec.finish_late) return false;
  return !IsCurrentLead(services_, spec) && GetEarliestStartTime(spec, deadline) < node_start_time_;
}

// The lead's clock has measured the age.
Time RecoveryMarker::GetEarliestStartTime(const CoflowSpec& spec, Time deadline) const {
  const Duration age = services_.now - (deadline - spec.timeout);
  return services_.now - Scale(age, 1 + 2 * kClockRateTolerance);
}

}  // namespace coflow
