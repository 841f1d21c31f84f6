#pragma once

#include <span>
#include <string>

#include "cli/connection.h"

namespace coflow {

// The timeline of `report`, and why it was demoted or missed. `competitors` holds the local reports
// of the coflows in its demotion cause.
std::string ExplainCoflow(const CoflowReport& report, std::span<const CoflowReport> competitors,
                          const HostNames& hosts);

}  // namespace coflow
