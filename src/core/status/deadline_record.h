// Keeps a bulk coflow's deadline on the clocks of the lead and of its witnesses, so that it
// survives a reboot of the lead. Every conversion between clocks errs on the early side, by as
// much as their rates have been measured to differ.
#pragma once

#include "core/replication/fact_log.h"

namespace coflow {

class DeadlineRecord {
 public:
  DeadlineRecord(const NodeServices& services, const FactLog& facts)
      : services_(services), facts_(facts) {}

  // Returns the deadline that an earlier incarnation recorded as `times`, on this host's clock.
  // Fails if all of those hosts have rebooted.
  std::optional<Time> RestoreDeadline(const CoflowSpec& spec, std::vector<ClockTime> times);
  // Call after a commit, which yields fresh readings of the witnesses' clocks. A deadline that was
  // taken from them moves earlier if this host's clock is the slower one.
  Time CorrectDeadline(Time deadline);
  // The value for LeadFact::deadline.
  std::vector<ClockTime> ExportDeadline(Time deadline);

  // Whether the last ExportDeadline omitted the clock of a present witness.
  [[nodiscard]] bool LacksClock() const;
  // The bounds on the rates of new clocks improve with their age.
  void RestartMeasurement() { measurement_time_ = services_.now; }
  // When to commit, and to call CorrectDeadline and ExportDeadline again; or kNever.
  [[nodiscard]] Time GetCorrectionTime(Time deadline) const;

 private:
  // What a witness's clock implied for the deadline at `time`.
  struct Reading {
    uint64_t clock_id = 0;
    Time time;
    Time deadline;
  };

  // The earliest deadline by the witnesses that still have a clock of `restored_times_`.
  std::optional<Time> ReadWitnessClocks();
  // Allows for the drift of this host's clock since the last reading of the witnesses'.
  [[nodiscard]] Time GetEarliestDeadline(Time deadline) const;

  const NodeServices& services_;
  const FactLog& facts_;
  std::vector<ClockTime> restored_times_;
  std::vector<ClockTime> exported_times_;
  std::vector<Reading> first_readings_;
  Time reading_time_ = kNever;  // kNever unless the witnesses' clocks define the deadline.
  double max_drift_rate_ = kClockRateTolerance;
  Time measurement_time_ = services_.now;
};

}  // namespace coflow
