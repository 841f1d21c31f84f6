// Retries, relays, hedging and failover.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

TEST_F(GatherTest, RetriesBypassARelayThatForwardsNothing) {
  Start({.host_count = 101, .fabric = {.link_mbps = 10'000}});
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source == 0 || datagram.destination == 0;
  });
  ExpectComplete(Launch({.timeout = 100ms, .shards = MakeShards(100)}));
  EXPECT_EQ(calls.size(), 100);
}

TEST_F(GatherTest, FirstRequestAfterAHandshakeNeedsNoSecondGrant) {
  Start({.host_count = 2});
  cluster->RunFor(1h);
  cluster->GetHost(1).Kill();
  ASSERT_TRUE(cluster->GetHost(1).Start());
  cluster->RunFor(10s);
  ExpectComplete(Launch({.timeout = 100ms, .shards = {{1}}}));
  EXPECT_EQ(GetLeadMetrics().grants_sent, 0);
}

TEST_F(GatherTest, SlowHandlersAreNotPolledOnceTheirLatencyIsKnown) {
  Start({.host_count = 41, .fabric = {.link_mbps = 10'000}});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 60ms}; };
  ExpectComplete(Launch({.timeout = 200ms, .shards = MakeShards(40)}));
  const uint64_t retry_count = GetLeadMetrics().requests_retried;
  ExpectComplete(Launch({.timeout = 200ms, .shards = MakeShards(40)}));
  EXPECT_EQ(GetLeadMetrics().requests_retried, retry_count);
}

TEST_F(GatherTest, StalledReplicaIsHedgedAndThenAvoided) {
  Start({.host_count = 41, .fabric = {.link_mbps = 10'000}});
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == 5 ? 500ms : 1ms};
  };
  for (int round = 0; round < 30; ++round) {
    Observation& seen = Launch({.timeout = 50ms, .shards = MakeShards(20, 2)});
    ExpectComplete(seen);
    EXPECT_EQ(seen.results.at(4).host, 25);
  }
  EXPECT_THAT(GetLeadMetrics().requests_hedged, testing::AllOf(testing::Ge(1), testing::Le(6)));
}

TEST_F(GatherTest, DeadReplicaIsAvoidedUntilItReturns) {
  Start({.host_count = 3, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  const GatherRequest request{.timeout = 200ms, .shards = {{1, 2}}};
  ExpectComplete(Launch(request));
  cluster->GetHost(1).Kill();
  for (int round = 0; round < 5; ++round) ExpectComplete(Launch(request));
  EXPECT_EQ(GetLeadMetrics().requests_failed_over, 1);

  ASSERT_TRUE(cluster->GetHost(1).Start());
  cluster->RunFor(60s);
  const HostId first_host = RunGather(request).results.at(0).host;
  EXPECT_EQ(first_host + RunGather(request).results.at(0).host, 1 + 2);
}

TEST_F(GatherTest, SlowdownOfEveryReplicaAddsLittleLoad) {
  Start({.host_count = 121, .fabric = {.link_mbps = 10'000}});
  const GatherRequest request{.timeout = 100ms, .shards = MakeShards(40, 3)};
  for (int round = 0; round < 5; ++round) ExpectComplete(Launch(request));
  calls.clear();
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), calls.size() * 7919 % 200 * 1ms};
  };
  for (int round = 0; round < 200; ++round) RunGather(request);
  EXPECT_LE(calls.size(), 200 * 40 * 1.05);
}

TEST_F(GatherTest, HedgesThatNeverWinBecomeRare) {
  Start({.host_count = 3, .fabric = {.link_mbps = 10'000}});
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id % 12 == 0 ? 20ms : 1ms};
  };
  const auto count_hedges = [&](CoflowId gather_count) {
    const uint64_t earlier_count = GetLeadMetrics().requests_hedged;
    for (CoflowId id = 1; id <= gather_count; ++id) {
      ExpectComplete(Launch({.id = id, .timeout = 100ms, .shards = {{1, 2}}}));
    }
    return GetLeadMetrics().requests_hedged - earlier_count;
  };
  EXPECT_GE(count_hedges(3000), 30);
  EXPECT_LE(count_hedges(2000), 2000 * 0.01);
}

TEST_F(GatherTest, CutOffLeadSendsFewRetriesAndResumesAfterTheHeal) {
  Start({.host_count = 401, .fabric = {.link_mbps = 10'000}});
  const GatherRequest request{.timeout = 900ms, .shards = MakeShards(400)};
  ExpectComplete(Launch(request));
  cluster->GetFabric().Partition({0});
  Observation& seen = Launch(request);
  cluster->RunFor(500ms);
  EXPECT_LT(GetLeadMetrics().requests_retried, 200);
  cluster->GetFabric().HealPartitions();
  ExpectComplete(seen);
  EXPECT_LT(seen.update_delays.back(), 600ms);
}

// K1871
TEST_F(GatherTest, ShardsWithTheSameReplicasAreSpreadOverThem) {
  Start({.host_count = 4});
  ExpectComplete(Launch({.timeout = 1s, .shards = std::vector(12, ReplicaList{1, 2, 3})}));
  for (const HostId host : {1, 2, 3})
    EXPECT_EQ(std::ranges::count(calls, host, &ReceivedCall::host), 4) << host;
}

// K1952
TEST_F(GatherTest, LongCallsStaySpreadWhileOneReplicaLacksTheWorkersForAll) {
  worker_count = 8;
  Start({.host_count = 4});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 600ms}; };
  for (int index = 0; index < 30; ++index)
    ExpectComplete(Launch({.timeout = 1s, .shards = std::vector(12, ReplicaList{1, 2, 3})}));
}

// K2211
TEST_F(GatherTest, ShardsOfASilentReplicaAreSpreadOverTheOthers) {
  for (const ReplicaSet given_replicas : {0, 1}) {
    SCOPED_TRACE(int{given_replicas});
    Start({.host_count = 4});
    const GatherRequest request{
        .timeout = 1s,
        .shards = std::vector(12, ReplicaList{1, 2, 3}),
        .preferences = std::vector(12, ReplicaPreference{.given_replicas = given_replicas})};
    ExpectComplete(Launch(request));
    cluster->GetHost(1).Kill();
    // The first gather fails over, and the later ones skip the host.
    for (int index = 0; index < 4; ++index) {
      calls.clear();
      ExpectComplete(Launch(request));
      for (const HostId host : {2, 3})
        EXPECT_EQ(std::ranges::count(calls, host, &ReceivedCall::host), 6) << "gather " << index;
    }
  }
}

// K1872
TEST_F(GatherTest, LaterPhasesDoNotTakeTheTurnsOfFirstPhases) {
  Start({.host_count = 3});
  for (int query = 0; query < 10; ++query) {
    ExpectComplete(Launch({.timeout = 1s, .shards = {{1, 2}}}));
    const HostId host = calls.back().host;
    ExpectComplete(
        Launch({.timeout = 1s,
                .shards = {{1, 2}},
                .preferences = {{.given_replicas = static_cast<ReplicaSet>(1 << (host - 1))}}}));
    EXPECT_EQ(calls.back().host, host);
  }
  EXPECT_EQ(std::ranges::count(calls, 1, &ReceivedCall::host), 10);
}

}  // namespace
}  // namespace coflow
