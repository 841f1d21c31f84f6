#include "sim/simulation.h"

#include "base/error.h"
#include "sim/policies.h"
#include "sim/sharded_replay.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 10ms;
// Requests that are unfinished this long after the last deadline are violations.
constexpr Duration kCompletionTimeout = 120s;
// Lets the last releases reach their senders, so that their datagrams count.
constexpr Duration kSettlingTime = 100ms;
constexpr Duration kStartupTime = 100ms;
constexpr double kClockSkewWithFaults = 100e-6;
constexpr size_t kShardCount = 16;
// With less work, a round's synchronization costs more than threads gain.
constexpr double kMinDatagramsPerRound = 25;
constexpr double kMinDatagramsPerFlow = 2;

bool HasFaults(const SimulationOptions& options) {
  return options.has_random_faults || !options.conditions.killed_hosts.empty();
}

void ApplyNetworkConditions(const RunConditions& conditions, SimulatedCluster& cluster) {
  Fabric& fabric = cluster.GetFabric();
  fabric.ChangeImpairments([&](Impairments& impairments) { impairments.loss = conditions.loss; });
  for (const TimedValue rate : conditions.path_rates) {
    cluster.GetQueue().Schedule(Time(rate.time), [&fabric, rate] {
      fabric.ChangeImpairments([&](Impairments& impairments) {
        impairments.path_mbps = static_cast<uint64_t>(rate.value);
      });
    });
  }
}

Result<SimulatedClusterOptions> MakeClusterOptions(const SimulationOptions& options,
                                                   const Trace& trace) {
  const auto factory = GetPolicyRegistry().find(options.policy_name);
  if (factory == GetPolicyRegistry().end()) {
    std::vector<std::string> names;
    for (const auto& [name, unused] : GetPolicyRegistry()) names.push_back(name);
    return MakeError(ErrorCode::kInvalidArgument, "policy must be one of {}, got \"{}\"",
                     fmt::join(names, ", "), options.policy_name);
  }
  SimulatedClusterOptions cluster = options.cluster;
  if (cluster.fabric.port_buffer_bytes < 2 * (cluster.fabric.mtu + kFramingBytes)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "port buffer must hold two packets of mtu {}, got {} bytes",
                     cluster.fabric.mtu, cluster.fabric.port_buffer_bytes);
  }
  cluster.host_count = options.workload.host_count;
  // Simulated daemons skip the handshakes from which real ones learn the round-trip time.
  cluster.node.initial_rtt = std::max(cluster.node.initial_rtt, cluster.fabric.rtt);
  cluster.drops_gather_proposals = options.policy_name == "no-sender-proposals";
  cluster.seed = options.workload.seed;
  cluster.fabric.link_mbps = options.workload.link_mbps;
  cluster.store_kind =
      options.uses_real_store || HasFaults(options) ? StoreKind::kDisk : StoreKind::kTiming;
  if (options.has_random_faults) {
    cluster.max_clock_skew = std::max(cluster.max_clock_skew, kClockSkewWithFaults);
  }
  cluster.create_policy = [&options, &trace, factory](SimulatedCluster& owner) {
    return factory->second({trace, options.policy, owner});
  };
  return cluster;
}

// See journal/simulator-speed.md.
Result<size_t> SelectShardCount(const SimulationOptions& options, const Trace& trace) {
  const Duration round_time = options.cluster.fabric.rtt / 2;
  const bool is_divisible = !HasFaults(options) && options.policy_name == "coflow" &&
                            options.cluster.fabric.rack_size == 0 && round_time > Duration::zero();
  if (options.shard_count > 1 && !is_divisible) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} shards need the coflow policy, no faults, no racks and a positive rtt",
                     options.shard_count);
  }
  if (options.shard_count != 0) return options.shard_count;
  double datagram_count = kMinDatagramsPerFlow * static_cast<double>(trace.CountFlows());
  for (const TraceCoflow& coflow : trace.coflows) {
    datagram_count += static_cast<double>(coflow.total_bytes) / options.cluster.fabric.mtu;
  }
  const double round_count = ToSeconds(trace.GetLastStart() + 1s) / ToSeconds(round_time);
  return is_divisible && datagram_count >= kMinDatagramsPerRound * round_count ? kShardCount : 1;
}

// New nodes find their witnesses, which is not part of the workload. `bench` waits for that, but
// here run time starts with the nodes. So an idle cluster shows how many datagrams it takes.
uint64_t CountStartupDatagrams(SimulatedClusterOptions options) {
  options.create_policy = nullptr;
  SimulatedCluster cluster(std::move(options));
  cluster.RunFor(kStartupTime);
  return cluster.GetFabric().GetCounters().control_datagrams;
}

