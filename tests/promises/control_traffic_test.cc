// The control traffic that reaches a slow or paused host grows neither with the fleet nor with that
// host's delay. See journal/probe-intervals.md.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "core/peer/queue_meter.h"
#include "core/scenario.h"

namespace coflow {
namespace {

constexpr HostId kSlowHost = 9;
constexpr double kMaxPacketRate = 500;

enum class Slowness : uint8_t { kPaused, kRateLimited };

class ControlTrafficTest : public ScenarioTest {
 protected:
  void StartFleet(size_t host_count) {
    StartInHashOrder({.host_count = host_count,
                      .fabric = {.link_mbps = 10'000},
                      .store_kind = StoreKind::kTiming});
  }
  // Unlike the first incarnations, these have verified no peer and need every host's response.
  void StartNewFleet(size_t host_count) {
    StartFleet(host_count);
    for (size_t host = 0; host < host_count; ++host) Restart(host);
  }
  void SlowDownHost(Slowness slowness) {
    if (slowness == Slowness::kPaused) return GetHost(kSlowHost).Pause();
    cluster->GetFabric().SetSharedQueue({.hosts = {kSlowHost}, .packets_per_second = 700});
  }
  void HealHost() {
    GetHost(kSlowHost).Resume();
    cluster->GetFabric().SetSharedQueue({});
  }
  [[nodiscard]] std::vector<HostId> ListHosts() const {
    std::vector<HostId> hosts(cluster->GetOptions().host_count);
    std::iota(hosts.begin(), hosts.end(), 0);
    return hosts;
  }
  // The datagrams without payload that are sent in a second to `destination`, or to all hosts.
  double MeasurePacketRate(Duration duration, std::optional<HostId> destination = kSlowHost) {
    std::map<size_t, size_t> frame_counts;
    size_t packet_count = 0;
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      if (datagram.has_payload ||
          datagram.destination != destination.value_or(datagram.destination))
        return true;
      ++packet_count;
      DecodeFrames(datagram.GetPlaintext(),
                   [&](const auto& frame) { ++frame_counts[Frame(frame).index()]; });
      return true;
    });
    cluster->RunFor(duration);
    cluster->GetFabric().SetFilter(nullptr);
    const double rate = packet_count / std::chrono::duration<double>(duration).count();
    fmt::print("{:.0f} packets/s; frames by type: {}\n", rate, frame_counts);
    return rate;
  }
  // Every other host sends one flow to the slow host, and receives one from it.
  Coflow LaunchShuffle(Duration timeout) {
    CoflowOptions options{.timeout = timeout};
    for (const HostId host : ListHosts()) {
      if (host == kSlowHost) continue;
      options.flows.push_back({options.flows.size(), kSlowHost, host});
      options.flows.push_back({options.flows.size(), host, kSlowHost});
    }
    return Launch(0, std::move(options), 3000);
  }
  bool CanStore(HostId receiver) {
    const Coflow coflow = Launch(receiver, {.timeout = 3s, .flows = {{0, receiver, 1}}}, 100);
    return !GetError(coflow.sends[0]);
  }
};

class SlowHostTrafficTest : public ControlTrafficTest,
                            public testing::WithParamInterface<std::tuple<size_t, Slowness>> {
 protected:
  static size_t GetHostCount() { return std::get<size_t>(GetParam()); }
  static Slowness GetSlowness() { return std::get<Slowness>(GetParam()); }
  // Each host needs this long to back off.
  static Duration GetSettlingTime() { return 2s + GetHostCount() * 10ms; }
};

TEST_P(SlowHostTrafficTest, FirstStart) {
  StartNewFleet(GetHostCount());
  SlowDownHost(GetSlowness());
  cluster->RunFor(GetSettlingTime());
  EXPECT_LE(MeasurePacketRate(GetSettlingTime()), kMaxPacketRate);
  if (GetSlowness() == Slowness::kPaused) HealHost();
  cluster->RunFor(GetSettlingTime());
  EXPECT_TRUE(CanStore(0));
  EXPECT_TRUE(CanStore(kSlowHost));
}

// A request that waits for the history accelerates its host's search.
TEST_P(SlowHostTrafficTest, FirstStartWithRequests) {
  StartNewFleet(GetHostCount());
  SlowDownHost(GetSlowness());
  cluster->RunFor(GetSettlingTime());
  double packet_rate = 0;
  constexpr int kRoundCount = 20;
  for (int round = 0; round < kRoundCount; ++round) {
    for (const HostId host : ListHosts()) {
      if (host != kSlowHost) Launch(host, {.timeout = 2s, .flows = {{0, host, host}}}, 100);
    }
    packet_rate += MeasurePacketRate(GetSettlingTime() / 2 / kRoundCount) / kRoundCount;
  }
  EXPECT_LE(packet_rate, kMaxPacketRate);
}

TEST_P(SlowHostTrafficTest, Idle) {
  StartFleet(GetHostCount());
  cluster->RunFor(1s);
  SlowDownHost(GetSlowness());
  EXPECT_LE(MeasurePacketRate(10s), kMaxPacketRate);
}

TEST_P(SlowHostTrafficTest, Shuffle) {
  StartFleet(GetHostCount());
  cluster->RunFor(1s);
  SlowDownHost(GetSlowness());
  const Coflow coflow = LaunchShuffle(600s);
  cluster->RunFor(GetSettlingTime());
  EXPECT_LE(MeasurePacketRate(GetSettlingTime()), kMaxPacketRate);
  if (GetSlowness() == Slowness::kPaused) HealHost();
  ExpectOnTime(coflow);
}

constexpr std::array kSlownesses{Slowness::kPaused, Slowness::kRateLimited};
INSTANTIATE_TEST_SUITE_P(Small, SlowHostTrafficTest,
                         testing::Combine(testing::Values<size_t>(200),
                                          testing::ValuesIn(kSlownesses)));
// Each takes minutes and gigabytes. Run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, SlowHostTrafficTest,
                         testing::Combine(testing::Values<size_t>(2000),
                                          testing::ValuesIn(kSlownesses)));

