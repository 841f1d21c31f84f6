// Voters outlive a rack or a zone, and no operation on a host waits for an unrelated one.
#include <fmt/format.h>

#include <numeric>

#include "core/replication/candidate_order.h"
#include "core/scenario.h"
#include "harness/random.h"

namespace coflow {
namespace {

class FleetTest : public ScenarioTest {
 protected:
  static constexpr uint64_t kFlowBytes = 1000;

  void SetUp() override {}
  static std::vector<HostId> ListIds(size_t begin, size_t end) {
    std::vector<HostId> hosts(end - begin);
    std::iota(hosts.begin(), hosts.end(), begin);
    return hosts;
  }
  // Racks of consecutive ids, and three zones of consecutive racks.
  static std::vector<HostLabels> MakeLabels(size_t host_count, size_t rack_size) {
    std::vector<HostLabels> labels;
    for (size_t host = 0; host < host_count; ++host) {
      const size_t rack = host / rack_size;
      labels.push_back({std::to_string(rack), std::to_string(rack * rack_size * 3 / host_count)});
    }
    return labels;
  }
  HistoryStatus GetHistory(HostId host) { return GetHost(host).GetNode().GetHistoryStatus(); }
  void KillHosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) GetHost(host).Kill();
  }
  Coflow LaunchCoflow(HostId host, HostId sender) {
    return Launch(host, {.timeout = 10s, .flows = {{0, host, sender}}}, kFlowBytes);
  }
  // Each of `hosts` leads and receives one.
  std::vector<Coflow> StoreCoflows(const std::vector<HostId>& hosts, HostId sender) {
    std::vector<Coflow> coflows;
    coflows.reserve(hosts.size());
    for (const HostId host : hosts) coflows.push_back(LaunchCoflow(host, sender));
    for (const Coflow& coflow : coflows)
      EXPECT_EQ(GetError(coflow.sends[0]), std::nullopt) << coflow.spec.lead;
    return coflows;
  }
  bool IsReadable(const Coflow& coflow) {
    return ReadVerified(coflow, coflow.spec.lead, kFlowBytes).size() == 1;
  }
  // Whether `host` can be elected without the hosts for which `is_down` holds.
  bool HasElectionQuorum(HostId host, const std::function<bool(HostId)>& is_down) {
    const HistoryStatus history = GetHistory(host);
    return HasQuorum(Quorum::kRead, history.witnesses, std::not_fn(is_down)) &&
           HasQuorum(Quorum::kRead, ListVoters(Voters{history.witnesses, history.spares}),
                     std::not_fn(is_down));
  }
};

TEST_F(FleetTest, EveryHostRestartsOrReplacesItsDiskWhileAZoneIsDown) {
  StartInHashOrder({.host_count = 36, .labels = MakeLabels(36, 4)});
  const std::vector<Coflow> coflows = StoreCoflows(ListIds(12, 35), 35);
  cluster->RunFor(1s);
  KillHosts(ListIds(0, 12));
  const Time start_time = cluster->GetTime();
  for (const Coflow& coflow : coflows) {
    Restart(coflow.spec.lead, /*wipe_disk=*/coflow.spec.lead == 12);
    EXPECT_TRUE(IsReadable(coflow)) << coflow.spec.lead;
    cluster->RunFor(50ms);
  }
  StoreCoflows(ListIds(12, 35), 35);
  EXPECT_LT(cluster->GetTime() - start_time, 9s);
}

TEST_F(FleetTest, NewLabelsMoveOneWitnessAtATime) {
  StartInHashOrder({.host_count = 36});
  const std::vector<HostId> hosts = ListIds(0, 35);
  const std::vector<Coflow> coflows = StoreCoflows(hosts, 35);
  std::map<HostId, std::vector<HostId>> witnesses;
  for (const HostId host : hosts) witnesses[host] = GetHistory(host).witnesses;
  cluster->SetLabels(MakeLabels(36, 4));
  size_t max_new_count = 0;
  for (int step = 0; step < 500; ++step) {
    cluster->RunFor(1ms);
    for (auto& [host, earlier] : witnesses) {
      const std::vector<HostId> current = GetHistory(host).witnesses;
      max_new_count = std::max<size_t>(
          max_new_count,
          std::ranges::count_if(current, std::not_fn(std::bind_front(ContainsHost, earlier))));
      earlier = current;
    }
  }
  EXPECT_EQ(max_new_count, 1U);
  for (const HostId host : hosts) {
    for (const int zone : {0, 1, 2})
      EXPECT_TRUE(HasElectionQuorum(host, [&](HostId voter) { return voter / 12 == zone; }));
  }
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflows[0]));
}

