// What trees and later phases bind while services gain and lose versions, and which version is
// drawn.
#include <gtest/gtest-spi.h>

#include "client/version_history.h"
#include "core/gather/gather_version.h"
#include "gather/version_fixture.h"

namespace coflow {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;

// K1762.
TEST_F(VersionTest, TheEmptyVersionHoldsForEveryServiceThatHasVersions) {
  for (const bool is_by_host : {false, true}) {
    SetUp();
    for (const char* service : {kTestService, kDocuments}) {
      StartLeaf(kLeafHost, {.shard_ids = {0, 1}}, service);
      StartLeaf(kLeafHost,
                {.shard_ids = {0, 1}, .version = "v1", .weight = service == kDocuments ? 900U : 10},
                service);
    }
    StartAggregators();
    list_steps = [is_by_host](uint64_t partition) {
      const GatherRequest search = MakeServiceRequest(kTestService, {partition});
      return std::vector<Step>{{is_by_host ? AddressByHost(search) : search},
                               {MakeServiceRequest(kDocuments, {partition})}};
    };
    for (int round = 0; round < 30; ++round) {
      const QueryResult result = RunTree();
      EXPECT_EQ(result.versions, std::vector(4, result.reported_version));
    }
  }
}

TEST_F(VersionTest, TheEmptyVersionOfTheAggregatorsHoldsForShardsThatHaveIt) {
  Process& unversioned = StartLeaf(kLeafHost, {.shard_ids = {0, 1}});
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartAggregators("");
  StartAggregators("v1");
  for (int round = 0; round < 30; ++round) {
    const QueryResult result = RunTree();
    EXPECT_EQ(result.versions, std::vector(2, result.reported_version));
  }
  ASSERT_TRUE(Update(unversioned, {.version = "v1"}));
  for (int round = 0; round < 30; ++round) EXPECT_THAT(RunTree().versions, ElementsAre("v1", "v1"));
}

// K1763: only one of the two hosts has the version, and no directory shows it.
TEST_F(VersionTest, HostsThatDisagreeOnTheVersionOfAGatherByHostAreNotMixed) {
  for (const bool is_versioned_reply_first : {true, false}) {
    SetUp();
    Process& versioned = StartLeaf(kLeafHost, {.version = "v1"});
    Process& unversioned = StartLeaf(kOtherLeafHost, {});
    (is_versioned_reply_first ? unversioned : versioned).handler_time = 5ms;
    StartAggregators();
    list_steps = [](uint64_t /*partition*/) {
      GatherRequest request = AddressByHost(MakeServiceRequest(kTestService, {0, 1}));
      request.shards.back() = {kOtherLeafHost};
      return std::vector<Step>{{request}};
    };
    EXPECT_THAT(RunQuery(MakeServiceRequest("aggregate", {0}, "v1")).versions,
                ElementsAre(is_versioned_reply_first ? "v1" : "", kError));
  }
}

// K1764.
TEST_F(VersionTest, ALaterPhaseFailsOnceItsServiceHasLostTheVersion) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .weight = 0});
  Process& canary = StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartAggregators();
  ASSERT_EQ(RunTree().reported_version, "v1");
  ASSERT_TRUE(Update(canary, {.shard_ids = std::vector<uint64_t>()}));
  EXPECT_THAT(RunTree("v1").versions, ElementsAre(kError, kError));
  EXPECT_THAT(RunTree().versions, ElementsAre("", ""));
  cluster->RunFor(VersionHistory::kRetentionTime);
  EXPECT_THAT(RunTree("v1").versions, ElementsAre("", ""));
}

// U10.
TEST_F(VersionTest, EachPhaseKeepsTheBindingsOfItsQueryWhileAServiceGetsItsFirstVersion) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}});
  StartAggregators("v1");
  ASSERT_EQ(RunTree().reported_version, "v1");
  StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  const QueryResult newer = RunTree();
  EXPECT_THAT(newer.versions, ElementsAre("v1", "v1"));
  EXPECT_THAT(newer.reported_version, testing::StartsWith("v1~"));
  cluster->GetHost(0).Kill();
  ASSERT_TRUE(cluster->GetHost(0).Start());
  cluster->RunFor(1s);
  EXPECT_THAT(RunTree("v1").versions, ElementsAre("", ""));
  EXPECT_THAT(RunTree(newer.reported_version).versions, ElementsAre("v1", "v1"));
  cluster->RunFor(VersionHistory::kRetentionTime);
  EXPECT_EQ(RunTree().reported_version, "v1");
}

