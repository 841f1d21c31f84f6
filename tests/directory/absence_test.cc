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
  std::shared_ptr<const Machine::Replies> GatherByHost(Machine& lead,
                                                       const std::vector<HostId>& hosts) {
    GatherRequest request{.service = AddressedNetwork::kService,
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
  network->RunFor(1500ms);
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
    ExpectShardError(GetMachine(0), kUnservedShard, ErrorCode::kNotFound);
    ExpectShardError(GetMachine(2), kUnservedShard, ErrorCode::kUnavailable);
  }
  Serve(2, {3});
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(2s));
  ExpectShardError(GetMachine(0), 2, ErrorCode::kNotFound);
}

// K1968.
TEST_F(AbsenceTest, ShardOfALostHostIsAbsentOnceItsReplacementGivesItUp) {
  Start({.listed_count = 3}, 1);
  ServeOwnShards();
  Serve(2, {2, 30});
  Serve(3, {3, 30});
  network->RunFor(1s);
  GetMachine(3).Kill();
  network->RunFor(20s);
  Serve(1, {1, 3});
  network->RunFor(1s);
  Serve(1, {1});
  Serve(2, {2});
  network->RunFor(1s);
  network->AddMachine().Join(&GetMachine(0));
  for (const size_t lead : {0, 4}) {
    ExpectShardError(GetMachine(lead), 3, ErrorCode::kNotFound);
    ExpectShardError(GetMachine(lead), 30, ErrorCode::kUnavailable);
  }
}

// K1954, which is open: the test states the right result, and expects that statement to fail.
TEST_F(AbsenceTest, KnownBugShardThatACutOffHostTakesOnIsAbsent) {
  Start({.listed_count = 3});
  ServeOwnShards();
  network->RunFor(1s);
  Isolate(2);
  Serve(2, {2, 20});
  network->RunFor(20s);
  EXPECT_NONFATAL_FAILURE(ExpectShardError(GetMachine(0), 20, ErrorCode::kUnavailable), "errors");
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(3s));
  ExpectCompleteGather(GetMachine(0), {20});
}

// K1955, which is open too. The listed hosts have no data directories.
TEST_F(AbsenceTest, KnownBugShardOfAJoinerIsAbsentAfterAllListedHostsRestart) {
  Start({.listed_count = 2}, 1);
  ServeOwnShards();
  network->RunFor(1s);
  for (const size_t index : {0, 1}) GetMachine(index).Kill();
  GetMachine(2).SetPaused(true);
  for (const size_t index : {0, 1}) GetMachine(index).StartListed();
  network->RunFor(1500ms);
  EXPECT_NONFATAL_FAILURE(ExpectShardError(GetMachine(0), 2, ErrorCode::kUnavailable), "errors");
  GetMachine(2).SetPaused(false);
  ASSERT_TRUE(WaitUntilConverged(10s));
  ExpectCompleteGather(GetMachine(0), {2});
}

// K1966.
TEST_F(AbsenceTest, ShardIsUnavailableWhileItsProcessMayStillRenewIt) {
  Start({.listed_count = 3});
  ServeOwnShards();
  GetMachine(2).Submit(ServeRequest{AddressedNetwork::kService, {.shard_ids = {20}}});
  network->RunFor(1s);
  GetMachine(2).Stop();
  GetMachine(2).StartListed();
  network->RunFor(300ms);
  ExpectCompleteGather(GetMachine(0), {2});
  ExpectShardError(GetMachine(0), 20, ErrorCode::kUnavailable);
  network->RunFor(2s);
  ExpectShardError(GetMachine(0), 20, ErrorCode::kNotFound);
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
    ExpectShardError(GetMachine(lead), kUnservedShard, ErrorCode::kNotFound);
  }
  network->is_blocked = nullptr;
  ASSERT_TRUE(WaitUntilConverged(3s)) << DescribeViews();
  ExpectCompleteGather(GetMachine(5), {3, 4});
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
