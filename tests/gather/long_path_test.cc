// The round trips of a gather on a path with delay and jitter.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class LongPathTest : public GatherTest {
 protected:
  static constexpr size_t kShardCount = 200;

  LongPathTest() {
    SimulatedClusterOptions options{
        .host_count = kShardCount + 1,
        .fabric = {.link_mbps = 10'000, .port_buffer_bytes = 1 << 20, .mtu = 9000},
        .node = {.initial_rtt = 3ms}};
    options.fabric.rtt = 3ms;
    options.fabric.jitter = 1ms;
    Start(std::move(options));
    // The request's size selects the mean size of the replies. One in 20 is four times as large.
    handler = [](HostId /*host*/, const ServiceCall& call) {
      const uint64_t size = call.payload->GetSize() * 100 * (call.shard_index % 20 == 0 ? 4 : 1);
      return Answer{MakeTestPayload(call.shard_index, size)};
    };
  }
  // Runs gathers whose replies have 200 bytes to 12 KB, and returns the second grants for each.
  double RunVariedGathers(int gather_count, Duration interval) {
    constexpr std::array<uint64_t, 7> kRequestSizes{2, 120, 5, 20, 60, 3, 10};
    const uint64_t earlier_count = GetLeadMetrics().grants_sent;
    std::vector<Observation*> gathers;
    for (int index = 0; index < gather_count; ++index) {
      const PayloadRef request = MakeTestPayload(0, kRequestSizes[index % kRequestSizes.size()]);
      gathers.push_back(
          &Launch({.timeout = 100ms, .shards = MakeShards(kShardCount), .requests = {request}}));
      cluster->RunFor(interval);
    }
    for (Observation* seen : gathers)
      EXPECT_EQ(Finish(*seen).updates.back().status, Status::kComplete);
    return 1.0 * (GetLeadMetrics().grants_sent - earlier_count) / gather_count;
  }
};

TEST_F(LongPathTest, LargestRepliesToAnIdleLeadNeedNoSecondGrant) {
  RunVariedGathers(7, 200ms);
  EXPECT_LT(RunVariedGathers(21, 200ms), 0.5);
  EXPECT_EQ(GetFabricCounters().port_drops, 0);
}

TEST_F(LongPathTest, BusyLeadWaitsForTheSampleInsteadOfGrantingTwice) {
  RunVariedGathers(7, 200ms);
  EXPECT_LT(RunVariedGathers(140, 1500us), 0.1 * kShardCount);
}

}  // namespace
}  // namespace coflow
