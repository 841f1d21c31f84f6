#include <set>

#include "directory/directory_fixture.h"

namespace coflow {
namespace {

TEST_F(DirectoryTest, JoinersGetDistinctIdsFromTheReservedRange) {
  Start({}, 300);
  std::set<HostId> ids;
  for (const Machine& machine : network->machines) ids.insert(machine.GetHostId());
  EXPECT_EQ(ids.size(), 300);
  EXPECT_GE(*ids.begin(), kFirstJoinerId);
  EXPECT_TRUE(HasConverged());
}

TEST_F(DirectoryTest, FirstGatherOfAJoinerCompletes) {
  Start({.listed_count = 60}, 60);
  ServeOwnShards();
  network->RunFor(1s);
  Machine& lead = network->AddMachine();
  lead.Join(&GetMachine(70));
  ExpectCompleteGather(lead, MakeShardIds(120));
  ExpectCompleteGather(GetMachine(0), MakeShardIds(120));
}

TEST_F(DirectoryTest, StoppedJoinerLeavesAtOnceAndGetsItsIdAgain) {
  Start({.listed_count = 3}, 10);
  ServeOwnShards();
  // Hosts without data directories await the joiners of an earlier incarnation for 3 s.
  network->RunFor(3s);
  Machine& joiner = GetMachine(8);
  const HostId id = joiner.GetHostId();
  joiner.Stop();
  EXPECT_TRUE(WaitUntilConverged(50ms));
  for (int count = 0; count < 2; ++count) {
    joiner.Join(&GetMachine(1));
    EXPECT_TRUE(WaitUntilConverged(50ms));
    network->RunFor(50ms);
    ExpectCompleteGather(GetMachine(9), {8});
    EXPECT_EQ(joiner.GetHostId(), id);
    joiner.Kill();
  }
  EXPECT_EQ(joiner.GetConflictCount(), 0);
}

TEST_F(DirectoryTest, HostsFindTheirOnlySeedAfterItsRestart) {
  Start({}, 10);
  ServeOwnShards();
  network->RunFor(1s);
  GetMachine(0).Stop();
  network->RunFor(30s);
  GetMachine(0).Join(nullptr);
  EXPECT_TRUE(WaitUntilConverged(3s));
}

TEST_F(DirectoryTest, ClustersThatStartedApartMerge) {
  Start({}, 10);
  network->AddMachine().Join(nullptr);
  for (int count = 0; count < 9; ++count) network->AddMachine().Join(&GetMachine(10));
  ServeOwnShards();
  network->RunFor(5s);
  GetMachine(10).ContactSeed(GetMachine(0));
  EXPECT_TRUE(WaitUntilConverged(500ms));
}

TEST_F(DirectoryTest, JoinerWithTheIdOfARunningOneTakesAnother) {
  Start({.listed_count = 5}, 5);
  ServeOwnShards();
  network->RunFor(1s);
  const HostId id = GetMachine(7).GetHostId();
  network->AddMachine().Join(&GetMachine(0), id);
  EXPECT_TRUE(WaitUntilConverged(1s));
  EXPECT_EQ(GetMachine(7).GetHostId(), id);
  EXPECT_EQ(GetMachine(10).GetConflictCount(), 1);
  network->RunFor(1s);
  ExpectCompleteGather(GetMachine(0), MakeShardIds(10));
  ExpectCompleteGather(GetMachine(7), MakeShardIds(10));
}

// After a change of its id, a joiner's seeds are its former contacts, whose ids can be outdated.
TEST_F(DirectoryTest, JoinerLoadsFromAnotherSeedIfTheLastOneIsSilent) {
  Start({.listed_count = 4}, 4);
  ServeOwnShards();
  network->RunFor(1s);
  GetMachine(7).Stop();
  Machine& joiner = network->AddMachine();
  joiner.Join(&GetMachine(0));
  joiner.ContactSeed(GetMachine(7));
  EXPECT_TRUE(WaitUntilConverged(2s)) << DescribeViews();
  ExpectCompleteGather(joiner, MakeShardIds(7));
}

// A seed that is a joiner does not know the cluster file, and can offer one of its ids.
TEST_F(DirectoryTest, JoinerNeverAnswersForAListedHostThatIsDown) {
  Start({.listed_count = 4});
  GetMachine(3).Kill();
  for (int count = 0; count < 20; ++count) network->AddMachine().Join(&GetMachine(0));
  network->RunFor(10s);
  Machine& joiner = network->AddMachine();
  joiner.Join(&GetMachine(10), 3);
  Serve(joiner.GetIndex(), {});
  joiner.ContactSeed(GetMachine(1));
  for (int step = 0; step < 100; ++step) {
    const auto replies = GetMachine(1).Submit(GatherRequest{.service = AddressedNetwork::kService,
                                                            .deadline = network->GetTime() + 10ms,
                                                            .timeout = 10ms,
                                                            .shards = {{3}},
                                                            .requests = {MemoryPayload::Copy({})}});
    network->RunFor(20ms);
    ASSERT_THAT(SummarizeGather(*replies).replies, testing::IsEmpty());
  }
  EXPECT_GE(joiner.GetHostId(), kFirstJoinerId);
  EXPECT_TRUE(HasConverged()) << DescribeViews();
}

TEST_F(DirectoryTest, JoinerGivesUpAListedIdWithoutMeetingAListedHost) {
  Start({.listed_count = 2});
  GetMachine(1).Kill();
  for (int count = 0; count < 100; ++count) network->AddMachine().Join(&GetMachine(0));
  network->RunFor(10s);
  Machine& joiner = network->AddMachine();
  network->is_blocked = [&](size_t source, size_t destination) {
    return source == joiner.GetIndex() && destination == 0;
  };
  joiner.Join(&GetMachine(10), 1);
  network->RunFor(2s);
  EXPECT_GE(joiner.GetHostId(), kFirstJoinerId);
}

TEST_F(DirectoryTest, JoinerRefusesStoredCoflows) {
  Start({}, 1);
  const auto replies = GetMachine(0).Submit(StatusRequest{});
  EXPECT_THAT(std::get<Error>(replies->at(0)).message, testing::HasSubstr("runs only gathers"));
}

// Every lead sends its own text, so a reply that was meant for another one would show.
class JoinerFaultTest : public DirectoryTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kShardCount = 8;

