// A directory that may lack a shard or a host must not report it as absent.
#include <gtest/gtest-spi.h>

#include "directory/directory_fixture.h"

namespace coflow {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::SizeIs;

class AbsenceTest : public DirectoryTest {
 protected:
  static constexpr uint64_t kUnservedShard = 9999;

  ObservedGather WaitForGather(const std::shared_ptr<const Machine::Replies>& replies) {
    EXPECT_TRUE(
        network->RunUntil([&] { return SummarizeGather(*replies).status.has_value(); }, 30s));
    return SummarizeGather(*replies);
  }
  std::shared_ptr<const Machine::Replies> GatherByHost(
      Machine& lead, const std::vector<HostId>& hosts,
      const char* service = AddressedNetwork::kService) {
    GatherRequest request{.service = service,
                          .deadline = network->GetTime() + 1s,
                          .timeout = 1s,
                          .requests = {MemoryPayload::Copy({})}};
    for (const HostId host : hosts) request.shards.push_back({host});
    return lead.Submit(std::move(request));
  }
  void ExpectShardError(Machine& lead, uint64_t shard_id, ErrorCode code) {
    EXPECT_THAT(WaitForGather(lead.Gather({shard_id}, "query", 100ms)).errors,
                ElementsAre(Pair(0, code)));
  }
  void Isolate(size_t index) {
    network->is_blocked = [index](size_t from, size_t to) { return from == index || to == index; };
  }
  void SetPendingRenewals(size_t index, PendingRenewals renewals) {
    GetMachine(index).GetMutableNode().SetPendingRenewals(network->GetTime(), renewals);
  }
  void KillJoiners(int count) {
    for (; count > 0; --count) {
      Machine& joiner = network->AddMachine();
      joiner.Join(&GetMachine(0));
      network->RunFor(20ms);
      joiner.Kill();
    }
    ASSERT_TRUE(WaitUntilConverged(60s));
  }
};

// K1775.
TEST_F(AbsenceTest, JoinerOfALoadingSeedWaitsForThatLoad) {
  Start({.listed_count = 3});
  ServeOwnShards();
  network->RunFor(1s);
  network->is_blocked = [](size_t from, size_t to) { return from == 0 && to == 3; };
  network->AddMachine().Join(&GetMachine(0));
  Machine& lead = network->AddMachine();
  lead.Join(&GetMachine(3));
  const auto replies = lead.Gather({1, 2}, "query", 20s);
  network->RunFor(7s);
  ExpectShardError(lead, 1, ErrorCode::kUnavailable);
  network->is_blocked = nullptr;
  EXPECT_EQ(WaitForGather(replies).status, Status::kComplete);
  network->RunFor(2s);
  ExpectShardError(lead, kUnservedShard, ErrorCode::kNotFound);
}

// K1775.
TEST_F(AbsenceTest, HostsThatRestartTogetherLoadFromThoseThatKeptRunning) {
  Start({.listed_count = 16});
  ServeOwnShards();
  network->RunFor(1s);
  for (size_t index = 10; index < 16; ++index) GetMachine(index).SetPaused(true);
  for (size_t index = 0; index < 10; ++index) GetMachine(index).Kill();
  std::vector<std::shared_ptr<const Machine::Replies>> gathers;
  for (size_t index = 0; index < 10; ++index) {
    GetMachine(index).StartListed();
    gathers.push_back(GetMachine(index).Gather({10, 15}, "query", 5s));
  }
  network->RunFor(700ms);
  for (size_t index = 10; index < 16; ++index) GetMachine(index).SetPaused(false);
  for (const auto& replies : gathers) EXPECT_EQ(WaitForGather(replies).status, Status::kComplete);
}

TEST_F(AbsenceTest, HostsThatAllStartTogetherLearnThatAShardIsUnserved) {
  network.emplace(AddressedNetworkOptions{.listed_count = 40});
  ServeOwnShards();
  // Hosts without data directories await the joiners of an earlier incarnation for 3 s.
  network->RunFor(3500ms);
  for (Machine& lead : network->machines)
    ExpectShardError(lead, kUnservedShard, ErrorCode::kNotFound);
}

TEST_F(AbsenceTest, HostThatRestartsInAPartitionServesItsOwnShardsAndLoadsAfterwards) {
  Start({.listed_count = 5});
  ServeOwnShards();
  network->RunFor(1s);
  Isolate(0);
  Machine& lead = GetMachine(0);
  lead.Kill();
  lead.StartListed();
  for (const Duration delay : {2s, 30s}) {
    network->RunFor(delay);
    ExpectCompleteGather(lead, {0});
    const ObservedGather gather = WaitForGather(lead.Gather({0, 1}, "query", 100ms));
    EXPECT_THAT(gather.replies, SizeIs(1));
    EXPECT_THAT(gather.errors, ElementsAre(Pair(1, ErrorCode::kUnavailable)));
  }
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(5s));
  network->RunFor(2s);
  ExpectCompleteGather(lead, MakeShardIds(5));
  ExpectShardError(lead, kUnservedShard, ErrorCode::kNotFound);
}

