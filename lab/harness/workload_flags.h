// The command-line options that select a workload.
#pragma once

#include <CLI/CLI.hpp>

#include "harness/workloads.h"

namespace coflow {

inline void AddWorkloadFlags(CLI::App& command, WorkloadOptions& options) {
  std::string workload_help = "Built-in workload, used without --trace:";
  for (const auto& [name, summary] : ListWorkloads()) {
    workload_help.append("\n").append(name).append(": ").append(summary);
  }
  auto* trace = command.add_option("--trace", options.trace_path, "CSV file with one row per flow");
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
  command.add_flag("!--movable-senders", options.has_fixed_senders,
                   "Do not promise that each flow comes from its listed host");
  command.add_option("--repeat-s", options.repeat_s, "Repeat the arrivals until this time");
}

}  // namespace coflow
