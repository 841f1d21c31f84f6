// Translates what a lead says about a gather to the clock of the host that hears it.
#pragma once

#include "core/port/ports.h"
#include "wire/gather_frames.h"

namespace coflow {

// A grant permits sending for this long after the lead issued it. So a sender that misses a
// demotion, or whose lead has crashed, stops using the old priority well within P3's 200 ms. The
// value leaves room for clocks that run 10% apart.
inline constexpr Duration kGrantLifetime = 90ms;

// The local time at which the lead's clock showed `issue_time`, which a frame from `peer` carried.
// It is never too early. It is earlier than now if previous frames prove that this one was delayed.
Time EstimateIssueTime(Ports& ports, HostId peer, HostId lead, BootId lead_boot_id,
                       Time issue_time);

// The spec by which ports plan a gather. `deadline` is on the lead's clock.
CoflowSpec MakeGatherSpec(const GatherId& gather, const RequestBody& body, Time deadline);

}  // namespace coflow
