#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <iostream>

#include "base/error.h"
#include "bench/bench.h"
#include "cli/command.h"
#include "cli/interrupt.h"
#include "cli/progress.h"
#include "cluster/cluster_files.h"
#include "cluster/cluster_flags.h"
#include "commands/report_file.h"
#include "harness/workload_flags.h"

namespace coflow {
namespace {

Result<ExitCode> PrintBenchResult(const Output& output, const ReportOption& report,
                                  const nlohmann::ordered_json& result) {
  output.PrintResult(result, FormatResult(result));
  return report.Write("bench", result).map([&] {
    return result.at("violations") == 0 ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  });
}

// Loads the trace of a finished run.
Result<Trace> ReloadTrace(HistoryHeader header, const std::string& trace_path) {
  if (!trace_path.empty()) header.workload.trace_path = trace_path;
  auto trace = LoadWorkload(header.workload);
  if (!trace || trace->ComputeFingerprint() == header.trace_fingerprint) return trace;
  return MakeError(
      ErrorCode::kInvalidArgument, "the run used another trace than \"{}\"; see --trace",
      header.workload.trace_path.empty() ? header.workload.name : header.workload.trace_path);
}

void AddTraceOverride(CLI::App& app, std::string& trace_path) {
  app.add_option("--trace", trace_path, "The run's trace, if it has another path here");
}

class BenchCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app_ = &app;
    AddWorkloadFlags(app, options_.workload);
    AddJobFlags(app, options_.workload.job);
    auto* embedded = app.add_flag("--embedded", options_.is_embedded,
                                  "Run each host as one process that holds its job and its node");
    const auto link_flags = AddLinkFlags(app, options_.cluster);
    auto* faults = app.add_option("--faults", fault_mode_,
                                  "none; random; or external: others inject them, so delay some "
                                  "reads and repeat failed ones")
                       ->capture_default_str()
                       ->check(CLI::IsMember({"none", "random", "external"}));
    app.add_option("--fault-kinds", fault_kinds_, "Only these kinds; see `cluster fault --help`")
        ->delimiter(',')
        ->needs(faults);
    AddDurationOption(app, "--fault-interval", options_.faults.mean_interval,
                      "Mean time between faults; default: a 25th of the run, at most 1s");
    AddDurationOption(app, "--fault-duration", options_.faults.max_duration,
                      "Longest fault; default: twice the interval");
    auto* history = app.add_option("--history", options_.history_path, "Write the history here");
    app.add_option("--record", record_path_, "Write a record for `bench merge` here");
    report_.AddOption(app);
    auto* directory =
        app.add_option("--directory", options_.cluster.directory,
                       "Keep the daemons' files here; default: a temporary directory");
    app.add_option("--data-directory", options_.cluster.data_root,
                   "Put the daemons' data directories here instead");
    app.add_option("--threads", options_.thread_count, "Replay threads; default: half of the CPUs")
        ->check(CLI::Range(1, 1024));
    AddDurationOption(app, "--drain-timeout", options_.drain_timeout,
                      "Wait this long after the last deadline for unfinished requests");
    auto* cluster = app.add_option("--cluster", options_.cluster.cluster_file,
                                   "Use the hosts and links of this cluster file");
    for (CLI::Option* flag : link_flags) flag->excludes(cluster);
    auto* attach = app.add_flag("--attach", options_.attach, "Use running daemons")
                       ->needs(cluster)
                       ->excludes(embedded);
    auto* start_at =
        app.add_option("--start-at", options_.start_at,
                       "Unix time of the start, in seconds; the same on every machine");
    auto* machine = app.add_option("--machine", options_.machine,
                                   "Replay only the hosts whose address has this name")
                        ->needs(cluster, start_at, directory, "--record")
                        ->excludes(history);
    start_at->needs(machine);
    for (CLI::Option* flag : AddConditionFlags(app, options_.conditions))
      flag->excludes(faults, attach, machine);
    app.add_option("--replay-port", options_.replay_port, "UDP port between the machines' replays")
        ->capture_default_str()
        ->check(CLI::Range(1, 65535))
        ->needs(machine);
  }