TEST_F(FleetTest, EmptyDiskFindsItsSetAfterGrowthAndNewLabels) {
  constexpr size_t kHostCount = 240;
  const std::vector<HostId> new_hosts = ListIds(12, kHostCount);
  StartInHashOrder({.host_count = kHostCount});
  KillHosts(new_hosts);
  cluster->OmitMembers(new_hosts);
  const Coflow coflow = StoreCoflows({0}, 1)[0];
  cluster->RunFor(1s);
  GetHost(0).Kill();
  GetHost(0).GetFileSystem().Wipe();
  cluster->SetMembers(new_hosts, true);
  cluster->SetLabels(MakeLabels(kHostCount, 10));
  DropFrames<WitnessNoticeFrame>(INT_MAX);
  ASSERT_TRUE(GetHost(0).Start());
  const Time start_time = cluster->GetTime();
  EXPECT_TRUE(IsReadable(coflow));
  EXPECT_LT(cluster->GetTime() - start_time, 5s);
}

TEST_F(FleetTest, LostWitnessIsReplacedAmongListedHostsThatHaveNeverRun) {
  constexpr size_t kHostCount = 600;
  const std::vector<HostId> idle_hosts = ListIds(10, kHostCount);
  StartInHashOrder({.host_count = kHostCount});
  KillHosts(idle_hosts);
  cluster->SetMembers(idle_hosts, false);
  cluster->SetMembers({1, 2, 3, 4, 5}, false);
  KillHosts({1, 2, 3, 4, 5});
  for (const HostId host : {0, 6, 7, 8, 9}) Restart(host, /*wipe_disk=*/true);
  const Coflow coflow = StoreCoflows({0}, 9)[0];
  cluster->SetMembers(ListIds(1, kHostCount), true);
  for (const HostId host : {1, 2, 3, 4, 5}) ASSERT_TRUE(GetHost(host).Start());
  KillHosts({6, 7});
  cluster->RunFor(NodeOptions().host_loss_timeout);
  const HistoryStatus history = GetHistory(0);
  EXPECT_THAT(ListVoters(Voters{history.witnesses, history.spares}),
              testing::UnorderedElementsAre(1, 2, 3, 4, 5, 8, 9));
  Restart(0, /*wipe_disk=*/true);
  EXPECT_TRUE(IsReadable(coflow));
}

enum class Operation : uint8_t {
  kRestart,
  kDiskReplacement,
  kAddition,
  kRemoval,
  kDrain,
  kRecovery
};

struct FleetSize {
  size_t running_count = 0;
  size_t listed_count = 0;  // The others have never run.
};

