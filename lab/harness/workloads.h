// The source of a run's trace: a file or a built-in workload.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "harness/benchmark_trace.h"
#include "harness/job_options.h"

namespace coflow {

struct WorkloadOptions {
  std::string trace_path;      // If not empty, read instead of generating `name`.
  std::string name = "light";  // See ListWorkloads.
  uint32_t host_count = 16;
  double link_mbps = 100;
  uint64_t seed = 1;                      // Also selects payload content and faults.
  double load = 1;                        // Multiplies the arrival rate of a built-in workload.
  double duration_s = 5;                  // Of a built-in workload's arrivals.
  double repeat_s = 0;                    // If positive, the trace repeats until this time.
  BenchmarkTraceOptions benchmark_trace;  // For a trace_path in the coflow-benchmark format.
  JobOptions job;
};

struct WorkloadDescription {
  std::string_view name;
  std::string_view summary;
};

std::vector<WorkloadDescription> ListWorkloads();

// Validates `options`, then reads or generates the trace. Built-in workloads scale with host_count
// (at least 2) and link_mbps.
Result<Trace> LoadWorkload(const WorkloadOptions& options);

// The step of LoadWorkload that sets the replicas and decides which coflows are gathers. One that
// exceeds the limits of a gather stays a stored coflow.
Result<> AssignApis(const JobOptions& job, Trace& trace);

// The conversion functions of nlohmann::json.
void to_json(nlohmann::json&, const WorkloadOptions&);
void from_json(const nlohmann::json&, WorkloadOptions&);

}  // namespace coflow
