// Reads the trace format of github.com/coflow/coflow-benchmark, which was published with Varys
// (Chowdhury, Zhong and Stoica, SIGCOMM 2014). The first line is `port_count coflow_count`, and
// each later line is one shuffle:
//
//   id arrival_ms mapper_count mapper_port... reducer_count reducer_port:megabytes...
//
// Every mapper sends an equal part of each reducer's megabytes (2^20 bytes each).
#pragma once

#include "harness/trace.h"

namespace coflow {

struct BenchmarkTraceOptions {
  // Multiplies sizes and arrival times alike, which keeps the load of each port. The published
  // trace holds 35 TB, far more than a packet-level simulator can replay.
  double size_scale = 0.001;
  // The format has no deadlines. A coflow's timeout is this factor times the wire time of its
  // busiest port on an idle fabric, plus kBenchmarkTimeoutMargin.
  double deadline_factor = 2;

  bool operator==(const BenchmarkTraceOptions&) const = default;
};

// The time for round trips and a disk sync, which the wire time does not include.
inline constexpr Duration kBenchmarkTimeoutMargin = std::chrono::milliseconds(5);

// Whether `first_line` is two integers, which the header of a CSV trace never is.
bool IsBenchmarkTraceHeader(const std::string& first_line);
// Errors name the file, the line and the cause.
Result<Trace> ParseBenchmarkTrace(std::istream& input, std::string_view name, uint32_t host_count,
                                  double link_mbps, const BenchmarkTraceOptions& options);

}  // namespace coflow