// The parameter is the length of the network's queue in packets.
class SharedNetworkTest : public ControlTrafficTest, public testing::WithParamInterface<size_t> {};

TEST_P(SharedNetworkTest, ReturnsToIdleAfterAShuffle) {
  StartFleet(64);
  cluster->RunFor(1s);
  cluster->GetFabric().SetSharedQueue({ListHosts(), 3500, GetParam()});
  CoflowOptions options{.timeout = 20s};
  for (const HostId sender : ListHosts()) {
    for (const HostId receiver : ListHosts()) {
      if (sender != receiver) options.flows.push_back({options.flows.size(), receiver, sender});
    }
  }
  const Coflow coflow = Launch(0, std::move(options), 100);
  cluster->RunFor(30s);
  for (const HostId host : ListHosts()) GetHost(host).Submit(ReleaseRequest{.spec = coflow.spec});
  cluster->RunFor(50s);
  EXPECT_LT(MeasurePacketRate(10s, std::nullopt), 3500 * 3 / 4);
  for (const HostId host : {0, 2, 3}) EXPECT_TRUE(CanStore(host));
}

// K1975: a queue of 50 packets or fewer delays no Pong enough to show.
INSTANTIATE_TEST_SUITE_P(QueueLengths, SharedNetworkTest, testing::Values(700, 50, 10));

TEST_F(ControlTrafficTest, LinkReturnsToIdleAfterAPartition) {
  StartFleet(80);
  std::vector<HostId> zone = ListHosts();
  zone.resize(40);
  for (const HostId host : zone) {
    const Coflow coflow = Launch(host, {.timeout = 60s, .flows = MakeFanIn(host, 40, 40)}, 100);
    ASSERT_EQ(GetError(coflow.sends[0]), std::nullopt);
  }
  cluster->RunFor(5s);
  cluster->GetFabric().SetSharedQueue({zone, 4500, 900});
  const double idle_rate = MeasurePacketRate(10s, std::nullopt);
  cluster->GetFabric().Partition(zone);
  cluster->RunFor(10s);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(30s);
  EXPECT_LT(MeasurePacketRate(10s, std::nullopt), 1.5 * idle_rate);
  for (const HostId host : {0, 2, 3}) EXPECT_TRUE(CanStore(host));
}

