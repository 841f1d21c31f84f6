// How a lead finds the replicas and the version of a gather by shard id.
#include "gather/shard_id_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

TEST_F(ShardIdTest, RelaysCarryTheIdsOfManyShardsOnTheSmallestPath) {
  StartCluster({.host_count = 9, .fabric = {.link_mbps = 10'000, .mtu = 576}});
  std::vector<uint64_t> ids = ListIds(UINT64_MAX - 800, UINT64_MAX);
  const std::string version(kMaxVersionBytes, 'v');
  for (HostId host = 1; host < 9; ++host) {
    const auto first = ids.begin() + ptrdiff_t{100} * (host - 1);
    Register(host, {.shard_ids = {first, first + 100}, .version = version});
  }
  EXPECT_EQ(GatherShards(ids), version);
  GatherRequest request = MakeRequest({ids[0], ids[150], ids[799]});
  request.requests = {MakeTestPayload(0, 200'000)};
  ExpectReplies(Launch(request), request.shard_ids);
  EXPECT_GT(cluster->SumMetrics().requests_relayed, 0);
}

TEST_F(ShardIdTest, AShardThatNobodyServesIsAbsentAtOnce) {
  StartCluster({.host_count = 2});
  Register(1, {.shard_ids = {40}, .version = "v1"});
  const Observation& seen = RunGather(MakeRequest({40, 41}));
  EXPECT_EQ(GetText(seen.results.at(0)), "40@v1");
  EXPECT_THAT(GetText(seen.results.at(1)),
              HasSubstr("no host serves shard 41 of service \"search\""));
  EXPECT_EQ(seen.updates.back().miss_reason, MissReason::kShardFailed);
  EXPECT_THAT(seen.updates.back().absent_shards, ElementsAre(1));
  EXPECT_LT(seen.update_delays.back(), 5ms);
  EXPECT_EQ(RunGather(MakeRequest({40}, "v2")).error, ErrorCode::kNotFound);
  EXPECT_EQ(RunGather(MakeRequest({40}, "")).error, ErrorCode::kNotFound);
}

TEST_F(ShardIdTest, VersionsThatCoverEveryShardShareTheGathersByWeight) {
  StartCluster({.host_count = 5});
  Register(1, {.shard_ids = {0, 1}, .version = "v1", .weight = 95});
  Register(2, {.shard_ids = {0, 1}, .version = "v1", .weight = 95});
  Process& canary = Register(3, {.shard_ids = {0}, .version = "v2", .weight = 5});
  const auto count_canary_gathers = [&] {
    int count = 0;
    for (int round = 0; round < 1000; ++round) count += GatherShards({0, 1}) == "v2";
    return count;
  };
  EXPECT_EQ(count_canary_gathers(), 0);
  ASSERT_TRUE(Update(canary, {.shard_ids = ListIds(0, 2)}));
  EXPECT_THAT(count_canary_gathers(), AllOf(Ge(30), Le(70)));
  ASSERT_TRUE(Update(canary, {.weight = 0}));
  EXPECT_EQ(count_canary_gathers(), 0);
  EXPECT_EQ(GatherShards({0, 1}, "v2"), "v2");
}

TEST_F(ShardIdTest, AVersionWhoseOnlyReplicaIsSilentIsNotChosenUntilItReturns) {
  StartCluster({.host_count = 3});
  Register(1, {.shard_ids = {0}, .version = "v1"});
  Register(2, {.shard_ids = {0}, .version = "v2"});
  cluster->GetHost(2).Pause();
  GatherRequest request = MakeRequest({0}, "v2");
  request.timeout = 500ms;
  RunGather(request);
  for (int round = 0; round < 20; ++round) EXPECT_EQ(GatherShards({0}), "v1");
  cluster->GetHost(2).Resume();
  cluster->RunFor(1s);
  std::set<std::string> versions;
  for (int round = 0; round < 40; ++round) versions.insert(GatherShards({0}));
  EXPECT_THAT(versions, ElementsAre("v1", "v2"));
}

TEST_F(ShardIdTest, QueuedCallsFollowTheirShardToAnotherHost) {
  StartCluster({.host_count = 3});
  Process& old_process = Register(1, {.concurrency = 1, .shard_ids = {0}});
  old_process.handler_time = 3s;
  GatherRequest request = MakeRequest({0});
  request.timeout = 30s;
  const std::array gathers{&Launch(request), &Launch(request), &Launch(request)};
  cluster->RunFor(1ms);
  Register(2, {.shard_ids = {0}});
  ASSERT_TRUE(Update(old_process, {.shard_ids = std::vector<uint64_t>()}));
  for (Observation* seen : gathers) ExpectReplies(*seen, {0});
  EXPECT_EQ(old_process.call_count, 1);
}

// K1770.
TEST_F(ShardIdTest, QueuedCallsLeaveAFullListOfReplicasForANewOne) {
  StartCluster({.host_count = 10});
  std::vector<Process*> old_processes;
  for (HostId host = 1; host <= kMaxReplicaCount; ++host) {
    old_processes.push_back(&Register(host, {.concurrency = 1, .shard_ids = {0}}));
    old_processes.back()->handler_time = 3s;
  }
  GatherRequest request = MakeRequest({0});
  request.timeout = 60s;
  std::vector<Observation*> gathers(32);
  for (Observation*& seen : gathers) seen = &Launch(request);
  cluster->RunFor(1ms);
  Register(9, {.shard_ids = {0}});
  for (Process* process : old_processes)
    ASSERT_TRUE(Update(*process, {.shard_ids = std::vector<uint64_t>()}));
  for (Observation* seen : gathers) ExpectReplies(*seen, {0});
}

TEST_F(ShardIdTest, AnOutdatedDirectoryCostsAFailover) {
  StartCluster({.host_count = 3});
  Process& changed = Register(1, {.shard_ids = {0}, .version = "v1"});
  Register(2, {.shard_ids = {0}, .version = "v1"});
  cluster->GetHost(1).Submit(ServiceUpdateRequest{changed.request_id, {.version = "v2"}});
  const std::array gathers{&Launch(MakeRequest({0})), &Launch(MakeRequest({0}))};
  for (Observation* seen : gathers) EXPECT_EQ(ExpectReplies(*seen, {0}), "v1");
  EXPECT_EQ(GetLeadMetrics().requests_failed_over, 1);
}

TEST_F(ShardIdTest, AGatherThatIsRepeatedAfterARestartKeepsItsVersion) {
  StartCluster({.host_count = 3});
  Register(1, {.shard_ids = {0}, .version = "v1"});
  Process& slow = Register(2, {.shard_ids = {1}, .version = "v1"});
  slow.handler_time = 5s;
  GatherRequest request = MakeRequest({0, 1});
  request.timeout = 30s;
  Observation& seen = Launch(request);
  cluster->RunFor(10ms);
  Register(1, {.shard_ids = {0, 1}, .version = "v2", .weight = UINT32_MAX});
  cluster->GetHost(0).AnnounceRestart();
  cluster->GetHost(0).Kill();
  ASSERT_TRUE(cluster->GetHost(0).Start());
  EXPECT_EQ(ExpectReplies(seen, {0, 1}), "v1");
}

TEST_F(ShardIdTest, PreferredHostsGetTheCallsUntilTheyFail) {
  StartCluster({.host_count = 13}, /*zone_count=*/3);
  for (HostId host = 1; host < 13; ++host) Register(host, {.shard_ids = {0}});
  GatherRequest request = MakeRequest({0});
  request.preferred_hosts = {11};
  for (int round = 0; round < 20; ++round) EXPECT_EQ(RunGather(request).results.at(0).host, 11);
  cluster->GetHost(11).Kill();
  for (int round = 0; round < 20; ++round) {
    Observation& seen = Launch(request);
    ExpectReplies(seen, {0});
    EXPECT_EQ(seen.results.at(0).host % 3, 0);
  }
}

// K1902
TEST_F(ShardIdTest, PreferredHostsInADistantZoneGetTheCalls) {
  constexpr HostId kHostCount = 12;
  StartCluster({.host_count = kHostCount}, /*zone_count=*/3);
  for (HostId host = 0; host < kHostCount; ++host) {
    Impairments impairments{.delay = 20ms};
    for (HostId peer = host % 3; peer < kHostCount; peer += 3)
      impairments.nearby_destinations.push_back(peer);
    cluster->GetFabric().SetImpairments(host, impairments);
    Register(host, {.shard_ids = {host / 3U % 2}});
  }
  cluster->RunFor(5s);
  GatherRequest request = MakeRequest({0, 1});
  request.timeout = 300ms;
  // Counts the replies from zone 1 to 100 gathers of each lead in `zone`.
  const auto count_replies = [&](HostId zone) {
    std::vector<Observation*> gathers;
    for (int index = 0; index < 400; ++index) {
      gathers.push_back(&Launch(request, zone + 3 * (index % 4)));
      cluster->RunFor(5ms);
    }
    int reply_count = 0;
    for (Observation* seen : gathers) {
      for (const auto& [index, result] : Finish(*seen).results) reply_count += result.host % 3 == 1;
    }
    return reply_count;
  };
  EXPECT_EQ(count_replies(0), 0);
  request.preferred_hosts = {1, 4, 7, 10};
  count_replies(0);
  EXPECT_EQ(count_replies(0), 800);
  request.preferred_hosts.clear();
  EXPECT_EQ(count_replies(1), 800);
}

// Hosts 0 to 2 lead, one in each zone, and the zones are 5 ms apart. Each other host serves one
// shard.
class ZoneTest : public ShardIdTest, public testing::WithParamInterface<int> {
 protected:
  struct Tally {
    int failed_count = 0;
    int reply_count = 0;
    int zone_reply_count = 0;
  };
  static constexpr size_t kShardCount = 16;

  void SetUp() override { StartZones(/*seed=*/1); }
  // The parameter is the number of a shard's replicas in each zone.
  void StartZones(uint64_t seed) {
    const size_t host_count = 3 + 3 * kShardCount * GetParam();
    StartCluster({.host_count = host_count, .seed = seed, .fabric = {.link_mbps = 10'000}},
                 /*zone_count=*/3);
    for (size_t host = 0; host < host_count; ++host) {
      Impairments impairments{.delay = 5ms};
      for (size_t peer = host % 3; peer < host_count; peer += 3)
        impairments.nearby_destinations.push_back(peer);
      cluster->GetFabric().SetImpairments(host, impairments);
    }
    for (HostId host = 3; host < host_count; ++host)
      Register(host, {.concurrency = 1, .shard_ids = {host / 3 % kShardCount}}).handler_time = 1ms;
    cluster->RunFor(5s);
  }
  // Each gather starts on one of `leads`. The tally is that of the ones in `zone`.
  Tally RunLoad(Duration duration, Duration interval, const std::vector<HostId>& leads = {0},
                int zone = 0) {
    std::vector<Observation*> gathers;
    Sampler sampler(1);
    for (const Time end = cluster->GetTime() + duration; cluster->GetTime() < end;) {
      const HostId lead = leads[sampler.DrawIndex(leads.size())];
      Observation& seen = Launch(MakeRequest(ListIds(0, kShardCount)), lead);
      if (lead % 3 == zone) gathers.push_back(&seen);
      cluster->RunFor(
          Duration(std::llround(-std::log(1 - sampler.DrawUniform()) * interval.count())));
    }
    Tally tally;
    for (Observation* seen : gathers) {
      tally.failed_count += Finish(*seen).updates.back().status != Status::kComplete;
      for (const auto& [index, result] : seen->results) {
        ++tally.reply_count;
        tally.zone_reply_count += result.host % 3 == zone;
      }
    }
    RecordProperty("tally", fmt::format("{} of {} gathers failed; {} of {} replies in the zone",
                                        tally.failed_count, gathers.size(), tally.zone_reply_count,
                                        tally.reply_count));
    return tally;
  }
  void SetZoneRunning(bool is_running) {
    for (HostId host = 3; host < cluster->GetOptions().host_count; host += 3) {
      if (is_running) {
        ASSERT_TRUE(cluster->GetHost(host).Start());
      } else {
        cluster->GetHost(host).Kill();
      }
    }
  }
};

TEST_P(ZoneTest, RepliesStayInTheZoneWhileItHasCapacity) {
  const Tally tally = RunLoad(2s, 2ms / GetParam());
  EXPECT_EQ(tally.failed_count, 0);
  EXPECT_GE(tally.zone_reply_count, 0.95 * tally.reply_count);
}

TEST_P(ZoneTest, OtherZonesTakeTheLoadThatExceedsIt) {
  RunLoad(500ms, 500us / GetParam());
  EXPECT_EQ(RunLoad(500ms, 500us / GetParam()).failed_count, 0);
}

// K1460.
TEST_P(ZoneTest, ThePortIsProbedOnlyThroughHostsOfItsZone) {
  std::array<int, 2> probe_counts{};  // By whether they cross zones.
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
      probe_counts[datagram.source % 3 != datagram.destination % 3] +=
          std::is_same_v<Message, QueueProbeFrame>;
    });
    return true;
  });
  RunLoad(200ms, 1ms);
  cluster->GetFabric().SetFilter(nullptr);
  EXPECT_GT(probe_counts[0], 0);
  EXPECT_EQ(probe_counts[1], 0);
}

TEST_P(ZoneTest, TheLossOfTheZonesReplicasFailsNoLaterGather) {
  RunLoad(500ms, 5ms);
  SetZoneRunning(false);
  RunLoad(1s, 5ms);
  EXPECT_EQ(RunLoad(4s, 5ms).failed_count, 0);
  SetZoneRunning(true);
  RunLoad(5s, 5ms);
  const Tally tally = RunLoad(1s, 5ms);
  EXPECT_GE(tally.zone_reply_count, 0.95 * tally.reply_count);
}

TEST_P(ZoneTest, AZoneThatLacksAShardDoesNotDriveOtherZonesFromTheirReplicas) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    StartZones(seed);
    for (HostId host = 3; host < cluster->GetOptions().host_count; host += 3) {
      if (host / 3 % kShardCount < 3) cluster->GetHost(host).Kill();
    }
    const std::vector<HostId> leads{0, 12, 15, 18, 21, 24, 1, 13, 2};
    RunLoad(1s, 3ms, leads);
    EXPECT_EQ(RunLoad(2s, 3ms, leads).failed_count, 0);
    const Tally tally = RunLoad(2s, 3ms, leads, /*zone=*/1);
    EXPECT_EQ(tally.failed_count, 0);
    EXPECT_GE(tally.zone_reply_count, 0.99 * tally.reply_count);
  }
}

INSTANTIATE_TEST_SUITE_P(ReplicasInEachZone, ZoneTest, testing::Values(1, 2));

}  // namespace
}  // namespace coflow