  Result<ExitCode> Run(const Output& output) override {
    if (auto valid = CompleteOptions(); !valid) return tl::unexpected(valid.error());
    const auto trace = LoadWorkload(options_.workload);
    if (!trace) return tl::unexpected(trace.error());
    ProgressDisplay progress(output);
    options_.report_progress = [&](double fraction, std::string_view text) {
      progress.Update(fraction, text);
    };
    options_.is_interrupted = &CatchInterrupts();
    auto record = RunBench(options_, *trace);
    progress.Clear();
    if (!record) return tl::unexpected(record.error());
    if (!record_path_.empty()) {
      auto written = WriteMachineRecord(*record, record_path_);
      if (!written) return tl::unexpected(written.error());
    }
    if (options_.machine.empty()) {
      return PrintBenchResult(output, report_, BuildBenchResult(*trace, std::move(*record)));
    }
    output.PrintResult({{"record", record_path_},
                        {"hosts", record->hosts.size()},
                        {"cpu_busy_share", record->cpu_busy_share},
                        {"local_violations", record->summary.violations.CountAll()}},
                       fmt::format("Wrote {} for `coflow bench merge`", record_path_));
    return ExitCode::kSuccess;
  }

 private:
  Result<> CompleteOptions() {
    options_.inject_faults = fault_mode_ == "random";
    options_.expect_faults = fault_mode_ == "external";
    if (options_.inject_faults && (options_.attach || !options_.machine.empty())) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--faults random excludes --attach and --machine; use --faults external");
    }
    for (const std::string& name : fault_kinds_) {
      const auto kind = ParseFaultKind(name);
      if (!kind) return tl::unexpected(kind.error());
      if (*kind == FaultKind::kPowerLoss) {
        return MakeError(ErrorCode::kInvalidArgument, "--fault-kinds: only `sim` can inject {}",
                         name);
      }
      options_.faults.kinds.push_back(*kind);
    }
    for (const std::filesystem::path& path : {options_.history_path, {record_path_}}) {
      std::error_code ignored;
      if (std::filesystem::equivalent(path, options_.workload.trace_path, ignored)) {
        return MakeError(ErrorCode::kInvalidArgument, "{} is the trace; it is not overwritten",
                         path.string());
      }
    }
    if (options_.cluster.cluster_file.empty()) return {};
    return LoadClusterConfig(options_.cluster.cluster_file).map([&](const ClusterConfig& config) {
      if (app_->count("--hosts") == 0) options_.workload.host_count = config.hosts.size();
      if (app_->count("--link-mbps") == 0) options_.workload.link_mbps = config.link_mbps;
      options_.cluster.shape_links = config.shaping.enabled;
    });
  }

  CLI::App* app_ = nullptr;
  BenchOptions options_;
  std::string fault_mode_ = "none";
  std::vector<std::string> fault_kinds_;
  std::string record_path_;
  ReportOption report_;
};

class MergeCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app.add_option("records", record_paths_, "The --record file of each machine")->required();
    AddTraceOverride(app, trace_path_);
    app.add_option("--fault", faults_,
                   "An external fault, as KIND:START:END:WHERE. Times are seconds of run time or "
                   "Unix times; WHERE is host ids (0,4-7) or @MACHINE,MACHINE")
        ->allow_extra_args(false);
    app.add_option("--outcomes", outcomes_path_, "Write a CSV row for each coflow here");
    report_.AddOption(app);
  }

  Result<ExitCode> Run(const Output& output) override {
    MachineRecord total;
    for (const std::string& path : record_paths_) {
      auto record = ReadMachineRecord(path);
      if (!record) return tl::unexpected(record.error());
      machine_hosts_[record->machine] = record->hosts;
      if (&path == &record_paths_.front()) {
        total = std::move(*record);
      } else if (auto merged = total.Merge(*record); !merged) {
        return MakeError(merged.error().code, "{}: {}", path, merged.error().message);
      }
    }
    const auto trace = ReloadTrace(total.header, trace_path_);
    if (!trace) return tl::unexpected(trace.error());
    for (const std::string& text : faults_) {
      if (auto added = AddFault(text, total); !added) return tl::unexpected(added.error());
    }
    return WriteOutcomes(*trace, total.summary, outcomes_path_).and_then([&] {
      return PrintBenchResult(output, report_, BuildBenchResult(*trace, std::move(total)));
    });
  }

 private:
  Result<std::vector<HostId>> FindHosts(const std::string& text) {
    if (!text.starts_with('@')) return ParseHostList(text);
    std::vector<HostId> hosts;
    const std::vector<std::string> machines = absl::StrSplit(text.substr(1), ',');
    for (const std::string& machine : machines) {
      const auto entry = machine_hosts_.find(machine);
      if (entry == machine_hosts_.end()) {
        return MakeError(ErrorCode::kInvalidArgument, "--fault: no record is of machine \"{}\"",
                         machine);
      }
      hosts.insert(hosts.end(), entry->second.begin(), entry->second.end());
    }
    return hosts;
  }

  Result<> AddFault(const std::string& text, MachineRecord& record) {
    const std::vector<std::string> fields = absl::StrSplit(text, ':');
    double start_s = 0;
    double end_s = 0;
    if (fields.size() != 4 || !absl::SimpleAtod(fields[1], &start_s) ||
        !absl::SimpleAtod(fields[2], &end_s) ||
        !(0 <= start_s && start_s <= end_s && end_s < 5e9)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--fault must be KIND:START:END:WHERE with START <= END, got \"{}\"", text);
    }
    const auto kind = ParseFaultKind(fields[0]);
    if (!kind) return tl::unexpected(kind.error());
    const auto hosts = FindHosts(fields[3]);
    if (!hosts) return tl::unexpected(hosts.error());
    const double offset_s = start_s > ToSeconds(kMaxTraceStart) ? record.start_at : 0;
    for (const HostId host : *hosts) {
      if (host >= record.header.workload.host_count) {
        return MakeError(ErrorCode::kInvalidArgument, "--fault: the run has no host {}", host);
      }
      record.summary.faults.push_back(
          {*kind, host, {ToDuration(start_s - offset_s), ToDuration(end_s - offset_s)}});
    }
    return {};
  }

  std::vector<std::string> record_paths_;
  std::string trace_path_;
  std::vector<std::string> faults_;
  std::string outcomes_path_;
  std::map<std::string, std::vector<HostId>> machine_hosts_;
  ReportOption report_;
};

class CheckCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    app.add_option("history", history_path_, "A --history file of `bench` or `sim`")->required();
    AddTraceOverride(app, trace_path_);
    report_.AddOption(app);
  }

  Result<ExitCode> Run(const Output& output) override {
    const auto header = ReadHistoryHeader(history_path_);
    if (!header) return tl::unexpected(header.error());
    const auto trace = ReloadTrace(*header, trace_path_);
    if (!trace) return tl::unexpected(trace.error());
    Ledger ledger(*trace);
    Duration end_time{};
    const auto read = ReadHistory(history_path_, *trace, [&](const Event& event) {
      ledger.Record(event);
      end_time = std::max(end_time, event.time);
    });
    if (!read) return tl::unexpected(read.error());
    auto result = BuildResult(header->workload, *trace, ledger.Finish(end_time), {});
    // A history has no counters.
    for (const char* key : {"control_datagrams_per_flow", "datagrams_per_flow", "drop_share"}) {
      result[key] = nullptr;
    }
    return PrintBenchResult(output, report_, result);
  }

 private:
  std::string history_path_;
  std::string trace_path_;
  ReportOption report_;
};

class TraceCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override { AddWorkloadFlags(app, options_); }

  Result<ExitCode> Run(const Output& output) override {
    return LoadWorkload(options_).map([&](const Trace& trace) {
      if (output.IsJson()) {
        output.PrintResult({{"coflows", trace.coflows.size()},
                            {"flows", trace.CountFlows()},
                            {"fingerprint", fmt::format("{:016x}", trace.ComputeFingerprint())}},
                           "");
      } else {
        WriteTrace(trace, std::cout);
      }
      return ExitCode::kSuccess;
    });
  }

 private:
  WorkloadOptions options_;
};

const CommandRegistrar<BenchCommand> kBench("bench", CommandGroup::kTesting,
                                            "Replay a workload on real daemons");
const CommandRegistrar<MergeCommand> kMerge("bench merge", CommandGroup::kTesting,
                                            "Check and summarize a run on several machines");
const CommandRegistrar<CheckCommand> kCheck("bench check", CommandGroup::kTesting,
                                            "Check a history against the promises");
const CommandRegistrar<TraceCommand> kTrace("bench trace", CommandGroup::kTesting,
                                            "Print a workload as CSV, or with --json its size");

}  // namespace
}  // namespace coflow
