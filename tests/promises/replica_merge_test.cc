// What `coflow recover` inherits from the replicas that it finds.
#include "core/replication/replica_reader.h"
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

ReplicaContent MakeReplica(FactVersion watermark, const std::map<CoflowKey, FactVersion>& facts) {
  ReplicaContent content{watermark};
  for (const auto& [key, version] : facts) {
    const FactId id{key, FactKind::kReceiver, 0};
    content.facts[id] = {id, version, MemoryPayload::Allocate(1)};
  }
  return content;
}

void ExpectMergedKeys(const ReplicaContent& first, const ReplicaContent& second,
                      const std::vector<CoflowKey>& expected_keys) {
  for (auto [content, other] : {std::pair(first, second), std::pair(second, first)}) {
    MergeContent(content, other);
    std::vector<CoflowKey> keys;
    for (const auto& [id, fact] : content.facts) keys.push_back(id.key);
    EXPECT_EQ(keys, expected_keys);
  }
}

// Under 0.5.0, each life of a host has history 0 and counts its epochs from 1.
TEST(ReplicaMergeTest, WatermarkOfAnEarlierLifeErasesNoFactThatALaterEpochHasKept) {
  ExpectMergedKeys(MakeReplica({5, 100}, {{1, {5, 7}}}), MakeReplica({1 << 30, 3}, {{2, {2, 9}}}),
                   {2});
}

// A stored watermark lags behind the erasures that its replica has applied.
TEST(ReplicaMergeTest, EitherReplicaOfOneEpochShowsAnErasure) {
  ExpectMergedKeys(MakeReplica({5, 10}, {{1, {5, 3}}, {3, {5, 14}}}),
                   MakeReplica({5, 12}, {{1, {5, 3}}, {2, {5, 4}}}), {1, 3});
}

// Only the table of host 0 shows that it has erased the coflow, of which host 3 has a backup.
TEST_F(QuorumTest, PowerLossDuringARecoveryLetsNoStaleReplicaUndoARelease) {
  sender = 3;
  const Coflow released = StoreCoflow();
  cluster->RunFor(5s);
  const Snapshots backup = TakeSnapshots({3});
  ASSERT_EQ(ReleaseCoflow(released), std::nullopt);
  cluster->RunFor(3 * cluster->GetOptions().node.retry_period);
  GetHost(0).Kill();
  for (HostId host = 1; host <= 5; ++host) LoseHost(host);
  StartHosts({0, 1, 2, 4});
  cluster->RunFor(5s);
  ASSERT_TRUE(ApplyRecoveryId(0, RunRecoverCommand(0, /*assume_current=*/true)));
  bool has_ballot = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    has_ballot |= HasFrame<WitnessOpenFrame>(
        datagram, [](const auto& frame) { return IsFirstRecoveredSet(frame.witnesses); });
    return true;
  });
  GetHost(0).GetNode().RecoverHistory(GetHost(0).GetLocalTime(), /*assume_current=*/true,
                                      [](const Result<RecoverySummary>& /*summary*/) {});
  GetHost(0).Wake();
  ASSERT_TRUE(cluster->RunUntil([&] { return has_ballot; }));
  GetHost(0).LosePower();
  cluster->GetFabric().SetFilter(nullptr);
  StartHosts({0});
  cluster->RunFor(5s);
  GetHost(0).Kill();
  RestoreFiles(backup);
  StartHosts({0});
  ASSERT_TRUE(RecoverHistory(0, /*assume_current=*/true));
  EXPECT_FALSE(IsReadable(released));
}

}  // namespace
}  // namespace coflow
