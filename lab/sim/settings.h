// Parameters that `coflow sim --set name=value` can change.
#pragma once

#include "sim/cluster_options.h"

namespace coflow {

// `assignment` is name=value, with a non-negative number as the value.
Result<> ApplySetting(std::string_view assignment, SimulatedClusterOptions& cluster,
                      PolicyOptions& policy);

}  // namespace coflow
