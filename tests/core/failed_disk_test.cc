// A host whose disk fails while its daemon runs counts as lost, until the disk works again.
#include "core/scenario.h"

namespace coflow {
namespace {

// The parameter is the host whose disk fails: the receiver 0 or the holder 1.
class FailedDiskTest : public ScenarioTest, public testing::WithParamInterface<HostId> {
 protected:
  static constexpr uint64_t kFlowSize = 2'000'000;

  Coflow StoreFlow() {
    Coflow coflow = Launch(2, {.timeout = 5s, .flows = MakeFanIn(0, 1, 1)}, kFlowSize);
    ExpectOnTime(coflow);
    cluster->RunFor(5s);
    return coflow;
  }
  void FailDisk() {
    GetHost(GetParam()).GetFileSystem().FailAfterOperations(0);
    Launch(2, {.timeout = 1s, .flows = MakeFanIn(GetParam(), 3, 1)}, 100);  // Causes a write.
    cluster->RunFor(40s);
  }
};
INSTANTIATE_TEST_SUITE_P(Hosts, FailedDiskTest, testing::Values(0, 1));

TEST_P(FailedDiskTest, FlowsGetAnotherCopy) {
  const Coflow coflow = StoreFlow();
  FailDisk();
  for (const HostId host : {0, 1}) {
    GetHost(host).GetFileSystem().FailAfterOperations(MemoryFileSystem::kUnlimited);
    Restart(host, /*wipe_disk=*/true);
  }
  cluster->RunFor(10s);
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowSize), testing::ElementsAre(0));
}

TEST_P(FailedDiskTest, AnotherWitnessBecomesTheDeputyOfARemovedHost) {
  const auto removed_host = static_cast<HostId>((GetParam() + 7) % 8);
  const Coflow coflow = Launch(2, {.timeout = 5s, .flows = MakeFanIn(removed_host, 3, 1)}, 100);
  ASSERT_EQ(GetError(GetHost(removed_host).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(5s);
  GetHost(removed_host).Kill();
  cluster->SetMembers({removed_host}, false);
  cluster->RunFor(10s);
  FailDisk();
  for (HostId host = 2; host < 7; ++host) GetHost(host).ConfirmPeers();
  cluster->RunFor(100ms);
  for (HostId host = 2; host < 7; ++host)
    EXPECT_EQ(GetHost(host).GetMetrics().lagging_witnesses, 0) << "host " << host;
}

// A holder takes any other value for another directory, and keeps the obsolete copies as orphans.
TEST_P(FailedDiskTest, NoticeOfTheFailureKeepsTheContinuityId) {
  StoreFlow();
  std::set<uint64_t> continuity_ids;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    HasFrame<PongFrame>(datagram, [&](const PongFrame& frame) {
      if (frame.has_failed_disk) continuity_ids.insert(frame.continuity_id);
      return false;
    });
    return true;
  });
  FailDisk();
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_THAT(continuity_ids, testing::ElementsAre(testing::Ne(0U)));
}

TEST_P(FailedDiskTest, HostReturnsOnceItsDiskWorks) {
  const Coflow coflow = StoreFlow();
  FailDisk();
  GetHost(GetParam()).GetFileSystem().FailAfterOperations(MemoryFileSystem::kUnlimited);
  cluster->RunFor(20s);
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowSize), testing::ElementsAre(0));
  EXPECT_THAT(ReadVerified(StoreFlow(), 0, kFlowSize), testing::ElementsAre(0));
  for (HostId host = 0; host < 8; ++host) EXPECT_EQ(GetHost(host).GetMetrics().unrepaired_flows, 0);
}

}  // namespace
}  // namespace coflow