// The lead's Pings to host 1 have backed off for seconds when the queue disappears.
TEST_F(ControlTrafficTest, DemotionArrivesWithin200MillisecondsAfterCongestion) {
  Start({.host_count = 4});
  const Coflow coflow = Launch(0, {.timeout = 600s, .flows = MakeFanIn(0, 1, 1)}, 50 << 20);
  cluster->RunFor(100ms);
  cluster->GetFabric().SetSharedQueue({.hosts = {1}, .packets_per_second = 100});
  cluster->RunFor(20s);
  cluster->GetFabric().Partition({1});
  Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
  cluster->RunFor(5s);
  ASSERT_FALSE(coflow.sends[0]->is_finished);
  cluster->GetFabric().HealPartitions();
  cluster->GetFabric().SetSharedQueue({});
  const Time heal_time = cluster->GetTime();
  EXPECT_EQ(GetError(coflow.sends[0]), ErrorCode::kMissed);
  EXPECT_LT(coflow.sends[0]->times.back() - heal_time, 200ms);
}

class DemotionProxyTest : public ControlTrafficTest {
 protected:
  // The slow host is cut off while it sends to every other one, and the coflow is cancelled.
  Coflow CancelFanOut() {
    StartFleet(60);
    CoflowOptions options{.timeout = 600s};
    for (const HostId host : ListHosts()) {
      if (host != kSlowHost) options.flows.push_back({host, host, kSlowHost});
    }
    Coflow coflow = Launch(0, std::move(options), 4 << 20);
    cluster->RunFor(10ms);
    cluster->GetFabric().Partition({kSlowHost});
    Finish(GetHost(0).Submit(CancelRequest{coflow.spec}));
    cluster->RunFor(5s);
    return coflow;
  }
  // The host that sends the slow host the most datagrams.
  HostId FindProxy() {
    std::vector<size_t> counts(ListHosts().size());
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      counts[datagram.source] += datagram.destination == kSlowHost;
      return true;
    });
    cluster->RunFor(2s);
    cluster->GetFabric().SetFilter(nullptr);
    return std::ranges::max_element(counts) - counts.begin();
  }
  // The slow host's own Pings would bring the retries of all receivers forward.
  void ExpectDemotionAfterHeal(const Coflow& coflow) {
    ASSERT_FALSE(coflow.sends.back()->is_finished);
    cluster->GetFabric().HealPartitions();
    const Time heal_time = cluster->GetTime();
    bool has_heard = false;
    cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
      has_heard |= datagram.destination == kSlowHost && HasFrame<StatusFrame>(datagram);
      return has_heard || datagram.source != kSlowHost || HasFrame<PongFrame>(datagram);
    });
    EXPECT_EQ(GetError(coflow.sends.back()), ErrorCode::kMissed);
    EXPECT_LT(coflow.sends.back()->times.back() - heal_time, 200ms);
    cluster->GetFabric().SetFilter(nullptr);
  }
};

// K1950
TEST_F(DemotionProxyTest, ReceiversSpareASilentSender) {
  const Coflow coflow = CancelFanOut();
  EXPECT_LE(MeasurePacketRate(5s), kMaxPacketRate);
  ExpectDemotionAfterHeal(coflow);
}

TEST_F(DemotionProxyTest, ADeadProxyIsReplaced) {
  const Coflow coflow = CancelFanOut();
  const HostId proxy = FindProxy();
  GetHost(proxy).Pause();
  cluster->RunFor(5s);
  EXPECT_NE(FindProxy(), proxy);
  EXPECT_LE(MeasurePacketRate(5s), kMaxPacketRate);
  ExpectDemotionAfterHeal(coflow);
}

