// The daemon's metrics, as one list from which the JSON and the Prometheus forms are made.
#pragma once

#include "base/gather_requests.h"
#include "core/counters.h"
#include "net/link.h"
#include "runtime/iteration_meter.h"
#include "runtime/outcome_statistics.h"
#include "store/disk_store.h"

namespace coflow {

struct Metric {
  std::string_view section;  // "node", "link", "store", "process" or "service".
  std::string_view name;
  std::string_view help;
  bool is_counter = false;
  uint64_t value = 0;
};

struct LoopMetrics {
  uint64_t client_count = 0;
  uint64_t wakeups = 0;
  bool is_draining = false;
  bool has_write_error = false;
};

// What the event loop hands to the thread that serves an HTTP request.
struct MetricsSnapshot {
  std::vector<Metric> metrics;
  std::vector<OutcomeGroup> outcomes;
  std::optional<std::string> health_problem;  // Why the host cannot take new coflows.
  IterationMeter iterations;
  std::vector<ServiceReport> services;
  bool has_pending_repairs = false;               // unrepaired_flows or lagging_witnesses is not 0.
  std::string health_notes;                       // Follows "ok" or the problem.
  std::vector<std::string> unpublished_services;  // The other hosts may not know them yet.
};

// The metrics of one service, in the section "service".
std::vector<Metric> ListServiceMetrics(const ServiceReport& service);
// Adds the process's CPU time and memory.
std::vector<Metric> ListMetrics(const NodeMetrics& node, const LinkCounters& link,
                                const StoreMetrics& store, const LoopMetrics& loop);

}  // namespace coflow
