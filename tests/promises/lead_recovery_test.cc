// What a lead answers for its bulk coflows after a restart, a reboot or the loss of its disk.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::Contains;
using testing::ElementsAre;

class LeadRecoveryTest : public ScenarioTest {
 protected:
  std::optional<ErrorCode> OpenWithoutWatch(const Coflow& coflow) {
    return GetError(GetHost(coflow.spec.lead).Submit(OpenRequest{coflow.spec, coflow.flows}));
  }
  void ExpectCompletion(Coflow& coflow) {
    for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, 100);
    for (const Log& send : coflow.sends) ASSERT_EQ(GetError(send), std::nullopt);
  }
  void Reboot(HostId host) {
    GetHost(host).LosePower();
    ASSERT_TRUE(GetHost(host).Start());
  }
  // When the coflow, whose flows are never sent, misses.
  Time WaitForMiss(const Coflow& coflow) {
    const Log watch = GetHost(coflow.spec.lead).Submit(WatchRequest{coflow.spec});
    EXPECT_THAT(GetStatuses(watch), Contains(Status::kMissed));
    return watch->times.back();
  }
};

TEST_F(LeadRecoveryTest, WatchThatStartsDuringARestartGetsOnlyTheEnding) {
  const Coflow coflow = Launch(0, {.timeout = 2s, .flows = MakeFanIn(0, 1, 1)}, 100);
  ExpectOnTime(coflow);
  cluster->RunFor(3s);
  GetHost(0).Kill();
  const Log watch = GetHost(5).Submit(WatchRequest{coflow.spec});
  cluster->RunFor(100ms);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_THAT(GetStatuses(watch), ElementsAre(Status::kComplete));
}

TEST_F(LeadRecoveryTest, OpenFailsIfTheLeadHasRestartedSinceCreateSpec) {
  for (const Duration delay : {0s, 1s}) {
    const Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)});
    Restart(0);
    cluster->RunFor(delay);
    EXPECT_EQ(OpenWithoutWatch(coflow), ErrorCode::kOutcomeUnknown);
  }
}

TEST_F(LeadRecoveryTest, RepeatedOpenOfAForgottenCoflowSucceedsWhereItsFlowsAre) {
  const Coflow coflow = Launch(0, {.timeout = 2s, .flows = MakeFanIn(0, 1, 1)}, 100);
  ExpectOnTime(coflow);
  cluster->RunFor(100s);
  Restart(0);
  EXPECT_EQ(OpenWithoutWatch(coflow), std::nullopt);
}

TEST_F(LeadRecoveryTest, OpenWithAnotherListFailsDuringTheRecovery) {
  for (const bool watch : {false, true}) {
    Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)});
    ASSERT_EQ(OpenWithoutWatch(coflow), std::nullopt);
    cluster->RunFor(1s);
    cluster->GetFabric().Partition({0});
    Restart(0);
    const Log open = GetHost(0).Submit(OpenRequest{coflow.spec, MakeFanIn(3, 1, 1), watch});
    cluster->RunFor(1s);
    cluster->GetFabric().HealPartitions();
    EXPECT_EQ(GetError(open), ErrorCode::kConflict);
    ExpectCompletion(coflow);
  }
}

TEST_F(LeadRecoveryTest, OpenSucceedsOnlyOnceItSurvivesTheLossOfTheDisk) {
  cluster->RunFor(1s);
  cluster->GetFabric().Partition({0});
  Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(1, 2, 2)});
  EXPECT_EQ(OpenWithoutWatch(coflow), ErrorCode::kUnavailable);
  cluster->GetFabric().HealPartitions();
  ASSERT_EQ(OpenWithoutWatch(coflow), std::nullopt);
  Restart(0, /*wipe_disk=*/true);
  ExpectCompletion(coflow);
}

TEST_F(LeadRecoveryTest, LongListSurvivesTheLossOfTheDiskAndIsErasedAfterTheSuccess) {
  CoflowOptions options{.timeout = 60s};
  for (FlowId index = 0; index < 5000; ++index)
    options.flows.push_back({index << 50, static_cast<HostId>(1 + index % 3), 5});
  Coflow coflow = Create(0, options);
  ASSERT_EQ(OpenWithoutWatch(coflow), std::nullopt);
  for (const bool wipe_disk : {true, false}) {
    Restart(0, wipe_disk);
    cluster->RunFor(1s);
  }
  ExpectCompletion(coflow);
  EXPECT_EQ(GetHost(0).GetMetrics().own_facts, 3U);  // The status, receivers and digests.
}

TEST_F(LeadRecoveryTest, MovedCoflowResumesAfterItsLostReceiverIsRemoved) {
  Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(7, 1, 1)});
  Open(coflow);
  GetHost(7).Kill();
  ASSERT_EQ(GetError(GetHost(0).Submit(MoveRequest{coflow.spec, 7, 2})), std::nullopt);
  cluster->SetMembers({7}, false);
  Restart(0);
  coflow.flows[0].receiver = 2;
  ExpectCompletion(coflow);
  EXPECT_THAT(GetStatuses(coflow.watch), Contains(Status::kComplete));
}

TEST_F(LeadRecoveryTest, WatchOfAMissedCoflowOutlivesTheRemovalOfASender) {
  CoflowOptions options{.timeout = 2s, .flows = MakeFanIn(1, 7, 1)};
  options.finish_late = true;
  Coflow coflow = Create(0, options);
  Open(coflow);
  cluster->RunFor(3s);
  GetHost(7).Kill();
  cluster->SetMembers({7}, false);
  Restart(0);
  coflow.flows[0].sender = 6;
  ExpectCompletion(coflow);
  EXPECT_EQ(GetError(coflow.watch), std::nullopt);
}

