// No local observation lowers a quorum, and no incomplete replica overrules a complete one.
#include "core/replication/log_writer.h"
#include "promises/quorum_fixture.h"
#include "sim/campaign.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, HostDoesNotCommitWithoutItsOnlyWitness) {
  StartCluster(2);
  const Coflow coflow = StoreCoflow();
  GetHost(1).Kill();
  cluster->RunFor(40s);
  EXPECT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
  StartHosts({1});
  EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
}

TEST_F(QuorumTest, NoRemovalWaivesAVote) {
  allow_single_copy = true;
  for (const size_t host_count : {2, 3}) {
    SCOPED_TRACE(host_count);
    StartCluster(host_count);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(2s);
    LoseHost(1);
    Restart(0);
    cluster->OmitMembers({1});
    ExpectUnavailableRead(coflow, "host 1 is not in the cluster file");
    RemoveHosts({1});
    ExpectUnavailableRead(coflow, "coflow recover");
    ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
    EXPECT_TRUE(IsReadable(coflow));
    EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
  }
}

TEST_F(QuorumTest, DrainedHostNeedsNoDeclaration) {
  for (const size_t host_count : {2, 3, 4, 6}) {
    SCOPED_TRACE(host_count);
    allow_single_copy = host_count == 2;
    StartCluster(host_count);
    const Coflow coflow = StoreCoflow();
    if (host_count == 2) {
      ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
    }
    ASSERT_TRUE(DrainHost(1));
    LoseHost(1);
    cluster->RunFor(15s);
    cluster->OmitMembers({1});
    cluster->RunFor(2s);
    Restart(0);
    EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
    cluster->RunFor(2s);
    EXPECT_EQ(CountLaggingWitnesses(), 0U);
  }
}