TEST_F(AbsenceTest, OnlySeedWaitsForTheOtherHostsAfterItsRestart) {
  Start({}, 4);
  ServeOwnShards();
  KillJoiners(40);
  Machine& seed = GetMachine(0);
  for (const Duration downtime : {0min, 1min, 11min}) {
    downtime == 0min ? seed.Kill() : seed.Stop();
    network->RunFor(downtime);
    seed.Join(nullptr);
    EXPECT_EQ(WaitForGather(seed.Gather({1, 2, 3}, "query", 4s)).status, Status::kComplete);
    network->RunFor(5s);
  }
}

TEST_F(AbsenceTest, FirstHostOfAClusterServesAtOnceAndLearnsThatItIsAlone) {
  network.emplace(AddressedNetworkOptions{});
  Machine& host = network->AddMachine();
  host.Join(nullptr);
  Serve(0, {0});
  ExpectCompleteGather(host, {0});
  EXPECT_THAT(WaitForGather(host.Gather({kUnservedShard}, "query", 5s)).errors,
              ElementsAre(Pair(0, ErrorCode::kNotFound)));
}

TEST_F(AbsenceTest, ShardOfALostHostIsUnavailableUntilThatHostGivesItUp) {
  Start({.listed_count = 3});
  ServeOwnShards();
  network->RunFor(1s);
  Isolate(2);
  for (const Duration delay : {1min, 11min}) {
    network->RunFor(delay);
    ExpectShardError(GetMachine(0), 2, ErrorCode::kUnavailable);
    for (const size_t lead : {0, 2})
      ExpectShardError(GetMachine(lead), kUnservedShard, ErrorCode::kUnavailable);
  }
  Serve(2, {3});
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(2s));
  network->RunFor(2s);  // A digest shows that the lead has missed no push.
  ExpectShardError(GetMachine(0), 2, ErrorCode::kNotFound);
}

// K1968. Machine 4 starts later, and learns from its seed when the joiner's membership ends.
TEST_F(AbsenceTest, SilentJoinerStopsBeingAMemberAndKeepsOnlyItsUnreplacedShards) {
  Start({.listed_count = 3}, 1);
  ServeOwnShards();
  Serve(2, {2, 30});
  Serve(3, {3, 30, 31});
  network->RunFor(1s);
  GetMachine(3).Kill();
  network->RunFor(20s);
  Serve(1, {1, 3});
  network->RunFor(1s);
  Serve(1, {1});
  Serve(2, {2});
  network->RunFor(9min);
  network->AddMachine().Join(&GetMachine(0));
  for (const size_t lead : {0, 4})
    ExpectShardError(GetMachine(lead), kUnservedShard, ErrorCode::kUnavailable);
  network->RunFor(1min);
  for (const size_t lead : {0, 4}) {
    for (const uint64_t shard_id : {uint64_t{3}, kUnservedShard})
      ExpectShardError(GetMachine(lead), shard_id, ErrorCode::kNotFound);
    for (const uint64_t shard_id : {30, 31})
      ExpectShardError(GetMachine(lead), shard_id, ErrorCode::kUnavailable);
  }
}

// K1954. Machine 2 is listed, and machines 3 and 4 are joiners.
TEST_F(AbsenceTest, ShardThatACutOffHostTakesOnIsUnavailable) {
  Start({.listed_count = 3}, 2);
  ServeOwnShards();
  for (const size_t index : {2, 3}) {
    network->RunFor(6s);
    ExpectShardError(GetMachine(0), 20 + index, ErrorCode::kNotFound);
    Isolate(index);
    Serve(index, {index, 20 + index});
    network->RunFor(6s);
    for (const size_t lead : {0, 4})
      ExpectShardError(GetMachine(lead), 20 + index, ErrorCode::kUnavailable);
    network->is_blocked = nullptr;
    ASSERT_TRUE(WaitUntilConverged(3s));
    ExpectCompleteGather(GetMachine(0), {20 + index});
  }
}

// What remains of K1954: the test states the right result, and expects that statement to fail.
TEST_F(AbsenceTest, KnownBugShardOfACutOffHostIsAbsentUntilThatHostIsSuspected) {
  Start({.listed_count = 3});
  ServeOwnShards();
  network->RunFor(5s);
  Isolate(2);
  Serve(2, {2, 20});
  EXPECT_NONFATAL_FAILURE(ExpectShardError(GetMachine(0), 20, ErrorCode::kUnavailable), "errors");
}

