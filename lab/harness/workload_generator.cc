#include "harness/workload_generator.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/units.h"
#include "harness/random.h"

namespace coflow {
namespace {

class Generator {
 public:
  Generator(const WorkloadProfile& profile, const WorkloadOptions& options, uint64_t seed)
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
    if (profile_.calls_per_host_s > 0) {
      return profile_.calls_per_host_s * options_.host_count / GetMeanLeafCount();
    }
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
    const HandlerTimeDistribution& times = profile_.handler_times;
    Trace trace{.host_count = options_.host_count,
                .has_work = times.median_us > 0 && times.occupies_worker};
    if (profile_.bulk_port_share > 0) AddBulkShuffle(trace);
    const double coflow_count = coflows_per_s * options_.duration_s;
    const double row_count = coflow_count * GetMeanLeafCount();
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
      if (profile_.bursts_share_leaves) burst_leaves_ = leaves_;
      if (DrawChance(profile_.nested_share)) NestFlows(weight, trace);
      trace.AddCoflow(ToDuration(start_s), timeout, weight, flows_);
      if (DrawChance(profile_.second_user_share)) {
        trace.coflows.back().user = 1;
        trace.coflows.back().weight = kMaxWeight;
      }
      const bool ends_burst = sampler_.DrawUniform() < 1 / burst_size;
      if (ends_burst) burst_leaves_.clear();
      start_s += sampler_.DrawExponential((ends_burst ? burst_size : 0.02) / coflows_per_s);
    }
    // It is drawn last, so that the other coflows are the same without it.
    if (profile_.wide_shuffle_bytes_per_host > 0) AddWideShuffle(trace);
    trace.Normalize();
    return trace;
  }

 private:
  // Draws no number for a probability of zero, so that an unused feature changes no trace.
  bool DrawChance(double probability) {
    return probability > 0 && sampler_.DrawUniform() < probability;
  }

