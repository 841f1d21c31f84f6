// A lead and all its witnesses return to disks from before a MoveReceiver that had succeeded.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Host 0 leads, and hosts 1 to 3 are its witnesses. Flow 0 is moved from host 4, and flow 1 goes to
// host 5. Host 6 sends.
class UndoneMoveTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowSize = 30'000;

  void StartCoflow(bool sends_other_flow = true) {
    Start({.host_count = 12});
    coflow = Create(0, {.timeout = 60s, .flows = {{0, 4, 6}, {1, 5, 6}}});
    Open(coflow);
    if (sends_other_flow) Send(coflow, coflow.flows[1], kFlowSize);
    cluster->RunFor(1s);
  }
  void MoveFlow(HostId to_host) {
    GetHost(4).Kill();
    snapshots.clear();
    for (const HostId host : {0, 1, 2, 3})
      snapshots.push_back(GetHost(host).GetFileSystem().TakeSnapshot());
    EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, to_host})), std::nullopt);
  }
  void RestoreDisks() {
    for (const HostId host : {0, 1, 2, 3}) {
      GetHost(host).Kill();
      GetHost(host).GetFileSystem().Restore(snapshots[host]);
    }
    for (const HostId host : {0, 1, 2, 3, 4}) ASSERT_TRUE(GetHost(host).Start());
    cluster->RunFor(2s);
  }
  // Host 7 knows nothing of the move.
  std::optional<ErrorCode> SendToOldReceiver() {
    return GetError(Send(coflow, {0, 4, 7}, kFlowSize));
  }

  Coflow coflow;
  std::vector<MemoryFileSystem::Snapshot> snapshots;
};

TEST_F(UndoneMoveTest, ReadAtTheNewReceiverIsNotCompleteWithoutTheMovedFlow) {
  for (const HostId receiver : {5, 8}) {
    for (const bool restarts : {false, true}) {
      SCOPED_TRACE(testing::Message() << "host " << receiver << ", restarts " << restarts);
      StartCoflow();
      MoveFlow(receiver);
      if (restarts) GetHost(receiver).LosePower();
      RestoreDisks();
      if (restarts) {
        ASSERT_TRUE(GetHost(receiver).Start());
      }
      SendToOldReceiver();
      const Log read = GetHost(receiver).Submit(ReadRequest{coflow.spec});
      const auto* data = Finish(read).GetLast<FlowData>();
      EXPECT_TRUE(data == nullptr || (data->status == Status::kMissed &&
                                      std::ranges::count(data->missing_flows, 0) == 1));
    }
  }
}

TEST_F(UndoneMoveTest, FlowThatArrivedAtTheNewReceiverIsDelivered) {
  StartCoflow(/*sends_other_flow=*/false);
  MoveFlow(8);
  Send(coflow, {0, 8, 9}, kFlowSize);
  cluster->RunFor(1s);
  // Any host that knows of the move would prevent the success.
  cluster->GetFabric().Partition({8, 9});
  RestoreDisks();
  Send(coflow, coflow.flows[1], kFlowSize);
  EXPECT_EQ(SendToOldReceiver(), std::nullopt);
  cluster->GetFabric().HealPartitions();
  EXPECT_THAT(ReadVerified(coflow, 8, kFlowSize), ElementsAre(0));
}

TEST_F(UndoneMoveTest, RepeatedMoveCompletesTheCoflow) {
  StartCoflow();
  MoveFlow(5);
  Restart(5);
  RestoreDisks();
  MoveFlow(5);
  EXPECT_EQ(GetError(Send(coflow, {0, 5, 7}, kFlowSize)), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 5, kFlowSize), ElementsAre(0, 1));
}

}  // namespace
}  // namespace coflow
