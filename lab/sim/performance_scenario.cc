#include "sim/performance_scenario.h"

#include <fmt/format.h>

#include "harness/random.h"
#include "harness/workload_generator.h"

namespace coflow {
namespace {

// A run has about kDatagramBudget datagrams, which take a CPU-second. It is longer if it needs that
// to reach both minimums, without which noise or the start would decide a comparison.
constexpr double kDatagramBudget = 150'000;
constexpr double kMinGathersPerRun = 2500;
constexpr double kMinTimeoutsPerRun = 10;
// Narrow gathers are cheap in datagrams, but not in CPU time.
constexpr double kMaxGathersPerRun = 12'000;
// The gathers that start within the longest timeout: in the cluster, and on each of a few callers.
constexpr double kMaxConcurrentCount = 1500;
constexpr double kMaxConcurrentCountPerCaller = 200;
constexpr double kSampleGatherCount = 500;

// Means over the gathers of a sample.
struct GatherCost {
  double datagram_count = 0;
  double busiest_host_datagram_count = 0;  // Sent and received by the host that has the most.
  double work_s = 0;
};

GatherCost MeasureGatherCost(const Trace& trace, uint32_t mtu) {
  GatherCost cost;
  std::vector<double> host_datagram_counts(trace.host_count);
  const auto gather_count = static_cast<double>(trace.coflows.size());
  for (const TraceFlow& flow : trace.flows) {
    const auto reply_bytes = static_cast<double>(EstimateWireBytes(flow.bytes));
    const double count = (1 + std::ceil(reply_bytes / mtu)) / gather_count;
    cost.datagram_count += count;
    host_datagram_counts[flow.sender] += count;
    host_datagram_counts[flow.receiver] += count;
    cost.work_s += flow.work_us / 1e6 / gather_count;
  }
  cost.busiest_host_datagram_count = std::ranges::max(host_datagram_counts);
  return cost;
}

class PerformanceScenarioBuilder {
 public:
  explicit PerformanceScenarioBuilder(uint64_t seed)
      : bottleneck_(SelectBottleneck(seed)), sampler_(HashValues(seed, 1)) {
    workload_.seed = seed;
    workload_.name = "performance-campaign";
    workload_.job.uses_gathers = true;
    options_.shard_count = 1;
  }

  Result<PerformanceScenario> Build() {
    load_ = bottleneck_ == LoadedResource::kNone ? sampler_.DrawUniform(0.05, 0.3)
                                                 : sampler_.DrawLogUniform(0.5, 2);
    Describe("{} at load {:.2f}", GetName(bottleneck_), load_);
    DrawCluster();
    DrawQueries();
    DrawTraffic();
    DrawHandlerTimes();
    const auto sample = GenerateSample();
    if (!sample) return tl::unexpected(sample.error());
    const GatherCost cost = MeasureGatherCost(*sample, options_.cluster.fabric.mtu);
    const double gathers_per_s = DrawRate(cost);
    const double gather_count =
        std::clamp(kDatagramBudget / cost.datagram_count, kMinGathersPerRun, kMaxGathersPerRun);
    workload_.duration_s =
        std::max(gather_count / gathers_per_s, kMinTimeoutsPerRun * profile_.timeout_s.second);
    DrawHotSpots();
    DrawMachineNoise();
    auto trace = GenerateTrace(profile_, workload_, gathers_per_s);
    if (!trace) return tl::unexpected(trace.error());
    Describe("{} gathers in {:.1f} s", trace->coflows.size(), workload_.duration_s);
    return AssignApis(workload_.job, *trace).map([&] {
      return PerformanceScenario{options_, std::move(*trace),
                                 fmt::format("{}", fmt::join(phrases_, "; "))};
    });
  }

