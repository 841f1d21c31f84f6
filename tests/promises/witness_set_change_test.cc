// A witness set keeps its quorums through losses that follow each other.
#include "core/replication/witness_set.h"
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

TEST_F(QuorumTest, GaugeWaitsUntilALostSpareIsReplaced) {
  for (const bool has_facts : {true, false}) {
    StartCluster(6);
    sender = 1;
    if (has_facts) StoreCoflow();
    for (const HostId host : {4, 5, 3}) {
      LoseHost(host);
      const Time deadline = cluster->GetTime() + 30s;
      do {
        ASSERT_LT(cluster->GetTime(), deadline) << "host " << host << ", " << has_facts;
        GetHost(0).ConfirmPeers();
        cluster->RunFor(100ms);
      } while (GetHost(0).GetMetrics().lagging_witnesses > 0);
    }
    Restart(0);
    EXPECT_TRUE(IsReadable(StoreCoflow()));
  }
}

TEST_F(QuorumTest, RecoveryOfTheLastHostNamesItsRemedy) {
  allow_single_copy = true;
  StartCluster(2);
  const Coflow coflow = StoreCoflow();
  LoseHost(1);
  Restart(0);
  cluster->RunFor(10s);
  const Result<RecoverySummary> refused = RecoverHistory(0);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("removed_host_ids"));
  EXPECT_EQ(GetHost(0).GetNode().GetHistoryStatus().witnesses, std::vector<HostId>{1});
  cluster->SetMembers({1}, /*is_member=*/false);
  ASSERT_TRUE(RecoverHistory(0));
  ExpectQuarantine(coflow);
}

TEST_F(QuorumTest, RestoredWitnessOfAnOmittedOwnerDoesNotLagAsASpare) {
  constexpr HostId kRestoredHost = 4;
  ASSERT_EQ(ReleaseCoflow(StoreCoflow()), std::nullopt);
  GetHost(0).Kill();
  cluster->OmitMembers({0});
  GetHost(3).Kill();
  cluster->RunFor(30s);
  const Snapshots backup = TakeSnapshots({kRestoredHost});
  // Host 3 takes its role back from the restored host, in a change that never ends.
  bool has_joint_set = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    const auto is_ballot = [](const WitnessOpenFrame& frame) {
      return frame.owner == 0 && frame.ballot.epoch != 0;
    };
    const auto makes_spare = [&](const WitnessOpenFrame& frame) {
      const WitnessSet& set = frame.witnesses;
      return is_ballot(frame) && set.next && ContainsHost(set.next->spares, kRestoredHost) &&
             FindDirectoryId(*set.next, kRestoredHost) !=
                 FindDirectoryId(set.current, kRestoredHost);
    };
    if (datagram.destination == kRestoredHost && HasFrame<WitnessOpenFrame>(datagram, makes_spare))
      return has_joint_set = true;
    return !HasFrame<WitnessOpenFrame>(datagram, [&](const WitnessOpenFrame& frame) {
      return is_ballot(frame) && (has_joint_set || frame.witnesses.next);
    });
  });
  StartHosts({3});
  RestoreFiles(backup);
  ASSERT_TRUE(cluster->RunUntil([&] { return has_joint_set; }));
  cluster->RunFor(60s);
  EXPECT_EQ(GetHost(kRestoredHost).GetMetrics().lagging_witnesses, 0);
}

TEST_F(QuorumTest, OwnerLearnsOfAnUndrainWhoseNoticeIsLost) {
  StartCluster(4);
  StoreCoflow();
  // No host can replace it, and its copy keeps the drain from its last step.
  DropFrames<CopyHandoverFrame>(INT_MAX);
  GetHost(sender).SetDraining(true);
  cluster->RunFor(5s);
  bool has_reported_end = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    has_reported_end |= datagram.source == sender && datagram.destination == 0 &&
                        HasFrame<WitnessStateFrame>(datagram, [](const WitnessStateFrame& frame) {
                          return frame.owner == 0 && !frame.is_draining;
                        });
    return !HasFrame<WitnessNoticeFrame>(datagram);
  });
  GetHost(sender).SetDraining(false);
  cluster->RunFor(5s);
  EXPECT_TRUE(has_reported_end);
}

// The seconds of the cut, the lost rack, and the milliseconds from the heal until its loss.
class ZoneCutTest : public QuorumTest,
                    public testing::WithParamInterface<std::tuple<int, int, int>> {
 protected:
  void SetUp() override {}
};

TEST_P(ZoneCutTest, RackLossAfterTheHealLeavesEveryQuorum) {
  constexpr HostId kHostCount = 8;
  const auto [cut_seconds, rack, delay_ms] = GetParam();
  SimulatedClusterOptions options{.host_count = kHostCount};
  for (HostId host = 0; host < kHostCount; ++host)
    options.labels.push_back({fmt::format("rack{}", host % 4), fmt::format("zone{}", host % 2)});
  Start(std::move(options));
  cluster->RunFor(1s);
  std::vector<Coflow> coflows;
  for (HostId host = 0; host < kHostCount; ++host) {
    const auto other_host = static_cast<HostId>((host + 1) % kHostCount);
    coflows.push_back(Launch(host, {.timeout = 5s, .flows = {{0, host, other_host}}}, kFlowBytes));
    ExpectOnTime(coflows.back());
  }
  cluster->RunFor(5s);
  cluster->GetFabric().Partition({0, 2, 4, 6});
  cluster->RunFor(std::chrono::seconds(cut_seconds));
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(std::chrono::milliseconds(delay_ms));
  const std::vector<HostId> lost_hosts{static_cast<HostId>(rack), static_cast<HostId>(rack + 4)};
  for (const HostId host : lost_hosts) LoseHost(host);
  cluster->RunFor(14s);
  StartHosts(lost_hosts);
  cluster->RunFor(12s);
  for (HostId host = 0; host < kHostCount; ++host) {
    EXPECT_EQ(GetHost(host).GetNode().GetHistoryStatus().message, "");
    EXPECT_EQ(ReadVerified(coflows[host], host, kFlowBytes).size(), 1) << "host " << host;
  }
}

INSTANTIATE_TEST_SUITE_P(Racks, ZoneCutTest,
                         testing::Values(std::tuple(9, 0, 0), std::tuple(9, 1, 0),
                                         std::tuple(15, 0, 0), std::tuple(15, 1, 0),
                                         std::tuple(40, 0, 200), std::tuple(40, 1, 200)));

}  // namespace
}  // namespace coflow