  void RunLoad(Duration duration) {
    for (const Time end_time = network->GetTime() + duration; network->GetTime() < end_time;
         network->RunFor(10ms)) {
      Machine& lead = GetMachine(network->random() % network->machines.size());
      StartGather(lead);
    }
  }
  void StartGather(Machine& lead) {
    if (!lead.IsRunning() || paused_indexes.contains(lead.GetIndex())) return;
    const std::string text = std::to_string(gathers.size());
    gathers.push_back(lead.Gather(MakeShardIds(kShardCount), text, 100ms));
  }
  void ExpectOwnReplies() {
    size_t reply_count = 0;
    for (size_t number = 0; number < gathers.size(); ++number) {
      const ObservedGather summary = SummarizeGather(*gathers[number]);
      reply_count += summary.replies.size();
      for (const auto& [index, text] : summary.replies)
        ASSERT_EQ(text, fmt::format("/{}/{}", index, number));
    }
    EXPECT_GT(reply_count, gathers.size() * kShardCount / 2);
  }
  void ExpectRecovery() {
    ASSERT_TRUE(WaitUntilConverged(20s)) << DescribeViews();
    network->RunFor(5s);
    std::set<HostId> ids;
    for (Machine& machine : network->machines) {
      ids.insert(machine.GetHostId());
      ExpectCompleteGather(machine, MakeShardIds(kShardCount));
    }
    EXPECT_EQ(ids.size(), network->machines.size());
    ExpectOwnReplies();
  }