TEST_F(AbsenceTest, ListedHostThatHasNeverRespondedMayServeAnyShard) {
  network.emplace(AddressedNetworkOptions{.listed_count = 3});
  Isolate(2);
  Serve(2, {2});
  network->RunFor(20s);
  ExpectShardError(GetMachine(0), 2, ErrorCode::kUnavailable);
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(10s));
  ExpectCompleteGather(GetMachine(0), {2});
  ExpectShardError(GetMachine(0), kUnservedShard, ErrorCode::kNotFound);
}

// K2118. The lead misses both steps of the move, or only the first.
TEST_F(AbsenceTest, ShardThatMovesDuringAShortOutageOfTheLeadIsNotAbsent) {
  for (const bool misses_both_steps : {true, false}) {
    Start({.listed_count = 5});
    Serve(1, {1, 20});
    network->RunFor(5s);
    network->is_blocked = [](size_t /*from*/, size_t to) { return to == 0; };
    Serve(2, {20});
    network->RunFor(20ms);
    if (!misses_both_steps) network->is_blocked = nullptr;
    Serve(1, {1});
    network->RunFor(20ms);
    network->is_blocked = nullptr;
    ExpectShardError(GetMachine(0), 20, ErrorCode::kUnavailable);
    network->RunFor(3s);
    ExpectCompleteGather(GetMachine(0), {20});
    ExpectShardError(GetMachine(0), kUnservedShard, ErrorCode::kNotFound);
  }
}

// K2165. The lead hears only machine 2, which has no other record at the lead's first pull.
TEST_F(AbsenceTest, LoadWithoutALoadedSourceEndsWithAFreshPull) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    network.emplace(AddressedNetworkOptions{.seed = seed, .listed_count = 2});
    Serve(0, {0});
    network->RunFor(300ms);
    network->is_blocked = [](size_t from, size_t to) { return (from < 2) != (to < 2); };
    network->AddMachine().Join(&GetMachine(0));
    Machine& lead = network->AddMachine();
    lead.Join(&GetMachine(2));
    network->RunFor(10ms);
    Isolate(3);
    network->RunFor(1500ms);
    network->is_blocked = [](size_t from, size_t to) {
      return std::max(from, to) == 3 && std::min(from, to) != 2;
    };
    ASSERT_TRUE(network->RunUntil([&] { return lead.GetNode().ListDirectory(0).is_loaded; }, 5s));
    EXPECT_TRUE(GetView(lead).contains(GetMachine(0).GetAddress())) << "seed " << seed;
  }
}

// K2160.
TEST_F(AbsenceTest, LeadThatHasBeenPausedKnowsThatItsDirectoryIsOutdated) {
  Start({.listed_count = 3});
  ServeOwnShards();
  network->RunFor(5s);
  Machine& lead = GetMachine(0);
  lead.SetPaused(true);
  network->RunFor(20s);
  Serve(1, {1, 20});
  Isolate(0);
  network->RunFor(5s);
  network->is_blocked = nullptr;
  lead.SetPaused(false);
  ExpectShardError(lead, 20, ErrorCode::kUnavailable);
  ASSERT_TRUE(WaitUntilConverged(3s));
  ExpectCompleteGather(lead, {20});
  // K2185: a pull does not show that the directory is current.
  ExpectShardError(lead, kUnservedShard, ErrorCode::kUnavailable);
  network->RunFor(5s);
  ExpectShardError(lead, kUnservedShard, ErrorCode::kNotFound);
}

// K2022 and K1966. No host has a record of the late process, which has the cluster's only shard.
TEST_F(AbsenceTest, ShardOfALateProcessIsUnavailableForAsLongAsThatRuns) {
  Start({.listed_count = 2});
  for (Machine& machine : network->machines) machine.Kill();
  for (Machine& machine : network->machines) machine.StartListed();
  SetPendingRenewals(1, PendingRenewals::kWithShardIds);
  for (const Duration delay : {2s, 2s, 60s}) {
    network->RunFor(delay);
    for (Machine& lead : network->machines) ExpectShardError(lead, 20, ErrorCode::kUnavailable);
  }
  SetPendingRenewals(1, PendingRenewals::kNone);
  network->RunFor(10ms);
  for (Machine& lead : network->machines) ExpectShardError(lead, 20, ErrorCode::kNotFound);
}

