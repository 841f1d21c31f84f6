#include "sim/simulation.h"

#include "base/error.h"
#include "sim/policies.h"
#include "sim/trace_job.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 10ms;
// Requests that are unfinished this long after the last deadline are violations.
constexpr Duration kCompletionTimeout = 120s;
// Lets the last releases reach their senders, so that their datagrams count.
constexpr Duration kSettlingTime = 100ms;
constexpr double kClockSkewWithFaults = 100e-6;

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
  cluster.seed = options.workload.seed;
  cluster.fabric.link_mbps = options.workload.link_mbps;
  cluster.store_kind =
      options.uses_real_store || options.has_random_faults ? StoreKind::kDisk : StoreKind::kTiming;
  if (options.has_random_faults) {
    cluster.max_clock_skew = std::max(cluster.max_clock_skew, kClockSkewWithFaults);
  }
  cluster.create_policy = [&options, &trace, factory](SimulatedCluster& owner) {
    return factory->second({trace, options.policy, owner});
  };
  return cluster;
}

void AddSimulatorKeys(const SimulationOptions& options, SimulatedCluster& cluster,
                      nlohmann::ordered_json& json) {
  json["mode"] = "sim";
  json["policy"] = options.policy_name;
  json["simulated_s"] = std::chrono::duration<double>(cluster.GetTime().time_since_epoch()).count();
  json["event_count"] = cluster.GetQueue().GetEventCount();
  const NodeMetrics metrics = cluster.SumMetrics();
#define COFLOW_ADD_COUNTER(name, help) json["counters"][#name] = metrics.name;
  COFLOW_NODE_COUNTERS(COFLOW_ADD_COUNTER)
#undef COFLOW_ADD_COUNTER
}

}  // namespace

Result<SimulationResult> RunSimulation(const SimulationOptions& options, const Trace& trace) {
  auto cluster_options = MakeClusterOptions(options, trace);
  if (!cluster_options) return tl::unexpected(cluster_options.error());
  Ledger ledger(trace);
  std::unique_ptr<HistoryWriter> history;
  if (!options.history_path.empty()) {
    auto opened = HistoryWriter::Open(options.history_path,
                                      {options.workload, trace.ComputeFingerprint()}, ledger);
    if (!opened) return tl::unexpected(opened.error());
    history = std::move(*opened);
  }
  EventSink& sink = history ? static_cast<EventSink&>(*history) : ledger;
  cluster_options->on_stamp = [&sink](Time time, HostId host, const CoflowSpec& spec,
                                      StampEvent stamp) {
    sink.RecordStamp(time.time_since_epoch(), host, spec.id, stamp);
  };

  const uint64_t seed = options.workload.seed;
  SimulatedCluster cluster(std::move(*cluster_options));
  TraceJob job(cluster, trace,
               {.seed = seed,
                .expect_faults = options.has_random_faults,
                .has_fixed_senders = options.workload.has_fixed_senders},
               sink);
  const SimulatedFaultInjector injector(
      cluster,
      options.has_random_faults
          ? GenerateFaults(trace, {.seed = seed, .mean_interval = options.fault_interval})
          : std::vector<Fault>(),
      sink, {&job});
  const Time limit(trace.GetLastDeadline() + kCompletionTimeout);
  while ((!job.IsIdle() || cluster.GetTime() <= injector.GetLastHealTime()) &&
         cluster.GetTime() < limit) {
    cluster.RunFor(kProgressInterval);
    if (!options.on_progress) continue;
    const std::chrono::duration<double> elapsed = cluster.GetTime().time_since_epoch();
    options.on_progress(std::min(1.0, elapsed / (trace.GetLastStart() + 1s)));
  }
  cluster.RunFor(kSettlingTime);
  if (history) {
    if (auto flushed = history->Flush(); !flushed) return tl::unexpected(flushed.error());
  }

  SimulationResult result{.summary = ledger.Finish(cluster.GetTime().time_since_epoch())};
  for (const std::string& error : injector.GetStartErrors()) {
    result.summary.violations.Add("progress", error);
  }
  const FabricCounters& counters = cluster.GetFabric().GetCounters();
  result.json = BuildResult(options.workload, trace, result.summary,
                            {.data_datagrams = counters.data_datagrams,
                             .control_datagrams = counters.control_datagrams,
                             .dropped_datagrams = counters.port_drops + counters.socket_drops});
  AddSimulatorKeys(options, cluster, result.json);
  return result;
}

}  // namespace coflow
