// K1003, K1230, K1001: a new directory continues a history only if its registrars and the cluster
// file rule out a recovery.
#include <fmt/format.h>

#include <numeric>

#include "core/replication/registrars.h"
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

using testing::HasSubstr;

// The parameter is whether the old voters keep running behind a partition, or are down.
class SupersededHistoryTest : public QuorumTest, public testing::WithParamInterface<bool> {
 protected:
  Coflow StoreCoflowAndLoseVoters(size_t host_count, const std::vector<HostId>& voters) {
    StartCluster(host_count);
    sender = 1;
    Coflow coflow = StoreCoflow();
    cluster->RunFor(3s);
    cluster->GetFabric().Partition(voters);
    if (!GetParam()) KillHosts(voters);
    return coflow;
  }
  // Host 0 then loses its disk.
  void ReleaseAfterRecovery(const Coflow& coflow, bool needs_recovery_id) {
    cluster->RunFor(20s);
    Restart(0);
    const Result<RecoverySummary> summary = RecoverHistory(0);
    EXPECT_TRUE(summary && summary->is_new_history);
    EXPECT_EQ(GetHost(0).GetMembership().GetRecoveryId(0) != 0, needs_recovery_id);
    EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
    LoseHost(0);
    cluster->OmitMembersAt(0, {});
  }
  void KillHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) GetHost(host).Kill();
  }
  // A deputy of the superseded history runs before host 0 starts.
  void ExpectNoDelivery(const Coflow& coflow, const std::vector<HostId>& voters,
                        const std::string& cause) {
    cluster->GetFabric().HealPartitions();
    if (!GetParam()) StartHosts(voters);
    cluster->RunFor(60s);
    StartHosts({0});
    ExpectUnavailableRead(coflow, cause);
    ExpectUnavailableRead(coflow, "run `coflow recover` on host 0");
    ASSERT_TRUE(RecoverHistory(0));
    EXPECT_EQ(GetReadError(coflow), ErrorCode::kOutcomeUnknown);
  }
};
INSTANTIATE_TEST_SUITE_P(OldVoters, SupersededHistoryTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Partitioned" : "Down"; });

TEST_P(SupersededHistoryTest, RemovedVotersReturnWhileTheOtherHostIsDown) {
  for (const std::vector<HostId>& voters : {std::vector<HostId>{1, 2, 3}, {1, 2, 3, 4}}) {
    const HostId other_host = voters.back() + 1;
    const Coflow coflow = StoreCoflowAndLoseVoters(other_host + 1, voters);
    cluster->OmitMembersAt(0, voters, /*is_declared=*/true);
    ReleaseAfterRecovery(coflow, /*needs_recovery_id=*/true);
    KillHosts({other_host});
    ExpectNoDelivery(coflow, voters, fmt::format("(such as hosts {})", other_host));
  }
}

TEST_P(SupersededHistoryTest, OmittedVotersReturnAfterTheOtherHostHasLostItsDisk) {
  const Coflow coflow = StoreCoflowAndLoseVoters(5, {1, 2, 3});
  cluster->OmitMembersAt(0, {1, 2, 3});
  ReleaseAfterRecovery(coflow, /*needs_recovery_id=*/true);
  Restart(4, /*wipe_disk=*/true);
  ExpectNoDelivery(coflow, {1, 2, 3}, "no history with the recovery_id");
}

// K1230.
TEST_P(SupersededHistoryTest, RecoveryFindsOnlyAnOutdatedListOfRegistrars) {
  const std::vector<HostId> former_hosts{3, 6, 7, 8};
  const std::vector<HostId> current_hosts{1, 2, 4, 5};
  const Coflow coflow = StoreCoflowAndLoseVoters(9, former_hosts);
  cluster->RunFor(60s);
  LoseHost(0);
  cluster->GetFabric().HealPartitions();
  cluster->GetFabric().Partition(current_hosts);
  if (!GetParam()) {
    KillHosts(current_hosts);
    StartHosts(former_hosts);
  }
  ReleaseAfterRecovery(coflow, /*needs_recovery_id=*/true);
  KillHosts(former_hosts);
  ExpectNoDelivery(coflow, current_hosts, "no history with the recovery_id");
}

// U12. Every listed host responds, but their outdated list names hosts that the file omits.
TEST_P(SupersededHistoryTest, RecoveryWithAFileThatOmitsTheCurrentRegistrars) {
  const std::vector<HostId> former_hosts{3, 6, 7, 8};
  const std::vector<HostId> current_hosts{1, 2, 4, 5};
  const Coflow coflow = StoreCoflowAndLoseVoters(9, former_hosts);
  cluster->RunFor(60s);
  LoseHost(0);
  cluster->GetFabric().HealPartitions();
  cluster->GetFabric().Partition(current_hosts);
  if (!GetParam()) {
    KillHosts(current_hosts);
    StartHosts(former_hosts);
  }
  cluster->OmitMembersAt(0, current_hosts);
  ReleaseAfterRecovery(coflow, /*needs_recovery_id=*/true);
  KillHosts(former_hosts);
  ExpectNoDelivery(coflow, current_hosts, "no history with the recovery_id");
}

TEST_P(SupersededHistoryTest, HostsThatKnowOfTheRecoveryAreRemoved) {
  const Coflow coflow = StoreCoflowAndLoseVoters(9, {1, 2, 3, 4});
  ReleaseAfterRecovery(coflow, /*needs_recovery_id=*/false);
  RemoveHosts({5, 6, 7, 8});
  ExpectNoDelivery(coflow, {1, 2, 3, 4}, "host 5 is not in the cluster file");
}

TEST_P(SupersededHistoryTest, HostsThatKnowOfTheRecoveryLoseTheirDisks) {
  const Coflow coflow = StoreCoflowAndLoseVoters(9, {1, 2, 3, 4});
  ReleaseAfterRecovery(coflow, /*needs_recovery_id=*/false);
  for (const HostId host : {5, 6, 7, 8}) LoseHost(host);
  StartHosts({5, 6, 7, 8});
  ExpectNoDelivery(coflow, {1, 2, 3, 4}, "host 5 has another data directory");
}

// K1231. The parameter is whether the registrars of the first history are the ones that are cut
// off.
class TwoHistoriesTest : public QuorumTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(PartitionedRegistrars, TwoHistoriesTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "First" : "Second"; });

