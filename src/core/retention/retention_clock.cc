#include "core/retention/retention_clock.h"

namespace coflow {
namespace {

constexpr Duration kClockRecordInterval = 10s;
constexpr Group kClockGroup = MakeGroup(0, GroupKind::kClock);

}  // namespace

Time RetentionClock::ConvertTime(const ClockTime& time) const {
  if (!restored_reading_ || restored_reading_->clock_id != time.clock_id) return services_.now;
  return services_.now - std::max<Duration>(restored_reading_->time - time.time, 0s);
}

void RetentionClock::RecordUntil(Time time) {
  end_time_ = std::max(end_time_, time);
  // The converted times are about to be written, and another reboot can come at once.
  if (!has_written_reading_ && restored_reading_ && !timer_.IsSet() &&
      restored_reading_->clock_id != services_.options.clock_id) {
    end_time_ = std::max(end_time_, services_.now + 1ns);
    return WriteReading();
  }
  timer_.SetIfEarlier(RoundUpToSecond(services_.now + kClockRecordInterval - 1s));
}

void RetentionClock::WriteReading() {
  Store& store = log_.GetStore();
  const bool is_needed = services_.now < end_time_;
  if (is_needed) timer_.Set(RoundUpToSecond(services_.now + kClockRecordInterval - 1s));
  if (store.GetFlowWriteError()) return;
  if (has_written_reading_ || restored_reading_) store.Drop(kClockGroup);
  has_written_reading_ = is_needed;
  if (is_needed)
    log_.AppendRecord(kClockGroup, ClockRecord{services_.options.clock_id, services_.now});
}

}  // namespace coflow
