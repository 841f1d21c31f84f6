// Runs the fault campaign and prints one line for each violation: the seed, then the description.
#include <absl/strings/numbers.h>

#include <iostream>

#include "sim/campaign.h"

int main(int argc, char** argv) {
  uint64_t seed_count = 0;
  unsigned thread_count = 0;
  if (argc != 3 || !absl::SimpleAtoi(argv[1], &seed_count) ||
      !absl::SimpleAtoi(argv[2], &thread_count) || thread_count == 0) {
    std::cerr << "usage: mutant_campaign SEED_COUNT THREAD_COUNT\n";
    return 2;
  }
  coflow::RunCampaign(1, seed_count, thread_count, [](const coflow::SeedReport& report) {
    for (const std::string& example : report.violations.examples) {
      std::cout << report.seed << ' ' << example << '\n';
    }
  });
  return 0;
}
