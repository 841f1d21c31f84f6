// Queries keep their shards while a version is being deployed, and beside hosts of 0.7.0.
#include <gtest/gtest-spi.h>

#include "core/gather/version_draw.h"
#include "gather/version_fixture.h"

namespace coflow {
namespace {

using testing::ElementsAre;

class VersionDeploymentTest : public VersionTest {
 protected:
  using Versions = std::vector<std::string>;

  // Only a canary has shard 4, which the second aggregator needs. It replies last.
  Process& StartWiderCanary(Duration narrower_handler_time = {}) {
    StartLeaf(kLeafHost, {.shard_ids = ListIds(0, 4), .version = "v1"}).handler_time =
        narrower_handler_time;
    StartLeaf(kLeafHost, {.shard_ids = ListIds(0, 2), .version = "v2", .weight = 1});
    Process& slow_leaf =
        StartLeaf(kOtherLeafHost, {.shard_ids = ListIds(2, 5), .version = "v2", .weight = 1});
    slow_leaf.handler_time = 5ms;
    StartAggregators();
    list_steps = [](uint64_t partition) {
      return std::vector<Step>{
          {MakeServiceRequest(kTestService, partition == 0 ? ListIds(0, 2) : ListIds(2, 5))}};
    };
    return slow_leaf;
  }
  // "documents" has "" and a version for `shard_ids`, and "search" has only "v1".
  void StartFirstCanary(std::vector<uint64_t> shard_ids, std::string version, uint32_t weight) {
    StartLeaf(kLeafHost, {.shard_ids = {0, 1}}, kDocuments);
    StartLeaf(kLeafHost,
              {.shard_ids = std::move(shard_ids), .version = std::move(version), .weight = weight},
              kDocuments);
    StartLeaf(kOtherLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
    StartAggregators();
    list_steps = [](uint64_t partition) {
      return std::vector<Step>{{MakeServiceRequest(kDocuments, {partition})},
                               {MakeServiceRequest(kTestService, {partition})}};
    };
  }
  void ExpectTwoPhases(GatherRequest request, const Versions& expected_versions) {
    const QueryResult first = RunQuery(request);
    EXPECT_THAT(first.versions, testing::UnorderedElementsAreArray(expected_versions));
    EXPECT_EQ(first.reported_version, "v1");
    request.version = first.reported_version;
    EXPECT_THAT(RunQuery(request).versions, testing::UnorderedElementsAreArray(expected_versions));
  }
};

// K1960.
TEST_F(VersionDeploymentTest, ALaterPhaseByHostReachesAggregatorsOfAnyVersion) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartAggregators();
  GatherRequest request = AddressByHost(MakeServiceRequest("aggregate", {0, 1}));
  request.shards = {{1}, {2}};
  for (int round = 0; round < 3; ++round) ExpectTwoPhases(request, {"v1", "v1"});
}

// K2002.
TEST_F(VersionDeploymentTest, ALaterPhaseKeepsTheNestedUseOfTheRootsService) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartLeaf(kLeafHost, {.shard_ids = {10, 11}}, "aggregate");
  StartAggregators();
  list_steps = [](uint64_t partition) {
    return std::vector<Step>{{MakeServiceRequest(kTestService, {partition})},
                             {MakeServiceRequest("aggregate", {10 + partition})}};
  };
  GatherRequest request = AddressByHost(MakeServiceRequest("aggregate", {0, 1}));
  request.shards = {{1}, {2}};
  const QueryResult first = RunQuery(request);
  ASSERT_THAT(first.versions, ElementsAre("v1", "", "v1", ""));
  StartLeaf(kOtherLeafHost, {.shard_ids = {10, 11}, .version = "v1"}, "aggregate");
  request.version = first.reported_version;
  EXPECT_THAT(RunQuery(request).versions, ElementsAre(kError, kError));
  cluster->RunFor(16s);
  EXPECT_EQ(RunQuery(request).versions, Versions(4, "v1"));
}

TEST_F(VersionDeploymentTest, ALaterPhaseReachesTwoTiersOfAnyVersionWithOneName) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartLeaf(kLeafHost, {.shard_ids = {10, 11}, .version = kAnyVersion}, "aggregate");
  StartAggregators();
  GatherRequest request = AddressByHost(MakeServiceRequest("aggregate", {0, 1}));
  request.shards = {{1}, {2}};
  for (const bool is_by_host : {false, true}) {
    list_steps = [is_by_host](uint64_t partition) {
      const GatherRequest nested = MakeServiceRequest("aggregate", {10 + partition});
      return std::vector<Step>{{MakeServiceRequest(kTestService, {partition})},
                               {is_by_host ? AddressByHost(nested) : nested}};
    };
    for (int round = 0; round < 3; ++round)
      ExpectTwoPhases(request, {"v1", kAnyVersion, "v1", kAnyVersion});
  }
}

