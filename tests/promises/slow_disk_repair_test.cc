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

}  // namespace
}  // namespace coflow
