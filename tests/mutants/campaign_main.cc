// Runs the fault campaign, then a fifth of its seeds with simultaneous power losses. Prints one
// line for each violation: the scenario's name, then the description.
#include <absl/strings/numbers.h>

#include <iostream>

#include "promises/power_loss_scenario.h"
#include "sim/campaign.h"

namespace {

void PrintViolations(std::string_view kind, const coflow::SeedReport& report) {
  for (const std::string& example : report.violations.examples) {
    std::cout << kind << '-' << report.seed << ' ' << example << '\n';
  }
}

}  // namespace

int main(int argc, char** argv) {
  uint64_t seed_count = 0;
  unsigned thread_count = 0;
  if (argc != 3 || !absl::SimpleAtoi(argv[1], &seed_count) ||
      !absl::SimpleAtoi(argv[2], &thread_count) || thread_count == 0) {
    std::cerr << "usage: mutant_campaign SEED_COUNT THREAD_COUNT\n";
    return 2;
  }
  coflow::RunCampaign(1, seed_count, thread_count,
                      [](const coflow::SeedReport& report) { PrintViolations("seed", report); });
  for (uint64_t seed = 1; seed <= seed_count / 5; ++seed) {
    PrintViolations("power-loss", coflow::RunScenario(coflow::GeneratePowerLossScenario(seed)));
  }
  return 0;
}
