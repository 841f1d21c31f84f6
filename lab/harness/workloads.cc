#include "harness/workloads.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/error.h"
#include "base/units.h"
#include "coflow/gather.h"
#include "harness/random.h"

namespace coflow {
namespace {

// A "hub" is the single end of a fan-in or fan-out; a "leaf" is one of the many ends.
struct Profile {
  WorkloadDescription description;
  // Sets the arrival rate: the offered load of the busiest port, as a share of the link rate.
  double busiest_port_load = 1.3;
  double coflows_per_host_s = 0;                   // If positive, sets the arrival rate instead.
  double coflows_per_s = 0;                        // The same, whatever the number of hosts.
  uint32_t hub_count = 8;                          // At most half of the hosts. Zero: every host.
  double hub_skew = 0.5;                           // The exponent of the hubs' Zipf distribution.
  std::pair<double, double> leaf_count{100, 400};  // Scaled down in a smaller cluster.
  bool repeats_leaves = false;  // A smaller cluster keeps leaf_count: a host has several flows.
  std::pair<double, double> total_bytes{50e3, 5e6};
  bool scales_with_link = true;  // total_bytes is for 100 Mbps, and grows up to tenfold.
  std::pair<double, double> timeout_s{0.02, 0.3};
  double size_sigma = 0.5;     // Of the log-normal distribution of a coflow's flow sizes.
  double mean_ready_us = 500;  // Of the exponential distribution of the senders' ready times.
  // If positive, busiest_port_load is that of the 4:1 uplinks of racks with this many hosts.
  uint32_t rack_size = 0;
  double shuffle_share = 0;
  double fan_out_share = 0;
  double disjoint_share = 0;
  double straggler_share = 0;   // Of coflows: two leaves are ready after up to 60% of the timeout.
  double hot_sender_share = 0;  // Of a coflow's bytes: sent by one of two fixed hosts.
  uint32_t mean_burst_size = 1;
  double hub_rotation_s = 0;
  bool has_weights = false;
  // Of coflows: opened by user 1, with the largest weight. The others belong to user 0.
  double second_user_share = 0;
  double bulk_port_share = 0;  // The share of each hub's port that one bulk shuffle needs.
  uint32_t bulk_weight = 100;
};

const std::vector<Profile>& GetProfiles() {
  static const std::vector<Profile> profiles{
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
  };
  return profiles;
}

class Generator {
 public:
  Generator(const Profile& profile, const WorkloadOptions& options, uint64_t seed)
      : profile_(profile), options_(options), sampler_(seed), hosts_(options.host_count) {
    std::iota(hosts_.begin(), hosts_.end(), 0);
    hub_count_ = profile.hub_count == 0 ? options.host_count
                                        : std::min(profile.hub_count, options.host_count / 2);
    double sum = 0;
    for (uint32_t rank = 1; rank <= hub_count_; ++rank) {
      hub_weights_.push_back(sum += std::pow(rank, -profile.hub_skew));
    }
  }

  // Measures a sample of coflows. Returns coflows per second.
  double CalibrateRate() {
    if (profile_.coflows_per_s > 0) return profile_.coflows_per_s;
    if (profile_.coflows_per_host_s > 0) return profile_.coflows_per_host_s * options_.host_count;
    constexpr int kSampleCount = 2000;
    // A group is a rack, or one host. Only traffic between groups counts.
    const bool has_racks = profile_.rack_size > 0 && profile_.rack_size < options_.host_count;
    const size_t group_size = has_racks ? profile_.rack_size : 1;
    const double group_mbps = options_.link_mbps * (has_racks ? profile_.rack_size / 4.0 : 1);
    std::vector<double> totals(2 * hosts_.size());  // Egress and ingress of each group.
    for (int index = 0; index < kSampleCount; ++index) {
      DrawCoflow(profile_.hub_rotation_s * index);
      for (const TraceFlow& flow : flows_) {
        if (has_racks && flow.sender / group_size == flow.receiver / group_size) continue;
        const auto wire_bytes = static_cast<double>(EstimateWireBytes(flow.bytes));
        totals[flow.sender / group_size * 2] += wire_bytes;
        totals[flow.receiver / group_size * 2 + 1] += wire_bytes;
      }
    }
    const double mean_bits = 8 * std::ranges::max(totals) / kSampleCount;
    return profile_.busiest_port_load * group_mbps * 1e6 / mean_bits;
  }

