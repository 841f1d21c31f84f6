// A flow that its job never sends is no overload. One that waits for the job's thread is.
#include <deque>

#include "core/scenario.h"

namespace coflow {
namespace {

// The parameter is the lead. Host 0 is the receiver.
class UnsentFlowTest : public ScenarioTest, public testing::WithParamInterface<HostId> {
 protected:
  Coflow& OpenFanIn(Duration timeout) {
    Open(coflows.emplace_back(
        Create(GetParam(), {.timeout = timeout, .flows = MakeFanIn(0, 1, 2)})));
    return coflows.back();
  }

  std::deque<Coflow> coflows;
};

TEST_P(UnsentFlowTest, ShedsNothing) {
  cluster->RunFor(1s);
  for (int index = 0; index < 200; ++index) {
    Coflow& coflow = OpenFanIn(800ms);
    const bool is_healthy = index % 50 >= 40;
    if (is_healthy || index < 100) Send(coflow, coflow.flows[0], 1000);
    if (is_healthy) Send(coflow, coflow.flows[1], 1000);
    cluster->RunFor(40ms);
  }
  EXPECT_EQ(GetHost(GetParam()).GetMetrics().coflows_shed, 0);
  cluster->RunFor(1s);
  EXPECT_EQ(GetHost(GetParam()).GetMetrics().coflows_completed, 40);
}

TEST_P(UnsentFlowTest, ShedsNothingIfAnotherReceiverHasAllOfItsFlows) {
  cluster->RunFor(1s);
  for (int index = 0; index < 200; ++index) {
    Coflow& coflow = coflows.emplace_back(
        Create(GetParam(), {.timeout = 800ms, .flows = {{0, 0, 1}, {1, 4, 2}}}));
    Open(coflow);
    Send(coflow, coflow.flows[0], 1000);
    if (index % 50 >= 40) Send(coflow, coflow.flows[1], 1000);
    cluster->RunFor(40ms);
  }
  EXPECT_EQ(GetHost(GetParam()).GetMetrics().coflows_shed, 0);
  cluster->RunFor(1s);
  EXPECT_EQ(GetHost(GetParam()).GetMetrics().coflows_completed, 40);
}

// The thread starts with a backlog, so no coflow completes until some are shed.
TEST_P(UnsentFlowTest, OverloadedThreadOfAJobIsShed) {
  constexpr Duration kServiceTime = 5ms;
  constexpr int kCountPerSecond = 500;
  cluster->RunFor(1s);
  Time idle_time = cluster->GetTime() + 300ms;
  uint64_t earlier_count = 0;
  for (int index = 0; index < 6 * kCountPerSecond; ++index) {
    if (index == 4 * kCountPerSecond)
      earlier_count = GetHost(GetParam()).GetMetrics().coflows_completed;
    Coflow& coflow = OpenFanIn(200ms);
    if (!coflow.spec.is_shed) {
      Send(coflow, coflow.flows[0], 1000);
      idle_time = std::max(idle_time, cluster->GetTime()) + kServiceTime;
      cluster->GetQueue().Schedule(idle_time,
                                   [this, &coflow] { Send(coflow, coflow.flows[1], 1000); });
    }
    cluster->RunFor(Duration(1s) / kCountPerSecond);
  }
  EXPECT_GT(GetHost(GetParam()).GetMetrics().coflows_completed - earlier_count,
            0.8 * (2s / kServiceTime));
}

INSTANTIATE_TEST_SUITE_P(Leads, UnsentFlowTest, testing::Values(0, 3));

}  // namespace
}  // namespace coflow
