// Logs readings of this host's clock while a retention runs. After a reboot, the last one bounds
// how much of each retention had passed.
#pragma once

#include "core/replication/log_writer.h"
#include "wire/witness_frames.h"

namespace coflow {

class RetentionClock {
 public:
  RetentionClock(NodeServices& services, LogWriter& log) : services_(services), log_(log) {}

  void RestoreReading(const ClockRecord& record) { restored_reading_ = record; }
  // Converts a time from before a reboot. The result is never earlier than the true one.
  [[nodiscard]] Time ConvertTime(const ClockTime& time) const;
  // Logs readings at least until `time`, or until StopRecording.
  void RecordUntil(Time time);
  void StopRecording() { end_time_ = Time::min(); }

 private:
  void WriteReading();

  NodeServices& services_;
  LogWriter& log_;
  std::optional<ClockRecord> restored_reading_;
  bool has_written_reading_ = false;
  Time end_time_ = Time::min();
  Timer timer_{services_.timers, [this] { WriteReading(); }};
};

}  // namespace coflow
