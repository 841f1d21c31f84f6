// A repair ends even if every destination pauses for longer than the first stall timeout.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

using SlowDiskRepairTest = RebuildFixture;

TEST_F(SlowDiskRepairTest, RebuildOfALargeFlowEnds) {
  for (const double bytes_per_second : {3.5e6, 1e6}) {
    Start({.host_count = 6, .disk = {.bytes_per_second = bytes_per_second}});
    StoreFlows(1, 50'000'000);
    LoseDisk(kHolderHost);
    ASSERT_NO_FATAL_FAILURE(WaitForRepair(kReceiverHost, bytes_per_second > 1e6 ? 60s : 240s));
    ExpectFlowsAfterDiskLoss(kReceiverHost);
  }
}

TEST_F(SlowDiskRepairTest, DoubledTimeoutExpiresWhileOtherCopiesContinue) {
  Start({.host_count = 6, .disk = {.bytes_per_second = 3.5e6}});
  StoreFlows(1, 50'000'000);
  LoseDisk(kHolderHost);
  ASSERT_NO_FATAL_FAILURE(WaitForRepair(kReceiverHost, 60s));
  ASSERT_EQ(GetError(GetHost(kReceiverHost).Submit(ReleaseRequest{stored.spec})), std::nullopt);
  const CoflowOptions options{.timeout = 12s, .flows = {{0, kReceiverHost, kReceiverHost}}};
  for (int count = 0; count < 20; ++count) {
    ExpectOnTime(Launch(kLeadHost, options, 100'000));
    cluster->RunFor(30s);
  }
  // The first destination responds, but never gets the bytes.
  std::optional<HostId> stalled_host;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (!HasFrame<DataFrame>(datagram)) return true;
    stalled_host = stalled_host.value_or(datagram.destination);
    return datagram.destination != stalled_host;
  });
  ExpectOnTime(Launch(kLeadHost, options, 100'000));
  EXPECT_TRUE(stalled_host);
}

}  // namespace
}  // namespace coflow
