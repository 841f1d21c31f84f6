// The gathers that are nested in one root use one version.
#include "base/request_prefix.h"
#include "gather/shard_id_fixture.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

// Host 0 is the root. The aggregator of shard i is on host i + 1, and returns that shard's reply.
class TreeVersionTest : public ShardIdTest {
 protected:
  static constexpr HostId kShardHost = 3;

  void SetUp() override { StartCluster({.host_count = 5}); }
  void StartAggregators(const std::string& version) {
    for (const uint64_t id : {0, 1}) {
      Process& process = Register(id + 1, {.shard_ids = {id}, .version = version}, "aggregate");
      process.handler = [this, &process, id](const ServiceCall& call) {
        GatherRequest request = MakeRequest({id});
        request.service = kTestService;
        request.requests = {call.payload};
        request.deadline = call.deadline;
        InheritPriority(call, request);
        change_request(id, request);
        cluster->GetHost(process.host).Submit(request, [=, this, &process](const NodeReply& reply) {
          if (const auto* error = std::get_if<Error>(&reply))
            return SendAnswer(process, call, error->message);
          for (const ShardResult& result : std::get<GatherProgress>(reply).results)
            SendAnswer(process, call, GetText(result));
        });
      };
    }
    cluster->RunFor(2s);
  }
  static GatherRequest MakeRootRequest(std::optional<std::string> version = std::nullopt) {
    GatherRequest request = MakeRequest({0, 1}, std::move(version));
    request.service = "aggregate";
    return request;
  }
  std::map<std::string, int> CountVersions(int query_count,
                                           const GatherRequest& request = MakeRootRequest()) {
    std::map<std::string, int> counts;
    for (; query_count > 0; --query_count) ++counts[ExpectReplies(Launch(request), {0, 1})];
    return counts;
  }

  std::function<void(uint64_t, GatherRequest&)> change_request = [](uint64_t, GatherRequest&) {};
};

TEST_F(TreeVersionTest, SiblingsDrawTheSameVersionByWeight) {
  Register(kShardHost, {.shard_ids = {0, 1}, .version = "v1", .weight = 95});
  Register(kShardHost, {.shard_ids = {0, 1}, .version = "v2", .weight = 5});
  StartAggregators("");
  EXPECT_NEAR(CountVersions(2000)["v2"], 100, 30);
  GatherRequest by_host = MakeRootRequest();
  by_host.shard_ids.clear();
  by_host.shards = {{1}, {2}};
  EXPECT_EQ(CountVersions(200, by_host).size(), 2);
  EXPECT_EQ(GetLeadMetrics().version_conflicts, 0);
}

TEST_F(TreeVersionTest, AVersionThatLacksTheShardOfASiblingIsNotChosen) {
  Register(kShardHost, {.shard_ids = {0, 1}, .version = "v1"});
  Register(kShardHost, {.shard_ids = {0}, .version = "v2"});
  StartAggregators("");
  EXPECT_EQ(CountVersions(50)["v1"], 50);
}

TEST_F(TreeVersionTest, ASiblingWithAnotherDirectoryIsAskedAgain) {
  for (const char* old_version : {"v1", ""}) {
    SetUp();
    Process& old_process = Register(kShardHost, {.shard_ids = {0, 1}, .version = old_version});
    Process& new_process = Register(4, {.shard_ids = {0, 1}, .version = "v2", .weight = 0});
    StartAggregators("");
    // Host 2 gets the frames of gathers, but no record of the directory.
    cluster->GetFabric().SetFilter([](const SimulatedDatagram& datagram) {
      bool has_gather_frame = false;
      DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
        has_gather_frame |=
            std::is_same_v<Message, RequestFrame> || std::is_same_v<Message, ReplyFrame>;
      });
      return datagram.destination != 2 || has_gather_frame;
    });
    ASSERT_TRUE(Update(new_process, {.weight = 100}));
    ASSERT_TRUE(Update(old_process, {.weight = 0}));
    CountVersions(5);
    EXPECT_GT(GetLeadMetrics().version_conflicts, 0);
  }
}

TEST_F(TreeVersionTest, ASiblingThatGathersByHostUsesTheSameVersion) {
  for (const char* version : {"", "v2"})
    Register(kShardHost, {.shard_ids = {0, 1}, .version = version});
  StartAggregators(kAnyVersion);
  change_request = [](uint64_t id, GatherRequest& request) {
    if (id == 0) return;
    request.requests = {MemoryPayload::Copy(EncodeRequestHeader({}, request.shard_ids))};
    request.shard_ids.clear();
    request.shards = {{kShardHost}};
  };
  CountVersions(50);
  EXPECT_GT(GetLeadMetrics().version_conflicts, 0);
  EXPECT_EQ(CountVersions(5, MakeRootRequest("v2"))["v2"], 5);
}

TEST_F(TreeVersionTest, AGatherWhoseParentIsUnknownChoosesNoVersion) {
  for (const char* version : {"", "v2"})
    Register(kShardHost, {.shard_ids = {0, 1}, .version = version});
  StartAggregators(kAnyVersion);
  change_request = [](uint64_t /*id*/, GatherRequest& request) { request.parent_call_id += 1000; };
  EXPECT_EQ(CountVersions(50)[""], 50);
}

TEST_F(TreeVersionTest, TheRootsVersionHoldsForTheNestedGathers) {
  Register(kShardHost, {.shard_ids = {0, 1}, .version = "v1"});
  Register(kShardHost, {.shard_ids = {0, 1}, .version = "v2", .weight = 0});
  StartAggregators("v2");
  EXPECT_EQ(CountVersions(20)["v2"], 20);
}

TEST_F(TreeVersionTest, AggregatorsOfAnyVersionPassOnThatOfALaterPhase) {
  for (const char* version : {"", "v2"})
    Register(kShardHost, {.shard_ids = {0, 1}, .version = version});
  StartAggregators(kAnyVersion);
  for (const char* version : {"", "v2"})
    EXPECT_EQ(CountVersions(20, MakeRootRequest(version))[version], 20);
  EXPECT_THAT(GetText(RunGather(MakeRootRequest("v3")).results.at(0)),
              testing::HasSubstr("no host serves version \"v3\""));
}

TEST_F(TreeVersionTest, AServiceWithoutVersionsAnswersInATreeThatHasOne) {
  Register(kShardHost, {.shard_ids = {0, 1}});
  StartAggregators("v2");
  const Observation& seen = RunGather(MakeRootRequest());
  EXPECT_EQ(GetText(seen.results.at(1)), "1@");
  EXPECT_EQ(seen.updates.back().version, "v2");
}

}  // namespace
}  // namespace coflow
