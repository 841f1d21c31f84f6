#include <absl/strings/numbers.h>
#include <mimalloc.h>

#include <iostream>
#include <thread>

#include "base/error.h"
#include "cli/command.h"
#include "cli/progress.h"
#include "commands/report_file.h"
#include "harness/workload_flags.h"
#include "sim/campaign.h"
#include "sim/performance_campaign.h"
#include "sim/seed_runner.h"
#include "sim/settings.h"
#include "sim/simulation.h"

namespace coflow {
namespace {

// Each round waits for the busiest shard, so further threads mostly spin.
constexpr unsigned kMaxDefaultThreadCount = 8;

// The hosts' state is far larger than the TLB covers with 4 KiB pages.
void RequestHugePages() {
#ifdef COFLOW_USES_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
#endif
}

// Returns the first seed and the count.
Result<std::pair<uint64_t, uint64_t>> ParseSeedRange(std::string_view flag,
                                                     const std::string& text) {
  const size_t colon = text.find(':');
  std::pair<uint64_t, uint64_t> range;
  if (colon != std::string::npos && absl::SimpleAtoi(text.substr(0, colon), &range.first) &&
      absl::SimpleAtoi(text.substr(colon + 1), &range.second) && range.second > 0) {
    return range;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} must be FIRST:COUNT with a positive COUNT, got \"{}\"", flag, text);
}

class SimCommand final : public Command {
 public:
  void AddOptions(CLI::App& app) override {
    AddWorkloadFlags(app, options_.workload);
    app.add_option("--policy", options_.policy_name, "Scheduling policy")->capture_default_str();
    AddJobFlags(app, options_.workload.job);
    AddChoiceFlag(app, "--worker-policy", options_.workload.job.handler.worker_policy,
                  {{"node", WorkerPolicy::kNode},
                   {"fifo", WorkerPolicy::kFifo},
                   {"edf", WorkerPolicy::kEarliestDeadline}},
                  "The node orders the calls, or the job does, by arrival or by deadline");
    auto* faults = app.add_option("--faults", faults_, "Inject faults, chosen by the seed")
                       ->check(CLI::IsMember({"none", "random"}))
                       ->capture_default_str();
    for (CLI::Option* flag : AddConditionFlags(app, options_.conditions)) flag->excludes(faults);
    AddDurationOption(app, "--fault-interval", options_.fault_interval,
                      "Mean time between faults; default: a 25th of the run, at most 1s");
    app.add_option("--outcomes", outcomes_path_, "Write a CSV row for each coflow here");
    app.add_option("--history", options_.history_path,
                   "Write what clients sent and got back to this file");
    report_.AddOption(app);
    AddSizeOption(app, "--port-buffer", options_.cluster.fabric.port_buffer_bytes,
                  "Buffer of each switch port");
    AddDurationOption(app, "--rtt", options_.cluster.fabric.rtt, "Base round-trip time");
    app.add_flag("--real-store", options_.uses_real_store,
                 "Run the real store on in-memory disks, as --faults random always does");
    app.add_option("--set", settings_, "Set a transport, policy or model parameter")
        ->type_name("NAME=VALUE");
    app.add_option(
           "--shards", options_.shard_count,
           "Groups of hosts that threads simulate concurrently; default: 16 or 1, by the workload")
        ->check(CLI::Range(1, 256));

    AddPerformanceOptions(app);
    CLI::Option* campaign =
        app.add_option("--campaign", campaign_seeds_,
                       "Run seeded fault scenarios, each with its own cluster and workload")
            ->type_name("FIRST:COUNT");
    for (CLI::Option* option : app.get_options()) {
      const bool is_general = option->check_lname("json") || option->check_lname("help");
      if (option != campaign && !is_general) campaign->excludes(option);
    }
    app.add_option("--fault-mix", fault_mix_name_, "The faults of the campaign's scenarios")
        ->check(CLI::IsMember(fault_mixes_))
        ->capture_default_str()
        ->needs(campaign);
    app.add_option("--threads", thread_count_,
                   "Default: one for each core, and at most 8 without --campaign")
        ->check(CLI::Range(1, 1024));
    app.add_flag("--verbose", is_verbose_,
                 "Print the first seed's faults, requests, replies and frames to stderr")
        ->needs(campaign);
  }

