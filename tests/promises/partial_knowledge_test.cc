// A host that learns only a part of what the lead recorded, or learns it late, loses no flow.
#include "core/scenario.h"

namespace coflow {
namespace {

// Host 0 leads, and its witnesses are hosts 1 to 3.
class UncommittedSuccessTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 100;

  // Only host 1 stores the facts that the lead writes from now on, so none of them is committed.
  void IsolateTwoWitnesses() {
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.source != 0 || (datagram.destination != 2 && datagram.destination != 3);
    });
  }
  // The lead gets the first `page_count` pages of host 1, and then catches up with hosts 2 and 3.
  void RestartLeadWithEmptyDisk(int page_count) {
    GetHost(0).Kill();
    cluster->RunFor(10ms);
    const Time quorum_time = cluster->GetTime() + 100ms;
    cluster->GetFabric().SetFilter([=, this](const SimulatedDatagram& datagram) mutable {
      if (datagram.destination != 0 || !HasFrame<WitnessPageFrame>(datagram)) return true;
      return datagram.source == 1 ? page_count-- > 0 : cluster->GetTime() > quorum_time;
    });
    GetHost(0).GetFileSystem().Wipe();
    ASSERT_TRUE(GetHost(0).Start());
  }
  void ExpectAllFlowsIfComplete(const Coflow& coflow, HostId receiver) {
    const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
    const auto* update = Finish(status).GetLast<StatusUpdate>();
    if (update == nullptr || update->status != Status::kComplete) return;
    EXPECT_EQ(std::ssize(ReadVerified(coflow, receiver, kFlowBytes)),
              std::ranges::count(coflow.flows, receiver, &ExpectedFlow::receiver));
  }
};

TEST_F(UncommittedSuccessTest, SuccessIsNotAdoptedWithoutTheManifestOfTheLead) {
  std::vector<ExpectedFlow> flows;
  for (FlowId id = 0; id < 300; ++id) flows.push_back({id, 0, static_cast<HostId>(4 + id % 4)});
  for (const int page_count : {0, 1, 2, 3, INT_MAX}) {
    SCOPED_TRACE(page_count);
    Start({.host_count = 8});
    cluster->RunFor(3s);
    IsolateTwoWitnesses();
    const Coflow coflow = Launch(0, {.timeout = 500ms, .flows = flows}, kFlowBytes);
    cluster->RunFor(100ms);
    RestartLeadWithEmptyDisk(page_count);
    cluster->RunFor(1s);
    ExpectAllFlowsIfComplete(coflow, 0);
  }
}

// With many coflows, some page ends between a success and its list of receivers.
TEST_F(UncommittedSuccessTest, SuccessIsNotAdoptedWithoutItsReceivers) {
  for (const HostId receiver_count : {1, 2, 4, 8, 16}) {
    for (const int page_count : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << receiver_count << " receivers, page " << page_count);
      Start({.host_count = 24});
      cluster->RunFor(3s);
      IsolateTwoWitnesses();
      std::vector<ExpectedFlow> flows;
      for (FlowId id = 0; id < receiver_count; ++id) {
        flows.push_back({id, static_cast<HostId>(5 + id), 4});
      }
      std::vector<Coflow> coflows;
      while (coflows.size() < 30) {
        coflows.push_back(Launch(0, {.timeout = 900ms, .flows = flows}, kFlowBytes));
      }
      cluster->RunFor(500ms);
      RestartLeadWithEmptyDisk(page_count);
      cluster->RunFor(1s);
      for (const Coflow& coflow : coflows) ExpectAllFlowsIfComplete(coflow, 5);
    }
  }
}

using DelayedStatusTest = ScenarioTest;

TEST_F(DelayedStatusTest, StatusFromBeforeAMoveDoesNotReleaseTheMovedFlows) {
  Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 4, 1}, {1, 2, 1}}});
  Open(coflow);
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
  // Host 6 receives no flow yet, and the lead's response to its query is delayed.
  std::optional<SimulatedDatagram> delayed;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (delayed || datagram.destination != 6 || !HasFrame<StatusFrame>(datagram)) return true;
    delayed = datagram;
    return false;
  });
  GetHost(6).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(100ms);
  ASSERT_TRUE(delayed);
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 5, 6})), std::nullopt);
  Send(coflow, {0, 6, 1}, 100);
  cluster->RunFor(500ms);
  cluster->GetFabric().Inject(cluster->GetTime(), delayed.value());
  cluster->RunFor(10ms);
  Send(coflow, coflow.flows[1], 100);
  EXPECT_EQ(GetStatuses(coflow.watch).back(), Status::kComplete);
  EXPECT_THAT(ReadVerified(coflow, 6, 100), testing::ElementsAre(0));
}

}  // namespace
}  // namespace coflow
