// The command-line options that select a workload, the behaviour of its jobs, and the conditions.
#pragma once

#include <CLI/CLI.hpp>

#include "harness/conditions.h"
#include "harness/workloads.h"

namespace coflow {

inline void AddWorkloadFlags(CLI::App& command, WorkloadOptions& options) {
  std::string workload_help = "Built-in workload, used without --trace:";
  for (const auto& [name, summary] : ListWorkloads()) {
    workload_help.append("\n").append(name).append(": ").append(summary);
  }
  auto* trace = command.add_option("--trace", options.trace_path,
                                   "CSV file with one row per flow, or a coflow-benchmark trace");
  command.add_option("--workload", options.name, workload_help)
      ->capture_default_str()
      ->excludes(trace);
  command.add_option("--hosts", options.host_count, "Number of hosts")->capture_default_str();
  command.add_option("--link-mbps", options.link_mbps, "Link rate of each host")
      ->capture_default_str();
  command.add_option("--seed", options.seed, "Seed of the workload, the payloads and the faults")
      ->capture_default_str();
  command.add_option("--load", options.load, "Arrival rate multiplier of the built-in workload")
      ->capture_default_str()
      ->excludes(trace);
  command.add_option("--duration-s", options.duration_s, "Arrival period of the built-in workload")
      ->capture_default_str()
      ->excludes(trace);
  command.add_option("--repeat-s", options.repeat_s, "Repeat the arrivals until this time");
  command
      .add_option("--size-scale", options.benchmark_trace.size_scale,
                  "Multiplier of a coflow-benchmark trace's sizes and arrival times")
      ->capture_default_str()
      ->needs(trace);
  command
      .add_option("--deadline-factor", options.benchmark_trace.deadline_factor,
                  "A coflow-benchmark coflow's timeout is this times its isolated time, plus 5 ms")
      ->capture_default_str()
      ->needs(trace);
}

// The default is the first of `choices`.
template <typename Value>
CLI::Option* AddChoiceFlag(CLI::App& command, const std::string& name, Value& value,
                           const std::vector<std::pair<std::string, Value>>& choices,
                           const std::string& help) {
  const std::map<std::string, Value> values(choices.begin(), choices.end());
  return command
      .add_option_function<std::string>(
          name, [&value, values](const std::string& text) { value = values.at(text); }, help)
      ->check(CLI::IsMember(values))
      ->default_str(choices.front().first);
}

inline void AddJobFlags(CLI::App& command, JobOptions& options) {
  const auto add_number = [&](const std::string& name, auto& value, const std::string& help) {
    command.add_option(name, value, help)->capture_default_str();
  };
  options.uses_gathers = true;
  AddChoiceFlag(command, "--api", options.uses_gathers, {{"gather", true}, {"stored", false}},
                "How to run coflows that have one receiver and a deadline of at most 1 s");
  add_number("--replicas", options.replica_count, "Hosts that can answer for each shard");
  AddChoiceFlag(command, "--replica-layout", options.replica_layout,
                {{"spread", ReplicaLayout::kSpread}, {"groups", ReplicaLayout::kGroups}},
                "Replicas on distant hosts, or groups of consecutive, identical hosts");
  AddChoiceFlag(command, "--replica-choice", options.replica_choice,
                {{"all", ReplicaChoice::kAll},
                 {"sender", ReplicaChoice::kSender},
                 {"round-robin", ReplicaChoice::kRoundRobin}},
                "Callers list all replicas, or themselves choose one");
  add_number("--workers", options.handler.worker_count,
             "Handler calls that a host runs at a time, if the trace has work_us");
  command.add_flag("--cost-hints", options.has_cost_hints,
                   "Each gather states its mean work_us, with a log-normal error of 0.4");
  add_number("--slow-host-share", options.handler.slow_host_share,
             "Share of the hosts whose workers are slow");
  add_number("--slow-host-factor", options.handler.slow_host_factor,
             "Multiplier of work_us on a slow host");
  add_number("--request-bytes", options.request_bytes, "Size of a gather's request");
  add_number("--handler-ms", options.handler.time_ms,
             "Time of a handler call, besides work_us and ready_us");
  command.add_flag("--serial-handlers", options.handler.is_serial,
                   "Each host runs one handler call at a time, so requests queue");
  add_number("--stall-share", options.handler.stall_share, "Share of handler calls that stall");
  add_number("--stall-ms", options.handler.stall_ms, "Duration of a handler's stall");
  command.add_flag("--recomputable", options.recomputable,
                   "Open stored coflows without syncs, second copies or witnesses");
  add_number("--late-release-share", options.late_release_share,
             "Share of the stored coflows that are released late");
  add_number("--late-release-s", options.late_release_s, "Delay of a late release");
}

// Returns the options that it added.
inline std::vector<CLI::Option*> AddConditionFlags(CLI::App& command, RunConditions& conditions) {
  const auto add_timed_values = [&](const std::string& name, std::vector<TimedValue>& values,
                                    const std::string& help) {
    const auto parse = [name, &values](const std::vector<std::string>& texts) {
      for (const std::string& text : texts) {
        const auto value = ParseTimedValue(name, text);
        if (!value) throw CLI::ValidationError(value.error().message);
        values.push_back(*value);
      }
    };
    return command.add_option_function<std::vector<std::string>>(name, parse, help);
  };
  return {command.add_option("--loss", conditions.loss, "Probability that a datagram is lost"),
          add_timed_values("--path-mbps", conditions.path_rates,
                           "Real rate of every port from this time on; nodes know only --link-mbps")
              ->type_name("MBPS[@SECONDS]"),
          add_timed_values("--kill", conditions.killed_hosts,
                           "Kill a host's node for the rest of the run")
              ->type_name("HOST[@SECONDS]")};
}

}  // namespace coflow
