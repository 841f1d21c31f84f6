// What jobs see after hosts lose their disks. These tests use only requests and faults, and know
// nothing of the frames.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

enum class DiskLoss : uint8_t { kEmpty, kOld };

class DiskLossTest : public ScenarioTest, public testing::WithParamInterface<DiskLoss> {
 protected:
  static constexpr HostId kHostCount = 6;
  static constexpr uint64_t kFlowBytes = 30'000;
  // Two seconds, and the transfer of a few such flows.
  static constexpr Duration kRepairTime = 2100ms;

  void SetUp() override {
    Start({.host_count = kHostCount});
    cluster->RunFor(100ms);
    TakeSnapshots();
  }

  void TakeSnapshots() {
    for (HostId host = 0; host < kHostCount; ++host) {
      snapshots_[host] = GetHost(host).GetFileSystem().TakeSnapshot();
    }
  }
  void KillAndLoseDisk(HostId host) {
    GetHost(host).Kill();
    MemoryFileSystem& disk = GetHost(host).GetFileSystem();
    GetParam() == DiskLoss::kEmpty ? disk.Wipe() : disk.Restore(snapshots_.at(host));
  }
  void LoseDisk(HostId host) {
    KillAndLoseDisk(host);
    ASSERT_TRUE(GetHost(host).Start());
  }
  void LoseEveryDiskInTurn() {
    for (HostId host = 0; host < kHostCount; ++host) {
      LoseDisk(host);
      cluster->RunFor(kRepairTime);
    }
  }
  // Host 4 leads. Host 0 receives flows 0 and 1 from other hosts, and flow 2 from itself.
  Coflow StoreCoflow(Duration timeout = 500ms) {
    Coflow coflow =
        Launch(4, {.timeout = timeout, .flows = {{0, 0, 1}, {1, 0, 5}, {2, 0, 0}}}, kFlowBytes);
    ExpectOnTime(coflow);
    return coflow;
  }
  void Release(const Coflow& coflow, std::vector<FlowId> flow_ids = {}) {
    EXPECT_EQ(GetError(GetHost(0).Submit(ReleaseRequest{coflow.spec, std::move(flow_ids)})),
              std::nullopt);
  }

 private:
  std::map<HostId, MemoryFileSystem::Snapshot> snapshots_;
};

TEST_P(DiskLossTest, FlowsSurviveTheLossOfEveryDiskInTurn) {
  const Coflow query = StoreCoflow();
  const Coflow shuffle = StoreCoflow(20s);  // Its sources are files.
  LoseEveryDiskInTurn();
  LoseEveryDiskInTurn();
  EXPECT_THAT(ReadVerified(query, 0, kFlowBytes), ElementsAre(0, 1, 2));
  EXPECT_THAT(ReadVerified(shuffle, 0, kFlowBytes), ElementsAre(0, 1, 2));
}

TEST_P(DiskLossTest, FlowsSurviveHoursAfterTheirDeadline) {
  const Coflow coflow = StoreCoflow();
  cluster->RunFor(2h);
  LoseEveryDiskInTurn();
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0, 1, 2));
}

TEST_P(DiskLossTest, CopyOfASenderThatNeverReturnsIsRebuiltElsewhere) {
  const Coflow coflow = StoreCoflow();
  GetHost(1).LosePower();
  cluster->RunFor(30s + kRepairTime);
  LoseDisk(0);
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0, 1, 2));
}

TEST_P(DiskLossTest, FlowsOfAnAbsentReceiverSurviveTheLossOfTheirSender) {
  const Coflow coflow = StoreCoflow();
  KillAndLoseDisk(0);
  cluster->RunFor(30s + kRepairTime);
  LoseDisk(5);
  cluster->RunFor(kRepairTime);
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0, 1, 2));
}

TEST_P(DiskLossTest, FlowsSurviveALossWhileTheClusterGrows) {
  constexpr HostId kGrownHostCount = 20;
  constexpr HostId kLastHost = kHostCount - 1;
  Start({.host_count = kGrownHostCount});
  for (HostId host = kHostCount; host < kGrownHostCount; ++host) GetHost(host).Kill();
  cluster->SetMemberCount(kHostCount);
  cluster->RunFor(1s);
  TakeSnapshots();
  const Coflow coflow = Launch(1, {.timeout = 500ms, .flows = {{0, kLastHost, 3}}}, kFlowBytes);
  ExpectOnTime(coflow);
  cluster->RunFor(100s);
  KillAndLoseDisk(kLastHost);
  cluster->SetMemberCount(kGrownHostCount);
  for (HostId host = kHostCount; host < kGrownHostCount; ++host) ASSERT_TRUE(GetHost(host).Start());
  cluster->RunFor(5s);
  ASSERT_TRUE(GetHost(kLastHost).Start());
  EXPECT_THAT(ReadVerified(coflow, kLastHost, kFlowBytes), ElementsAre(0));
}