// K1966.
TEST_F(AbsenceTest, LateProcessWithoutShardIdsAffectsOnlyTheCallsOfItsHost) {
  Start({.listed_count = 2});
  SetPendingRenewals(1, PendingRenewals::kWithoutShardIds);
  network->RunFor(1min);
  EXPECT_THAT(WaitForGather(GatherByHost(GetMachine(0), {0, 1})).errors,
              ElementsAre(Pair(0, ErrorCode::kNotFound), Pair(1, ErrorCode::kUnavailable)));
  ExpectShardError(GetMachine(0), kUnservedShard, ErrorCode::kNotFound);
  SetPendingRenewals(1, PendingRenewals::kNone);
  EXPECT_THAT(WaitForGather(GatherByHost(GetMachine(0), {1})).errors,
              ElementsAre(Pair(0, ErrorCode::kNotFound)));
}

// K2060. The lead gets the new record of machine 1 first, and the earlier one from the joiner.
TEST_F(AbsenceTest, LeadThatLoadsAnEarlierIncarnationAfterTheNewOneAwaitsItsRenewals) {
  Start({.listed_count = 2}, 1);
  ServeOwnShards();
  GetMachine(1).Submit(ServeRequest{AddressedNetwork::kService, {.shard_ids = {20}}});
  network->RunFor(5s);
  Isolate(2);
  Machine& lead = GetMachine(0);
  for (const size_t index : {0, 1}) GetMachine(index).Kill();
  GetMachine(1).StartListed();
  network->RunFor(1200ms);
  // The changes make the new record outrank the earlier one.
  for (size_t count = 2; count < 8; ++count, network->RunFor(50ms)) Serve(1, MakeShardIds(count));
  lead.StartListed();
  ASSERT_TRUE(network->RunUntil([&] { return lead.ListHosts().size() == 2; }, 50ms));
  network->is_blocked = [](size_t from, size_t to) { return from != 0 && to != 0; };
  GetMachine(2).Gather({0}, "query", 1s);
  ASSERT_TRUE(network->RunUntil([&] { return lead.ListHosts().size() == 3; }, 1s));
  network->is_blocked = nullptr;
  network->RunFor(1s);
  ExpectShardError(lead, kUnservedShard, ErrorCode::kNotFound);
  ExpectShardError(lead, 20, ErrorCode::kUnavailable);
  network->RunFor(30s);
  ExpectShardError(lead, 20, ErrorCode::kNotFound);
}

// K2065. The joiners' registrations fill several pages.
TEST_F(AbsenceTest, AwaitedShardsOfStoppedJoinersSurviveRepeatedLoads) {
  constexpr size_t kJoinerCount = 12;
  Start({.listed_count = 2}, kJoinerCount);
  for (size_t index = 0; index < 2 + kJoinerCount; ++index) {
    std::vector<uint64_t> shard_ids = MakeShardIds(4000, 100);
    for (uint64_t& shard_id : shard_ids) shard_id += index;
    Serve(index, shard_ids);
  }
  network->RunFor(5s);
  for (size_t index = 2; index < 2 + kJoinerCount; ++index) GetMachine(index).Stop();
  for (const size_t index : {0, 1, 0}) {
    network->RunFor(1s);
    Machine& lead = GetMachine(index);
    lead.Stop();
    lead.StartListed();
    network->RunFor(2s);
    for (uint64_t shard_id = 2; shard_id < 2 + kJoinerCount; ++shard_id)
      ExpectShardError(lead, shard_id, ErrorCode::kUnavailable);
    ExpectShardError(lead, kUnservedShard, ErrorCode::kNotFound);
  }
  network->RunFor(25s);
  ExpectShardError(GetMachine(0), 2, ErrorCode::kNotFound);
}

// K1955. The listed hosts have no data directories.
TEST_F(AbsenceTest, ShardOfAJoinerIsUnavailableAfterAllListedHostsRestart) {
  Start({.listed_count = 2}, 1);
  ServeOwnShards();
  network->RunFor(1s);
  for (const size_t index : {0, 1}) GetMachine(index).Kill();
  GetMachine(2).SetPaused(true);
  for (const size_t index : {0, 1}) GetMachine(index).StartListed();
  network->RunFor(1500ms);
  ExpectShardError(GetMachine(0), 2, ErrorCode::kUnavailable);
  GetMachine(2).SetPaused(false);
  ASSERT_TRUE(WaitUntilConverged(10s));
  ExpectCompleteGather(GetMachine(0), {2});
  network->RunFor(2s);
  ExpectShardError(GetMachine(0), kUnservedShard, ErrorCode::kNotFound);
}

