// Gathers whose replica or relay exits cleanly. Their handlers take most of the timeout, so a lead
// that waited for a timeout would miss the deadline.
#include "gather/gather_fixture.h"

namespace coflow {
namespace {

class ReplicaShutdownTest : public GatherTest {
 protected:
  // Also lets the lead learn the handler time.
  void StartShards(uint32_t shard_count, uint32_t replica_count) {
    handler = [this](HostId /*host*/, const ServiceCall& call) {
      return Answer{MakeReply(call), 600ms};
    };
    Start({.host_count = shard_count * replica_count + 1, .fabric = {.link_mbps = 10'000}});
    request_ = {.timeout = 1s, .shards = MakeShards(shard_count, replica_count)};
    for (int index = 0; index < 4; ++index) ExpectComplete(Launch(request_));
  }
  void ShutDownHost(HostId host) {
    SimulatedHost& replica = cluster->GetHost(host);
    replica.GetNode().PrepareShutdown(replica.GetLocalTime());
    replica.Kill();
  }
  void RestartHost(HostId host) {
    ASSERT_TRUE(cluster->GetHost(host).Start());
    cluster->RunFor(10ms);
    calls.clear();
  }
  std::vector<Observation*> LaunchGathers(size_t count) {
    std::vector<Observation*> observations(count);
    for (Observation*& seen : observations) seen = &Launch(request_);
    return observations;
  }
  void ExpectAllComplete(const std::vector<Observation*>& observations) {
    for (Observation* seen : observations) ExpectComplete(*seen);
  }

 private:
  GatherRequest request_;
};

TEST_F(ReplicaShutdownTest, LeadSkipsTheReplicaUntilItRestarts) {
  StartShards(1, 2);
  ShutDownHost(1);
  cluster->RunFor(10ms);
  ExpectAllComplete(LaunchGathers(4));
  RestartHost(1);
  ExpectAllComplete(LaunchGathers(4));
  EXPECT_EQ(std::ranges::count_if(calls,
                                  [](const ReceivedCall& received) {
                                    return received.host == 1 && !received.call.is_hedge;
                                  }),
            2);
}

// K2140. The held shards of host 1 move to hosts 2 and 3 in turn, and then share frames.
TEST_F(ReplicaShutdownTest, HeldShardsThatMoveReachAllTheirNewHosts) {
  Start({.host_count = 4, .fabric = {.link_mbps = 1000}});
  reply_size = 1000;
  GatherRequest request{.timeout = 5s};
  std::mt19937 random(1);
  for (int index = 0; index < 441; ++index)
    request.shards.push_back({1, static_cast<HostId>(2 + random() % 2)});
  for (int count = 0; count < 4; ++count) ExpectComplete(Launch(request));
  const uint64_t retry_count = GetLeadMetrics().requests_retried;
  Observation& seen = Launch(request);
  ShutDownHost(1);
  ExpectComplete(seen);
  EXPECT_EQ(GetLeadMetrics().requests_retried, retry_count);
}

TEST_F(ReplicaShutdownTest, LeadThatStartsAfterTheExitSkipsTheReplicaUntilItRestarts) {
  StartShards(2, 2);
  ShutDownHost(0);
  ShutDownHost(4);
  cluster->RunFor(10ms);
  RestartHost(0);
  // The lead learns the handler time from other hosts.
  for (int index = 0; index < 4; ++index)
    ExpectComplete(Launch({.timeout = 1s, .shards = MakeShards(1, 2)}));
  ExpectAllComplete(LaunchGathers(4));
  RestartHost(4);
  ExpectAllComplete(LaunchGathers(4));
  EXPECT_GE(std::ranges::count(calls, 4, &ReceivedCall::host), 2);
}

TEST_F(ReplicaShutdownTest, UnreadRequestsFailOverImmediately) {
  StartShards(1, 2);
  cluster->GetHost(1).Pause();
  const auto observations = LaunchGathers(4);
  cluster->RunFor(5ms);
  ShutDownHost(1);
  ExpectAllComplete(observations);
}

TEST_F(ReplicaShutdownTest, UnreadRequestsOfARelayAreRepeated) {
  StartShards(64, 2);
  for (HostId host = 1; host <= 8; ++host) {
    cluster->GetHost(host).Pause();
    const auto observations = LaunchGathers(8);
    cluster->RunFor(5ms);
    ShutDownHost(host);
    ExpectAllComplete(observations);
    RestartHost(host);
  }
}

TEST_F(ReplicaShutdownTest, OnlyReplicaGetsTheRequestWhenItRestarts) {
  StartShards(1, 1);
  handler = [this](HostId /*host*/, const ServiceCall& call) { return Answer{MakeReply(call)}; };
  ShutDownHost(1);
  const auto observations = LaunchGathers(1);
  cluster->RunFor(100ms);
  RestartHost(1);
  ExpectAllComplete(observations);
}

}  // namespace
}  // namespace coflow
