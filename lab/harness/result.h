// The result of `sim` and `bench`. docs/benchmarking.md lists the keys.
//
//   Ledger ledger(trace);                       // Optionally behind a HistoryWriter.
//   Replay replay(trace, options, client, ledger);
//   ...
//   auto result = BuildResult(workload, trace, ledger.Finish(end_time), totals);
#pragma once

#include <nlohmann/json.hpp>

#include "harness/checker.h"

namespace coflow {

// Sums over all hosts and incarnations.
struct TransportTotals {
  uint64_t data_datagrams = 0;
  uint64_t control_datagrams = 0;
  uint64_t dropped_datagrams = 0;  // At ports and sockets; injected loss excluded.
  std::optional<Duration> daemon_cpu;
  std::map<std::string, uint64_t> counters;  // Those of the nodes and their links, by name.
};

// The caller may add keys.
nlohmann::ordered_json BuildResult(const WorkloadOptions& workload, const Trace& trace,
                                   const RunSummary& summary, const TransportTotals& totals,
                                   const CheckOptions& check_options = {});

// Writes a CSV row for each coflow, unless `path` is empty.
Result<> WriteOutcomes(const Trace& trace, const RunSummary& summary, const std::string& path);

// A few lines for a terminal.
std::string FormatResult(const nlohmann::ordered_json& result);

}  // namespace coflow