  Result<Trace> Generate(double coflows_per_s) {
    Trace trace{.host_count = options_.host_count};
    if (profile_.bulk_port_share > 0) AddBulkShuffle(trace);
    const double coflow_count = coflows_per_s * options_.duration_s;
    const double row_count = coflow_count * (GetLeafRange().first + GetLeafRange().second) / 2;
    if (coflow_count > kMaxTraceCoflowCount || row_count > kMaxTraceRowCount) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "load {} and duration_s {} give about {:.0f} coflows and {:.0f} flows; the "
                       "limits are {} and {}",
                       options_.load, options_.duration_s, coflow_count, row_count,
                       kMaxTraceCoflowCount, kMaxTraceRowCount);
    }
    const double burst_size = profile_.mean_burst_size;
    double start_s = sampler_.DrawUniform(0, std::min(1 / coflows_per_s, options_.duration_s));
    while (start_s < options_.duration_s) {
      const Duration timeout = DrawCoflow(start_s);
      const uint32_t weight = profile_.has_weights ? 1U << (2 * sampler_.DrawIndex(3)) : 1;
      trace.AddCoflow(ToDuration(start_s), timeout, weight, flows_);
      if (profile_.second_user_share > 0 && sampler_.DrawUniform() < profile_.second_user_share) {
        trace.coflows.back().user = 1;
        trace.coflows.back().weight = kMaxWeight;
      }
      const bool ends_burst = sampler_.DrawUniform() < 1 / burst_size;
      start_s += sampler_.DrawExponential((ends_burst ? burst_size : 0.02) / coflows_per_s);
    }
    trace.Normalize();
    return trace;
  }

 private:
  [[nodiscard]] std::pair<double, double> GetLeafRange() const {
    if (profile_.repeats_leaves) return profile_.leaf_count;
    const double scale = std::min(1.0, (options_.host_count - 1) / profile_.leaf_count.second);
    return {std::max(1.0, profile_.leaf_count.first * scale), profile_.leaf_count.second * scale};
  }

  std::vector<HostId> DrawHubs(size_t count, double start_s) {
    const auto rotation =
        profile_.hub_rotation_s > 0 ? static_cast<uint64_t>(start_s / profile_.hub_rotation_s) : 0;
    std::vector<HostId> hubs;
    for (size_t draw = 0; draw < count; ++draw) {
      const double point = sampler_.DrawUniform(0, hub_weights_.back());
      const auto rank = std::ranges::lower_bound(hub_weights_, point) - hub_weights_.begin();
      const auto hub = static_cast<HostId>((rank + rotation) % hub_count_);
      if (std::ranges::count(hubs, hub) == 0 && hubs.size() + 1 < hosts_.size())
        hubs.push_back(hub);
    }
    return hubs;
  }

  // A partial Fisher-Yates shuffle.
  std::vector<HostId> DrawLeaves(const std::vector<HostId>& hubs) {
    const auto [low, high] = GetLeafRange();
    const auto count = static_cast<size_t>(std::lround(sampler_.DrawUniform(low, high)));
    std::vector<HostId> leaves;
    for (size_t index = 0; index < hosts_.size() && leaves.size() < count; ++index) {
      std::swap(hosts_[index], hosts_[index + sampler_.DrawIndex(hosts_.size() - index)]);
      if (std::ranges::count(hubs, hosts_[index]) == 0) leaves.push_back(hosts_[index]);
    }
    for (size_t index = 0; profile_.repeats_leaves && leaves.size() < count; ++index) {
      leaves.push_back(leaves[index]);
    }
    return leaves;
  }

