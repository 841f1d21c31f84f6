// The racks and zones of a simulated cluster.
#pragma once

#include "base/failure_domains.h"
#include "harness/random.h"

namespace coflow {

// There are three zones. The racks differ in size, and in half of the layouts have consecutive ids.
std::vector<HostLabels> DrawLabels(Sampler& sampler, size_t host_count, size_t rack_count);

// The hosts whose `label` equals that of `host`, which is one of them.
std::vector<HostId> ListDomainHosts(const std::vector<HostLabels>& labels,
                                    std::string HostLabels::*label, HostId host);

// The rack and the zone of each host, for a log.
std::string FormatLabels(const std::vector<HostLabels>& labels);

}  // namespace coflow
