// Measures the gathers of healthy leads while a host, a rack or a zone has a fault; see README.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "core/services.h"
#include "process_fleet.h"
#include "sim/slow_host_run.h"

namespace coflow {
namespace {

constexpr double kMinOnTimeShare = 0.99;
constexpr double kMaxRunsPerCall = 1.1;

struct Flags {
  SlowHostLoad load;
  HostFault fault;
  std::vector<std::string> kinds{"none", "killed", "paused", "stuck", "slow"};
  std::vector<std::string> scopes{"host", "rack", "zone"};
  std::vector<double> durations_s{0.1, 1, 10};
  double handler_ms = 5;
  std::pair<double, double> timeouts_ms{20, 300};
  double cycle_ms = 100;
  bool uses_processes = false;
  bool prints_counters = false;
};

uint32_t CountVictims(const std::string& scope, uint32_t host_count) {
  const uint32_t zone_size = host_count / 3;
  if (scope == "host") return 1;
  return scope == "zone" ? zone_size : std::max(zone_size / SlowHostLoad::kRacksPerZone, 1U);
}

std::string FormatCounters(const SimulatedSlowHostResult& result) {
  const NodeMetrics& metrics = result.metrics;
  return fmt::format(
      "  retried {} lost {} hedged {} moved {} failed over {} declined {} reports {} demoted {} "
      "datagrams to a victim {:.3f}",
      metrics.requests_retried, metrics.losses_proven, metrics.requests_hedged,
      metrics.requests_moved, metrics.requests_failed_over, metrics.calls_declined,
      metrics.outlier_reports, metrics.gathers_demoted,
      result.victim_datagram_count / result.other_datagram_count);
}

// Returns whether the cell meets its targets.
bool RunCell(const Flags& flags, const HostFault& fault, const std::string& scope,
             ProcessFleet* fleet) {
  SlowHostResult result;
  std::string counters;
  if (fleet != nullptr) {
    result = fleet->RunFault(fault);
  } else {
    const auto simulated = SimulateSlowHosts(flags.load, fault, MakeSlowHostClusterOptions());
    result = static_cast<const SlowHostResult&>(simulated);
    if (flags.prints_counters) counters = FormatCounters(simulated);
  }
  const bool is_met = result.GetOnTimeShare() >= kMinOnTimeShare &&
                      result.GetRunsPerCall() <= kMaxRunsPerCall && result.corrupt_count == 0;
  fmt::print("{:<13} {:<5} {:>4} {:>7.2f} {:>5} {:>6.3f} {}{}{}\n",
             kHostFaultNames.at(static_cast<size_t>(fault.kind)), scope, fault.duration / 1.0s,
             100 * result.GetOnTimeShare(), result.shed_count, result.GetRunsPerCall(),
             is_met ? "ok" : "MISS", result.corrupt_count > 0 ? " CORRUPT" : "", counters);
  std::fflush(stdout);
  return is_met;
}

int RunMatrix(Flags& flags) {
  flags.load.mean_handler_time = Scale(1ms, flags.handler_ms);
  flags.load.min_timeout = Scale(1ms, flags.timeouts_ms.first);
  flags.load.max_timeout = Scale(1ms, flags.timeouts_ms.second);
  flags.fault.cycle_time = Scale(1ms, flags.cycle_ms);
  std::unique_ptr<ProcessFleet> fleet;
  if (flags.uses_processes) fleet = std::make_unique<ProcessFleet>(flags.load);
  fmt::print("fault         scope    s on time  shed   runs\n");
  bool are_all_met = true;
  for (const std::string& name : flags.kinds) {
    HostFault fault = flags.fault;
    fault.kind = static_cast<HostFaultKind>(std::ranges::find(kHostFaultNames, name) -
                                            kHostFaultNames.begin());
    if (fleet && fault.kind > HostFaultKind::kFailing)
      throw std::runtime_error(fmt::format("only the simulator has the fault {}", name));
    // Without a fault, one cell is enough.
    const size_t max_count = fault.kind == HostFaultKind::kNone ? 1 : SIZE_MAX;
    size_t count = 0;
    for (const std::string& scope : flags.scopes) {
      for (const double duration_s : flags.durations_s) {
        fault.victim_count = CountVictims(scope, flags.load.host_count);
        fault.duration = Scale(1s, duration_s);
        if (count++ < max_count) are_all_met &= RunCell(flags, fault, scope, fleet.get());
      }
    }
  }
  return are_all_met ? 0 : 1;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  using namespace coflow;
  Flags flags;
  SlowHostLoad& load = flags.load;
  CLI::App app("Measures the gathers of healthy leads while a host, a rack or a zone has a fault");
  app.option_defaults()->always_capture_default()->delimiter(',');
  const std::vector<std::string> kinds(kHostFaultNames.begin(), kHostFaultNames.end());
  app.add_flag("--processes", flags.uses_processes, "Run real processes, not the simulator");
  app.add_option("--faults", flags.kinds)->check(CLI::IsMember(kinds));
  app.add_option("--scopes", flags.scopes)->check(CLI::IsMember({"host", "rack", "zone"}));
  app.add_option("--durations-s", flags.durations_s)->check(CLI::Range(0.01, 60.0));
  app.add_option("--phases", flags.fault.phase_count, "The fault moves after each")
      ->check(CLI::Range(1, 1000));
  app.add_option("--factor", flags.fault.factor, "Of a slow fault")->check(CLI::PositiveNumber);
  app.add_option("--cycle-ms", flags.cycle_ms, "Of a fault that comes and goes")
      ->check(CLI::Range(1, 60'000));
  app.add_flag("--victims", flags.fault.counts_victims, "Count the gathers of the faulty leads");
  app.add_option("--timeouts-ms", flags.timeouts_ms, "The least and the largest")
      ->check(CLI::Range(1, 60'000));
  app.add_option("--hosts", load.host_count, "A multiple of 3")->check(CLI::Range(21, 9000));
  app.add_option("--leads", load.lead_count, "Further hosts that are the only leads")
      ->check(CLI::Range(0, 1000));
  app.add_option("--replicas", load.replica_count)->check(CLI::Range(1, 3));
  app.add_flag("--aligned", load.has_aligned_replicas, "Every shard lists the zones in one order");
  app.add_option("--utilization", load.utilization, "Of the workers")->check(CLI::PositiveNumber);
  app.add_option("--handler-ms", flags.handler_ms, "The mean")->check(CLI::PositiveNumber);
  app.add_option("--width", load.mean_width, "The mean shard count of a gather")
      ->check(CLI::Range(1, 1000));
  app.add_option("--workers", load.worker_count, "Of each host")->check(CLI::Range(1, 64));
  app.add_option("--reply-bytes", load.reply_bytes)->check(CLI::Range(20, 1 << 20));
  app.add_option("--seed", load.seed);
  app.add_flag("--counters", flags.prints_counters, "Print the simulated nodes' counters");
  CLI11_PARSE(app, argc, argv);
  if (load.mean_width > load.host_count) throw std::runtime_error("--width exceeds --hosts");
  return RunMatrix(flags);
} catch (const std::exception& error) {
  fmt::print(stderr, "slow_hosts_bench: {}\n", error.what());
  return 2;
}
