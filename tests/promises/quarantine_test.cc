// What jobs see after `coflow recover`, and after the restores that need none.
#include "core/replication/log_writer.h"
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Host 0 receives. Its witnesses are hosts 1 to 3, host 4 can lead, and host 5 sends.
class QuarantineTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 30'000;
  static constexpr HostId kSender = 5;
  using Snapshots = std::map<HostId, MemoryFileSystem::Snapshot>;

  void SetUp() override {
    Start({.host_count = 9});
    cluster->RunFor(1s);
  }
  Coflow StoreCoflow(HostId lead = 0, Duration timeout = 900ms) {
    Coflow coflow =
        Launch(lead, {.timeout = timeout, .flows = {{0, 0, kSender}, {1, 0, kSender}}}, kFlowBytes);
    for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), std::nullopt);
    return coflow;
  }
  Snapshots TakeSnapshots(const std::vector<HostId>& hosts) {
    cluster->RunFor(10s);
    Snapshots snapshots;
    for (const HostId host : hosts) snapshots[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    return snapshots;
  }
  void RestoreFiles(const Snapshots& snapshots) {
    for (const auto& [host, snapshot] : snapshots) {
      GetHost(host).Kill();
      GetHost(host).RestoreDisk(snapshot, RestoreKind::kFiles);
    }
    for (const auto& [host, snapshot] : snapshots) ASSERT_TRUE(GetHost(host).Start());
  }
  using RecoveryResult = std::shared_ptr<std::optional<Result<RecoverySummary>>>;
  RecoveryResult StartRecovery(bool assume_current) {
    auto result = std::make_shared<RecoveryResult::element_type>();
    GetHost(0).GetNode().RecoverHistory(
        GetHost(0).GetLocalTime(), assume_current,
        [result](Result<RecoverySummary> summary) { *result = std::move(summary); });
    GetHost(0).Wake();
    return result;
  }
  // `coflow recover` changes nothing before that.
  Duration GetSearchDuration() { return cluster->GetOptions().node.outcome_timeout; }
  void Recover(bool assume_current = false) {
    const Time start_time = cluster->GetTime();
    const Result<RecoverySummary> result = RecoverHistory(0, assume_current);
    ASSERT_TRUE(result) << result.error().message;
    ASSERT_LE(cluster->GetTime() - start_time, 60s);
  }
  Log StartRead(const Coflow& coflow, std::vector<FlowId> flow_ids = {},
                bool allows_unknown_status = false) {
    return GetHost(0).Submit(ReadRequest{coflow.spec, std::move(flow_ids), allows_unknown_status});
  }
  bool IsReadable(const Coflow& coflow) { return ReadVerified(coflow, 0, kFlowBytes).size() == 2; }
  void ExpectQuarantine(const Coflow& coflow, size_t flow_count = 2) {
    const Log read = StartRead(coflow);
    ASSERT_EQ(GetError(read), ErrorCode::kOutcomeUnknown);
    EXPECT_THAT(read->GetLast<Error>()->message, HasSubstr("coflow recover --assume-current"));
    const Log any_read = StartRead(coflow, {}, /*allows_unknown_status=*/true);
    const auto* data = Finish(any_read).GetLast<FlowData>();
    ASSERT_NE(data, nullptr);
    EXPECT_EQ(data->status, std::nullopt);
    EXPECT_THAT(data->missing_flows, testing::IsEmpty());
    EXPECT_EQ(data->flows.size(), flow_count);
    for (const StoredFlow& flow : data->flows) {
      std::vector<std::byte> bytes(flow.payload->GetSize());
      ASSERT_TRUE(flow.payload->Read(0, bytes));
      EXPECT_TRUE(MakeContent(flow.id, kFlowBytes).MatchesBytes(0, bytes));
    }
  }
  void ReleaseFlows(const Coflow& coflow, std::vector<FlowId> flow_ids = {}) {
    ASSERT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec, std::move(flow_ids)})),
              std::nullopt);
  }
  uint64_t CountQuarantinedCoflows() { return GetHost(0).GetMetrics().quarantined_coflows; }

  const std::vector<HostId> replica_hosts{0, 1, 2, 3};
};

