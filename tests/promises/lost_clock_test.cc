// A rebooted lead takes a bulk coflow's deadline from a host that is not, or not yet, a responding
// witness.
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

class LostClockTest : public QuorumTest {
 protected:
  Coflow OpenCoflow(Duration timeout) {
    Coflow coflow =
        Create(0, {.timeout = timeout, .flows = {{0, static_cast<HostId>(sender - 1), sender}}});
    Open(coflow);
    cluster->RunFor(3s);
    return coflow;
  }
  void RebootHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) GetHost(host).LosePower();
    StartHosts(hosts);
  }
};

TEST_F(LostClockTest, LeadWaitsForTheOnlyWitnessThatHasNotRebooted) {
  Coflow coflow = OpenCoflow(3600s);
  GetHost(3).Pause();
  RebootHosts({0, 1, 2});
  cluster->RunFor(15s);
  GetHost(3).Resume();
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
}

// K2011. The lead records the deadline again while it has no session with any witness.
TEST_F(LostClockTest, LeadThatRebootsDuringAPartitionKeepsTheDeadline) {
  Start({.host_count = 6});
  Coflow coflow = Create(0, {.timeout = 1h, .flows = {{0, 4, 5}}});
  Open(coflow);
  cluster->RunFor(100ms);
  cluster->GetFabric().Partition({0});
  cluster->RunFor(20s);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(6s);
  cluster->GetFabric().Partition({0});
  cluster->RunFor(40s);
  RebootHosts({0});
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(10s);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
}

TEST_F(LostClockTest, LostDeadlineIsNotReported) {
  for (const bool finish_late : {false, true}) {
    StartCluster(6);
    Coflow coflow = Create(0, {.timeout = 2s, .finish_late = finish_late, .flows = {{0, 4, 5}}});
    Open(coflow);
    cluster->RunFor(500ms);
    GetHost(0).Kill();
    for (int start_count = 0; start_count < 2; ++start_count) {
      cluster->RunFor(10s);
      start_count == 0 ? RebootHosts({0, 1, 2, 3, 4, 5}) : Restart(0);
      cluster->RunFor(2s);
      for (const HostId host : {0, 4, 5}) {
        const Log status = GetHost(host).Submit(StatusRequest{coflow.spec});
        ASSERT_EQ(GetError(status), std::nullopt);
        EXPECT_EQ(status->GetLast<StatusUpdate>()->status, Status::kMissed);
        EXPECT_EQ(status->GetLast<StatusUpdate>()->deadline, std::nullopt);
      }
    }
  }
}

TEST_F(LostClockTest, RebootedLeadRemembersASuccessUntilItsDeadline) {
  Coflow coflow = OpenCoflow(300s);
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
  RebootHosts({0});
  cluster->RunFor(290s);
  Restart(0);
  EXPECT_THAT(GetStatuses(GetHost(1).Submit(StatusRequest{coflow.spec})),
              testing::ElementsAre(Status::kComplete));
  cluster->RunFor(80s);
  EXPECT_EQ(GetHost(0).GetMetrics().lead_coflows, 0U);
}

TEST_F(LostClockTest, RequestsOutlastAWaitForAClockThatEndsAfterTheDeadline) {
  for (const bool finish_late : {false, true}) {
    SCOPED_TRACE(finish_late);
    StartCluster(7);
    Coflow coflow = Create(0, {.timeout = 20s, .finish_late = finish_late, .flows = {{0, 4, 5}}});
    Open(coflow);
    const Log read = GetHost(4).Submit(ReadRequest{coflow.spec});
    const Log watch = GetHost(6).Submit(WatchRequest{coflow.spec});
    cluster->RunFor(17s);
    LoseHost(3);
    RebootHosts({0, 1, 2});
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)),
              finish_late ? std::nullopt : std::optional(ErrorCode::kMissed));
    EXPECT_EQ(GetError(read), std::nullopt);
    EXPECT_EQ(GetError(watch), std::nullopt);
  }
}

TEST_F(LostClockTest, CoflowThatFinishesLateWithoutItsDeadlineIsRememberedUntilThen) {
  Coflow coflow = Create(0, {.timeout = 300s, .finish_late = true, .flows = {{0, 4, 5}}});
  Open(coflow);
  cluster->RunFor(3s);
  RebootHosts({0, 1, 2, 3});
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
  cluster->RunFor(350s);
  EXPECT_EQ(GetError(GetHost(0).Submit(StatusRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(20s);
  EXPECT_EQ(GetHost(0).GetMetrics().lead_coflows, 0U);
}

TEST_F(LostClockTest, CoflowMissesOnceThatWitnessIsLost) {
  Coflow coflow = OpenCoflow(3600s);
  LoseHost(3);
  RebootHosts({0, 1, 2});
  cluster->RunFor(35s);
  EXPECT_EQ(GetHost(0).GetMetrics().catching_up, 0U);
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), ErrorCode::kMissed);
}

TEST_F(LostClockTest, WitnessesThatWereReplacedDuringTheRebootGiveTheDeadline) {
  for (const std::vector<HostId>& added_hosts :
       {std::vector<HostId>{1, 2, 3}, {1, 2, 3, 4, 5, 6, 7}}) {
    SCOPED_TRACE(added_hosts.size());
    StartCluster(added_hosts.size() + 5, added_hosts);
    Coflow coflow = OpenCoflow(3600s);
    const Coflow unsent = OpenCoflow(120s);
    GetHost(0).LosePower();
    AddHosts(added_hosts);
    cluster->RunFor(25s);
    StartHosts({0});
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
    const Log watch = GetHost(0).Submit(WatchRequest{unsent.spec});
    EXPECT_THAT(GetStatuses(watch), testing::Contains(Status::kMissed));
    EXPECT_LE(watch->times.back(), unsent.deadline);
    EXPECT_GE(watch->times.back(), unsent.deadline - 5s);
  }
}

}  // namespace
}  // namespace coflow
