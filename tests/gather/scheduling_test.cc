// How gathers share the ports of their lead and of their senders.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

// At 100 Mbps, 100 replies of 10 KB take 87 ms.
TEST_F(GatherTest, GatherThatDoesNotFitIsDemotedAfterOnlyItsSample) {
  Start({.host_count = 101});
  reply_size = 10'000;
  Observation& first = Launch({.id = 1, .timeout = 110ms, .shards = MakeShards(100)});
  cluster->RunFor(20ms);
  const Observation& second = Launch({.id = 2, .timeout = 100ms, .shards = MakeShards(100)});
  cluster->RunFor(20ms);
  ASSERT_EQ(second.updates.size(), 1);
  EXPECT_EQ(second.updates.front().status, Status::kDemoted);
  EXPECT_EQ(std::ranges::count(calls, 2, [](const auto& entry) { return entry.call.coflow_id; }),
            GatherParameters().sample_size);
  ExpectComplete(first);
}

TEST_F(GatherTest, EarlierDeadlineOvertakesARunningGather) {
  Start({.host_count = 101});
  reply_size = 10'000;
  Observation& large = Launch({.timeout = 300ms, .shards = MakeShards(100)});
  cluster->RunFor(10ms);
  ExpectComplete(Launch({.timeout = 25ms, .shards = MakeShards(20)}));
  EXPECT_FALSE(large.HasEnded());
  ExpectComplete(large);
}

TEST_F(GatherTest, SenderProposesDemotionWhenItsOwnPortIsFull) {
  Start({.host_count = 3});
  reply_size = 1'000'000;
  SimulatedHost& other_caller = cluster->GetHost(2);
  other_caller.Submit(GatherRequest{.service = kTestService,
                                    .deadline = other_caller.GetLocalTime() + 100ms,
                                    .timeout = 100ms,
                                    .shards = {{1}},
                                    .requests = {MakeTestPayload(0, 10)}});
  cluster->RunFor(10ms);
  const Observation& seen = RunGather({.timeout = 120ms, .shards = {{1}}});
  EXPECT_EQ(seen.updates.front().status, Status::kDemoted);
  EXPECT_LT(seen.update_delays.front(), 5ms);
  EXPECT_EQ(other_caller.GetMetrics().gathers_completed, 1);
}

TEST_F(GatherTest, SlowHandlersComputeWhileTheGatherWaitsForItsTurn) {
  Start({.host_count = 101});
  reply_size = 10'000;
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id == 1 && host % 10 == 0 ? 120ms : 0ms};
  };
  ExpectComplete(Launch({.id = 1, .timeout = 400ms, .shards = MakeShards(100)}));
  Observation& first = Launch({.id = 0, .timeout = 110ms, .shards = MakeShards(100)});
  cluster->RunFor(5ms);
  ExpectComplete(Launch({.id = 1, .timeout = 200ms, .shards = MakeShards(100)}));
  ExpectComplete(first);
}

TEST_F(GatherTest, HandlersThatEndTogetherDoNotOverflowThePort) {
  Start({.host_count = 401, .fabric = {.link_mbps = 1000}});
  reply_size = 12'000;
  Time end_time;
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), std::max(end_time - cluster->GetTime(), Duration::zero())};
  };
  for (int round = 0; round < 6; ++round) {
    end_time = cluster->GetTime() + 60ms;
    ExpectComplete(Launch({.timeout = 300ms, .shards = MakeShards(400)}));
  }
  EXPECT_EQ(GetFabricCounters().port_drops, 0);
}

// The handlers of each gather take their own time, so that all replies are ready together.
TEST_F(GatherTest, GathersWithDifferentHandlerTimesDoNotCollide) {
  Start({.host_count = 201, .fabric = {.link_mbps = 10'000}});
  reply_size = 12'000;
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), 30ms - 5ms * call.coflow_id + host * 37 % 200 * 5us};
  };
  for (int round = 0; round < 3; ++round) {
    std::vector<Observation*> gathers;
    for (CoflowId id = 0; id < 4; ++id) {
      gathers.push_back(&Launch({.id = id, .timeout = 60ms, .shards = MakeShards(200)}));
      cluster->RunFor(5ms);
    }
    for (Observation* gather : gathers) ExpectComplete(*gather);
  }
  EXPECT_LT(GetFabricCounters().port_drops, cluster->SumMetrics().data_datagrams_sent / 300);
}

TEST_F(GatherTest, GathersThatAwaitSlowHandlersDoNotFillThePlan) {
  Start({.host_count = 3,
         .fabric = {.link_mbps = 10'000},
         .node = {.gather = {.max_planned_count = 8, .max_idle_planned_count = 2}}});
  reply_size = 100;
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == 1 ? 0ms : 60ms};
  };
  std::vector<Observation*> gathers(100);
  for (Observation*& gather : gathers)
    gather = &Launch({.timeout = 100ms, .shards = MakeShards(2)});
  for (Observation* gather : gathers) ExpectComplete(*gather);
}

TEST_F(GatherTest, GatherThatWaitsForThePlanIsDemotedBeforeItsDeadline) {
  Start({.host_count = 3, .node = {.gather = {.max_planned_count = 1}}});
  reply_size = 1'000'000;
  Observation& first = Launch({.timeout = 500ms, .shards = MakeShards(2)});
  cluster->RunFor(1ms);
  const Observation& second = RunGather({.timeout = 50ms, .shards = MakeShards(2)});
  EXPECT_EQ(second.updates.front().status, Status::kDemoted);
  EXPECT_LT(second.update_delays.front(), 50ms);
  EXPECT_EQ(calls.size(), 2);
  ExpectComplete(first);
}