TEST_F(QuorumTest, OutdatedClusterFileErasesNothing) {
  const Coflow coflow = StoreCoflow();
  LoseHost(0);
  cluster->OmitMembersAt(0, {1, 2, 3});
  StartHosts({0});
  ExpectUnavailableRead(coflow, "host 1 is not in the cluster file");
  cluster->OmitMembersAt(0, {});
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, EmptyHostWhoseClusterFileOmitsAllOthersErasesNothing) {
  for (const bool is_reloaded : {true, false}) {
    SCOPED_TRACE(is_reloaded);
    StartCluster(3);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(2s);
    LoseHost(0);
    cluster->OmitMembersAt(0, {1, 2});
    for (int start_count = 0; start_count < 2; ++start_count) {
      Restart(0);
      cluster->RunFor(8s);
    }
    if (!is_reloaded) GetHost(0).Kill();
    cluster->OmitMembersAt(0, {});
    cluster->RunFor(40s);
    EXPECT_TRUE(!is_reloaded || IsReadable(coflow));
    Restart(0);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

// K988.
TEST_F(QuorumTest, HostWhoseClusterFileOmitsItsOnlyPeerCommitsNothing) {
  for (const bool is_disk_lost : {false, true}) {
    SCOPED_TRACE(is_disk_lost);
    StartCluster(2);
    const Coflow coflow = StoreCoflow();
    GetHost(0).Kill();
    cluster->OmitMembersAt(0, {1}, /*is_declared=*/true);
    Restart(0, is_disk_lost);
    EXPECT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
    sender = 0;
    EXPECT_NE(GetError(LaunchCoflow().sends[0]), std::nullopt);
    EXPECT_EQ(GetHistoryState(),
              is_disk_lost ? HistoryState::kNeedsSecondHost : HistoryState::kNeedsRecovery);
    cluster->RunFor(200s);
    cluster->OmitMembersAt(0, {});
    EXPECT_TRUE(IsReadable(coflow));
    EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
    cluster->RunFor(100s);
    EXPECT_EQ(cluster->SumMetrics().own_facts, 0U);
  }
}

// K812.
TEST_F(QuorumTest, OnlyHostWithADataDirectoryCompletesNothingByDefault) {
  Start({.host_count = 3, .store_kind = StoreKind::kNone});
  GetHost(0).SetStoreKind(StoreKind::kDisk);
  Restart(0);
  sender = 0;
  const Coflow refused = LaunchCoflow();
  EXPECT_NE(GetError(refused.sends[0]), std::nullopt);
  ExpectUnavailableRead(refused, "allow_single_copy");
  GetHost(1).SetStoreKind(StoreKind::kDisk);
  Restart(1);
  cluster->RunFor(1s);
  EXPECT_TRUE(IsReadable(StoreCoflow()));
}

TEST_F(QuorumTest, OnlyHostWithADataDirectoryKeepsOneCopyUntilAnotherHasOne) {
  Start({.host_count = 3, .store_kind = StoreKind::kNone, .node = {.allow_single_copy = true}});
  const auto add_store = [&](HostId host) {
    GetHost(host).SetStoreKind(StoreKind::kDisk);
    Restart(host);
    cluster->RunFor(5s);
  };
  add_store(0);
  sender = 0;
  const Coflow coflow = StoreCoflow();
  add_store(1);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, EmptyHostWhoseWitnessRunsWithoutItsDataDirectoryErasesNothing) {
  StartCluster(2);
  const Coflow coflow = StoreCoflow();
  LoseHost(0);
  GetHost(1).SetStoreKind(StoreKind::kNone);
  Restart(1);
  StartHosts({0});
  cluster->RunFor(5s);
  ExpectUnavailableRead(coflow, "no other host with a data directory");
  GetHost(1).SetStoreKind(StoreKind::kDisk);
  Restart(1);
  cluster->RunFor(30s);
  sender = 0;
  const Coflow later = StoreCoflow();
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
  EXPECT_TRUE(IsReadable(later));
}

// Beyond the fault model: the lead and a witness return to old disks, and two lose theirs.
TEST_F(QuorumTest, LeadThatMayHaveLostASuccessDoesNotMissTheCoflow) {
  Coflow coflow = Create(0, {.timeout = 10s, .flows = {{0, 4, sender}}});
  Open(coflow);
  cluster->RunFor(3s);
  const Snapshots snapshots{{0, GetHost(0).GetFileSystem().TakeSnapshot()},
                            {1, GetHost(1).GetFileSystem().TakeSnapshot()}};
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[0], kFlowBytes)), std::nullopt);
  cluster->RunFor(20s);
  for (const HostId host : {2, 3}) Restart(host, /*wipe_disk=*/true);
  RestoreSnapshots(snapshots);
  EXPECT_EQ(GetError(GetHost(0).Submit(StatusRequest{coflow.spec})), ErrorCode::kUnavailable);
  ASSERT_TRUE(RecoverHistory(0));
  for (int start_count = 0; start_count < 2; ++start_count) {
    cluster->RunFor(5s);
    EXPECT_EQ(GetError(GetHost(0).Submit(StatusRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
    Restart(0);
  }
  EXPECT_THAT(ReadVerified(coflow, 4, kFlowBytes), testing::ElementsAre(0));
}

TEST_F(QuorumTest, EmptyHostWaitsForTheOneSilentHostOfAGrownCluster) {
  StartCluster(6, {1, 2, 3, 4});
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(2s);
  LoseHost(0);
  GetHost(sender).Kill();
  AddHosts({0, 1, 2, 3, 4});
  cluster->RunFor(5s);
  EXPECT_EQ(GetHistoryState(), HistoryState::kNeedsInit);
  StartHosts({sender});
  cluster->RunFor(40s);
  Restart(0);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, NewHostWithTheIdOfARemovedOneKeepsItsFlows) {
  for (int start_count = 0; start_count < 3; ++start_count) {
    Restart(0);
    cluster->RunFor(1s);
  }
  ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
  cluster->RunFor(70s);
  GetHost(4).Kill();
  RemoveHosts({0});
  cluster->RunFor(cluster->GetOptions().node.copy_retention + 10s);
  AddHosts({0});
  cluster->RunFor(1s);
  const Coflow coflow = StoreCoflow();
  StartHosts({4});
  cluster->RunFor(10s);
  Restart(0);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, BackupWhoseWitnessesWereRemovedWaitsForTheirSuccessors) {
  for (const std::vector<HostId>& witnesses : {std::vector<HostId>{}, {1}, {1, 2, 3}}) {
    SCOPED_TRACE(witnesses.size());
    const auto new_host = static_cast<HostId>(witnesses.size() + 1);
    const std::vector<HostId> new_hosts{new_host, static_cast<HostId>(new_host + 1)};
    allow_single_copy = witnesses.empty();
    StartCluster(new_host + 2, new_hosts);
    cluster->RunFor(10s);
    const auto snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
    AddHosts(new_hosts);
    cluster->RunFor(2s);
    for (const HostId host : witnesses) {
      ASSERT_TRUE(DrainHost(host));
      RemoveHosts({host});
    }
    const Coflow coflow = StoreCoflow();
    cluster->GetFabric().Partition({0});
    RestoreReceiver(snapshot);
    ExpectUnavailableRead(coflow, "lacks a quorum of its witnesses");
    cluster->RunFor(5s);
    cluster->GetFabric().HealPartitions();
    EXPECT_TRUE(IsReadable(coflow));
  }
}

// The stale deputy must win the election against the other witnesses, so the heal time varies.
TEST_F(QuorumTest, DeputyThatWasCutOffReadsTheWitnessesBeforeItReplacesThem) {
  for (Duration heal_delay = 0s; heal_delay < 12s; heal_delay += 500ms) {
    SCOPED_TRACE(heal_delay / 1ms);
    StartCluster(6);
    StoreCoflow();
    cluster->GetFabric().Partition({2, 3});
    cluster->RunFor(20s);
    GetHost(0).Pause();
    cluster->RunFor(13s);  // Host 1 becomes the deputy, and the other witnesses are hosts 4 and 5.
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      const auto is_cut_off = [](HostId host) { return host >= 1 && host <= 3; };
      return !is_cut_off(datagram.source) && !is_cut_off(datagram.destination);
    });
    GetHost(0).Resume();
    cluster->RunFor(1s);
    const Coflow coflow = StoreCoflow();
    LoseHost(0);
    cluster->RunFor(heal_delay);
    const Time page_time = cluster->GetTime() + 4s;
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      return datagram.source < 4 || cluster->GetTime() > page_time ||
             !HasFrame<WitnessPageFrame>(datagram);
    });
    cluster->GetFabric().HealPartitions();
    cluster->RunFor(30s);
    StartHosts({0});
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(QuorumTest, EpochOfThreeHostsDoesNotGoBackward) {
  StartCluster(3);
  StoreCoflow();
  GetHost(2).Kill();
  GetHost(0).Pause();
  cluster->RunFor(15s);
  GetHost(0).Resume();
  cluster->RunFor(70s);
  LoseHost(0);
  GetHost(1).Kill();
  StartHosts({2, 0});
  cluster->RunFor(1s);
  const Coflow coflow = LaunchCoflow();
  const bool is_acknowledged = !GetError(coflow.sends[0]);
  Restart(0);
  StartHosts({1});
  cluster->RunFor(5s);
  EXPECT_TRUE(!is_acknowledged || IsReadable(coflow));
  EXPECT_TRUE(IsReadable(StoreCoflow()));
}

