// A host loads its holdings in slices, after it has caught up with its witnesses.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

using LoadingGaugeTest = RebuildFixture;

TEST_F(LoadingGaugeTest, CatchingUpLastsUntilEveryHoldingIsLoaded) {
  Start({.host_count = 5});
  StoreFlows(1, 1000);
  for (int count = 0; count < 2000; ++count) {
    const Coflow coflow = Launch(
        kReceiverHost, {.timeout = 1s, .flows = MakeFanIn(kReceiverHost, kHolderHost, 1)}, 10);
    ASSERT_EQ(
        GetError(
            GetHost(kReceiverHost).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true})),
        std::nullopt);
  }
  LoseDisk(kReceiverHost);
  ASSERT_TRUE(GetHost(kReceiverHost).Start());
  const Time deadline = cluster->GetTime() + 20s;
  while (GetHost(kReceiverHost).GetMetrics().catching_up != 0) {
    ASSERT_LT(cluster->GetTime(), deadline);
    cluster->RunFor(20us);
  }
  EXPECT_EQ(GetHost(kReceiverHost).GetMetrics().inbound_coflows, 1U);
}

}  // namespace
}  // namespace coflow
