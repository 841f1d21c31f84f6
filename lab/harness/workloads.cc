#include "harness/workloads.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/error.h"
#include "base/units.h"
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
  double shuffle_share = 0;
  double fan_out_share = 0;
  double disjoint_share = 0;
  double straggler_share = 0;   // Of coflows: two leaves are ready after up to 60% of the timeout.
  double hot_sender_share = 0;  // Of a coflow's bytes: sent by one of two fixed hosts.
  uint32_t mean_burst_size = 1;
  double hub_rotation_s = 0;
  bool has_weights = false;
  bool has_bulk = false;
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
       .has_bulk = true},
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
  };
  return profiles;
}

class Generator {
 public:
  Generator(const Profile& profile, const WorkloadOptions& options, uint64_t seed)
      : profile_(profile),
        options_(options),
        sampler_(seed),
        hosts_(options.host_count),
        port_bytes_(2 * size_t{options.host_count}) {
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
    std::vector<double> totals(port_bytes_.size());
    for (int index = 0; index < kSampleCount; ++index) {
      DrawCoflow(profile_.hub_rotation_s * index);
      for (const TraceFlow& flow : flows_) AddToPorts(flow, totals);
    }
    const double mean_bits = 8 * std::ranges::max(totals) / kSampleCount;
    return profile_.busiest_port_load * options_.link_mbps * 1e6 / mean_bits;
  }

  Result<Trace> Generate(double coflows_per_s) {
    Trace trace{.host_count = options_.host_count};
    if (profile_.has_bulk) AddBulkShuffle(trace);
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
      const bool ends_burst = sampler_.DrawUniform() < 1 / burst_size;
      start_s += sampler_.DrawExponential((ends_burst ? burst_size : 0.02) / coflows_per_s);
    }
    trace.Normalize();
    return trace;
  }

 private:
  static void AddToPorts(const TraceFlow& flow, std::vector<double>& ports) {
    const auto wire_bytes = static_cast<double>(EstimateWireBytes(flow.bytes));
    ports[2 * flow.sender] += wire_bytes;
    ports[2 * flow.receiver + 1] += wire_bytes;
  }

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
    return static_cast<uint32_t>(std::min(sampler_.DrawExponential(500), 4000.0));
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
    for (double& share : shares) share = sampler_.DrawLogNormal(0.5);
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
    double busiest_bytes = 0;
    uint32_t last_ready_us = 0;
    for (const TraceFlow& flow : flows_) AddToPorts(flow, port_bytes_);
    for (const TraceFlow& flow : flows_) {
      busiest_bytes = std::max({busiest_bytes, std::exchange(port_bytes_[2 * flow.sender], 0),
                                std::exchange(port_bytes_[2 * flow.receiver + 1], 0)});
      last_ready_us = std::max(last_ready_us, flow.ready_us);
    }
    return ComputeWireTime(static_cast<uint64_t>(1.15 * busiest_bytes), options_.link_mbps) +
           std::chrono::microseconds(last_ready_us + 6000);
  }

  // Fills flows_ and returns a timeout that an idle fabric can meet.
  Duration DrawCoflow(double start_s) {
    constexpr int kMaxAttemptCount = 20;
    const double scale = profile_.scales_with_link ? std::min(options_.link_mbps / 100, 10.0) : 1;
    for (int attempt = 1;; ++attempt) {
      const Duration timeout = ToDuration(sampler_.DrawUniform(0.02, 0.3));
      DrawEndpoints(start_s, timeout);
      DrawSizes(scale *
                sampler_.DrawLogUniform(profile_.total_bytes.first, profile_.total_bytes.second));
      const Duration isolated_time = ComputeIsolatedTime();
      if (isolated_time <= timeout || attempt == kMaxAttemptCount) {
        return std::min(std::max(timeout, isolated_time), kMaxTimeout);
      }
    }
  }

  // Uses a tenth of each hub's port for the whole run.
  void AddBulkShuffle(Trace& trace) {
    const double timeout_s = std::max(2.0, options_.duration_s);
    const double hub_bytes = 0.1 * options_.link_mbps * 1e6 / 8 * timeout_s;
    flows_.clear();
    for (uint32_t sender = 0; sender < hub_count_; ++sender) {
      for (uint32_t receiver = 0; receiver < hub_count_; ++receiver) {
        flows_.push_back({static_cast<uint64_t>(hub_bytes / hub_count_), 0,
                          static_cast<HostId>(hosts_.size() - 1 - sender),
                          static_cast<HostId>(receiver)});
      }
    }
    trace.AddCoflow({}, ToDuration(timeout_s), 100, flows_);
  }

  const Profile& profile_;
  const WorkloadOptions& options_;
  Sampler sampler_;
  std::vector<HostId> hosts_;
  std::vector<double> port_bytes_;  // Egress and ingress of each host; zero between calls.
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

}  // namespace

std::vector<WorkloadDescription> ListWorkloads() {
  std::vector<WorkloadDescription> descriptions;
  for (const Profile& profile : GetProfiles()) descriptions.push_back(profile.description);
  return descriptions;
}

Result<Trace> LoadWorkload(const WorkloadOptions& options) {
  const double max_seconds = ToSeconds(kMaxTimeout);
  const bool is_built_in = options.trace_path.empty();
  const std::initializer_list<std::tuple<std::string_view, double, double, double>> ranges{
      {"hosts", options.host_count, is_built_in ? 2 : 1, kMaxTraceHostCount},
      {"link_mbps", options.link_mbps, 1, 1e6},
      {"load", options.load, 0.001, 1000},
      {"duration_s", options.duration_s, 0.001, max_seconds},
      {"repeat_s", options.repeat_s, 0, max_seconds}};
  for (const auto& [name, value, low, high] : ranges) {
    if (value >= low && value <= high) continue;
    return MakeError(ErrorCode::kInvalidArgument, "{} must be {} to {}, got {}", name, low, high,
                     value);
  }
  auto trace =
      is_built_in ? GenerateTrace(options) : ReadTrace(options.trace_path, options.host_count);
  if (trace && options.repeat_s > 0) {
    auto repeated = trace->Repeat(ToDuration(options.repeat_s));
    if (!repeated) return tl::unexpected(repeated.error());
  }
  return trace;
}

void to_json(nlohmann::json& json, const WorkloadOptions& options) {
  json = {{"trace_path", options.trace_path},
          {"name", options.name},
          {"host_count", options.host_count},
          {"link_mbps", options.link_mbps},
          {"seed", options.seed},
          {"load", options.load},
          {"duration_s", options.duration_s},
          {"repeat_s", options.repeat_s}};
}

void from_json(const nlohmann::json& json, WorkloadOptions& options) {
  options = {.trace_path = json.at("trace_path"),
             .name = json.at("name"),
             .host_count = json.at("host_count"),
             .link_mbps = json.at("link_mbps"),
             .seed = json.at("seed"),
             .load = json.at("load"),
             .duration_s = json.at("duration_s"),
             .repeat_s = json.at("repeat_s")};
}

}  // namespace coflow
