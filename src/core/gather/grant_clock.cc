#include "core/gather/grant_clock.h"

namespace coflow {
namespace {

// Requests of one lead can be seconds apart, so only the drift of unslewed clocks is allowed for.
// After the second interval, that drift could extend a grant by 100 ms.
constexpr double kRequestRateTolerance = 0.0002;
constexpr Duration kMaxReadingAge = 500s;

}  // namespace

GrantClock::Reading& GrantClock::GetReading(HostId lead, BootId lead_boot_id, Time issue_time) {
  Reading& reading = readings_[lead];
  if (lead == services_.options.host) {
    reading = {lead_boot_id, issue_time, issue_time, true};
  } else if (reading.lead_boot_id != lead_boot_id) {
    const std::optional<ClockSample> sample = peers_.GetClockSample(lead);
    reading = sample ? Reading{lead_boot_id, sample->peer_time, sample->local_time, true}
                     : Reading{lead_boot_id, issue_time, services_.now};
  }
  return reading;
}

Time GrantClock::Advance(Reading& reading, Time issue_time, Time earliest_time,
                         double rate_tolerance) const {
  const Duration distance = issue_time - reading.lead_time;
  const Time estimate =
      reading.local_time + distance + Scale(std::chrono::abs(distance), rate_tolerance);
  const Time local_time = std::min(std::max(estimate, earliest_time), services_.now);
  if (distance >= Duration::zero()) {
    reading.lead_time = issue_time;
    reading.local_time = local_time;
  }
  return local_time;
}

Time GrantClock::ComputeRequestExpiry(HostId lead, BootId lead_boot_id, Time issue_time) {
  Reading& reading = GetReading(lead, lead_boot_id, issue_time);
  if (issue_time - reading.lead_time > kMaxReadingAge) reading.is_accurate = false;
  const Time local_time = Advance(reading, issue_time, Time::min(), kRequestRateTolerance);
  return reading.is_accurate ? local_time + kGrantLifetime : Time::min();
}

// Grants follow each other closely, and must keep up with any slew.
Time GrantClock::ComputeGrantExpiry(HostId lead, BootId lead_boot_id, Time issue_time,
                                    Time earliest_time) {
  Reading& reading = GetReading(lead, lead_boot_id, issue_time);
  reading.is_accurate |= services_.now < earliest_time + kGrantLifetime;
  return Advance(reading, issue_time, earliest_time, kClockRateTolerance) + kGrantLifetime;
}

}  // namespace coflow
