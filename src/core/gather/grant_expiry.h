// Tells when a lead's grant expires on this host's clock.
//
// A grant that seems too old, or whose age is unknown, permits nothing. The sender then only
// announces its reply. The GrantFrame that answers completes a round trip, which corrects the
// PeerClock for the lead's later requests too.
#pragma once

#include "core/port/ports.h"

namespace coflow {

// A grant permits sending for this long after its issue. So a sender that misses a demotion, or
// whose lead has crashed, stops using the old priority well within the 200 ms of promise P3.
inline constexpr Duration kGrantLifetime = 90ms;

// A grant can seem a whole round trip old when it arrives. The lifetime allows for this much, which
// is the limit of P3. Only the configuration can add more, because a measured delay may be a fault.
inline constexpr Duration kMaxPriorityRtt = 10ms;

// `issue_time` is on the clock of the lead's incarnation `lead_boot_id`.
inline Time ComputeGrantExpiry(Ports& ports, HostId lead, BootId lead_boot_id, Time issue_time) {
  const std::optional<Time> local_time =
      ports.GetPeers().ConvertToEarliestTime(lead, lead_boot_id, issue_time);
  const Duration path_time =
      std::max(ports.GetServices().options.initial_rtt - kMaxPriorityRtt, Duration());
  return local_time ? *local_time + kGrantLifetime + path_time : Time::min();
}

// A slow host that finds the grant of its reply expired pays its delay twice, so that grant lasts
// longer. On a clock that is 10% slow, and with kMaxPriorityRtt, it takes 188 of P3's 200 ms.
inline constexpr Duration kReplyGrantLifetime = 160ms;

// The caller's library can demote a gather 100 ms before its deadline without telling the lead, so
// the grant of a reply still ends within kGrantLifetime of the deadline. `time_left` is that of the
// gather when the grant was issued.
inline Time ExtendReplyGrant(Time expiry, Duration time_left) {
  return expiry + std::clamp(time_left, Duration::zero(), kReplyGrantLifetime - kGrantLifetime);
}

}  // namespace coflow