 private:
  template <typename... Values>
  void Describe(fmt::format_string<Values...> format, Values&&... values) {
    phrases_.push_back(fmt::format(format, std::forward<Values>(values)...));
  }
  bool DrawChance(double probability) { return sampler_.DrawUniform() < probability; }
  uint32_t DrawOneOf(std::initializer_list<uint32_t> values) {
    return values.begin()[sampler_.DrawIndex(values.size())];
  }
  [[nodiscard]] bool IsLinkBottleneck() const {
    return bottleneck_ == LoadedResource::kIngress || bottleneck_ == LoadedResource::kEgress;
  }

  void DrawCluster() {
    JobOptions& job = workload_.job;
    workload_.host_count = DrawOneOf({12, 24, 36, 48, 72});
    job.handler.worker_count = DrawOneOf({1, 2, 4, 4, workload_.host_count <= 24 ? 16U : 4U});
    workload_.link_mbps = IsLinkBottleneck() ? DrawOneOf({50, 100, 200}) : 10'000;
    FabricOptions& fabric = options_.cluster.fabric;
    fabric.rtt = ToDuration(sampler_.DrawLogUniform(30e-6, 4e-3));
    if (DrawChance(0.3)) fabric.jitter = fabric.rtt / 4;
    Describe("{} hosts at {} Mbps; rtt {:.2f} ms{}", workload_.host_count, workload_.link_mbps,
             ToMilliseconds(fabric.rtt), fabric.jitter > Duration::zero() ? " with jitter" : "");
    job.replica_count = DrawOneOf({1, 1, 2, 3, 3});
    if (job.replica_count == 1) return;
    const bool has_groups = DrawChance(0.5);
    job.replica_layout = has_groups ? ReplicaLayout::kGroups : ReplicaLayout::kSpread;
    Describe("{} replicas, {}", job.replica_count, has_groups ? "in groups" : "spread");
  }

  void DrawQueries() {
    const double max_width =
        std::round(sampler_.DrawLogUniform(1, std::min(48.0, workload_.host_count - 1.0)));
    profile_.has_log_uniform_widths = DrawChance(0.4);
    const double min_width =
        profile_.has_log_uniform_widths ? 1 : std::ceil(max_width * sampler_.DrawUniform(0.25, 1));
    profile_.leaf_count = {min_width, max_width};
    const double min_timeout_s = sampler_.DrawLogUniform(0.02, 0.08);
    const double timeout_ratio = DrawChance(0.25) ? 1 : sampler_.DrawLogUniform(2, 10);
    profile_.timeout_s = {min_timeout_s, std::min(0.3, min_timeout_s * timeout_ratio)};
    Describe("{} to {} shards; timeouts {:.0f} to {:.0f} ms", min_width, max_width,
             profile_.timeout_s.first * 1e3, profile_.timeout_s.second * 1e3);
    profile_.has_weights = DrawChance(0.2);
    if (profile_.has_weights) Describe("weights");
    if (max_width >= 4 && !IsLinkBottleneck() && DrawChance(0.25)) {
      profile_.nested_share = DrawChance(0.5) ? 1 : 0.3;
      Describe("{:.0f}% nested", profile_.nested_share * 100);
    }
    if (DrawChance(0.3)) {
      profile_.mean_burst_size = DrawOneOf({3, 6, 12});
      profile_.bursts_share_leaves = DrawChance(0.5);
      Describe("bursts of {}{}", profile_.mean_burst_size,
               profile_.bursts_share_leaves ? " to the same hosts" : "");
    }
  }

  void DrawTraffic() {
    const double max_width = profile_.leaf_count.second;
    profile_.scales_with_link = false;
    profile_.total_bytes = {100 * max_width, 1000 * max_width};
    profile_.hub_count = DrawOneOf({0, 0, 1, 4});
    profile_.hub_skew = sampler_.DrawUniform(0, 1);
    if (IsLinkBottleneck()) {
      profile_.total_bytes = {5e3, sampler_.DrawLogUniform(100e3, 300e3)};
      profile_.size_sigma = sampler_.DrawUniform(0.2, 1.5);
      Describe("5 to {:.0f} KB", profile_.total_bytes.second / 1e3);
    }
    if (bottleneck_ == LoadedResource::kIngress || bottleneck_ == LoadedResource::kCpu) {
      profile_.hub_count = DrawOneOf({1, 2, 4});
    } else if (bottleneck_ == LoadedResource::kEgress) {
      profile_.hub_count = workload_.host_count / 2;
      profile_.hub_skew = 0;
      profile_.hot_sender_share = sampler_.DrawUniform(0.6, 0.9);
    }
    if (DrawChance(0.35)) {
      profile_.leaf_skew = sampler_.DrawUniform(0.1, 0.8);
      Describe("shard skew {:.2f}", profile_.leaf_skew);
    }
  }

