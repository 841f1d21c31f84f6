// No local observation lowers a quorum, and no incomplete replica overrules a complete one.
#include "core/scenario.h"

namespace coflow {
namespace {

// Host 0 leads and receives, and its first witnesses are the next hosts. The last host sends.
class QuorumTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 30'000;

  void SetUp() override { StartCluster(6); }
  void StartCluster(size_t host_count, const std::vector<HostId>& absent_hosts = {}) {
    Start({.host_count = host_count});
    RemoveHosts(absent_hosts);
    sender = static_cast<HostId>(host_count - 1);
    cluster->RunFor(1s);
  }
  void LoseHost(HostId host) {
    GetHost(host).Kill();
    GetHost(host).GetFileSystem().Wipe();
  }
  void RemoveHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) LoseHost(host);
    cluster->SetMembers(hosts, false);
  }
  void StartHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) ASSERT_TRUE(GetHost(host).Start());
  }
  void AddHosts(const std::vector<HostId>& hosts) {
    cluster->SetMembers(hosts, true);
    StartHosts(hosts);
  }
  bool DrainHost(HostId host) {
    GetHost(host).SetDraining(true);
    return cluster->RunUntil([&] { return GetHost(host).GetMetrics().witnessed_hosts == 0; }, 20s);
  }
  void RestoreReceiver(const MemoryFileSystem::Snapshot& snapshot) {
    GetHost(0).Kill();
    GetHost(0).GetFileSystem().Restore(snapshot);
    StartHosts({0});
  }
  uint64_t CountLaggingWitnesses() {
    for (HostId host = 0; host < cluster->GetOptions().host_count; ++host)
      GetHost(host).ConfirmPeers();
    cluster->RunFor(100ms);
    return cluster->SumMetrics().lagging_witnesses;
  }

  Coflow LaunchCoflow() {
    return Launch(0, {.timeout = 900ms, .flows = {{0, 0, sender}}}, kFlowBytes);
  }
  Coflow StoreCoflow() {
    Coflow coflow = LaunchCoflow();
    EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt);
    return coflow;
  }
  std::optional<ErrorCode> ReleaseCoflow(const Coflow& coflow) {
    return GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec}));
  }
  bool IsReadable(const Coflow& coflow) { return ReadVerified(coflow, 0, kFlowBytes).size() == 1; }
  void ExpectUnavailableRead(const Coflow& coflow, const std::string& cause) {
    const Log read = GetHost(0).Submit(ReadRequest{coflow.spec});
    ASSERT_EQ(GetError(read), ErrorCode::kUnavailable);
    EXPECT_THAT(read->GetLast<Error>()->message, testing::HasSubstr(cause));
  }

  HostId sender = 0;
};

TEST_F(QuorumTest, HostDoesNotCommitWithoutItsOnlyWitness) {
  StartCluster(2);
  const Coflow coflow = StoreCoflow();
  GetHost(1).Kill();
  cluster->RunFor(40s);
  EXPECT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
  StartHosts({1});
  EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
}

TEST_F(QuorumTest, OnlyADeclaredRemovalWaivesAVote) {
  for (const size_t host_count : {2, 3}) {
    SCOPED_TRACE(host_count);
    StartCluster(host_count);
    const Coflow coflow = StoreCoflow();
    cluster->RunFor(2s);
    LoseHost(1);
    Restart(0);
    cluster->OmitMembers({1});
    ExpectUnavailableRead(coflow, "host 1 is neither in the cluster file nor");
    RemoveHosts({1});
    EXPECT_TRUE(IsReadable(coflow));
    EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
  }
}

TEST_F(QuorumTest, DrainedHostNeedsNoDeclaration) {
  for (const size_t host_count : {2, 3, 4, 6}) {
    SCOPED_TRACE(host_count);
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
  ExpectUnavailableRead(coflow, "removed_host_ids");
  cluster->OmitMembersAt(0, {});
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, EmptyHostThatTookItselfForNewErasesNothing) {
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
    if (is_reloaded) ExpectUnavailableRead(coflow, "restart this daemon");
    Restart(0);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(QuorumTest, WrongLastInitialHostIdErasesNothing) {
  StartCluster(6, {1, 2, 3, 4});
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(2s);
  LoseHost(0);
  GetHost(sender).Kill();
  AddHosts({0, 1, 2, 3, 4});
  auto membership = std::make_shared<Membership>(*cluster->GetOptions().node.membership);
  membership->may_have_grown = false;
  GetHost(0).GetNode().SetMembership(GetHost(0).GetLocalTime(), membership);
  cluster->RunFor(5s);
  ASSERT_EQ(GetHost(0).GetMetrics().catching_up, 0U);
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
    StartCluster(new_host + 2, new_hosts);
    cluster->RunFor(10s);
    const auto snapshot = GetHost(0).GetFileSystem().TakeSnapshot();
    AddHosts(new_hosts);
    cluster->RunFor(2s);
    RemoveHosts(witnesses);
    const Coflow coflow = StoreCoflow();
    cluster->GetFabric().Partition({0});
    RestoreReceiver(snapshot);
    ExpectUnavailableRead(coflow, "may have replaced its witnesses");
    cluster->RunFor(5s);
    cluster->GetFabric().HealPartitions();
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(QuorumTest, DeputyThatWasCutOffReadsTheWitnessesBeforeItReplacesThem) {
  StoreCoflow();
  cluster->GetFabric().Partition({2, 3});
  cluster->RunFor(20s);
  GetHost(0).Pause();
  cluster->RunFor(13s);  // Host 1 becomes the deputy, and the other witnesses are hosts 4 and 5.
  cluster->GetFabric().Partition({1});
  GetHost(0).Resume();
  cluster->RunFor(1s);
  const Coflow coflow = StoreCoflow();
  LoseHost(0);
  cluster->RunFor(7s);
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
        const auto match = std::ranges::find_end(bytes, encoded_spec);
        if (match.empty()) break;
        bytes.resize(match.begin() - bytes.begin());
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
  std::map<HostId, MemoryFileSystem::Snapshot> snapshots;
  for (HostId host = 1; host <= sender; ++host)
    snapshots[host] = GetHost(host).GetFileSystem().TakeSnapshot();

  StartCluster(6);
  StoreCoflow();
  for (const auto& [host, snapshot] : snapshots) {
    GetHost(host).Kill();
    GetHost(host).GetFileSystem().Restore(snapshot);
    StartHosts({host});
  }
  cluster->RunFor(40s);
  const Coflow refused = LaunchCoflow();
  ASSERT_EQ(GetError(refused.watch), ErrorCode::kUnavailable);
  EXPECT_THAT(refused.watch->GetLast<Error>()->message, testing::HasSubstr("another daemon"));
  Restart(0);
  EXPECT_TRUE(IsReadable(coflow));
}

TEST_F(QuorumTest, DrainsDoNotShrinkTheWitnessSets) {
  const Coflow coflow = StoreCoflow();
  for (HostId host = 0; host < 6; ++host) {
    GetHost(host).SetDraining(true);
    cluster->RunFor(1s);
  }
  for (HostId host = 0; host < 6; ++host) GetHost(host).Kill();
  StartHosts({0, 1, 2, 3, 4});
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
  EXPECT_FALSE(DrainHost(1));
  AddHosts({0});
  EXPECT_TRUE(DrainHost(1));
  EXPECT_TRUE(IsReadable(coflow));
}

}  // namespace
}  // namespace coflow
