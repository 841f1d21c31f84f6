// A restarted sender writes its second copy again from the start, which can outlast the transfer.
#include "core/scenario.h"

namespace coflow {
namespace {

using SlowSenderCopyTest = ScenarioTest;

TEST_F(SlowSenderCopyTest, ReceiverWaitsInsteadOfCopyingTheFlowToAThirdHost) {
  constexpr uint64_t kFlowBytes = 200'000'000;
  Start({.host_count = 5, .disk = {.bytes_per_second = 14e6}});
  const Coflow coflow = Launch(0, {.timeout = 100s, .flows = MakeFanIn(0, 1, 1)}, kFlowBytes);
  while (GetHost(1).GetMetrics().payload_bytes_sent < kFlowBytes / 20 * 19) {
    ASSERT_LT(cluster->GetTime(), coflow.deadline);
    cluster->RunFor(100ms);
  }
  Restart(1);
  ExpectOnTime(coflow);
  EXPECT_EQ(GetHost(0).GetMetrics().payload_bytes_sent, 0U);
}

// Only the CopyOffer would make the restarted sender write its copy.
TEST_F(SlowSenderCopyTest, OneWayPartitionEndsTheWait) {
  constexpr uint64_t kFlowBytes = 30'000'000;
  Start({.host_count = 5, .fabric = {.link_mbps = 1000}, .disk = {.bytes_per_second = 14e6}});
  const Coflow coflow = Launch(2, {.timeout = 30s, .flows = MakeFanIn(0, 1, 1)}, kFlowBytes);
  while (GetHost(0).GetMetrics().payload_bytes_received < kFlowBytes) {
    ASSERT_LT(cluster->GetTime(), coflow.deadline);
    cluster->RunFor(10ms);
  }
  Restart(1);
  bool is_partitioned = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.source != 0 || datagram.destination != 1) return true;
    is_partitioned |= HasFrame<CopyOfferFrame>(datagram);
    return !is_partitioned;
  });
  // The receiver keeps getting datagrams from the sender.
  while (!cluster->RunUntilFinished(*coflow.watch, 1ms)) {
    ASSERT_LT(cluster->GetTime(), coflow.deadline);
    GetHost(1).Submit(GatherRequest{.service = "search",
                                    .deadline = GetHost(1).GetLocalTime() + 20ms,
                                    .timeout = 20ms,
                                    .shards = {{0}},
                                    .requests = {MemoryPayload::Copy({})}});
  }
  EXPECT_TRUE(is_partitioned);
  cluster->GetFabric().SetFilter(nullptr);
  ExpectOnTime(coflow);
}

}  // namespace
}  // namespace coflow
