// K1901: a delay that has ended does not make a lead give up on later coflows early.
#include "core/replication/latency_estimate.h"
#include "promises/quorum_fixture.h"

namespace coflow {
namespace {

class CommitLatencyTest : public QuorumTest {
 protected:
  void ExpectLateSendToSucceed() {
    Coflow coflow = Create(0, {.timeout = 16s, .flows = {{0, 0, sender}}});
    Open(coflow);
    cluster->RunFor(15500ms);
    EXPECT_EQ(GetError(Send(coflow, coflow.flows[0], 4000)), std::nullopt);
  }
};

TEST_F(CommitLatencyTest, ReleasesDuringAPartitionDoNotShortenALaterCoflow) {
  std::vector<Coflow> coflows;
  while (coflows.size() < 50) coflows.push_back(StoreCoflow());
  const uint64_t latency_ns = GetHost(0).GetMetrics().commit_latency_ns;
  cluster->GetFabric().Partition({0});
  for (const Coflow& coflow : coflows) {
    GetHost(0).Submit(ReleaseRequest{.spec = coflow.spec, .force_sync = true});
    cluster->RunFor(1ms);
  }
  cluster->RunFor(5s);
  cluster->GetFabric().HealPartitions();
  cluster->RunFor(20s);
  EXPECT_LT(GetHost(0).GetMetrics().commit_latency_ns, 5 * latency_ns);
  ExpectLateSendToSucceed();
}

TEST(LatencyEstimateTest, FollowsALastingDelayAndForgetsItAfterAnIdlePeriod) {
  LatencyEstimate estimate(1ms);
  Time now{1h};
  const auto add_sample = [&](Duration latency) {
    const LatencyEstimate::Sample sample = estimate.StartSample(now);
    estimate.FinishSample(sample, now += latency);
  };
  for (int count = 0; count < 50; ++count) add_sample(3s);
  EXPECT_GT(estimate.GetLatency(), 2s);
  now += 20s;
  add_sample(1ms);
  EXPECT_LT(estimate.GetLatency(), 5ms);
}

}  // namespace
}  // namespace coflow
