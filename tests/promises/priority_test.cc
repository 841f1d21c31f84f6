// P3 where the first notice to a sender is lost or misleading.
#include "core/scenario.h"
#include "core/timer.h"
#include "wire/key.h"

namespace coflow {
namespace {

// Records the stamps of the datagrams that host 1 sends.
class PriorityTest : public ScenarioTest {
 protected:
  void StartRecording(SimulatedClusterOptions options) {
    options.on_stamp = [this](Time time, HostId host, const Stamp& stamp) {
      if (host != 1) return;
      payload_times[stamp.key].push_back(time);
      if (stamp.kind == StampKind::kNormal) normal_times[stamp.key].push_back(time);
    };
    Start(std::move(options));
  }

  std::map<CoflowKey, std::vector<Time>> payload_times;
  std::map<CoflowKey, std::vector<Time>> normal_times;  // Of payload with the normal priority.
};

TEST_F(PriorityTest, SenderHearsOfACancellationThatItsReceiverHasReleased) {
  StartRecording({.host_count = 3});
  Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 50 << 20);
  cluster->RunFor(50ms);
  cluster->GetFabric().Partition({1});
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  Finish(GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true}));
  cluster->RunFor(100ms);
  cluster->GetFabric().HealPartitions();
  const Time heal_time = cluster->GetTime();
  cluster->RunFor(2s);
  ASSERT_FALSE(normal_times[ComputeKey(coflow.spec)].empty());
  EXPECT_LT(normal_times[ComputeKey(coflow.spec)].back() - heal_time, 200ms);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
}

// Host 2 takes the flow over while host 1 is cut off. Host 1 still has its grants, and loses every
// Receipt.
TEST_F(PriorityTest, ReplacedSenderHearsOfTheMiss) {
  Start({.host_count = 4, .fabric = {.link_mbps = 100}});
  Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 10 << 20);
  cluster->RunFor(100ms);
  cluster->GetFabric().Partition({1});
  Send(coflow, {0, 0, 2}, 10 << 20);
  cluster->RunFor(100ms);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  cluster->RunFor(100ms);
  DropFrames<ReceiptFrame>(INT_MAX);
  cluster->GetFabric().HealPartitions();
  const Time heal_time = cluster->GetTime();
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  EXPECT_LT(coflow.sends[0]->times.back() - heal_time, 200ms);
}