TEST_F(QuorumTest, ReleaseIsNotErasedBeforeTheCatchUp) {
  StartCluster(3);
  DropFrames<WitnessPageFrame>(INT_MAX);
  Restart(0);
  cluster->RunFor(100ms);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(2s);
  GetHost(1).Kill();
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  cluster->RunFor(70s);
  ASSERT_EQ(GetHost(0).GetMetrics().catching_up, 1U);
  cluster->GetFabric().SetFilter(nullptr);
  Restart(0);
  StartHosts({1});
  cluster->RunFor(5s);
  EXPECT_EQ(GetHost(0).GetMetrics().inbound_coflows, 0U);
  cluster->RunFor(70s);
  EXPECT_EQ(cluster->SumMetrics().witness_facts, 0U);
}

TEST_F(QuorumTest, UnreadableFactIsFetchedAgain) {
  for (const HostId host : {0, 1}) {
    SCOPED_TRACE(host);
    StartCluster(5);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(10s);
    StoreCoflow();
    cluster->RunFor(10s);
    GetHost(host).Kill();
    // The last two occurrences of the spec are in the final facts of the lead and the receiver.
    MemoryFileSystem& file_system = GetHost(host).GetFileSystem();
    const auto encoded_spec = Encode(coflow.spec);
    int damaged_count = 0;
    const std::vector<FileInfo> files = file_system.ListFiles().value();
    for (const FileInfo& file : files) {
      std::vector<std::byte> bytes(file.size);
      ASSERT_TRUE(file_system.Open(file.name, OpenMode::kRead).value()->Read(0, bytes));
      for (; damaged_count < 2; ++damaged_count) {
        const auto match =
            std::find_end(bytes.begin(), bytes.end(), encoded_spec.begin(), encoded_spec.end());
        if (match == bytes.end()) break;
        bytes.erase(match, bytes.end());
        ASSERT_TRUE(file_system.CorruptByte(file.name, bytes.size()));
      }
    }
    ASSERT_EQ(damaged_count, 2);
    StartHosts({host});
    EXPECT_TRUE(IsReadable(coflow));
    cluster->RunFor(2s);
    GetHost(3).Kill();
    Restart(0, /*wipe_disk=*/true);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

// The other hosts get the disks of an identical run in which host 0 was replaced.
TEST_F(QuorumTest, ReplacedDaemonThatResumesErasesNothing) {
  StoreCoflow();
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(1s);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(10s);
  const auto snapshots = TakeOtherSnapshots();

  StartCluster(6);
  StoreCoflow();
  RestoreSnapshots(snapshots);
  cluster->RunFor(40s);
  const Coflow refused = LaunchCoflow();
  ASSERT_EQ(GetError(refused.watch), ErrorCode::kUnavailable);
  EXPECT_THAT(refused.watch->GetLast<Error>()->message, testing::HasSubstr("another daemon"));
  Restart(0);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, ReplacedDaemonDoesNotMissACoflowThatItsReplacementCompleted) {
  for (const auto& [lead, is_first_flow_stored] :
       {std::pair<HostId, bool>(0, true), {4, true}, {4, false}}) {
    SCOPED_TRACE(testing::Message() << lead << " " << is_first_flow_stored);
    StartCluster(6);
    Coflow coflow = Create(lead, {.timeout = 20s, .flows = {{0, 0, sender}, {1, 0, sender}}});
    const auto send_first_flow = [&, drop_count = is_first_flow_stored ? 0 : INT_MAX] {
      DropFrames<DataFrame>(drop_count);
      Open(coflow);
      Send(coflow, coflow.flows[0], kFlowBytes);
      cluster->RunFor(2s);
      cluster->GetFabric().SetFilter(nullptr);
    };
    send_first_flow();
    Restart(0, /*wipe_disk=*/true);
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowBytes)), std::nullopt);
    cluster->RunFor(10s);
    const auto snapshots = TakeOtherSnapshots();

    StartCluster(6);
    send_first_flow();
    GetHost(0).Pause();
    GetHost(sender).StopClient();
    RestoreSnapshots(snapshots);
    cluster->RunFor(25s);
    GetHost(0).Resume();
    cluster->RunFor(100s);
    EXPECT_EQ(GetHost(sender).GetMetrics().held_copies, 2U);
    const auto* update = coflow.watch->GetLast<StatusUpdate>();
    EXPECT_TRUE(update == nullptr || update->status != Status::kMissed);
    Restart(0, /*wipe_disk=*/true);
    EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), testing::ElementsAre(0, 1));
  }
}

