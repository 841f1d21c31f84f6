// One slow host does not slow the coflows that do not involve it.
#include "core/scenario.h"

namespace coflow {
namespace {

class SlowHostTest : public ScenarioTest, public testing::WithParamInterface<Duration> {
 protected:
  // The duration of a bulk flow from host 0 to host 1, while host 0 also sends one to host 2, whose
  // datagrams are late by `delay`.
  Duration MeasureTransfer(Duration delay) {
    Start({.host_count = 8,
           .fabric = {.link_mbps = 2000, .rtt = 3ms, .port_buffer_bytes = 1 << 20, .mtu = 9000},
           .node = {.initial_rtt = 3ms}});
    Launch(2, {.timeout = 50s, .flows = MakeFanIn(2, 0, 1)}, 400'000'000);
    cluster->RunFor(20ms);
    cluster->GetFabric().SetImpairments(2, {.delay = delay});
    cluster->RunFor(300ms);
    const Time start_time = cluster->GetTime();
    const Coflow coflow = Launch(1, {.timeout = 55s, .flows = MakeFanIn(1, 0, 1)}, 100'000'000);
    return Finish(coflow.watch).times.back() - start_time;
  }
};

TEST_P(SlowHostTest, SlowReceiverDoesNotDelayAnotherBulkCoflowOfItsSender) {
  const Duration healthy_duration = MeasureTransfer(0ms);
  EXPECT_LE(MeasureTransfer(GetParam()) / 1ms, healthy_duration / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowHostTest, testing::Values(30ms, 200ms));

}  // namespace
}  // namespace coflow
