// All roles of a host share memory_quota_bytes, and none of them can block another.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class SharedQuotaTest : public GatherTest {
 protected:
  static constexpr uint64_t kQuotaBytes = 8 << 20;
  static constexpr uint64_t kRequestBytes = 100'000;
  static constexpr HostId kShardCount = 20;

  void SetUp() override {
    handler = [this](HostId host, const ServiceCall& call) {
      return Answer{MakeReply(call), host == 0 ? 1h : 0h};
    };
    cluster = std::make_unique<SimulatedCluster>(
        SimulatedClusterOptions{.host_count = kShardCount + 1,
                                .fabric = {.link_mbps = 1000},
                                .node = {.memory_quota_bytes = kQuotaBytes}});
    for (HostId host = 0; host <= kShardCount; ++host) Serve(host, {.allow_all_users = true});
    cluster->RunFor(1s);
  }
  // The call stays unanswered on host 0 until its deadline.
  Observation& StartCall(HostId lead) {
    GatherRequest request{
        .timeout = 10s, .shards = {{0}}, .requests = {MakeTestPayload(0, kRequestBytes)}};
    request.service_owner_uid = kSimulatedUid;
    Observation& seen = Launch(request, lead);
    cluster->RunFor(5ms);
    return seen;
  }
  // Returns the bytes of the requests that host 0 accepted before it refused one.
  uint64_t FillWithCalls(HostId lead) {
    uint64_t size = 0;
    while (size < 2 * kQuotaBytes && StartCall(lead).results.empty()) size += kRequestBytes;
    return size;
  }
  // The peak of the bytes that host 0 has received for flows of `reply_size` that are incomplete.
  uint64_t MeasurePeakPartialBytes(uint64_t flow_count) {
    const NodeMetrics initial = GetLeadMetrics();
    uint64_t peak_size = 0;
    uint64_t verified_count = 0;
    for (int step = 0; step < 5000 && verified_count < flow_count; ++step) {
      cluster->RunFor(1ms);
      const NodeMetrics metrics = GetLeadMetrics();
      verified_count = metrics.flows_verified - initial.flows_verified;
      peak_size =
          std::max(peak_size, metrics.payload_bytes_received - initial.payload_bytes_received -
                                  verified_count * reply_size);
    }
    EXPECT_EQ(verified_count, flow_count);
    return peak_size;
  }
  void StartStoredFanIn() {
    CoflowOptions options{.id = 1, .timeout = 1s};
    for (HostId host = 1; host <= kShardCount; ++host) options.flows.push_back({host, 0, host});
    const CoflowSpec spec = *cluster->GetHost(0).CreateSpec(options);
    cluster->GetHost(0).Submit(OpenRequest{spec, options.flows});
    for (HostId host = 1; host <= kShardCount; ++host)
      cluster->GetHost(host).Submit(MakeSendRequest(spec, host, FlowContent{host, reply_size}, 0));
  }
};

TEST_F(SharedQuotaTest, CallsAndReplies) {
  const uint64_t call_bytes = FillWithCalls(1);
  reply_size = 500'000;
  Observation& seen = Launch({.timeout = 5s, .shards = MakeShards(kShardCount)});
  EXPECT_LE(call_bytes + MeasurePeakPartialBytes(kShardCount), kQuotaBytes);
  ExpectComplete(seen);
}

TEST_F(SharedQuotaTest, RepliesAndStoredFlows) {
  reply_size = 500'000;
  Observation& seen = Launch({.timeout = 5s, .shards = MakeShards(kShardCount)});
  StartStoredFanIn();
  EXPECT_LE(MeasurePeakPartialBytes(2 * kShardCount), kQuotaBytes);
  ExpectComplete(seen);
}

TEST_F(SharedQuotaTest, CallsAndArrivingRequests) {
  const uint64_t call_bytes = FillWithCalls(1);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 2 || datagram.GetPlaintext().size() < 300;
  });
  cluster->GetHost(2).SetUid(kSimulatedUid + 1);
  const uint64_t arriving_bytes = FillWithCalls(2);
  EXPECT_GT(arriving_bytes, 0);
  EXPECT_LE(call_bytes + arriving_bytes, kQuotaBytes);
  cluster->GetFabric().SetFilter(nullptr);
  cluster->RunFor(15s);
  EXPECT_EQ(FillWithCalls(2), call_bytes);
}

TEST_F(SharedQuotaTest, OneUserHasOneShareForCallsAndArrivingRequests) {
  FillWithCalls(1);
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source != 2 || datagram.GetPlaintext().size() < 300;
  });
  FillWithCalls(2);
  cluster->GetHost(3).SetUid(kSimulatedUid + 1);
  EXPECT_GE(FillWithCalls(3), kQuotaBytes / 8);
}