TEST_F(QuorumTest, DrainOfAReceiverWaitsUntilEveryWitnessHasItsReleases) {
  const Coflow coflow = StoreCoflow();
  ASSERT_TRUE(DrainHost(0));
  cluster->RunFor(2s);
  ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true})),
            std::nullopt);
  ASSERT_TRUE(cluster->RunUntil([&] { return CountDrainWork(GetHost(0).GetMetrics()) == 0; }));
  LoseHost(0);
  cluster->OmitMembers({0});
  cluster->RunFor(30s);
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
}

TEST_F(QuorumTest, RestoredVoterOfARemovedHostDoesNotOverruleTheNewHostWithItsId) {
  for (const auto& [is_declared, is_running] :
       {std::pair(true, true), {true, false}, {false, true}}) {
    SCOPED_TRACE(testing::Message() << is_declared << " " << is_running);
    StartCluster(3);
    for (int start_count = 0; start_count < 4; ++start_count) {
      Restart(0);
      cluster->RunFor(1s);
    }
    ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
    cluster->RunFor(70s);
    const Snapshots backup = TakeSnapshots({1});
    RemoveHosts({0});
    for (const HostId host : {1, 2}) {
      cluster->RunFor(5s);
      Restart(host, /*wipe_disk=*/true);
    }
    AddHosts({0});
    cluster->RunFor(2s);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(2s);
    if (!is_running) GetHost(0).Kill();
    is_declared ? RestoreFiles(backup) : RestoreSnapshots(backup);
    if (!is_running) StartHosts({0});
    cluster->RunFor(5s);
    if (!is_declared) {  // The directory still has its vote in the earlier history.
      ExpectUnavailableRead(coflow, "second history");
      Restart(0);
      ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
    }
    EXPECT_TRUE(IsReadable(coflow));
    Restart(0);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(QuorumTest, DrainEndsAlthoughItsNoticeIsLost) {
  StoreCoflow();
  cluster->RunFor(2s);
  DropFrames<WitnessNoticeFrame>(1, [](const auto& frame) { return frame.owner == 0; });
  GetHost(1).SetDraining(true);
  cluster->RunFor(100ms);
  ASSERT_EQ(dropped_count, 1);
  StoreCoflow();
  EXPECT_TRUE(DrainHost(1));
}

TEST_F(QuorumTest, UnfinishedDrainWaivesNoVote) {
  StartCluster(2);
  const Coflow coflow = StoreCoflow();
  ASSERT_FALSE(DrainHost(1));
  cluster->OmitMembersAt(0, {1});
  EXPECT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
  cluster->OmitMembersAt(0, {});
  EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
}

// Host 1 has missed the release. Host 2 finds the table of host 0 equal to its own.
TEST_F(QuorumTest, PageFromBeforeAMergeDoesNotConfirmTheMergedFacts) {
  StartCluster(3);
  StoreCoflow();
  const Coflow released = StoreCoflow();
  cluster->RunFor(2s);
  GetHost(1).Kill();
  ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
  cluster->RunFor(80s);
  GetHost(0).Kill();
  const auto is_own_page = [](const WitnessPageFrame& frame) { return frame.owner == 0; };
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.source != 1 || !HasFrame<WitnessPageFrame>(datagram, is_own_page);
  });
  StartHosts({1});
  Restart(0, /*wipe_disk=*/true);
  cluster->RunFor(1s);
  const uint64_t fact_count = GetHost(0).GetMetrics().own_facts;
  ASSERT_GT(fact_count, 0U);
  std::vector<std::byte> page;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (datagram.source != 2)
      return !page.empty() || !HasFrame<WitnessPageFrame>(datagram, is_own_page);
    return !HasFrame<WitnessPageFrame>(datagram, [&](const WitnessPageFrame& frame) {
      if (frame.owner == 0 && page.empty()) EncodeFrame(page, frame);
      return frame.owner == 0;
    });
  });
  Restart(2);
  ASSERT_TRUE(cluster->RunUntil([&] { return !page.empty(); }));
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(0).GetMetrics().own_facts > fact_count; }));
  GetHost(0).GetNode().HandleDatagram(
      GetHost(0).GetLocalTime(), {2, GetHost(2).GetBootId(), GetHost(2).TakeSequence(0)}, page);
  GetHost(0).Wake();
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(2s);
  EXPECT_EQ(GetHost(0).GetMetrics().catching_up, 0U);
  EXPECT_EQ(GetHost(0).GetMetrics().inbound_coflows, 1U);
}

