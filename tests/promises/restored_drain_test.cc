// What a backup brings back of released coflows blocks no drain.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, RestoredBytesOfAForgottenReleaseAreFreedSoon) {
  const Coflow coflow =
      Launch(0, {.timeout = 900ms, .flows = {{0, 0, sender}}, .retention = 24h}, kFlowBytes);
  cluster->RunFor(10s);
  const auto backup = GetHost(0).GetFileSystem().TakeSnapshot();
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->RunFor(100s);
  RestoreFiles({{0, backup}});
  cluster->RunFor(30s);
  EXPECT_FALSE(IsReadable(coflow));
  EXPECT_EQ(GetHost(0).GetMetrics().stored_bytes, 0U);
  EXPECT_EQ(GetHost(0).GetMetrics().inbound_coflows, 0U);
}

TEST_F(QuorumTest, RestoredCopyForAnOmittedReceiverIsRequiredOnlyIfUnreleased) {
  for (const bool is_released : {true, false}) {
    allow_single_copy = true;
    StartCluster(3);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(10s);
    const Snapshots backup{{sender, GetHost(sender).GetFileSystem().TakeSnapshot()}};
    if (is_released) {
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    }
    ASSERT_EQ(DrainHost(0), is_released);
    LoseHost(0);
    cluster->OmitMembers({0});
    cluster->RunFor(30s);
    RestoreSnapshots(backup);
    GetHost(sender).SetDraining(true);
    cluster->RunFor(60s);
    EXPECT_EQ(GetHost(sender).GetMetrics().required_copies, is_released ? 0U : 1U);
    EXPECT_EQ(CountDrainWork(GetHost(sender).GetMetrics()) == 0, is_released);
  }
}

}  // namespace
}  // namespace coflow