  std::vector<std::shared_ptr<const Machine::Replies>> gathers;
  std::set<size_t> paused_indexes;
};

TEST_P(JoinerFaultTest, JoinersThatPickOneIdGetOnlyTheirOwnReplies) {
  Start({.seed = GetParam(), .listed_count = 8}, 8);
  for (size_t index = 0; index < 16; ++index) Serve(index, {index % kShardCount});
  network->RunFor(1s);
  for (int count = 0; count < 3; ++count) {
    Machine& machine = network->AddMachine();
    machine.Join(&GetMachine(network->random() % 16), 40'000);
    if (GetParam() % 2 == 0) Serve(machine.GetIndex(), {machine.GetIndex() % kShardCount});
    network->RunFor(GetParam() % 4 * 300us);
  }
  for (int step = 0; step < 100; ++step) {
    for (size_t index = 16; index < 19; ++index) StartGather(GetMachine(index));
    network->RunFor(2ms);
  }
  ExpectRecovery();
}

// Both ask both seeds while those load, so each seed verifies them in turn.
TEST_P(JoinerFaultTest, JoinersThatPickOneIdWhileTheirSeedsLoadSettleAtOnce) {
  network.emplace(AddressedNetworkOptions{.seed = GetParam(), .listed_count = 4});
  for (size_t index = 0; index < 2; ++index) {
    Machine& machine = network->AddMachine();
    machine.Join(&GetMachine(index), 40'000);
    machine.ContactSeed(GetMachine(1 - index));
  }
  ServeOwnShards();
  EXPECT_TRUE(WaitUntilConverged(900ms)) << DescribeViews();
}

TEST_P(JoinerFaultTest, ListedHostsAmongManyJoinersAreActivatedAtOnce) {
  Start({.seed = GetParam(), .listed_count = 4 + GetParam()});
  network->AddMachine().Join(nullptr);
  Machine& first_joiner = network->machines.back();
  for (int count = 0; count < 60; ++count) network->AddMachine().Join(&first_joiner);
  network->RunFor(5s);
  first_joiner.ContactSeed(GetMachine(0));
  EXPECT_TRUE(WaitUntilConverged(2s)) << DescribeViews();
}

TEST_P(JoinerFaultTest, DirectoryConvergesAfterRandomFaults) {
  constexpr size_t kListedCount = 8;
  Start({.seed = GetParam(), .listed_count = kListedCount, .loss = 0.01}, 16);
  for (size_t index = 0; index < 24; ++index) Serve(index, {index % kShardCount});
  std::mt19937_64& random = network->random;
  // Machine 0 is the seed, and keeps running.
  const auto start = [&](Machine& machine, std::optional<HostId> id) {
    machine.GetIndex() < kListedCount ? machine.StartListed() : machine.Join(&GetMachine(0), id);
  };
  for (int step = 0; step < 30; ++step) {
    const size_t index = 1 + random() % 23;
    Machine& machine = GetMachine(index);
    const uint64_t action = random() % 6;
    if (paused_indexes.erase(index) > 0) {
      machine.SetPaused(false);
    } else if (!machine.IsRunning()) {
      const HostId taken_id = GetMachine(kListedCount + random() % 16).GetHostId();
      start(machine, action < 3 ? std::optional(taken_id) : std::nullopt);
    } else if (action == 0) {
      machine.Kill();
    } else if (action == 1) {
      machine.Stop();
    } else if (action == 2) {
      machine.SetPaused(true);
      paused_indexes.insert(index);
    } else if (action == 3) {
      // No machine, or about a quarter of them.
      uint64_t side = random() % 2 == 0 ? random() : 0;
      if (side != 0) side &= random();
      network->is_blocked = [side, is_one_way = random() % 2 == 0](size_t from, size_t to) {
        return (side >> from & 1) != (side >> to & 1) && (!is_one_way || (side >> from & 1) != 0);
      };
    } else {
      Serve(index, {index % kShardCount, 100 + random() % 100});
    }
    RunLoad(1ms * (random() % 1500));
  }
  network->is_blocked = nullptr;
  network->options.loss = 0;
  for (Machine& machine : network->machines) {
    machine.IsRunning() ? machine.SetPaused(false) : start(machine, std::nullopt);
  }
  // A joiner that started during a partition has met no host.
  for (size_t index = kListedCount; index < 24; ++index)
    GetMachine(index).ContactSeed(GetMachine(0));
  ExpectRecovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, JoinerFaultTest, testing::Range<uint64_t>(1, 17));

}  // namespace
}  // namespace coflow