TEST_F(QuorumTest, WitnessesOfARunningOwnerWithAFailedDiskDoNotLag) {
  StoreCoflow();
  GetHost(0).GetFileSystem().FailAfterOperations(0);
  LaunchCoflow();
  cluster->RunFor(75s);
  CountLaggingWitnesses();
  for (HostId host = 1; host <= sender; ++host)
    EXPECT_EQ(GetHost(host).GetMetrics().lagging_witnesses, 0U) << host;
}

TEST(LoadPayloadTest, RepeatsAReadThatFails) {
  struct FlakyPayload final : Payload {
    [[nodiscard]] uint64_t GetSize() const override { return 1; }
    Result<> Read(uint64_t /*offset*/, MutableBytes destination) const override {
      if (failure_count-- > 0) return MakeError(ErrorCode::kDataLoss, "read: Input/output error");
      destination[0] = std::byte{7};
      return {};
    }
    mutable int failure_count = 0;
  };
  const auto payload = std::make_shared<FlakyPayload>();
  payload->failure_count = 2;
  EXPECT_EQ(LoadValue<uint8_t>(payload).value_or(0), 7);
  payload->failure_count = INT_MAX;
  EXPECT_FALSE(LoadPayload(payload));
}

// In these seeds a host took itself for new, merged a stale replica, or waived a vote.
TEST(DurabilitySeedTest, EarlierFailuresPass) {
  for (const uint64_t seed :
       {15, 35, 52, 89, 96, 194, 203, 295, 307, 328, 334, 378, 380, 385, 391, 1447, 1448})
    EXPECT_THAT(RunSeed(seed, FaultMix::kDurability).violations.examples, testing::IsEmpty())
        << seed;
}

