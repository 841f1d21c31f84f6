#include "harness/workloads.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "coflow/gather.h"
#include "harness/workload_generator.h"

namespace coflow {
namespace {

const std::vector<WorkloadProfile>& GetProfiles() {
  static const std::vector<WorkloadProfile> profiles{
      {.description = {"light", "every shape, at a tenth of the busiest port's rate"},
       .busiest_port_load = 0.1,
       .total_bytes = {10e3, 300e3},
       .shuffle_share = 0.15,
       .fan_out_share = 0.15,
       .disjoint_share = 0.1},
      {.description = {"fanin", "queries that overload the busiest receiver by 30%"}},
      {.description = {"incast", "up to 400 senders of about 200 bytes each, to two receivers"},
       .busiest_port_load = 0.25,
       .hub_count = 2,
       .hub_skew = 0,
       .leaf_count = {400, 400},
       .total_bytes = {50e3, 100e3},
       .scales_with_link = false},
      {.description = {"mixed", "fan-ins, fan-outs and small shuffles beside one bulk shuffle"},
       .hub_count = 16,
       .hub_skew = 0.8,
       .shuffle_share = 0.15,
       .fan_out_share = 0.15,
       .bulk_port_share = 0.1},
      {.description = {"stragglers", "fan-ins in which a few senders are ready late"},
       .busiest_port_load = 1.1,
       .straggler_share = 0.4},
      {.description = {"hot-senders", "fan-ins that two senders' egress ports limit"},
       .hub_count = 16,
       .hub_skew = 0,
       .hot_sender_share = 0.6},
      {.description = {"crossed", "shuffles whose sets of receivers overlap"},
       .busiest_port_load = 1.6,
       .hub_count = 10,
       .leaf_count = {50, 150},
       .shuffle_share = 0.9},
      {.description = {"bursts", "fan-ins that arrive in bursts of about 12"},
       .busiest_port_load = 0.8,
       .mean_burst_size = 12},
      {.description = {"hot-spots", "fan-ins whose busiest receiver changes twice a second"},
       .busiest_port_load = 0.5,
       .hub_skew = 1.5,
       .hub_rotation_s = 0.5},
      {.description = {"weights", "overloading fan-ins with weights of 1, 4 and 16"},
       .busiest_port_load = 1.8,
       .has_weights = true},
      {.description = {"search", "1.5 queries per host and second, of 50 KB to 5 MB at any rate"},
       .coflows_per_host_s = 1.5,
       .hub_count = 0,
       .scales_with_link = false,
       .shuffle_share = 0.05,
       .fan_out_share = 0.05},
      {.description = {"search-shuffle", "search, beside a shuffle of 40 MB a host in 5 minutes"},
       .coflows_per_host_s = 1.5,
       .hub_count = 0,
       .scales_with_link = false,
       .shuffle_share = 0.05,
       .fan_out_share = 0.05,
       .wide_shuffle_bytes_per_host = 40e6},
      {.description = {"aggregator", "700 queries a second to host 0, in a cluster of any size"},
       .coflows_per_s = 704,
       .hub_count = 1,
       .repeats_leaves = true,
       .scales_with_link = false},
      {.description = {"uniform",
                       "1.5 fan-ins per host and second, of 50 KB to 5 MB, without skew"},
       .coflows_per_host_s = 1.5,
       .hub_count = 0,
       .hub_skew = 0,
       .scales_with_link = false},
      {.description = {"queries", "100 fan-ins a second to host 0: 40 flows of 2 KB within 100 ms"},
       .coflows_per_s = 100,
       .hub_count = 1,
       .leaf_count = {40, 40},
       .repeats_leaves = true,
       .total_bytes = {80e3, 80e3},
       .scales_with_link = false,
       .timeout_s = {0.1, 0.1},
       .size_sigma = 0},
      {.description = {"synchronized", "400 flows of 12 KB that are ready at the same time"},
       .busiest_port_load = 0.1,
       .hub_count = 2,
       .hub_skew = 0,
       .leaf_count = {400, 400},
       .repeats_leaves = true,
       .total_bytes = {4.8e6, 4.8e6},
       .scales_with_link = false,
       .timeout_s = {0.2, 0.3},
       .size_sigma = 0,
       .mean_ready_us = 0},
      {.description = {"heavy-tailed", "fan-ins in which a few flows hold most of the bytes"},
       .size_sigma = 2.5},
      {.description = {"users",
                       "user 0 offers 30% of a port, and user 1 offers 270% at top weight"},
       .busiest_port_load = 3,
       .hub_count = 2,
       .hub_skew = 0,
       .second_user_share = 0.9},
      {.description = {"large-bulk",
                       "fan-ins beside a heavy shuffle that needs 55% of their ports"},
       .busiest_port_load = 0.8,
       .hub_count = 4,
       .hub_skew = 0,
       .bulk_port_share = 0.55,
       .bulk_weight = 100'000},
      {.description = {"racks", "fan-ins that overload the 4:1 uplinks of 40-host racks by 30%"},
       .hub_count = 0,
       .hub_skew = 0,
       .rack_size = 40},
      {.description = {"compute", "fan-ins that need 105% of 4 workers; queries differ in cost"},
       .calls_per_host_s = 558,
       .hub_count = 0,
       .total_bytes = {50e3, 1e6},
       .scales_with_link = false,
       .handler_times = {.median_us = 5000}},
      {.description = {"compute-noisy", "like compute, but a query's shards differ in cost"},
       .calls_per_host_s = 558,
       .hub_count = 0,
       .total_bytes = {50e3, 1e6},
       .scales_with_link = false,
       .handler_times = {.median_us = 5000, .query_sigma = 0.6, .shard_sigma = 0.7}},
      {.description = {"compute-skewed", "like compute at 79%, but some shards are more popular"},
       .calls_per_host_s = 418.5,
       .hub_count = 0,
       .total_bytes = {50e3, 1e6},
       .scales_with_link = false,
       .leaf_skew = 0.15,
       .handler_times = {.median_us = 5000}},
      {.description = {"varied-handlers", "40 callers, whose queries differ in handler latency"},
       .coflows_per_s = 1500,
       .hub_count = 40,
       .hub_skew = 0.6,
       .scales_with_link = false,
       .handler_times = {.median_us = 6000, .occupies_worker = false, .straggler_share = 0.05}},
  };
  return profiles;
}

Result<Trace> GenerateBuiltInTrace(const WorkloadOptions& options) {
  std::vector<std::string_view> names;
  for (const WorkloadProfile& profile : GetProfiles()) {
    names.push_back(profile.description.name);
    if (profile.description.name != options.name) continue;
    return GenerateTrace(profile, options, CalibrateRate(profile, options) * options.load);
  }
  return MakeError(ErrorCode::kInvalidArgument, "workload must be one of {}, got \"{}\"",
                   fmt::join(names, ", "), options.name);
}

Result<Trace> ReadTraceFile(const WorkloadOptions& options) {
  const std::string& path = options.trace_path;
  std::ifstream input(path, std::ios::binary);
  if (!input) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot open trace {}: {}", path,
                     std::strerror(errno));
  }
  // A pipe cannot seek, so the first bytes are taken from the stream's buffer and put back.
  std::string prefix(64, '\0');
  input.peek();
  prefix.resize(input.readsome(prefix.data(), std::ssize(prefix)));
  for (size_t count = 0; count < prefix.size(); ++count) input.unget();
  if (IsBenchmarkTraceHeader(prefix.substr(0, prefix.find('\n')))) {
    return ParseBenchmarkTrace(input, path, options.host_count, options.link_mbps,
                               options.benchmark_trace);
  }
  if (options.benchmark_trace != BenchmarkTraceOptions{}) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{}: line 1: size_scale and deadline_factor need a coflow-benchmark trace, "
                     "whose first line is \"port_count coflow_count\"",
                     path);
  }
  return ParseTrace(input, path, options.host_count);
}

}  // namespace

