// A host that has not finished a commit or a recovery causes no crash and no final error.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, SendAfterACommittedMoveWaitsForTheCommitOfAnother) {
  StartCluster(9);
  Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 4, 8}, {1, 5, 8}, {2, 6, 8}}});
  Open(coflow);
  cluster->RunFor(1s);
  bool can_commit = true;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.destination != 5) return can_commit || !HasFrame<WitnessAckFrame>(datagram);
    return !HasFrame<FlowListFrame>(datagram) &&
           !HasFrame<StatusFrame>(datagram, [](const auto& frame) { return frame.needs_ack; });
  });
  GetHost(0).Submit(MoveRequest{coflow.spec, 4, 5});
  cluster->RunFor(200ms);
  can_commit = false;
  GetHost(0).Submit(MoveRequest{coflow.spec, 6, 7});
  Send(coflow, {0, 5, 8}, kFlowBytes);
  cluster->RunFor(500ms);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_EQ(GetError(GetHost(8).Submit(MakeSendRequest(coflow.spec, 9, MakeContent(9, 10), 5))),
            ErrorCode::kInvalidArgument);
  Send(coflow, {1, 5, 8}, kFlowBytes);
  Send(coflow, {2, 7, 8}, kFlowBytes);
  for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), std::nullopt);
}

TEST_F(QuorumTest, FlowIsNotLostWhileItsHolderRunsWithoutItsDataDirectory) {
  for (const bool is_copy_lost : {false, true}) {
    SCOPED_TRACE(is_copy_lost);
    StartCluster(6);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(2s);
    for (const HostId host : {4, 5}) {
      GetHost(host).SetStoreKind(StoreKind::kNone);
      Restart(host);
    }
    Restart(0, /*wipe_disk=*/true);
    for (const Duration delay : {1s, 60s}) {
      cluster->RunFor(delay);
      ExpectUnavailableRead(coflow, "host 5, which may have a copy");
    }
    EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 0U);
    GetHost(sender).SetStoreKind(StoreKind::kDisk);
    Restart(sender, /*wipe_disk=*/is_copy_lost);
    cluster->RunFor(2s);
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})),
              is_copy_lost ? std::optional(ErrorCode::kDataLoss) : std::nullopt);
  }
}

TEST_F(QuorumTest, HolderWithoutItsDataDirectoryCausesOnlyOneSearch) {
  StartCluster(6);
  StoreCoflow();
  cluster->RunFor(2s);
  GetHost(sender).SetStoreKind(StoreKind::kNone);
  Restart(sender);
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(10s);
  int refusal_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    EXPECT_FALSE(HasFrame<CopySearchFrame>(datagram));
    refusal_count += HasFrame<CopyResultFrame>(datagram);
    return true;
  });
  cluster->RunFor(10min);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_GT(refusal_count, 10);
}

TEST_F(QuorumTest, DrainDoesNotWaitForACopyThatTheReceiverOfARunningCoflowHasForgotten) {
  StartCluster(6);
  Coflow coflow = Create(1, {.timeout = 1h, .flows = {{0, 0, 5}, {1, 0, 4}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], 1000);
  cluster->RunFor(2s);
  GetHost(5).StopClient();
  Restart(5);
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(5s);
  ASSERT_EQ(GetHost(5).GetMetrics().required_copies, 1U);
  GetHost(5).SetDraining(true);
  cluster->RunFor(10s);
  EXPECT_EQ(GetHost(5).GetMetrics().required_copies, 0U);
  Send(coflow, {0, 0, 3}, 1000);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], 1000)), std::nullopt);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 0, 1000), testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace coflow
