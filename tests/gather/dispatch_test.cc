// Which of a host's registrations gets a call.
#include "base/request_prefix.h"
#include "gather/shard_id_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using testing::HasSubstr;

GatherRequest MakeRequestByHost(HostId host, std::vector<uint64_t> shard_ids,
                                std::optional<std::string> version = std::nullopt) {
  return {.timeout = 100ms,
          .shards = std::vector(std::max<size_t>(shard_ids.size(), 1), ReplicaList{host}),
          .requests = {MemoryPayload::Copy(EncodeRequestHeader({}, shard_ids))},
          .version = std::move(version)};
}

TEST_F(ShardIdTest, EachProcessGetsOnlyItsShardsAndVersion) {
  StartCluster({.host_count = 1});
  const Process& first = Register(0, {.shard_ids = {41, 40}, .version = "v1"});
  const Process& second = Register(0, {.shard_ids = {uint64_t{1} << 63}, .version = "v1"});
  const Process& newer = Register(0, {.shard_ids = {40, 41}, .version = "v2"});
  const Process& by_host = Register(0, {});
  EXPECT_EQ(GatherShards({uint64_t{1} << 63, 40, 41}, "v1"), "v1");
  EXPECT_EQ(GatherShards({41}, "v2"), "v2");
  EXPECT_EQ(GetText(RunGather(MakeRequestByHost(0, {})).results.at(0)), "none@");
  EXPECT_THAT(
      (std::array{first.call_count, second.call_count, newer.call_count, by_host.call_count}),
      testing::ElementsAre(2, 1, 1, 1));
}

TEST_F(ShardIdTest, ACallByHostGoesToTheProcessThatHasDeclaredItsShard) {
  StartCluster({.host_count = 3});
  Register(1, {.shard_ids = {40}});
  Register(1, {.shard_ids = {41}});
  Register(1, {.shard_ids = {41}, .version = "v2"});
  Register(2, {.shard_ids = {42}});
  const auto get_text = [&](GatherRequest request, uint32_t index = 0) {
    return GetText(RunGather(std::move(request)).results.at(index));
  };
  EXPECT_EQ(get_text(MakeRequestByHost(1, {40, 41}), 1), "41@");
  EXPECT_EQ(get_text(MakeRequestByHost(1, {41}, "v2")), "41@v2");
  EXPECT_THAT(get_text(MakeRequestByHost(1, {40}, "v2")), HasSubstr("does not serve shard 40"));
  EXPECT_THAT(get_text(MakeRequestByHost(1, {})), HasSubstr("serves several shards"));
  EXPECT_EQ(get_text(MakeRequestByHost(2, {})), "42@");
}

// K1765.
TEST_F(ShardIdTest, ACallWithTheIdOfItsParentGoesToTheHostsOnlyShard) {
  StartCluster({.host_count = 2});
  Register(1, {.shard_ids = {40}});
  GatherRequest request = MakeRequestByHost(1, {7});
  EXPECT_THAT(GetText(RunGather(request).results.at(0)), HasSubstr("does not serve shard 7"));
  request.requests = {MemoryPayload::Copy(
      EncodeRequestHeader({}, std::vector<uint64_t>{7}, /*is_id_inherited=*/true))};
  EXPECT_EQ(GetText(RunGather(request).results.at(0)), "40@");
}

// K1761.
TEST_F(ShardIdTest, ARequeuedCallKeepsItsVersion) {
  StartCluster({.host_count = 1});
  Process& stopped = Register(0, {.shard_ids = {0}, .version = "v1"});
  stopped.handler = [](const ServiceCall& /*call*/) {};
  const Process& newer = Register(0, {.shard_ids = {0}, .version = "v2"});
  GatherRequest request = MakeRequest({0}, "v1");
  request.timeout = 10s;
  Observation& seen = Launch(request);
  cluster->RunFor(1ms);
  ASSERT_TRUE(Update(stopped, {.version = "v2"}));
  cluster->GetHost(0).Retire(stopped.request_id);
  cluster->GetHost(0).Stop(stopped.request_id);
  EXPECT_FALSE(Finish(seen).results.at(0).result);
  EXPECT_EQ(newer.call_count, 0);
}

TEST_F(ShardIdTest, ARegistrationWithoutIdsGetsNoCallById) {
  StartCluster({.host_count = 1});
  const Process& process = Register(0, {});
  const Observation& seen = RunGather(MakeRequest({7}));
  EXPECT_THAT(GetText(seen.results.at(0)), HasSubstr("no host serves shard 7"));
  EXPECT_EQ(process.call_count, 0);
}

