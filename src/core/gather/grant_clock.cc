#include "core/gather/grant_clock.h"

namespace coflow {
namespace {

// Requests of one lead can be seconds apart, so only the drift of unslewed clocks is allowed for.
// Grants follow each other closely, and must keep up with any slew.
constexpr double kRequestRateTolerance = 0.001;
constexpr double kGrantRateTolerance = 0.2;

}  // namespace

Time GrantClock::Convert(HostId lead, const Reading& latest, Time earliest_time,
                         double rate_tolerance) {
  Reading& reading = readings_[lead];
  if (reading.lead_boot_id != latest.lead_boot_id) reading = latest;
  const Duration distance = latest.lead_time - reading.lead_time;
  const Time estimate =
      reading.local_time + distance + Scale(std::chrono::abs(distance), rate_tolerance);
  const Time local_time = std::min(std::max(estimate, earliest_time), latest.local_time);
  if (distance >= Duration::zero()) reading = {latest.lead_boot_id, latest.lead_time, local_time};
  return local_time;
}

Time GrantClock::ConvertRequestTime(HostId lead, BootId lead_boot_id, Time issue_time,
                                    Time latest_time) {
  return Convert(lead, {lead_boot_id, issue_time, latest_time}, Time::min(), kRequestRateTolerance);
}

Time GrantClock::ConvertGrantTime(HostId lead, BootId lead_boot_id, Time issue_time,
                                  Time earliest_time, Time latest_time) {
  return Convert(lead, {lead_boot_id, issue_time, latest_time}, earliest_time, kGrantRateTolerance);
}

}  // namespace coflow
