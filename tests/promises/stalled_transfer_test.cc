// A host that is paused, lost or stopped does not hold up transfers afterwards.
#include <random>

#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

using StalledTransferTest = RebuildFixture;

TEST_F(StalledTransferTest, RepairRecoversFromLossSoonAfterAPauseOfTheHolder) {
  Start({.host_count = 5, .fabric = {.link_mbps = 100}});
  StoreFlows(4, kBlobBytes);
  Restart(kReceiverHost, /*wipe_disk=*/true);
  cluster->RunFor(100ms);
  GetHost(kHolderHost).Pause();
  cluster->RunFor(8s);
  GetHost(kHolderHost).Resume();
  std::mt19937 random(1);
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return !HasFrame<DataFrame>(datagram) || random() % 20 != 0;
  });
  cluster->RunFor(10s);
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().flows_recovered, 4);
}

TEST_F(StalledTransferTest, PartialFlowsOfALostSenderDoNotBlockOtherCoflows) {
  Start({.host_count = 5, .fabric = {.link_mbps = 1000}, .node = {.memory_quota_bytes = 4 << 20}});
  std::vector<ExpectedFlow> flows;
  for (FlowId id = 0; id < 10; ++id) flows.push_back({id, kReceiverHost, kHolderHost});
  const Coflow stalled =
      Launch(kLeadHost, {.timeout = 900ms, .finish_late = true, .flows = flows}, 1'000'000);
  ASSERT_TRUE(cluster->RunUntil(
      [&] { return GetHost(kReceiverHost).GetMetrics().payload_bytes_received > 7'000'000; }));
  GetHost(kHolderHost).Kill();
  cluster->RunFor(2s);
  const Coflow other =
      Launch(kLeadHost, {.timeout = 60s, .flows = {{0, kReceiverHost, 3}}}, 1'000'000);
  EXPECT_TRUE(cluster->RunUntilFinished(*other.watch, 1s));
  ASSERT_TRUE(GetHost(kHolderHost).Start());
  EXPECT_EQ(ReadVerified(stalled, kReceiverHost, 1'000'000).size(), flows.size());
}

TEST_F(StalledTransferTest, QueriesDoNotChooseADrainedHostAsTheirHolder) {
  Start({.host_count = 5});
  const CoflowOptions options{.timeout = 10ms, .flows = {{0, kReceiverHost, kReceiverHost}}};
  cluster->RunFor(2s);
  ExpectOnTime(Launch(kReceiverHost, options, 1000));
  GetHost(3).SetDraining(true);
  cluster->RunFor(2s);
  GetHost(3).Kill();
  for (int count = 0; count < 30; ++count) ExpectOnTime(Launch(kReceiverHost, options, 1000));
}

}  // namespace
}  // namespace coflow
