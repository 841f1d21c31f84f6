#include "core/scenario.h"

namespace coflow {
namespace {

using CopyTimingTest = ScenarioTest;

// The disk needs 15 ms for the copies of the large coflow.
TEST_F(CopyTimingTest, UrgentCopyOvertakesThoseOfALargeCoflow) {
  Start({.host_count = 8, .fabric = {.link_mbps = 1000}});
  ExpectOnTime(Launch(3, {.timeout = 500ms, .flows = {{0, 3, 1}}}, 1000));
  std::vector<ExpectedFlow> flows;
  for (FlowId flow_id = 0; flow_id < 120; ++flow_id) flows.push_back({flow_id, 2, 1});
  const Coflow large = Launch(2, {.timeout = 900ms, .flows = flows}, 250'000);
  cluster->RunFor(4ms);
  ExpectOnTime(Launch(3, {.timeout = 6ms, .flows = {{0, 3, 1}}}, 1000));
  ExpectOnTime(large);
}

// In the next two tests the sync takes longer than an Offer waits for it.
TEST_F(CopyTimingTest, ConfirmationOfAnUnscheduledFlowUsesTheQueueOfItsOffer) {
  Start({.host_count = 8, .disk = {.sync_latency = 45ms}});
  cluster->RunFor(2s);
  std::vector<int> queues;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (HasFrame<OfferFrame>(datagram) || HasFrame<CopyResultFrame>(datagram))
      queues.push_back(datagram.queue);
    return true;
  });
  ExpectOnTime(Launch(0, {.timeout = 900ms, .flows = {{0, 0, 1}}}, 200));
  EXPECT_THAT(queues, testing::ElementsAre(kQueryQueue, kQueryQueue));
}

TEST_F(CopyTimingTest, ConfirmationOfAScheduledFlowFollowsItsFirstGrant) {
  Start({.host_count = 8, .disk = {.sync_latency = 45ms}});
  cluster->RunFor(2s);
  const Time first_grant_time = cluster->GetTime() + 100ms;
  std::vector<Time> confirmation_times;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (HasFrame<CopyResultFrame>(datagram)) confirmation_times.push_back(cluster->GetTime());
    return cluster->GetTime() >= first_grant_time || !HasFrame<GrantFrame>(datagram);
  });
  ExpectOnTime(Launch(0, {.timeout = 900ms, .flows = {{0, 0, 1}}}, 100'000));
  EXPECT_THAT(confirmation_times, testing::ElementsAre(testing::Ge(first_grant_time)));
}

}  // namespace
}  // namespace coflow