  // It keeps the load: calibration uses a sample with static hot spots.
  void DrawHotSpots() {
    const double period_s = workload_.duration_s / sampler_.DrawLogUniform(3, 20);
    const bool has_hot_callers = profile_.hub_count > 1 && profile_.hub_skew > 0.5;
    if ((profile_.leaf_skew == 0 && !has_hot_callers) || DrawChance(0.5)) return;
    profile_.leaf_rotation_s = profile_.hub_rotation_s = period_s;
    Describe("hot spots move every {:.2f} s", period_s);
  }

  // Virtual machines delay packets by milliseconds, and lose their CPUs for as long.
  void DrawMachineNoise() {
    SimulatedClusterOptions& cluster = options_.cluster;
    if (DrawChance(0.15)) {
      cluster.fabric.jitter = ToDuration(sampler_.DrawLogUniform(1e-3, 5e-3));
      Describe("jitter of {:.1f} ms", ToMilliseconds(cluster.fabric.jitter));
    }
    if (DrawChance(0.15)) {
      cluster.max_steal_share = sampler_.DrawUniform(0.1, 0.6);
      cluster.steal_period = ToDuration(sampler_.DrawLogUniform(3e-3, 12e-3));
      Describe("up to {:.0f}% of a CPU stolen, {:.1f} ms at a time", cluster.max_steal_share * 100,
               ToMilliseconds(cluster.steal_period));
    }
  }

  void DrawHandlerTimes() {
    HandlerTimeDistribution& model = profile_.handler_times;
    const bool needs_workers = bottleneck_ == LoadedResource::kWorkers;
    model.occupies_worker = needs_workers || DrawChance(0.6);
    const double mean_timeout_us = (profile_.timeout_s.first + profile_.timeout_s.second) * 1e6 / 2;
    model.median_us = mean_timeout_us / sampler_.DrawLogUniform(8, 50);
    model.query_sigma = sampler_.DrawUniform(0, 0.2);
    model.shard_sigma = sampler_.DrawUniform(0, 0.25);
    model.expensive_factor = sampler_.DrawLogUniform(4, 20);
    const double expensive_share = sampler_.DrawLogUniform(0.01, 0.2);
    switch (sampler_.DrawIndex(6)) {
      case 0:
        model.query_sigma = sampler_.DrawUniform(0.6, 1.3);
        break;
      case 1:
        model.shard_sigma = sampler_.DrawUniform(0.5, 1);
        break;
      case 2:
        model.query_sigma = sampler_.DrawUniform(0.4, 1);
        model.shard_sigma = sampler_.DrawUniform(0.3, 0.7);
        break;
      case 3:
        model.expensive_query_share = expensive_share;
        break;
      case 4:
        model.expensive_call_share = expensive_share / 2;
        break;
      default:  // Nearly constant costs.
        break;
    }
    if (model.expensive_query_share + model.expensive_call_share > 0) {
      // An expensive call fits in half of the longest timeout.
      model.median_us =
          std::min(model.median_us, profile_.timeout_s.second * 1e6 / 2 / model.expensive_factor);
    }
    HandlerOptions& handler = workload_.job.handler;
    if (model.occupies_worker && DrawChance(0.25)) {
      handler.slow_host_share = sampler_.DrawUniform(0.05, 0.25);
      handler.slow_host_factor = sampler_.DrawLogUniform(1.3, 4);
    }
  }

