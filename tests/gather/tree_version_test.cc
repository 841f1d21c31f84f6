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
  static constexpr HostId kRemoteHost = 4;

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
        const HostId host = id == remote_shard_id ? kRemoteHost : process.host;
        std::optional<TreeVersion> remote_version;
        if (host != process.host) remote_version.emplace(call.version).ForbidChoice();
        cluster->GetHost(host).Submit(request, [=, this, &process](const NodeReply& reply) {
          if (const auto* error = std::get_if<Error>(&reply))
            return SendAnswer(process, call, error->message);
          for (const ShardResult& result : std::get<GatherProgress>(reply).results)
            SendAnswer(process, call, GetText(result), remote_version);
        });
      };
    }
    cluster->RunFor(2s);
  }
  // `host` gets the frames of gathers, but no record of the directory.
  void FreezeDirectory(HostId host) {
    cluster->GetFabric().SetFilter([host](const SimulatedDatagram& datagram) {
      bool has_gather_frame = false;
      DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
        has_gather_frame |=
            std::is_same_v<Message, RequestFrame> || std::is_same_v<Message, ReplyFrame>;
      });
      return datagram.destination != host || has_gather_frame;
    });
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
  std::optional<uint64_t> remote_shard_id;  // Its aggregator gathers through kRemoteHost.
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
    FreezeDirectory(2);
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

// K1450. Host 2 does not learn of the version, and its aggregator replies first or last.
TEST_F(TreeVersionTest, TheFirstVersionOfAServiceIsNotMixedWithItsUnversionedReplies) {
  for (const bool is_outdated_reply_first : {true, false}) {
    SetUp();
    Process& unversioned = Register(kShardHost, {.shard_ids = {0, 1}});
    StartAggregators("v1");
    FreezeDirectory(2);
    Process& versioned = Register(4, {.shard_ids = {0, 1}, .version = "v1"});
    (is_outdated_reply_first ? versioned : unversioned).handler_time = 5ms;
    const Observation& seen = RunGather(MakeRootRequest());
    EXPECT_EQ(GetText(seen.results.at(0)), is_outdated_reply_first ? "0@" : "0@v1");
    EXPECT_THAT(GetText(seen.results.at(1)),
                testing::StartsWith(is_outdated_reply_first ? "1@" : "no host serves version"));
    EXPECT_EQ(GetLeadMetrics().version_conflicts, 1);
  }
}

TEST_F(TreeVersionTest, AGatherThatNamesTheVersionOfItsTreeBelongsToIt) {
  Register(kShardHost, {.shard_ids = {0, 1}});
  StartAggregators("v1");
  FreezeDirectory(2);
  Register(4, {.shard_ids = {0, 1}, .version = "v1"}).handler_time = 5ms;
  change_request = [](uint64_t id, GatherRequest& request) {
    if (id == 0) request.version = "v1";
  };
  const Observation& seen = RunGather(MakeRootRequest());
  EXPECT_THAT(GetText(seen.results.at(0)), testing::HasSubstr("without a version"));
  EXPECT_EQ(GetText(seen.results.at(1)), "1@");
}

TEST_F(TreeVersionTest, AGatherWhoseParentIsUnknownNeedsTheVersionOfItsParent) {
  Register(kShardHost, {.shard_ids = {0, 1}});
  StartAggregators("v1");
  change_request = [](uint64_t /*id*/, GatherRequest& request) { request.parent_call_id += 1000; };
  EXPECT_THAT(GetText(RunGather(MakeRootRequest()).results.at(0)),
              testing::HasSubstr("no host serves version \"v1\""));
}

// K1640. The aggregator of shard 1 replies first or last.
TEST_F(TreeVersionTest, ANestedGatherOnAnotherNodeUsesTheVersionOfItsSibling) {
  remote_shard_id = 1;
  for (const bool is_remote_reply_first : {true, false}) {
    SetUp();
    Process& unversioned = Register(kShardHost, {.shard_ids = {0, 1}, .weight = 0});
    Process& versioned = Register(kShardHost, {.shard_ids = {0, 1}, .version = "v1"});
    (is_remote_reply_first ? versioned : unversioned).handler_time = 5ms;
    StartAggregators(kAnyVersion);
    const Observation& seen = RunGather(MakeRootRequest());
    EXPECT_EQ(GetText(seen.results.at(0)), is_remote_reply_first ? "0@" : "0@v1");
    EXPECT_EQ(GetText(seen.results.at(1)), is_remote_reply_first ? "1@" : "1@v1");
    EXPECT_EQ(GetLeadMetrics().version_conflicts, 1);
  }
}

TEST_F(TreeVersionTest, ANestedGatherOnAnotherNodeThatContradictsItsTreeFailsItsParent) {
  remote_shard_id = 1;
  Register(kShardHost, {.shard_ids = {0, 1}, .weight = 0}).handler_time = 5ms;
  Register(kShardHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartAggregators("");
  const Observation& seen = RunGather(MakeRootRequest());
  EXPECT_EQ(GetText(seen.results.at(0)), "0@v1");
  EXPECT_THAT(GetText(seen.results.at(1)), testing::HasSubstr("on another node"));
}

// However the uses are divided among two subtrees, and whether or not their lists overflow.
TEST(TreeVersionStateTest, NoAcceptedUseContradictsAnother) {
  std::mt19937_64 random(1450);
  for (int run = 0; run < 2000; ++run) {
    std::array<TreeVersion, 2> trees;
    std::array<std::map<uint64_t, std::string>, 2> uses;
    const uint64_t service_count = 1 + random() % 200;
    const uint64_t versioned_percent = random() % 101;
    for (uint64_t count = random() % 60; count > 0; --count) {
      const size_t index = random() % 2;
      const uint64_t service = 2 * (random() % service_count);
      const std::string version = random() % 100 >= versioned_percent ? ""
                                  : random() % 50 == 0                ? "b"
                                                                      : "a";
      if (!trees[index].TryBind(service, version)) continue;
      ASSERT_EQ(uses[index].emplace(service, version).first->second, version);
    }
    if (!trees[0].TryMerge(trees[1])) continue;
    for (const auto& [service, version] : uses[1])
      ASSERT_EQ(uses[0].emplace(service, version).first->second, version);
    for (const auto& [service, version] : uses[0]) {
      ASSERT_EQ(trees[0].GetBinding(service),
                version.empty() ? VersionBinding::kUnversioned : VersionBinding::kVersioned);
      ASSERT_TRUE(version.empty() || version == trees[0].GetVersion());
    }
    std::vector<std::byte> bytes;
    Encoder encoder(bytes);
    encoder(std::optional(trees[0]));
    ASSERT_LE(bytes.size(), trees[0].GetMaxEncodedSize());
    std::optional<TreeVersion> decoded;
    Decoder decoder(bytes);
    decoder(decoded);
    ASSERT_TRUE(decoder.IsValid() && decoded == trees[0]);
  }
}

}  // namespace
}  // namespace coflow
