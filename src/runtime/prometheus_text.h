#pragma once

#include "runtime/metrics.h"

namespace coflow {

// Returns the body of /metrics. `snapshot` is absent if the event loop did not answer. The time
// that it takes grows with the open descriptors, so the event loop must not call it.
std::string FormatPrometheusText(const std::optional<MetricsSnapshot>& snapshot);

}  // namespace coflow