Result<> AssignApis(const JobOptions& job, Trace& trace) {
  trace.replica_count = job.replica_count;
  trace.replica_layout = job.replica_layout;
  if (job.replica_layout == ReplicaLayout::kGroups && trace.host_count % job.replica_count != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "replica_layout groups needs hosts to be a multiple of replicas {}, got {}",
                     job.replica_count, trace.host_count);
  }
  for (uint32_t index = 1; index < job.replica_count; ++index) {
    if (trace.GetReplica(0, index) != 0) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "replicas {} would put two replicas of a shard on one of {} hosts",
                     job.replica_count, trace.host_count);
  }
  for (TraceCoflow& coflow : trace.coflows) coflow.is_recomputable = job.recomputable;
  for (CoflowIndex index = 0; job.uses_gathers && index < trace.coflows.size(); ++index) {
    TraceCoflow& coflow = trace.coflows[index];
    coflow.is_gather =
        coflow.receiver_count == 1 && !coflow.IsBulk() && coflow.flow_count <= kMaxShardCount &&
        std::ranges::max(trace.GetFlows(index), {}, &TraceFlow::bytes).bytes <= kMaxReplyBytes;
  }
  return {};
}

std::vector<WorkloadDescription> ListWorkloads() {
  std::vector<WorkloadDescription> descriptions;
  for (const WorkloadProfile& profile : GetProfiles()) descriptions.push_back(profile.description);
  return descriptions;
}

