// What callers and handlers get, for each shape of gather.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

TEST_F(GatherTest, SmallRepliesCostTwoDatagramsEach) {
  Start({.host_count = 101, .fabric = {.link_mbps = 10'000}});
  ExpectComplete(Launch({.timeout = 50ms, .shards = MakeShards(100)}));
  cluster->RunFor(3s);
  // A probe of the port's queue has two responses. Three more probes measure the base round trip,
  // and have one each.
  EXPECT_EQ(GetFabricCounters().data_datagrams + GetFabricCounters().control_datagrams,
            200 + 3 * (GetLeadMetrics().queue_probes_sent - 3) + 2 * 3);
  EXPECT_GT(cluster->SumMetrics().requests_relayed, 50);
  EXPECT_EQ(cluster->SumMetrics().cached_calls, 0);
  EXPECT_EQ(cluster->SumMetrics().cached_reply_bytes, 0);
}

TEST_F(GatherTest, DeliversRepliesOfEverySizeFromAnyHost) {
  Start({.host_count = 3, .fabric = {.link_mbps = 10'000}});
  for (const uint64_t size : {size_t{0}, size_t{1}, size_t{1411}, size_t{1412}, size_t{1420},
                              size_t{50'000}, kMaxReplyBytes}) {
    reply_size = size;
    ExpectComplete(Launch({.timeout = 500ms, .shards = {{0}, {1}, {1}, {2}}}));
  }
}

TEST_F(GatherTest, LargeSharedRequestLeavesTheLeadOnceForEachRelay) {
  Start({.host_count = 17, .fabric = {.link_mbps = 1000}});
  const PayloadRef request = MakeTestPayload(7, kMaxRequestBytes);
  ExpectComplete(Launch({.timeout = 900ms, .shards = MakeShards(16), .requests = {request}}));
  ASSERT_THAT(calls, SizeIs(16));
  for (const ReceivedCall& received : calls) {
    EXPECT_EQ(ComputePayloadChecksum(received.call.payload), ComputePayloadChecksum(request));
  }
  EXPECT_LT(GetLeadMetrics().payload_bytes_sent, 4.2 * kMaxRequestBytes);
}

TEST_F(GatherTest, RelayForwardsALargeRequestOnlyWhileItsLeadLives) {
  Start({.host_count = 17});
  const GatherRequest request{
      .timeout = 3s, .shards = MakeShards(16), .requests = {MakeTestPayload(7, kMaxRequestBytes)}};
  ExpectComplete(Launch(request));
  EXPECT_LT(GetLeadMetrics().payload_bytes_sent, 4.2 * kMaxRequestBytes);

  // The request takes 360 ms to reach the relays, and then 270 ms to reach the other shards.
  Launch(request);
  cluster->RunFor(420ms);
  cluster->GetHost(0).Kill();
  cluster->RunFor(100ms);
  const uint64_t sent_bytes = cluster->SumMetrics().payload_bytes_sent;
  cluster->RunFor(1s);
  EXPECT_EQ(cluster->SumMetrics().payload_bytes_sent, sent_bytes);
}

TEST_F(GatherTest, EachShardGetsItsOwnRequestDespiteLoss) {
  Start({.host_count = 9});
  for (HostId host = 0; host < 9; ++host) cluster->GetFabric().SetImpairments(host, {.loss = 0.03});
  reply_size = 9000;
  GatherRequest request{.timeout = 900ms, .shards = MakeShards(8)};
  for (uint64_t index = 0; index < 8; ++index) {
    request.requests.push_back(MakeTestPayload(index, index * index * 1000));
  }
  for (int round = 0; round < 20; ++round) ExpectComplete(Launch(request));
  ASSERT_THAT(calls, SizeIs(160));
  for (const auto& [host, time, call] : calls) {
    EXPECT_EQ(ComputePayloadChecksum(call.payload),
              ComputePayloadChecksum(request.requests[host - 1]));
  }
}

TEST_F(GatherTest, MinReplyCountStopsEarlyAndCancelsTheOtherHandlers) {
  Start({.host_count = 5});
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == 3 ? 500ms : 1ms};
  };
  const Observation& seen =
      RunGather({.timeout = 900ms, .min_reply_count = 3, .shards = MakeShards(4)});
  EXPECT_EQ(seen.updates.back().miss_reason, MissReason::kEnoughReplies);
  EXPECT_THAT(seen.updates.back().absent_shards, ElementsAre(2));
  cluster->RunFor(1ms);
  EXPECT_THAT(cancelled_hosts, ElementsAre(3));
  EXPECT_EQ(GetLeadMetrics().gathers_missed, 0);
}

TEST_F(GatherTest, CancellationAndTheCallersExitReachEveryHandler) {
  Start({.host_count = 65, .fabric = {.link_mbps = 10'000}});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 500ms}; };
  const Observation& seen = Launch({.timeout = 900ms, .shards = MakeShards(64)});
  Launch({.timeout = 900ms, .shards = MakeShards(64)});
  cluster->RunFor(10ms);
  cluster->GetHost(0).Stop(seen.request_id);
  cluster->RunFor(1ms);
  EXPECT_THAT(cancelled_hosts, SizeIs(64));
  cluster->GetHost(0).StopClient();
  cluster->RunFor(1ms);
  EXPECT_THAT(cancelled_hosts, SizeIs(128));
}

TEST_F(GatherTest, LateHandlerIsAnnouncedBeforeTheDeadlineAndCancelledAtIt) {
  Start({.host_count = 3});
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == 2 ? 1s : 0s};
  };
  const Observation& seen = RunGather({.timeout = 100ms, .shards = MakeShards(2)});
  ASSERT_GE(seen.updates.size(), 2);
  const size_t notice_index = seen.updates.size() - 2;
  const GatherUpdate& notice = seen.updates[notice_index];
  EXPECT_TRUE(notice.at_risk || notice.status == Status::kDemoted);
  EXPECT_LT(seen.update_delays[notice_index], 100ms);
  EXPECT_EQ(seen.updates.back().miss_reason, MissReason::kDeadline);
  cluster->RunFor(1ms);
  EXPECT_THAT(cancelled_hosts, ElementsAre(2));
  EXPECT_THAT(calls, SizeIs(2));
}

TEST_F(GatherTest, ErrorIsTheResultOnlyIfEveryReplicaFails) {
  Start({.host_count = 5});
  handler = [&](HostId host, const ServiceCall& call) {
    if (host == 4) return Answer{MakeReply(call)};
    return Answer{tl::unexpected(Error{ErrorCode::kNotFound, "no index"})};
  };
  const Observation& seen = RunGather({.timeout = 100ms, .shards = MakeShards(2, 2)});
  EXPECT_EQ(seen.updates.back().miss_reason, MissReason::kShardFailed);
  EXPECT_EQ(seen.results.at(0).result.error().message, "no index");
  EXPECT_EQ(seen.results.at(1).host, 4);
  EXPECT_THAT(calls, SizeIs(4));
}

TEST_F(GatherTest, OnlyPermittedUsersReachAHandler) {
  Start({.host_count = 2});
  cluster->GetHost(1).SetUid(2000);
  Serve(1, {.allowed_uids = {3000}});
  const auto call_as = [&](uint32_t uid, uint32_t owner_uid) -> std::optional<ErrorCode> {
    cluster->GetHost(0).SetUid(uid);
    const Result<PayloadRef>& result =
        RunGather({.service_owner_uid = owner_uid, .timeout = 50ms, .shards = {{1}}})
            .results.at(0)
            .result;
    return result ? std::nullopt : std::optional(result.error().code);
  };
  EXPECT_EQ(call_as(4000, 2000), ErrorCode::kPermissionDenied);
  EXPECT_EQ(call_as(4000, 4000), ErrorCode::kNotFound);
  EXPECT_THAT(calls, SizeIs(0));
  for (const uint32_t uid : {0, 2000, 3000}) EXPECT_EQ(call_as(uid, 2000), std::nullopt);
}

TEST_F(GatherTest, RefusesUnknownHostsAndWorkBeyondItsTables) {
  Start({.host_count = 2, .node = {.max_coflow_count = 2}});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 10ms}; };
  EXPECT_EQ(RunGather({.timeout = 50ms, .shards = {{9}}}).error, ErrorCode::kInvalidArgument);
  const Observation& seen = RunGather({.timeout = 50ms, .shards = {{1}, {1}, {1}}});
  EXPECT_EQ(seen.results.at(2).result.error().code, ErrorCode::kResourceExhausted);

  // Calls whose replies have been sent make room for new ones.
  Observation& first = Launch({.timeout = 50ms, .shards = {{1}}});
  Observation& second = Launch({.timeout = 50ms, .shards = {{1}}});
  EXPECT_EQ(RunGather({.timeout = 50ms, .shards = {{1}}}).error, ErrorCode::kResourceExhausted);
  ExpectComplete(first);
  ExpectComplete(second);
}

TEST_F(GatherTest, ReplyCacheStaysWithinTheMemoryQuota) {
  Start({.host_count = 2, .node = {.memory_quota_bytes = 100'000}});
  reply_size = 30'000;
  for (int round = 0; round < 10; ++round) {
    ExpectComplete(Launch({.timeout = 30s, .shards = {{1}}}));
    EXPECT_LE(cluster->SumMetrics().cached_reply_bytes, 60'000);
  }
}

TEST_F(GatherTest, UnansweredRequestsStayWithinTheMemoryQuota) {
  Start({.host_count = 2, .node = {.memory_quota_bytes = 100'000}});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 1h}; };
  const GatherRequest request{
      .timeout = 30s, .shards = {{1}}, .requests = {MakeTestPayload(0, 60'000)}};
  Launch(request);
  cluster->RunFor(100ms);
  EXPECT_EQ(RunGather(request).results.at(0).result.error().code, ErrorCode::kResourceExhausted);
}

TEST_F(GatherTest, LeadLimitsTheRequestBytesOfItsRunningGathers) {
  Start({.host_count = 46, .node = {.memory_quota_bytes = 100'000}});
  handler = [&](HostId, const ServiceCall& call) { return Answer{MakeReply(call), 500ms}; };
  const GatherRequest request{.timeout = 30s,
                              .shards = MakeShards(45),
                              .requests = std::vector(45, MakeTestPayload(0, 10'000))};
  Observation& first = Launch(request);
  EXPECT_EQ(RunGather(request).error, ErrorCode::kResourceExhausted);
  ExpectComplete(first);
  EXPECT_EQ(RunGather(request).error, std::nullopt);
}

TEST_F(GatherTest, SlewedClocksNeitherShedNorStallGathers) {
  Start({.host_count = 9, .max_clock_skew = 0.083});
  for (int round = 0; round < 1000; ++round) {
    ExpectComplete(Launch({.timeout = 50ms, .shards = MakeShards(8)}));
    cluster->RunFor(2ms);
  }
  reply_size = 4'000'000;
  ExpectComplete(Launch({.timeout = 4s, .shards = MakeShards(8)}));
}

TEST_F(GatherTest, StoppedServiceFailsOverAtOnce) {
  Start({.host_count = 3, .node = {.gather = {.hedge_share = 0, .hedge_burst_count = 0}}});
  handler = [&](HostId host, const ServiceCall& call) {
    return Answer{MakeReply(call), host == 1 ? 1h : 0s};
  };
  Observation& seen = Launch({.timeout = 900ms, .shards = {{1, 2}}});
  cluster->RunFor(5ms);
  cluster->GetHost(1).StopClient();
  ExpectComplete(seen);
  EXPECT_LT(seen.update_delays.back(), 7ms);
}

TEST_F(GatherTest, RestartedSenderNeverYieldsAMixtureOfTwoRuns) {
  Start({.host_count = 2});
  handler = [&](HostId, const ServiceCall&) {
    return Answer{MakeTestPayload(calls.size(), 500'000)};
  };
  Observation& seen = Launch({.timeout = 900ms, .shards = {{1}}});
  cluster->RunFor(20ms);
  ASSERT_GT(GetLeadMetrics().payload_bytes_received, 100'000);
  cluster->GetHost(1).Kill();
  ASSERT_TRUE(cluster->GetHost(1).Start());
  ASSERT_EQ(Finish(seen).updates.back().status, Status::kComplete);
  EXPECT_EQ(ComputePayloadChecksum(*seen.results.at(0).result),
            ComputePayloadChecksum(MakeTestPayload(2, 500'000)));
  EXPECT_EQ(GetLeadMetrics().checksum_failures, 0);
}

}  // namespace
}  // namespace coflow
