// Hosts with slow links or CPUs must not delay the gathers of a fast lead more than they have to.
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

// The replies to each gather of host 1 take 200 ms of its CPU.
TEST_F(SlowSenderTest, OwnGathersOfASlowHostDelayFewerOfItsCalls) {
  Start({.host_count = 100,
         .fabric = {.link_mbps = 10'000},
         .datagram_cpu_time = 300us,
         .first_slow_host = 1,
         .last_slow_host = 1});
  handler = [](HostId, const ServiceCall& call) {
    return Answer{MakeTestPayload(0, call.coflow_id == 1 ? 10'000 : 100)};
  };
  std::vector<ReplicaList> shards = MakeShards(99);
  shards.erase(shards.begin());
  const auto count_late_calls = [&] {
    const uint64_t earlier_count = GetLeadMetrics().gathers_completed;
    Observation& own = Launch({.id = 1, .timeout = 900ms, .shards = shards}, /*caller_host=*/1);
    for (int count = 0; count < 100; ++count) {
      Launch({.timeout = 50ms, .shards = {{1}}});
      cluster->RunFor(10ms);
    }
    EXPECT_EQ(Finish(own).updates.back().status, Status::kComplete);
    return earlier_count + 100 - GetLeadMetrics().gathers_completed;
  };
  // The first gather learns the size of the replies, and the second shows that they delay calls.
  count_late_calls();
  const uint64_t unpaced_count = count_late_calls();
  EXPECT_LT(count_late_calls(), unpaced_count / 2);
}

}  // namespace
}  // namespace coflow