// K2001.
TEST_F(AbsenceTest, ReplicaOfAnotherVersionDoesNotReplaceALostHost) {
  Start({.listed_count = 4});
  GetMachine(1).Serve({0}, "v1");
  GetMachine(2).Serve({1}, "v1");
  network->RunFor(5s);
  Isolate(2);
  network->RunFor(20s);
  for (const std::vector<uint64_t>& ids : {MakeShardIds(2), MakeShardIds(3), MakeShardIds(1)}) {
    GetMachine(3).Serve(ids, "v2");
    network->RunFor(1s);
  }
  const auto gather_shard = [&](std::optional<std::string> version) {
    return WaitForGather(GetMachine(0).Submit(GatherRequest{.service = AddressedNetwork::kService,
                                                            .deadline = network->GetTime() + 1s,
                                                            .timeout = 1s,
                                                            .requests = {MemoryPayload::Copy({})},
                                                            .shard_ids = {1},
                                                            .version = std::move(version)}))
        .errors;
  };
  EXPECT_THAT(gather_shard("v1"), ElementsAre(Pair(0, ErrorCode::kUnavailable)));
  // The gather has to choose "v2", but its caller would also take the lost host's version.
  GetMachine(1).Serve({0}, "v2");
  network->RunFor(1s);
  EXPECT_THAT(gather_shard(std::nullopt), ElementsAre(Pair(0, ErrorCode::kUnavailable)));
  network->is_blocked = nullptr;
  network->RunFor(5s);
  EXPECT_THAT(gather_shard("v1"), SizeIs(0));
  EXPECT_THAT(gather_shard("v2"), ElementsAre(Pair(0, ErrorCode::kNotFound)));
}

// K2064.
TEST_F(AbsenceTest, VersionOfWeightZeroDoesNotReplaceAnAwaitedOne) {
  Start({.listed_count = 3});
  const auto serve_version = [&](size_t index, const char* version, uint32_t weight) {
    GetMachine(index).Submit(ServeRequest{
        AddressedNetwork::kService, {.shard_ids = {0}, .version = version, .weight = weight}});
  };
  const auto restart_host = [&] {
    GetMachine(1).Kill();
    GetMachine(1).StartListed();
    network->RunFor(300ms);
  };
  const auto expect_reply = [&](const char* text) {
    network->RunFor(1s);
    EXPECT_THAT(WaitForGather(GetMachine(0).Gather({0}, "query", 1s)).replies,
                ElementsAre(Pair(0, text)));
  };
  serve_version(1, "v1", 100);
  serve_version(2, "v2", 0);
  network->RunFor(5s);
  restart_host();
  for (Machine& lead : network->machines) ExpectShardError(lead, 0, ErrorCode::kUnavailable);
  serve_version(1, "v1", 100);
  expect_reply("v1/0/query");
  restart_host();
  network->RunFor(30s);
  expect_reply("v2/0/query");
}

// K2186, K2187 and K2189. Machine 3 has the version of weight 0.
TEST_F(AbsenceTest, VersionOfWeightZeroDoesNotReplaceOneThatMayStillRun) {
  const auto start_versions = [&] {
    Start({.listed_count = 4});
    GetMachine(1).Serve({0}, "v1");
    GetMachine(3).Submit(
        ServeRequest{AddressedNetwork::kService, {.shard_ids = {0}, .version = "v2", .weight = 0}});
    network->RunFor(5s);
  };
  const auto expect_no_reply = [&](const char* trigger, Duration delay) {
    network->RunFor(delay);
    SCOPED_TRACE(trigger);
    ExpectShardError(GetMachine(0), 0, ErrorCode::kUnavailable);
  };
  start_versions();
  Isolate(1);
  network->RunFor(20s);
  GetMachine(2).Serve({0}, "v1");
  network->RunFor(1s);
  GetMachine(2).Disconnect();
  expect_no_reply("another replica ends", 10s);

  start_versions();
  network->is_blocked = [](size_t /*from*/, size_t to) { return to == 0; };
  GetMachine(2).Serve({0}, "v1");
  network->RunFor(20ms);
  network->is_blocked = nullptr;
  GetMachine(1).Disconnect();
  expect_no_reply("a push is lost", 20ms);

  start_versions();
  GetMachine(1).Kill();
  GetMachine(1).StartListed();
  GetMachine(1).Disconnect();
  SetPendingRenewals(1, PendingRenewals::kWithShardIds);
  network->RunFor(3s);
  Isolate(1);
  expect_no_reply("the host falls silent before a renewal", 1min);
}

// K2166.
TEST_F(AbsenceTest, ShardOfAnotherVersionIsNotAbsentForAGatherThatNamesNone) {
  Start({.listed_count = 2});
  GetMachine(0).Serve({0, 1}, "v1");
  GetMachine(1).Serve({2}, "v2");
  network->RunFor(5s);
  EXPECT_THAT(WaitForGather(GetMachine(0).Gather({0, 1, 2, kUnservedShard}, "", 1s)).errors,
              ElementsAre(Pair(2, ErrorCode::kUnavailable), Pair(3, ErrorCode::kNotFound)));
}

