// Flows never take the space that a restart and a release need.
#include "promises/rebuild_fixture.h"

namespace coflow {
namespace {

// The parameter is the size of the largest flows.
class FullWitnessTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr HostId kHostCount = 4;

  // Whether host 0 has completed a coflow of one flow from `sender`, which holds its copy.
  bool StoreFlow(HostId sender, uint64_t size) {
    const Coflow coflow = Launch(0, {.timeout = 2s, .flows = MakeFanIn(0, sender, 1)}, size);
    if (GetError(coflow.sends[0])) return false;
    coflows.emplace_back(coflow, size);
    return true;
  }

  std::vector<std::pair<Coflow, uint64_t>> coflows;
};
INSTANTIATE_TEST_SUITE_P(Sizes, FullWitnessTest, testing::Values(500'000, 1'500'000));

TEST_P(FullWitnessTest, RestartedReceiverReadsAndReleasesTheFlowsThatFillItsWitnesses) {
  Start({.host_count = kHostCount});
  for (HostId host = 1; host < kHostCount; ++host) {
    GetHost(host).GetFileSystem().SetCapacity(16 << 20);
    Restart(host);
  }
  for (const uint64_t size : {GetParam(), uint64_t{30'000}, uint64_t{500}, uint64_t{500}}) {
    for (HostId sender = 1; StoreFlow(sender, size);) sender = sender % (kHostCount - 1) + 1;
    cluster->RunFor(15s);
  }
  for (HostId host = 1; host < kHostCount; ++host)
    ASSERT_GT(GetHost(host).GetFileSystem().GetUsedBytes(), 12 << 20);

  Restart(0);
  for (const auto& [coflow, size] : coflows) {
    ASSERT_THAT(ReadVerified(coflow, 0, size), testing::ElementsAre(0));
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  }
  cluster->RunFor(5s);
  for (HostId sender = 1; sender < kHostCount; ++sender) EXPECT_TRUE(StoreFlow(sender, GetParam()));
}

using LowSpaceTest = RebuildFixture;

TEST_F(LowSpaceTest, RepairsUseTheSpaceThatNewFlowsMustLeave) {
  for (const HostId damaged_host : {kReceiverHost, kHolderHost}) {
    for (const uint64_t size : {uint64_t{500'000}, kBlobBytes}) {
      Start({.host_count = 2, .fabric = {.link_mbps = 10'000}});
      std::vector<ExpectedFlow> flows(60'000'000 / size, {0, kReceiverHost, kHolderHost});
      for (size_t index = 0; index < flows.size(); ++index) flows[index].id = index;
      stored = Launch(kReceiverHost, {.timeout = 60s, .flows = flows}, flow_size = size);
      ExpectOnTime(stored);
      cluster->RunFor(30s);
      SimulatedHost& host = GetHost(damaged_host);
      Restart(damaged_host);  // Removes the spare segments.
      host.GetFileSystem().SetCapacity(host.GetFileSystem().GetUsedBytes() + 3'000'000);
      InvertFlowByte(damaged_host, 1);
      Restart(damaged_host);
      ASSERT_TRUE(host.GetDiskStore()->GetFlowWriteError());
      cluster->RunFor(50s);
      const NodeMetrics metrics = host.GetMetrics();
      EXPECT_GT(metrics.flows_recovered + metrics.copies_rebuilt, 0) << damaged_host << " " << size;
      EXPECT_EQ(ReadVerified(stored, kReceiverHost, size).size(), flows.size());
    }
  }
}

TEST_F(LowSpaceTest, RepairsLeaveTheWitnessesSpaceForARestartAndARelease) {
  Start({.host_count = 4});
  for (const HostId host : {2, 3}) {
    GetHost(host).GetFileSystem().SetCapacity(16 << 20);
    Restart(host);
  }
  StoreFlows(700, 60'000);
  GetHost(kHolderHost).Kill();
  cluster->RunFor(40s);
  ASSERT_TRUE(GetHost(kHolderHost).Start());
  cluster->RunFor(10s);
  Restart(kReceiverHost);
  EXPECT_EQ(ReadVerified(stored, kReceiverHost, flow_size).size(), stored.flows.size());
  EXPECT_EQ(GetError(GetHost(kReceiverHost).Submit(ReleaseRequest{stored.spec})), std::nullopt);
}

TEST_F(LowSpaceTest, RefusedRepairsWriteNoFactsAndEndOnceAHostHasSpace) {
  Start({.host_count = 4});
  for (const HostId host : {2, 3}) {
    GetHost(host).GetFileSystem().SetCapacity(16 << 20);
    Restart(host);
  }
  StoreFlows(700, 60'000);
  LoseDisk(kHolderHost);
  cluster->RunFor(40s);
  const DiskStore& store = *GetHost(kReceiverHost).GetDiskStore();
  const LogSequence sequence = store.GetAppendedSequence();
  cluster->RunFor(20s);
  EXPECT_LT(store.GetAppendedSequence(), sequence + 100);
  EXPECT_GT(CountUnrepairedFlows(kReceiverHost), 0U);
  GetHost(3).GetFileSystem().SetCapacity(MemoryFileSystem::kUnlimited);
  WaitForRepair(kReceiverHost, 20s);
}

}  // namespace
}  // namespace coflow
