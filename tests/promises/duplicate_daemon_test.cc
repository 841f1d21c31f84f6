// Two machines run a daemon with the id of host 0, in turns.
#include <random>

#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using DuplicateDaemonTest = QuorumTest;

TEST_F(DuplicateDaemonTest, ResumedDaemonErasesNothingThatItsReplacementCommittedWhileCatchingUp) {
  StoreCoflow();
  cluster->RunFor(10s);
  DropFrames<WitnessPageFrame>(INT_MAX, [](const auto& frame) { return frame.owner == 0; });
  GetHost(0).SwapMachine();
  StartHosts({0});
  cluster->RunFor(100ms);
  const Coflow coflow = StoreCoflow();
  GetHost(0).Kill();
  GetHost(0).SwapMachine();
  for (int count = 0; count < 4; ++count) {
    Launch(4, {.timeout = 900ms, .flows = {{0, 0, sender}}}, kFlowBytes);
    cluster->RunFor(500ms);
  }
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(20s);
  Restart(0);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(DuplicateDaemonTest, ReplacedDaemonGetsTheFlowsOfItsLostReplacementMirrored) {
  StoreCoflow();
  GetHost(0).SwapMachine();
  StartHosts({0});
  cluster->RunFor(2s);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(2s);
  LoseHost(0);
  GetHost(0).SwapMachine();
  cluster->RunFor(15s);
  ASSERT_EQ(GetHistoryState(), HistoryState::kFenced);
  LoseHost(sender);
  StartHosts({sender});
  Restart(0);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(DuplicateDaemonTest, ReportOfADaemonDoesNotCountAfterAnotherHasHadTheList) {
  for (const bool restarts_lead : {false, true}) {
    SCOPED_TRACE(restarts_lead);
    StartCluster(6);
    StoreCoflow();
    Coflow coflow = Create(4, {.timeout = 60s, .flows = {{0, 0, sender}}});
    Open(coflow);
    DropFrames<ReportFrame>(INT_MAX,
                            [](const auto& frame) { return frame.state.synced_flow_count > 0; });
    const Log send = Send(coflow, coflow.flows[0], kFlowBytes);
    cluster->RunFor(10s);
    // The second daemon removes the absent flow from its manifest.
    DropFrames<DataFrame>(INT_MAX);
    GetHost(0).SwapMachine();
    StartHosts({0});
    cluster->RunFor(1s);
    cluster->GetFabric().Partition({0}, PartitionDirection::kBoth, {1, 2, 3});
    GetHost(0).SwapMachine();
    if (restarts_lead) Restart(4);
    cluster->RunFor(3s);
    GetHost(0).Kill();
    cluster->GetFabric().HealPartitions();
    GetHost(0).SwapMachine();
    cluster->RunFor(5s);
    cluster->GetFabric().SetFilter(nullptr);
    Restart(0);
    ASSERT_EQ(GetError(send), std::nullopt);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(DuplicateDaemonTest, DaemonThatWasPausedInItsCatchUpErasesNoManifest) {
  for (const bool is_elected : {false, true}) {
    SCOPED_TRACE(is_elected);
    StartCluster(6);
    StoreCoflow();
    Coflow coflow = Create(4, {.timeout = 60s, .flows = {{0, 0, sender}}});
    Open(coflow);
    cluster->RunFor(10s);
    const auto is_for_owner = [](const auto& frame) { return frame.owner == 0; };
    is_elected ? DropFrames<WitnessPageFrame>(INT_MAX, is_for_owner)
               : DropFrames<WitnessOpenFrame>(INT_MAX, is_for_owner);
    Restart(0);
    cluster->RunFor(1s);
    GetHost(0).SwapMachine();
    cluster->GetFabric().SetFilter(nullptr);
    StartHosts({0});
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
    cluster->RunFor(5s);
    GetHost(0).Kill();
    GetHost(0).SwapMachine();
    cluster->RunFor(20s);
    Restart(0);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(DuplicateDaemonTest, ReceiverRequestsNoListBeforeItsElection) {
  Coflow coflow = Create(4, {.timeout = 600s, .flows = {{0, 0, sender}}});
  Open(coflow);
  cluster->RunFor(1s);
  for (const HostId host : {1, 2}) GetHost(host).Kill();
  int list_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    list_count += HasFrame<FlowListFrame>(datagram);
    return true;
  });
  Restart(0);
  const Log send = Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(20s);
  EXPECT_LE(list_count, 2);
  cluster->GetFabric().SetFilter(nullptr);
  StartHosts({1, 2});
  ASSERT_TRUE(cluster->RunUntilFinished(*send, 5s));
  EXPECT_EQ(GetError(send), std::nullopt);
}

// The lead cannot tell that the first daemon has returned, because it or the second has restarted.
TEST_F(DuplicateDaemonTest, AttemptOfAReplacedDaemonIsNotAccepted) {
  for (const HostId restarted_host : {4, 0}) {
    for (const bool is_partitioned : {false, true}) {
      SCOPED_TRACE(testing::Message() << restarted_host << " " << is_partitioned);
      StartCluster(6);
      Coflow coflow = Create(4, {.timeout = 120s, .flows = {{0, 0, sender}, {1, 1, 4}}});
      Open(coflow);
      Send(coflow, coflow.flows[0], kFlowBytes + 1);
      cluster->RunFor(2s);
      GetHost(sender).Kill();
      GetHost(0).SwapMachine();
      StartHosts({0});
      const Log send = Send(coflow, {0, 0, 3}, kFlowBytes);
      cluster->RunFor(2s);
      if (restarted_host == 0) Restart(0);
      cluster->RunFor(1s);
      if (is_partitioned) cluster->GetFabric().Partition({0}, PartitionDirection::kBoth, {1, 2, 3});
      GetHost(0).SwapMachine();
      if (restarted_host == 4) Restart(4);
      GetHost(0).Submit(StatusRequest{coflow.spec});
      Send(coflow, coflow.flows[1], kFlowBytes);
      cluster->RunFor(3s);
      GetHost(0).Kill();
      cluster->GetFabric().HealPartitions();
      GetHost(0).SwapMachine();
      StartHosts({sender});
      cluster->RunFor(4s);
      Restart(0);
      EXPECT_EQ(GetError(send), std::nullopt);
      EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
    }
  }
}

TEST_F(DuplicateDaemonTest, ReplacedDaemonDoesNotDenyACoflowOfItsReplacement) {
  StoreCoflow();
  cluster->RunFor(10s);
  GetHost(0).SwapMachine();
  StartHosts({0});
  cluster->RunFor(100ms);
  const Coflow coflow = Launch(4, {.timeout = 900ms, .flows = {{0, 0, sender}}}, kFlowBytes);
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  GetHost(0).SwapMachine();
  ExpectUnavailableRead(coflow, "another daemon");
}

TEST_F(DuplicateDaemonTest, ReplacedDaemonReturnsNoFlowThatItsReplacementHasReleased) {
  for (const size_t host_count : {2, 3, 6}) {
    for (const Duration idle_time : {0ms, 100ms, 10'000ms}) {
      SCOPED_TRACE(testing::Message() << host_count << " " << idle_time / 1ms);
      StartCluster(host_count);
      const Coflow coflow = StoreCoflow();
      cluster->RunFor(idle_time);
      ASSERT_TRUE(IsReadable(coflow));
      GetHost(0).SwapMachine();
      StartHosts({0});
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
      GetHost(0).SwapMachine();
      ExpectUnavailableRead(coflow, "another daemon");
    }
  }
}

// K1232.
TEST_F(DuplicateDaemonTest, ReplacedDaemonWithoutAQuorumRecoversOnlyWithAQuarantine) {
  StartCluster(5);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  GetHost(4).Kill();
  GetHost(0).SwapMachine();
  StartHosts({0});
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  for (const HostId host : {1, 2, 3}) LoseHost(host);
  GetHost(0).SwapMachine();
  StartHosts({4});
  cluster->OmitMembersAt(0, {1, 2, 3}, /*is_declared=*/true);
  ExpectUnavailableRead(coflow, "coflow recover");
  const Result<RecoverySummary> refused = RecoverHistory(0);
  EXPECT_THAT(refused ? "" : refused.error().message, testing::HasSubstr("restart it"));
  Restart(0);
  ASSERT_TRUE(RecoverHistory(0));
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
}

// Host 0 has two machines, of which the first is cut off while the second replaces it.
class IsolatedDaemonTest : public QuorumTest {
 protected:
  void StartReplacement() {
    GetHost(0).SwapMachine();
    StartHosts({0});
  }
  void ResumeFirstDaemon() {
    cluster->GetFabric().Partition({0}, PartitionDirection::kBoth);
    GetHost(0).SwapMachine();
  }
  void ExpectUnavailable(const Log& request) {
    ASSERT_EQ(GetError(request), ErrorCode::kUnavailable);
    EXPECT_THAT(request->GetLast<Error>()->message,
                testing::AllOf(testing::HasSubstr("host 1 does not respond"),
                               testing::HasSubstr("coflow recover")));
  }
};

TEST_F(IsolatedDaemonTest, NeitherReturnsNorListsAFlowThatItsReplacementHasReleased) {
  for (const size_t host_count : {2, 3, 9}) {
    for (const Duration idle_time : {0ms, 10'000ms}) {
      SCOPED_TRACE(testing::Message() << host_count << " " << idle_time / 1ms);
      StartCluster(host_count);
      const Coflow coflow = StoreCoflow();
      cluster->RunFor(idle_time);
      StartReplacement();
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
      ResumeFirstDaemon();
      ExpectUnavailable(GetHost(0).Submit(ReadRequest{coflow.spec}));
      ExpectUnavailable(
          GetHost(0).Submit(ReadRequest{.spec = coflow.spec, .allow_unknown_status = true}));
      ExpectUnavailable(GetHost(0).Submit(ListRequest{}));
      ExpectUnavailable(GetHost(0).Submit(ListRequest{{.id = coflow.spec.id}}));
      EXPECT_EQ(GetError(GetHost(0).Submit(ListRequest{{.is_running_only = true}})), std::nullopt);
      cluster->GetFabric().HealPartitions();
      ExpectUnavailableRead(coflow, "another daemon");
    }
  }
}

TEST_F(IsolatedDaemonTest, ReportsNoMissOfACoflowThatItsReplacementHasCompleted) {
  Coflow coflow = Create(0, {.timeout = 20s, .flows = {{0, 0, sender}}});
  Open(coflow);
  cluster->RunFor(1s);
  StartReplacement();
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
  ResumeFirstDaemon();
  cluster->RunFor(40s);
  EXPECT_EQ(GetError(GetHost(0).Submit(StatusRequest{coflow.spec})), ErrorCode::kUnavailable);
  ExpectUnavailable(GetHost(0).Submit(ReadRequest{coflow.spec}));
  EXPECT_EQ(GetHost(0).GetMetrics().coflows_missed, 0U);
}

TEST_F(IsolatedDaemonTest, ConfirmsNoReleaseOfAFlowThatOnlyItsReplacementHas) {
  StoreCoflow();
  StartReplacement();
  const Coflow coflow = Launch(4, {.timeout = 900ms, .flows = {{0, 0, sender}}}, kFlowBytes);
  ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  ResumeFirstDaemon();
  ExpectUnavailable(GetHost(0).Submit(ReleaseRequest{coflow.spec, {0}}));
}

TEST_F(IsolatedDaemonTest, ReadSucceedsAfterTheHeal) {
  for (const size_t host_count : {2, 3, 9}) {
    SCOPED_TRACE(host_count);
    StartCluster(host_count);
    const Coflow coflow = StoreCoflow();
    cluster->GetFabric().Partition({0}, PartitionDirection::kBoth);
    cluster->RunFor(60s);
    ExpectUnavailable(GetHost(0).Submit(ReadRequest{coflow.spec}));
    cluster->GetFabric().HealPartitions();
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(IsolatedDaemonTest, ReadSucceedsAfterRecover) {
  const Coflow coflow = StoreCoflow();
  for (const HostId host : {1, 2, 3}) LoseHost(host);
  cluster->RunFor(60s);
  ExpectUnavailable(GetHost(0).Submit(ReadRequest{coflow.spec}));
  cluster->SetMembers({1, 2, 3}, false);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(IsolatedDaemonTest, RecoverRefusesIfAVoterKnowsOfTheReplacement) {
  const Coflow coflow = StoreCoflow();
  StartReplacement();
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->RunFor(5s);
  ResumeFirstDaemon();
  RemoveHosts({1, 2, 3});
  cluster->RunFor(20s);
  cluster->GetFabric().HealPartitions();
  EXPECT_FALSE(RecoverHistory(0));
  EXPECT_FALSE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_EQ(GetReadError(coflow), ErrorCode::kUnavailable);
}

TEST_F(IsolatedDaemonTest, ReadNeedsNoWitnessWhileHalfOfTheVotersRespond) {
  StartCluster(9);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(1s);
  for (const HostId host : {1, 2, 3}) GetHost(host).Kill();
  const Time start_time = cluster->GetTime();
  EXPECT_TRUE(IsReadable(coflow));
  EXPECT_LT(cluster->GetTime(), start_time + 100ms);
}

TEST_F(DuplicateDaemonTest, OnlyAReadAfterTheLeaseAsksTheWitnesses) {
  int check_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    const bool is_check = HasFrame<WitnessOpenFrame>(
        datagram, [](const auto& frame) { return frame.owner == 0 && frame.ballot.epoch == 0; });
    return !is_check || ++check_count > 3;  // The first check is lost.
  });
  const Coflow coflow = StoreCoflow();
  EXPECT_TRUE(IsReadable(coflow));
  EXPECT_EQ(check_count, 0);
  cluster->RunFor(1s);
  const Time start_time = cluster->GetTime();
  for (int count = 0; count < 5; ++count) EXPECT_TRUE(IsReadable(coflow));
  EXPECT_LT(cluster->GetTime(), start_time + 100ms);
  EXPECT_EQ(check_count, 3 + 5);  // Its repetition asks the two spares too.
}

TEST_F(DuplicateDaemonTest, RandomOverlapsLoseNoFlow) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    StartCluster(6);
    std::vector<Coflow> coflows{StoreCoflow()};
    GetHost(0).SwapMachine();
    StartHosts({0});
    for (int step = 0; step < 30; ++step) {
      const Duration timeout = random() % 2 == 0 ? 900ms : 20s;
      coflows.push_back(Launch(random() % 2 == 0 ? 0 : 4,
                               {.timeout = timeout, .flows = {{0, 0, sender}}}, kFlowBytes));
      cluster->RunFor(Duration(100us) * (1 << random() % 14));
      if (random() % 3 == 0) GetHost(0).SwapMachine();
      if (random() % 10 == 0) Restart(0);
    }
    GetHost(0).Kill();
    GetHost(0).SwapMachine();
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      Restart(0);
      cluster->RunFor(40s);
      for (const Coflow& coflow : coflows) {
        if (GetError(coflow.sends[0]) == std::nullopt) {
          EXPECT_TRUE(IsReadable(coflow)) << coflow.spec.id;
        }
      }
      EXPECT_EQ(GetHost(0).GetMetrics().flows_lost, 0U);
    }
  }
}

}  // namespace
}  // namespace coflow