// K2111.
TEST_F(AbsenceTest, LeadThatRestartsDoesNotChooseAVersionOfWeightZero) {
  for (const bool restarts_all_hosts : {false, true}) {
    Start({.listed_count = 3});
    const auto serve_version = [&](size_t index, const char* version, uint32_t weight) {
      GetMachine(index).Submit(ServeRequest{
          AddressedNetwork::kService, {.shard_ids = {0}, .version = version, .weight = weight}});
    };
    serve_version(1, "v1", 100);
    serve_version(2, "v2", 0);
    network->RunFor(5s);
    Machine& lead = GetMachine(0);
    GetMachine(1).Stop();
    network->RunFor(10ms);
    lead.Stop();
    if (restarts_all_hosts) {
      GetMachine(2).Stop();
      GetMachine(2).StartListed();
      serve_version(2, "v2", 0);
    }
    lead.StartListed();
    for (int count = 0; count < 8; ++count, network->RunFor(500ms))
      ExpectShardError(lead, 0, ErrorCode::kUnavailable);
    GetMachine(1).StartListed();
    SetPendingRenewals(1, PendingRenewals::kWithShardIds);
    network->RunFor(40s);
    ExpectShardError(lead, 0, ErrorCode::kUnavailable);
    SetPendingRenewals(1, PendingRenewals::kNone);
    network->RunFor(1s);
    EXPECT_THAT(WaitForGather(lead.Gather({0}, "", 1s)).replies, ElementsAre(Pair(0, "v2/0/")));
  }
}

TEST_F(AbsenceTest, ServiceOfWeightZeroAnswersBesideAnUnrelatedLostHost) {
  Start({.listed_count = 3});
  Serve(2, {2});
  network->RunFor(5s);
  GetMachine(2).Kill();
  network->RunFor(20s);
  GetMachine(1).Submit(ServeRequest{"other", {.shard_ids = {0}, .weight = 0}});
  network->RunFor(1s);
  const auto replies = GetMachine(0).Submit(GatherRequest{.service = "other",
                                                          .deadline = network->GetTime() + 1s,
                                                          .timeout = 1s,
                                                          .requests = {MemoryPayload::Copy({})},
                                                          .shard_ids = {0}});
  EXPECT_EQ(WaitForGather(replies).status, Status::kComplete);
}

// K2007.
TEST_F(AbsenceTest, ShardThatIsRegisteredAfterTheChoiceOfTheVersionIsNotAbsent) {
  Start({.listed_count = 2});
  network->RunFor(3s);
  const auto replies = GetMachine(0).Gather({0}, "query", 1s);
  GetMachine(0).Serve({0}, "v1");
  EXPECT_THAT(WaitForGather(replies).errors, ElementsAre(Pair(0, ErrorCode::kUnavailable)));
}

