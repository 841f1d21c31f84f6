#include "core/scenario.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using RecoveryTest = ScenarioTest;

template <typename Message>
class LostFrameTest : public ScenarioTest {};
using LostFrames = testing::Types<OfferFrame, DataFrame, GrantFrame, ReceiptFrame, FlowListFrame,
                                  ReportFrame, StatusFrame>;
TYPED_TEST_SUITE(LostFrameTest, LostFrames);

TYPED_TEST(LostFrameTest, CoflowStillCompletes) {
  this->template DropFrames<TypeParam>(2);
  const auto coflow =
      this->Launch(0, {.timeout = 400ms, .flows = this->MakeFanIn(1, 2, 2)}, 100'000);
  this->ExpectOnTime(coflow);
  EXPECT_THAT(this->ReadVerified(coflow, 1, 100'000), SizeIs(2));
  EXPECT_EQ(this->dropped_count, 2);
}

TEST_F(ScenarioTest, ListedSendersMaySendLongAfterTheOpen) {
  Start({.host_count = 101});
  Coflow coflow = Create(0, {.timeout = 200ms, .flows = MakeFanIn(0, 1, 100)});
  Open(coflow);
  for (const ExpectedFlow& flow : coflow.flows) {
    if (flow.id % 10 == 0) cluster->RunFor(15ms);
    Send(coflow, flow, 1000);
  }
  ExpectOnTime(coflow);
  EXPECT_EQ(cluster->GetFabric().GetCounters().port_drops, 0U);
}

TEST_F(ScenarioTest, EverySenderOfAWideCoflowLearnsOfACancellationBeforeTheDeadline) {
  Start({.host_count = 101});
  const Coflow coflow = Launch(0, {.timeout = 200ms, .flows = MakeFanIn(0, 1, 100)}, 5000);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  for (const Log& send : coflow.sends) EXPECT_EQ(GetError(send), ErrorCode::kMissed);
  EXPECT_LT(cluster->GetTime(), coflow.deadline);
}

TEST_F(RecoveryTest, DelayedHandshakesDoNotDemoteLaterCoflows) {
  constexpr HostId kHostCount = 300;
  Start({.host_count = kHostCount});
  for (HostId host = 0; host < kHostCount; ++host) Restart(host);
  for (HostId host = 1; host < kHostCount; ++host) GetHost(host).Pause();
  cluster->RunFor(3s);
  for (HostId host = 1; host < kHostCount; ++host) GetHost(host).Resume();
  cluster->RunFor(1s);
  EXPECT_LT(Duration(GetHost(0).GetMetrics().rtt_ns), 10ms);
  const Coflow coflow = Launch(0, {.timeout = 50ms, .flows = MakeFanIn(0, 1, 4)}, 1'000);
  EXPECT_THAT(GetStatuses(coflow.watch),
              testing::ElementsAre(Status::kAdmitted, Status::kComplete));
}

TEST_F(RecoveryTest, SmallerPathMtuIsDiscovered) {
  cluster->GetFabric().SetImpairments(1, {.path_mtu = 1280});
  ExpectOnTime(Launch(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)}, 200'000));
}

TEST_F(RecoveryTest, BriefLossOfLargeDatagramsDoesNotKeepTheMtuReduced) {
  const auto count_datagrams = [&] {
    const uint64_t before = cluster->SumMetrics().data_datagrams_sent;
    ExpectOnTime(Launch(0, {.timeout = 900ms, .flows = MakeFanIn(0, 1, 1)}, 200'000));
    return cluster->SumMetrics().data_datagrams_sent - before;
  };
  const uint64_t initial_count = count_datagrams();
  cluster->GetFabric().SetImpairments(1, {.path_mtu = 576});
  ASSERT_GT(count_datagrams(), 2 * initial_count);
  cluster->GetFabric().SetImpairments(1, {});
  cluster->RunFor(2s);
  EXPECT_LT(count_datagrams(), initial_count * 21 / 20);
}

TEST_F(RecoveryTest, RandomLossDoesNotReduceTheDatagramSize) {
  int warning_count = 0;
  Start({.host_count = 2, .on_warning = [&](Time, HostId, std::string_view) { ++warning_count; }});
  cluster->GetFabric().SetImpairments(1, {.loss = 0.05});
  ExpectOnTime(Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 5'000'000));
  EXPECT_EQ(warning_count, 0);
}

// K1371. Three more losses of one port than of the others were taken for a failed path.
TEST_F(RecoveryTest, RandomLossSeldomChangesTheSourcePort) {
  int warning_count = 0;
  Start({.host_count = 2, .on_warning = [&](Time, HostId, std::string_view) { ++warning_count; }});
  cluster->GetFabric().SetImpairments(1, {.loss = 0.05});
  for (int second = 0; second < 100; ++second) {
    Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 300'000);
    cluster->RunFor(1s);
  }
  EXPECT_LE(warning_count, 2);
}

TEST_F(RecoveryTest, RestartedSenderResumes) {
  const Coflow coflow = Launch(0, {.timeout = 30s, .flows = MakeFanIn(0, 1, 1)}, 20'000'000);
  cluster->RunFor(1s);
  Restart(1);
  ExpectOnTime(coflow);
  EXPECT_LT(cluster->SumMetrics().payload_bytes_sent, 20'200'000U);
}

TEST_F(RecoveryTest, BulkCoflowResumesFromSyncedProgressWhenItsLeadRestarts) {
  const Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 150'000'000);
  cluster->RunFor(10s);
  Restart(0);
  ExpectOnTime(coflow);
  EXPECT_LT(cluster->SumMetrics().payload_bytes_sent, 200'000'000U);
}

TEST_F(RecoveryTest, BulkCoflowKeepsItsDeadlineAcrossARebootOfItsLead) {
  Coflow coflow = Create(0, {.timeout = 10s, .flows = MakeFanIn(1, 2, 1)});
  Open(coflow);
  cluster->RunFor(3s);
  GetHost(0).LosePower();
  cluster->RunFor(3s);
  ASSERT_TRUE(GetHost(0).Start());
  const Log watch = GetHost(0).Submit(WatchRequest{coflow.spec});
  EXPECT_EQ(GetStatuses(watch).back(), Status::kMissed);
  EXPECT_LT(watch->times.back(), coflow.deadline);
  EXPECT_GT(watch->times.back(), coflow.deadline - 100ms);
}

// The sessions with the witnesses are too young to show the rates of their clocks.
TEST_F(RecoveryTest, RebootOfANewLeadNeverMakesTheDeadlineLater) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedClusterOptions options{.host_count = 8};
    options.seed = seed;
    options.max_clock_skew = 0.083;
    Start(options);
    cluster->RunFor(2ms);
    Coflow coflow = Create(0, {.timeout = 10s, .flows = MakeFanIn(1, 2, 1)});
    const Time open_time = cluster->GetTime();
    const Time local_open_time = GetHost(0).GetLocalTime();
    Open(coflow);
    cluster->RunFor(100ms);
    const double clock_rate =
        std::chrono::duration<double>(GetHost(0).GetLocalTime() - local_open_time) / 100ms;
    GetHost(0).LosePower();
    ASSERT_TRUE(GetHost(0).Start());
    const Log watch = GetHost(0).Submit(WatchRequest{coflow.spec});
    EXPECT_EQ(GetStatuses(watch).back(), Status::kMissed);
    EXPECT_LT(watch->times.back(), open_time + 10s / clock_rate + 5ms);
  }
}

TEST_F(RecoveryTest, BulkCoflowResumesIfItsLeadRebootsSoonAfterTheOpen) {
  Coflow coflow = Create(0, {.timeout = 10s, .flows = MakeFanIn(1, 2, 1)});
  Open(coflow);
  cluster->RunFor(10ms);
  GetHost(0).LosePower();
  ASSERT_TRUE(GetHost(0).Start());
  EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 3000)), std::nullopt);
}

