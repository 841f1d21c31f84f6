// Tells when the grants of each lead expire on this host's clock.
//
// A frame carries the time of its issue on the lead's clock. The frame that has arrived fastest
// shows the offset between the two clocks, and so by how much any other frame was delayed. If a
// clock is being slewed, a frame can seem older than it is. That is safe: the sender then announces
// its reply, and the GrantFrame that answers the announcement corrects the offset.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/services.h"

namespace coflow {

// A grant permits sending for this long after its issue. So a sender that misses a demotion, or
// whose lead has crashed, stops using the old priority well within the 200 ms of promise P3.
inline constexpr Duration kGrantLifetime = 90ms;

class GrantClock {
 public:
  // Both return the local time at which `lead` issued a frame at its `issue_time`. The
  // caller knows that this is no later than `latest_time`, and no earlier than `earliest_time`.
  Time ConvertRequestTime(HostId lead, BootId lead_boot_id, Time issue_time, Time latest_time);
  Time ConvertGrantTime(HostId lead, BootId lead_boot_id, Time issue_time, Time earliest_time,
                        Time latest_time);

 private:
  // Simultaneous readings of the two clocks.
  struct Reading {
    BootId lead_boot_id = 0;
    Time lead_time;
    Time local_time;
  };

  Time Convert(HostId lead, const Reading& latest, Time earliest_time, double rate_tolerance);

  absl::flat_hash_map<HostId, Reading> readings_;
};

}  // namespace coflow