// The server is machine 2, which is listed, or machine 3, a joiner. It has a late process, which
// serves kLateShard and does not renew it by itself.
class RenewalTest : public AbsenceTest,
                    public testing::WithParamInterface<std::tuple<size_t, bool, bool>> {
 protected:
  static constexpr uint64_t kLateShard = 20;

  RenewalTest() {
    Start({.listed_count = 3}, 1);
    Serve(0, {0});
    if (has_timely_process_) Serve(server_index_, {server_index_});
    RegisterLateShard();
    network->RunFor(5s);
  }
  Machine& GetServer() { return GetMachine(server_index_); }
  void RegisterLateShard() {
    GetServer().Submit(ServeRequest{AddressedNetwork::kService, {.shard_ids = {kLateShard}}});
  }
  void Restart(Machine& machine) {
    const HostId host = machine.GetHostId();
    is_killed_ ? machine.Kill() : machine.Stop();
    network->RunFor(10ms);
    machine.GetIndex() < 3 ? machine.StartListed() : machine.Join(&GetMachine(0), host);
  }
  // At every lead, in gathers that start `interval` apart.
  void ExpectErrors(uint64_t shard_id, ErrorCode code, int count = 1, Duration interval = 0ms) {
    std::vector<std::shared_ptr<const Machine::Replies>> gathers;
    for (; count > 0; --count, network->RunFor(interval)) {
      for (Machine& lead : network->machines) gathers.push_back(lead.Gather({shard_id}, "", 1s));
    }
    for (size_t index = 0; index < gathers.size(); ++index) {
      ASSERT_THAT(WaitForGather(gathers[index]).errors, ElementsAre(Pair(0, code)))
          << "gather " << index << " of shard " << shard_id;
    }
  }

  const size_t server_index_ = std::get<0>(GetParam());
  const bool is_killed_ = std::get<1>(GetParam());
  const bool has_timely_process_ = std::get<2>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(, RenewalTest,
                         testing::Combine(testing::Values(2, 3), testing::Bool(), testing::Bool()));

// K1966 and K2005 to K2007.
TEST_P(RenewalTest, ShardIsUnavailableUntilTheRenewalTimeout) {
  Restart(GetServer());
  ExpectErrors(kLateShard, ErrorCode::kUnavailable, 30, 1ms);
  // A listed host without registrations stays suspected for its first second.
  ExpectErrors(kLateShard, ErrorCode::kUnavailable, 2, 500ms);
  ExpectErrors(kUnservedShard, ErrorCode::kNotFound);
  ExpectErrors(kLateShard, ErrorCode::kUnavailable, 52, 500ms);
  if (has_timely_process_) ExpectCompleteGather(GetMachine(0), {server_index_});
  network->RunFor(5s);
  ExpectErrors(kLateShard, ErrorCode::kNotFound);
}

TEST_P(RenewalTest, TimelyProcessAnswersSoonAfterTheRestart) {
  Restart(GetServer());
  network->RunFor(300ms);
  if (has_timely_process_) ExpectCompleteGather(GetMachine(0), {server_index_});
  ExpectShardError(GetMachine(0), kLateShard, ErrorCode::kUnavailable);
}

TEST_P(RenewalTest, LeadsThatStartLaterAwaitTheRenewalForNoLonger) {
  for (int count = 0; count < 2; ++count) {
    Restart(GetServer());
    network->RunFor(2s);
  }
  network->RunFor(15s);
  Restart(GetMachine(1));
  network->AddMachine().Join(&GetMachine(0));
  ExpectErrors(kLateShard, ErrorCode::kUnavailable, 10, 1s);
  network->RunFor(5s);
  ExpectErrors(kLateShard, ErrorCode::kNotFound);
}

TEST_P(RenewalTest, RenewedShardIsAbsentOnceItsProcessEnds) {
  Restart(GetServer());
  network->RunFor(10s);
  RegisterLateShard();
  network->RunFor(1s);
  for (Machine& lead : network->machines)
    EXPECT_THAT(WaitForGather(lead.Gather({kLateShard}, "", 1s)).replies, SizeIs(1));
  GetServer().Disconnect();
  network->RunFor(200ms);
  ExpectErrors(kLateShard, ErrorCode::kNotFound);
}

TEST_P(RenewalTest, ShardStaysUnavailableIfItsHostFailsBeforeTheRenewal) {
  Restart(GetServer());
  network->RunFor(22s);
  GetServer().Kill();
  for (int count = 0; count < 4; ++count) {
    network->RunFor(15s);
    ExpectShardError(GetMachine(0), kLateShard, ErrorCode::kUnavailable);
  }
}

TEST_P(RenewalTest, CallByHostIsUnavailableUntilTheRenewal) {
  Restart(GetServer());
  const auto call_other_service = [&] {
    return WaitForGather(GatherByHost(GetMachine(0), {GetServer().GetHostId()}, "other")).errors;
  };
  network->RunFor(100ms);
  EXPECT_THAT(call_other_service(), ElementsAre(Pair(0, ErrorCode::kUnavailable)));
  network->RunFor(1s);
  EXPECT_THAT(call_other_service(), ElementsAre(Pair(0, ErrorCode::kNotFound)));
}

TEST_F(AbsenceTest, HostThatStartsDuringAPartitionLearnsTheShardsOfTheLostHosts) {
  Start({.listed_count = 4}, 1);
  ServeOwnShards();
  Serve(3, MakeShardIds(1000, 3));
  network->RunFor(1s);
  network->is_blocked = [](size_t from, size_t to) {
    return (from == 3 || from == 4) != (to == 3 || to == 4);
  };
  network->RunFor(20s);
  GetMachine(0).Stop();
  GetMachine(0).StartListed();
  network->AddMachine().Join(&GetMachine(0));
  for (const size_t lead : {0, 5}) {
    ExpectShardError(GetMachine(lead), 3, ErrorCode::kUnavailable);
    ExpectShardError(GetMachine(lead), 4, ErrorCode::kUnavailable);
  }
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(3s)) << DescribeViews();
  ExpectCompleteGather(GetMachine(5), {3, 4});
  ExpectShardError(GetMachine(5), kUnservedShard, ErrorCode::kNotFound);
}