Result<Trace> LoadWorkload(const WorkloadOptions& options) {
  const double max_seconds = ToSeconds(kMaxTimeout);
  const JobOptions& job = options.job;
  const bool is_built_in = options.trace_path.empty();
  const std::initializer_list<std::tuple<std::string_view, double, double, double>> ranges{
      {"hosts", options.host_count, is_built_in ? 2 : 1, kMaxTraceHostCount},
      {"link_mbps", options.link_mbps, 1, 1e6},
      {"load", options.load, 0.001, 1000},
      {"duration_s", options.duration_s, 0.001, max_seconds},
      {"repeat_s", options.repeat_s, 0, max_seconds},
      {"size_scale", options.benchmark_trace.size_scale, 1e-9, 1},
      {"deadline_factor", options.benchmark_trace.deadline_factor, 1, 1e6},
      {"replicas", job.replica_count, 1, kMaxReplicaCount},
      {"request_bytes", job.request_bytes, 0, kMaxRequestBytes},
      {"handler_ms", job.handler.time_ms, 0, 1e4},
      {"workers", job.handler.worker_count, 1, kMaxHandlerThreadCount},
      {"slow_host_share", job.handler.slow_host_share, 0, 1},
      {"slow_host_factor", job.handler.slow_host_factor, 1, 1000},
      {"stall_share", job.handler.stall_share, 0, 1},
      {"stall_ms", job.handler.stall_ms, 0, 1e4},
      {"late_release_share", job.late_release_share, 0, 1},
      {"late_release_s", job.late_release_s, 0, 50}};
  for (const auto& [name, value, low, high] : ranges) {
    if (value >= low && value <= high) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{} must be {} to {}, got {}", name, low, high,
                     value);
  }
  auto trace = is_built_in ? GenerateBuiltInTrace(options) : ReadTraceFile(options);
  if (!trace) return trace;
  Result<> result = AssignApis(job, *trace);
  if (result && options.repeat_s > 0) result = trace->Repeat(ToDuration(options.repeat_s));
  if (!result) return tl::unexpected(result.error());
  return trace;
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BenchmarkTraceOptions, size_scale, deadline_factor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HandlerOptions, time_ms, worker_count, is_serial, worker_policy,
                                   stall_share, stall_ms, slow_host_share, slow_host_factor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobOptions, uses_gathers, replica_count, replica_layout,
                                   replica_choice, request_bytes, has_cost_hints, handler,
                                   late_release_share, late_release_s, recomputable)

#define COFLOW_VISIT_WORKLOAD_FIELDS(visit)                                                   \
  NLOHMANN_JSON_PASTE(visit, trace_path, name, host_count, link_mbps, seed, load, duration_s, \
                      repeat_s, benchmark_trace, job)

// The library's macros fix the names of the parameters.
void to_json(nlohmann::json& nlohmann_json_j, const WorkloadOptions& nlohmann_json_t) {
  COFLOW_VISIT_WORKLOAD_FIELDS(NLOHMANN_JSON_TO)
}

void from_json(const nlohmann::json& nlohmann_json_j, WorkloadOptions& nlohmann_json_t) {
  COFLOW_VISIT_WORKLOAD_FIELDS(NLOHMANN_JSON_FROM)
}

#undef COFLOW_VISIT_WORKLOAD_FIELDS

}  // namespace coflow
