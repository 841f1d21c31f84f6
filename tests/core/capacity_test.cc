// What the ports measure, and what they do when a resource is overloaded. The simulator is
// deterministic, so no result depends on the machine that runs the test.
#include <map>
#include <set>

#include "core/scenario.h"
#include "core/services.h"

namespace coflow {
namespace {

class CapacityTest : public ScenarioTest {
 protected:
  static constexpr HostId kSenderCount = 8;
  static constexpr FabricOptions kFastFabric{.link_mbps = 10'000};

  // Starts a fan-in to host 0 every `interval`.
  std::vector<Coflow> OfferFanIns(int count, Duration interval, uint64_t flow_size,
                                  uint32_t weight = 1) {
    std::vector<Coflow> coflows;
    for (int index = 0; index < count; ++index) {
      coflows.push_back(
          Launch(0, {.timeout = 200ms, .weight = weight, .flows = MakeFanIn(0, 1, kSenderCount)},
                 flow_size));
      cluster->RunFor(interval);
    }
    return coflows;
  }
  int64_t CountComplete(const std::vector<Coflow>& coflows) {
    return std::ranges::count_if(coflows, [&](const Coflow& coflow) {
      return GetStatuses(coflow.watch).back() == Status::kComplete;
    });
  }
};

TEST_F(CapacityTest, SlowPathIsMeasuredAndItsRecoveryIsNoticed) {
  Start({.host_count = kSenderCount + 1, .fabric = kFastFabric});
  for (const uint64_t path_mbps : {200, 100, 400}) {
    cluster->GetFabric().SetImpairments(0, {.path_mbps = path_mbps});
    OfferFanIns(60, 15ms, 100'000);
    const NodeMetrics metrics = GetHost(0).GetMetrics();
    EXPECT_NEAR(metrics.ingress_capacity_bytes_per_second * 8e-6, path_mbps, path_mbps / 10.0);
    EXPECT_EQ(metrics.ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kPath));
  }
}

TEST_F(CapacityTest, SlowSenderDoesNotLowerTheCapacityOfItsReceiver) {
  Start({.host_count = 64, .fabric = {.link_mbps = 1000}});
  cluster->GetFabric().SetImpairments(1, {.path_mbps = 20});
  OfferFanIns(20, 50ms, 100'000);
  EXPECT_EQ(GetHost(0).GetMetrics().ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kLink));
}

TEST_F(CapacityTest, JitterIsNotTakenForASlowPath) {
  Start({.host_count = kSenderCount + 1,
         .fabric = {.link_mbps = 10'000, .rtt = 300us, .jitter = 3ms}});
  int limited_count = 0;
  for (int index = 0; index < 100; ++index) {
    OfferFanIns(4, 5ms, 10'000);
    limited_count +=
        GetHost(0).GetMetrics().ingress_bottleneck == static_cast<uint64_t>(Bottleneck::kPath);
  }
  EXPECT_LE(limited_count, 2);
}

TEST_F(CapacityTest, BusySenderMeasuresItsSlowPath) {
  Start({.host_count = 32, .fabric = {.link_mbps = 100}});
  const auto offer_fan_outs = [&](int count) {
    std::vector<ExpectedFlow> flows;
    for (HostId receiver = 1; receiver <= 4; ++receiver) flows.push_back({receiver, receiver, 0});
    for (int index = 0; index < count; ++index) {
      Launch(0, {.timeout = 200ms, .flows = flows}, 50'000);
      cluster->RunFor(20ms);
    }
  };
  // Probes become rare while they find no queue.
  offer_fan_outs(50);
  cluster->GetFabric().SetImpairments(0, {.path_mbps = 60});
  offer_fan_outs(50);
  EXPECT_NEAR(GetHost(0).GetMetrics().egress_capacity_bytes_per_second * 8e-6, 60, 6);
}

TEST_F(CapacityTest, SlowPathWithAnUnsteadyRateIsMeasured) {
  // One seed names the path in 26 to 53 of the steps, depending on the nodes' random choices.
  constexpr int kSeedCount = 16;
  int named_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    Start({.host_count = 3, .seed = seed, .fabric = {.link_mbps = 100}});
    cluster->RunFor(1s);
    Launch(0, {.timeout = 3s, .flows = {{0, 1, 0}}}, 8'000'000);
    const int initial_count = named_count;
    for (int step = 0; step < 60; ++step) {
      cluster->GetFabric().SetImpairments(0, {.path_mbps = step % 2 == 0 ? 3U : 10U});
      cluster->RunFor(50ms);
      named_count +=
          GetHost(0).GetMetrics().egress_bottleneck == static_cast<uint64_t>(Bottleneck::kPath);
    }
    EXPECT_GE(named_count - initial_count, 26) << seed;
  }
  EXPECT_GT(named_count, 36 * kSeedCount);
}

TEST_F(CapacityTest, QueueOfCrossTrafficIsNotTakenForTheBaseRoundTrip) {
  Start({.host_count = kSenderCount + 2,
         .fabric = {.link_mbps = 1000, .ingress_mbps = 100, .ignores_dscp = true}});
  OfferFanIns(60, 17ms, 40'000);
  // Another program sends 45 Mbit/s through the same port for 2 s.
  for (int index = 0; index < 8000; ++index) {
    cluster->GetQueue().Schedule(cluster->GetTime() + index * 250us, [this] {
      cluster->GetFabric().ChargeControlDatagram(kSenderCount + 1, 0, 1300);
    });
  }
  OfferFanIns(240, 17ms, 40'000);
  // The port passes 36 of the 59 coflows of each second.
  EXPECT_GT(CountComplete(OfferFanIns(118, 17ms, 40'000)), 2 * 36 * 0.7);
  EXPECT_NEAR(GetHost(0).GetMetrics().ingress_capacity_bytes_per_second * 8e-6, 100, 10);
}

// K1102. An estimate can be far too low for a second.
TEST_F(CapacityTest, BacklogOfALowRateEndsWithThatRate) {
  Start({.host_count = kSenderCount + 1, .fabric = {.link_mbps = 1000}});
  cluster->SetConfiguredMbps(0, 0.1);
  Launch(0, {.timeout = 10s, .flows = MakeFanIn(0, 1, kSenderCount)}, 100'000);
  OfferFanIns(10, 17ms, 1000);
  cluster->SetConfiguredMbps(0, 1000);
  ExpectOnTime(OfferFanIns(1, 0ms, 100'000).front());
}

// A token bucket before host 0 passes `policer_mbps`, and drops the excess without a queue.
class PolicerTest : public CapacityTest {
 protected:
  void SetUp() override {
    Start({.host_count = kSenderCount + 1, .fabric = {.link_mbps = 1000}});
    cluster->GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      if (datagram.destination != 0) return true;
      const Duration elapsed = cluster->GetTime() - std::exchange(time_, cluster->GetTime());
      tokens_ = std::min(tokens_ + ToSeconds(elapsed) * policer_mbps * 1e6 / 8, 128e3);
      const auto size = static_cast<double>(datagram.size + kDatagramOverheadBytes);
      if (tokens_ < size) return false;
      tokens_ -= size;
      return true;
    });
  }

  double policer_mbps = 100;

 private:
  double tokens_ = 0;
  Time time_;
};

TEST_F(PolicerTest, OverloadKeepsMostOfItsRate) {
  OfferFanIns(60, 17ms, 40'000);
  // The policer passes 37 of the 59 coflows of each second.
  EXPECT_GT(CountComplete(OfferFanIns(177, 17ms, 40'000)), 3 * 37 * 0.7);
}

TEST_F(PolicerTest, LimitEndsAfterThePolicer) {
  OfferFanIns(60, 17ms, 40'000);
  ASSERT_LT(GetHost(0).GetMetrics().ingress_capacity_bytes_per_second * 8e-6, 200);
  policer_mbps = 10'000;
  OfferFanIns(300, 17ms, 40'000);
  EXPECT_EQ(GetHost(0).GetMetrics().ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kLink));
}

// The parameters are the share of lost datagrams, and the most samples of 200 with a limit.
class RandomLossTest : public CapacityTest,
                       public testing::WithParamInterface<std::pair<double, int>> {};

TEST_P(RandomLossTest, IsNotTakenForCongestion) {
  Start({.host_count = kSenderCount + 1, .fabric = {.link_mbps = 1000}});
  cluster->GetFabric().ChangeImpairments([](Impairments& link) { link.loss = GetParam().first; });
  OfferFanIns(200, 20ms, 40'000);
  int limited_count = 0;
  for (int index = 0; index < 200; ++index) {
    OfferFanIns(1, 20ms, 40'000);
    limited_count +=
        GetHost(0).GetMetrics().ingress_bottleneck == static_cast<uint64_t>(Bottleneck::kPath);
  }
  EXPECT_LE(limited_count, GetParam().second);
}

INSTANTIATE_TEST_SUITE_P(Shares, RandomLossTest,
                         testing::Values(std::pair(0.01, 0), std::pair(0.2, 15)));

// K2131. A trial at the mean rate of an uneven load makes its larger coflows miss.
TEST_F(CapacityTest, LossUnderAnUnevenLoadStartsNoTrial) {
  Start({.host_count = kSenderCount + 1, .fabric = kFastFabric});
  cluster->GetFabric().ChangeImpairments([](Impairments& link) { link.loss = 0.1; });
  for (int index = 0; index < 30; ++index) {
    OfferFanIns(5, 10ms, 20'000 << index % 3);
    ASSERT_EQ(GetHost(0).GetMetrics().ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kLink));
  }
}

// K1370. The trial took the rate of the few small datagrams for that of a policer.
TEST_F(CapacityTest, LossAtANearlyIdlePortSetsNoLimit) {
  Start({.host_count = kSenderCount + 1, .fabric = {.link_mbps = 1000}});
  cluster->GetFabric().ChangeImpairments([](Impairments& link) { link.loss = 0.3; });
  for (int index = 0; index < 100; ++index) {
    OfferFanIns(1, 10ms, 10);
    ASSERT_NEAR(GetHost(0).GetMetrics().ingress_capacity_bytes_per_second * 8e-6, 1000, 100);
  }
}

TEST_F(CapacityTest, FlappingSendersAreNotTakenForAPolicer) {
  Start({.host_count = kSenderCount + 1, .fabric = {.link_mbps = 1000}});
  cluster->GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
    return datagram.source == 0 || datagram.source > 3 ||
           cluster->GetTime().time_since_epoch() % 100ms < 50ms;
  });
  for (int index = 0; index < 200; ++index) {
    OfferFanIns(1, 10ms, 10'000);
    ASSERT_EQ(GetHost(0).GetMetrics().ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kLink));
  }
}

TEST_F(CapacityTest, SlowHostsAreNotTakenForCongestion) {
  Start({.host_count = kSenderCount + 1,
         .fabric = {.link_mbps = 1000},
         .datagram_cpu_time = 500us,
         .first_slow_host = 1,
         .last_slow_host = 3});
  for (int index = 0; index < 100; ++index) {
    OfferFanIns(1, 20ms, 40'000);
    ASSERT_EQ(GetHost(0).GetMetrics().ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kLink));
  }
}

// The parameter is whether the path is long from the start.
class LongPathTest : public CapacityTest, public testing::WithParamInterface<bool> {};

TEST_P(LongPathTest, IsNotTakenForAQueue) {
  Start({.host_count = kSenderCount + 1,
         .fabric = {.link_mbps = 1000, .rtt = GetParam() ? Duration(2ms) : Duration(50us)}});
  OfferFanIns(10, 20ms, 200'000);
  if (!GetParam()) {
    cluster->GetFabric().ChangeImpairments([](Impairments& link) { link.delay = 1ms; });
    OfferFanIns(50, 20ms, 200'000);
  }
  EXPECT_EQ(CountComplete(OfferFanIns(50, 20ms, 200'000)), 50);
  EXPECT_EQ(GetHost(0).GetMetrics().ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kLink));
}

INSTANTIATE_TEST_SUITE_P(Start, LongPathTest, testing::Bool());

TEST_F(CapacityTest, SenderOfDemotedBytesNoticesThatItsPathHasRecovered) {
  Start({.host_count = 5, .fabric = {.link_mbps = 1000}});
  cluster->GetFabric().SetImpairments(0, {.path_mbps = 20});
  const Coflow bulk = Launch(1, {.timeout = 30s, .flows = {{0, 1, 0}}}, 200 << 20);
  // A port paces by its estimate only while it has queries.
  const auto offer_queries = [&](int count) {
    for (int index = 0; index < count; ++index) {
      Launch(0, {.timeout = 200ms, .flows = {{0, 0, 2}}}, 500);
      cluster->RunFor(100ms);
    }
  };
  offer_queries(80);
  ASSERT_EQ(GetHost(0).GetMetrics().egress_bottleneck, static_cast<uint64_t>(Bottleneck::kPath));
  cluster->GetFabric().SetImpairments(0, {});
  offer_queries(30);
  EXPECT_GT(GetHost(0).GetMetrics().egress_capacity_bytes_per_second * 8e-6, 100);
  EXPECT_THAT(GetStatuses(bulk.watch),
              testing::IsSupersetOf({Status::kDemoted, Status::kComplete}));
}

TEST_F(CapacityTest, SlowCpuIsNamed) {
  Start({.host_count = kSenderCount + 1,
         .fabric = kFastFabric,
         .datagram_cpu_time = 50us,
         .last_slow_host = 0});
  OfferFanIns(20, 20ms, 100'000);
  const NodeMetrics metrics = GetHost(0).GetMetrics();
  EXPECT_EQ(metrics.ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kCpu));
  EXPECT_NEAR(metrics.ingress_capacity_bytes_per_second, 1538 / 50e-6, 4e6);
}

TEST_F(CapacityTest, OverloadedDiskShedsLightCoflowsAndRecovers) {
  Start({.host_count = kSenderCount + 1, .fabric = kFastFabric, .store_kind = StoreKind::kTiming});
  GetHost(0).GetDisk().SetOptions({.bytes_per_second = 16e6});
  // The disk takes 200 coflows a second, and 1,000 are offered.
  OfferFanIns(800, 1ms, 10'000);
  const std::vector<Coflow> light = OfferFanIns(1000, 1ms, 10'000);
  const NodeMetrics metrics = GetHost(0).GetMetrics();
  const std::vector<Coflow> heavy = OfferFanIns(3, 1ms, 10'000, /*weight=*/1000);
  EXPECT_GT(CountComplete(light), 120);
  EXPECT_EQ(CountComplete(heavy), 3);
  EXPECT_GT(metrics.coflows_shed, 1000);
  EXPECT_EQ(metrics.ingress_bottleneck, static_cast<uint64_t>(Bottleneck::kDisk));
  cluster->RunFor(1s);
  EXPECT_EQ(CountComplete(OfferFanIns(20, 20ms, 10'000)), 20);
}

TEST_F(CapacityTest, SheddingLastsUntilTheDiskHasWrittenASurge) {
  Start({.host_count = kSenderCount + 1, .fabric = kFastFabric, .store_kind = StoreKind::kTiming});
  GetHost(0).GetDisk().SetOptions({.bytes_per_second = 16e6});
  OfferFanIns(50, 10ms, 10'000);
  // The disk takes 200 coflows a second, so the start of this surge keeps it busy beyond 0.35 s.
  OfferFanIns(200, 500us, 10'000);
  const std::vector<Coflow> coflows = OfferFanIns(500, 500us, 10'000);
  EXPECT_LT(
      std::ranges::count_if(coflows, [](const Coflow& coflow) { return !coflow.spec.is_shed; }),
      15);
}

TEST_F(CapacityTest, PauseShedsNothing) {
  Start({.host_count = kSenderCount + 1, .fabric = kFastFabric, .datagram_cpu_time = 50us});
  OfferFanIns(200, 10ms, 2000);
  GetHost(0).Pause();
  OfferFanIns(50, 10ms, 2000);
  GetHost(0).Resume();
  OfferFanIns(100, 10ms, 2000);
  EXPECT_EQ(GetHost(0).GetMetrics().coflows_shed, 0);
}

TEST_F(CapacityTest, DeadSenderOfManyBulkCoflowsDoesNotBlockAnother) {
  for (int index = 0; index < 300; ++index)
    Launch(0, {.timeout = 60s, .flows = MakeFanIn(0, 1, 1)}, 200'000);
  cluster->RunFor(100ms);
  GetHost(1).Pause();
  ExpectOnTime(Launch(0, {.timeout = 5s, .flows = MakeFanIn(0, 5, 1)}, 200'000));
}

TEST_F(CapacityTest, PayloadQueueDependsOnlyOnThePriorityAndTheClass) {
  Start({.host_count = kSenderCount + 1});
  std::map<bool, std::set<int>> queues_by_demotion;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    HasFrame<DataFrame>(datagram, [&](const DataFrame& frame) {
      return queues_by_demotion[frame.status == Status::kDemoted].insert(datagram.queue).second;
    });
    return true;
  });
  // The second coflow cannot finish in time.
  for (const uint64_t flow_size : {5000, 1'000'000}) CountComplete(OfferFanIns(1, 1ms, flow_size));
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_THAT(queues_by_demotion[false], testing::ElementsAre(kQueryQueue));
  EXPECT_THAT(queues_by_demotion[true], testing::ElementsAre(kDemotedQueue));
}

// The parameter is the real rate of the sender's port in Mbit/s; its node assumes 20.
class ProtectedBulkTest : public CapacityTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(ProtectedBulkTest, KeepsItsQueueAndLeavesRoomForQueries) {
  Start({.host_count = 4, .fabric = {.link_mbps = 20}});
  cluster->GetFabric().SetImpairments(1, {.path_mbps = GetParam()});
  std::set<int> bulk_queues;
  bool was_protected = false;
  const Coflow bulk =
      Launch(0, {.timeout = 3s, .weight = 100, .flows = MakeFanIn(0, 1, 1)}, 5'000'000);
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    was_protected |= HasFrame<GrantFrame>(datagram, [](const GrantFrame& frame) {
      return frame.service_class == ServiceClass::kProtected;
    });
    HasFrame<DataFrame>(datagram, [&](const DataFrame& frame) {
      return frame.key == ComputeKey(bulk.spec) && frame.status < Status::kDemoted &&
             bulk_queues.insert(datagram.queue).second;
    });
    return true;
  });
  std::vector<Coflow> queries;
  for (int index = 0; index < 15; ++index) {
    cluster->RunFor(100ms);
    queries.push_back(Launch(2, {.timeout = 100ms, .flows = MakeFanIn(2, 1, 1)}, 2000));
  }
  EXPECT_EQ(CountComplete(queries), 15);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_TRUE(was_protected);
  EXPECT_THAT(bulk_queues, testing::ElementsAre(kBulkQueue));
}

INSTANTIATE_TEST_SUITE_P(PathRates, ProtectedBulkTest, testing::Values(20, 12));

}  // namespace
}  // namespace coflow