  uint32_t DrawReadyMicroseconds() {
    return static_cast<uint32_t>(
        std::min(sampler_.DrawExponential(profile_.mean_ready_us), 4000.0));
  }

  void DrawEndpoints(double start_s, Duration timeout) {
    double shape = sampler_.DrawUniform();
    const auto is_shape = [&](double share) { return shape >= 0 && (shape -= share) < 0; };
    const bool is_shuffle = is_shape(profile_.shuffle_share);
    const bool is_fan_out = is_shape(profile_.fan_out_share);
    const bool is_disjoint = is_shape(profile_.disjoint_share);
    const auto hubs = DrawHubs(is_shuffle || is_disjoint ? 2 + sampler_.DrawIndex(6) : 1, start_s);
    const auto leaves = DrawLeaves(hubs);
    const bool has_stragglers = sampler_.DrawUniform() < profile_.straggler_share;
    const uint32_t hub_ready_us = DrawReadyMicroseconds();
    flows_.clear();
    for (size_t index = 0; index < leaves.size(); ++index) {
      uint32_t ready_us = DrawReadyMicroseconds();
      if (has_stragglers && index < 2) {
        ready_us = static_cast<uint32_t>(ToSeconds(timeout) * sampler_.DrawUniform(1e5, 6e5));
      }
      for (size_t hub_index = 0; hub_index < hubs.size(); ++hub_index) {
        if (is_disjoint && hub_index != index) continue;
        flows_.push_back(is_fan_out ? TraceFlow{0, hub_ready_us, hubs[hub_index], leaves[index]}
                                    : TraceFlow{0, ready_us, leaves[index], hubs[hub_index]});
      }
    }
  }

  void DrawSizes(double total_bytes) {
    std::vector<double> shares(flows_.size());
    for (double& share : shares) share = sampler_.DrawLogNormal(profile_.size_sigma);
    const double unit = total_bytes * (1 - profile_.hot_sender_share) /
                        std::accumulate(shares.begin(), shares.end(), 0.0);
    for (size_t index = 0; index < flows_.size(); ++index) {
      flows_[index].bytes = static_cast<uint64_t>(shares[index] * unit);
    }
    if (profile_.hot_sender_share > 0) {
      const auto sender = static_cast<HostId>(hosts_.size() - 1 - sampler_.DrawIndex(2));
      flows_.push_back({static_cast<uint64_t>(total_bytes * profile_.hot_sender_share),
                        DrawReadyMicroseconds(), sender, flows_.front().receiver});
    }
  }

  // The completion time on an idle fabric, with a margin.
  Duration ComputeIsolatedTime() {
    const double busiest_bytes = CountBusiestPortBytes(flows_);
    const uint32_t last_ready_us = std::ranges::max(flows_, {}, &TraceFlow::ready_us).ready_us;
    return ComputeWireTime(static_cast<uint64_t>(1.15 * busiest_bytes), options_.link_mbps) +
           std::chrono::microseconds(last_ready_us + 6000);
  }

  // Fills flows_ and returns a timeout that an idle fabric can meet.
  Duration DrawCoflow(double start_s) {
    constexpr int kMaxAttemptCount = 20;
    const double scale = profile_.scales_with_link ? std::min(options_.link_mbps / 100, 10.0) : 1;
    for (int attempt = 1;; ++attempt) {
      const Duration timeout =
          ToDuration(sampler_.DrawUniform(profile_.timeout_s.first, profile_.timeout_s.second));
      DrawEndpoints(start_s, timeout);
      DrawSizes(scale *
                sampler_.DrawLogUniform(profile_.total_bytes.first, profile_.total_bytes.second));
      const Duration isolated_time = ComputeIsolatedTime();
      if (isolated_time <= timeout || attempt == kMaxAttemptCount) {
        return std::min(std::max(timeout, isolated_time), kMaxTimeout);
      }
    }
  }

