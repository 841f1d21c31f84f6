// Lost requests are noticed early, and failovers do not multiply.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using FailoverTest = GatherTest;

TEST_F(FailoverTest, LostRequestIsRepeatedLongBeforeItsHandlerWouldEnd) {
  Start({.host_count = 9});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 950ms}; };
  const GatherRequest request{.timeout = 1s, .shards = MakeShards(8)};
  for (int index = 0; index < 3; ++index) ExpectComplete(Launch(request));
  bool was_dropped = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.destination != 5 || datagram.size < 200 || std::exchange(was_dropped, true);
  });
  ExpectComplete(Launch(request));
  EXPECT_EQ(GetLeadMetrics().losses_proven, 1);
}

// The host cannot tell when the stall ends, so it says that the call needs all of its time.
TEST_F(FailoverTest, LostReplyOfACallThatWaitedInAStallIsRepeated) {
  worker_count = 1;
  Start({.host_count = 3});
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id == 1 ? 200ms : 1ms};
  };
  for (int index = 0; index < 3; ++index) ExpectComplete(Launch({.timeout = 3s, .shards = {{1}}}));
  Launch({.id = 1, .timeout = 3s, .shards = {{1}}}, 2);
  cluster->RunFor(50ms);
  Observation& seen = Launch({.timeout = 3s, .shards = {{1}}});
  cluster->RunFor(140ms);
  cluster->GetFabric().SetFilter(
      [](const SimulatedDatagram& datagram) { return datagram.destination != 0; });
  cluster->RunFor(20ms);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram&) { return true; });
  const Time loss_time = cluster->GetTime();
  ExpectComplete(seen);
  EXPECT_LT(cluster->GetTime() - loss_time, 500ms);
  EXPECT_EQ(GetLeadMetrics().losses_proven, 1);
}

TEST_F(FailoverTest, LostRequestToAHostThatWasVeryLateIsRepeated) {
  Start({.host_count = 3});
  for (int index = 0; index < 20; ++index) ExpectComplete(Launch({.timeout = 1s, .shards = {{1}}}));
  cluster->GetHost(1).Pause();
  for (int index = 0; index < 3; ++index) Launch({.timeout = 3s, .shards = {{1}}});
  Observation& delayed = Launch({.timeout = 3s, .shards = {{1}}});
  cluster->RunFor(1s);
  cluster->GetHost(1).Resume();
  ExpectComplete(delayed);
  ASSERT_EQ(GetLeadMetrics().known_outliers, 1);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram&) { return false; });
  Observation& seen = Launch({.timeout = 500ms, .shards = {{1}}});
  cluster->RunFor(1ms);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram&) { return true; });
  ExpectComplete(seen);
}

// The parameter is true if the node dies with the handler, as an embedded one does.
class CrashingRequestTest : public GatherTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Embedded, CrashingRequestTest, testing::Bool());

TEST_P(CrashingRequestTest, RequestCrashesTwoReplicas) {
  Start({.host_count = 6});
  handler = [&](HostId id, const ServiceCall& call) {
    cluster->GetQueue().Schedule(cluster->GetTime() + 100us, [this, id] {
      GetParam() ? cluster->GetHost(id).Kill() : cluster->GetHost(id).StopClient();
    });
    return Answer{MakeReply(call), 1h};
  };
  RunGather({.timeout = 5s, .shards = MakeShards(1, 5)});
  EXPECT_EQ(calls.size(), 2);
}

TEST_F(FailoverTest, RequestThatStallsItsHandlerReachesTwoReplicas) {
  worker_count = 1;
  Start({.host_count = 6});
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id == 1 ? 1h : 1ms};
  };
  for (CoflowId id = 100; id > 0; --id) {
    Launch({.id = (id + 30) % 100, .timeout = 3s, .shards = MakeShards(1, 5)});
    cluster->RunFor(30ms);
  }
  EXPECT_EQ(
      std::ranges::count(calls, 1, [](const ReceivedCall& seen) { return seen.call.coflow_id; }),
      2);
}

TEST_F(FailoverTest, ReplicasThatWereDeadBeforeDoNotStopAFailover) {
  Start({.host_count = 6});
  for (const HostId host : {1, 2, 3, 4}) cluster->GetHost(host).Kill();
  ExpectComplete(Launch({.timeout = 5s, .shards = MakeShards(1, 5)}));
}

TEST_F(FailoverTest, ErrorOfEveryReplicaAddsFewCalls) {
  Start({.host_count = 4});
  handler = [](HostId, const ServiceCall&) {
    return Answer{tl::unexpected(Error{ErrorCode::kInternal, "failed"})};
  };
  for (int index = 0; index < 1000; ++index) RunGather({.timeout = 1s, .shards = MakeShards(1, 3)});
  EXPECT_LE(calls.size(), 1200);
}