  void DescribeHandlerTimes() {
    const HandlerTimeDistribution& model = profile_.handler_times;
    const HandlerOptions& handler = workload_.job.handler;
    Describe("{} workers; median call {:.2f} ms, sigma {:.2f} by query and {:.2f} by shard",
             model.occupies_worker ? std::to_string(handler.worker_count) : "unlimited",
             model.median_us / 1e3, model.query_sigma, model.shard_sigma);
    if (const double share = model.expensive_query_share + model.expensive_call_share; share > 0) {
      Describe("{:.1f}% of the {} cost {:.0f} times as much", share * 100,
               model.expensive_query_share > 0 ? "queries" : "calls", model.expensive_factor);
    }
    if (handler.slow_host_share > 0) {
      Describe("{:.0f}% of the hosts are {:.1f} times slower", handler.slow_host_share * 100,
               handler.slow_host_factor);
    }
  }

  [[nodiscard]] Result<Trace> GenerateSample() const {
    WorkloadOptions options = workload_;
    options.duration_s = 1;
    WorkloadProfile profile = profile_;
    profile.mean_burst_size = 1;
    return GenerateTrace(profile, options, kSampleGatherCount);
  }

  // Returns the gathers per second that put load_ on the bottleneck. If that is not the workers, it
  // also shortens the calls until the workers have spare time.
  double DrawRate(const GatherCost& cost) {
    uint32_t& worker_count = workload_.job.handler.worker_count;
    const auto get_capacity = [&] { return workload_.host_count * worker_count / cost.work_s; };
    const double max_rate = kMaxConcurrentCount / profile_.timeout_s.second;
    const double max_caller_rate = kMaxConcurrentCountPerCaller / profile_.timeout_s.second;
    double rate = 0;
    if (IsLinkBottleneck()) {
      profile_.busiest_port_load = load_;
      rate = CalibrateRate(profile_, workload_);
    } else if (bottleneck_ == LoadedResource::kCpu) {
      const double host_load = load_ / cost.busiest_host_datagram_count;
      rate = std::min(host_load / sampler_.DrawLogUniform(30e-6, 150e-6),
                      max_caller_rate * profile_.hub_count);
      options_.cluster.datagram_cpu_time = ToDuration(host_load / rate);
      Describe("{:.0f} us of CPU a datagram", host_load / rate * 1e6);
    } else {
      while (cost.work_s > 0 && load_ * get_capacity() > max_rate && worker_count > 1) {
        worker_count /= 2;
      }
      rate = load_ * (cost.work_s > 0 ? get_capacity() : max_rate);
      if (rate > max_caller_rate * profile_.hub_count) profile_.hub_count = 0;
    }
    if (bottleneck_ != LoadedResource::kWorkers && cost.work_s > 0) {
      const double utilization = rate / get_capacity();
      profile_.handler_times.median_us *=
          std::min(1.0, sampler_.DrawUniform(0.1, 0.5) / utilization);
    }
    Describe("{} callers", profile_.hub_count == 0 ? workload_.host_count : profile_.hub_count);
    DescribeHandlerTimes();
    return rate;
  }

  LoadedResource bottleneck_;
  Sampler sampler_;
  double load_ = 0;
  SimulationOptions options_;
  WorkloadOptions& workload_ = options_.workload;
  WorkloadProfile profile_;
  std::vector<std::string> phrases_;
};

}  // namespace

std::string_view GetName(LoadedResource bottleneck) {
  constexpr std::array kNames{"workers", "ingress", "egress", "cpu", "none"};
  return kNames.at(static_cast<size_t>(bottleneck));
}

LoadedResource SelectBottleneck(uint64_t seed) {
  using enum LoadedResource;
  constexpr std::array kChoices{kWorkers, kWorkers, kWorkers, kWorkers,
                                kIngress, kEgress,  kCpu,     kNone};
  return kChoices[HashValues(seed, 0) % kChoices.size()];
}

Result<PerformanceScenario> DrawPerformanceScenario(uint64_t seed) {
  return PerformanceScenarioBuilder(seed).Build();
}

}  // namespace coflow
