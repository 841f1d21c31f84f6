// Runs the scenarios of one seed of the fault campaign, and prints one line for each violation.
#include <absl/strings/numbers.h>

#include <iostream>

#include "sim/campaign.h"

int main(int argc, char** argv) {
  using namespace coflow;
  uint64_t seed = 0;
  if (argc != 2 || !absl::SimpleAtoi(argv[1], &seed)) {
    std::cerr << "usage: mutant_campaign SEED\n";
    return 2;
  }
  for (const FaultMix fault_mix :
       {FaultMix::kStandard, FaultMix::kPowerLoss, FaultMix::kMembership, FaultMix::kManyDisks,
        FaultMix::kDurability, FaultMix::kOperations, FaultMix::kShards}) {
    const SeedReport report = RunSeed(seed, fault_mix);
    for (const std::string& example : report.violations.examples) std::cout << example << std::endl;
  }
  return 0;
}