TEST_F(QuarantineTest, RestoredOrEmptyDiskWithAQuorumNeedsNoOperator) {
  const Coflow kept = StoreCoflow();
  const Coflow released = StoreCoflow();
  const Snapshots snapshots = TakeSnapshots({0});
  ReleaseFlows(released);
  const Coflow later = StoreCoflow();
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(kept) && IsReadable(later));
  cluster->RunFor(10s);
  // Only the restored bytes are left.
  GetHost(kSender).Kill();
  RestoreFiles(snapshots);
  EXPECT_TRUE(IsReadable(kept));
  EXPECT_EQ(GetError(StartRead(released)), ErrorCode::kNotFound);
  EXPECT_EQ(CountQuarantinedCoflows(), 0U);
}

TEST_F(QuarantineTest, InheritedFlowsStayQuarantinedUntilTheirRelease) {
  const Coflow coflow = StoreCoflow();
  RestoreFiles(TakeSnapshots(replica_hosts));
  EXPECT_EQ(GetError(StartRead(coflow)), ErrorCode::kUnavailable);
  Recover();
  ExpectQuarantine(coflow);
  EXPECT_TRUE(IsReadable(StoreCoflow()));
  ReleaseFlows(coflow, {0});
  cluster->RunFor(10s);
  Restart(0, /*wipe_disk=*/true);
  ExpectQuarantine(coflow, /*flow_count=*/1);
  EXPECT_EQ(CountQuarantinedCoflows(), 1U);
  ReleaseFlows(coflow);
  EXPECT_EQ(GetError(StartRead(coflow)), ErrorCode::kNotFound);
  EXPECT_EQ(CountQuarantinedCoflows(), 0U);
}

TEST_F(QuarantineTest, AssumeCurrentSkipsOrLiftsTheQuarantine) {
  for (const bool is_lifted : {false, true}) {
    SCOPED_TRACE(is_lifted);
    SetUp();
    std::vector<Coflow> coflows(kSliceSize / 2);
    for (Coflow& coflow : coflows) coflow = StoreCoflow();
    RestoreFiles(TakeSnapshots(replica_hosts));
    if (is_lifted) {
      Recover();
      cluster->RunFor(1s);
      EXPECT_EQ(CountQuarantinedCoflows(), coflows.size());
    }
    Recover(/*assume_current=*/true);
    GetHost(0).LosePower();
    Restart(0);
    for (const Coflow& coflow : coflows) EXPECT_TRUE(IsReadable(coflow));
    EXPECT_EQ(CountQuarantinedCoflows(), 0U);
  }
}

TEST_F(QuarantineTest, ReleasesOfTheSurvivingWitnessAreAdopted) {
  const Coflow released = StoreCoflow();
  const Coflow partial = StoreCoflow();
  const Snapshots snapshots = TakeSnapshots({0, 1, 2});
  ReleaseFlows(released);
  ReleaseFlows(partial, {0});
  cluster->RunFor(10s);
  RestoreFiles(snapshots);
  Recover(/*assume_current=*/true);
  EXPECT_EQ(GetError(StartRead(released)), ErrorCode::kNotFound);
  EXPECT_THAT(ReadVerified(partial, 0, kFlowBytes), ElementsAre(1));
}

TEST_F(QuarantineTest, FlowWhoseReleaseWasLostIsNotReportedAsLostData) {
  const Coflow coflow = StoreCoflow();
  const Snapshots snapshots = TakeSnapshots({1, 2, 3});
  ReleaseFlows(coflow);
  cluster->RunFor(10s);
  GetHost(0).Kill();
  GetHost(0).WipeDisk();
  RestoreFiles(snapshots);
  ASSERT_TRUE(GetHost(0).Start());
  Recover();
  for (const bool allows_unknown_status : {false, true})
    EXPECT_EQ(GetError(StartRead(coflow, {}, allows_unknown_status)), ErrorCode::kOutcomeUnknown);
}

TEST_F(QuarantineTest, PowerLossDuringTheRecoveryUndoesNoRelease) {
  for (Duration delay = 0s; delay < 20ms; delay += 500us) {
    SCOPED_TRACE(delay / 1us);
    SetUp();
    const Coflow coflow = StoreCoflow();
    const Snapshots snapshots = TakeSnapshots(replica_hosts);
    ReleaseFlows(coflow);
    RestoreFiles(snapshots);
    cluster->RunFor(5s);
    StartRecovery(/*assume_current=*/false);
    cluster->RunFor(GetSearchDuration() + delay);
    GetHost(0).LosePower();
    Restart(0);
    Recover();
    ExpectQuarantine(coflow);
  }
}

