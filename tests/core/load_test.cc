// What a node does about a peer or a disk that cannot keep up.
#include "scenario.h"

namespace coflow {
namespace {

using LoadTest = ScenarioTest;

TEST_F(LoadTest, DatagramsToAPausedPeerDoNotGrowWithTheOverdueFlows) {
  GetHost(0).Pause();
  std::vector<Coflow> coflows;
  coflows.reserve(200);
  for (int index = 0; index < 200; ++index) {
    coflows.push_back(Launch(1, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)}, 100));
  }
  cluster->RunFor(20ms);
  const auto count_datagrams = [&] {
    const NodeMetrics metrics = GetHost(1).GetMetrics();
    return metrics.control_datagrams_sent + metrics.data_datagrams_sent;
  };
  const uint64_t first_count = count_datagrams();
  cluster->RunFor(400ms);
  EXPECT_LT(count_datagrams() - first_count, 40);
  EXPECT_EQ(GetHost(1).GetMetrics().unreachable_peers, 1);
  GetHost(0).Resume();
  for (const Coflow& coflow : coflows) ExpectOnTime(coflow);
}

TEST_F(LoadTest, SlowDiskBoundsTheUnscheduledBytesThatWaitForIt) {
  // Shedding would end the load before it reaches the limit.
  Start({.host_count = 9, .fabric = {.link_mbps = 10'000}, .node = {.is_shedding_enabled = false}});
  GetHost(0).GetDisk().SetOptions({.sync_latency = 10s});
  for (int index = 0; index < 1000; ++index) {
    Launch(0, {.timeout = 500ms, .flows = MakeFanIn(0, 1, 8)}, 30'000);
    cluster->RunFor(500us);
  }
  // The limit of 64 MiB includes the headers of the log records.
  EXPECT_GT(GetHost(0).GetMetrics().payload_bytes_received, (64 << 20) - (256 << 10));
  EXPECT_LT(GetHost(0).GetMetrics().payload_bytes_received, 80 << 20);
}

TEST_F(LoadTest, OneTimeoutRecoversALostWindow) {
  Start({.host_count = 4,
         .fabric = {.link_mbps = 2000, .rtt = 10ms, .port_buffer_bytes = 256 << 10},
         .node = {.initial_rtt = 10ms}});
  const Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 2)}, 40 << 20);
  cluster->RunFor(100ms);
  DropFrames<DataFrame>(1500);
  ExpectOnTime(coflow);
  EXPECT_EQ(dropped_count, 1500);
  EXPECT_LT(GetHost(0).GetMetrics().resend_requests_sent, 10);
  EXPECT_LT(GetHost(1).GetMetrics().payload_bytes_retransmitted +
                GetHost(2).GetMetrics().payload_bytes_retransmitted,
            2 * 1500 * 1500);
}

}  // namespace
}  // namespace coflow