// A tenth of the running hosts fail, and at that moment the operation starts on one host in 50.
class FleetOperationTest : public FleetTest,
                           public testing::WithParamInterface<std::tuple<FleetSize, Operation>> {
 protected:
  void SetUp() override {
    const auto [running_count, listed_count] = std::get<FleetSize>(GetParam());
    const uint64_t seed = 1 + GTEST_FLAG_GET(random_seed);
    Sampler sampler(seed);
    std::vector<HostId> hosts = ListIds(0, running_count);
    const auto draw_hosts = [&](size_t count) {
      std::vector<HostId> drawn;
      while (drawn.size() < count) {
        std::swap(hosts[sampler.DrawIndex(hosts.size())], hosts.back());
        drawn.push_back(hosts.back());
        hosts.pop_back();
      }
      return drawn;
    };
    down_hosts_ = draw_hosts(running_count / 10);
    chosen_hosts_ = draw_hosts(running_count / 50);
    sender_ = draw_hosts(1)[0];
    other_hosts_ = hosts;

    StartInHashOrder({.host_count = listed_count, .seed = seed});
    std::vector<HostId> absent_hosts = ListIds(running_count, listed_count);
    if (GetOperation() == Operation::kAddition)
      absent_hosts.insert(absent_hosts.end(), chosen_hosts_.begin(), chosen_hosts_.end());
    KillHosts(absent_hosts);
    cluster->OmitMembers(absent_hosts);
    cluster->RunFor(1s);
    if (GetOperation() != Operation::kAddition && GetOperation() != Operation::kDrain)
      coflows_ = StoreCoflows(chosen_hosts_, sender_);
    cluster->SetMembers(absent_hosts, true);
    cluster->RunFor(1s);
  }
  static Operation GetOperation() { return std::get<Operation>(GetParam()); }

  // Returns whether the host's own quorum is up.
  bool StartOperation(HostId host) {
    SimulatedHost& node = GetHost(host);
    const Operation operation = GetOperation();
    if (operation == Operation::kAddition) {
      EXPECT_TRUE(node.Start());
      node.GetNode().InitializeHistory(node.GetLocalTime(), [](const Result<>& /*result*/) {});
      node.Wake();
      const CandidateOrder order(cluster->GetOptions().node, host);
      const FleetSize size = std::get<FleetSize>(GetParam());
      return 2 * size.running_count > size.listed_count &&
             HasQuorum(Quorum::kWrite, order.ListHosts(kVoterCount),
                       [&](HostId voter) { return !ContainsHost(down_hosts_, voter); });
    }
    const bool has_quorum = had_quorum_.at(host);
    if (operation == Operation::kRestart) Restart(host);
    if (operation == Operation::kDiskReplacement) Restart(host, /*wipe_disk=*/true);
    if (operation == Operation::kDrain) node.SetDraining(true);
    if (operation != Operation::kRecovery) return has_quorum;
    Restart(host);
    node.GetNode().RecoverHistory(node.GetLocalTime(), /*assume_current=*/true,
                                  [host](const Result<RecoverySummary>& result) {
                                    if (!result)
                                      fmt::print("recover on host {}: {}\n", host,
                                                 result.error().message);
                                  });
    node.Wake();
    const size_t running_count = std::get<FleetSize>(GetParam()).running_count;
    const std::vector<HostId> registrars =
        CandidateOrder(cluster->GetOptions().node, host)
            .ListHosts(kRegistrarCount, [&](HostId other) { return other < running_count; });
    return HasQuorum(Quorum::kWrite, registrars,
                     [&](HostId other) { return !ContainsHost(down_hosts_, other); });
  }
  void FailHosts() {
    if (GetOperation() == Operation::kRecovery) {
      for (const HostId host : chosen_hosts_) {
        for (const HostId witness : GetHistory(host).witnesses) {
          if (witness != GetHistory(host).witnesses[0] && witness != sender_ &&
              !ContainsHost(chosen_hosts_, witness) && !ContainsHost(down_hosts_, witness))
            down_hosts_.push_back(witness);
        }
      }
    }
    const auto is_down = [&](HostId host) {
      return ContainsHost(down_hosts_, host) ||
             (GetOperation() == Operation::kDiskReplacement && ContainsHost(chosen_hosts_, host));
    };
    for (const HostId host : other_hosts_) quorum_count_ += HasElectionQuorum(host, is_down);
    for (const HostId host : chosen_hosts_)
      had_quorum_[host] = GetHost(host).IsRunning() && HasElectionQuorum(host, is_down);
    // A drain needs the quorum of each set that has the host as a witness; see K1110.
    const bool is_drain = GetOperation() == Operation::kDrain;
    for (const HostId owner :
         ListIds(0, is_drain ? std::get<FleetSize>(GetParam()).running_count : 0)) {
      if (HasElectionQuorum(owner, is_down)) continue;
      for (const HostId witness : GetHistory(owner).witnesses) had_quorum_[witness] = false;
    }
    KillHosts(down_hosts_);
    if (GetOperation() == Operation::kRemoval) cluster->SetMembers(down_hosts_, false);
  }

  // Starts the operation on `chosen_hosts_`. Each that has a quorum must serve within `timeout`.
  void ExpectServiceWithin(Duration timeout);

  std::vector<HostId> down_hosts_;
  std::vector<HostId> chosen_hosts_;
  std::vector<HostId> other_hosts_;
  HostId sender_ = 0;
  std::vector<Coflow> coflows_;
  std::map<HostId, bool> had_quorum_;
  size_t quorum_count_ = 0;  // Of the other hosts.
};

