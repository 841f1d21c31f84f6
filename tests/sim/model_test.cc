// The simulator's models of handlers, CPUs, disks and paths, as a replay of gathers sees them.
#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Host 0 gathers four replies of 1,000 bytes from host 1, at run time 100 ms.
class SimulatedModelTest : public testing::Test {
 protected:
  SimulatedModelTest() {
    trace_.AddCoflow(100ms, 900ms, 1, std::vector<TraceFlow>(4, {1000, 0, 1, 0}));
    trace_.Normalize();
    trace_.coflows[0].is_gather = true;
    options_.workload = {.host_count = 4, .link_mbps = 10'000, .job = {.uses_gathers = true}};
  }

  nlohmann::ordered_json Simulate() {
    auto result = RunSimulation(options_, trace_).value().json;
    EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
    return result;
  }
  double MeasureLatencyMs() { return Simulate()["latency_ms"]["max"]; }

  Trace trace_{.host_count = 4};
  SimulationOptions options_;
};

TEST_F(SimulatedModelTest, SerialHandlerCallsWaitForEachOther) {
  options_.workload.job.handler.time_ms = 20;
  EXPECT_NEAR(MeasureLatencyMs(), 20.5, 0.5);
  options_.workload.job.handler.is_serial = true;
  EXPECT_NEAR(MeasureLatencyMs(), 80.5, 0.5);
}

TEST_F(SimulatedModelTest, CallsOccupyTheWorkersForTheirWorkTime) {
  trace_.has_work = true;
  for (TraceFlow& flow : trace_.flows) flow.work_us = 10'000;
  HandlerOptions& handler = options_.workload.job.handler;
  for (const auto policy : {WorkerPolicy::kNode, WorkerPolicy::kFifo}) {
    handler = {.worker_count = 2, .worker_policy = policy};
    EXPECT_NEAR(MeasureLatencyMs(), 20.5, 0.5);
    handler.worker_count = 4;
    EXPECT_NEAR(MeasureLatencyMs(), 10.5, 0.5);
    handler.slow_host_share = 1;
    EXPECT_NEAR(MeasureLatencyMs(), 20.5, 0.5);
  }
}

TEST_F(SimulatedModelTest, ReadyTimeOccupiesNoWorker) {
  trace_.has_work = true;
  for (TraceFlow& flow : trace_.flows)
    std::tie(flow.work_us, flow.ready_us) = std::pair(1000, 20'000);
  options_.workload.job.handler.worker_count = 1;
  EXPECT_NEAR(MeasureLatencyMs(), 24.5, 0.5);
}

TEST_F(SimulatedModelTest, OnlySlowHostsPayForCpuTime) {
  options_.cluster.byte_cpu_ns = 5000;
  options_.cluster.first_slow_host = 2;
  EXPECT_LT(MeasureLatencyMs(), 1);
  options_.cluster.first_slow_host = 1;
  EXPECT_GT(MeasureLatencyMs(), 20);
  EXPECT_GT(Simulate()["busiest_cpu_s"], 0.02);
}

TEST_F(SimulatedModelTest, PathRateAppliesFromItsTime) {
  options_.conditions.path_rates = {{1, 200ms}};
  EXPECT_LT(MeasureLatencyMs(), 1);
  options_.conditions.path_rates = {{1, 50ms}};
  EXPECT_GT(MeasureLatencyMs(), 32);
}

TEST_F(SimulatedModelTest, KilledShardNeedsAReplica) {
  options_.conditions.killed_hosts = {{1, 50ms}};
  EXPECT_EQ(Simulate()["live_lead_on_time_share"], 0);
  trace_.replica_count = 3;
  EXPECT_EQ(Simulate()["live_lead_on_time_share"], 1);
}

TEST(DiskModelTest, LanesShareTheBandwidth) {
  EventQueue queue;
  Time last_completion_time;
  DiskModel disk(queue, {.sync_latency = {}, .bytes_per_second = 1e6},
                 [&] { last_completion_time = queue.GetTime(); });
  disk.Submit(IoLane::kLog, {.byte_count = 1000});
  disk.Submit(IoLane::kBlob, {.byte_count = 3000});
  while (queue.RunNext(Time(1s))) {
  }
  EXPECT_EQ(last_completion_time, Time(4ms));
}

}  // namespace
}  // namespace coflow