TEST_F(RecoveryTest, ReceiverWithAnEmptyDiskPullsAcknowledgedFlowsBack) {
  // Flow 0 is sent by the receiver itself.
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 0, 4)}, 30'000);
  ExpectOnTime(coflow);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_THAT(ReadVerified(coflow, 0, 30'000), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(GetStatuses(GetHost(0).Submit(WatchRequest{coflow.spec})),
              ElementsAre(Status::kComplete));
}

TEST_F(RecoveryTest, ReceiverThatWasCutOffForLongCompletesCoflowsAtOnce) {
  std::vector<ExpectedFlow> flows(24, {0, 0, 1});
  for (FlowId id = 0; id < flows.size(); ++id) flows[id].id = id;
  ExpectOnTime(Launch(0, {.timeout = 500ms, .flows = flows}, 3000));
  cluster->GetFabric().Partition({0});
  cluster->RunFor(1200s);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(3s);
  int write_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    write_count += HasFrame<WitnessWriteFrame>(datagram);
    return true;
  });
  ExpectOnTime(Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 2)}, 3000));
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_LT(write_count, 50);
}

// No host can take over the copies, and each attempt to name one would queue a change of a fact.
TEST_F(RecoveryTest, ReceiverThatIsCutOffChangesEachHolderLessThanOnceASecond) {
  constexpr int kOutageSeconds = 120;
  std::vector<ExpectedFlow> flows(100, {0, 0, 0});
  for (FlowId id = 0; id < flows.size(); ++id) flows[id].id = id;
  cluster->RunFor(1s);
  cluster->GetFabric().Partition({0});
  const Coflow coflow = Launch(0, {.timeout = 600s, .flows = flows}, 3000);
  cluster->RunFor(kOutageSeconds * 1s);
  cluster->GetFabric().HealPartitions();
  size_t write_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    write_count += HasFrame<WitnessWriteFrame>(datagram);
    return true;
  });
  ExpectOnTime(coflow);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_LT(write_count, kWitnessCount * flows.size() * kOutageSeconds);
}