TEST_P(DiskLossTest, FlowsSurviveALossAfterSeveralHostsHaveDiedInTurn) {
  Start({.host_count = 9});
  cluster->RunFor(1s);
  TakeSnapshots();
  const Coflow coflow = StoreCoflow();
  for (const HostId host : {1, 2, 3}) {
    GetHost(host).LosePower();
    cluster->RunFor(100s);
  }
  LoseDisk(0);
  cluster->RunFor(100s);
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0, 1, 2));
}

TEST_P(DiskLossTest, LossOfBothCopiesFailsOnlyReadsOfThatFlow) {
  const Coflow coflow = StoreCoflow();
  LoseDisk(5);
  LoseDisk(0);
  for (const Duration delay : {0s, 100s}) {
    cluster->RunFor(delay);
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
    EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec, {0}})), std::nullopt);
  }
}

TEST_P(DiskLossTest, ReadFailsAfterEveryHostLosesItsDiskAtOnce) {
  const Coflow coflow = StoreCoflow();
  for (HostId host = 0; host < kHostCount; ++host) LoseDisk(host);
  EXPECT_NE(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(kRepairTime);
  EXPECT_THAT(ReadVerified(StoreCoflow(), 0, kFlowBytes), ElementsAre(0, 1, 2));
}

TEST_P(DiskLossTest, AttemptThatIsSentAfterTheLossOfBothCopiesIsNeverDelivered) {
  const Coflow coflow = StoreCoflow(20s);
  LoseDisk(5);
  LoseDisk(0);
  const Log send = GetHost(2).Submit(MakeSendRequest(coflow.spec, 1, {777, kFlowBytes}, 0));
  EXPECT_NE(GetError(send), std::nullopt);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec, {1}})), ErrorCode::kDataLoss);
}

TEST_P(DiskLossTest, PartialReleaseSurvivesTheLossOfEveryDiskInTurn) {
  const Coflow coflow = StoreCoflow();
  TakeSnapshots();
  Release(coflow, {1});
  LoseEveryDiskInTurn();
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), ElementsAre(0, 2));
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec, {1}})), ErrorCode::kNotFound);
}

TEST_P(DiskLossTest, ReleaseSurvivesADiskThatIsHoursOld) {
  const Coflow coflow = StoreCoflow();
  TakeSnapshots();
  Release(coflow);
  cluster->RunFor(3h);
  for (HostId host = 1; host < kHostCount; ++host) Restart(host);
  LoseDisk(0);
  EXPECT_NE(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(kRepairTime);
  LoseEveryDiskInTurn();
  LoseDisk(0);
  EXPECT_NE(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(100s);
  EXPECT_EQ(cluster->SumMetrics().stored_bytes, 0U);
}

TEST_P(DiskLossTest, MissedStaysMissed) {
  Coflow coflow = Create(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], kFlowBytes);
  cluster->RunFor(20ms);
  TakeSnapshots();
  ASSERT_EQ(GetStatuses(coflow.watch).back(), Status::kMissed);
  cluster->RunFor(1s);
  LoseEveryDiskInTurn();
  for (const HostId host : {0, 3}) {
    EXPECT_THAT(GetStatuses(GetHost(host).Submit(WatchRequest{coflow.spec})),
                ElementsAre(Status::kMissed));
  }
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[1], kFlowBytes)), ErrorCode::kMissed);
}

TEST_P(DiskLossTest, IsolatedHostDoesNotAnswerFromItsDisk) {
  const Coflow coflow = StoreCoflow();
  TakeSnapshots();
  Release(coflow);
  cluster->GetFabric().Partition({0});
  LoseDisk(0);
  for (const Duration delay : {0s, 100s}) {
    cluster->RunFor(delay);
    EXPECT_THAT(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})),
                AnyOf(ErrorCode::kUnavailable, ErrorCode::kOutcomeUnknown));
  }
}

TEST_P(DiskLossTest, ReplayToARestartedHostDoesNotReviveAReleasedCoflow) {
  std::vector<SimulatedDatagram> datagrams;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    datagrams.push_back(datagram);
    return true;
  });
  const Coflow coflow = StoreCoflow();
  cluster->GetFabric().SetFilter(nullptr);
  Release(coflow);
  cluster->RunFor(2h);
  LoseDisk(0);
  Time time = cluster->GetTime();
  for (const SimulatedDatagram& datagram : datagrams) {
    cluster->GetFabric().Inject(time += 200us, datagram);
  }
  cluster->RunFor(1s);
  EXPECT_NE(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), std::nullopt);
  EXPECT_EQ(cluster->SumMetrics().stored_bytes, 0U);
}

INSTANTIATE_TEST_SUITE_P(Kinds, DiskLossTest, testing::Values(DiskLoss::kEmpty, DiskLoss::kOld),
                         [](const testing::TestParamInfo<DiskLoss>& info) {
                           return info.param == DiskLoss::kEmpty ? "EmptyDisk" : "OldDisk";
                         });

}  // namespace
}  // namespace coflow
