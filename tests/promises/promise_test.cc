// Corners of the promises that the random campaign does not reach.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using PromiseTest = ScenarioTest;

TEST_F(PromiseTest, ReceiverKeepsNoBlobOpenAfterARead) {
  const Coflow coflow = Launch(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)}, 2'000'000);
  Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
  const std::weak_ptr payload = Finish(read).GetLast<FlowData>()->flows.at(0).payload;
  read.reset();
  EXPECT_TRUE(payload.expired());
  EXPECT_THAT(ReadVerified(coflow, 0, 2'000'000), SizeIs(1));
}

TEST_F(PromiseTest, IdenticalAttemptOnTheBackupHostSucceedsBeforeTheRelease) {
  // The lead keeps the second copy of flow 0.
  Coflow coflow = Create(0, {.timeout = 500ms, .flows = MakeFanIn(1, 1, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 5000);
  cluster->RunFor(50ms);
  Send(coflow, {0, 1, 0}, 5000);
  cluster->RunFor(50ms);
  Send(coflow, coflow.flows[1], 5000);
  ExpectOnTime(coflow);
  Restart(1, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 1, 5000), ElementsAre(0, 1));
}

TEST_F(PromiseTest, CancelStopsTheSecondCopyOfAFlowWithinOneHost) {
  const Coflow coflow = Launch(0, {.timeout = 600s, .flows = MakeFanIn(0, 0, 1)}, 100'000'000);
  cluster->RunFor(100ms);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  cluster->RunFor(10s);
  EXPECT_LT(cluster->SumMetrics().payload_bytes_sent, 20'000'000U);
}

// The lead cannot tell their loss from a partition behind which its replacement has succeeded.
TEST_F(PromiseTest, BulkCoflowWithoutWitnessesIsUnavailableUntilTheyReturn) {
  Start({.host_count = 3});
  Coflow coflow = Create(0, {.timeout = 5s, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  cluster->RunFor(1s);
  GetHost(1).Kill();
  GetHost(2).Kill();
  EXPECT_THAT(GetStatuses(coflow.watch), ElementsAre(Status::kDemoted));
  ASSERT_EQ(GetError(coflow.watch), ErrorCode::kUnavailable);
  EXPECT_THAT(coflow.watch->GetLast<Error>()->message,
              testing::HasSubstr("host 1 does not respond, host 2 does not respond"));
  cluster->RunFor(200s);
  EXPECT_EQ(GetHost(0).GetMetrics().lagging_witnesses, 2U);
  EXPECT_EQ(GetHost(0).GetMetrics().unreachable_peers, 2U);
  ASSERT_TRUE(GetHost(1).Start());
  cluster->RunFor(1s);
  EXPECT_THAT(GetStatuses(GetHost(0).Submit(WatchRequest{coflow.spec})),
              ElementsAre(Status::kMissed));
  cluster->RunFor(200s);
  EXPECT_EQ(GetHost(0).GetMetrics().lead_coflows, 0U);
  EXPECT_EQ(GetHost(0).GetMetrics().unreachable_peers, 0U);
  EXPECT_EQ(GetHost(0).GetMetrics().own_facts, 0U);
}

// A reboot of every host makes the coflow miss before its deadline.
TEST_F(PromiseTest, WatchAfterAnEarlyMissGetsNoDecisionAlthoughTheCoflowIsThenCancelled) {
  Start({.host_count = 4});
  Coflow coflow = Create(0, {.timeout = 60s, .finish_late = true, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  for (int count = 0; count < 2; ++count) {
    cluster->RunFor(2s);
    for (HostId host = 0; host < 4; ++host) GetHost(host).LosePower();
    for (HostId host = 0; host < 4; ++host) ASSERT_TRUE(GetHost(host).Start());
  }
  GetHost(2).Submit(CancelRequest{coflow.spec});
  EXPECT_THAT(GetStatuses(GetHost(2).Submit(WatchRequest{coflow.spec})),
              ElementsAre(Status::kMissed));
}

TEST_F(PromiseTest, SenderThatReturnsLateDoesNotReviveAReleasedBulkCoflow) {
  const Coflow coflow = Launch(0, {.timeout = 5s, .flows = MakeFanIn(0, 1, 1)}, 500'000);
  ExpectOnTime(coflow);
  Restart(1, /*wipe_disk=*/false);  // The receiver then gives it a copy on its disk.
  cluster->RunFor(5s);
  ASSERT_EQ(GetHost(1).GetMetrics().held_copies, 1U);
  GetHost(1).Kill();
  Finish(GetHost(0).Submit(ReleaseRequest{coflow.spec}));
  cluster->RunFor(300s);
  ASSERT_TRUE(GetHost(1).Start());
  cluster->RunFor(10s);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
  const NodeMetrics metrics = cluster->SumMetrics();
  EXPECT_EQ(metrics.stored_bytes + metrics.outbound_coflows, 0U);
}

TEST_F(PromiseTest, OldDiskKeepsOnlyUnreleasedCoflows) {
  const CoflowOptions options{.timeout = 100ms, .flows = MakeFanIn(1, 2, 2)};
  const Coflow released = Launch(0, options, 3000);
  const Coflow unreleased = Launch(0, options, 3000);
  const Coflow of_restarted_sender =
      Launch(0, {.timeout = 100ms, .flows = MakeFanIn(1, 4, 1)}, 3000);
  for (const Coflow* coflow : {&released, &unreleased, &of_restarted_sender}) ExpectOnTime(*coflow);
  const auto snapshot = GetHost(1).GetFileSystem().TakeSnapshot();
  Restart(4, /*wipe_disk=*/true);
  Finish(GetHost(1).Submit(ReleaseRequest{released.spec}));
  // No host remembers the released coflow any more.
  cluster->RunFor(2h);
  ASSERT_EQ(cluster->SumMetrics().held_copies, 3U);
  GetHost(1).Kill();
  GetHost(1).RestoreDisk(snapshot, RestoreKind::kFiles);
  ASSERT_TRUE(GetHost(1).Start());
  ASSERT_EQ(GetHost(1).GetMetrics().inbound_coflows, 3U);
  cluster->RunFor(15s);
  EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{released.spec})), ErrorCode::kOutcomeUnknown);
  cluster->RunFor(3h);
  EXPECT_EQ(GetHost(1).GetMetrics().inbound_coflows, 2U);
  EXPECT_THAT(ReadVerified(unreleased, 1, 3000), ElementsAre(0, 1));
  EXPECT_THAT(ReadVerified(of_restarted_sender, 1, 3000), ElementsAre(0));
}

TEST_F(PromiseTest, RefusedAttemptWithinOneHostLeavesNoSecondCopy) {
  Coflow coflow = Create(0, {.timeout = 500ms, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 5000);
  cluster->RunFor(50ms);
  const Log conflicting = Send(coflow, {0, 0, 0}, 4000);
  cluster->RunFor(50ms);
  Send(coflow, coflow.flows[1], 5000);
  EXPECT_EQ(GetError(conflicting), ErrorCode::kConflict);
  ASSERT_THAT(GetStatuses(coflow.watch), ElementsAre(testing::_, Status::kComplete));
  GetHost(1).Kill();
  Restart(0, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 0, 5000), testing::Not(testing::Contains(0)));
}

TEST_F(PromiseTest, SimultaneousAttemptsWithinOneHostLeaveOnlyTheAcceptedCopy) {
  Coflow coflow = Create(1, {.timeout = 500ms, .flows = MakeFanIn(0, 0, 1)});
  Open(coflow);
  const Log accepted = Send(coflow, coflow.flows[0], 50'000);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 10)), ErrorCode::kConflict);
  EXPECT_EQ(GetError(accepted), std::nullopt);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 0, 50'000), ElementsAre(0));
}

TEST_F(PromiseTest, UnlistedFlowsDoNotBlockTheRecoveryOfAcknowledgedOnes) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(1, 2, 2)}, 3000);
  ExpectOnTime(coflow);
  cluster->GetFabric().Partition({3});
  Restart(1, /*wipe_disk=*/true);
  const Log first = GetHost(5).Submit(MakeSendRequest(coflow.spec, 98, {.size = 10}, 1));
  const Log second = GetHost(6).Submit(MakeSendRequest(coflow.spec, 99, {.size = 20}, 1));
  cluster->RunFor(500ms);
  cluster->GetFabric().HealPartitions();
  EXPECT_THAT(ReadVerified(coflow, 1, 3000), ElementsAre(0, 1));
  EXPECT_EQ(GetError(first), ErrorCode::kInvalidArgument);
  EXPECT_EQ(GetError(second), ErrorCode::kInvalidArgument);
  cluster->RunFor(2s);
  cluster->GetFabric().Partition({1});
  Restart(1);
  EXPECT_EQ(GetError(GetHost(1).Submit(ReadRequest{coflow.spec})), ErrorCode::kUnavailable);
  // The flows must come from the receiver's own disk.
  DropFrames<CopyOfferFrame>(INT_MAX);
  cluster->GetFabric().HealPartitions();
  EXPECT_THAT(ReadVerified(coflow, 1, 3000), ElementsAre(0, 1));
}

TEST_F(PromiseTest, ReleaseOfAFlowThatIsStillBeingRecoveredCounts) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(1, 2, 2)}, 3000);
  ExpectOnTime(coflow);
  cluster->GetFabric().Partition({3});
  Restart(1, /*wipe_disk=*/true);
  const Log release = GetHost(1).Submit(ReleaseRequest{coflow.spec, {1}});
  cluster->RunFor(1500ms);
  cluster->GetFabric().HealPartitions();
  EXPECT_EQ(GetError(release), std::nullopt);
  EXPECT_THAT(ReadVerified(coflow, 1, 3000), ElementsAre(0));
  Finish(GetHost(1).Submit(ReleaseRequest{coflow.spec, {0}}));
  EXPECT_EQ(GetHost(1).GetMetrics().stored_bytes, 0U);
}