TEST_F(ShardIdTest, ABusyProcessDoesNotDelayAnotherOnItsHost) {
  StartCluster({.host_count = 1});
  Register(0, {.concurrency = 1, .shard_ids = {1}}).handler = [](const ServiceCall&) {};
  Register(0, {.concurrency = 1, .shard_ids = {2}});
  for (int count = 0; count < 5; ++count) Launch(MakeRequest({1}));
  GatherShards({2});
}

TEST_F(ShardIdTest, ProcessesWithTheSameShardShareItsCallsAndTakeOverTheQueue) {
  StartCluster({.host_count = 1});
  Process& first = Register(0, {.concurrency = 1, .shard_ids = {1}});
  Process& second = Register(0, {.concurrency = 1, .shard_ids = {1, 2}});
  first.handler_time = second.handler_time = 5ms;
  std::vector<Observation*> gathers(8);
  for (Observation*& seen : gathers) seen = &Launch(MakeRequest({1}));
  cluster->RunFor(1ms);
  EXPECT_EQ(first.call_count + second.call_count, 2);
  EXPECT_TRUE(Update(second, {.shard_ids = std::vector<uint64_t>{2}}));
  for (Observation* seen : gathers) ExpectReplies(*seen, {1});
  EXPECT_EQ(second.call_count, 1);
}

TEST_F(ShardIdTest, AnUpdateSurvivesARestartOfTheNode) {
  StartCluster({.host_count = 1});
  Process& process = Register(0, {.shard_ids = {1}, .version = "v1"});
  ASSERT_TRUE(Update(process, {.shard_ids = std::vector<uint64_t>{2, 3}, .version = "v2"}));
  cluster->GetHost(0).Kill();
  ASSERT_TRUE(cluster->GetHost(0).Start());
  cluster->RunFor(1s);
  EXPECT_EQ(GatherShards({2, 3}), "v2");
  cluster->RunFor(2s);  // Until then, a joiner of the previous incarnation may serve "v1".
  EXPECT_EQ(RunGather(MakeRequest({1}, "v1")).error, ErrorCode::kNotFound);
}

TEST_F(ShardIdTest, ARefusedUpdateChangesNothing) {
  StartCluster({.host_count = 1});
  Process& process = Register(0, {.shard_ids = {1}});
  EXPECT_EQ(Update(process, {.shard_ids = ListIds(2, kMaxShardCount)}).error().code,
            ErrorCode::kResourceExhausted);
  GatherShards({1});
  EXPECT_EQ(Update(Register(0, {}), {.weight = 5}).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ShardIdTest, ADrainingHostHidesItsShardsAndStillChecksTheirSize) {
  StartCluster({.host_count = 2});
  cluster->GetHost(1).SetDraining(true);
  EXPECT_TRUE(Register(1, {.shard_ids = {1}}).result->has_value());
  EXPECT_FALSE(Register(1, {.shard_ids = ListIds(0, kMaxShardCount)}).result->has_value());
  EXPECT_THAT(GetText(RunGather(MakeRequest({1})).results.at(0)), HasSubstr("no host serves"));
  cluster->GetHost(1).SetDraining(false);
  cluster->RunFor(1s);
  GatherShards({1});
}

TEST_F(ShardIdTest, AUserCannotServeTheShardsOfAnother) {
  StartCluster({.host_count = 1});
  Register(0, {.shard_ids = {1}, .version = "v1"});
  cluster->GetHost(0).SetUid(kSimulatedUid + 1);
  const Process& other =
      Register(0, {.allow_all_users = true, .shard_ids = {1, 2}, .version = "v2"});
  GatherRequest request = MakeRequest({1});
  request.service_owner_uid = kSimulatedUid;
  EXPECT_EQ(RunGather(request).results.at(0).result.error().code, ErrorCode::kPermissionDenied);
  cluster->GetHost(0).SetUid(kSimulatedUid);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(GatherShards({1}), "v1");
  EXPECT_EQ(other.call_count, 0);
}

// A node of 0.6.0 stops decoding after `offer`, and encodes nothing beyond it.
TEST(RequestFrameTest, AnEarlierReleaseSeesNoServiceInACallById) {
  RequestFrame frame{.targets = {{3, 0, 40}},
                     .body = RequestBody{.service = AsBytes("search"),
                                         .timeout = 1s,
                                         .addressing = Addressing::kById,
                                         .version = "v2"}};
  std::vector<std::byte> with_addressing;
  EncodeFrame(with_addressing, frame);
  frame.body = RequestBody{.timeout = 1s};
  std::vector<std::byte> without_addressing;
  EncodeFrame(without_addressing, frame);
  // The first two bytes are the frame's type and size.
  EXPECT_TRUE(std::equal(without_addressing.begin() + 2, without_addressing.end(),
                         with_addressing.begin() + 2));
}

}  // namespace
}  // namespace coflow