TEST_F(VersionTest, ACallerThatAlwaysNamesItsVersionMovesToTheFirstVersionOfAService) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}});
  StartAggregators();
  EXPECT_THAT(RunTree("v1").versions, ElementsAre("", ""));
  StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  EXPECT_THAT(RunTree("v1").versions, ElementsAre(kError, kError));
  for (Duration time{}; time < VersionHistory::kRetentionTime; time += 1s) {
    EXPECT_THAT(RunTree("v1").versions, AnyOf(ElementsAre("", ""), ElementsAre("v1", "v1")));
    cluster->RunFor(1s);
  }
  const QueryResult result = RunTree("v1");
  EXPECT_THAT(result.versions, ElementsAre("v1", "v1"));
  EXPECT_EQ(result.reported_version, "v1");
}

TEST(VersionHistoryTest, AGatherThatFailsKeepsTheNameOfItsEarlierReplies) {
  VersionHistory history;
  const auto add_report = [&](VersionHistory::Phase& phase, const std::vector<std::string>& uses) {
    GatherVersions versions{.tree_version = TreeVersion("v1")};
    for (size_t index = 0; index < uses.size(); ++index)
      versions.tree_version.TryBind(2 * (index + 1), uses[index]);
    history.AddReport(Time(), phase, versions);
    return versions.alias;
  };
  VersionHistory::Phase first{.is_root = true};
  EXPECT_EQ(add_report(first, {"", "v1"}), "");
  VersionHistory::Phase second{.is_root = true};
  EXPECT_NE(add_report(second, {"v1"}), "");
  VersionHistory::Phase later{.is_root = true, .passed_name = "v1"};
  const std::string alias = add_report(later, {""});
  EXPECT_NE(alias, "");
  EXPECT_EQ(add_report(later, {"", ""}), alias);
  EXPECT_TRUE(later.error);
}

// K1782.
TEST_F(VersionTest, AnAggregatorRunsAgainIfItsRemoteGatherLackedTheVersionOfItsLocalOne) {
  for (const char* service : {kTestService, kDocuments}) {
    StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .weight = 0}, service);
    StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"}, service);
  }
  StartAggregators();
  list_steps = [](uint64_t partition) {
    return std::vector<Step>{{MakeServiceRequest(kTestService, {partition})},
                             {MakeServiceRequest(kDocuments, {partition}), /*is_remote=*/true}};
  };
  EXPECT_THAT(RunTree().versions, ElementsAre("v1", "v1", "v1", "v1"));
}

// K1783. The aggregator without a directory replies first.
TEST_F(VersionTest, AGatherThatReachesNoRegistrationBindsNothing) {
  StartAggregators();
  BlockRecords({1});
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"}).handler_time = 5ms;
  EXPECT_THAT(RunTree().versions, ElementsAre(kError, "v1"));
}

// K1766.
TEST_F(VersionTest, RepeatedShardIdsCountOnce) {
  StartLeaf(kLeafHost, {.shard_ids = {0}, .version = "v10"});
  StartLeaf(kLeafHost, {.shard_ids = {1, 2}, .version = "v9"});
  EXPECT_EQ(RunQuery(MakeRequest({0, 0, 0, 1, 2})).reported_version, "v9");
}

// K1768.
TEST_F(VersionTest, RegistrationsOfAnyVersionAreReplicasOfEachVersion) {
  for (const char* version : {"v1", "v2"})
    StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = version});
  StartAggregators();
  Process& process = Register(kRemoteHost, {.shard_ids = {0}, .version = "v1"}, "aggregate");
  process.handler = [&](const ServiceCall& call) { SendAnswer(process, call, "v1;"); };
  for (int round = 0; round < 20; ++round) {
    EXPECT_THAT(RunTree("v1").versions, ElementsAre("v1", "v1"));
    const QueryResult result = RunTree();
    EXPECT_EQ(result.versions, std::vector(2, result.reported_version));
  }
  EXPECT_GT(process.call_count, 0);
}

// K1769.
TEST_F(VersionTest, AHalfDeployedVersionDoesNotReplaceOneThatLacksAShard) {
  StartLeaf(kLeafHost, {.shard_ids = ListIds(1, 16), .version = "v1"}).handler_time = 5ms;
  StartLeaf(kOtherLeafHost, {.shard_ids = ListIds(0, 8), .version = "v2"});
  StartAggregators();
  list_steps = [](uint64_t partition) {
    return std::vector<Step>{
        {MakeServiceRequest(kTestService, ListIds(8 * partition, 8 * partition + 8))}};
  };
  for (int round = 0; round < 10; ++round)
    EXPECT_EQ(std::ranges::count(RunTree().versions, "v1"), 15);
}

