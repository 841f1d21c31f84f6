// The gauges of a holder, and the end of its copies, after its receiver is lost.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

using HolderGaugeTest = RebuildFixture;

TEST_F(HolderGaugeTest, RestartedHolderCountsItsOnlyCopiesAtOnce) {
  StoreFlows(10, 1000);
  cluster->RunFor(3s);
  LoseDisk(kReceiverHost);
  Restart(kHolderHost);
  // `status --json` reads the gauge without a heartbeat.
  ASSERT_TRUE(cluster->RunUntil(
      [&] { return GetHost(kHolderHost).GetMetrics().unrepaired_flows == 0; }, 32s));
  ExpectFlowsAfterDiskLoss(kHolderHost);
}

TEST_F(HolderGaugeTest, EveryCopyOfARemovedReceiverIsFreed) {
  for (const bool restarts_holders : {false, true}) {
    Start({.host_count = 8, .node = {.orphan_retention = 20s}});
    for (int count = 0; count < 200; ++count) StoreFlows(1, 100);
    cluster->RunFor(3s);
    LoseDisk(kReceiverHost);
    cluster->RunFor(40s);
    cluster->SetMembers({kReceiverHost}, /*is_member=*/false);
    for (HostId host = 1; host < 8 && restarts_holders; ++host) {
      cluster->RunFor(2s);
      Restart(host);
    }
    cluster->RunFor(30s);
    EXPECT_EQ(cluster->SumMetrics().held_copies, 0) << restarts_holders;
  }
}

TEST_F(HolderGaugeTest, NoCopyOutlastsTheDrainOfItsReceiver) {
  StoreFlows(10, 1000);
  cluster->RunFor(3s);
  GetHost(kReceiverHost).Pause();
  cluster->RunFor(15s);
  GetHost(kReceiverHost).Resume();
  ASSERT_GT(cluster->SumMetrics().held_copies, 10);
  GetHost(kReceiverHost).SetDraining(true);
  ASSERT_EQ(GetError(GetHost(kReceiverHost).Submit(ReleaseRequest{stored.spec})), std::nullopt);
  ASSERT_TRUE(
      cluster->RunUntil([&] { return CountDrainWork(GetHost(kReceiverHost).GetMetrics()) == 0; }));
  GetHost(kReceiverHost).Kill();
  cluster->OmitMembers({kReceiverHost});
  cluster->RunFor(120s);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
}

TEST_F(HolderGaugeTest, RestartedHolderLearnsOfReleasesBeforeTheReceiverHasDrained) {
  StoreFlows(10, 1000);
  cluster->RunFor(3s);
  GetHost(kHolderHost).Kill();
  ASSERT_EQ(GetError(GetHost(kReceiverHost).Submit(ReleaseRequest{stored.spec})), std::nullopt);
  cluster->RunFor(200ms);
  ASSERT_TRUE(GetHost(kHolderHost).Start());
  WaitForRepair(kHolderHost, 10s);
  GetHost(kReceiverHost).SetDraining(true);
  ASSERT_TRUE(
      cluster->RunUntil([&] { return CountDrainWork(GetHost(kReceiverHost).GetMetrics()) == 0; }));
  GetHost(kReceiverHost).Kill();
  cluster->OmitMembers({kReceiverHost});
  cluster->RunFor(120s);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0);
}

}  // namespace
}  // namespace coflow
