#include "sim/performance_campaign.h"

#include <set>

#include "base/error.h"
#include "sim/settings.h"

namespace coflow {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kDefaultsName = "defaults";
constexpr double kTolerancePoints = 0.5;
constexpr double kLargeLossPoints = 3;
constexpr double kMaxAdmittedMissedPercent = 1;
constexpr size_t kWorstSeedCount = 5;

// Returns false if the alternative would be the same run as the defaults, or as shedding-off.
Result<bool> ApplyAlternative(const std::string& name, const Trace& trace,
                              SimulationOptions& options) {
  JobOptions& job = options.workload.job;
  if (name == "one-replica" || name == "round-robin") {
    job.replica_choice =
        name == "one-replica" ? ReplicaChoice::kSender : ReplicaChoice::kRoundRobin;
    return trace.replica_count > 1;
  }
  if (name == "fifo" || name == "edf") {
    job.handler.worker_policy =
        name == "fifo" ? WorkerPolicy::kFifo : WorkerPolicy::kEarliestDeadline;
    options.cluster.node.is_shedding_enabled = false;
    return trace.has_work;
  }
  if (name == "none") return false;
  if (name == "shedding-off") {
    options.cluster.node.is_shedding_enabled = false;
    return true;
  }
  if (name == "no-sender-proposals") {
    options.policy_name = name;
    return true;
  }
  if (name.find('=') == std::string::npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "alternative must be {}, no-sender-proposals or NAME=VALUE, got \"{}\"",
                     fmt::join(ListStandardAlternatives(), ", "), name);
  }
  return ApplySetting(name, options.cluster, options.policy).map([] { return true; });
}

double ComputePercent(const Json& result, const char* part, const char* whole) {
  return 100 * result[part].get<double>() / std::max(1.0, result[whole].get<double>());
}

// The seeds with the lowest `value`, lowest first.
Json ListWorstSeeds(std::vector<std::pair<double, const Json*>> values, double sign = 1) {
  std::ranges::stable_sort(values, {}, [sign](const auto& entry) { return sign * entry.first; });
  values.resize(std::min(values.size(), kWorstSeedCount));
  Json worst = Json::array();
  for (const auto& [value, seed] : values) {
    worst.push_back({{"seed", (*seed)["seed"]},
                     {"value", value},
                     {"defaults", (*seed)["on_time_percent"][kDefaultsName]},
                     {"description", (*seed)["description"]}});
  }
  return worst;
}

Json CompareAlternative(const std::string& name, const std::vector<Json>& seeds) {
  std::vector<std::pair<double, const Json*>> differences;
  std::map<std::string, std::pair<double, double>> bottleneck_sums;  // With their seed counts.
  double sum = 0;
  double within_count = 0;
  uint64_t large_loss_count = 0;
  for (const Json& seed : seeds) {
    const Json& percents = seed["on_time_percent"];
    if (!percents.contains(name)) continue;
    const double difference = percents[kDefaultsName].get<double>() - percents[name].get<double>();
    differences.emplace_back(difference, &seed);
    sum += difference;
    within_count += difference >= -kTolerancePoints ? 1 : 0;
    large_loss_count += difference <= -kLargeLossPoints ? 1 : 0;
    auto& [bottleneck_sum, bottleneck_count] = bottleneck_sums[seed["bottleneck"]];
    bottleneck_sum += difference;
    ++bottleneck_count;
  }
  Json bottleneck_means;
  for (const auto& [bottleneck, entry] : bottleneck_sums) {
    bottleneck_means[bottleneck] = entry.first / entry.second;
  }
  const auto count = static_cast<double>(differences.size());
  return {{"seeds", differences.size()},
          {"mean_difference", sum / count},
          {"within_tolerance_share", within_count / count},
          {"large_losses", large_loss_count},
          {"mean_difference_by_bottleneck", bottleneck_means},
          {"worst_seeds", ListWorstSeeds(differences)}};
}

std::string FormatSeeds(const Json& seeds) {
  std::string text;
  for (const Json& seed : seeds) {
    text += fmt::format("  {:+6.1f}  seed {}, {:.1f}% on time: {}\n", seed["value"].get<double>(),
                        seed["seed"].get<uint64_t>(), seed["defaults"].get<double>(),
                        seed["description"].get<std::string>());
  }
  return text;
}

}  // namespace

std::vector<std::string> ListStandardAlternatives() {
  return {"shedding-off", "one-replica", "round-robin", "fifo", "edf"};
}