TEST_F(GatherTest, LostReplyIsTimedByItsOwnGather) {
  Start({.host_count = 41, .fabric = {.link_mbps = 10'000}});
  handler = [&](HostId, const ServiceCall& call) {
    return Answer{MakeReply(call), call.coflow_id == 1 ? 100ms : 1ms};
  };
  ExpectComplete(Launch({.id = 1, .timeout = 300ms, .shards = MakeShards(40)}));
  bool was_dropped = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.source != 7 || datagram.size < reply_size || std::exchange(was_dropped, true);
  });
  Observation& seen = Launch({.timeout = 300ms, .shards = MakeShards(40)});
  ExpectComplete(seen);
  EXPECT_TRUE(was_dropped);
  EXPECT_LT(seen.update_delays.back(), 10ms);
}

TEST_F(GatherTest, LostLastDatagramOfAWholeGrantIsRequestedAlone) {
  Start({.host_count = 2, .fabric = {.link_mbps = 10'000}});
  reply_size = 4000;
  int datagram_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.source != 1 || datagram.size < 1000 || ++datagram_count != 3;
  });
  Observation& seen = Launch({.timeout = 300ms, .shards = MakeShards(1)});
  ExpectComplete(seen);
  EXPECT_EQ(datagram_count, 4);
  EXPECT_EQ(GetLeadMetrics().payload_bytes_received, reply_size);
  EXPECT_EQ(GetLeadMetrics().requests_retried, 0);
  EXPECT_LT(seen.update_delays.back(), 5ms);
}

TEST_F(GatherTest, PacedRequestsToOneHostShareAFrame) {
  Start({.host_count = 5, .fabric = {.link_mbps = 10'000}});
  std::vector<ReplicaList> shards;
  for (HostId index = 0; index < 120; ++index)
    shards.push_back({static_cast<HostId>(1 + index % 4)});
  for (int count = 0; count < 8; ++count)
    ExpectComplete(Launch({.timeout = 300ms, .shards = shards}));
  calls.clear();
  ExpectComplete(Launch({.timeout = 300ms, .shards = shards}));
  std::set<std::pair<HostId, Time>> arrivals;
  for (const ReceivedCall& call : calls) arrivals.emplace(call.host, call.time);
  EXPECT_EQ(arrivals.size(), 4);
}

TEST_F(GatherTest, GapInARequestIsRepairedWithoutATimeout) {
  Start({.host_count = 2, .fabric = {.link_mbps = 10'000}});
  int full_datagram_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.size < 1400 || ++full_datagram_count != 2;
  });
  Observation& seen =
      Launch({.timeout = 50ms, .shards = MakeShards(1), .requests = {MakeTestPayload(0, 8192)}});
  ExpectComplete(seen);
  EXPECT_GT(full_datagram_count, 5);
  EXPECT_LT(seen.update_delays.back(), 1ms);
}

TEST_F(GatherTest, LostFirstDatagramOfAReplyIsRepairedWithoutATimeout) {
  Start({.host_count = 2, .fabric = {.link_mbps = 10'000}});
  reply_size = 2000;
  bool was_dropped = false;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    return datagram.size < 1400 || std::exchange(was_dropped, true);
  });
  Observation& seen = Launch({.timeout = 300ms, .shards = MakeShards(1)});
  ExpectComplete(seen);
  EXPECT_TRUE(was_dropped);
  EXPECT_LT(seen.update_delays.back(), 2ms);
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(GatherTest, WideGathersWithLargeRequestsCompleteDespiteLoss) {
  Start({.host_count = 301, .fabric = {.link_mbps = 1000, .rtt = 1ms, .jitter = 500us}});
  cluster->GetFabric().ChangeImpairments([](Impairments& link) { link.loss = 0.02; });
  reply_size = 2000;
  int complete_count = 0;
  for (int index = 0; index < 20; ++index) {
    const Observation& seen = RunGather(
        {.timeout = 50ms, .shards = MakeShards(300), .requests = {MakeTestPayload(0, 8000)}});
    complete_count += seen.updates.back().status == Status::kComplete;
  }
  EXPECT_GE(complete_count, 19);
}

TEST_F(GatherTest, ManySlowCallsCostFewRetries) {
  Start({.host_count = 201, .fabric = {.link_mbps = 10'000}});
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host % 5 == 0 ? 200ms : 1ms};
  };
  ExpectComplete(Launch({.timeout = 300ms, .shards = MakeShards(200)}));
  EXPECT_LT(GetLeadMetrics().requests_retried, 40);
}

TEST_F(GatherTest, LargeEarlierGathersDoNotDemoteASmallOne) {
  Start({.host_count = 9});
  reply_size = 500'000;
  for (int round = 0; round < 5; ++round)
    ExpectComplete(Launch({.timeout = 1s, .shards = MakeShards(8)}));
  reply_size = 1000;
  ExpectComplete(Launch({.timeout = 50ms, .shards = MakeShards(8)}));
  EXPECT_EQ(GetLeadMetrics().gathers_demoted, 0);
}

}  // namespace
}  // namespace coflow