TEST_P(TwoHistoriesTest, RecoveryWaitsForTheRegistrarsOfBoth) {
  const std::vector<HostId> first_hosts{1, 2, 3};
  const std::vector<HostId> second_hosts{4, 5, 6};
  StartCluster(7, second_hosts);
  sender = 1;
  cluster->RunFor(30s);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  LoseHost(0);
  for (const HostId host : first_hosts) GetHost(host).Kill();
  cluster->SetMembers(first_hosts, false);
  AddHosts(second_hosts);
  StartHosts({0});
  cluster->RunFor(3s);
  sender = 4;
  StoreCoflow();
  cluster->RunFor(3s);
  AddHosts(first_hosts);
  cluster->RunFor(5s);
  Restart(0);
  cluster->RunFor(3s);
  ASSERT_EQ(GetHistoryState(), HistoryState::kConflicting);

  std::optional<Result<RecoverySummary>> summary;
  GetHost(0).GetNode().RecoverHistory(
      GetHost(0).GetLocalTime(), /*assume_current=*/true,
      [&](const Result<RecoverySummary>& result) { summary = result; });
  GetHost(0).Wake();
  cluster->RunFor(100ms);
  cluster->GetFabric().Partition(GetParam() ? first_hosts : second_hosts);
  ASSERT_TRUE(cluster->RunUntil([&] { return summary.has_value(); }, 100s));
  EXPECT_FALSE(summary.value_or(RecoverySummary{}));
  Restart(0);
  EXPECT_EQ(ReleaseCoflow(coflow), ErrorCode::kUnavailable);
  const Result<RecoverySummary> repeated = RunRecoverCommand(0);
  EXPECT_THAT(repeated ? "" : repeated.error().message, HasSubstr("recovery_id"));
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(10s);
  EXPECT_EQ(ReleaseCoflow(coflow), std::nullopt);
}