void FleetOperationTest::ExpectServiceWithin(Duration timeout) {
  const Time start_time = cluster->GetTime();
  std::vector<bool> has_quorum;
  for (const HostId host : chosen_hosts_) has_quorum.push_back(StartOperation(host));
  // A request that waits for a `recover` fails, so the coflows start once the host is ready.
  std::vector<Duration> times(chosen_hosts_.size(), Duration::max());
  std::vector<Log> sends(chosen_hosts_.size());
  while (cluster->GetTime() < start_time + timeout) {
    cluster->RunFor(20ms);
    for (size_t index = 0; index < chosen_hosts_.size(); ++index) {
      const HostId host = chosen_hosts_[index];
      bool is_done = CountDrainWork(GetHost(host).GetMetrics()) == 0;
      if (GetOperation() != Operation::kDrain) {
        if (!sends[index] && GetHistory(host).state == HistoryState::kReady)
          sends[index] = LaunchCoflow(host, sender_).sends[0];
        is_done = sends[index] && sends[index]->is_finished && !sends[index]->GetLast<Error>();
      }
      if (is_done) times[index] = std::min(times[index], cluster->GetTime() - start_time);
    }
  }
  size_t served_count = 0;
  Duration max_time{};
  for (size_t index = 0; index < chosen_hosts_.size(); ++index) {
    SCOPED_TRACE(chosen_hosts_[index]);
    if (times[index] == Duration::max()) {
      const HistoryStatus history = GetHistory(chosen_hosts_[index]);
      EXPECT_FALSE(has_quorum[index]) << history.message;
      EXPECT_TRUE(GetOperation() == Operation::kDrain || !history.missing_hosts.empty());
      continue;
    }
    ++served_count;
    max_time = std::max(max_time, times[index]);
    EXPECT_TRUE(coflows_.empty() || IsReadable(coflows_[index]));
  }
  fmt::print("{} of {} hosts had a quorum; {} served within {} ms; {:.1f}% of all had a quorum\n",
             std::ranges::count(has_quorum, true), chosen_hosts_.size(), served_count,
             max_time / 1ms, 100.0 * quorum_count_ / other_hosts_.size());
}

TEST_P(FleetOperationTest, HostWithAQuorumServesWithinTenSeconds) {
  FailHosts();
  // FleetDrainTest covers the time in which deputies take over the sets of the failed hosts.
  if (GetOperation() == Operation::kDrain) cluster->RunFor(NodeOptions().host_loss_timeout + 10s);
  ExpectServiceWithin(10s);
}

using FleetDrainTest = FleetOperationTest;
INSTANTIATE_TEST_SUITE_P(Small, FleetDrainTest,
                         testing::Values(std::tuple(FleetSize{100, 100}, Operation::kDrain)));

TEST_P(FleetDrainTest, DrainThatStartsWithTheFailureWaitsOnlyForHostLossTimeout) {
  // Each draining host is a witness of a failed host, so it must wait for that host's deputy.
  for (const HostId host : chosen_hosts_) {
    const auto owner = std::ranges::find_if(other_hosts_, [&](HostId other) {
      return ContainsHost(GetHistory(other).witnesses, host);
    });
    ASSERT_NE(owner, other_hosts_.end());
    down_hosts_.push_back(*owner);
    other_hosts_.erase(owner);
  }
  FailHosts();
  ASSERT_TRUE(had_quorum_.at(chosen_hosts_[0]) || had_quorum_.at(chosen_hosts_[1]));
  ExpectServiceWithin(NodeOptions().host_loss_timeout + 10s);
}

const auto kOperations =
    testing::Values(Operation::kRestart, Operation::kDiskReplacement, Operation::kAddition,
                    Operation::kRemoval, Operation::kDrain, Operation::kRecovery);

INSTANTIATE_TEST_SUITE_P(Small, FleetOperationTest,
                         testing::Combine(testing::Values(FleetSize{100, 100}), kOperations));
// These take minutes. Run them with --gtest_also_run_disabled_tests, and --gtest_random_seed=N.
INSTANTIATE_TEST_SUITE_P(
    DISABLED_Large, FleetOperationTest,
    testing::Combine(testing::Values(FleetSize{2000, 2000}, FleetSize{2000, 10'000}), kOperations));

}  // namespace
}  // namespace coflow
