// P3 for a sender whose attempt another one has replaced.
#include "core/scenario.h"

namespace coflow {
namespace {

using SupersededSenderTest = ScenarioTest;

// K1561. Host 1 has a grant that its port uses only slowly, and is cut off while the coflow
// completes with the attempt of host 2.
TEST_F(SupersededSenderTest, StopsSoonAfterTheHeal) {
  Time last_normal_time;
  Start({.host_count = 4,
         .fabric = {.link_mbps = 100},
         .on_stamp = [&](Time time, HostId host, const Stamp& stamp) {
           if (host == 1 && stamp.kind == StampKind::kNormal) last_normal_time = time;
         }});
  cluster->SetConfiguredMbps(1, 0.2);
  Coflow coflow = Launch(0, {.timeout = 5s, .flows = MakeFanIn(0, 1, 1)}, 60'000);
  cluster->RunFor(150ms);
  cluster->GetFabric().Partition({1});
  ASSERT_EQ(GetError(Send(coflow, {0, 0, 2}, 60'000)), std::nullopt);
  cluster->RunFor(10ms);
  cluster->GetFabric().HealPartitions();
  const Time heal_time = cluster->GetTime();
  cluster->RunFor(3s);
  EXPECT_LT((last_normal_time - heal_time) / 1ms, 200);
}

}  // namespace
}  // namespace coflow