// K1746.
TEST_F(VersionTest, AGatherForAnUnservedVersionHasAnOutcome) {
  auto reasons = std::make_shared<std::vector<MissReason>>();
  StartCluster({.host_count = 2, .on_outcome = [reasons](HostId, const OutcomeRecord& record) {
                  reasons->push_back(record.miss_reason);
                }});
  StartLeaf(1, {.shard_ids = {0}, .version = "v2"});
  EXPECT_EQ(RunGather(MakeRequest({0}, "v1")).error, ErrorCode::kNotFound);
  EXPECT_THAT(*reasons, ElementsAre(MissReason::kShardFailed));
}

// U7.
TEST_F(VersionTest, AnOldLibraryCannotNestAcrossNodesOnceTheServiceHasVersions) {
  for (const bool has_ids : {true, false}) {
    SetUp();
    StartLeaf(kLeafHost, {});
    GatherRequest request = AddressByHost(MakeServiceRequest(kTestService, {0}));
    request.reports_versions = false;
    InheritPriority({.call_id = 1000}, request);
    EXPECT_THAT(RunQuery(request).versions, ElementsAre(""));
    StartLeaf(kLeafHost, {.shard_ids = ListIds(0, has_ids ? 1 : 0), .version = "v1"});
    EXPECT_THAT(RunQuery(request).versions, ElementsAre(kError));
  }
}

// What remains of U7: neither the gather's node nor the host that answers knows the first version.
// The test states the right result, and expects that statement to fail.
TEST_F(VersionTest, KnownBugAnOldLibraryNestsAcrossNodesBesideAnUnknownVersion) {
  StartLeaf(kLeafHost, {});
  StartLeaf(kOtherLeafHost, {.version = "v1"});
  Process& old_aggregator = *StartAggregators("").front();
  old_aggregator.handler = [&](const ServiceCall& call) {
    SimulatedHost& host = cluster->GetHost(kRemoteHost);
    GatherRequest request = AddressByHost(MakeServiceRequest(kTestService, {0}));
    request.deadline = host.GetLocalTime() + request.timeout;
    request.reports_versions = false;
    request.parent_call_id = call.call_id;
    host.Submit(request, [&, call](const NodeReply& reply) {
      for (const ShardResult& result : std::get<GatherProgress>(reply).results)
        SendAnswer(old_aggregator, call, result.result ? GetText(result) : "error;");
    });
  };
  StartLeaf(kLeafHost, {.shard_ids = {0}, .version = "v1"}, kDocuments);
  list_steps = [](uint64_t /*partition*/) {
    return std::vector<Step>{
        {MakeServiceRequest(kDocuments, {0})},
        {AddressByHost(MakeServiceRequest(kTestService, {1}), kOtherLeafHost)}};
  };
  const std::vector<std::string> versions = RunTree().versions;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(versions, testing::Not(ElementsAre("", "v1", "v1"))),
                          "versions");
}

// U34, which is open.
TEST_F(VersionTest, ACanaryWithMoreShardsGetsItsShareUnlessTheTreeNeedsThem) {
  StartLeaf(kLeafHost, {.shard_ids = ListIds(0, 4), .version = "v1"});
  StartLeaf(kOtherLeafHost, {.shard_ids = ListIds(0, 5), .version = "v2", .weight = 25})
      .handler_time = 5ms;
  StartAggregators();
  // The shards of each gather of the second aggregator.
  std::vector<std::vector<uint64_t>> gathers{{3}};
  list_steps = [&](uint64_t partition) {
    std::vector<Step> steps;
    for (const auto& ids : partition == 0 ? std::vector(1, ListIds(0, 3)) : gathers)
      steps.push_back({MakeServiceRequest(kTestService, ids)});
    return steps;
  };
  int canary_count = 0;
  for (int round = 0; round < 200; ++round) {
    const QueryResult result = RunTree();
    EXPECT_EQ(result.versions, std::vector(4, result.reported_version));
    canary_count += result.reported_version == "v2" ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(canary_count, 40, 20), "canary_count");
  EXPECT_EQ(GetLeadMetrics().version_conflicts, 0);
  GatherRequest by_host = AddressByHost(MakeServiceRequest("aggregate", {0, 1}));
  by_host.shards = {{1}, {2}};
  for (const bool is_one_gather : {true, false}) {
    gathers = {{3}, {4}};
    if (is_one_gather) gathers = {{3, 4}};
    for (int round = 0; round < 20; ++round) {
      const QueryResult result = round % 2 == 0 ? RunTree() : RunQuery(by_host);
      EXPECT_EQ(result.versions, std::vector<std::string>(5, "v2"));
      EXPECT_EQ(result.reported_version, "v2");
    }
  }
  EXPECT_EQ(cluster->SumMetrics().running_gathers, 0);
}