TEST_F(RecoveryTest, ReadFailsExplicitlyWhenBothCopiesAreLost) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 2)}, 3000);
  ExpectOnTime(coflow);
  Restart(1, /*wipe_disk=*/true);
  Restart(0, /*wipe_disk=*/true);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kDataLoss);
}

TEST_F(RecoveryTest, AcknowledgedFlowsSurviveAPowerLossOfEveryHost) {
  const Coflow coflow = Launch(0, {.timeout = 100ms, .flows = MakeFanIn(1, 2, 3)}, 3000);
  Finish(coflow.watch);
  for (HostId host = 0; host < 8; ++host) GetHost(host).LosePower();
  for (HostId host = 0; host < 8; ++host) ASSERT_TRUE(GetHost(host).Start());
  EXPECT_THAT(ReadVerified(coflow, 1, 3000), SizeIs(3));
}

TEST_F(RecoveryTest, ShortCoflowOfARestartedLeadHasAnUnknownOutcome) {
  const Coflow coflow = Launch(0, {.timeout = 500ms, .flows = MakeFanIn(0, 1, 2)}, 900'000);
  cluster->RunFor(20ms);
  Restart(0);
  EXPECT_EQ(GetError(coflow.watch), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{coflow.spec})), ErrorCode::kOutcomeUnknown);
  const Log read =
      GetHost(0).Submit(ReadRequest{.spec = coflow.spec, .allow_unknown_status = true});
  const auto* data = Finish(read).GetLast<FlowData>();
  ASSERT_NE(data, nullptr);
  EXPECT_EQ(data->status, std::nullopt);
  EXPECT_THAT(data->flows, SizeIs(0));
}

TEST_F(RecoveryTest, CancellationThatOvertakesTheFlowListReachesTheSenders) {
  cluster->RunFor(100ms);
  std::vector<SimulatedDatagram> lists;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (!HasFrame<FlowListFrame>(datagram)) return true;
    lists.push_back(datagram);
    return false;
  });
  Coflow coflow = Create(0, {.timeout = 60s, .finish_late = true, .flows = {{0, 4, 5}}});
  Open(coflow);
  cluster->RunFor(1ms);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  cluster->RunFor(10ms);
  cluster->GetFabric().SetFilter(nullptr);
  ASSERT_FALSE(lists.empty());
  cluster->GetFabric().Inject(cluster->GetTime(), lists.front());
  cluster->RunFor(1ms);
  const Log send = Send(coflow, coflow.flows[0], 100'000'000);
  EXPECT_TRUE(cluster->RunUntilFinished(*send, 200ms));
  EXPECT_EQ(GetError(send), ErrorCode::kMissed);
}

TEST_F(RecoveryTest, QueryDoesNotRecreateACoflowThatAFullLeadRefused) {
  Start({.host_count = 3, .node = {.max_coflow_count = 1}});
  for (int count = 0; count < 10; ++count) {
    Coflow missed = Create(0, {.timeout = 100ms, .flows = {{0, 1, 2}}});
    Open(missed);
  }
  cluster->RunFor(10ms);
  Coflow refused = Create(0, {.timeout = 10s, .finish_late = true, .flows = {{0, 1, 2}}});
  Open(refused);
  ASSERT_EQ(GetError(refused.watch), ErrorCode::kResourceExhausted);
  // The lead forgets the missed coflows, while the refused one is within its retry_period.
  cluster->RunFor(cluster->GetOptions().node.retry_period + 3s);
  EXPECT_EQ(GetError(GetHost(0).Submit(ReadRequest{refused.spec})), ErrorCode::kOutcomeUnknown);

  // An Open can still be repeated.
  Open(refused);
  EXPECT_EQ(GetError(Send(refused, refused.flows[0], 100)), std::nullopt);
}

TEST_F(RecoveryTest, DeadWitnessDoesNotDelayABulkCoflow) {
  Start({.host_count = 3});
  GetHost(2).Kill();
  const Coflow coflow = Launch(0, {.timeout = 10s, .flows = MakeFanIn(0, 1, 1)}, 1000);
  ExpectOnTime(coflow);
  EXPECT_LT(coflow.watch->times.back(), Time(10ms));
}

TEST_F(RecoveryTest, DeadHostIsProbedOnceForAllItsFlows) {
  GetHost(0).Kill();
  Coflow coflow = Create(1, {.timeout = 20s, .flows = MakeFanIn(0, 0, 500)});
  for (const ExpectedFlow& flow : coflow.flows) Send(coflow, {flow.id, 0, 2}, 100);
  cluster->RunFor(2s);
  const auto count_datagrams = [&] {
    const NodeMetrics metrics = GetHost(2).GetMetrics();
    return metrics.control_datagrams_sent + metrics.data_datagrams_sent;
  };
  const uint64_t previous_count = count_datagrams();
  cluster->RunFor(1s);
  EXPECT_LE(count_datagrams() - previous_count, 51U);
}

}  // namespace
}  // namespace coflow
