// A release frees the second copies only once it survives the loss of the receiver's disk.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, DiskLossDuringALazyReleaseIsNoDataLoss) {
  for (const Duration delay : {5ms, 20ms, 100ms, 400ms, 3000ms}) {
    for (const bool drops_writes : {false, true}) {
      SCOPED_TRACE(testing::Message() << delay / 1ms << " " << drops_writes);
      StartCluster(6);
      const Coflow coflow = StoreCoflow();
      cluster->RunFor(5s);
      if (drops_writes) DropFrames<WitnessWriteFrame>(INT_MAX);
      GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = false});
      cluster->RunFor(delay);
      GetHost(0).LosePower();
      GetHost(0).GetFileSystem().Wipe();
      cluster->GetFabric().SetFilter(nullptr);
      StartHosts({0});
      cluster->RunFor(10s);
      EXPECT_THAT(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})),
                  testing::AnyOf(std::nullopt, ErrorCode::kNotFound));
      EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 0U);
    }
  }
}

class PendingReleaseLossTest : public QuorumTest {
 protected:
  // Returns a coflow whose copy is freed, although no witness has received its release.
  Coflow ReleaseWithoutCommit(uint64_t flow_size, bool is_holder_full) {
    Coflow coflow = Launch(0, {.timeout = 5s, .flows = {{0, 0, sender}}}, flow_size);
    ExpectOnTime(coflow);
    cluster->RunFor(5s);
    unreleased_disk = GetHost(0).GetFileSystem().TakeSnapshot();
    if (is_holder_full) {
      GetHost(sender).GetFileSystem().SetCapacity(0);
      Launch(0, {.timeout = 900ms, .flows = {{0, 0, sender}}}, 900'000);  // Blocks the log.
      cluster->RunFor(10ms);
    }
    DropFrames<WitnessWriteFrame>(INT_MAX);
    EXPECT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
    cluster->RunFor(10s);
    EXPECT_LT(GetHost(sender).GetMetrics().held_copy_bytes, flow_size);
    return coflow;
  }
  void HealFaults() {
    GetHost(sender).GetFileSystem().SetCapacity(MemoryFileSystem::kUnlimited);
    cluster->GetFabric().SetFilter(nullptr);
  }
  void ExpectNoTombstones() {
    cluster->RunFor(10s);
    Restart(sender);
    EXPECT_EQ(GetHost(sender).GetMetrics().required_copies, 0U);
  }

  MemoryFileSystem::Snapshot unreleased_disk;
};

TEST_F(PendingReleaseLossTest, HolderRepeatsTheReleaseForWhichItFreedItsCopy) {
  for (const size_t host_count : {2, 3, 6}) {
    for (const bool is_holder_full : {false, true}) {
      SCOPED_TRACE(testing::Message() << host_count << " " << is_holder_full);
      StartCluster(host_count);
      const Coflow coflow = ReleaseWithoutCommit(3'000'000, is_holder_full);
      EXPECT_LT(GetHost(sender).GetFileSystem().GetUsedBytes(), 3'000'000U);
      LoseHost(0);
      GetHost(sender).LosePower();
      HealFaults();
      StartHosts({0, sender});
      EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
      ExpectNoTombstones();
      EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 0U);
    }
  }
}

TEST_F(PendingReleaseLossTest, TombstoneEndsWithTheCommit) {
  const Coflow coflow = ReleaseWithoutCommit(kFlowBytes, /*is_holder_full=*/false);
  EXPECT_EQ(GetHost(sender).GetMetrics().required_copies, 1U);
  HealFaults();
  EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
  ExpectNoTombstones();
}

TEST_F(PendingReleaseLossTest, DrainingHolderHandsOverTheTombstoneOfASilentReceiver) {
  const Coflow coflow = ReleaseWithoutCommit(kFlowBytes, /*is_holder_full=*/false);
  LoseHost(0);
  HealFaults();
  GetHost(sender).SetDraining(true);
  ASSERT_TRUE(
      cluster->RunUntil([&] { return CountDrainWork(GetHost(sender).GetMetrics()) == 0; }, 60s));
  RemoveHosts({sender});
  StartHosts({0});
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
  cluster->RunFor(10s);
  EXPECT_EQ(cluster->SumMetrics().required_copies, 0U);
  EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 0U);
}

TEST_F(PendingReleaseLossTest, TombstoneDoesNotReleaseIntactFlows) {
  const Coflow coflow = ReleaseWithoutCommit(kFlowBytes, /*is_holder_full=*/false);
  RestoreReceiver(unreleased_disk);
  HealFaults();
  cluster->RunFor(20s);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

}  // namespace
}  // namespace coflow
