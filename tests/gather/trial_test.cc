// A faulty service is avoided, and is tested by calls that cannot cost a gather.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

// Hosts 1 and 2 are the first of three zones.
class TrialTest : public GatherTest {
 protected:
  static std::vector<ReplicaList> MakeZoneShards(size_t count) {
    std::vector<ReplicaList> shards;
    for (size_t index = 0; index < count; ++index) {
      const auto host = static_cast<HostId>(1 + index % 2);
      shards.push_back({host, static_cast<HostId>(host + 2), static_cast<HostId>(host + 4)});
    }
    return shards;
  }
  // Starts 5 gathers a second, and returns how many of them miss.
  int64_t CountMisses(const GatherRequest& request, Duration duration) {
    std::vector<Observation*> gathers;
    for (Duration time{}; time < duration; time += 200ms) {
      gathers.push_back(&Launch(request));
      cluster->RunFor(200ms);
    }
    return std::ranges::count_if(gathers, [&](Observation* seen) {
      return Finish(*seen).updates.back().status != Status::kComplete;
    });
  }
  // The handlers of the first zone then return only at `stall_end_time`.
  void SetStallingHandler() {
    handler = [this](HostId host, const ServiceCall& call) {
      const Duration stall_time = host <= 2 ? stall_end_time - cluster->GetTime() : 0ms;
      return Answer{MakeReply(call), std::max<Duration>(stall_time, 1ms)};
    };
  }
  [[nodiscard]] int64_t CountFirstZoneCalls() const {
    return std::ranges::count_if(calls, [](const ReceivedCall& call) { return call.host <= 2; });
  }

  Time stall_end_time;
};

// The parameter is the shard count.
class TrialWidthTest : public TrialTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Shards, TrialWidthTest, testing::Values(1, 12));

TEST_P(TrialWidthTest, SlowZoneIsAvoidedAlthoughNoHedgeCanFinish) {
  Start({.host_count = 7});
  Duration slow_time = 1800ms;
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host <= 2 ? slow_time : 1800ms};
  };
  const GatherRequest request{.timeout = 3s, .shards = MakeZoneShards(GetParam())};
  EXPECT_EQ(CountMisses(request, 5s), 0);
  slow_time = 6s;
  calls.clear();
  // Nothing shows the fault until its first calls expire.
  EXPECT_LE(CountMisses(request, 3s), 5);
  EXPECT_EQ(CountMisses(request, 27s), 0);
  EXPECT_LE(calls.size(), 1.1 * 150 * GetParam());
  slow_time = 1800ms;
  EXPECT_EQ(CountMisses(request, 20s), 0);
  calls.clear();
  EXPECT_EQ(CountMisses(request, 3s), 0);
  EXPECT_EQ(CountFirstZoneCalls(), 5 * GetParam());
}

TEST_P(TrialWidthTest, HungZoneWithFreeWorkersCostsFewRunsAtALowRate) {
  Start({.host_count = 7});
  SetStallingHandler();
  const GatherRequest request{.timeout = 2s, .shards = MakeZoneShards(GetParam())};
  EXPECT_EQ(CountMisses(request, 3s), 0);
  stall_end_time = cluster->GetTime() + 10s;
  calls.clear();
  EXPECT_EQ(CountMisses(request, 12s), 0);
  EXPECT_LE(calls.size(), 1.1 * 60 * GetParam());
}

TEST_F(TrialTest, RepeatedStallIsAvoidedEachTime) {
  worker_count = 8;
  Start({.host_count = 7});
  SetStallingHandler();
  const GatherRequest request{.timeout = 2s, .shards = MakeZoneShards(24)};
  for (int index = 0; index < 12; ++index) {
    EXPECT_EQ(CountMisses(request, 3s), 0);
    stall_end_time = cluster->GetTime() + 10s;
    EXPECT_EQ(CountMisses(request, 10s), 0) << "stall " << index;
  }
  EXPECT_EQ(GetLeadMetrics().gathers_demoted, 0);
}

TEST_F(TrialTest, ShardThatExpiresOnEveryReplicaEjectsNone) {
  Start({.host_count = 7});
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.shard_index == 0 ? 1s : 60ms};
  };
  const GatherRequest request{.timeout = 100ms, .shards = MakeZoneShards(4)};
  CountMisses(request, 30s);
  EXPECT_EQ(cluster->SumMetrics().outlier_reports, 0);
  for (HostId host = 1; host <= 6; ++host)
    EXPECT_GE(std::ranges::count(calls, host, &ReceivedCall::host), 90) << "host " << host;
}

TEST_F(TrialTest, CallsThatExpireEverywhereCauseFewTrials) {
  Start({.host_count = 7, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 1s}; };
  CountMisses({.timeout = 100ms, .shards = MakeZoneShards(2)}, 30s);
  EXPECT_LE(calls.size(), 1.05 * 150 * 2);
}

// The parameter is the number of queries in ten that fail on every replica.
class BadQueryTest : public GatherTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Tenths, BadQueryTest, testing::Values(3, 5, 9));

TEST_P(BadQueryTest, ValidQueryLeavesAFailingReplica) {
  Start({.host_count = 4});
  handler = [&](HostId host, const ServiceCall& call) {
    if (host != 1 && call.coflow_id == 0) return Answer{MakeReply(call)};
    return Answer{tl::unexpected(Error{ErrorCode::kUnavailable, "failed"})};
  };
  const auto run_gather = [&](bool is_valid) {
    Observation& seen = RunGather({.id = is_valid ? 0U : 1U, .timeout = 2s, .shards = {{1, 2, 3}}});
    if (is_valid) ExpectComplete(seen);
    cluster->RunFor(100ms);
  };
  for (int index = 0; index < 30; ++index) run_gather(true);
  for (int index = 0; index < 1000; ++index) run_gather(index % 10 >= GetParam());
}

}  // namespace
}  // namespace coflow
