// K1003, K1001: a new directory continues a history only if its registrars rule out a recovery.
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
  void ExpectRefusedRecovery(const std::vector<HostId>& omitted_voters) {
    cluster->OmitMembersAt(0, omitted_voters);
    cluster->RunFor(6s);
    const Result<RecoverySummary> refused = RecoverHistory(0);
    EXPECT_THAT(refused ? "" : refused.error().message, HasSubstr("removed_host_ids"));
  }
  // Host 0 then loses its disk.
  void ReleaseAfterRecovery(const Coflow& coflow) {
    cluster->RunFor(20s);
    Restart(0);
    const Result<RecoverySummary> summary = RecoverHistory(0);
    EXPECT_TRUE(summary && summary->is_new_history);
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

// A declaration that hosts are gone, although they run, is outside the fault model. So with a
// partition, these two end at the refusal of the recovery.
TEST_P(SupersededHistoryTest, RemovedVotersReturnWhileTheOtherHostIsDown) {
  const Coflow coflow = StoreCoflowAndLoseVoters(5, {1, 2, 3});
  ExpectRefusedRecovery({1, 2, 3});
  if (GetParam()) return;
  cluster->OmitMembersAt(0, {1, 2, 3}, /*is_declared=*/true);
  ReleaseAfterRecovery(coflow);
  KillHosts({4});
  ExpectNoDelivery(coflow, {1, 2, 3}, "host 4 does not respond");
}

TEST_P(SupersededHistoryTest, RemovedVotersReturnAfterTheOtherHostHasLostItsDisk) {
  const Coflow coflow = StoreCoflowAndLoseVoters(5, {1, 2, 3});
  ExpectRefusedRecovery({1, 2, 3});
  if (GetParam()) return;
  cluster->OmitMembersAt(0, {1, 2, 3}, /*is_declared=*/true);
  ReleaseAfterRecovery(coflow);
  Restart(4, /*wipe_disk=*/true);
  ExpectNoDelivery(coflow, {1, 2, 3}, "host 4 has another data directory");
}

TEST_P(SupersededHistoryTest, HostsThatKnowOfTheRecoveryAreRemoved) {
  const Coflow coflow = StoreCoflowAndLoseVoters(9, {1, 2, 3, 4});
  ReleaseAfterRecovery(coflow);
  RemoveHosts({5, 6, 7, 8});
  ExpectNoDelivery(coflow, {1, 2, 3, 4}, "host 5 is not in the cluster file");
}

TEST_P(SupersededHistoryTest, HostsThatKnowOfTheRecoveryLoseTheirDisks) {
  const Coflow coflow = StoreCoflowAndLoseVoters(9, {1, 2, 3, 4});
  ReleaseAfterRecovery(coflow);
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
  const Result<RecoverySummary> repeated = RecoverHistory(0);
  EXPECT_THAT(repeated ? "" : repeated.error().message, HasSubstr("removed_host_ids"));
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

TEST_F(QuorumTest, NewDirectoryWaitsForOneOfFourRegistrarsOnlyIfAllOthersHaveRestarted) {
  for (const bool is_interrupted : {false, true}) {
    StartCluster(5);
    const Coflow coflow = StoreCoflow();
    for (const HostId host : {0, 3}) GetHost(host).Kill();
    for (const HostId host : {1, 2}) Restart(host);
    if (is_interrupted) Restart(4);
    cluster->RunFor(60s);
    Restart(0, /*wipe_disk=*/true);
    if (is_interrupted) {
      ExpectUnavailableRead(coflow, "host 3 does not respond");
      StartHosts({3});
    }
    EXPECT_TRUE(IsReadable(coflow));
  }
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
      const bool can_recover = ListRegistrarsMissingForRecovery(registrars, {}, is_told).empty();
      EXPECT_NE(can_recover,
                ListRegistrarsMissingForTakeover(registrars, /*is_uninterrupted=*/true, is_other)
                    .empty());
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
                    {std::vector(kMaxSupersededHistoryCount, GetHistoryId(kEpoch))}},
      .watermark = kVersion,
      .clock = {1, Time(24h * 365)},
      .fact_epoch = kEpoch,
      .is_uninterrupted = true};
  constexpr size_t kFrameHeaderBytes = 3;
  EXPECT_LE(kFrameHeaderBytes + Encode(frame).size(), 576 - kIpUdpBytes - kEnvelopeBytes);
}

}  // namespace
}  // namespace coflow
