// Overloads of a queue that no plan sees: each host's job answers from one thread of its own, or
// the daemons' CPUs are too slow.
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "core/port/overload_controller.h"
#include "sim/cluster.h"
#include "wire/frame_codec.h"
#include "wire/frames.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

class SheddingTest : public testing::Test {
 protected:
  // Poisson arrivals of gathers, and what became of those that started while `is_counted`.
  struct Load {
    double rate = 0;
    std::vector<HostId> leads{0};
    std::vector<HostId> shards{1, 2, 3};
    uint32_t random_shard_count = 0;  // If nonzero, each gather calls this many of `shards`.
    ReplicaList replicas;             // If not empty, those of one further shard.
    Duration callback_delay{};
    Duration callback_time{};  // If nonzero, one thread runs the callbacks, and sets the delay.
    std::string service = "search";
    Duration timeout = 100ms;
    uint32_t uid = 1;
    uint32_t weight = 1;
    std::optional<SheddingRank> rank;
    bool is_stored = false;  // Each shard then sends a stored flow to the lead.

    bool is_counted = false;
    double offered_count = 0;
    double complete_count = 0;
    double shed_count = 0;
    Time callback_idle_time;
  };

  static constexpr Duration kServiceTime = 2ms;
  static constexpr double kCapacity = 500;

  void Start(HostId host_count = 8, bool is_shedding_enabled = true) {
    loads_.clear();
    idle_times_.clear();
    options.host_count = host_count;
    options.node.is_shedding_enabled = is_shedding_enabled;
    cluster = std::make_unique<SimulatedCluster>(options);
    for (HostId host = 0; host < host_count; ++host) {
      for (const char* service : {"search", "report"}) {
        cluster->GetHost(host).Submit(
            ServeRequest{service, {.allow_all_users = true, .concurrency = worker_count}},
            [this, host](const NodeReply& reply) {
              if (const auto* call = std::get_if<ServiceCall>(&reply)) HandleCall(host, *call);
            });
      }
    }
    cluster->RunFor(10ms);
  }
  Load& AddLoad(Load load) { return loads_.emplace_back(std::move(load)); }
  // Counts only the gathers that start in the last `counted_time`.
  void Run(Duration uncounted_time, Duration counted_time) {
    for (Load& load : loads_) load.offered_count = load.complete_count = load.shed_count = 0;
    for (Duration time{}; time < uncounted_time + counted_time + 300ms; time += 1ms) {
      for (Load& load : loads_) {
        load.is_counted = time >= uncounted_time && time < uncounted_time + counted_time;
        for (int count = std::poisson_distribution(load.rate / 1000)(random_); count > 0; --count) {
          load.is_stored ? StartStoredCoflow(load) : StartGather(load);
        }
      }
      cluster->RunFor(1ms);
    }
  }
  void StartGather(Load& load, Duration age = 0s) {
    SimulatedHost& lead = cluster->GetHost(load.leads[random_() % load.leads.size()]);
    GatherRequest request{.service = load.service,
                          .service_owner_uid = kSimulatedUid,
                          .deadline = lead.GetLocalTime() - age + load.timeout,
                          .timeout = load.timeout,
                          .weight = load.weight,
                          .requests = {MemoryPayload::Copy({})},
                          .shedding_rank = load.rank};
    for (const HostId host : DrawShards(load)) request.shards.push_back({host});
    if (!load.replicas.empty()) request.shards.push_back(load.replicas);
    request.callback_delay = load.callback_delay;
    load.offered_count += load.is_counted;
    lead.SetUid(load.uid);
    const Time deadline = cluster->GetTime() - age + load.timeout;
    lead.Submit(std::move(request), [this, &load, deadline,
                                     is_counted = load.is_counted](const NodeReply& reply) {
      const auto& update = std::get<GatherProgress>(reply).update;
      if (!update) return;
      const bool is_complete = update->status == Status::kComplete && QueueCallback(load, deadline);
      if (!is_counted) return;
      load.complete_count += is_complete;
      load.shed_count += update->miss_reason == MissReason::kRefused;
    });
  }