void AddSimulatorKeys(const SimulationOptions& options, const ShardTotals& totals, Time end_time,
                      nlohmann::ordered_json& json) {
  json["mode"] = "sim";
  json["policy"] = options.policy_name;
  json["simulated_s"] = ToSeconds(end_time.time_since_epoch());
  json["busiest_cpu_s"] = ToSeconds(totals.busiest_cpu_time);
  json["handler_calls_per_flow"] =
      static_cast<double>(totals.handler_call_count) / json["flows"].get<double>();
  if (auto& workers = json["workers"]; workers.is_object() && workers["capacity_s"] > 0) {
    const double capacity_s = workers["capacity_s"];
    const double wasted_s =
        ToSeconds(totals.work_time) - workers["useful_utilization"].get<double>() * capacity_s;
    workers["wasted_s"] = std::max(wasted_s, 0.0);
    workers["wasted_utilization"] = std::max(wasted_s, 0.0) / capacity_s;
  }
  json["event_count"] = totals.event_count;
#define COFLOW_ADD_COUNTER(name, help) json["counters"][#name] = totals.metrics.name;
  COFLOW_NODE_COUNTERS(COFLOW_ADD_COUNTER)
#undef COFLOW_ADD_COUNTER
}

}  // namespace

Result<SimulationResult> RunSimulation(const SimulationOptions& options, const Trace& trace) {
  if (auto valid = ValidateConditions(options.conditions, trace.host_count); !valid) {
    return tl::unexpected(valid.error());
  }
  const auto cluster_options = MakeClusterOptions(options, trace);
  if (!cluster_options) return tl::unexpected(cluster_options.error());
  const auto shard_count = SelectShardCount(options, trace);
  if (!shard_count) return tl::unexpected(shard_count.error());

  const uint64_t startup_datagram_count = CountStartupDatagrams(*cluster_options);
  std::deque<Ledger> ledgers;
  std::vector<EventSink*> sinks;
  for (size_t index = 0; index < *shard_count; ++index)
    sinks.push_back(&ledgers.emplace_back(trace));
  std::unique_ptr<HistoryWriter> history;
  if (!options.history_path.empty()) {
    auto opened = HistoryWriter::Open(options.history_path,
                                      {options.workload, trace.ComputeFingerprint()}, ledgers[0]);
    if (!opened) return tl::unexpected(opened.error());
    history = std::move(*opened);
    std::ranges::fill(sinks, history.get());
  }

  const uint64_t seed = options.workload.seed;
  ShardedReplay replay(*cluster_options, trace,
                       {.seed = seed,
                        .expect_faults = options.has_random_faults,
                        .audit_delay = options.has_random_faults ? kAuditDelay : Duration{},
                        .job = options.workload.job},
                       sinks, history ? 1 : options.thread_count);
  for (size_t index = 0; index < *shard_count; ++index) {
    ApplyNetworkConditions(options.conditions, replay.GetShard(index).cluster);
  }
  const SimulatedFaultInjector injector(
      replay.GetShard(0).cluster,
      options.has_random_faults
          ? GenerateFaults(trace, {.seed = seed, .mean_interval = options.fault_interval})
          : ListKillFaults(options.conditions, trace),
      *sinks[0], {&replay.GetShard(0).job});
  const Time limit(trace.GetLastDeadline() + kCompletionTimeout);
  while ((!replay.IsIdle() || replay.GetTime() <= injector.GetLastHealTime()) &&
         replay.GetTime() < limit) {
    replay.RunFor(kProgressInterval);
    if (!options.on_progress) continue;
    const std::chrono::duration<double> elapsed = replay.GetTime().time_since_epoch();
    options.on_progress(std::min(1.0, elapsed / (trace.GetLastStart() + 1s)));
  }
  replay.RunFor(kSettlingTime);
  if (history) {
    if (auto flushed = history->Flush(); !flushed) return tl::unexpected(flushed.error());
  }

  SimulationResult result{};
  for (Ledger& ledger : ledgers) {
    result.summary.Merge(ledger.Finish(replay.GetTime().time_since_epoch()));
  }
  for (const std::string& error : injector.GetStartErrors()) {
    result.summary.violations.Add("progress", error);
  }
  const ShardTotals totals = replay.SumCounters();
  CheckOptions check_options;
  // The baselines may collapse; that is what a comparison with them measures.
  if (!options.cluster.node.is_shedding_enabled ||
      options.workload.job.handler.worker_policy != WorkerPolicy::kNode) {
    check_options.min_complete_share = 0;
  }
  result.json = BuildResult(
      options.workload, trace, result.summary,
      {.data_datagrams = totals.fabric.data_datagrams,
       .control_datagrams = totals.fabric.control_datagrams -
                            std::min(totals.fabric.control_datagrams, startup_datagram_count),
       .dropped_datagrams = totals.fabric.port_drops + totals.fabric.socket_drops},
      check_options);
  AddSimulatorKeys(options, totals, replay.GetTime(), result.json);
  result.json["startup_datagrams"] = startup_datagram_count;
  result.json["shard_count"] = *shard_count;
  return result;
}

}  // namespace coflow
