// A drain ends only when the host can be removed, and a lost flow is reported once that is known.
#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr HostId kLead = 0;
constexpr HostId kHolder = 1;
constexpr HostId kReceiver = 4;
constexpr size_t kHostCount = 8;

// The parameter is the size of a flow.
class CopyHolderTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void StoreFlows(size_t flow_count = 1) {
    std::vector<ExpectedFlow> flows;
    for (FlowId id = 0; id < flow_count; ++id) flows.push_back({id, kReceiver, kHolder});
    coflow = Launch(kLead, {.timeout = 20s, .flows = flows}, GetParam());
    ExpectOnTime(coflow);
  }
  bool WaitUntilDrained(HostId host, Duration timeout) {
    return cluster->RunUntil([&] { return CountDrainWork(GetHost(host).GetMetrics()) == 0; },
                             timeout);
  }
  bool DrainHost(HostId host, Duration timeout = 5s) {
    GetHost(host).SetDraining(true);
    return WaitUntilDrained(host, timeout);
  }
  void LoseHost(HostId host) {
    GetHost(host).Kill();
    GetHost(host).GetFileSystem().Wipe();
  }
  void RemoveHost(HostId host) {
    LoseHost(host);
    cluster->SetMembers({host}, false);
  }
  std::vector<HostId> ListHolders() {
    std::vector<HostId> hosts;
    for (HostId host = 0; host < cluster->GetOptions().host_count; ++host) {
      if (GetHost(host).IsRunning() && GetHost(host).GetMetrics().held_copies > 0)
        hosts.push_back(host);
    }
    return hosts;
  }
  void ExpectFlowsAfterDiskLoss() {
    Restart(kReceiver, /*wipe_disk=*/true);
    EXPECT_EQ(ReadVerified(coflow, kReceiver, GetParam()).size(), coflow.flows.size());
  }
  void ExpectReadError(ErrorCode code, Duration timeout, const std::string& text = "") {
    const Time start_time = cluster->GetTime();
    const Log read = GetHost(kReceiver).Submit(ReadRequest{coflow.spec});
    ASSERT_EQ(GetError(read), code);
    EXPECT_THAT(read->GetLast<Error>()->message, HasSubstr(text));
    EXPECT_LT(cluster->GetTime() - start_time, timeout);
  }

  Coflow coflow;
};
INSTANTIATE_TEST_SUITE_P(Sizes, CopyHolderTest, testing::Values(100, 3'000'000));

TEST_P(CopyHolderTest, EachHolderInTurnIsDrainedAndRemovedAsTheReceiverLosesItsDisk) {
  StoreFlows();
  for (int count = 0; count < 4; ++count) {
    const std::vector<HostId> holders = ListHolders();
    ASSERT_EQ(holders.size(), 1U);
    ASSERT_TRUE(DrainHost(holders.front()));
    EXPECT_EQ(GetHost(holders.front()).GetMetrics().held_copies, 0U);
    RemoveHost(holders.front());
    ExpectFlowsAfterDiskLoss();
  }
}

TEST_P(CopyHolderTest, DrainWaitsForTheSyncOfTheNewCopy) {
  StoreFlows();
  for (HostId host = 0; host < kHostCount; ++host)
    GetHost(host).GetDisk().SetOptions({.sync_latency = 300ms});
  ASSERT_TRUE(DrainHost(kHolder, 20s));
  for (HostId host = 0; host < kHostCount; ++host) GetHost(host).LosePower();
  RemoveHost(kHolder);
  GetHost(kReceiver).GetFileSystem().Wipe();
  for (HostId host = 0; host < kHostCount; ++host) {
    ASSERT_TRUE(host == kHolder || GetHost(host).Start());
  }
  EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
}

TEST_P(CopyHolderTest, DrainDoesNotEndWhileNoOtherHostTakesTheCopy) {
  StoreFlows();
  for (HostId host = 0; host < kHostCount; ++host) GetHost(host).SetDraining(true);
  cluster->RunFor(60s);
  EXPECT_EQ(GetHost(kHolder).GetMetrics().required_copies, 1U);
  EXPECT_THAT(ListHolders(), ElementsAre(kHolder));
  GetHost(6).SetDraining(false);
  cluster->RunFor(5s);
  EXPECT_THAT(ListHolders(), ElementsAre(6));
}