  void StartStoredCoflow(Load& load) {
    const HostId lead = load.leads[random_() % load.leads.size()];
    CoflowOptions coflow{.id = ++last_coflow_id_, .timeout = load.timeout};
    for (const HostId host : DrawShards(load)) coflow.flows.push_back({host, lead, host});
    cluster->GetHost(lead).SetUid(load.uid);
    const CoflowSpec spec = *cluster->GetHost(lead).CreateSpec(coflow);
    load.offered_count += load.is_counted;
    load.shed_count += load.is_counted && spec.is_shed;
    cluster->GetHost(lead).Submit(OpenRequest{spec, coflow.flows, /*watch=*/false});
    if (spec.is_shed) return;
    for (const ExpectedFlow& flow : coflow.flows) {
      cluster->GetHost(flow.sender).SetUid(load.uid);
      cluster->GetHost(flow.sender).Submit(MakeSendRequest(spec, flow.id, {flow.id, 100}, lead));
    }
  }

  // Every host leads and serves gathers of 30 shards, with timeouts of 40 to 240 ms. The worst
  // hosts lose 70% of their time, in slices of 40 ms.
  std::vector<Load*> StartNoisyFleet(double rate) {
    options.max_steal_share = 0.7;
    options.steal_period = 40ms;
    Start(/*host_count=*/96);
    std::vector<HostId> hosts;
    for (HostId host = 0; host < 96; ++host) {
      service_times[host] = 1us;
      hosts.push_back(host);
    }
    std::vector<Load*> loads;
    for (const Duration timeout : {40ms, 120ms, 240ms}) {
      loads.push_back(&AddLoad({.rate = rate / 3,
                                .leads = hosts,
                                .shards = hosts,
                                .random_shard_count = 30,
                                .timeout = timeout}));
    }
    return loads;
  }