TEST_F(FailoverTest, AnyNumberOfCallsLeaveAFailingZone) {
  Start({.host_count = 601, .fabric = {.link_mbps = 10'000}});
  handler = [&](HostId host, const ServiceCall& call) {
    return host <= 200 ? Answer{tl::unexpected(Error{ErrorCode::kInternal, "failed"})}
                       : Answer{MakeReply(call)};
  };
  for (int index = 0; index < 6; ++index)
    ExpectComplete(Launch({.timeout = 100ms, .shards = MakeShards(200, 3)}));
  EXPECT_GE(GetLeadMetrics().requests_failed_over, 200);
}

TEST_F(FailoverTest, CallsThatNeverRanFollowARollingRestart) {
  worker_count = 1;
  Start({.host_count = 3, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 1ms}; };
  Observation& seen = Launch({.timeout = 20s, .shards = std::vector<ReplicaList>(400, {1, 2})});
  for (const HostId host : {1, 2}) {
    cluster->RunFor(20ms);
    cluster->GetHost(host).StopClient();
    cluster->GetHost(host).StartClient();
    cluster->RunFor(5ms);
    Serve(host);
  }
  // Only a call that both processes held when they died may fail.
  EXPECT_GE(
      std::ranges::count_if(Finish(seen).results,
                            [](const auto& entry) { return entry.second.result.has_value(); }),
      396);
}

// The first replica stalls before it stops, so the lead has already moved the calls that waited
// there.
TEST_F(FailoverTest, CallsThatLeftAStalledReplicaReturnAfterItsRestart) {
  worker_count = 1;
  Start({.host_count = 3, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  HostId stalled_host = kUnknownHost;
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == stalled_host ? 1h : 20ms};
  };
  Observation& seen =
      Launch({.timeout = 40s,
              .shards = std::vector<ReplicaList>(400, {1, 2}),
              .preferences = std::vector<ReplicaPreference>(400, {.given_replicas = 1})});
  for (const HostId host : {1, 2}) {
    cluster->RunFor(500ms);
    stalled_host = host;
    cluster->RunFor(2s);
    stalled_host = kUnknownHost;
    cluster->GetHost(host).StopClient();
    cluster->GetHost(host).StartClient();
    cluster->RunFor(5ms);
    Serve(host);
  }
  EXPECT_GT(GetLeadMetrics().requests_moved, 100);
  EXPECT_GE(
      std::ranges::count_if(Finish(seen).results,
                            [](const auto& entry) { return entry.second.result.has_value(); }),
      396);
}

// The parameter is the number of tiers, of which each has three hosts.
class NestedFailoverTest : public GatherTest, public testing::WithParamInterface<HostId> {
 protected:
  // Every call fails. `start_gather` starts the nested gather of an aggregator on its host.
  void ExpectFiveLeafCalls(const std::function<void(GatherRequest, HostId)>& start_gather) {
    const HostId first_leaf = 3 * GetParam() - 2;
    Start({.host_count = first_leaf + 3U,
           .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
    handler = [&](HostId host, const ServiceCall& call) {
      const int tier = (host + 2) / 3;
      if (host < first_leaf) {
        const auto next = static_cast<HostId>(3 * tier + 1);
        start_gather(
            {.timeout = 5s,
             .shards = {{next, static_cast<HostId>(next + 1), static_cast<HostId>(next + 2)}},
             .parent_call_id = call.call_id},
            host);
      }
      return Answer{tl::unexpected(Error{ErrorCode::kInternal, "failed"}),
                    1ms * (1 << 2 * (GetParam() - tier))};
    };
    for (int index = 0; index < 2; ++index) {
      calls.clear();
      RunGather({.timeout = 10s, .shards = {{1, 2, 3}}});
      EXPECT_EQ(std::ranges::count_if(
                    calls, [&](const ReceivedCall& call) { return call.host >= first_leaf; }),
                1 + 4);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Tiers, NestedFailoverTest, testing::Values(2, 3, 4));

TEST_P(NestedFailoverTest, TiersShareFourFailovers) {
  ExpectFiveLeafCalls(
      [&](GatherRequest request, HostId host) { Launch(std::move(request), host); });
}

// K1916
TEST_P(NestedFailoverTest, GathersOfAnotherClientShareThemToo) {
  constexpr ClientId kOtherClient = 1000;
  uint64_t request_id = 0;
  ExpectFiveLeafCalls([&](GatherRequest request, HostId host_id) {
    SimulatedHost& host = cluster->GetHost(host_id);
    request.service = kTestService;
    request.requests = {MakeTestPayload(0, 200)};
    request.deadline = host.GetLocalTime() + request.timeout;
    host.GetNode().HandleRequest(host.GetLocalTime(), {kOtherClient, ++request_id}, kSimulatedUid,
                                 std::move(request));
    host.Wake();
  });
}

}  // namespace
}  // namespace coflow