// These seeds fail if a deputy counts as caught up after another election.
TEST(DurabilitySeedTest, IsolatedDeputyLosesNothing) {
  for (const uint64_t seed : {18, 279, 441, 583, 974})
    EXPECT_THAT(RunSeed(seed, FaultMix::kDurability).violations.examples, testing::IsEmpty())
        << seed;
}

TEST_F(QuorumTest, ObsoleteCopiesAreFreedOnAWitnessThatCannotWrite) {
  for (const Duration outage : {2s, 100s}) {
    StartCluster(2);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(2s);
    GetHost(1).Kill();
    ASSERT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
    cluster->RunFor(outage);
    DropFrames<WitnessAckFrame>(INT_MAX);
    StartHosts({1});
    ASSERT_EQ(GetHost(1).GetMetrics().held_copies, 1U);
    EXPECT_TRUE(cluster->RunUntil([&] { return GetHost(1).GetMetrics().held_copies == 0; }));
  }
}

TEST_F(QuorumTest, OnlyFinishedDrainsShrinkTheWitnessSets) {
  const Coflow coflow = StoreCoflow();
  for (HostId host = 0; host < 6; ++host) {
    GetHost(host).SetDraining(true);
    cluster->RunFor(1s);
  }
  std::vector<HostId> unfinished_hosts;
  for (HostId host = 0; host < 6; ++host) {
    if (CountDrainWork(GetHost(host).GetMetrics()) > 0) unfinished_hosts.push_back(host);
  }
  for (HostId host = 0; host < 6; ++host) GetHost(host).Kill();
  StartHosts(unfinished_hosts);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, WitnessesLagAsSoonAsTheirDeputyHasLostItsDisk) {
  StoreCoflow();
  LoseHost(0);
  cluster->RunFor(40s);
  ASSERT_EQ(CountLaggingWitnesses(), 0U);
  Restart(1, /*wipe_disk=*/true);
  cluster->RunFor(2s);
  EXPECT_TRUE(CountLaggingWitnesses() > 0 || GetHost(1).GetMetrics().witness_facts > 0);
  cluster->RunFor(30s);
  EXPECT_EQ(CountLaggingWitnesses(), 0U);
}

TEST_F(QuorumTest, EmptyReplicaDoesNotOutvoteTheLastCompleteOne) {
  StoreCoflow();
  cluster->RunFor(2s);
  GetHost(3).Kill();
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(2s);
  GetHost(0).Kill();
  GetHost(2).Kill();
  LoseHost(1);
  StartHosts({1, 3});
  cluster->RunFor(25s);
  StartHosts({2});
  cluster->RunFor(40s);
  ASSERT_EQ(CountLaggingWitnesses(), 0U);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, NewWitnessLagsUntilItsWatermarkIsDurable) {
  StartCluster(7, {1, 2, 3});
  const Coflow kept = StoreCoflow();
  const Coflow released = StoreCoflow();
  cluster->RunFor(1s);
  const auto snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
  ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
  cluster->RunFor(70s);
  AddHosts({1, 2, 3});
  cluster->RunFor(1500ms);
  ASSERT_EQ(CountLaggingWitnesses(), 0U);
  for (HostId host = 1; host < 7; ++host) Restart(host);
  RestoreReceiver(snapshot);
  EXPECT_TRUE(IsReadable(kept));
  EXPECT_FALSE(IsReadable(released));
}

TEST_F(QuorumTest, WitnessesKeepTheManifestsOfAnOmittedReceiver) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(2s);
  const uint64_t fact_count = cluster->SumMetrics().witness_facts;
  GetHost(0).Kill();
  cluster->OmitMembers({0});
  cluster->RunFor(cluster->GetOptions().node.copy_retention + 10s);
  EXPECT_EQ(cluster->SumMetrics().witness_facts, fact_count);
  // Hosts 4 and 5 take the facts over, and must then both stay.
  for (const HostId host : {1, 2, 3}) EXPECT_TRUE(DrainHost(host));
  RemoveHosts({1, 2, 3});
  EXPECT_FALSE(DrainHost(4));
  AddHosts({0});
  EXPECT_TRUE(DrainHost(4));
  EXPECT_TRUE(IsReadable(coflow));
}

}  // namespace
}  // namespace coflow