TEST_F(LeadRecoveryTest, CoflowOfARemovedLeadHasAnUnknownOutcome) {
  Coflow coflow = Create(7, {.timeout = 60s, .flows = MakeFanIn(1, 2, 1)});
  ASSERT_EQ(OpenWithoutWatch(coflow), std::nullopt);
  GetHost(7).Kill();
  cluster->SetMembers({7}, false);
  cluster->RunFor(1s);
  EXPECT_EQ(GetError(GetHost(3).Submit(WatchRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
}

TEST_F(LeadRecoveryTest, MissedCoflowNamesItsLateFlowsAfterARestart) {
  Coflow coflow = Create(0, {.timeout = 2s, .flows = MakeFanIn(1, 2, 2)});
  Open(coflow);
  ASSERT_THAT(GetStatuses(coflow.watch), Contains(Status::kMissed));
  Restart(0);
  const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
  EXPECT_THAT(Finish(status).GetLast<StatusUpdate>()->late_flows, testing::SizeIs(2));
}

TEST_F(LeadRecoveryTest, FirstStatusAfterARestartNamesEveryFlowOfALongList) {
  CoflowOptions options{.timeout = 2s};
  for (FlowId id = 0; id < 20'000; ++id) options.flows.push_back({id, 1, 2});
  Coflow coflow = Create(0, options);
  Open(coflow);
  ASSERT_THAT(GetStatuses(coflow.watch), Contains(Status::kMissed));
  Restart(0);
  const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
  EXPECT_EQ(Finish(status).GetLast<StatusUpdate>()->late_flows.size(), options.flows.size());
}

TEST_F(LeadRecoveryTest, LeadThatIsAlsoTheReceiverNamesLateFlowsDuringItsRecovery) {
  constexpr FlowId kFlowCount = 400;
  std::vector<Coflow> coflows;
  for (int index = 0; index < 30; ++index) {
    CoflowOptions options{.timeout = 2s};
    for (FlowId id = 0; id < kFlowCount; ++id) options.flows.push_back({id, 0, 2});
    Coflow& coflow = coflows.emplace_back(Create(0, options));
    Open(coflow);
    Send(coflow, coflow.flows[0], 100);
  }
  cluster->RunFor(3s);
  Restart(0);
  std::vector<Log> requests;
  for (const Coflow& coflow : coflows) {
    requests.push_back(GetHost(0).Submit(StatusRequest{coflow.spec}));
    requests.push_back(GetHost(0).Submit(WatchRequest{coflow.spec}));
  }
  for (const Log& request : requests) {
    ASSERT_EQ(GetError(request), std::nullopt);
    // A restarted lead may also name the flow that has arrived.
    EXPECT_GE(Finish(request).GetLast<StatusUpdate>()->late_flows.size(), kFlowCount - 1);
  }
}

TEST_F(LeadRecoveryTest, DeadlineSurvivesARebootAfterTheWitnessesWereReplaced) {
  Start({.host_count = 7});
  cluster->SetMemberCount(4);
  cluster->RunFor(60s);
  Coflow coflow = Create(3, {.timeout = 100s, .flows = MakeFanIn(1, 2, 1)});
  Open(coflow);
  cluster->RunFor(3s);
  cluster->SetMemberCount(7);
  cluster->RunFor(20s);
  Reboot(3);
  EXPECT_GT(WaitForMiss(coflow), coflow.deadline - 1s);
}

TEST_F(LeadRecoveryTest, RestartAfterARebootKeepsTheDeadline) {
  cluster->RunFor(10s);
  Coflow coflow = Create(0, {.timeout = 100s, .flows = MakeFanIn(1, 2, 1)});
  Open(coflow);
  cluster->RunFor(1s);
  Reboot(0);
  cluster->RunFor(50ms);
  Restart(0);
  EXPECT_GT(WaitForMiss(coflow), coflow.deadline - 1s);
}

TEST_F(LeadRecoveryTest, RollingRebootsKeepTheDeadline) {
  Start({.host_count = 4, .max_clock_skew = 100e-6});
  Coflow coflow = Create(0, {.timeout = 500s, .flows = MakeFanIn(1, 2, 1)});
  Open(coflow);
  for (int count = 0; count < 9; ++count) {
    cluster->RunFor(20s);
    Reboot(count % 4);
  }
  const Time miss_time = WaitForMiss(coflow);
  EXPECT_GT(miss_time, coflow.deadline - 10s);
  EXPECT_LT(miss_time, coflow.deadline + 100ms);
}

TEST_F(LeadRecoveryTest, RebootedLeadReportsNoLaterDeadlineThanTheTrueOne) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Start({.host_count = 4, .seed = seed, .max_clock_skew = 0.05});
    cluster->RunFor(10s);
    const Time local_deadline = GetHost(0).GetLocalTime() + 100s;
    const Time deadline = GetHost(0).ConvertToSimulatedTime(local_deadline);
    Coflow coflow = Create(0, {.timeout = 100s, .flows = MakeFanIn(1, 2, 1)});
    Open(coflow);
    cluster->RunFor(1s);
    Reboot(0);
    const Log status = GetHost(0).Submit(StatusRequest{coflow.spec});
    const Time reported = Finish(status).GetLast<StatusUpdate>()->deadline.value_or(kNever);
    EXPECT_LE(GetHost(0).ConvertToSimulatedTime(reported), deadline);
  }
}

}  // namespace
}  // namespace coflow
