// A gather that has a port to itself is neither demoted nor starved.
#include <algorithm>

#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class IdlePortTest : public GatherTest {
 protected:
  static bool WasDemoted(const Observation& seen) {
    return std::ranges::count(seen.updates, Status::kDemoted, &GatherUpdate::status) > 0;
  }
  // Host 0 starts gathers that need 8.5 s of a port of host 1, and is killed.
  void AbandonGathers(uint64_t request_size) {
    Start({.host_count = 3, .fabric = {.link_mbps = 100}});
    const PayloadRef request = MakeTestPayload(0, request_size);
    for (int index = 0; index < 100; ++index)
      Launch({.timeout = 12s, .shards = {{1}}, .requests = {request}});
    cluster->RunFor(500ms);
    cluster->GetHost(0).Kill();
  }
  // The same gathers, for another client of `lead` that does not read their replies.
  void StartGathersOfASlowCaller(HostId lead) {
    constexpr ClientId kSlowClient = 1000;
    reply_size = 1'000'000;
    Start({.host_count = 3, .fabric = {.link_mbps = 100}});
    SimulatedHost& host = cluster->GetHost(lead);
    for (uint64_t request_id = 1; request_id <= 100; ++request_id) {
      host.GetNode().HandleRequest(host.GetLocalTime(), {kSlowClient, request_id}, kSimulatedUid,
                                   GatherRequest{.service = kTestService,
                                                 .deadline = host.GetLocalTime() + 12s,
                                                 .timeout = 12s,
                                                 .shards = {{1}},
                                                 .requests = {MakeTestPayload(0, 200)}});
    }
    host.Wake();
    cluster->RunFor(500ms);
    host.GetNode().SetClientSlow(kSlowClient, true);
    host.Wake();
  }
  // Host 2 runs one gather at a time, until the deadline of the abandoned ones has passed.
  int CountDemotedGathers(uint64_t request_size, size_t shard_count, Duration timeout) {
    cluster->RunFor(2s);
    int demoted_count = 0;
    for (const Time end_time = cluster->GetTime() + 10s; cluster->GetTime() < end_time;) {
      Observation& seen =
          Launch({.timeout = timeout,
                  .shards = std::vector<ReplicaList>(shard_count, {1}),
                  .requests = std::vector(shard_count, MakeTestPayload(0, request_size))},
                 2);
      ExpectComplete(seen);
      demoted_count += WasDemoted(seen);
    }
    return demoted_count;
  }
};

TEST_F(IdlePortTest, RequestsOfADeadLeadDemoteNoBulkGather) {
  AbandonGathers(1'000'000);
  EXPECT_EQ(CountDemotedGathers(1'000'000, 8, 5s), 0);
}

TEST_F(IdlePortTest, RequestsOfADeadLeadDemoteNoQuery) {
  AbandonGathers(1'000'000);
  EXPECT_EQ(CountDemotedGathers(1'000'000, 3, 800ms), 0);
}

TEST_F(IdlePortTest, RequestsOfARestartedLeadDemoteNoGather) {
  AbandonGathers(1'000'000);
  ASSERT_TRUE(cluster->GetHost(0).Start());
  EXPECT_EQ(CountDemotedGathers(1'000'000, 8, 5s), 0);
}

TEST_F(IdlePortTest, RepliesToADeadLeadDemoteNoGather) {
  reply_size = 1'000'000;
  AbandonGathers(200);
  EXPECT_EQ(CountDemotedGathers(200, 8, 5s), 0);
}

TEST_F(IdlePortTest, RepliesToARestartedLeadDemoteNoGather) {
  reply_size = 1'000'000;
  AbandonGathers(200);
  ASSERT_TRUE(cluster->GetHost(0).Start());
  EXPECT_EQ(CountDemotedGathers(200, 8, 5s), 0);
}

TEST_F(IdlePortTest, RepliesForASlowCallerDemoteNoGatherOfAnotherLead) {
  StartGathersOfASlowCaller(0);
  EXPECT_EQ(CountDemotedGathers(200, 8, 5s), 0);
}

TEST_F(IdlePortTest, RepliesForASlowCallerDemoteNoGatherOfTheSameLead) {
  StartGathersOfASlowCaller(2);
  EXPECT_EQ(CountDemotedGathers(200, 8, 5s), 0);
}

TEST_F(IdlePortTest, RequestsOfAPausedLeadArriveAfterItResumes) {
  Start({.host_count = 2, .fabric = {.link_mbps = 100}});
  Observation& seen = Launch({.timeout = 12s,
                              .shards = std::vector<ReplicaList>(8, {1}),
                              .requests = std::vector(8, MakeTestPayload(0, 1'000'000))});
  cluster->RunFor(200ms);
  cluster->GetHost(0).Pause();
  cluster->RunFor(3s);
  cluster->GetHost(0).Resume();
  ExpectComplete(seen);
  EXPECT_FALSE(WasDemoted(seen));
}

// The parameter is the simulator's seed.
class JitteredPortTest : public IdlePortTest, public testing::WithParamInterface<int> {};

TEST_P(JitteredPortTest, OnlyGatherIsNotStarved) {
  Start(
      {.host_count = 5, .seed = static_cast<uint64_t>(GetParam()), .fabric = {.link_mbps = 1000}});
  for (HostId host = 0; host < 5; ++host)
    cluster->GetFabric().SetImpairments(host, {.delay = 1ms, .jitter = 2ms});
  std::vector<ReplicaList> shards;
  for (HostId index = 0; index < 60; ++index)
    shards.push_back({static_cast<HostId>(1 + index % 4)});
  for (int index = 0; index < 40; ++index) {
    reply_size = 5000;
    for (int count = 0; count < 5; ++count)
      ExpectComplete(Launch({.timeout = 1s, .shards = MakeShards(4)}));
    reply_size = 140'000;
    ExpectComplete(Launch({.timeout = 1s, .shards = shards}));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, JitteredPortTest, testing::Range(1, 9));

}  // namespace
}  // namespace coflow