// K2101. Hosts 2 and 3 have room for half of the copy of host 1, until a job releases a flow.
TEST_P(CopyHolderTest, HandoverStaysWithinTheStorageQuota) {
  const uint64_t quota = GetParam() * 3 / 2;
  SimulatedClusterOptions options{.host_count = 4};
  options.node.storage_quota_bytes = quota;
  Start(std::move(options));
  std::vector<Coflow> coflows;
  for (const ExpectedFlow flow : {ExpectedFlow{0, 0, 1}, {0, 2, 3}, {0, 3, 2}}) {
    coflows.push_back(Launch(kLead, {.timeout = 20s, .flows = {flow}}, GetParam()));
    ExpectOnTime(coflows.back());
  }
  EXPECT_FALSE(DrainHost(1, 20s));
  for (const HostId host : {2, 3}) EXPECT_LE(GetHost(host).GetMetrics().held_copy_bytes, quota);
  ASSERT_EQ(GetError(GetHost(2).Submit(ReleaseRequest{coflows[1].spec})), std::nullopt);
  EXPECT_TRUE(WaitUntilDrained(1, 60s));
}

TEST_P(CopyHolderTest, DrainingHolderReturnsTheFlowOfAnEmptyReceiverFirst) {
  StoreFlows();
  LoseHost(kReceiver);
  EXPECT_FALSE(DrainHost(kHolder));
  ASSERT_TRUE(GetHost(kReceiver).Start());
  ASSERT_TRUE(WaitUntilDrained(kHolder, 5s));
  RemoveHost(kHolder);
  ExpectFlowsAfterDiskLoss();
}

TEST_P(CopyHolderTest, DrainLeavesTwoCopiesForALostReceiver) {
  for (const size_t lost_index : {0, 1}) {
    Start({.host_count = kHostCount});
    StoreFlows();
    cluster->RunFor(5s);
    LoseHost(kReceiver);
    ASSERT_TRUE(DrainHost(kHolder, 40s));
    RemoveHost(kHolder);
    const std::vector<HostId> holders = ListHolders();
    ASSERT_EQ(holders.size(), 2U);
    LoseHost(holders[lost_index]);
    ExpectFlowsAfterDiskLoss();
  }
}

TEST_P(CopyHolderTest, TwoMirrorsOfALostReceiverDrainTogether) {
  StoreFlows();
  cluster->RunFor(5s);
  LoseHost(kReceiver);
  cluster->RunFor(32s);
  const std::vector<HostId> mirrors = ListHolders();
  ASSERT_EQ(mirrors.size(), 2U);
  for (const HostId host : mirrors) GetHost(host).SetDraining(true);
  for (const HostId host : mirrors) ASSERT_TRUE(WaitUntilDrained(host, 30s));
  for (const HostId host : mirrors) RemoveHost(host);
  EXPECT_GE(ListHolders().size(), 2U);
  ExpectFlowsAfterDiskLoss();
}

TEST_P(CopyHolderTest, LeadDrainsOnlyOnceTheReceiverHasRecordedTheSuccess) {
  coflow = Create(kLead, {.timeout = 20s, .flows = {{0, kReceiver, kHolder}, {1, 5, kHolder}}});
  Open(coflow);
  Send(coflow, coflow.flows[0], GetParam());
  cluster->RunFor(2s);
  GetHost(kReceiver).Kill();
  ASSERT_EQ(GetError(Send(coflow, coflow.flows[1], GetParam())), std::nullopt);
  EXPECT_FALSE(DrainHost(kLead));
  ASSERT_TRUE(GetHost(kReceiver).Start());
  ASSERT_TRUE(WaitUntilDrained(kLead, 10s));
  RemoveHost(kLead);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
}

