// One user's calls cannot fill the tables of a shard's host.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class CallShareTest : public GatherTest {
 protected:
  static constexpr uint32_t kOtherUid = 2;
  static constexpr HostId kShardHost = 4;

  void StartService(const NodeOptions& options) {
    handler = [this](HostId /*host*/, const ServiceCall& call) {
      return Answer{MakeReply(call), call.coflow_id == 0 ? 5s : 0s};
    };
    cluster = std::make_unique<SimulatedCluster>(
        SimulatedClusterOptions{.host_count = 5, .store_kind = StoreKind::kNone, .node = options});
    Serve(kShardHost, {.allow_all_users = true});
    cluster->GetHost(3).SetUid(kOtherUid);
    cluster->RunFor(1ms);
  }
  // Three leads start slow calls of one user until the shard's host refuses one.
  void ExpectShare(uint64_t request_size) {
    GatherRequest request{.timeout = 10s, .shards = {{kShardHost}}};
    request.service_owner_uid = kSimulatedUid;
    request.requests = {MakeTestPayload(0, request_size)};
    for (int count = 0;; ++count) {
      ASSERT_LT(count, 100);
      const Observation& seen = Launch(request, count % 3);
      cluster->RunFor(20ms);
      if (seen.results.empty()) continue;
      EXPECT_EQ(seen.results.at(0).result.error().code, ErrorCode::kResourceExhausted);
      EXPECT_GE(count, 12);
      break;
    }
    request.id = 1;
    ExpectComplete(Launch(request, 3));
    cluster->GetFabric().SetFilter(nullptr);
    cluster->RunFor(15s);
    ExpectComplete(Launch(request, 0));
  }
};

TEST_F(CallShareTest, CallCount) {
  StartService({.max_coflow_count = 16});
  ExpectShare(100);
}

TEST_F(CallShareTest, CountOfUnsentReplies) {
  StartService({.max_coflow_count = 16});
  reply_size = 1 << 20;
  GatherRequest request{
      .id = 1, .timeout = 30s, .shards = std::vector<ReplicaList>(8, {kShardHost})};
  request.service_owner_uid = kSimulatedUid;
  Observation& first = Launch(request, 0);
  cluster->RunFor(2ms);
  Observation& second = Launch(request, 1);
  ASSERT_TRUE(cluster->RunUntil([&] {
    return cluster->GetHost(kShardHost).GetMetrics().cached_reply_bytes == 16 * reply_size;
  }));
  request.shards.resize(4);
  ExpectComplete(Launch(request, 3));
  const auto has_reply = [](const auto& entry) { return entry.second.result.has_value(); };
  EXPECT_EQ(std::ranges::count_if(Finish(first).results, has_reply) +
                std::ranges::count_if(Finish(second).results, has_reply),
            12);
  request.shards.resize(12, {kShardHost});
  ExpectComplete(Launch(request));
}

TEST_F(CallShareTest, RequestBytes) {
  StartService({.memory_quota_bytes = 4 << 20});
  ExpectShare(100'000);
}

TEST_F(CallShareTest, SmallShare) {
  NodeOptions options{.memory_quota_bytes = 16 << 20};
  options.user_quota_share = 0.25;
  StartService(options);
  ExpectShare(100'000);
  EXPECT_LT(calls.size(), 40);
}

TEST_F(CallShareTest, ArrivingRequests) {
  StartService({.memory_quota_bytes = 4 << 20});
  cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
    return datagram.source >= 3 || datagram.GetPlaintext().size() < 300;
  });
  ExpectShare(100'000);
}

}  // namespace
}  // namespace coflow
