// The datagrams of a flow, which fall as a host's iterations take more input.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class GatherBatchingTest : public GatherTest {
 protected:
  // Returns the datagrams for each flow of `gather_count` gathers that start together.
  double RunTogether(size_t gather_count, size_t shard_count) {
    const auto count_datagrams = [&] {
      return GetFabricCounters().data_datagrams + GetFabricCounters().control_datagrams;
    };
    const uint64_t earlier_count = count_datagrams();
    std::vector<Observation*> gathers(gather_count);
    for (Observation*& seen : gathers)
      seen = &Launch({.timeout = 2s, .shards = MakeShards(shard_count)});
    for (Observation* seen : gathers) ExpectComplete(*seen);
    return static_cast<double>(count_datagrams() - earlier_count) / (gather_count * shard_count);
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
