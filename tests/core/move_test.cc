#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;

// Host 4 has stored attempt A of flow 0, and then stops. The job moves the flow to host 7 and sends
// attempt B. Host 4 also sends a flow, so it can learn of the success from another receiver.
class MoveTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFirstSize = 30'000;
  static constexpr uint64_t kSecondSize = 20'000;

  void MoveFlowAndComplete(const std::function<void()>& stop_receiver) {
    coflow = Create(0, {.timeout = 60s, .flows = {{0, 4, 1}, {1, 5, 4}, {2, 5, 2}}});
    Open(coflow);
    first_send = Send(coflow, coflow.flows[0], kFirstSize);
    Send(coflow, coflow.flows[1], kFirstSize);
    read = GetHost(4).Submit(ReadRequest{coflow.spec});
    cluster->RunFor(1s);
    stop_receiver();
    EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 7})), std::nullopt);
    Send(coflow, coflow.flows[2], kFirstSize);
    EXPECT_EQ(GetError(Send(coflow, {0, 7, 3}, kSecondSize)), std::nullopt);
  }
  void ExpectOnlySecondAttempt() {
    EXPECT_EQ(GetError(first_send), ErrorCode::kConflict);
    EXPECT_EQ(GetError(read), ErrorCode::kNotFound);
    EXPECT_THAT(ReadVerified(coflow, 7, kSecondSize), ElementsAre(0));
    cluster->RunFor(5s);
    Restart(4);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFirstSize)), ErrorCode::kConflict);
    EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
  }

  Coflow coflow;
  Log first_send;
  Log read;
};

TEST_F(MoveTest, PausedReceiverAcceptsNothingAfterItsReturn) {
  MoveFlowAndComplete([&] { GetHost(4).Pause(); });
  GetHost(4).Resume();
  ExpectOnlySecondAttempt();
}

TEST_F(MoveTest, KilledReceiverAcceptsNothingAfterItsReturn) {
  MoveFlowAndComplete([&] { GetHost(4).Kill(); });
  ASSERT_TRUE(GetHost(4).Start());
  ExpectOnlySecondAttempt();
}

// Host 5 has all the flows of its first list, and never gets the second.
TEST_F(MoveTest, ReadAfterAMissDoesNotOmitFlowsThatWereMovedToItsHost) {
  coflow = Create(0, {.timeout = 2s, .flows = {{0, 4, 1}, {1, 5, 2}}});
  Open(coflow);
  Send(coflow, coflow.flows[1], kFirstSize);
  cluster->RunFor(1s);
  DropFrames<FlowListFrame>(INT_MAX);
  GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5});
  EXPECT_EQ(GetError(GetHost(5).Submit(ReadRequest{coflow.spec})), ErrorCode::kMissed);
  cluster->RunFor(2s);
  Restart(5);
  EXPECT_EQ(GetError(GetHost(5).Submit(ReadRequest{coflow.spec})), ErrorCode::kMissed);
}

// Host 5 has all the flows of its first list, and hears of the move only with the miss: from the
// lead, from a restarted lead, or first from host 6, to which it sends.
TEST_F(MoveTest, MoveSucceedsIfTheCoflowMissesBeforeTheNewReceiverKnowsOfIt) {
  for (const bool restarts_lead : {false, true}) {
    Start({.host_count = 8});
    coflow = Create(0, {.timeout = 2s, .flows = {{0, 4, 1}, {1, 5, 2}, {2, 6, 5}}});
    Open(coflow);
    for (const ExpectedFlow& flow : std::span(coflow.flows).subspan(1))
      Send(coflow, flow, kFirstSize);
    read = GetHost(5).Submit(ReadRequest{coflow.spec});
    cluster->RunFor(1s);
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.source != 0 || datagram.destination != 5;
    });
    EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
    EXPECT_EQ(GetError(GetHost(4).Submit(ReadRequest{coflow.spec})), ErrorCode::kNotFound);
    cluster->RunFor(1s);
    if (restarts_lead) Restart(0);
    cluster->GetFabric().SetFilter(nullptr);
    EXPECT_EQ(GetError(read), ErrorCode::kMissed);
    EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), std::nullopt);
  }
}

TEST_F(MoveTest, MoveAfterAMissFailsAndChangesNothing) {
  coflow = Create(0, {.timeout = 2s, .flows = {{0, 4, 1}, {1, 5, 2}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], kFirstSize);
  cluster->RunFor(3s);
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5})), ErrorCode::kConflict);
  EXPECT_THAT(ReadVerified(coflow, 4, kFirstSize), ElementsAre(0));
}

TEST_F(MoveTest, SuccessThatAnotherReceiverRelaysAcceptsNothing) {
  MoveFlowAndComplete([&] {
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.source != 0 || datagram.destination != 4;
    });
  });
  cluster->RunFor(3s);
  cluster->GetFabric().SetFilter(nullptr);
  ExpectOnlySecondAttempt();
}

// Host 4 gets no frame that names the move until every host that could relay the success has
// restarted, and so has only its facts. Each frame with the success must still name the move.
TEST_F(MoveTest, EverySuccessNamesTheMoveAfterARestartOfEveryHost) {
  int success_count = 0;
  const auto check_success = [&](const auto& frame) {
    success_count += frame.outcome.IsSuccess();
    EXPECT_TRUE(!frame.outcome.IsSuccess() || frame.outcome.IsMoved(4));
    return false;
  };
  MoveFlowAndComplete([&] {
    GetHost(4).Kill();
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      return !HasFrame<StatusFrame>(datagram, check_success) &&
             !HasFrame<ReceiptFrame>(datagram, check_success);
    });
  });
  cluster->RunFor(3s);
  for (const HostId host : {0, 5, 7}) Restart(host);
  success_count = 0;
  ASSERT_TRUE(GetHost(4).Start());
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], kFirstSize)), std::nullopt);
  ExpectOnlySecondAttempt();
  EXPECT_GT(success_count, 0);
  cluster->GetFabric().SetFilter(nullptr);
}

// The lead's frames never reach host 4, so it has only the Receipt of its own flow from host 5.
TEST_F(MoveTest, ReceiptAloneTellsAReplacedReceiverOfTheMove) {
  MoveFlowAndComplete([&] {
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      return datagram.destination != 4 || !HasFrame<StatusFrame>(datagram);
    });
  });
  cluster->RunFor(3s);
  ASSERT_NE(read->GetLast<Error>(), nullptr);
  ExpectOnlySecondAttempt();
}

TEST_F(MoveTest, SenderLearnsOfTheMoveIfTheReceiverNeverReturns) {
  GetHost(4).Kill();
  coflow = Launch(0, {.timeout = 60s, .flows = {{0, 4, 1}}}, kFirstSize);
  EXPECT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 4, 7})), std::nullopt);
  EXPECT_EQ(GetError(Send(coflow, {0, 7, 1}, kSecondSize)), std::nullopt);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kConflict);
}

}  // namespace
}  // namespace coflow
