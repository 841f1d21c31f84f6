#include "core/scenario.h"

namespace coflow {
namespace {

using ShuffleTest = ScenarioTest;

// In virtual time. The round trip is far above initial_rtt, and no other traffic measures it.
TEST_F(ShuffleTest, BulkShuffleKeepsThePortsBusyOnALongPath) {
  constexpr HostId kSideCount = 6;
  constexpr uint64_t kFlowSize = 12'000'000;
  constexpr double kLinkMbps = 1000;
  Start({.host_count = 2 * kSideCount,
         .fabric = {.link_mbps = kLinkMbps, .rtt = 3ms, .port_buffer_bytes = 4 << 20},
         .store_kind = StoreKind::kTiming});
  std::vector<ExpectedFlow> flows;
  for (HostId sender = 0; sender < kSideCount; ++sender) {
    for (HostId receiver = kSideCount; receiver < 2 * kSideCount; ++receiver) {
      flows.push_back({flows.size(), receiver, sender});
    }
  }
  const Time start = cluster->GetTime();
  const Coflow coflow = Launch(0, {.timeout = 60s, .flows = flows}, kFlowSize);
  ExpectOnTime(coflow);
  EXPECT_LT(coflow.watch->times.back() - start,
            ComputeWireTime(kSideCount * kFlowSize, kLinkMbps) * 3 / 2);
}

}  // namespace
}  // namespace coflow
