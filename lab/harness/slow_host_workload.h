// The load and the faults of the slow-host matrix, which the simulator and real processes share.
// See lab/benchmarks/slow_hosts/README.md.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "coflow/types.h"
#include "harness/random.h"

namespace coflow {

enum class HostFaultKind : uint8_t {
  kNone,
  kKilled,
  kPaused,
  kStuck,    // No handler returns until the fault ends.
  kSlow,     // Handlers take `factor` times as long.
  kFailing,  // Handlers return kInternal.
  // Only the simulator has the others.
  kSlowCpu,       // Each datagram takes `factor` times as much CPU time.
  kShortPauses,   // The host is paused for 30% of every cycle.
  kDelayedLink,   // Its datagrams take 3 ms times `factor` longer.
  kNarrowLink,    // Its ports carry 10 Mbps.
  kFlappingLink,  // It is cut off for half of every cycle.
  kCutPairs,      // It is cut off from a random third of the other hosts.
  kOneWayCuts,    // The same, but only for the datagrams that it sends.
  kLossyLink,     // It loses 30% of its datagrams in each direction.
  kStarved,       // The host is paused for 95% of every cycle.
  kPartlyStuck,   // The handlers of a quarter of its calls do not return until the fault ends.
  kSlowBursts,    // Handlers take `factor` times as long in half of every cycle.
};
inline constexpr std::array<std::string_view, 17> kHostFaultNames{
    "none",         "killed",       "paused",       "stuck",        "slow",          "failing",
    "slow-cpu",     "short-pauses", "delayed-link", "narrow-link",  "flapping-link", "cut-pairs",
    "one-way-cuts", "lossy-link",   "starved",      "partly-stuck", "slow-bursts"};

struct HostFault {
  // The hosts that have the fault in its `phase`. They are consecutive, like a rack or a zone.
  [[nodiscard]] std::vector<HostId> ListVictims(int64_t phase, uint32_t host_count) const {
    std::vector<HostId> victims;
    for (uint32_t index = 0; index < victim_count; ++index)
      victims.push_back((phase * victim_count + index) % host_count);
    return victims;
  }
  [[nodiscard]] Duration GetPhaseTime() const { return duration / phase_count; }
  // Whether a gather that `lead` starts `offset` after the fault's start counts in the result.
  [[nodiscard]] bool CountsGather(HostId lead, Duration offset, uint32_t host_count) const {
    if (offset < -kLeadIn || offset > duration + kAftermath) return false;
    for (int64_t phase = 0; phase < phase_count; ++phase) {
      const Duration phase_offset = offset - phase * GetPhaseTime();
      const bool is_near = phase_count == 1 || (phase_offset > -kLeadMargin &&
                                                phase_offset < GetPhaseTime() + kLeadMargin);
      const bool is_victim =
          (lead + host_count - phase * victim_count % host_count) % host_count < victim_count;
      if (is_near && is_victim && lead < host_count && AffectsLeads())
        return counts_victims && offset <= duration;
    }
    return !counts_victims;
  }
  [[nodiscard]] bool AffectsLeads() const {
    using enum HostFaultKind;
    return kind != kNone && kind != kStuck && kind != kSlow && kind != kFailing &&
           kind != kPartlyStuck && kind != kSlowBursts;
  }

  // The result covers the gathers that start from kLeadIn before the fault to kAftermath after it.
  static constexpr Duration kLeadIn = std::chrono::milliseconds(20);
  static constexpr Duration kAftermath = std::chrono::seconds(2);
  // A host that a moving fault visits is no healthy lead for this long before and afterwards.
  static constexpr Duration kLeadMargin = std::chrono::milliseconds(300);

  HostFaultKind kind = HostFaultKind::kNone;
  uint32_t victim_count = 1;
  Duration duration = std::chrono::seconds(1);
  int64_t phase_count = 1;  // The fault moves to the next hosts after each phase.
  double factor = 10;
  Duration cycle_time = std::chrono::milliseconds(100);  // Of the faults that come and go.
  bool counts_victims = false;  // The result covers the victims' own gathers instead of the others.
};

struct SlowHostLoad {
  static constexpr uint32_t kRacksPerZone = 3;