// The calls could be waiting for this gather.
TEST_F(SharedQuotaTest, FlowsArriveWhileCallsFillTheQuota) {
  FillWithCalls(1);
  cluster->GetHost(2).SetUid(kSimulatedUid + 1);
  FillWithCalls(2);
  cluster->GetHost(2).SetUid(kSimulatedUid);
  reply_size = 1'000'000;
  Observation& seen = Launch({.timeout = 5s, .shards = MakeShards(kShardCount)});
  StartStoredFanIn();
  EXPECT_LE(MeasurePeakPartialBytes(2 * kShardCount), 2 * reply_size + kRequestBytes);
  ExpectComplete(seen);
}

TEST_F(SharedQuotaTest, GathersThatPreemptEachOther) {
  reply_size = 3'000'000;
  for (HostId host = 1; host <= kShardCount; ++host) {
    cluster->GetQueue().Schedule(cluster->GetTime() + host * 15ms, [this, host] {
      Launch({.timeout = 30s - host * 1s, .shards = {{host}}});
    });
  }
  EXPECT_LE(MeasurePeakPartialBytes(kShardCount), kQuotaBytes);
}

TEST_F(SharedQuotaTest, LargeGatherLeavesRoomForQueriesAndCalls) {
  reply_size = 500'000;
  for (int count = 0; count < 5; ++count)
    Launch({.timeout = 5s, .shards = MakeShards(kShardCount)});
  cluster->RunFor(50ms);
  reply_size = 10'000;
  for (int count = 0; count < 20; ++count) {
    ExpectComplete(Launch({.timeout = 150ms, .shards = MakeShards(kShardCount)}));
    EXPECT_TRUE(StartCall(1).results.empty());
  }
}

TEST_F(SharedQuotaTest, LargestQuotaRefusesNoSend) {
  cluster = std::make_unique<SimulatedCluster>(SimulatedClusterOptions{
      .host_count = kShardCount + 1, .node = {.memory_quota_bytes = uint64_t{1} << 60}});
  cluster->RunFor(1s);
  StartStoredFanIn();
  cluster->RunFor(1us);
  StartStoredFanIn();
  cluster->RunFor(1s);
  EXPECT_EQ(GetLeadMetrics().coflows_completed, 2);
}

TEST_F(SharedQuotaTest, SentRepliesDoNotLimitReassembly) {
  handler = [this](HostId, const ServiceCall& call) { return Answer{MakeReply(call)}; };
  reply_size = 250'000;
  for (int count = 0; count < 30; ++count)
    ExpectComplete(Launch({.timeout = 60s, .shards = {{0}}}, 1));
  Launch({.timeout = 5s, .shards = MakeShards(kShardCount)});
  const uint64_t peak_size = MeasurePeakPartialBytes(kShardCount);
  EXPECT_GT(peak_size, 5 * reply_size);
  EXPECT_LE(peak_size + GetLeadMetrics().cached_reply_bytes, kQuotaBytes * 3 / 4);
}

// Together, the replies of each host are twice its quota.
TEST_F(SharedQuotaTest, LeadHoldsRequestsWhileRepliesWaitForMemory) {
  reply_size = 250'000;
  GatherRequest request{.timeout = 10s};
  for (int index = 0; index < 4 * 64; ++index)
    request.shards.push_back({static_cast<HostId>(1 + index % 4)});
  // With calls in its own quota, the lead receives too few replies at once to keep its port busy.
  FillWithCalls(5);
  cluster->GetFabric().SetFilter(
      [count = 0](const SimulatedDatagram&) mutable { return ++count % 100 != 0; });
  ExpectComplete(Launch(request));
}

TEST_F(SharedQuotaTest, DroppedFirstBytesAreGrantedAgain) {
  reply_size = 6'000'000;
  Launch({.timeout = 10s, .shards = {{kShardCount}}});
  cluster->RunFor(40ms);
  cluster->GetHost(kShardCount).Kill();
  cluster->RunFor(200ms);
  reply_size = 100'000;
  ExpectComplete(Launch({.timeout = 300ms, .shards = MakeShards(kShardCount - 1)}));
}

TEST_F(SharedQuotaTest, RelayedRequestDoesNotDisplaceItsOwnCall) {
  Start({.host_count = 13, .fabric = {.link_mbps = 1000}, .node = {.memory_quota_bytes = 2 << 20}});
  for (int count = 0; count < 5; ++count) {
    ExpectComplete(Launch(
        {.timeout = 3s, .shards = MakeShards(12), .requests = {MakeTestPayload(0, 1'000'000)}}));
  }
  EXPECT_GT(cluster->SumMetrics().requests_relayed, 0);
}

}  // namespace
}  // namespace coflow