// Entries for jobs with embedded nodes, which do not run.
TEST_F(QuorumTest, ListedHostsThatHaveNeverRunDelayNoDiskReplacement) {
  for (const HostId running_count : {2, 3, 8}) {
    SCOPED_TRACE(running_count);
    std::vector<HostId> idle_hosts(20);
    std::iota(idle_hosts.begin(), idle_hosts.end(), running_count);
    StartCluster(running_count + idle_hosts.size(), idle_hosts);
    sender = 1;
    const Coflow coflow = StoreCoflow();
    cluster->SetMembers(idle_hosts, true);
    cluster->RunFor(1s);
    Restart(0, /*wipe_disk=*/true);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(QuorumTest, NewDirectoryNeedsThreeOfFourRegistrarsThatHaveRestarted) {
  StartCluster(5);
  const Coflow coflow = StoreCoflow();
  for (const HostId host : {0, 3}) GetHost(host).Kill();
  for (const HostId host : {1, 2, 4}) Restart(host);
  cluster->RunFor(60s);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

using RecoveryIdTest = QuorumTest;

// Either host is half of the registrars, so neither recovery learns of the other.
TEST_F(RecoveryIdTest, TwoRecoveriesOnDifferentHostsUndoNoRelease) {
  StartCluster(3);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  const auto replace_disk_beside = [&](HostId running_host, HostId stopped_host) {
    LoseHost(0);
    GetHost(stopped_host).Kill();
    Restart(running_host);
    StartHosts({0});
  };
  replace_disk_beside(2, 1);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  replace_disk_beside(1, 2);
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  ASSERT_EQ(ReleaseCoflow(coflow), std::nullopt);
  replace_disk_beside(2, 1);
  ExpectUnavailableRead(coflow, "no history with the recovery_id");
  StartHosts({1});
  ASSERT_TRUE(RecoverHistory(0));
  EXPECT_THAT(GetReadError(coflow),
              testing::AnyOf(ErrorCode::kNotFound, ErrorCode::kOutcomeUnknown));
}

TEST_F(RecoveryIdTest, RequestedIdOutlastsARestartAndLaterHistoriesInheritIt) {
  StartCluster(3);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  GetHost(1).Kill();
  Restart(0, /*wipe_disk=*/true);
  const Result<RecoverySummary> refused = RunRecoverCommand(0);
  ASSERT_FALSE(refused);
  const RecoveryId id = ParseRequestedRecoveryId(refused.error()).value_or(0);
  cluster->SetRecoveryId(0, id);
  Restart(0);
  ASSERT_TRUE(RunRecoverCommand(0, /*assume_current=*/true));
  StartHosts({1});
  for (size_t count = 0; count <= kMaxSupersededHistoryCount; ++count) {
    cluster->RunFor(20s);
    RestoreFiles(TakeSnapshots({0, 1, 2}));
    const Result<RecoverySummary> summary = RunRecoverCommand(0, /*assume_current=*/true);
    ASSERT_TRUE(summary && summary->is_new_history);
    EXPECT_EQ(GetHost(0).GetNode().GetHistoryStatus().recovery_id, id);
  }
  cluster->RunFor(20s);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

// A registrar may have stored a later list before it lost its disk.
TEST_F(RecoveryIdTest, RecoveryCountsNoRegistrarThatIsReplacedAfterItsSearch) {
  StartCluster(3);
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  RestoreFiles(TakeSnapshots({0, 1, 2}));
  DropFrames<WitnessOpenFrame>(
      INT_MAX, [](const WitnessOpenFrame& frame) { return IsFirstRecoveredSet(frame.witnesses); });
  EXPECT_FALSE(RunRecoverCommand(0, /*assume_current=*/true));
  for (const HostId host : {1, 2}) Restart(host, /*wipe_disk=*/true);
  cluster->GetFabric().SetFilter(nullptr);
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) Restart(0);
    cluster->RunFor(5s);
    ExpectUnavailableRead(coflow, "too few of its registrars");
  }
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_TRUE(IsReadable(coflow));
}

// The owner finds six of 12 registrars, and cannot tell them before a deputy has replaced those.
TEST_F(RecoveryIdTest, RecoveryCountsNoRegistrarThatHasALaterList) {
  const std::vector<HostId> found_hosts{3, 8, 9, 10, 11, 12};
  const std::vector<HostId> hidden_hosts{1, 2, 4, 5, 6, 7};
  StartCluster(13);
  sender = 1;
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(3s);
  cluster->GetFabric().Partition(hidden_hosts);
  Restart(0);
  DropFrames<WitnessOpenFrame>(
      INT_MAX, [](const WitnessOpenFrame& frame) { return IsFirstRecoveredSet(frame.witnesses); });
  EXPECT_FALSE(RunRecoverCommand(0));
  GetHost(0).Pause();
  cluster->GetFabric().HealPartitions();
  for (const HostId host : found_hosts) {
    cluster->RunFor(60s);
    GetHost(host).Pause();
  }
  cluster->RunFor(60s);
  cluster->GetFabric().Partition(hidden_hosts);
  cluster->GetFabric().SetFilter(nullptr);
  for (const HostId host : found_hosts) GetHost(host).Resume();
  GetHost(0).Resume();
  cluster->RunFor(20s);
  EXPECT_EQ(GetHistoryState(), HistoryState::kNeedsRecovery);
  EXPECT_TRUE(ApplyRecoveryId(0, RunRecoverCommand(0)));
  ASSERT_TRUE(RunRecoverCommand(0));
  ExpectQuarantine(coflow);
}

// The log of the owner must show that the list may have changed, if no registrar does.
TEST_F(RecoveryIdTest, OwnerSyncsAJointSetBeforeItDropsHalfOfTheRegistrars) {
  StartCluster(13);
  StoreCoflow();
  cluster->RunFor(3s);
  for (HostId host = 7; host <= 12; ++host) GetHost(host).Kill();
  bool has_final_set = false;
  DropFrames<WitnessOpenFrame>(INT_MAX, [&](const WitnessOpenFrame& frame) {
    has_final_set |=
        frame.owner == 0 && !frame.witnesses.next && frame.witnesses.current.registrars.size() == 6;
    return false;
  });
  ASSERT_TRUE(cluster->RunUntil([&] { return has_final_set; }, 60s));
  GetHost(0).LosePower();
  for (HostId host = 1; host <= 6; ++host) GetHost(host).Kill();
  StartHosts({0, 7, 8, 9, 10, 11, 12});
  EXPECT_TRUE(ApplyRecoveryId(0, RunRecoverCommand(0)));
}

TEST_F(RecoveryIdTest, WrongIdStopsARestartedHostAndLosesNothing) {
  for (const bool is_disk_lost : {false, true}) {
    const Coflow coflow = StoreCoflow();
    cluster->SetRecoveryId(0, kMinRecoveryId);
    EXPECT_TRUE(IsReadable(coflow));
    Restart(0, is_disk_lost);
    ExpectUnavailableRead(coflow, fmt::format("recovery_id {} of its cluster", kMinRecoveryId));
    cluster->SetRecoveryId(0, 0);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(RecoveryIdTest, FirstHistoryTakesTheIdOfTheClusterFile) {
  StartCluster(4, {0});
  cluster->SetRecoveryId(0, kMaxRecoveryId);
  for (const HostId host : {1, 2, 3}) LoseHost(host);
  AddHosts({0, 1, 2, 3});
  const Coflow coflow = StoreCoflow();
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

// K1000.
TEST_F(QuorumTest, ReplacedDiskStopsNoneOfFourHostsWithOneDown) {
  StartCluster(4);
  const Coflow earlier = StoreCoflow();
  GetHost(1).Kill();
  cluster->RunFor(35s);
  Restart(2, /*wipe_disk=*/true);
  cluster->RunFor(2s);
  for (const HostId host : {0, 2, 3}) EXPECT_EQ(GetHistoryState(host), HistoryState::kReady);
  EXPECT_TRUE(IsReadable(StoreCoflow()));
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(earlier));
}

TEST(RegistrarTest, NoTakeoverMissesEveryHostOfARecovery) {
  Registrars registrars;
  for (HostId count = 1; count <= kRegistrarCount; ++count) {
    AddRegistrar(registrars, count, /*directory_id=*/count);
    for (HostId told_count = 0; told_count <= count; ++told_count) {
      const auto is_told = [&](const Registrar& registrar) { return registrar.host <= told_count; };
      const auto is_other = std::not_fn(is_told);
      EXPECT_NE(ListMissingRegistrars(Quorum::kWrite, registrars, is_told).empty(),
                ListMissingRegistrars(Quorum::kRead, registrars, is_other).empty());
    }
  }
}

TEST(RegistrarTest, LargestSetFitsTheSmallestPathMtu) {
  constexpr HostId kHost = 16'383;
  constexpr uint64_t kEpoch = (uint64_t{1} << 56) - 1;
  constexpr FactVersion kVersion{kEpoch, uint64_t{1} << 40};
  const Voters voters{std::vector(kWitnessCount, kHost), std::vector(kSpareCount, kHost),
                      std::vector(1 + kWitnessCount + kSpareCount, HostDirectory{kHost, 1}),
                      Registrars(kRegistrarCount, {kHost, Registrar::kDirectoryMask})};
  const WitnessStateFrame frame{
      .owner = kHost,
      .ballot = {kEpoch, 1},
      .witnesses = {{kEpoch, 1 << 20},
                    voters,
                    voters,
                    kVersion,
                    {std::vector(kMaxSupersededHistoryCount, kMaxRecoveryId)}},
      .watermark = kVersion,
      .clock = {1, Time(24h * 365)},
      .fact_epoch = kEpoch,
      .synced_version = kVersion};
  const std::vector<std::byte> value(kMaxFactBytes);
  const WitnessWriteFrame write{.owner = kHost,
                                .first_index = kVersion.sequence,
                                .changes = {{{.index = 1 << 20}, kVersion, value}},
                                .watermark = kVersion,
                                .sync_delay = 1s,
                                .synced_version = kVersion};
  constexpr size_t kFrameHeaderBytes = 3;
  EXPECT_LE(kFrameHeaderBytes + Encode(write).size(), 576 - kIpUdpBytes - kEnvelopeBytes);
  EXPECT_LE(kFrameHeaderBytes + Encode(frame).size(), 576 - kIpUdpBytes - kEnvelopeBytes);
}

}  // namespace
}  // namespace coflow