  SimulatedClusterOptions options{.fabric = {.link_mbps = 10'000}, .store_kind = StoreKind::kNone};
  std::unique_ptr<SimulatedCluster> cluster;
  uint32_t worker_count = kMaxConcurrency;   // What each host tells its plan.
  std::map<HostId, Duration> service_times;  // By default kServiceTime.
  std::function<Duration()> draw_unqueued_time = [] { return Duration(); };
  std::vector<SheddingRank> received_ranks;

 private:
  std::vector<HostId> DrawShards(const Load& load) {
    std::vector<HostId> hosts = load.shards;
    if (load.random_shard_count > 0) {
      std::ranges::shuffle(hosts, random_);
      hosts.resize(load.random_shard_count);
    }
    return hosts;
  }

  // Returns false if the callback would end after `deadline`, in which case it does not run.
  bool QueueCallback(Load& load, Time deadline) {
    if (load.callback_time == Duration::zero()) return true;
    const Time now = cluster->GetTime();
    const Time end_time = std::max(load.callback_idle_time, now) + load.callback_time;
    cluster->GetQueue().Schedule(end_time,
                                 [&load, delay = end_time - now] { load.callback_delay = delay; });
    if (end_time > deadline) return false;
    load.callback_idle_time = end_time;
    return true;
  }

  void HandleCall(HostId host, const ServiceCall& call) {
    received_ranks.push_back(call.shedding_rank);
    SimulatedHost& server = cluster->GetHost(host);
    Time& idle_time = idle_times_[host];
    idle_time = std::max(idle_time, cluster->GetTime()) +
                service_times.try_emplace(host, kServiceTime).first->second;
    cluster->GetQueue().Schedule(
        idle_time + draw_unqueued_time(),
        [&server, call_id = call.call_id, start_time = server.GetLocalTime()] {
          server.Submit(AnswerRequest{.call_id = call_id,
                                      .start_time = start_time,
                                      .checksum = ComputeChecksum({}),
                                      .result = MemoryPayload::Copy({}),
                                      .end_time = server.GetLocalTime()},
                        nullptr);
        });
  }

  std::deque<Load> loads_;
  std::map<HostId, Time> idle_times_;
  std::mt19937_64 random_{1};
  CoflowId last_coflow_id_ = 0;
};

TEST_F(SheddingTest, OverloadKeepsItsGoodputAndEndsWithinASecond) {
  Start();
  Load& load = AddLoad({});
  for (const double factor : {2, 10}) {
    load.rate = factor * kCapacity;
    Run(3s, 2s);
    EXPECT_GT(load.complete_count, 0.85 * 2 * kCapacity) << factor;
    load.rate = kCapacity / 2;
    Run(1s, 1s);
    EXPECT_EQ(load.complete_count, load.offered_count) << factor;
  }
}

TEST_F(SheddingTest, OverloadedWorkersAreNotKeptAtTheirDeadlines) {
  worker_count = 1;
  Start();
  const Load& load = AddLoad({.rate = 10 * kCapacity});
  Run(1s, 2s);
  EXPECT_GT(load.complete_count, 0.9 * 2 * kCapacity);
  EXPECT_LT(load.offered_count - load.shed_count - load.complete_count, 0.5 * load.complete_count);
}

TEST_F(SheddingTest, GathersThatWaitForTheirCallbacksCountAsRunning) {
  Start();
  for (const HostId host : {1, 2, 3}) service_times[host] = 1us;
  Load& load = AddLoad({.rate = 100, .callback_time = 5ms});
  Run(0s, 500ms);
  load.rate = 2000;
  Run(1s, 3s);
  EXPECT_GT(load.complete_count, 0.97 * 3 * 200);
  EXPECT_LT(load.offered_count - load.shed_count - load.complete_count, 0.1 * load.complete_count);
}

TEST_F(SheddingTest, WaitForAPlannedRestartShedsNothing) {
  Start();
  for (const HostId host : {1, 2, 3}) service_times[host] = 100us;
  Load& load = AddLoad({.rate = 1000, .timeout = 1s});
  cluster->GetHost(0).Kill();
  cluster->RunFor(1s);
  ASSERT_TRUE(cluster->GetHost(0).Start());
  for (Duration age = 800ms; age > 0ms; age -= 1ms) StartGather(load, age);
  Run(0s, 2s);
  EXPECT_EQ(load.shed_count, 0);
  EXPECT_EQ(load.complete_count, load.offered_count);
}

TEST_F(SheddingTest, OverloadCollapsesWithoutShedding) {
  Start(/*host_count=*/8, /*is_shedding_enabled=*/false);
  const Load& load = AddLoad({.rate = 2 * kCapacity});
  Run(1s, 1s);
  EXPECT_EQ(load.shed_count, 0);
  EXPECT_LT(load.complete_count, 0.1 * kCapacity);
}

TEST_F(SheddingTest, LoadBelowTheCapacityIsNotShed) {
  Start();
  const Load& load = AddLoad({.rate = 0.9 * kCapacity});
  Run(0s, 5s);
  EXPECT_EQ(load.shed_count, 0);
}

TEST_F(SheddingTest, LeadsWithFewGathersShareOneController) {
  Start(/*host_count=*/204);
  Load& load = AddLoad({.rate = 5 * kCapacity, .leads = {}});
  for (HostId host = 4; host < 204; ++host) load.leads.push_back(host);
  Run(4s, 2s);
  EXPECT_GT(load.complete_count, 0.7 * 2 * kCapacity);
}

TEST(OverloadControllerTest, LongQueueAtManyLeadsStartsTheSharedThresholdWithoutExpiries) {
  OverloadController own(HostRole::kLead);
  Time now(1s);
  own.AddSample(now, {.delay = 2ms, .timeout = 100ms}, {});
  OverloadController shared = own.CopyEvidence();
  for (int count = 0; count < 30; ++count) {
    now += 10ms;
    own.AddSample(now, {.delay = 90ms, .timeout = 100ms}, {});
    shared.ConfirmEvidence(now, {.delay = 90ms, .timeout = 100ms}, {});
  }
  EXPECT_FALSE(own.IsShedding(now));
  EXPECT_TRUE(shared.IsShedding(now));
}

TEST(OverloadControllerTest, ConcurrencyLimitEndsUnderJitterWithoutAQueue) {
  OverloadController controller(HostRole::kLead);
  Time now(1s);
  const auto add_sample = [&](Duration delay, double running_count) {
    now += 1ms;
    controller.AddSample(now, {.delay = delay, .timeout = 100ms, .transport_delay = delay},
                         {.running_count = running_count, .sampled_running_count = 30});
  };
  add_sample(5ms, 30);
  for (int count = 0; count < 1000 && !controller.IsShedding(now); ++count) add_sample(60ms, 300);
  ASSERT_TRUE(controller.IsShedding(now));
  for (int count = 0; count < 20'000; ++count) add_sample(count % 2 == 0 ? 4ms : 40ms, 30);
  EXPECT_FALSE(controller.IsShedding(now));
}

TEST_F(SheddingTest, NewLeadsShedAtAQueueThatAnotherServiceHasLeft) {
  Start(/*host_count=*/204);
  Load& burst = AddLoad({.service = "report", .timeout = 20s});
  for (int count = 0; count < 200; ++count) StartGather(burst);
  cluster->RunFor(50ms);
  Load& load = AddLoad({.rate = 2 * kCapacity, .leads = {}});
  for (HostId host = 4; host < 204; ++host) load.leads.push_back(host);
  Run(6s, 4s);
  EXPECT_GT(load.complete_count, 0.5 * 4 * kCapacity);
}

TEST_F(SheddingTest, SlowHostDoesNotShedTheGathersThatAvoidIt) {
  Start();
  service_times[4] = 5 * kServiceTime;
  const Load& involved = AddLoad({.rate = 0.6 * kCapacity, .shards = {4, 5, 6}});
  const Load& uninvolved = AddLoad({.rate = 0.1 * kCapacity});
  Run(2s, 2s);
  EXPECT_GT(involved.complete_count, 0.7 * 2 * kCapacity / 5);
  EXPECT_EQ(uninvolved.complete_count, uninvolved.offered_count);
}

TEST_F(SheddingTest, SeveralSlowHostsDoNotShedTheGathersThatAvoidThem) {
  Start(/*host_count=*/24);
  std::vector<HostId> hosts;
  for (HostId host = 1; host < 24; ++host) {
    service_times[host] = host <= 4 ? 10 * kServiceTime : kServiceTime / 10;
    hosts.push_back(host);
  }
  AddLoad({.rate = kCapacity, .shards = hosts, .random_shard_count = 20});
  const Load& uninvolved = AddLoad({.rate = 5, .shards = {5, 6, 7}});
  Run(0s, 6s);
  EXPECT_EQ(uninvolved.complete_count, uninvolved.offered_count);
}

TEST_F(SheddingTest, LateReplicaOfAnOverloadedHostKeepsGathersFromBeingShed) {
  Start();
  cluster->GetFabric().SetImpairments(2, {.delay = 10ms});
  AddLoad({.rate = 4 * kCapacity, .leads = {0, 3}, .shards = {1}});
  AddLoad({.rate = 100, .leads = {7}, .shards = {2, 4, 5, 6}});
  const Load& replicated =
      AddLoad({.rate = 20, .leads = {7}, .shards = {4, 5, 6}, .replicas = {1, 2}});
  Run(0s, 4s);
  EXPECT_EQ(replicated.shed_count, 0);
}

TEST_F(SheddingTest, StolenCpuTimeShedsNothing) {
  const std::vector<Load*> loads = StartNoisyFleet(/*rate=*/150);
  Run(0s, 8s);
  EXPECT_LT(loads[1]->complete_count, 0.7 * loads[1]->offered_count);
  for (const Load* load : loads) EXPECT_EQ(load->shed_count, 0);
}

TEST_F(SheddingTest, ThresholdsEndAfterAnOverloadOfNoisyHosts) {
  const std::vector<Load*> loads = StartNoisyFleet(/*rate=*/150);
  for (HostId host = 0; host < 96; host += 8) service_times[host] = 40ms;
  Run(1s, 1s);
  EXPECT_GT(loads[2]->shed_count, 0.5 * loads[2]->offered_count);
  for (HostId host = 0; host < 96; host += 8) service_times[host] = 1us;
  Run(5s, 3s);
  for (const Load* load : loads) EXPECT_EQ(load->shed_count, 0);
}

TEST_F(SheddingTest, OverloadedLeadOfANoisyFleetShedsOnlyItsOwnGathers) {
  const std::vector<Load*> loads = StartNoisyFleet(/*rate=*/150);
  for (Load* load : loads) std::erase(load->leads, 0);
  const Load& hot = AddLoad(
      {.rate = 1000, .shards = loads[0]->shards, .random_shard_count = 3, .callback_time = 10ms});
  Run(0s, 6s);
  EXPECT_GT(hot.shed_count, 0.5 * hot.offered_count);
  for (const Load* load : loads) EXPECT_EQ(load->shed_count, 0);
}

// The lead cannot tell a queue before its own socket, as in a tunnel, from one at all of its hosts.
TEST_F(SheddingTest, LeadBehindASlowPathShedsNoQueryOfAnother) {
  options.store_kind = StoreKind::kTiming;
  Start(/*host_count=*/64);
  std::vector<HostId> hosts;
  for (HostId host = 1; host < 64; ++host) {
    service_times[host] = 1us;
    hosts.push_back(host);
  }
  // The noise leaves most leads without a recent fast sample.
  draw_unqueued_time = [count = 0]() mutable { return count++ % 7 * 5ms; };
  const Load& slow = AddLoad({.rate = 50, .shards = hosts, .random_shard_count = 10});
  const Load& other =
      AddLoad({.rate = 60, .leads = hosts, .shards = hosts, .random_shard_count = 10});
  const Load& stored = AddLoad(
      {.rate = 20, .leads = hosts, .shards = hosts, .random_shard_count = 30, .is_stored = true});
  Run(0s, 500ms);
  cluster->GetFabric().SetImpairments(0, {.delay = 90ms});
  Run(0s, 2s);
  EXPECT_GT(slow.shed_count, 0);
  EXPECT_EQ(other.complete_count, other.offered_count);
  EXPECT_EQ(stored.shed_count, 0);
}

TEST_F(SheddingTest, ThresholdOfLongTimeoutsEndsSoonerForShortOnes) {
  for (const HostId last_slow_host : {1, 3}) {
    Start();
    for (const HostId host : {1, 2, 3}) service_times[host] = host <= last_slow_host ? 5ms : 1us;
    Load& batch = AddLoad({.rate = 20, .timeout = 5s});
    Run(0s, 1s);
    batch.rate = 500;
    Run(30s, 3s);
    EXPECT_GT(batch.shed_count, 0);
    batch.rate = 0;
    Run(0s, 3s);
    const Load& load = AddLoad({.rate = 10, .timeout = 200ms});
    Run(0s, 3s);
    EXPECT_EQ(load.complete_count, load.offered_count);
  }
}

TEST_F(SheddingTest, ThresholdEndsAlthoughSlowHostsPassItOn) {
  Start();
  for (const HostId host : {5, 6, 7}) service_times[host] = 1us;
  for (const HostId host : {5, 6}) cluster->GetFabric().SetImpairments(host, {.delay = 400ms});
  AddLoad({.rate = 100,
           .leads = {1, 5, 6, 7},
           .shards = {5, 6, 7},
           .service = "report",
           .timeout = 20s});
  Load& load = AddLoad({.rate = 10 * kCapacity, .leads = {0, 4}, .shards = {1}});
  Run(1s, 1s);
  EXPECT_GT(load.shed_count, 0);
  load.rate = 0;
  Run(0s, 4s);
  int threshold_count = 0;
  cluster->GetFabric().SetFilter([&](const SimulatedDatagram& datagram) {
    DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
      threshold_count += std::is_same_v<Message, ThresholdFrame>;
    });
    return true;
  });
  Run(0s, 1s);
  EXPECT_EQ(threshold_count, 0);
}

TEST_F(SheddingTest, SlowLeadDoesNotBlameTheHostsThatItCalls) {
  Start();
  for (const HostId host : {1, 2, 3}) service_times[host] = 100us;
  Load& slow = AddLoad({.rate = 2000});
  const Load& other = AddLoad({.rate = 10, .leads = {7}});
  Run(0s, 500ms);
  slow.callback_delay = 150ms;
  Run(0s, 4s);
  EXPECT_GT(slow.shed_count, 0);
  EXPECT_EQ(other.complete_count, other.offered_count);
}

TEST_F(SheddingTest, TimeoutsBelowTheHandlersTimeShedNoFeasibleGather) {
  for (const HostId lead : {0, 7}) {
    for (const Duration timeout : {45ms, 100ms, 300ms}) {
      Start();
      for (const HostId host : {1, 2, 3}) service_times[host] = 1us;
      draw_unqueued_time = [] { return 30ms; };
      AddLoad({.rate = 200, .timeout = 20ms});
      const Load& feasible = AddLoad({.rate = 20, .leads = {lead}, .timeout = timeout});
      Run(1s, 4s);
      EXPECT_EQ(feasible.shed_count, 0) << lead << ", " << timeout / 1ms << " ms";
    }
  }
}

TEST_F(SheddingTest, OverloadedLeadDoesNotShedTheGathersOfAnother) {
  Start();
  AddLoad({.rate = 4 * kCapacity});
  const Load& other = AddLoad({.rate = 5, .leads = {7}, .shards = {0, 4, 5}});
  Run(0s, 4s);
  EXPECT_EQ(other.complete_count, other.offered_count);
}

TEST_F(SheddingTest, SilentHostsShedNothing) {
  Start();
  const Load& load = AddLoad({.rate = 100});
  Run(0s, 100ms);
  for (const HostId host : {1, 2}) cluster->GetHost(host).Pause();
  Run(0s, 2s);
  EXPECT_EQ(load.shed_count, 0);
}

TEST_F(SheddingTest, ShortTimeoutsDoNotShedAServiceWithLongOnes) {
  Start();
  const Load& search = AddLoad({.rate = 4 * kCapacity});
  const Load& report = AddLoad({.rate = 50, .service = "report", .timeout = 30s});
  Run(0s, 3s);
  EXPECT_GT(search.shed_count, 0);
  EXPECT_EQ(report.shed_count, 0);
}

TEST_F(SheddingTest, NewLeadShedsAtAQueueThatAnotherHasLeft) {
  Start();
  service_times[1] = service_times[2] = 1us;
  Load& burst = AddLoad({.leads = {4}, .service = "report", .timeout = 2s});
  for (int count = 0; count < 200; ++count) StartGather(burst);
  cluster->RunFor(10ms);
  Load& load = AddLoad({.rate = 2 * kCapacity});
  Run(6s, 2s);
  EXPECT_GT(load.complete_count, 0.85 * 2 * kCapacity);
}

TEST_F(SheddingTest, DelayThatSheddingCannotShortenIsToleratedAfterAWhile) {
  Start();
  const Load& load = AddLoad({.rate = 100});
  Run(0s, 1s);
  // Every other gather now misses, at any load.
  draw_unqueued_time = [count = 0]() mutable { return count++ / 3 % 2 == 0 ? 20ms : 150ms; };
  Run(8s, 4s);
  EXPECT_LT(load.shed_count, 0.1 * load.offered_count);
}

TEST_F(SheddingTest, HeavyGathersAreShedLast) {
  Start();
  AddLoad({.rate = 4 * kCapacity});
  const Load& heavy = AddLoad({.rate = 0.2 * kCapacity, .weight = 100});
  Run(2s, 2s);
  EXPECT_GT(heavy.complete_count, 0.97 * heavy.offered_count);
}

TEST_F(SheddingTest, UserBelowItsShareIsNotShedForAnother) {
  Start();
  AddLoad({.rate = 4 * kCapacity, .uid = 1, .weight = 1000});
  const Load& light = AddLoad({.rate = 0.25 * kCapacity, .leads = {7}, .uid = 2});
  Run(3s, 2s);
  EXPECT_GT(light.complete_count, 0.95 * light.offered_count);
}

TEST_F(SheddingTest, UsersAboveTheirSharesGetEqualParts) {
  Start();
  const Load& first = AddLoad({.rate = 6 * kCapacity, .uid = 1});
  const Load& second = AddLoad({.rate = kCapacity, .leads = {7}, .uid = 2});
  Run(4s, 3s);
  EXPECT_NEAR(first.complete_count, second.complete_count, 0.2 * 3 * kCapacity);
  EXPECT_GT(first.complete_count + second.complete_count, 0.8 * 3 * kCapacity);
}

TEST_F(SheddingTest, UserWithALargeShareWeightIsNotShedForAnother) {
  Start();
  const auto membership = std::make_shared<Membership>(
      Membership{.link_mbps = std::vector(8, 10'000.0), .share_weights = {{2, 100}}});
  for (HostId host = 0; host < 8; ++host) {
    SimulatedHost& member = cluster->GetHost(host);
    member.GetNode().SetMembership(member.GetLocalTime(), membership);
  }
  AddLoad({.rate = 4 * kCapacity, .uid = 1});
  // With equal share weights, this rate would exceed the user's half of the capacity.
  const Load& preferred = AddLoad({.rate = 0.7 * kCapacity, .leads = {7}, .uid = 2});
  Run(4s, 3s);
  EXPECT_GT(preferred.complete_count, 0.95 * preferred.offered_count);
}

TEST_F(SheddingTest, StoredCoflowsDoNotTakeOverloadedCpusFromGathers) {
  options.store_kind = StoreKind::kTiming;
  options.datagram_cpu_time = 500us;
  Start(/*host_count=*/64);
  std::vector<HostId> hosts;
  for (HostId host = 0; host < 64; ++host) {
    service_times[host] = 1us;
    hosts.push_back(host);
  }
  Load& gathers = AddLoad(
      {.rate = 250, .leads = hosts, .shards = hosts, .random_shard_count = 20, .timeout = 200ms});
  Load& stored = AddLoad({.rate = 25,
                          .leads = hosts,
                          .shards = hosts,
                          .random_shard_count = 60,
                          .timeout = 200ms,
                          .is_stored = true});
  Run(500ms, 1s);
  EXPECT_EQ(gathers.shed_count, 0);
  const double normal_count = gathers.complete_count;
  EXPECT_GT(normal_count, 0.9 * gathers.offered_count);
  gathers.rate *= 8;
  stored.rate *= 8;
  Run(2s, 1s);
  EXPECT_GT(gathers.complete_count, normal_count);
  EXPECT_GT(stored.shed_count / stored.offered_count, gathers.shed_count / gathers.offered_count);
}

TEST_F(SheddingTest, OverloadedJobShedsNoStoredCoflow) {
  options.store_kind = StoreKind::kTiming;
  Start();
  const Load& gathers = AddLoad({.rate = 4 * kCapacity});
  const Load& stored = AddLoad({.rate = 20, .is_stored = true});
  Run(0s, 3s);
  EXPECT_GT(gathers.shed_count, 0.5 * gathers.offered_count);
  EXPECT_EQ(stored.shed_count, 0);
}

TEST_F(SheddingTest, OverloadedCpusShedOnlyTheStoredCoflowsThatNeedThem) {
  options.store_kind = StoreKind::kTiming;
  options.datagram_cpu_time = 1ms;
  options.first_slow_host = 1;
  options.last_slow_host = 3;
  Start(/*host_count=*/32);
  for (const HostId host : {1, 2, 3}) service_times[host] = 1us;
  std::vector<HostId> leads;
  for (HostId host = 16; host < 32; ++host) leads.push_back(host);
  const Load& gathers = AddLoad({.rate = 4 * kCapacity, .leads = leads});
  const Load& involved = AddLoad({.rate = 10, .leads = leads, .is_stored = true});
  const Load& uninvolved =
      AddLoad({.rate = 10, .leads = leads, .shards = {10, 11, 12}, .is_stored = true});
  Run(2s, 4s);
  EXPECT_GT(involved.shed_count / involved.offered_count,
            gathers.shed_count / gathers.offered_count);
  EXPECT_EQ(uninvolved.shed_count, 0);
}

TEST_F(SheddingTest, TimeoutsThatTheQueueExceedsAreShedFirst) {
  Start();
  const Load& long_timeouts = AddLoad({.rate = 2 * kCapacity, .timeout = 300ms});
  const Load& short_timeouts = AddLoad({.rate = kCapacity, .timeout = 20ms});
  Run(2s, 2s);
  EXPECT_GT(long_timeouts.complete_count + short_timeouts.complete_count, 0.9 * 2 * kCapacity);
}

TEST_F(SheddingTest, NestedGatherKeepsTheRankOfItsRoot) {
  Start();
  AddLoad({.rate = 20, .rank = SheddingRank{.value = -77, .upper_bound = 300}});
  Run(0s, 100ms);
  ASSERT_FALSE(received_ranks.empty());
  for (const SheddingRank rank : received_ranks) EXPECT_EQ(rank.value, -77);
}

}  // namespace
}  // namespace coflow
