// Real hosts have their own CPUs. When hundreds of daemons share a machine, the kernel moves each
// at nearly every wake-up and lets the senders that a receiver wakes preempt it, so the result
// would measure that scheduler. See journal/cpu-placement.md.
#pragma once

#include <map>

#include "bench/allowed_cpus.h"
#include "harness/trace.h"

namespace coflow {

// Gives each of `hosts` one of `cpus`, so that the estimated loads are even. Omits a host that
// needs more than one CPU's share, and all of them unless many hosts nearly fill many CPUs.
std::map<HostId, int> PlaceHosts(const Trace& trace, std::vector<HostId> hosts,
                                 std::span<const int> cpus);

}  // namespace coflow
