// P3 for the second copy of a flow whose sender is its receiver.
#include "core/scenario.h"

namespace coflow {
namespace {

using CopyPriorityTest = ScenarioTest;

TEST_F(CopyPriorityTest, CopyOfALocalFlowIsDemotedWithItsCoflow) {
  // The coflow is demoted before the copy starts, or misses during it.
  for (const Duration send_delay : {2500ms, 1700ms}) {
    Start({.host_count = 4, .fabric = {.link_mbps = 100}});
    CoflowOptions options{.timeout = 2s, .flows = {{0, 1, 1}}};
    options.finish_late = true;
    Coflow coflow = Create(0, options);
    Open(coflow);
    std::map<uint8_t, int> late_datagram_counts;
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      if (datagram.has_payload && cluster->GetTime() > coflow.deadline + 200ms)
        ++late_datagram_counts[datagram.queue];
      return true;
    });
    cluster->RunFor(send_delay);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 20 << 20)), std::nullopt);
    EXPECT_THAT(late_datagram_counts, testing::ElementsAre(testing::Key(kDemotedQueue)));
    cluster.reset();
  }
}

}  // namespace
}  // namespace coflow
