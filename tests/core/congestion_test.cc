#include "core/port/congestion_control.h"
#include "core/scenario.h"

namespace coflow {
namespace {

class CongestionControlTest : public testing::Test {
 protected:
  static constexpr uint64_t kStepSize = 1000;

  // Fills the window, and returns the Pings that follow its bytes.
  std::vector<PingFrame> FillWindow() {
    std::vector<PingFrame> pings;
    while (control.CheckRoom()) {
      if (const auto ping = control.AddBytes(kStepSize, false)) pings.push_back(*ping);
    }
    return pings;
  }
  void RunRounds(int round_count, Duration rtt) {
    for (int round = 0; round < round_count; ++round) {
      now += 1us;
      const std::vector<PingFrame> pings = FillWindow();
      now += rtt;
      for (const PingFrame& ping : pings)
        control.HandlePong({ping.nonce, ping.sent_time}, options.initial_rtt);
    }
  }

  NodeOptions options{.membership = std::make_shared<Membership>(Membership{{1000}})};
  Time now{1s};
  TimerQueue timers;
  CongestionTable table;
  CongestionControl control{options, PortSide::kEgress, now, timers, table};
  const uint64_t initial_size = control.GetWindowSize();
};

TEST_F(CongestionControlTest, WindowFollowsItsTarget) {
  RunRounds(3, 1ms);
  const uint64_t grown_size = control.GetWindowSize();
  EXPECT_GT(grown_size, initial_size);
  RunRounds(3, 1ms + options.transport.bulk_queue_delay / 2);
  EXPECT_GT(control.GetWindowSize(), grown_size);
  RunRounds(20, 4 * options.transport.bulk_queue_delay);
  EXPECT_LT(control.GetWindowSize(), initial_size);
}

TEST_F(CongestionControlTest, StallsDoNotShrinkTheWindow) {
  RunRounds(3, 1ms);
  const uint64_t grown_size = control.GetWindowSize();
  for (int index = 0; index < 3; ++index) {
    RunRounds(1, 100ms);
    EXPECT_GE(control.GetWindowSize(), grown_size);
    RunRounds(1, 1ms);
  }
}

TEST_F(CongestionControlTest, LearnsThatThePathHasBecomeLonger) {
  RunRounds(3, 1ms);
  RunRounds(15, 100ms);
  EXPECT_LT(control.GetWindowSize(), initial_size);
  RunRounds(30, 100ms);
  EXPECT_GT(control.GetWindowSize(), initial_size);
}

TEST_F(CongestionControlTest, LossShrinksTheWindowButNeverClosesIt) {
  for (int index = 0; index < 100; ++index) control.NoteLoss(initial_size);
  EXPECT_LT(control.GetWindowSize(), initial_size);
  EXPECT_FALSE(FillWindow().empty());
}

TEST_F(CongestionControlTest, TimeoutAllowsAnotherPing) {
  FillWindow();
  for (int index = 0; index < 20; ++index) {
    ASSERT_LE(timers.GetNextTime(), now + 1s);
    now = timers.GetNextTime();
    ASSERT_TRUE(timers.FireNext(now));
    EXPECT_FALSE(FillWindow().empty());
  }
}

TEST_F(CongestionControlTest, IgnoresAnswersToOtherPings) {
  const PingFrame ping = FillWindow().back();
  CongestionControl other{options, PortSide::kIngress, now, timers, table};
  EXPECT_EQ(table.Find({ping.nonce}), &control);
  EXPECT_EQ(table.Find({other.AddBytes(initial_size, false)->nonce}), &other);
  EXPECT_EQ(table.Find({~ping.nonce}), nullptr);
  control.HandlePong({ping.nonce + (uint64_t{1} << 30), ping.sent_time}, options.initial_rtt);
  control.HandlePong({ping.nonce, ping.sent_time - 1s}, options.initial_rtt);
  control.HandlePong({ping.nonce, ping.sent_time + 1s}, options.initial_rtt);
  EXPECT_FALSE(control.CheckRoom());
  control.HandlePong({ping.nonce, ping.sent_time}, options.initial_rtt);
  EXPECT_TRUE(control.CheckRoom());
}

// In virtual time. The parameter is the port whose real rate is a fiftieth of link_mbps.
class SlowPathTest : public ScenarioTest, public testing::WithParamInterface<PortSide> {
 protected:
  static constexpr HostId kSideCount = 4;
  static constexpr double kRealMbps = 200;
  static constexpr uint64_t kFlowSize = 10'000'000;
  static constexpr Duration kWireTime = ComputeWireTime(kSideCount * kFlowSize, kRealMbps);

  void SetUp() override {
    Start({.host_count = 2 * kSideCount,
           .fabric = {.link_mbps = 50 * kRealMbps,
                      .rtt = 2ms,
                      .port_buffer_bytes = 4 << 20,
                      .egress_buffer_bytes = 8 << 20,
                      .mtu = 9000,
                      .egress_mbps = GetParam() == PortSide::kEgress ? kRealMbps : 0,
                      .ingress_mbps = GetParam() == PortSide::kIngress ? kRealMbps : 0,
                      .ingress_buffer_bytes = 8 << 20,
                      .ignores_dscp = true,
                      .jitter = 300us},
           .store_kind = StoreKind::kTiming,
           .node = {.initial_rtt = 3ms}});
  }
  Coflow LaunchShuffle() {
    std::vector<ExpectedFlow> flows;
    for (HostId sender = 0; sender < kSideCount; ++sender) {
      for (HostId receiver = kSideCount; receiver < 2 * kSideCount; ++receiver) {
        flows.push_back({flows.size(), receiver, sender});
      }
    }
    return Launch(0, {.timeout = 60s, .flows = flows}, kFlowSize);
  }
};

TEST_P(SlowPathTest, ShuffleFillsThePathAndLeavesTheRttEstimate) {
  const Time start = cluster->GetTime();
  const Coflow shuffle = LaunchShuffle();
  ExpectOnTime(shuffle);
  EXPECT_LT(shuffle.watch->times.back() - start, kWireTime * 5 / 4);
  EXPECT_LT(Duration(GetHost(kSideCount).GetMetrics().rtt_ns), 6ms);
}

TEST_P(SlowPathTest, QueriesMeetTheirDeadlinesBesideAShuffle) {
  const Coflow shuffle = LaunchShuffle();
  for (HostId index = 0; index < 20; ++index) {
    const HostId receiver = kSideCount + index % kSideCount;
    // The first query at each host meets the queue of an undisturbed shuffle.
    const Duration timeout = index < kSideCount ? 300ms : 30ms;
    cluster->RunFor(50ms);
    ExpectOnTime(
        Launch(receiver, {.timeout = timeout, .flows = MakeFanIn(receiver, 0, kSideCount)}, 2000));
  }
  EXPECT_FALSE(shuffle.watch->is_finished);
  ExpectOnTime(shuffle);
}

INSTANTIATE_TEST_SUITE_P(Bottleneck, SlowPathTest,
                         testing::Values(PortSide::kEgress, PortSide::kIngress));

}  // namespace
}  // namespace coflow