// U34, which is open.
TEST_F(VersionTest, ANewerVersionWithMoreShardsAndTheSameWeightGetsHalfOfTheTrees) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1, 2}, .version = "v2"});
  StartAggregators();
  int newer_count = 0;
  for (int round = 0; round < 100; ++round)
    newer_count += RunTree().reported_version == "v2" ? 1 : 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(newer_count, 50, 20), "newer_count");
}

TEST_F(VersionTest, ACallThatRunsAgainKeepsItsVersion) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 2}, .version = "v1"});
  StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v2", .weight = 1});
  const std::vector<Process*> aggregators = StartAggregators("");
  list_steps = [&](uint64_t /*partition*/) {
    cluster->GetHost(1).Submit(ServiceUpdateRequest{aggregators[0]->request_id, {.version = "v3"}});
    return std::vector<Step>{{MakeServiceRequest(kTestService, {0})},
                             {MakeServiceRequest(kTestService, {1})}};
  };
  EXPECT_THAT(RunQuery(MakeServiceRequest("aggregate", {0})).versions, ElementsAre(kError));
  EXPECT_EQ(aggregators[0]->call_count, 1);
}

TEST_F(VersionTest, ALaterSiblingByHostFollowsTheDrawnVersion) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .weight = 1}).handler_time = 5ms;
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1", .weight = 1'000'000});
  StartAggregators();
  list_steps = [](uint64_t partition) {
    const GatherRequest request = MakeServiceRequest(kTestService, {partition});
    return std::vector<Step>{{partition == 0 ? request : AddressByHost(request)}};
  };
  EXPECT_THAT(RunTree().versions, ElementsAre("v1", "v1"));
}

TEST_F(VersionTest, ASiblingWithTwoSuitableVersionsOverrulesAThirdThatLacksItsShard) {
  for (const char* version : {"v1", "v2"})
    StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = version}).handler_time = 5ms;
  StartLeaf(kOtherLeafHost, {.shard_ids = {0}, .version = "v3", .weight = 1000});
  StartAggregators();
  for (int round = 0; round < 10; ++round) {
    const QueryResult result = RunTree();
    EXPECT_EQ(result.versions, std::vector(2, result.reported_version));
  }
}

TEST_F(VersionTest, TentativeRepliesReachTheCallerThoughAnotherShardIsSilent) {
  for (const char* version : {"v1", "v2"})
    StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = version});
  StartAggregators();
  cluster->GetHost(2).Pause();
  const QueryResult result = RunTree();
  EXPECT_THAT(result.versions, ElementsAre(result.reported_version));
}

// U35. Only the second aggregator calls the dead host, and it replies last.
TEST_F(VersionTest, TreesAvoidAVersionThatHasAShardOnlyOnADeadHost) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"}).handler_time = 5ms;
  StartLeaf(kOtherLeafHost, {.shard_ids = {0}, .version = "v2"});
  StartLeaf(kRemoteHost, {.shard_ids = {1}, .version = "v2"});
  StartAggregators();
  cluster->GetHost(kRemoteHost).Kill();
  GatherRequest request = MakeServiceRequest("aggregate", {0, 1}, "v2");
  request.timeout = 500ms;
  RunGather(request);
  for (int round = 0; round < 20; ++round) EXPECT_THAT(RunTree().versions, ElementsAre("v1", "v1"));
}

TEST_F(VersionTest, TheVersionsOfASuspectedHostDoNotCount) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}});
  StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v2"});
  StartAggregators();
  cluster->GetHost(kOtherLeafHost).Kill();
  ASSERT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().directory_suspicions > 0; }));
  cluster->RunFor(500ms);
  for (int round = 0; round < 10; ++round) EXPECT_THAT(RunTree().versions, ElementsAre("", ""));
  EXPECT_THAT(RunTree("v1").versions, ElementsAre("", ""));
}

// K2115. The lead has not learned that the first replica has given the shard up.
TEST_F(VersionTest, RefusalOfOneReplicaDoesNotMakeAShardAbsent) {
  Process& old_replica = StartLeaf(kLeafHost, {.shard_ids = {0, 1}});
  StartLeaf(kOtherLeafHost, {.shard_ids = {0}});
  BlockRecords({0});
  cluster->GetHost(kLeafHost).Submit(
      ServiceUpdateRequest{old_replica.request_id, {.shard_ids = {{1}}}});
  cluster->GetHost(kOtherLeafHost).Kill();
  cluster->GetHost(kOtherLeafHost).StopClient();
  ASSERT_TRUE(cluster->GetHost(kOtherLeafHost).Start());
  cluster->RunFor(100ms);
  for (const HostId host : {kLeafHost, kOtherLeafHost}) {
    GatherRequest request = MakeServiceRequest(kTestService, {0});
    request.preferred_hosts = {host};
    EXPECT_EQ(RunGather(request).results.at(0).result.error().code, ErrorCode::kUnavailable);
  }
}

