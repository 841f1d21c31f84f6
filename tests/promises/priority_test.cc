// P3 where the first notice to a sender is lost or misleading.
#include "core/scenario.h"
#include "core/timer.h"

namespace coflow {
namespace {

using PriorityTest = ScenarioTest;

TEST_F(PriorityTest, SenderHearsOfACancellationThatItsReceiverHasReleased) {
  std::optional<Time> change_time;
  Start({.host_count = 3,
         .on_stamp = [&](Time time, HostId host, const CoflowSpec& /*spec*/, StampEvent event) {
           if (host == 1 && event != StampEvent::kNormal && !change_time) change_time = time;
         }});
  Coflow coflow = Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 50 << 20);
  cluster->RunFor(50ms);
  cluster->GetFabric().Partition({1});
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  Finish(GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true}));
  cluster->RunFor(100ms);
  cluster->GetFabric().HealPartitions();
  const Time heal_time = cluster->GetTime();
  cluster->RunFor(2s);
  ASSERT_TRUE(change_time);
  EXPECT_LT(*change_time - heal_time, 200ms);
}

TEST_F(PriorityTest, LateSenderThatLosesItsOfferHearsOfTheMissAlthoughItsReceiverHasLagged) {
  std::vector<Time> stamp_times;
  Start({.host_count = 201,
         .fabric = {.link_mbps = 100, .rtt = 1ms},
         .node = {.initial_rtt = 1ms},
         .on_stamp = [&](Time time, HostId host, const CoflowSpec& spec, StampEvent /*event*/) {
           if (host == 1 && spec.id == 2) stamp_times.push_back(time);
         }});
  GetHost(0).Pause();
  Launch(1, {.timeout = 20ms, .flows = MakeFanIn(0, 1, 1)}, 100);
  cluster->RunFor(100ms);
  GetHost(0).Resume();
  cluster->RunFor(300ms);
  Coflow coflow = Create(0, {.timeout = 400ms, .flows = MakeFanIn(0, 1, 200)});
  Open(coflow);
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  DropFrames<OfferFrame>(1);
  Send(coflow, coflow.flows[0], 500'000);
  cluster->RunFor(2s);
  ASSERT_EQ(dropped_count, 1);
  ASSERT_GE(stamp_times.size(), 2);
  EXPECT_LT(stamp_times[1] - stamp_times[0], 200ms);
}

// Records the stamps of one sender.
class LateSendTest : public ScenarioTest {
 protected:
  void SetUp() override {
    Start({.host_count = 4,
           .max_clock_skew = 100e-6,
           .on_stamp = [this](Time time, HostId host, const CoflowSpec& spec, StampEvent event) {
             if (host == 1) stamps[spec.id].emplace_back(time, event);
           }});
    ExpectOnTime(Launch(0, {.timeout = 50ms, .flows = MakeFanIn(0, 1, 1)}, 100));
  }

  std::map<CoflowId, std::vector<std::pair<Time, StampEvent>>> stamps;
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
  EXPECT_THAT(stamps[coflow.spec.id], testing::IsEmpty());
}

TEST_F(LateSendTest, UnansweredSenderStopsAtTheDeadlineOfTheLead) {
  Coflow coflow = Create(0, {.timeout = 300ms, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  cluster->RunFor(280ms);
  GetHost(0).Pause();
  Send(coflow, coflow.flows[0], 500'000);
  cluster->RunFor(1s);
  ASSERT_EQ(stamps[coflow.spec.id].size(), 2);
  const Time stop_time = stamps[coflow.spec.id].back().first;
  EXPECT_GE(stop_time, coflow.deadline);
  EXPECT_LT(stop_time, coflow.deadline + 2 * kLazyTimerSlack);
}

TEST_F(LateSendTest, SendThatIsRepeatedAfterARestartStopsOnceTheLeadHasGreeted) {
  Coflow coflow = Create(0, {.timeout = 300ms, .flows = MakeFanIn(0, 1, 1)});
  Open(coflow);
  cluster->RunFor(500ms);
  cluster->GetFabric().SetFilter(
      [](const SimulatedDatagram& datagram) { return !HasFrame<OfferFrame>(datagram); });
  Restart(1);
  Send(coflow, coflow.flows[0], 500'000);
  cluster->RunFor(100ms);
  ASSERT_FALSE(stamps[coflow.spec.id].empty());
  EXPECT_EQ(stamps[coflow.spec.id].back().second, StampEvent::kIdle);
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
  ASSERT_GE(stamps[coflow.spec.id].size(), 2);
  EXPECT_LT(stamps[coflow.spec.id][1].first - completion_time, 200ms);
}

TEST_F(LateSendTest, BytesThatArePulledBackHaveTheLowPriority) {
  constexpr uint64_t kFlowBytes = 200'000;
  Coflow coflow = Launch(2, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, kFlowBytes);
  ExpectOnTime(coflow);
  Restart(1);
  stamps.clear();
  Restart(0, /*wipe_disk=*/true);
  Send(coflow, coflow.flows[0], kFlowBytes);
  EXPECT_THAT(ReadVerified(coflow, 0, kFlowBytes), testing::ElementsAre(0));
  const auto& events = stamps[coflow.spec.id];
  ASSERT_GE(events.size(), 2);
  EXPECT_EQ(events[events.size() - 2].second, StampEvent::kDemoted);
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
  // The receiver has every byte, so it reports the cancellation only once.
  DropFrames<ReceiptFrame>(1, [](const ReceiptFrame& frame) { return frame.outcome.HasEnded(); });
  for (const SimulatedDatagram& grant : grants) {
    cluster->GetFabric().Inject(cluster->GetTime(), grant);
  }
  cluster->RunFor(1ms);
  EXPECT_GE(GetHost(1).GetMetrics().replayed_datagrams, 2);
  EXPECT_NE(stamps[coflow.spec.id].back().second, StampEvent::kNormal);
  Finish(GetHost(2).Submit(CancelRequest{coflow.spec}));
  cluster->RunFor(150ms);
  EXPECT_EQ(dropped_count, 1);
  EXPECT_NE(stamps[coflow.spec.id].back().second, StampEvent::kNormal);
}

}  // namespace
}  // namespace coflow