TEST_P(CopyHolderTest, ReadFailsAtOnceIfNoHostHasACopy) {
  for (const bool is_removed : {false, true}) {
    int warning_count = 0;
    Start({.host_count = kHostCount,
           .on_warning = [&](Time, HostId, std::string_view) { ++warning_count; }});
    StoreFlows();
    cluster->RunFor(1s);
    is_removed ? RemoveHost(kHolder) : Restart(kHolder, /*wipe_disk=*/true);
    Restart(kReceiver, /*wipe_disk=*/true);
    ExpectReadError(ErrorCode::kDataLoss, 1s);
    ExpectReadError(ErrorCode::kDataLoss, 1ms);
    cluster->RunFor(1s);
    warning_count = 0;
    cluster->RunFor(60s);
    EXPECT_EQ(warning_count, 0);
    EXPECT_EQ(cluster->SumMetrics().flows_lost, 1U);
    EXPECT_EQ(cluster->SumMetrics().unrepaired_flows, 0U);
    cluster.reset();
  }
}

TEST_P(CopyHolderTest, ReadFailsAtOnceWhileTheHolderIsLostAndSucceedsAfterItsReturn) {
  StoreFlows();
  cluster->RunFor(1s);
  GetHost(kHolder).Pause();
  Restart(kReceiver, /*wipe_disk=*/true);
  cluster->RunFor(31s);
  ExpectReadError(ErrorCode::kUnavailable, 1ms, "host 1,");
  EXPECT_GT(GetHost(kReceiver).GetMetrics().unrepaired_flows, 0U);
  EXPECT_EQ(cluster->SumMetrics().flows_lost, 0U);
  GetHost(kHolder).Resume();
  cluster->RunFor(1500ms);
  EXPECT_THAT(ReadVerified(coflow, kReceiver, GetParam()), ElementsAre(0));
}

using ManyCopiesTest = CopyHolderTest;
INSTANTIATE_TEST_SUITE_P(Sizes, ManyCopiesTest, testing::Values(100));

TEST_P(ManyCopiesTest, ThousandsOfCopiesAreHandedOverDespiteLoss) {
  StoreFlows(3000);
  cluster->GetFabric().SetFilter(
      [count = 0](const SimulatedDatagram& /*datagram*/) mutable { return ++count % 50 != 0; });
  ASSERT_TRUE(DrainHost(kHolder, 20s));
  RemoveHost(kHolder);
  ExpectFlowsAfterDiskLoss();
}

TEST_P(ManyCopiesTest, CopiesThatShareRecordsSurviveAPowerLossDuringTheirHandover) {
  StoreFlows(3000);
  GetHost(kHolder).SetDraining(true);
  ASSERT_TRUE(cluster->RunUntil([&] { return GetHost(kHolder).GetMetrics().held_copies < 2000; }));
  GetHost(kHolder).LosePower();
  ASSERT_TRUE(GetHost(kHolder).Start());
  ExpectFlowsAfterDiskLoss();
  ASSERT_EQ(GetError(GetHost(kReceiver).Submit(ReleaseRequest{coflow.spec})), std::nullopt);
  cluster->RunFor(10s);
  Restart(kHolder);
  EXPECT_EQ(cluster->SumMetrics().held_copies, 0U);
}

// A heartbeat names 40 coflows, so heartbeats would take many seconds to name them all.
TEST_P(ManyCopiesTest, MirroredFlowsOfManyCoflowsAreNotReportedLost) {
  std::vector<Coflow> coflows;
  for (int count = 0; count < 2000; ++count) {
    StoreFlows();
    coflows.push_back(coflow);
  }
  cluster->RunFor(5s);
  LoseHost(kReceiver);
  cluster->RunFor(32s);
  LoseHost(kHolder);
  for (const HostId host : {kHolder, kReceiver}) ASSERT_TRUE(GetHost(host).Start());
  cluster->RunFor(2s);
  EXPECT_EQ(GetHost(kReceiver).GetMetrics().flows_recovered, coflows.size());
  for (const Coflow& stored : coflows)
    ASSERT_THAT(ReadVerified(stored, kReceiver, GetParam()), ElementsAre(0));
  EXPECT_EQ(cluster->SumMetrics().flows_lost, 0U);
}

}  // namespace
}  // namespace coflow