  [[nodiscard]] double GetMeanLeafCount() const {
    const auto [low, high] = GetLeafRange();
    if (!profile_.has_log_uniform_widths || low == high) return (low + high) / 2;
    return (high - low) / std::log(high / low);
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

  // Weighted sampling without replacement: the hosts in order of exponential keys.
  void SortHostsByPopularity(double start_s) {
    const size_t host_count = hosts_.size();
    const double period_s = profile_.leaf_rotation_s;
    const uint64_t shift =
        period_s > 0 ? HashValues(static_cast<uint64_t>(start_s / period_s), 0) % host_count : 0;
    std::vector<double> keys(host_count);
    for (size_t rank = 1; rank <= host_count; ++rank) {
      keys[(shift + host_count - rank) % host_count] =
          sampler_.DrawExponential(std::pow(rank, profile_.leaf_skew));
    }
    std::ranges::sort(hosts_, {}, [&](HostId host) { return std::pair(keys[host], host); });
  }

  std::vector<HostId> DrawLeaves(const std::vector<HostId>& hubs, double start_s) {
    const auto [low, high] = GetLeafRange();
    const auto count = static_cast<size_t>(std::lround(profile_.has_log_uniform_widths
                                                           ? sampler_.DrawLogUniform(low, high)
                                                           : sampler_.DrawUniform(low, high)));
    if (profile_.leaf_skew > 0) SortHostsByPopularity(start_s);
    std::vector<HostId> leaves;
    for (size_t index = 0; index < hosts_.size() && leaves.size() < count; ++index) {
      if (profile_.leaf_skew == 0) {  // A partial Fisher-Yates shuffle.
        std::swap(hosts_[index], hosts_[index + sampler_.DrawIndex(hosts_.size() - index)]);
      }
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
    const auto& leaves = leaves_ =
        burst_leaves_.empty() ? DrawLeaves(hubs, start_s) : burst_leaves_;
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

  void DrawHandlerTimes() {
    const HandlerTimeDistribution& model = profile_.handler_times;
    if (model.median_us == 0) return;
    const auto draw_factor = [&](double sigma, bool is_expensive) {
      return sampler_.DrawLogNormal(sigma) * (is_expensive ? model.expensive_factor : 1);
    };
    const double query_us =
        model.median_us * draw_factor(model.query_sigma, DrawChance(model.expensive_query_share));
    bool has_straggler = DrawChance(model.straggler_share);
    for (TraceFlow& flow : flows_) {
      const bool is_expensive =
          std::exchange(has_straggler, false) || DrawChance(model.expensive_call_share);
      flow.ready_us = 0;
      (model.occupies_worker ? flow.work_us : flow.ready_us) =
          static_cast<uint32_t>(query_us * draw_factor(model.shard_sigma, is_expensive));
    }
  }

  // Divides the flows of a fan-in among nested gathers, and replaces them by one flow for each.
  void NestFlows(uint32_t weight, Trace& trace) {
    const auto group_size = static_cast<size_t>(std::ceil(std::sqrt(flows_.size())));
    std::vector<TraceFlow> parents;
    for (size_t first = 0; first < flows_.size(); first += group_size) {
      const auto group =
          std::span(flows_).subspan(first, std::min(group_size, flows_.size() - first));
      trace.nested_gathers.push_back({.weight = weight,
                                      .flow_count = static_cast<uint32_t>(group.size()),
                                      .first_flow = trace.flows.size()});
      trace.flows.insert(trace.flows.end(), group.begin(), group.end());
      parents.push_back({.bytes = group.front().bytes,
                         .sender = group.front().sender,
                         .receiver = group.front().receiver,
                         .nested_number = static_cast<uint32_t>(trace.nested_gathers.size())});
    }
    flows_ = std::move(parents);
  }

  // The completion time on an idle cluster, with a margin.
  Duration ComputeIsolatedTime() {
    const double busiest_bytes = CountBusiestPortBytes(flows_);
    uint32_t handler_us = 0;
    for (const TraceFlow& flow : flows_) {
      handler_us = std::max(handler_us, flow.ready_us + flow.work_us);
    }
    const uint32_t margin_us = profile_.handler_times.median_us > 0 ? handler_us / 10 + 8000 : 6000;
    return ComputeWireTime(static_cast<uint64_t>(1.15 * busiest_bytes), options_.link_mbps) +
           std::chrono::microseconds(handler_us + margin_us);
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
      DrawHandlerTimes();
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

  // From a random fifth of the hosts to as many others, with at most 400 of each.
  void AddWideShuffle(Trace& trace) {
    constexpr Duration kStart = std::chrono::seconds(10), kTimeout = std::chrono::minutes(5);
    const size_t count = std::clamp<size_t>(hosts_.size() / 5, 1, 400);
    for (size_t index = 0; index < 2 * count; ++index)
      std::swap(hosts_[index], hosts_[index + sampler_.DrawIndex(hosts_.size() - index)]);
    flows_.clear();
    for (const HostId sender : std::span(hosts_).first(count)) {
      for (const HostId receiver : std::span(hosts_).subspan(count, count))
        flows_.push_back({0, 0, sender, receiver});
    }
    DrawSizes(profile_.wide_shuffle_bytes_per_host * options_.host_count);
    trace.AddCoflow(kStart, kTimeout, profile_.bulk_weight, flows_);
  }

  const WorkloadProfile& profile_;
  const WorkloadOptions& options_;
  Sampler sampler_;
  std::vector<HostId> hosts_;
  uint32_t hub_count_ = 0;
  std::vector<double> hub_weights_;   // Cumulative.
  std::vector<HostId> leaves_;        // Of the last coflow.
  std::vector<HostId> burst_leaves_;  // If not empty, those of the next coflow.
  std::vector<TraceFlow> flows_;
};

}  // namespace

double CalibrateRate(const WorkloadProfile& profile, const WorkloadOptions& options) {
  return Generator(profile, options, /*seed=*/0).CalibrateRate();
}

Result<Trace> GenerateTrace(const WorkloadProfile& profile, const WorkloadOptions& options,
                            double coflows_per_s) {
  return Generator(profile, options, options.seed).Generate(coflows_per_s);
}

}  // namespace coflow