  uint32_t host_count = 198;  // A multiple of 3. Each third is a zone.
  // If this is positive, that many further hosts are the only leads. Otherwise every host leads.
  uint32_t lead_count = 0;
  uint32_t replica_count = 3;
  // Whether every shard lists its replicas in the order of the zones, so that a whole gather goes
  // to one zone. Otherwise each starts at another zone.
  bool has_aligned_replicas = false;
  uint32_t worker_count = 4;
  double utilization = 0.5;  // Of the workers.
  Duration mean_handler_time = std::chrono::milliseconds(5);
  Duration min_timeout = std::chrono::milliseconds(20);
  Duration max_timeout = std::chrono::milliseconds(300);
  uint32_t mean_width = 40;
  uint32_t reply_bytes = 1000;
  double hot_shard_factor = 1;  // The calls of the first shard take this multiple on every replica.
  uint64_t seed = 1;
};

struct SlowHostQuery {
  uint64_t seed = 0;
  Duration timeout{};
  std::vector<uint32_t> shard_ids;
};

class SlowHostWorkload {
 public:
  explicit SlowHostWorkload(const SlowHostLoad& load) : load_(load) {
    double sum = 0;
    for (uint32_t rank = 1; rank <= kShardsPerHost * load.host_count; ++rank)
      cumulative_weights_.push_back(sum += std::pow(rank, -kZipfExponent));
  }

  [[nodiscard]] HostId GetTotalHostCount() const {
    return static_cast<HostId>(load_.host_count + load_.lead_count);
  }
  [[nodiscard]] bool IsLead(HostId host) const {
    return load_.lead_count == 0 || host >= load_.host_count;
  }
  // The time from one query of a lead to its next.
  Duration DrawInterval(Sampler& sampler) const {
    const double lead_count = load_.lead_count > 0 ? load_.lead_count : load_.host_count;
    const double busy_worker_count = load_.utilization * load_.host_count * load_.worker_count;
    return ScaleTime(load_.mean_handler_time,
                     sampler.DrawExponential(lead_count * load_.mean_width / busy_worker_count));
  }
  SlowHostQuery DrawQuery(Sampler& sampler) const {
    SlowHostQuery query{sampler.DrawIndex(UINT64_MAX),
                        load_.min_timeout + ScaleTime(load_.max_timeout - load_.min_timeout,
                                                      sampler.DrawUniform(0, 1))};
    const uint64_t width = (load_.mean_width + 1) / 2 + sampler.DrawIndex(load_.mean_width | 1);
    while (query.shard_ids.size() < width) {
      const double position = sampler.DrawUniform(0, cumulative_weights_.back());
      const auto id = static_cast<uint32_t>(
          std::ranges::lower_bound(cumulative_weights_, position) - cumulative_weights_.begin());
      if (std::ranges::count(query.shard_ids, id) == 0) query.shard_ids.push_back(id);
    }
    return query;
  }
  [[nodiscard]] std::vector<HostId> ListReplicas(uint32_t shard_id) const {
    const uint32_t zone_size = load_.host_count / 3;
    std::vector<HostId> replicas;
    for (uint32_t index = 0; index < load_.replica_count; ++index) {
      const uint32_t zone = (index + (load_.has_aligned_replicas ? 0 : shard_id / zone_size)) % 3;
      replicas.push_back(zone * zone_size +
                         (shard_id + zone * (shard_id / zone_size * 7 + 1)) % zone_size);
    }
    return replicas;
  }
  // It is the same on every replica.
  [[nodiscard]] Duration GetHandlerTime(uint64_t query_seed, uint32_t shard_id) const {
    const auto draw_factor = [&](uint64_t stream, double sigma) {
      const double normal =
          std::sqrt(-2 * std::log1p(-ConvertHashToShare(HashValues(query_seed, stream, 1)))) *
          std::cos(2 * std::numbers::pi * ConvertHashToShare(HashValues(query_seed, stream, 2)));
      return std::exp(sigma * normal - sigma * sigma / 2);
    };
    return ScaleTime(load_.mean_handler_time, draw_factor(UINT64_MAX, kQuerySigma) *
                                                  draw_factor(shard_id, kShardSigma) *
                                                  (shard_id == 0 ? load_.hot_shard_factor : 1));
  }

  static Duration ScaleTime(Duration time, double factor) {
    return Duration(std::llround(factor * static_cast<double>(time.count())));
  }

 private:
  static constexpr uint32_t kShardsPerHost = 3;
  static constexpr double kZipfExponent = 0.4;
  static constexpr double kQuerySigma = 0.3;
  static constexpr double kShardSigma = 0.2;

  SlowHostLoad load_;
  std::vector<double> cumulative_weights_;
};

// Of the gathers that HostFault::CountsGather selects.
struct SlowHostResult {
  [[nodiscard]] double GetOnTimeShare() const { return 1.0 * on_time_count / gather_count; }
  [[nodiscard]] double GetRunsPerCall() const { return 1.0 * run_count / call_count; }

  uint64_t gather_count = 0;
  uint64_t on_time_count = 0;
  uint64_t shed_count = 0;
  uint64_t call_count = 0;
  uint64_t run_count = 0;      // Of handlers.
  uint64_t corrupt_count = 0;  // Replies with other bytes than expected.
};

}  // namespace coflow
