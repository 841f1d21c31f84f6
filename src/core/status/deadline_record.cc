#include "core/status/deadline_record.h"

#include "core/status/timing.h"

namespace coflow {
namespace {

// A deadline is recorded again while it can be early by more than this share of the time left.
constexpr double kMaxExportErrorRate = 0.002;
// The most by which the delay of a witness's response is assumed to distort a reading of its clock.
constexpr Duration kMaxReadingError = 20ms;

}  // namespace

std::optional<Time> DeadlineRecord::RestoreDeadline(const CoflowSpec& spec,
                                                    std::vector<ClockTime> times) {
  restored_times_ = std::move(times);
  std::optional<Time> own_deadline;
  for (const ClockTime& time : restored_times_) {
    if (time.clock_id == services_.options.clock_id) own_deadline = time.time;
  }
  if (own_deadline == Time(Duration(spec.rank))) return own_deadline;
  // After an earlier reboot, the value for this clock is only a bound.
  const std::optional<Time> deadline = ReadWitnessClocks();
  if (deadline <= own_deadline) return own_deadline;
  reading_time_ = services_.now;
  return deadline;
}

std::optional<Time> DeadlineRecord::ReadWitnessClocks() {
  const Time now = services_.now;
  std::optional<Time> earliest;
  double drift_rate = 0;
  for (const ClockTime& time : restored_times_) {
    if (time.clock_id == services_.options.clock_id) continue;
    const std::optional<Time> deadline = facts_.ImportTime({time});
    if (!deadline) continue;
    earliest = std::min(earliest.value_or(kNever), *deadline);
    auto first = std::ranges::find(first_readings_, time.clock_id, &Reading::clock_id);
    if (first == first_readings_.end())
      first = first_readings_.insert(first, {time.clock_id, now, *deadline});
    const std::chrono::duration<double> drift =
        std::max<Duration>(first->deadline - *deadline, 0s) + kMaxReadingError;
    drift_rate = std::max(drift_rate, drift / std::max<Duration>(now - first->time, 1ns));
  }
  if (earliest) max_drift_rate_ = std::min(drift_rate, kClockRateTolerance);
  return earliest;
}

Time DeadlineRecord::GetEarliestDeadline(Time deadline) const {
  return deadline - Scale(deadline - std::min(reading_time_, deadline), max_drift_rate_);
}

Time DeadlineRecord::CorrectDeadline(Time deadline) {
  if (reading_time_ == kNever) return deadline;
  const std::optional<Time> imported = ReadWitnessClocks();
  deadline = std::min(deadline, imported.value_or(GetEarliestDeadline(deadline)));
  reading_time_ = imported ? services_.now : kNever;
  return deadline;
}

std::vector<ClockTime> DeadlineRecord::ExportDeadline(Time deadline) {
  // The next incarnation may have no clock with which to correct `deadline`.
  std::vector<ClockTime> times = facts_.ExportTime(GetEarliestDeadline(deadline));
  for (ClockTime& time : times) {
    const auto restored = std::ranges::find(restored_times_, time.clock_id, &ClockTime::clock_id);
    if (restored == restored_times_.end() || time.clock_id == services_.options.clock_id) continue;
    // Each conversion errs on the early side, so a value is not converted there and back.
    time.time = reading_time_ == kNever ? std::max(time.time, restored->time) : restored->time;
  }
  // A witness without a session yields no value, so its earlier one stays. The first is the lead's.
  const std::vector<ClockTime>& earlier =
      exported_times_.empty() ? restored_times_ : exported_times_;
  for (size_t index = 1; index < earlier.size() && times.size() <= kWitnessCount; ++index) {
    if (std::ranges::count(times, earlier[index].clock_id, &ClockTime::clock_id) == 0)
      times.push_back(earlier[index]);
  }
  return exported_times_ = std::move(times);
}

bool DeadlineRecord::LacksClock() const {
  return std::ranges::any_of(facts_.ExportTime(services_.now), [&](const ClockTime& time) {
    return std::ranges::count(exported_times_, time.clock_id, &ClockTime::clock_id) == 0;
  });
}

Time DeadlineRecord::GetCorrectionTime(Time deadline) const {
  const Time now = services_.now;
  if (deadline <= now + kLazyDelay) return kNever;
  const Duration age = now - measurement_time_;
  const bool is_converted = reading_time_ != kNever;
  Time time = is_converted ? now + (deadline - now) * 3 / 4 : kNever;
  if (facts_.GetExportErrorRate() > kMaxExportErrorRate ||
      (is_converted && Scale(age, kMaxExportErrorRate) < kMaxReadingError)) {
    // The corrections of older coflows coincide, and so share their datagrams and commits.
    constexpr Duration kBatchInterval = 50ms;
    Time next_time = now + std::max(age, kLazyDelay);
    if (age >= 16 * kBatchInterval) next_time -= next_time.time_since_epoch() % kBatchInterval;
    time = std::min(time, next_time);
  }
  return time;
}

}  // namespace coflow
