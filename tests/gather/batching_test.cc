// The datagrams of a flow, which fall as a host's iterations take more input.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class GatherBatchingTest : public GatherTest {
 protected:
  [[nodiscard]] uint64_t CountDatagrams() const {
    return GetFabricCounters().data_datagrams + GetFabricCounters().control_datagrams;
  }
  // Returns the datagrams for each flow of `gather_count` gathers that start together.
  double RunTogether(size_t gather_count, size_t shard_count) {
    const uint64_t earlier_count = CountDatagrams();
    std::vector<Observation*> gathers(gather_count);
    for (Observation*& seen : gathers)
      seen = &Launch({.timeout = 2s, .shards = MakeShards(shard_count)});
    for (Observation* seen : gathers) ExpectComplete(*seen);
    return static_cast<double>(CountDatagrams() - earlier_count) / (gather_count * shard_count);
  }
};

TEST_F(GatherBatchingTest, ConcurrentGathersShareDatagrams) {
  Start({.host_count = 33,
         .fabric = {.link_mbps = 100'000, .port_buffer_bytes = 4 << 20, .mtu = 9000},
         .poll_interval = 200us});
  reply_size = 2000;
  RunTogether(1, 32);
  EXPECT_THAT(RunTogether(1, 32), testing::AllOf(testing::Ge(2), testing::Le(2.2)));
  EXPECT_LE(RunTogether(12, 32), 0.75);
}

// Every host needs 30 us for a datagram, so without batches the lead serves 460 gathers a second.
class LoadedLeadTest : public GatherBatchingTest {
 protected:
  static constexpr size_t kShardCount = 64;

  LoadedLeadTest() {
    Start({.host_count = kShardCount + 1,
           .fabric = {.link_mbps = 100'000, .port_buffer_bytes = 4 << 20, .mtu = 9000},
           .datagram_cpu_time = 30us});
    reply_size = 200;
    for (int count = 0; count < 10; ++count) RunTogether(1, kShardCount);
  }
  // Starts a gather every `interval`, and returns the datagrams for each flow.
  double RunPeriodically(size_t gather_count, Duration interval) {
    const uint64_t earlier_count = CountDatagrams();
    std::vector<Observation*> gathers(gather_count);
    for (Observation*& seen : gathers) {
      seen = &Launch({.timeout = 100ms, .shards = MakeShards(kShardCount)});
      cluster->RunFor(interval);
    }
    for (Observation* seen : gathers) ExpectComplete(*seen);
    return static_cast<double>(CountDatagrams() - earlier_count) / (gather_count * kShardCount);
  }
};

TEST_F(LoadedLeadTest, BatchesGrowWithTheLoad) {
  EXPECT_GE(RunPeriodically(20, 10ms), 2);
  EXPECT_EQ(GetLeadMetrics().gathers_batched, 0);
  EXPECT_LE(RunPeriodically(200, 2ms), 1.6);
  EXPECT_LE(RunPeriodically(400, 1ms), 0.6);
}

TEST_F(LoadedLeadTest, UnansweredGatherHoldsOnlyGathersToItsHostsAndOnlyBriefly) {
  for (HostId host = 1; host <= 8; ++host) cluster->GetHost(host).Pause();
  const auto measure_hold = [&](std::vector<ReplicaList> shards, Duration timeout) {
    const Time start_time = cluster->GetTime();
    const uint64_t request_count = GetLeadMetrics().requests_sent + shards.size();
    Launch({.timeout = timeout, .shards = std::move(shards)});
    EXPECT_TRUE(cluster->RunUntil([&] { return GetLeadMetrics().requests_sent >= request_count; }));
    const Duration hold_time = cluster->GetTime() - start_time;
    cluster->RunFor(3ms);
    return hold_time;
  };
  EXPECT_LT(measure_hold(MakeShards(kShardCount), 10s), 1ms);
  EXPECT_THAT(measure_hold(MakeShards(kShardCount), 50ms),
              testing::AllOf(testing::Gt(5ms), testing::Lt(11ms)));
  EXPECT_LT(measure_hold(MakeShards(kShardCount), 10s), 21ms);
  EXPECT_LT(measure_hold(MakeShards(kShardCount - 1), 10s), 1ms);
  cluster->RunFor(30ms);
  EXPECT_LT(measure_hold(MakeShards(kShardCount), 10s), 1ms);
}

TEST_F(LoadedLeadTest, CancelledMemberLeavesItsBatch) {
  std::vector<Observation*> gathers;
  for (int index = 0; index < 60; ++index) {
    Observation& seen = Launch({.timeout = 100ms, .shards = MakeShards(kShardCount)});
    cluster->RunFor(300us);
    if (index % 3 == 0) {
      cluster->GetHost(0).Stop(seen.request_id);
    } else {
      gathers.push_back(&seen);
    }
  }
  for (Observation* seen : gathers) ExpectComplete(*seen);
  EXPECT_GT(GetLeadMetrics().gathers_batched, 30);
}

// The encoding of the offset grows at 16 KiB.
TEST_F(GatherBatchingTest, DatagramsOfAReplyCanShareOneSegmentedSend) {
  Start({.host_count = 2,
         .fabric = {.link_mbps = 100'000, .port_buffer_bytes = 4 << 20},
         .poll_interval = 200us});
  reply_size = 20'000;
  for (int index = 0; index < 20; ++index) RunTogether(1, 1);
  std::vector<size_t> sizes;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.source == 1 && datagram.has_payload) sizes.push_back(datagram.size);
    return true;
  });
  RunTogether(1, 1);
  ASSERT_EQ(sizes.size(), 15);
  sizes.pop_back();
  EXPECT_THAT(sizes, testing::Each(sizes.front()));
}

TEST_F(GatherBatchingTest, PathThatDropsOnlyCoalescedRepliesIsProbed) {
  Start({.host_count = 3, .fabric = {.link_mbps = 10'000, .mtu = 9000}, .poll_interval = 200us});
  int dropped_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    dropped_count += datagram.size >= 1300 && datagram.has_payload;
    return datagram.size < 1300;
  });
  reply_size = 800;
  RunTogether(8, 2);
  EXPECT_GT(dropped_count, 0);
}

}  // namespace
}  // namespace coflow