TEST_F(PriorityTest, LateSenderThatLosesItsOfferHearsOfTheMissAlthoughItsReceiverHasLagged) {
  StartRecording(
      {.host_count = 201, .fabric = {.link_mbps = 100, .rtt = 1ms}, .node = {.initial_rtt = 1ms}});
  GetHost(0).Pause();
  Launch(1, {.timeout = 20ms, .flows = MakeFanIn(0, 1, 1)}, 100);
  cluster->RunFor(100ms);
  GetHost(0).Resume();
  cluster->RunFor(300ms);
  Coflow coflow = Create(0, {.timeout = 400ms, .flows = MakeFanIn(0, 1, 200)});
  Open(coflow);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  DropFrames<OfferFrame>(1);
  const Time send_time = cluster->GetTime();
  const Log send = Send(coflow, coflow.flows[0], 500'000);
  cluster->RunFor(2s);
  ASSERT_EQ(dropped_count, 1);
  EXPECT_EQ(GetError(send), ErrorCode::kMissed);
  EXPECT_LT(send->times.back() - send_time, 200ms);
}

class LateSendTest : public PriorityTest {
 protected:
  void SetUp() override {
    StartRecording({.host_count = 4, .max_clock_skew = 100e-6});
    ExpectOnTime(Launch(0, {.timeout = 50ms, .flows = MakeFanIn(0, 1, 1)}, 100));
  }
};

TEST_F(LateSendTest, SendAfterTheDeadlineSendsNoBytesAndFailsSoon) {
  Coflow coflow = Create(0, {.timeout = 300ms, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  cluster->RunFor(2s);
  const uint64_t sent_bytes = GetHost(1).GetMetrics().payload_bytes_sent;
  const Time send_time = cluster->GetTime();
  const Log send = Send(coflow, coflow.flows[0], 500);
  EXPECT_EQ(GetError(send), ErrorCode::kMissed);
  EXPECT_LT(send->times.back() - send_time, 50ms);
  EXPECT_EQ(GetHost(1).GetMetrics().payload_bytes_sent, sent_bytes);
  EXPECT_THAT(payload_times[ComputeKey(coflow.spec)], testing::IsEmpty());
}

TEST_F(LateSendTest, UnansweredSenderStopsAtTheDeadlineOfTheLead) {
  for (const uint64_t flow_size : {5000, 500'000}) {
    Coflow coflow = Create(0, {.timeout = 300ms, .flows = MakeFanIn(0, 1, 1)});
    Open(coflow);
    cluster->RunFor(280ms);
    GetHost(0).Pause();
    Send(coflow, coflow.flows[0], flow_size);
    cluster->RunFor(1s);
    const std::vector<Time>& times = payload_times[ComputeKey(coflow.spec)];
    // Only the small flow must send bytes without a grant.
    EXPECT_TRUE(flow_size > 5000 || !times.empty());
    EXPECT_THAT(times, testing::Each(testing::Lt(coflow.deadline + 2 * kLazyTimerSlack)));
    GetHost(0).Resume();
    cluster->RunFor(2s);
  }
}

TEST_F(LateSendTest, SendThatIsRepeatedAfterARestartStopsOnceTheLeadHasGreeted) {
  Coflow coflow = Create(0, {.timeout = 300ms, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  cluster->RunFor(500ms);
  cluster->GetFabric().SetFilter(
      [](const SimulatedDatagram& datagram) { return !HasFrame<OfferFrame>(datagram); });
  Restart(1);
  Send(coflow, coflow.flows[0], 5000);  // Small enough for its Offers to carry payload.
  cluster->RunFor(100ms);
  ASSERT_THAT(payload_times, testing::Not(testing::IsEmpty()));
  payload_times.clear();
  cluster->RunFor(2s);
  EXPECT_THAT(payload_times, testing::IsEmpty());
}

TEST_F(LateSendTest, ForgedRankDoesNotExpireOtherCoflowsOfTheLead) {
  for (const HostId receiver : {0, 2}) {
    Coflow forged = Create(0, {.timeout = 50ms, .flows = MakeFanIn(receiver, 1, 1)});
    forged.spec.rank += Duration(48h).count();
    GetHost(receiver).Submit(ReadRequest{forged.spec});
    Send(forged, forged.flows[0], 500);
    cluster->RunFor(1s);
    ExpectOnTime(Launch(0, {.timeout = 50ms, .flows = MakeFanIn(0, 1, 1)}, 5000));
  }
}

TEST_F(LateSendTest, ClockOfARebootedLeadIsNotComparedWithItsEarlierClock) {
  for (int reboot_count = 0; reboot_count < 6; ++reboot_count) {
    GetHost(0).LosePower();
    ASSERT_TRUE(GetHost(0).Start());
    ExpectOnTime(Launch(0, {.timeout = 100ms, .flows = MakeFanIn(0, 1, 1)}, 5000));
  }
}

TEST_F(LateSendTest, SenderWhoseFlowWasTakenOverStopsSoonAfterTheCompletion) {
  constexpr uint64_t kFlowBytes = 2 << 20;
  Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, kFlowBytes);
  cluster->RunFor(2ms);
  Send(coflow, {.id = 0, .receiver = 0, .sender = 2}, kFlowBytes);
  const Time completion_time = Finish(coflow.watch).times.back();
  ExpectOnTime(coflow);
  cluster->RunFor(1s);
  ASSERT_FALSE(normal_times[ComputeKey(coflow.spec)].empty());
  EXPECT_LT(normal_times[ComputeKey(coflow.spec)].back() - completion_time, 200ms);
}

TEST_F(LateSendTest, BytesThatArePulledBackHaveTheLowPriority) {
  constexpr uint64_t kFlowBytes = 200'000;
  Coflow coflow = Launch(2, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, kFlowBytes);
  ExpectOnTime(coflow);
  Restart(1);
  normal_times.clear();
  Restart(0, /*wipe_disk=*/true);
  Send(coflow, coflow.flows[0], kFlowBytes);
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), testing::ElementsAre(0));
  // Only the bytes that the sender sends before any answer may have the normal priority.
  const std::vector<Time>& times = normal_times[ComputeKey(coflow.spec)];
  if (!times.empty()) {
    EXPECT_LT(times.back(), payload_times[ComputeKey(coflow.spec)].back());
    EXPECT_LT(times.back() - times.front(), 2ms);
  }
}

TEST_F(LateSendTest, ReplayedGrantsDoNotReviveARestartedSender) {
  std::vector<SimulatedDatagram> grants;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    if (HasFrame<GrantFrame>(datagram) && grants.size() < 2) grants.push_back(datagram);
    return true;
  });
  Coflow coflow = Create(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 2)});
  Open(coflow);
  Send(coflow, coflow.flows[0], 300'000);
  cluster->RunFor(100ms);
  ASSERT_EQ(grants.size(), 2);
  Restart(1);
  cluster->RunFor(100ms);
  normal_times.clear();
  // The receiver has every byte, so it reports the cancellation only once.
  DropFrames<ReceiptFrame>(1, [](const ReceiptFrame& frame) { return frame.outcome.HasEnded(); });
  for (const SimulatedDatagram& grant : grants) {
    cluster->GetFabric().Inject(cluster->GetTime(), grant);
  }
  cluster->RunFor(1ms);
  EXPECT_GE(GetHost(1).GetMetrics().replayed_datagrams, 2);
  Finish(GetHost(2).Submit(CancelRequest{coflow.spec}));
  cluster->RunFor(150ms);
  EXPECT_EQ(dropped_count, 1);
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  EXPECT_THAT(normal_times, testing::IsEmpty());
}

}  // namespace
}  // namespace coflow