// K1967.
TEST_F(VersionDeploymentTest, AggregatorsWithAndWithoutAVersionReportNoAlias) {
  StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = "v1"});
  StartAggregators("");
  StartAggregators("v1");
  for (int round = 0; round < 10; ++round)
    ExpectTwoPhases(MakeServiceRequest("aggregate", {0, 1}), {"v1", "v1"});
}

// K1961.
TEST_F(VersionDeploymentTest, ASiblingOverrulesANarrowerVersionAfterTheCallerHasAResult) {
  StartWiderCanary();
  StartLeaf(kRemoteHost, {.shard_ids = {2}, .version = kAnyVersion}, "aggregate");
  EXPECT_THAT(RunQuery(MakeServiceRequest("aggregate", {0, 1, 2})).versions,
              testing::UnorderedElementsAre(kAnyVersion, "v2", "v2", "v2", "v2", "v2"));
}

// K1961.
TEST_F(VersionDeploymentTest, ASlowSiblingOverrulesANarrowerVersion) {
  Process& slow_leaf = StartWiderCanary();
  GatherRequest request = MakeServiceRequest("aggregate", {0, 1});
  request.timeout = 5s;
  for (const Duration handler_time : {1200ms, 4000ms}) {
    slow_leaf.handler_time = handler_time;
    EXPECT_EQ(RunQuery(request).versions, Versions(5, "v2"));
  }
}

TEST_F(VersionDeploymentTest, ANarrowerVersionIsAvoidedOnceASecondRunHasTakenTooLong) {
  StartWiderCanary(2s).handler_time = 3s;
  GatherRequest request = MakeServiceRequest("aggregate", {0, 1});
  request.timeout = 5s;
  int miss_count = 0;
  for (int round = 0; round < 5; ++round)
    miss_count += RunQuery(request).versions == Versions(5, "v2") ? 0 : 1;
  EXPECT_LE(miss_count, 1);
}

TEST_F(VersionDeploymentTest, ACallerGetsTheEarlyRepliesLongBeforeItsDeadline) {
  for (const std::string first_version : {"", "v1"}) {
    for (const uint64_t canary_shard_count : {2, 3}) {
      SetUp();
      StartLeaf(kLeafHost, {.shard_ids = {0, 1}, .version = first_version});
      StartLeaf(kLeafHost,
                {.shard_ids = ListIds(0, canary_shard_count), .version = "v2", .weight = 1});
      StartAggregators();
      cluster->GetHost(2).Pause();
      GatherRequest request = MakeServiceRequest("aggregate", {0, 1});
      request.timeout = 5s;
      Observation& seen = Launch(request);
      cluster->RunFor(50ms);
      EXPECT_TRUE(seen.results.contains(0));
      Finish(seen);
    }
  }
}

// K1962.
TEST(VersionReplicasTest, AnyVersionOnAnEarlierReleaseIsNoReplicaOfOtherVersions) {
  PublishedHosts hosts;
  hosts.Set(1, {.matches_any_version = false});
  hosts.Set(2, {.matches_any_version = true});
  ServiceEntry service;
  service.versions[kAnyVersion].replicas = {{0, {1}}, {1, {1, 2}}};
  const VersionReplicas named(hosts, &service, "v1");
  EXPECT_THAT(named.FindHosts(1), ElementsAre(2));
  EXPECT_EQ(named.CountShards(), 1);
  EXPECT_THAT(VersionReplicas(hosts, &service, kAnyVersion).FindHosts(1), ElementsAre(1, 2));
}