// K2161. Without its previous record, the host refuses calls as one of 0.7.0 does.
TEST_F(VersionTest, RefusalOfAnIncarnationWithoutARecordIsNoEvidence) {
  StartLeaf(kLeafHost, {.shard_ids = {0}});
  BlockRecords({0, kLeafHost});
  SimulatedHost& host = cluster->GetHost(kLeafHost);
  host.Kill();
  host.StopClient();
  ASSERT_TRUE(host.Start());
  cluster->RunFor(1200ms);
  const Observation& seen = RunGather(MakeServiceRequest(kTestService, {0}));
  EXPECT_EQ(seen.results.at(0).result.error().code, ErrorCode::kUnavailable);
}

// K2110.
TEST_F(VersionTest, UnversionedRegistrationsOfWeightZeroDoNotReplaceASilentVersion) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .weight = 0});
  StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartAggregators("v1");
  cluster->GetHost(kOtherLeafHost).Kill();
  ASSERT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().directory_suspicions > 0; }));
  for (const Duration delay : {500ms, 20000ms}) {
    cluster->RunFor(delay);
    GatherRequest request = MakeServiceRequest("aggregate", {0, 1}, "v1");
    request.timeout = 500ms;
    EXPECT_THAT(RunQuery(request).versions, testing::Each(kError));
  }
  ASSERT_TRUE(cluster->GetHost(kOtherLeafHost).Start());
  cluster->RunFor(2s);
  EXPECT_THAT(RunTree("v1").versions, ElementsAre("v1", "v1"));
}

TEST_F(VersionTest, ReplicasOfAnyVersionDoNotKeepTheVersionOfASuspectedHostInTheDraw) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartAggregators();
  Register(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v2"}, "aggregate");
  cluster->GetHost(kOtherLeafHost).Kill();
  ASSERT_TRUE(cluster->RunUntil([&] { return cluster->SumMetrics().directory_suspicions > 0; }));
  cluster->RunFor(500ms);
  for (int round = 0; round < 10; ++round) EXPECT_THAT(RunTree().versions, ElementsAre("v1", "v1"));
}

TEST_F(VersionTest, AVersionWithOtherShardIdsIsNotChosen) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartLeaf(kOtherLeafHost, {.shard_ids = ListIds(10, 30), .version = "v2"});
  StartAggregators();
  for (int round = 0; round < 10; ++round) EXPECT_THAT(RunTree().versions, Each("v1"));
}

// K1641.
TEST(GatherVersionTest, AReplyOfAnEarlierReleaseIsAnUnversionedUseOfAllServices) {
  constexpr ServiceKey kOwnKey = 2;
  constexpr ServiceKey kOtherKey = 4;
  const GatherRequest request{.served_version = ""};
  for (const bool is_version_first : {true, false}) {
    const auto tree = std::make_shared<SharedTree>();
    GatherVersion version(request, kOwnKey, {.version = ""}, tree);
    ASSERT_TRUE(!is_version_first || tree->uses.TryBind(kOtherKey, "v1"));
    EXPECT_NE(version.AddReply(request, 1, {}, /*reports_nested_gathers=*/false).has_value(),
              is_version_first);
    EXPECT_EQ(tree->uses.TryBind(kOtherKey, "v1"), is_version_first);
  }
}

// K1778.
TEST(GatherVersionTest, AnOldLibraryMustNotRepeatAGatherThatHasRepliesOfNestedGathers) {
  const GatherRequest request{.served_version = ""};
  GatherVersion version(request, 2, {.version = ""}, std::make_shared<SharedTree>());
  for (const bool has_nested_gathers : {false, true}) {
    ReplyFrame frame;
    if (has_nested_gathers) frame.tree_version.emplace("v1");
    ASSERT_EQ(version.AddReply(request, 1, frame, /*reports_nested_gathers=*/true),
              GatherVersion::Verdict::kAccept);
    GatherProgress progress{.results = std::vector<ShardResult>(1)};
    version.FillReport(request, progress);
    EXPECT_EQ(progress.forbids_repetition, has_nested_gathers);
  }
}

}  // namespace
}  // namespace coflow
