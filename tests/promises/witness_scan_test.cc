// The scan of a witness's replica goes on after any outage.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using WitnessScanTest = QuorumTest;

// An owner without facts stops repeating its requests to a lost witness.
TEST_F(WitnessScanTest, IdleOwnerResumesItsScanOfAWitnessThatRespondsAgain) {
  for (Duration outage = 1s; outage <= 12s; outage += 1s) {
    SCOPED_TRACE(outage / 1s);
    StartCluster(4);
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    cluster->RunFor(100s);
    ASSERT_EQ(GetHost(0).GetMetrics().own_facts, 0);
    DropFrames<WitnessScanFrame>(INT_MAX);
    for (const HostId host : {1, 2, 3}) Restart(host);
    cluster->RunFor(outage);
    cluster->GetFabric().SetFilter(nullptr);
    // The witnesses acknowledge these commits, so they are no longer lost.
    for (int count = 0; count < 30; ++count) {
      StoreCoflow();
      cluster->RunFor(1s);
    }
    EXPECT_EQ(CountLaggingWitnesses(), 0);
  }
}

}  // namespace
}  // namespace coflow