Result<PerformanceSeedReport> RunPerformanceSeed(uint64_t seed,
                                                 const PerformanceCampaignOptions& options) {
  PerformanceSeedReport report{.seed = seed};
  if (options.bottleneck && SelectBottleneck(seed) != options.bottleneck) return report;
  auto scenario = DrawPerformanceScenario(seed);
  if (!scenario) return tl::unexpected(scenario.error());
  report.description = scenario->description;
  SimulationOptions& defaults = scenario->options;
  defaults.workload.job.has_cost_hints = options.has_cost_hints;
  for (const std::string& setting : options.settings) {
    const auto applied = ApplySetting(setting, defaults.cluster, defaults.policy);
    if (!applied) return tl::unexpected(applied.error());
  }
  std::vector<std::pair<std::string, SimulationOptions>> runs{{kDefaultsName, defaults}};
  for (const std::string& name : options.alternatives) {
    SimulationOptions alternative = defaults;
    const auto differs = ApplyAlternative(name, scenario->trace, alternative);
    if (!differs) return tl::unexpected(differs.error());
    if (*differs) runs.emplace_back(name, std::move(alternative));
  }
  for (const auto& [name, run_options] : runs) {
    auto result = RunSimulation(run_options, scenario->trace);
    if (!result) return tl::unexpected(result.error());
    report.results[name] = std::move(result->json);
  }
  return report;
}

void PerformanceSummary::Add(const PerformanceSeedReport& report) {
  if (report.results.is_null()) return;
  const Json& defaults = report.results[kDefaultsName];
  Json seed{{"seed", report.seed},
            {"bottleneck", GetName(SelectBottleneck(report.seed))},
            {"description", report.description},
            {"admitted_missed_percent", ComputePercent(defaults, "admitted_missed", "admitted")},
            {"at_risk_percent", ComputePercent(defaults, "at_risk", "offered")}};
  for (const auto& [name, result] : report.results.items()) {
    seed["on_time_percent"][name] = 100 * result["weighted_on_time_share"].get<double>();
    violation_count_ += result["violations"].get<uint64_t>();
    for (const Json& example : result["violation_examples"]) {
      seed["violation_examples"].push_back(name + ": " + example.get<std::string>());
    }
  }
  seeds_.push_back(std::move(seed));
}

Json PerformanceSummary::ToJson() const {
  std::set<std::string> names;
  std::vector<std::pair<double, const Json*>> admitted_missed;
  double on_time_sum = 0;
  for (const Json& seed : seeds_) {
    for (const auto& [name, percent] : seed["on_time_percent"].items()) names.insert(name);
    on_time_sum += seed["on_time_percent"][kDefaultsName].get<double>();
    const double percent = seed["admitted_missed_percent"];
    if (percent >= kMaxAdmittedMissedPercent) admitted_missed.emplace_back(percent, &seed);
  }
  names.erase(kDefaultsName);
  Json alternatives = Json::object();
  for (const std::string& name : names) alternatives[name] = CompareAlternative(name, seeds_);
  return {
      {"seeds", seeds_.size()},
      {"mean_on_time_percent", on_time_sum / std::max<double>(1, seeds_.size())},
      {"violations", violation_count_},
      {"alternatives", alternatives},
      {"admitted_missed",
       {{"seeds", admitted_missed.size()}, {"worst_seeds", ListWorstSeeds(admitted_missed, -1)}}},
      {"by_seed", seeds_}};
}

std::string FormatPerformanceSummary(const Json& summary) {
  std::string text;
  std::string table = fmt::format("{:<22}{:>6}{:>8}{:>12}{:>9}  {}\n", "against", "seeds", "mean",
                                  "within 0.5", "3 below", "mean by bottleneck");
  for (const auto& [name, row] : summary["alternatives"].items()) {
    text += fmt::format("Worst against {}:\n{}", name, FormatSeeds(row["worst_seeds"]));
    table += fmt::format("{:<22}{:>6}{:>+8.2f}{:>11.1f}%{:>9} ", name, row["seeds"].get<uint64_t>(),
                         row["mean_difference"].get<double>(),
                         100 * row["within_tolerance_share"].get<double>(),
                         row["large_losses"].get<uint64_t>());
    for (const auto& [bottleneck, mean] : row["mean_difference_by_bottleneck"].items()) {
      table += fmt::format(" {} {:+.1f}", bottleneck, mean.get<double>());
    }
    table += '\n';
  }
  const Json& admitted_missed = summary["admitted_missed"];
  text += fmt::format("In {} seeds, {}% or more of the admitted gathers missed:\n{}",
                      admitted_missed["seeds"].get<uint64_t>(), kMaxAdmittedMissedPercent,
                      FormatSeeds(admitted_missed["worst_seeds"]));
  for (const Json& seed : summary["by_seed"]) {
    for (const Json& example : seed.value("violation_examples", Json())) {
      text +=
          fmt::format("seed {}, {}\n", seed["seed"].get<uint64_t>(), example.get<std::string>());
    }
  }
  return fmt::format("{}\n{}{} seeds, {:.2f}% on time with the defaults, {} violations", text,
                     table, summary["seeds"].get<uint64_t>(),
                     summary["mean_on_time_percent"].get<double>(),
                     summary["violations"].get<uint64_t>());
}

}  // namespace coflow