// K2123. The records of the killed joiners must not displace that of a member.
TEST_F(AbsenceTest, LoadKeepsEveryRecentlyLostJoiner) {
  Start({.listed_count = 3}, 1);
  ServeOwnShards();
  network->RunFor(1s);
  GetMachine(3).Kill();
  KillJoiners(300);
  Machine& lead = GetMachine(0);
  lead.Stop();
  lead.StartListed();
  network->RunFor(5s);
  const auto replies = lead.Gather({3}, "query", 100ms);
  WaitForGather(replies);
  const auto& results = std::get<GatherProgress>(replies->back()).results;
  EXPECT_THAT(results.at(0).result.error().message,
              testing::HasSubstr(fmt::format("host {} did", GetMachine(3).GetHostId())));
}

// K1781.
TEST_F(AbsenceTest, KilledJoinersDoNotDelayAMerge) {
  Start({.listed_count = 3});
  ServeOwnShards();
  KillJoiners(150);
  for (int round = 0; round < 3; ++round) {
    Isolate(2);
    network->RunFor(20s);
    network->is_blocked = nullptr;
    ASSERT_TRUE(WaitUntilConverged(1500ms));
  }
}

// K1864.
TEST_F(AbsenceTest, JoinersWithoutASeedMergeAfterALongPartition) {
  Start({}, 5);
  ServeOwnShards();
  network->RunFor(5s);
  GetMachine(0).Stop();
  network->is_blocked = [](size_t from, size_t to) { return (from ^ to) % 2 != 0; };
  network->RunFor(25min);
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(10s)) << DescribeViews();
  network->RunFor(1s);
  for (size_t index = 1; index < 5; ++index) ExpectCompleteGather(GetMachine(index), {1, 2, 3, 4});
}

// K1779.
TEST_F(AbsenceTest, LargeRecordsPassTheSmallestMtu) {
  Start({.listed_count = 12, .path_mtu = 576});
  for (size_t index = 0; index < 12; ++index) Serve(index, MakeShardIds(4000, index + 1));
  EXPECT_TRUE(WaitUntilConverged(1s));
  network->AddMachine().Join(&GetMachine(0));
  EXPECT_TRUE(WaitUntilConverged(1s));
}

// K1620.
TEST_F(AbsenceTest, SilentSeedsDoNotDelayALoad) {
  Start({.listed_count = 4}, 4);
  ServeOwnShards();
  network->RunFor(1s);
  Machine& joiner = network->AddMachine();
  joiner.Join(&GetMachine(0));
  for (size_t index = 4; index < 8; ++index) {
    GetMachine(index).Kill();
    joiner.ContactSeed(GetMachine(index));
  }
  ExpectCompleteGather(joiner, MakeShardIds(4));
}

TEST_F(AbsenceTest, DistantJoinerLoads) {
  Start({.listed_count = 3, .delay = 100ms});
  ServeOwnShards();
  network->RunFor(3s);
  Machine& joiner = network->AddMachine();
  joiner.Join(&GetMachine(0));
  joiner.ContactSeed(GetMachine(1));
  ASSERT_TRUE(network->RunUntil([&] { return joiner.GetNode().ListDirectory(0).is_loaded; }, 2s));
  EXPECT_THAT(joiner.ListHosts(), SizeIs(4));
}

// K1771 and K1792.
TEST_F(AbsenceTest, GatherByHostWaitsForTheRecordsOfItsHosts) {
  Start({.listed_count = 3}, 1);
  ServeOwnShards();
  network->RunFor(1s);
  const std::vector<HostId> hosts{1, GetMachine(3).GetHostId()};
  Machine& joiner = network->AddMachine();
  joiner.Join(&GetMachine(0));
  EXPECT_EQ(WaitForGather(GatherByHost(joiner, hosts)).status, Status::kComplete);
  GetMachine(0).Stop();
  GetMachine(0).StartListed();
  EXPECT_EQ(WaitForGather(GatherByHost(GetMachine(0), hosts)).status, Status::kComplete);
}

// K1772.
TEST_F(AbsenceTest, HostWithoutARecordFailsOnlyItsOwnShard) {
  Start({.listed_count = 3}, 2);
  ServeOwnShards();
  network->RunFor(1s);
  const HostId joiner_id = GetMachine(4).GetHostId();
  GetMachine(2).Kill();
  GetMachine(4).Kill();
  ASSERT_TRUE(WaitUntilConverged(20s));
  for (const auto& [lead, dead_host] : {std::pair<size_t, HostId>{3, 2}, {0, joiner_id}}) {
    const ObservedGather gather = WaitForGather(GatherByHost(GetMachine(lead), {0, dead_host, 1}));
    EXPECT_THAT(gather.replies, SizeIs(2));
    EXPECT_THAT(gather.errors, ElementsAre(Pair(1, ErrorCode::kUnavailable)));
  }
  // The cluster file decides on the ids that are not for joiners.
  EXPECT_EQ(std::get<Error>(GatherByHost(GetMachine(0), {1, 7})->at(0)).code,
            ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace coflow