  // Uses bulk_port_share of each hub's port for the whole run.
  void AddBulkShuffle(Trace& trace) {
    const double timeout_s = std::max(2.0, options_.duration_s);
    const double hub_bytes = profile_.bulk_port_share * options_.link_mbps * 1e6 / 8 * timeout_s;
    flows_.clear();
    for (uint32_t sender = 0; sender < hub_count_; ++sender) {
      for (uint32_t receiver = 0; receiver < hub_count_; ++receiver) {
        flows_.push_back({static_cast<uint64_t>(hub_bytes / hub_count_), 0,
                          static_cast<HostId>(hosts_.size() - 1 - sender),
                          static_cast<HostId>(receiver)});
      }
    }
    trace.AddCoflow({}, ToDuration(timeout_s), profile_.bulk_weight, flows_);
  }

  const Profile& profile_;
  const WorkloadOptions& options_;
  Sampler sampler_;
  std::vector<HostId> hosts_;
  uint32_t hub_count_ = 0;
  std::vector<double> hub_weights_;  // Cumulative.
  std::vector<TraceFlow> flows_;
};

Result<Trace> GenerateTrace(const WorkloadOptions& options) {
  std::vector<std::string_view> names;
  for (const Profile& profile : GetProfiles()) {
    names.push_back(profile.description.name);
    if (profile.description.name != options.name) continue;
    // The rate is the same for every seed.
    const double rate = Generator(profile, options, 0).CalibrateRate();
    return Generator(profile, options, options.seed).Generate(rate * options.load);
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

// Decides which coflows are gathers. One that exceeds the limits of a gather stays a stored coflow.
Result<> AssignApis(const JobOptions& job, Trace& trace) {
  trace.replica_count = job.replica_count;
  for (uint32_t index = 1; index < job.replica_count; ++index) {
    if (trace.GetReplica(0, index) != 0) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "replicas {} would put two replicas of a shard on one of {} hosts",
                     job.replica_count, trace.host_count);
  }
  for (CoflowIndex index = 0; job.uses_gathers && index < trace.coflows.size(); ++index) {
    TraceCoflow& coflow = trace.coflows[index];
    coflow.is_gather =
        coflow.receiver_count == 1 && !coflow.IsBulk() && coflow.flow_count <= kMaxShardCount &&
        std::ranges::max(trace.GetFlows(index), {}, &TraceFlow::bytes).bytes <= kMaxReplyBytes;
  }
  return {};
}

}  // namespace

std::vector<WorkloadDescription> ListWorkloads() {
  std::vector<WorkloadDescription> descriptions;
  for (const Profile& profile : GetProfiles()) descriptions.push_back(profile.description);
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
      {"stall_share", job.handler.stall_share, 0, 1},
      {"stall_ms", job.handler.stall_ms, 0, 1e4},
      {"late_release_share", job.late_release_share, 0, 1},
      {"late_release_s", job.late_release_s, 0, 50}};
  for (const auto& [name, value, low, high] : ranges) {
    if (value >= low && value <= high) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{} must be {} to {}, got {}", name, low, high,
                     value);
  }
  auto trace = is_built_in ? GenerateTrace(options) : ReadTraceFile(options);
  if (!trace) return trace;
  Result<> result = AssignApis(job, *trace);
  if (result && options.repeat_s > 0) result = trace->Repeat(ToDuration(options.repeat_s));
  if (!result) return tl::unexpected(result.error());
  return trace;
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BenchmarkTraceOptions, size_scale, deadline_factor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HandlerOptions, time_ms, is_serial, stall_share, stall_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobOptions, uses_gathers, replica_count, request_bytes, handler,
                                   late_release_share, late_release_s)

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
