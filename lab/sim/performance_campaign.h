// The performance campaign: for each seed, the defaults and their alternatives replay one drawn
// workload. It finds the workloads on which a mechanism does harm. See docs/simulator.md.
#pragma once

#include "sim/performance_scenario.h"

namespace coflow {

// The default of PerformanceCampaignOptions::alternatives.
std::vector<std::string> ListStandardAlternatives();

struct PerformanceCampaignOptions {
  // Each is a standard alternative, "no-sender-proposals", or a NAME=VALUE of ApplySetting.
  std::vector<std::string> alternatives = ListStandardAlternatives();
  std::vector<std::string> settings;         // They apply to the defaults and to every alternative.
  std::optional<LoadedResource> bottleneck;  // If present, the other seeds are skipped.
  bool has_cost_hints = false;
};

struct PerformanceSeedReport {
  uint64_t seed = 0;
  std::string description;
  // The results of `coflow sim`, under "defaults" and under the name of each alternative that
  // differs from the defaults in this scenario. Null if the seed was skipped.
  nlohmann::ordered_json results;
};

// Fails on an unknown alternative or setting.
Result<PerformanceSeedReport> RunPerformanceSeed(uint64_t seed,
                                                 const PerformanceCampaignOptions& options);

// Compares weighted on-time shares, in percentage points. A positive difference is a gain of the
// defaults.
class PerformanceSummary {
 public:
  void Add(const PerformanceSeedReport& report);
  [[nodiscard]] uint64_t GetViolationCount() const { return violation_count_; }
  [[nodiscard]] nlohmann::ordered_json ToJson() const;

 private:
  std::vector<nlohmann::ordered_json> seeds_;
  uint64_t violation_count_ = 0;
};

// Formats PerformanceSummary::ToJson for a terminal.
std::string FormatPerformanceSummary(const nlohmann::ordered_json& summary);

}  // namespace coflow
