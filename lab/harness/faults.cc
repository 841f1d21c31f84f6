#include "harness/faults.h"

#include <algorithm>

#include "base/error.h"

namespace coflow {
namespace {

constexpr std::array<std::string_view, kFaultKindCount> kFaultNames{"kill",
                                                                    "power-loss",
                                                                    "pause",
                                                                    "empty-disk",
                                                                    "old-disk",
                                                                    "partition",
                                                                    "partition-outbound",
                                                                    "partition-inbound",
                                                                    "loss",
                                                                    "duplication",
                                                                    "reordering",
                                                                    "corruption",
                                                                    "slow-disk",
                                                                    "full-disk",
                                                                    "client-restart"};

HostId DrawVictim(const Trace& trace, Duration time, Sampler& sampler) {
  if (sampler.DrawIndex(2) == 0) return sampler.DrawIndex(trace.host_count);
  const auto next = std::ranges::upper_bound(trace.coflows, time, {}, &TraceCoflow::start);
  const CoflowIndex coflow = std::max<ptrdiff_t>(next - trace.coflows.begin() - 1, 0);
  const auto flows = trace.GetFlows(coflow);
  const TraceFlow& flow = flows[sampler.DrawIndex(flows.size())];
  return std::array{trace.coflows[coflow].lead, flow.receiver, flow.sender}[sampler.DrawIndex(3)];
}

double DrawIntensity(FaultKind kind, Sampler& sampler) {
  if (kind == FaultKind::kSlowDisk) return sampler.DrawLogUniform(0.005, 0.3);
  const bool is_impairment = kind >= FaultKind::kLoss && kind <= FaultKind::kCorruption;
  return is_impairment ? sampler.DrawLogUniform(0.01, 0.5) : 0;
}

// The share of the other hosts that join the victim.
double DrawGroupShare(FaultKind kind, Sampler& sampler) {
  if (kind < FaultKind::kPartition || kind > FaultKind::kCorruption) return 0;
  return std::array{0.0, 0.0, 0.05, IsPartition(kind) ? 0.5 : 0.2}[sampler.DrawIndex(4)];
}

}  // namespace

std::vector<Fault> GenerateFaults(const Trace& trace, const FaultScheduleOptions& options) {
  const auto period = static_cast<double>(trace.GetLastStart().count());
  const double mean_interval = options.mean_interval > Duration::zero()
                                   ? static_cast<double>(options.mean_interval.count())
                                   : std::clamp(period / 25, 1e6, 1e9);
  const auto min_duration = static_cast<double>(std::max<int64_t>(options.min_duration.count(), 1));
  const double max_duration =
      std::max(min_duration, options.max_duration > Duration::zero()
                                 ? static_cast<double>(options.max_duration.count())
                                 : 2 * mean_interval);
  const Duration last_heal(static_cast<int64_t>(0.85 * period));
  Sampler sampler(HashValues(options.seed, kFaultKindCount));
  std::vector<Duration> busy_until(trace.host_count, Duration::min());
  Duration partitioned_until = Duration::min();
  std::vector<Fault> faults;
  for (double time = sampler.DrawUniform(0, mean_interval);
       time + min_duration < static_cast<double>(last_heal.count());
       time += mean_interval * sampler.DrawUniform(0.1, 1.9)) {
    Fault fault{.kind = options.kinds.empty()
                            ? static_cast<FaultKind>(sampler.DrawIndex(kFaultKindCount))
                            : options.kinds[sampler.DrawIndex(options.kinds.size())],
                .start = Duration(static_cast<int64_t>(time))};
    const Duration duration(
        static_cast<int64_t>(sampler.DrawLogUniform(min_duration, max_duration)));
    fault.duration = std::min(duration, last_heal - fault.start);
    fault.intensity = DrawIntensity(fault.kind, sampler);
    const HostId victim = DrawVictim(trace, fault.start, sampler);
    const double group_share = DrawGroupShare(fault.kind, sampler);
    if (busy_until[victim] >= fault.start) continue;
    if (IsPartition(fault.kind)) {
      if (partitioned_until >= fault.start) continue;
      partitioned_until = fault.start + fault.duration;
    }
    for (uint32_t host = 0; host < trace.host_count; ++host) {
      const bool joins =
          group_share > 0 && busy_until[host] < fault.start && sampler.DrawUniform() < group_share;
      if (host != victim && !joins) continue;
      fault.hosts.push_back(host);
      busy_until[host] = fault.start + fault.duration;
    }
    faults.push_back(std::move(fault));
  }
  return faults;
}

RestoreKind DrawRestoreKind(Sampler& sampler, bool may_keep_id) {
  using enum RestoreKind;
  if (may_keep_id && sampler.DrawIndex(2) == 0) return kUndeclaredBlocks;
  return std::array{kFiles, kDeclaredBlocks,
                    kOverwrittenFiles}[sampler.DrawIndex(may_keep_id ? 3 : 2)];
}

std::string_view GetName(FaultKind kind) { return kFaultNames.at(static_cast<size_t>(kind)); }

std::string_view GetName(RestoreKind kind) {
  constexpr std::array<std::string_view, 4> kNames{"files", "declared-blocks", "undeclared-blocks",
                                                   "overwritten-files"};
  return kNames.at(static_cast<size_t>(kind));
}

Result<FaultKind> ParseFaultKind(std::string_view name) {
  const auto* entry = std::ranges::find(kFaultNames, name);
  if (entry != kFaultNames.end()) return static_cast<FaultKind>(entry - kFaultNames.begin());
  return MakeError(ErrorCode::kInvalidArgument, "fault must be one of {}, got \"{}\"",
                   fmt::join(kFaultNames, ", "), name);
}

}  // namespace coflow