TEST_F(QuarantineTest, BulkCoflowFromJustAfterTheRecoveryIsNotQuarantinedByARestart) {
  for (const HostId lead : {0, 4}) {
    SCOPED_TRACE(lead);
    SetUp();
    StoreCoflow();
    RestoreFiles(TakeSnapshots(replica_hosts));
    Recover();
    Coflow coflow = Create(lead, {.timeout = 600s, .flows = {{0, 0, kSender}, {1, 0, kSender}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowBytes);
    cluster->RunFor(60s);
    Restart(0);
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowBytes)), std::nullopt);
    EXPECT_TRUE(IsReadable(coflow));
  }
}

TEST_F(QuarantineTest, BulkCoflowThatCompletedAfterTheBackupNeitherResumesNorMisses) {
  for (const bool assume_current : {false, true}) {
    SCOPED_TRACE(assume_current);
    SetUp();
    Coflow coflow = Create(0, {.timeout = 60s, .flows = {{0, 0, kSender}, {1, 0, kSender}}});
    Open(coflow);
    Send(coflow, coflow.flows[0], kFlowBytes);
    const Snapshots snapshots = TakeSnapshots(replica_hosts);
    ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowBytes)), std::nullopt);
    cluster->RunFor(1s);
    Restart(kSender);
    RestoreFiles(snapshots);
    Recover(assume_current);
    for (const Duration delay : {0s, 60s}) {
      cluster->RunFor(delay);
      EXPECT_EQ(GetError(GetHost(0).Submit(StatusRequest{coflow.spec})),
                ErrorCode::kOutcomeUnknown);
      EXPECT_EQ(GetError(StartRead(coflow)), ErrorCode::kOutcomeUnknown);
      EXPECT_EQ(GetError(StartRead(coflow, {1}, /*allows_unknown_status=*/true)),
                ErrorCode::kOutcomeUnknown);
    }
  }
}

TEST_F(QuarantineTest, CoflowThatIsNewerThanEveryReplicaIsUnknown) {
  StoreCoflow();
  const Snapshots snapshots = TakeSnapshots(replica_hosts);
  const std::array coflows{StoreCoflow(0), StoreCoflow(4), StoreCoflow(4, 60s)};
  cluster->RunFor(5s);
  RestoreFiles(snapshots);
  Recover();
  for (const Coflow& coflow : coflows) {
    EXPECT_EQ(GetError(StartRead(coflow)), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(GetError(StartRead(coflow, {0}, /*allows_unknown_status=*/true)),
              ErrorCode::kOutcomeUnknown);
  }
}

// The lead returns only after the receiver has restarted again.
TEST_F(QuarantineTest, RunningCoflowWhoseReleaseWasLostIsNotDeliveredAgain) {
  StoreCoflow();
  const Snapshots snapshots = TakeSnapshots(replica_hosts);
  Coflow coflow = Create(
      4,
      {.timeout = 2s, .finish_late = true, .flows = {{0, 0, kSender}, {1, 0, kSender}, {2, 6, 7}}});
  Open(coflow);
  for (const size_t index : {0, 1}) Send(coflow, coflow.flows[index], kFlowBytes);
  cluster->RunFor(1s);
  GetHost(4).Pause();
  ASSERT_EQ(GetError(StartRead(coflow, {}, /*allows_unknown_status=*/true)), std::nullopt);
  ReleaseFlows(coflow);
  RestoreFiles(snapshots);
  Recover();
  GetHost(0).LosePower();
  Restart(0);
  cluster->RunFor(5s);
  GetHost(4).Resume();
  Restart(kSender);
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, flow, kFlowBytes);
  ASSERT_EQ(GetError(coflow.sends.back()), std::nullopt);
  ExpectQuarantine(coflow);
  EXPECT_TRUE(IsReadable(StoreCoflow(4, 60s)));
}

}  // namespace
}  // namespace coflow
