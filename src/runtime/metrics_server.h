#pragma once

#include "runtime/metrics.h"

namespace coflow {

// Runs on a thread of the server. It returns nothing if the event loop does not answer in time.
// With `confirms_peers`, it calls Node::ConfirmPeers first.
using MetricsSource = std::function<std::optional<MetricsSnapshot>(bool confirms_peers)>;

// Serves /metrics and /health over HTTP at `address`, while the result lives.
Result<std::shared_ptr<void>> StartMetricsServer(const std::string& address, MetricsSource source);

}  // namespace coflow
