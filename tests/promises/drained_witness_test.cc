// Of three hosts, one that has finished its drain has nothing that only one other host has.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

class DrainedWitnessTest : public QuorumTest {
 protected:
  void SetUp() override {
    StartCluster(3);
    sender = 1;
  }
  Coflow LaunchLocalFlow() {
    return Launch(0, {.timeout = 200s, .flows = {{0, 0, 0}}}, kFlowBytes);
  }
  void ExpectReleaseAfterDiskLoss(const Coflow& released) {
    RemoveHosts({2});
    Restart(0, /*wipe_disk=*/true);
    EXPECT_THAT(GetError(GetHost(0).Submit(ReadRequest{released.spec})),
                testing::AnyOf(ErrorCode::kNotFound, ErrorCode::kOutcomeUnknown));
  }
};

TEST_F(DrainedWitnessTest, DrainWaitsUntilTheOtherWitnessHasEveryCommit) {
  for (const bool keeps_flow : {false, true}) {
    SCOPED_TRACE(keeps_flow);
    SetUp();
    if (keeps_flow) StoreCoflow();
    const Coflow released = StoreCoflow();
    cluster->RunFor(5s);
    GetHost(1).Kill();
    ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
    EXPECT_FALSE(DrainHost(2));
    StartHosts({1});
    EXPECT_TRUE(DrainHost(2));
    ExpectReleaseAfterDiskLoss(released);
  }
}

TEST_F(DrainedWitnessTest, DrainedHostAloneConfirmsNeitherACommitNorACopy) {
  for (const bool restarts_owner : {false, true}) {
    SCOPED_TRACE(restarts_owner);
    SetUp();
    const Coflow released = StoreCoflow();
    ASSERT_TRUE(DrainHost(2));
    if (restarts_owner) Restart(0);
    ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(0).GetMetrics().catching_up == 0; }));
    GetHost(1).Kill();
    const Coflow local = LaunchLocalFlow();
    cluster->RunFor(15s);
    EXPECT_EQ(ReleaseCoflow(released), ErrorCode::kUnavailable);
    EXPECT_FALSE(local.sends[0]->is_finished);
    // It still takes the repair of the copy on host 1.
    EXPECT_EQ(GetHost(2).GetMetrics().held_copies, GetHost(2).GetMetrics().copies_rebuilt);
    StartHosts({1});
    EXPECT_EQ(ReleaseCoflow(released), std::nullopt);
    EXPECT_EQ(GetError(local.sends[0]), std::nullopt);
    ExpectReleaseAfterDiskLoss(released);
    EXPECT_TRUE(IsReadable(local));
  }
}

TEST_F(DrainedWitnessTest, UndrainRestoresTheQuorum) {
  StoreCoflow();
  ASSERT_TRUE(DrainHost(2));
  GetHost(2).SetDraining(false);
  cluster->RunFor(1s);
  GetHost(1).Kill();
  cluster->RunFor(15s);
  EXPECT_EQ(GetError(LaunchLocalFlow().sends[0]), std::nullopt);
}

// Host 2 has left the set, which cannot change without host 1.
TEST_F(DrainedWitnessTest, UndrainAfterTheLossOfTheOtherWitnessNeedsRecovery) {
  const Coflow coflow = StoreCoflow();
  ASSERT_TRUE(DrainHost(2));
  GetHost(1).Kill();
  cluster->RunFor(15s);
  GetHost(2).SetDraining(false);
  sender = 2;
  const Coflow failed = LaunchCoflow();
  ASSERT_EQ(GetError(failed.sends[0]), ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(failed.sends[0]->GetLast<Error>()->message, testing::HasSubstr("coflow doctor"));
  ExpectUnavailableRead(failed, "coflow recover");
  EXPECT_EQ(GetHistoryState(), HistoryState::kNeedsRecovery);
  ASSERT_FALSE(RunRecoverCommand(0, /*assume_current=*/true));
  cluster->SetMembers({1}, false);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_EQ(GetError(LaunchLocalFlow().sends[0]), std::nullopt);
  EXPECT_TRUE(IsReadable(coflow));
}

// K1110.
TEST_F(DrainedWitnessTest, DrainNamesTheMissingVotersOfASilentHost) {
  StartCluster(8);
  for (const HostId host : {0, 1, 2}) GetHost(host).Kill();
  GetHost(3).SetDraining(true);
  const auto get_error = [&] { return GetHost(3).GetNode().GetDrainError(); };
  cluster->RunFor(cluster->GetOptions().node.host_loss_timeout);
  EXPECT_THAT(get_error().value_or(Error{}).message,
              testing::HasSubstr("without hosts 1, 2; start host 0"));
  StartHosts({1, 2});
  cluster->RunFor(cluster->GetOptions().node.host_loss_timeout);
  EXPECT_EQ(GetHost(3).GetMetrics().witnessed_hosts, 0U);
  EXPECT_EQ(get_error(), std::nullopt);
}

// K777.
TEST_F(DrainedWitnessTest, SecondDrainFails) {
  const Coflow released = StoreCoflow();
  ASSERT_TRUE(DrainHost(2));
  EXPECT_EQ(GetHost(2).GetNode().GetDrainError(), std::nullopt);
  ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
  EXPECT_FALSE(DrainHost(1));
  const std::optional<Error> error = GetHost(1).GetNode().GetDrainError();
  ASSERT_TRUE(error);
  EXPECT_THAT(error->message, testing::HasSubstr("last witness of host 0"));
  GetHost(1).Kill();
  const Coflow local = LaunchLocalFlow();
  cluster->RunFor(15s);
  EXPECT_FALSE(local.sends[0]->is_finished);
}

// K990. Host 2 cannot finish its drain, because it has a flow.
TEST_F(DrainedWitnessTest, UnfinishedDrainChangesNoQuorum) {
  const Coflow released = StoreCoflow();
  ExpectOnTime(Launch(2, {.timeout = 900ms, .flows = {{0, 2, 0}}}, kFlowBytes));
  EXPECT_FALSE(DrainHost(2));
  GetHost(1).Kill();
  cluster->RunFor(15s);
  EXPECT_EQ(ReleaseCoflow(released), std::nullopt);
}

TEST_F(DrainedWitnessTest, HostThatCannotFinishItsDrainStillConfirmsCommits) {
  for (const Duration delay : {0s, 15s}) {
    SCOPED_TRACE(delay / 1s);
    SetUp();
    const Coflow released = StoreCoflow();
    GetHost(1).Kill();
    cluster->RunFor(delay);
    EXPECT_FALSE(DrainHost(2));
    EXPECT_EQ(ReleaseCoflow(released), std::nullopt);
  }
}

}  // namespace
}  // namespace coflow
