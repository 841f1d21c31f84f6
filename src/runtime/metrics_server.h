#pragma once

#include "runtime/metrics.h"

namespace coflow {

// Runs on a thread of the server. An empty list means that the event loop did not answer.
using MetricsSource = std::function<std::vector<Metric>()>;

// Serves Prometheus text at http://`address`/metrics while the result lives.
Result<std::shared_ptr<void>> StartMetricsServer(const std::string& address, MetricsSource source);

}  // namespace coflow
