// Paths that fail for some source ports, and devices that drop segmented sends.
#include <random>
#include <set>

#include "core/scenario.h"

namespace coflow {
namespace {

class SourcePortTest : public ScenarioTest {
 protected:
  // The share of the datagrams that the path from `source` and its port `port_index` loses.
  using LossModel = std::function<double(HostId source, uint8_t port_index)>;

  void SetUp() override { Start({.host_count = 2}); }
  void SetLosses(const LossModel& get_loss_share) {
    cluster->GetFabric().SetFilter([this, get_loss_share](const SimulatedDatagram& datagram) {
      if (HasFrame<PortProbeFrame>(datagram)) {
        ++probe_count;
      } else {
        last_ports.at(datagram.source) = datagram.port_index;
      }
      return std::uniform_real_distribution()(random_) >=
             get_loss_share(datagram.source, datagram.port_index);
    });
  }
  Coflow LaunchFlow(Duration timeout, uint64_t size = 20'000) {
    return Launch(0, {.timeout = timeout, .flows = MakeFanIn(0, 1, 1)}, size);
  }
  void ExpectComplete(Duration timeout, uint64_t size = 20'000) {
    const Coflow coflow = LaunchFlow(timeout, size);
    ASSERT_EQ(GetStatuses(coflow.watch).back(), Status::kComplete);
    EXPECT_THAT(ReadVerified(coflow, 0, size), testing::SizeIs(1));
  }

  std::array<uint8_t, 2> last_ports{};  // By host, of the datagrams other than probes.
  int probe_count = 0;

 private:
  std::mt19937 random_;
};

// The parameter has a bit for each host whose path fails.
class FailedPathTest : public SourcePortTest, public testing::WithParamInterface<int> {
 protected:
  static bool HasFailed(HostId source) { return (GetParam() >> source & 1) != 0; }
  void FailPorts(const std::set<uint8_t>& port_indexes, double loss_share = 1) {
    SetLosses([=](HostId source, uint8_t port_index) {
      return HasFailed(source) && port_indexes.contains(port_index) ? loss_share : 0;
    });
  }
};

TEST_P(FailedPathTest, IsLeftWithinOneTimeout) {
  ExpectComplete(200ms);
  FailPorts({0, 1, 4});
  ExpectComplete(200ms);
  for (const HostId host : {0, 1}) EXPECT_EQ(last_ports[host] != 0, HasFailed(host));
}

TEST_P(FailedPathTest, SecondFailureIsLeftToo) {
  FailPorts({0});
  ExpectComplete(200ms);
  FailPorts({1, 2, 3, 4, 5, 6, 7});
  ExpectComplete(1s);
  EXPECT_THAT(last_ports, testing::Each(0));
}

TEST_P(FailedPathTest, PartialLossIsLeft) {
  FailPorts({0}, 0.15);
  for (int count = 0; count < 30; ++count) ExpectComplete(1s, 100'000);
  for (const HostId host : {0, 1}) EXPECT_EQ(last_ports[host] != 0, HasFailed(host));
}

// K2080
TEST_P(FailedPathTest, PartialLossIsLeftAfterTestsThatFoundNoBetterPort) {
  FailPorts({0, 1, 2, 3, 4, 5, 6, 7}, 0.15);
  for (const Time end = cluster->GetTime() + 5s; cluster->GetTime() < end;)
    ExpectComplete(1s, 100'000);
  const std::array<uint8_t, 2> lossy_ports = last_ports;
  SetLosses([&](HostId source, uint8_t port_index) {
    return HasFailed(source) && port_index == lossy_ports[source] ? 0.15 : 0;
  });
  for (const Time end = cluster->GetTime() + 10s; cluster->GetTime() < end;)
    ExpectComplete(1s, 100'000);
  for (const HostId host : {0, 1})
    EXPECT_EQ(last_ports[host] != lossy_ports[host], HasFailed(host));
}

TEST_P(FailedPathTest, EitherHostCanRestart) {
  FailPorts({0});
  for (const HostId host : {0, 1}) {
    ExpectComplete(1s);
    Restart(host);
    cluster->RunFor(3s);
  }
  ExpectComplete(1s);
}

INSTANTIATE_TEST_SUITE_P(Directions, FailedPathTest, testing::Values(1, 2, 3));

TEST_F(SourcePortTest, FirewallThatPassesOnlyTheOwnPortChangesNothing) {
  SetLosses([](HostId /*source*/, uint8_t port_index) { return port_index == 0 ? 0.2 : 1; });
  for (int count = 0; count < 30; ++count) {
    ExpectComplete(1s, 100'000);
    ASSERT_THAT(last_ports, testing::Each(0));
  }
  EXPECT_GT(probe_count, 0);
}

TEST_F(SourcePortTest, PausedPeerGetsFewProbes) {
  SetLosses([](HostId /*source*/, uint8_t /*port_index*/) { return 0; });
  ExpectComplete(200ms);
  EXPECT_EQ(probe_count, 0);
  GetHost(0).Pause();
  LaunchFlow(1s);
  cluster->RunFor(500ms);
  EXPECT_LE(probe_count, 12);
  GetHost(0).Resume();
  ExpectComplete(200ms);
  EXPECT_THAT(last_ports, testing::Each(0));
}

// A device of host 1 drops each send that has two or more full datagrams.
class SegmentationTest : public SourcePortTest {
 protected:
  void SetUp() override {
    SourcePortTest::SetUp();
    cluster->GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      if (datagram.source != 1) return true;
      was_segmented = datagram.may_be_segmented;
      const Time previous_time = std::exchange(full_time_, Time::min());
      if (!datagram.may_be_segmented || datagram.size < 1300) return true;
      full_time_ = cluster->GetTime();
      return !is_faulty || previous_time != full_time_;
    });
  }

  bool is_faulty = true;
  bool was_segmented = true;  // The last datagram.

 private:
  Time full_time_ = Time::min();
};

TEST_F(SegmentationTest, IsDisabledUntilSegmentedSendsArriveAgain) {
  for (int count = 0; count < 3; ++count) ExpectComplete(1s, 300'000);
  EXPECT_FALSE(was_segmented);
  is_faulty = false;
  cluster->RunFor(5s);
  ExpectComplete(200ms);
  EXPECT_TRUE(was_segmented);
}

TEST_F(SegmentationTest, SurvivesASmallPathMtu) {
  is_faulty = false;
  cluster->GetFabric().SetImpairments(1, {.path_mtu = 1300});
  ExpectComplete(1s, 300'000);
  EXPECT_TRUE(was_segmented);
}

}  // namespace
}  // namespace coflow