TEST_F(PromiseTest, AcknowledgedFlowsOutliveTheRemovalOfTheirLead) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(1, 2, 2)}, 3000);
  ExpectOnTime(coflow);
  GetHost(0).Kill();
  auto membership = std::make_shared<Membership>(Membership{std::vector<double>(8, 100)});
  membership->link_mbps[0] = 0;
  GetHost(1).GetNode().SetMembership(GetHost(1).GetLocalTime(), membership);
  EXPECT_THAT(ReadVerified(coflow, 1, 3000), ElementsAre(0, 1));
  EXPECT_EQ(GetError(GetHost(1).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  EXPECT_EQ(GetHost(1).GetMetrics().stored_bytes, 0U);
}

// On a full disk the release's drop overtakes the blocked flow and the release's own tombstone.
TEST_F(PromiseTest, DropThatOvertakesOtherRecordsOnAFullDiskIsSafe) {
  const CoflowOptions options{.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)};
  const Coflow kept = Launch(0, options, 1000);
  const Coflow released = Launch(0, options, 1000);
  ExpectOnTime(kept);
  ExpectOnTime(released);
  cluster->RunFor(3s);
  MemoryFileSystem& disk = GetHost(0).GetFileSystem();
  disk.SetCapacity(1);
  const Coflow blocked = Launch(0, options, 900'000);
  cluster->RunFor(200ms);
  const Log release = GetHost(0).Submit(ReleaseRequest{released.spec, {}, /*force_sync=*/true});
  cluster->RunFor(2s);
  EXPECT_FALSE(release->is_finished);
  ASSERT_TRUE(blocked.watch->is_finished);
  EXPECT_EQ(GetStatuses(blocked.watch).back(), Status::kMissed);

  GetHost(0).LosePower();
  disk.SetCapacity(MemoryFileSystem::kUnlimited);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_EQ(GetError(blocked.sends[0]), ErrorCode::kMissed);
  EXPECT_THAT(ReadVerified(kept, 0, 1000), SizeIs(1));
  EXPECT_THAT(GetStatuses(GetHost(0).Submit(WatchRequest{released.spec})),
              ElementsAre(Status::kComplete));
  for (const Coflow* coflow : {&kept, &released, &blocked}) {
    EXPECT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow->spec})), std::nullopt);
  }
  cluster->RunFor(30s);
  const NodeMetrics metrics = cluster->SumMetrics();
  EXPECT_EQ(metrics.inbound_coflows + metrics.outbound_coflows, 0U);
}

}  // namespace
}  // namespace coflow
