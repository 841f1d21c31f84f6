// Bulk coflows beside queries, in virtual time.
#include "core/scenario.h"

namespace coflow {
namespace {

class BulkThrottleTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kBulkSize = 200'000'000;

  void SetUp() override {
    Start({.host_count = 8, .fabric = {.link_mbps = 2000}, .store_kind = StoreKind::kTiming});
  }
  Coflow LaunchBulk(Duration timeout) {
    return Launch(0, {.timeout = timeout, .flows = MakeFanIn(0, 1, 1)}, kBulkSize);
  }
  // Starts a query to host 0 every 25 ms, and returns the share that completes.
  double RunQueries(const std::function<bool()>& is_done) {
    std::vector<Coflow> queries;
    while (!is_done()) {
      queries.push_back(Launch(0, {.timeout = 250ms, .flows = MakeFanIn(0, 1, 4)}, 2000));
      cluster->RunFor(25ms);
    }
    const auto complete_count = std::ranges::count_if(queries, [&](const Coflow& query) {
      return GetStatuses(query.watch).back() == Status::kComplete;
    });
    return static_cast<double>(complete_count) / static_cast<double>(queries.size());
  }
  // Runs queries for a second, and then beside a bulk coflow. Returns that coflow's duration.
  Duration RunBulkBesideQueries(
      Duration timeout, const std::function<void()>& disturb = [] {}) {
    const Time start = cluster->GetTime() + 1s;
    RunQueries([&] { return cluster->GetTime() >= start; });
    const Time bulk_start = cluster->GetTime();
    const Coflow bulk = LaunchBulk(timeout);
    EXPECT_GE(RunQueries([&] {
                disturb();
                return bulk.watch->is_finished;
              }),
              0.99);
    ExpectOnTime(bulk);
    return bulk.watch->times.back() - bulk_start;
  }
  void StallHost(HostId host, Duration duration) {
    GetHost(host).Pause();
    // The datagrams of this query wait in the socket of the paused host.
    Launch(2, {.timeout = 250ms, .flows = MakeFanIn(host, 2, 1)}, 100);
    cluster->RunFor(duration);
    GetHost(host).Resume();
  }
  // The same as RunBulkBesideQueries, while `host` stalls for `duration` after every second query.
  Duration RunBulkBesideStalls(HostId host, Duration duration) {
    int call_count = 0;
    return RunBulkBesideQueries(8s, [&] {
      if (call_count++ % 2 == 0) StallHost(host, duration);
    });
  }
};

TEST_F(BulkThrottleTest, BulkHasTheWholePortWithoutQueries) {
  const Time start = cluster->GetTime();
  const Coflow bulk = LaunchBulk(120s);
  ExpectOnTime(bulk);
  EXPECT_LT(bulk.watch->times.back() - start, ComputeWireTime(kBulkSize, 2000) * 5 / 4);
}

TEST_F(BulkThrottleTest, BulkReachesThePortRateIfItDelaysNoQuery) {
  EXPECT_LT(RunBulkBesideQueries(120s), ComputeWireTime(kBulkSize, 2000) * 5 / 4 + 1s);
}

TEST_F(BulkThrottleTest, BulkYieldsASlowDiskAndUsesWhatIsLeft) {
  GetHost(0).GetDisk().SetOptions({.bytes_per_second = 40e6});
  EXPECT_LT(RunBulkBesideQueries(120s), 15s);
}

TEST_F(BulkThrottleTest, BulkKeepsTheRateOfItsDeadlineWhileStallsTakeMuchOfTheQueriesSlack) {
  EXPECT_GT(RunBulkBesideStalls(0, 100ms), 4s);
}

// K2103. It takes 41 s at the rate that the stalls leave.
TEST_F(BulkThrottleTest, LateBulkKeepsAShareBesideStalls) {
  const Time start = cluster->GetTime();
  RunQueries([&] { return cluster->GetTime() >= start + 1s; });
  GetHost(1).Pause();
  const Coflow bulk =
      Launch(0, {.timeout = 2s, .finish_late = true, .flows = MakeFanIn(0, 1, 1)}, kBulkSize / 4);
  int call_count = 0;
  RunQueries([&] {
    if (cluster->GetTime() >= start + 4s) GetHost(1).Resume();
    if (call_count++ % 2 == 0) StallHost(0, 100ms);
    return bulk.watch->is_finished || cluster->GetTime() >= start + 40s;
  });
  EXPECT_EQ(GetStatuses(bulk.watch).back(), Status::kMissed);
  EXPECT_LT(cluster->GetTime() - start, 25s);
}

TEST_F(BulkThrottleTest, BulkIgnoresStallsThatAreShortForTheQueriesSlack) {
  EXPECT_LT(RunBulkBesideStalls(0, 40ms), 3s);
}

TEST_F(BulkThrottleTest, SmallBulkFlowsLeaveTheReceiversCpuToQueries) {
  SimulatedClusterOptions options{.host_count = 8, .fabric = {.link_mbps = 10'000}};
  options.store_kind = StoreKind::kTiming;
  options.datagram_cpu_time = 20us;
  options.last_slow_host = 0;
  Start(options);
  const Time start = cluster->GetTime() + 200ms;
  RunQueries([&] { return cluster->GetTime() >= start; });
  std::vector<ExpectedFlow> flows;
  for (FlowId id = 0; id < 40'000; ++id) flows.push_back({id, 0, static_cast<HostId>(1 + id % 4)});
  const Coflow bulk = Launch(0, {.timeout = 120s, .flows = flows}, 100);
  EXPECT_EQ(RunQueries([&] { return bulk.watch->is_finished; }), 1);
  ExpectOnTime(bulk);
}

TEST_F(BulkThrottleTest, ReceiversSeldomProbeAThrottledSender) {
  const Time start = cluster->GetTime() + 1s;
  RunQueries([&] { return cluster->GetTime() >= start; });
  // Host 1 also sends for the queries, so its throttle starts at a small share of the link. Hosts 5
  // to 7 grant at the rate of their ports.
  const Coflow bulk =
      Launch(1, {.timeout = 20s, .flows = {{0, 5, 1}, {1, 6, 1}, {2, 7, 1}}}, 8'000'000);
  int probe_count = 0;
  std::map<FlowId, uint64_t> granted_sizes;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    HasFrame<GrantFrame>(datagram, [&](const GrantFrame& frame) {
      if (datagram.source < 5) return false;
      uint64_t& granted_size = granted_sizes[frame.flow_id];
      probe_count += frame.range.end <= granted_size;
      granted_size = std::max(granted_size, frame.range.end);
      return false;
    });
    return true;
  });
  RunQueries([&] { return bulk.watch->is_finished; });
  ExpectOnTime(bulk);
  EXPECT_THAT(probe_count, testing::AllOf(testing::Gt(0), testing::Le(12)));
  cluster->GetFabric().SetFilter(nullptr);
}

}  // namespace
}  // namespace coflow