// K1963.
TEST_F(VersionDeploymentTest, TheFirstVersionOfAServiceIsUsedIfAnotherServiceNeedsIt) {
  for (const uint32_t weight : {0, 5}) {
    SetUp();
    StartFirstCanary({0, 1}, "v1", weight);
    for (int round = 0; round < 5; ++round)
      ExpectTwoPhases(MakeServiceRequest("aggregate", {0, 1}), Versions(4, "v1"));
    // Only the aggregator that replies last calls "search".
    list_steps = [](uint64_t partition) {
      std::vector<Step> steps{{MakeServiceRequest(kDocuments, {partition})}};
      if (partition == 1) steps.push_back({MakeServiceRequest(kTestService, {partition})});
      return steps;
    };
    EXPECT_EQ(RunTree().versions, Versions(3, "v1"));
  }
}

// K1963.
TEST_F(VersionDeploymentTest, AServiceStaysUnversionedUntilItHasTheTreesVersionForEveryShard) {
  StartFirstCanary({0}, "v1", 5);
  ExpectTwoPhases(MakeServiceRequest("aggregate", {0, 1}), {"", "v1", "", "v1"});
  SetUp();
  StartFirstCanary({0, 1}, "other", 0);
  EXPECT_THAT(RunTree().versions, ElementsAre("", "v1", "", "v1"));
}

// K1964.
TEST_F(VersionDeploymentTest, AGatherByHostUsesNoVersionUntilEachOfItsHostsHasIt) {
  for (const bool is_versioned_reply_first : {true, false}) {
    SetUp();
    StartLeaf(kLeafHost, {});
    Process& versioned = StartLeaf(kLeafHost, {.version = "v1"});
    Process& unversioned = StartLeaf(kOtherLeafHost, {});
    (is_versioned_reply_first ? unversioned : versioned).handler_time = 5ms;
    StartAggregators("v1");
    for (const bool is_one_gather : {true, false}) {
      list_steps = [is_one_gather](uint64_t partition) {
        GatherRequest request = AddressByHost(MakeServiceRequest(kTestService, {0, 1}),
                                              partition == 0 ? kLeafHost : kOtherLeafHost);
        if (is_one_gather) request.shards = {{kLeafHost}, {kOtherLeafHost}};
        return std::vector<Step>{{request}};
      };
      EXPECT_EQ(RunTree().versions, Versions(4, ""));
    }
    StartLeaf(kOtherLeafHost, {.version = "v1"});
    EXPECT_EQ(RunTree().versions, Versions(4, "v1"));
  }
}

// K2003.
TEST_F(VersionDeploymentTest, AGatherByHostUsesNoVersionWhileOneHostHasOnlyAnother) {
  for (const Duration handler_time : {0ms, 5ms}) {
    SetUp();
    for (const char* version : {"", "v2"}) StartLeaf(kLeafHost, {.version = version});
    StartLeaf(kOtherLeafHost, {}).handler_time = handler_time;
    StartAggregators("v1");
    for (const bool is_one_gather : {true, false}) {
      list_steps = [is_one_gather](uint64_t partition) {
        GatherRequest request = AddressByHost(MakeServiceRequest(kTestService, {0, 1}),
                                              partition == 0 ? kLeafHost : kOtherLeafHost);
        if (is_one_gather) request.shards = {{kLeafHost}, {kOtherLeafHost}};
        return std::vector<Step>{{request}};
      };
      EXPECT_EQ(RunTree().versions, Versions(4, ""));
    }
    StartLeaf(kOtherLeafHost, {.version = "v2"});
    EXPECT_EQ(RunTree().versions, Versions(4, kError));
  }
}

// K1963. For the first query, the test states the right result and expects that statement to fail.
TEST_F(VersionDeploymentTest, KnownBugASlowSiblingThatNeedsAVersionFailsTheFirstQuery) {
  StartLeaf(kLeafHost, {.shard_ids = {0}}, kDocuments);
  StartLeaf(kLeafHost, {.shard_ids = {0}, .version = "v1", .weight = 0}, kDocuments);
  StartLeaf(kOtherLeafHost, {.shard_ids = {0}, .version = "v1"}).handler_time = 50ms;
  StartAggregators();
  list_steps = [](uint64_t partition) {
    return std::vector<Step>{{MakeServiceRequest(partition == 0 ? kDocuments : kTestService, {0})}};
  };
  const auto error_count = std::ranges::count(RunTree().versions, kError);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_count, 0), "error_count");
  // This timeout leaves time for a second run.
  GatherRequest request = MakeServiceRequest("aggregate", {0, 1});
  request.timeout = 200ms;
  for (int round = 0; round < 5; ++round, cluster->RunFor(5s))
    EXPECT_EQ(RunQuery(request).versions, Versions(2, "v1"));
}

