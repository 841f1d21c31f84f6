// The tuning constants of the ports' control loops, which docs/control-loops.md lists. Those that a
// cluster file can set are in TransportOptions.
#pragma once

#include "base/units.h"

namespace coflow {

struct PortTuning {
  using Milliseconds = std::chrono::milliseconds;
  using Microseconds = std::chrono::microseconds;

  // BaseRttMeter; journal/base-round-trip.md.
  // Probes are this far apart at first and while a path estimate limits a port, and otherwise...
  Duration min_rtt_probe_interval = Milliseconds(20);
  Duration max_rtt_probe_interval = Milliseconds(1000);  // ...this far.
  // A round trip above this multiple of the base has met a queue.
  double unqueued_rtt_multiple = 2.5;

  // QueryMonitor and BulkThrottle; journal/bulk-throttle.md.
  // A host takes part in queries for this long after a flow of one.
  Duration query_memory = Milliseconds(1000);
  // A delay is excessive above this share of the shortest timeout of the recent queries.
  double query_delay_share = 0.1;
  // Bulk coflows always get the rate that ends them after this share of their timeouts.
  double bulk_finish_share = 0.75;
  // For this long after an excess delay, the share grows slowly and may be below its initial value.
  Duration bulk_recovery_time = Milliseconds(2000);
  double initial_bulk_share = 1.0 / 64;
  double min_bulk_share = 1.0 / 4096;
  Duration fast_bulk_doubling_time = Milliseconds(100);
  Duration slow_bulk_doubling_time = Milliseconds(700);
  Duration bulk_usage_window = Milliseconds(100);  // Of the moving average of the used share.
  // Beside queries, a Ping follows a bulk coflow's bytes at least this often.
  Duration max_bulk_ping_interval = Milliseconds(5);
};

inline constexpr PortTuning kPortTuning;

}  // namespace coflow
