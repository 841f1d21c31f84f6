// A Read at a receiver that fetches more flows than its link carries within the Read's timeout.
#include "core/scenario.h"

namespace coflow {
namespace {

using ReadDuringRepairTest = ScenarioTest;

TEST_F(ReadDuringRepairTest, WaitsWhileItsHolderReturnsOtherFlows) {
  constexpr uint64_t kFlowSize = 200'000;
  Start({.host_count = 8, .fabric = {.link_mbps = 10}});
  std::vector<Coflow> coflows;
  for (int index = 0; index < 150; ++index) {
    coflows.push_back(Launch(0, {.timeout = 60s, .flows = {{0, 4, 1}}}, kFlowSize));
    ASSERT_EQ(GetError(coflows.back().sends[0]), std::nullopt);
  }
  cluster->RunFor(2s);
  Restart(4, /*wipe_disk=*/true);
  std::vector<Log> reads;
  reads.reserve(coflows.size());
  for (const Coflow& coflow : coflows) reads.push_back(GetHost(4).Submit(ReadRequest{coflow.spec}));
  EXPECT_EQ(
      std::ranges::count_if(reads, [&](const Log& read) { return GetError(read).has_value(); }), 0);
}

}  // namespace
}  // namespace coflow