// U35. Only the second aggregator calls the dead host, and it replies after the usual wait.
TEST_F(VersionDeploymentTest, ASlowSiblingAvoidsTheVersionOfADeadHostAfterOneQuery) {
  StartLeaf(kLeafHost, {.shard_ids = {0}, .version = "v1"});
  StartLeaf(kLeafHost, {.shard_ids = {1}, .version = "v1"}).handler_time = 50ms;
  StartLeaf(kOtherLeafHost, {.shard_ids = {0}, .version = "v2"});
  StartLeaf(kRemoteHost, {.shard_ids = {1}, .version = "v2"});
  StartAggregators();
  cluster->GetHost(kRemoteHost).Kill();
  GatherRequest request = MakeServiceRequest("aggregate", {0, 1}, "v2");
  request.timeout = 300ms;
  RunGather(request);
  request.version.reset();
  int failure_count = 0;
  for (int round = 0; round < 20; ++round)
    failure_count += RunQuery(request).versions == Versions(2, "v1") ? 0 : 1;
  EXPECT_LE(failure_count, 1);
}

// The remainder of K1964, with an expected failure as above.
TEST_F(VersionDeploymentTest, KnownBugAHostWithBothKindsOfRegistrationsDelaysEarlyReplies) {
  for (const char* version : {"", "v1"}) StartLeaf(kLeafHost, {.version = version});
  StartAggregators("v1");
  list_steps = [](uint64_t partition) {
    return std::vector<Step>{{AddressByHost(MakeServiceRequest(kTestService, {partition}))}};
  };
  cluster->GetHost(2).Pause();
  Observation& seen = Launch(MakeServiceRequest("aggregate", {0, 1}));
  cluster->RunFor(50ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(seen.results.contains(0)), "results");
  EXPECT_TRUE(Finish(seen).results.contains(0));
}

// K2190.
TEST_F(VersionDeploymentTest, AGatherOfOnlyVersionedHostsDoesNotShortenTheWaitOfTheNext) {
  for (const char* version : {"", "v1"}) StartLeaf(kLeafHost, {.version = version});
  StartLeaf(kOtherLeafHost, {}).handler_time = 50ms;
  StartAggregators("v1");
  GatherRequest request = MakeServiceRequest("aggregate", {0});
  request.timeout = 5s;
  for (const HostId second_host : {kLeafHost, kOtherLeafHost}) {
    list_steps = [second_host](uint64_t /*partition*/) {
      GatherRequest nested = AddressByHost(MakeServiceRequest(kTestService, {0, 1}));
      nested.shards = {{kLeafHost}, {second_host}};
      return std::vector<Step>{{nested}};
    };
    EXPECT_EQ(RunQuery(request).versions, Versions(2, second_host == kLeafHost ? "v1" : ""));
  }
}

// K1969.
TEST_F(VersionDeploymentTest, AGatherByHostFollowsTheVersionThatAConcurrentGatherDraws) {
  for (const char* version : {"", "v1"}) {
    StartLeaf(kLeafHost, {.version = version}, kDocuments).handler_time = 1ms;
    StartLeaf(kLeafHost, {.shard_ids = {0}, .version = version});
  }
  Process& aggregator = *StartAggregators().front();
  aggregator.handler = [&](const ServiceCall& call) {
    const auto texts = std::make_shared<Versions>();
    for (GatherRequest request : {AddressByHost(MakeServiceRequest(kDocuments, {0})),
                                  MakeServiceRequest(kTestService, {0})}) {
      SimulatedHost& host = cluster->GetHost(aggregator.host);
      request.deadline = host.GetLocalTime() + request.timeout;
      InheritPriority(call, request);
      host.Submit(request, [&, texts, call](const NodeReply& reply) {
        for (const ShardResult& result : std::get<GatherProgress>(reply).results) {
          texts->push_back(GetText(result));
          if (texts->size() == 2) SendAnswer(aggregator, call, texts->front() + texts->back());
        }
      });
    }
  };
  for (int round = 0; round < 20; ++round) {
    const QueryResult result = RunQuery(MakeServiceRequest("aggregate", {0}));
    EXPECT_EQ(result.versions, Versions(2, result.reported_version));
  }
}

}  // namespace
}  // namespace coflow