  Result<ExitCode> Run(const Output& output) override {
    if (!campaign_seeds_.empty()) return RunSeeds(output);
    if (!performance_seeds_.empty()) return RunPerformanceSeeds(output);
    for (const std::string& setting : settings_) {
      const auto applied = ApplySetting(setting, options_.cluster, options_.policy);
      if (!applied) return tl::unexpected(applied.error());
    }
    options_.has_random_faults = faults_ == "random";
    options_.thread_count = thread_count_.value_or(std::min(core_count_, kMaxDefaultThreadCount));
    RequestHugePages();
    const auto trace = LoadWorkload(options_.workload);
    if (!trace) return tl::unexpected(trace.error());

    ProgressDisplay progress(output);
    options_.on_progress = [&](double fraction) { progress.Update(fraction, "simulating"); };
    const auto result = RunSimulation(options_, *trace);
    progress.Clear();
    if (!result) return tl::unexpected(result.error());
    output.PrintResult(result->json, FormatResult(result->json));
    const auto written = WriteOutcomes(*trace, result->summary, outcomes_path_).and_then([&] {
      return report_.Write("sim, " + options_.policy_name, result->json);
    });
    if (!written) return tl::unexpected(written.error());
    return result->json["violations"] == 0 ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

 private:
  // The campaign excludes the options that `app` has so far, except for a few.
  void AddPerformanceOptions(CLI::App& app) {
    const std::vector<CLI::Option*> earlier_options = app.get_options();
    CLI::Option* campaign =
        app.add_option("--performance-campaign", performance_seeds_,
                       "Compare the defaults with alternatives on seeded clusters and workloads")
            ->type_name("FIRST:COUNT");
    for (CLI::Option* option : earlier_options) {
      const auto has_name = [option](const char* name) { return option->check_lname(name); };
      if (std::ranges::none_of(std::array{"json", "help", "set", "cost-hints"}, has_name)) {
        campaign->excludes(option);
      }
    }
    app.add_option("--alternatives", performance_.alternatives,
                   "Any of the default ones, none, no-sender-proposals, or a NAME=VALUE of --set")
        ->delimiter(',')
        ->capture_default_str()
        ->needs(campaign);
    std::vector<std::pair<std::string, std::optional<LoadedResource>>> choices{
        {"any", std::nullopt}};
    using enum LoadedResource;
    for (const LoadedResource bottleneck : {kWorkers, kIngress, kEgress, kCpu, kNone}) {
      choices.emplace_back(GetName(bottleneck), bottleneck);
    }
    AddChoiceFlag(app, "--bottleneck", performance_.bottleneck, choices,
                  "Skip the performance campaign's seeds that have another bottleneck")
        ->needs(campaign);
  }

  // For a single seed, it also prints the whole result of each run.
  Result<ExitCode> RunPerformanceSeeds(const Output& output) {
    const auto range = ParseSeedRange("--performance-campaign", performance_seeds_);
    if (!range) return tl::unexpected(range.error());
    performance_.settings = settings_;
    performance_.has_cost_hints = options_.workload.job.has_cost_hints;
    PerformanceSummary summary;
    Result<PerformanceSeedReport> last_report;
    double done_count = 0;
    ProgressDisplay progress(output);
    RunSeedsInOrder(
        range->first, range->second, thread_count_.value_or(core_count_),
        [&](uint64_t seed) { return RunPerformanceSeed(seed, performance_); },
        [&](Result<PerformanceSeedReport>& report) {
          progress.Update(++done_count / static_cast<double>(range->second), "seeds");
          if (report) summary.Add(*report);
          if (last_report) last_report = std::move(report);
        });
    progress.Clear();
    if (!last_report) return tl::unexpected(last_report.error());
    nlohmann::ordered_json json = summary.ToJson();
    std::string text = FormatPerformanceSummary(json);
    if (range->second == 1) {
      json["results"] = last_report->results;
      text = last_report->description + "\n";
      for (const auto& [name, result] : last_report->results.items()) {
        text += fmt::format("\n{}\n{}", name, FormatResult(result));
      }
    }
    output.PrintResult(json, text);
    return summary.GetViolationCount() == 0 ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

  Result<ExitCode> RunSeeds(const Output& output) {
    const auto range = ParseSeedRange("--campaign", campaign_seeds_);
    if (!range) return tl::unexpected(range.error());
    const uint64_t first_seed = range->first;
    const uint64_t seed_count = range->second;
    const FaultMix fault_mix = fault_mixes_.at(fault_mix_name_);
    if (is_verbose_) RunSeed(first_seed, fault_mix, &std::cerr);

    SeedReport total;
    std::vector<uint64_t> failed_seeds;
    ProgressDisplay progress(output);
    RunCampaign(
        first_seed, seed_count, thread_count_.value_or(core_count_),
        [&](const SeedReport& report) {
          total.Merge(report);
          progress.Update(static_cast<double>(report.seed - first_seed) / seed_count, "seeds");
          if (report.violations.CountAll() == 0) return;
          failed_seeds.push_back(report.seed);
          progress.Clear();
          output.PrintNotice(fmt::format(
              "seed {0}: {1}\n  replay: coflow sim --campaign {0}:1 --fault-mix {2} --verbose",
              report.seed, fmt::join(report.violations.examples, "\n  "), fault_mix_name_));
        },
        fault_mix);
    progress.Clear();
    const double convergence_ms = total.convergence_max / std::chrono::microseconds(1) / 1e3;
    output.PrintResult(
        {{"seeds", seed_count},
         {"coflows", total.coflow_count},
         {"complete", total.complete_count},
         {"faults", total.fault_count},
         {"datagrams", total.datagram_count},
         {"convergence_ms_max", convergence_ms},
         {"exempt_read_failures", total.exempt_read_failure_count},
         {"beyond_fault_model", total.beyond_model_count},
         {"remedies", total.remedy_count},
         {"orphaned_flows", total.orphan_count},
         {"late_watches", total.late_watch_count},
         {"violations", total.violations.CountAll()},
         {"violations_by_check", total.violations.counts},
         {"violation_examples", total.violations.examples},
         {"failed_seeds", failed_seeds}},
        fmt::format("{} seeds, {} faults, {} of {} coflows complete, worst convergence {} ms\n"
                    "{} violations in {} seeds",
                    seed_count, total.fault_count, total.complete_count, total.coflow_count,
                    convergence_ms, total.violations.CountAll(), failed_seeds.size()));
    return failed_seeds.empty() ? ExitCode::kSuccess : ExitCode::kCheckFailed;
  }

  SimulationOptions options_;
  std::string outcomes_path_;
  ReportOption report_;
  std::string faults_ = "none";
  std::vector<std::string> settings_;
  std::string performance_seeds_;
  PerformanceCampaignOptions performance_;
  std::string campaign_seeds_;
  std::map<std::string, FaultMix> fault_mixes_{
      {"standard", FaultMix::kStandard},        {"power-loss", FaultMix::kPowerLoss},
      {"long-outages", FaultMix::kLongOutages}, {"membership", FaultMix::kMembership},
      {"durability", FaultMix::kDurability},    {"many-disks", FaultMix::kManyDisks},
      {"rack-loss", FaultMix::kRackLoss},       {"failure-domains", FaultMix::kFailureDomains},
      {"operations", FaultMix::kOperations},    {"shards", FaultMix::kShards}};
  std::string fault_mix_name_ = "standard";
  std::optional<unsigned> thread_count_;
  unsigned core_count_ = std::max(1U, std::thread::hardware_concurrency());
  bool is_verbose_ = false;
};

const CommandRegistrar<SimCommand> kSim("sim", CommandGroup::kTesting,
                                        "Replay a workload on a deterministic simulated cluster");

}  // namespace
}  // namespace coflow
