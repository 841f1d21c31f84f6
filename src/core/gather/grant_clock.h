// Tells when the grants of each lead expire on this host's clock.
//
// A frame carries the time of its issue on the lead's clock. The handshake, or a frame that arrived
// faster, shows the offset between the two clocks, and so by how much any other frame was delayed.
// A request grants nothing if it seems too old, or if the offset is too old to tell. The sender
// then only announces its reply, and the GrantFrame that answers the announcement corrects the
// offset.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/peer/peers.h"

namespace coflow {

// A grant permits sending for this long after its issue. So a sender that misses a demotion, or
// whose lead has crashed, stops using the old priority well within the 200 ms of promise P3.
inline constexpr Duration kGrantLifetime = 90ms;

class GrantClock {
 public:
  GrantClock(const NodeServices& services, Peers& peers) : services_(services), peers_(peers) {}

  // In both methods, `issue_time` is on the lead's clock and the result on this host's.
  Time ComputeRequestExpiry(HostId lead, BootId lead_boot_id, Time issue_time);
  // For a GrantFrame, which the lead cannot have issued before the local `earliest_time`.
  Time ComputeGrantExpiry(HostId lead, BootId lead_boot_id, Time issue_time, Time earliest_time);

 private:
  // Simultaneous readings of the two clocks.
  struct Reading {
    BootId lead_boot_id = 0;
    Time lead_time;
    Time local_time;
    bool is_accurate = false;  // A round trip has confirmed it, with no long silence since.
  };

  Reading& GetReading(HostId lead, BootId lead_boot_id, Time issue_time);
  // Returns the local time of `issue_time`, and moves `reading` there.
  Time Advance(Reading& reading, Time issue_time, Time earliest_time, double rate_tolerance) const;

  const NodeServices& services_;
  Peers& peers_;
  absl::flat_hash_map<HostId, Reading> readings_;
};

}  // namespace coflow