TEST_F(DemotionProxyTest, TheRestartOfAProxyDelaysNoDemotion) {
  const Coflow coflow = CancelFanOut();
  Restart(FindProxy());
  cluster->RunFor(150ms);
  EXPECT_GT(MeasurePacketRate(100ms), kMaxPacketRate);
  cluster->RunFor(5s);
  EXPECT_LE(MeasurePacketRate(5s), kMaxPacketRate);
  ExpectDemotionAfterHeal(coflow);
}

// K1973
TEST_F(DemotionProxyTest, LeadsSpareASilentReceiver) {
  StartFleet(40);
  cluster->RunFor(1s);
  GetHost(kSlowHost).Pause();
  for (const HostId lead : ListHosts()) {
    if (lead == kSlowHost) continue;
    const Coflow coflow = Launch(lead, {.timeout = 3600s, .flows = {{0, kSlowHost, lead}}}, 1000);
    Finish(GetHost(lead).Submit(CancelRequest{coflow.spec}));
  }
  cluster->RunFor(10s);
  EXPECT_LE(MeasurePacketRate(5s), kMaxPacketRate);
}

// K1970
TEST_F(ControlTrafficTest, SenderWithManyReceiversResumesSoonAfterItsOutage) {
  StartFleet(60);
  cluster->RunFor(1s);
  CoflowOptions options{.timeout = 60s};
  for (const HostId host : ListHosts()) {
    if (host != kSlowHost) options.flows.push_back({host, host, kSlowHost});
  }
  for (const Duration outage : {1500ms, 2200ms, 3100ms}) {
    cluster->GetFabric().Partition({kSlowHost});
    const Coflow coflow = Launch(0, options, 100);
    cluster->RunFor(outage);
    cluster->GetFabric().HealPartitions();
    const Time heal_time = cluster->GetTime();
    ExpectOnTime(coflow);
    EXPECT_LT(coflow.watch->times.back() - heal_time, outage / 3);
  }
}

// K1971
TEST(QueueMeterTest, ALongerPathIsNoStandingQueue) {
  QueueMeter meter;
  Time now;
  const auto add_sample = [&](Duration rtt) {
    now += 50ms + rtt;
    meter.AddSample(now, now - rtt, /*max_path_rtt=*/100ms);
  };
  add_sample(100us);
  for (int count = 0; count < 5; ++count) add_sample(30ms);
  EXPECT_EQ(meter.GetDelay(now), 0s);
  for (int count = 0; count < 20; ++count) add_sample(200ms);
  EXPECT_GT(meter.GetPingInterval(now), 1s);
}

// K1972. The last Pong that each sender has got, for a heartbeat, has waited for the pause.
TEST_F(ControlTrafficTest, AnEarlierPauseDoesNotDelayAShortCoflowsRecovery) {
  Start({.host_count = 12});
  const Coflow first = Launch(1, {.timeout = 10s, .flows = MakeFanIn(0, 1, 11)}, 100);
  ExpectOnTime(first);
  cluster->RunFor(100ms);
  GetHost(0).Pause();
  cluster->RunFor(2400ms);
  GetHost(0).Resume();
  cluster->RunFor(10ms);
  cluster->GetFabric().Partition({0});
  // The receiver cannot ask an unlisted sender for its Offer.
  Coflow second = Create(0, {.timeout = 500ms, .flows = {{0, 0}}});
  Open(second);
  Send(second, {0, 0, 7}, 100);
  cluster->RunFor(150ms);
  cluster->GetFabric().HealPartitions();
  ExpectOnTime(second);
}

// K1974
TEST_F(ControlTrafficTest, APathThatFailsAfterCongestionIsLeft) {
  Start({.host_count = 6});
  cluster->GetFabric().SetSharedQueue({.hosts = {1}, .packets_per_second = 100});
  const Coflow coflow = Launch(0, {.timeout = 600s, .flows = {{0, 0, 1}}}, 2 << 20);
  cluster->RunFor(10s);
  cluster->GetFabric().SetSharedQueue({});
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 0 || datagram.destination != 1 || datagram.port_index != 0;
  });
  const Time failure_time = cluster->GetTime();
  ExpectOnTime(coflow);
  EXPECT_LT(coflow.watch->times.back() - failure_time, 8s);
}

}  // namespace
}  // namespace coflow
