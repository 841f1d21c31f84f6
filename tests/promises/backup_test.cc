#include "core/scenario.h"

namespace coflow {
namespace {

using BackupTest = ScenarioTest;

TEST_F(BackupTest, FlowWithinALeadThatLosesItsDiskReturnsFromABackupThatLostPower) {
  for (const Duration timeout : {Duration(500ms), Duration(5s)}) {
    for (const Duration delay : {Duration(0ms), Duration(2s)}) {
      SCOPED_TRACE(testing::Message() << "timeout " << timeout / 1ms << " ms, power loss after "
                                      << delay / 1ms << " ms");
      Start({.host_count = 2});
      const Coflow coflow = Launch(0, {.timeout = timeout, .flows = MakeFanIn(0, 0, 1)}, 100);
      ExpectOnTime(coflow);
      cluster->RunFor(delay);
      GetHost(1).LosePower();
      Restart(0, /*wipe_disk=*/true);
      ASSERT_TRUE(GetHost(1).Start());
      cluster->RunFor(30s);
      EXPECT_THAT(ReadVerified(coflow, 0, 100), testing::ElementsAre(0));
    }
  }
}

}  // namespace
}  // namespace coflow
