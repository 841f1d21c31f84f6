// Hosts with slow links must not keep the port of a fast lead idle.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using SlowSenderTest = GatherTest;

// Each reply takes 90 ms of its sender's link.
TEST_F(SlowSenderTest, SeparateGathersOverlap) {
  constexpr HostId kSlowHostCount = 20;
  Start({.host_count = kSlowHostCount + 1, .fabric = {.link_mbps = 10'000}});
  for (HostId host = 1; host <= kSlowHostCount; ++host) cluster->SetConfiguredMbps(host, 100);
  reply_size = 1'000'000;
  for (HostId host = 1; host <= kSlowHostCount; ++host) {
    Launch({.timeout = 300ms, .shards = {{host}}});
    cluster->RunFor(3ms);
  }
  cluster->RunFor(300ms);
  EXPECT_EQ(GetLeadMetrics().gathers_completed, kSlowHostCount);
}

}  // namespace
}  // namespace coflow
