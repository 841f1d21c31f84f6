// Real daemons. The deadlines are long, so that a loaded machine can meet them.
#include "bench/bench.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <future>

#include "cluster/cluster_files.h"
#include "harness/content.h"

namespace coflow {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;
using testing::HasSubstr;

class BenchTest : public testing::Test {
 protected:
  BenchTest() {
    const std::vector<std::vector<TraceFlow>> shapes{
        {{5000, 0, 1, 0}, {0, 100, 2, 0}, {70'000, 900, 3, 0}},
        {{2000, 0, 1, 0}, {2000, 0, 1, 2}, {2000, 0, 1, 3}},
        {{300, 0, 0, 1}, {kContentPeriod + 1, 0, 2, 3}}};
    for (int index = 0; index < 5; ++index) {
      trace_.AddCoflow(milliseconds(100 * index), std::chrono::seconds(60), 1, shapes[index % 3]);
    }
    trace_.Normalize();
    options_.workload = {.host_count = 4, .link_mbps = 1000};
  }
  ~BenchTest() override { fs::remove_all(directory_); }

  const fs::path directory_ = CreateTemporaryDirectory(fs::temp_directory_path()).value();
  Trace trace_{.host_count = 4};
  BenchOptions options_;
};

TEST_F(BenchTest, VerifiesEveryShapeAndWritesAHistory) {
  options_.history_path = directory_ / "history.csv";
  const auto record = RunBench(options_, trace_);
  ASSERT_TRUE(record) << record.error().message;
  const auto result = BuildBenchResult(trace_, *record);
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["on_time"], 5);
  EXPECT_GT(result["stamps"], 0);
  EXPECT_GT(result["cpu_us_per_flow"], 0);
  Ledger ledger(trace_);
  ASSERT_TRUE(ReadHistory(options_.history_path, trace_,
                          [&](const Event& event) { ledger.Record(event); }));
  EXPECT_EQ(BuildResult({}, trace_, ledger.Finish(record->duration), {})["latency_ms"],
            result["latency_ms"]);
}

TEST_F(BenchTest, RunsGathersBesideStoredCoflowsInDaemonsAndEmbedded) {
  options_.workload.job = {.uses_gathers = true, .replica_count = 2};
  trace_.replica_count = 2;
  for (TraceCoflow& coflow : trace_.coflows) coflow.is_gather = coflow.receiver_count == 1;
  for (const bool is_embedded : {false, true}) {
    SCOPED_TRACE(is_embedded);
    options_.is_embedded = is_embedded;
    const auto record = RunBench(options_, trace_);
    ASSERT_TRUE(record) << record.error().message;
    const auto result = BuildBenchResult(trace_, *record);
    EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
    EXPECT_EQ(result["gathers"], 2);
    EXPECT_EQ(result["counters"]["gathers_completed"], 2);
    EXPECT_EQ(result["on_time_by_read"], 5);
    EXPECT_GT(result["total_cpu_us_per_flow"], result["cpu_us_per_flow"]);
  }
}

TEST_F(BenchTest, MergesTheRecordsOfTwoMachines) {
  const std::string prefix = fmt::format("127.251.{}.", getpid() % 256);
  const std::vector<std::string> machines{prefix + "1", prefix + "2"};
  const ClusterConfig config =
      BuildTestConfig({.link_mbps = 1000, .base_port = 7700}, machines).value();
  options_.cluster.cluster_file = WriteClusterFiles(config, directory_).value();
  options_.start_at = ToSeconds(std::chrono::system_clock::now().time_since_epoch()) + 3;
  const auto run_machine = [&](const std::string& machine) {
    BenchOptions options = options_;
    options.machine = machine;
    options.cluster.directory = directory_ / machine;
    const fs::path path = directory_ / (machine + ".record");
    return RunBench(options, trace_)
        .and_then([&](const MachineRecord& record) { return WriteMachineRecord(record, path); })
        .and_then([&] { return ReadMachineRecord(path); });
  };
  auto pending = std::async(std::launch::async, run_machine, machines[1]);
  auto first = run_machine(machines[0]);
  const auto second = pending.get();
  ASSERT_TRUE(first) << first.error().message;
  ASSERT_TRUE(second) << second.error().message;
  EXPECT_EQ(BuildBenchResult(trace_, *first)["missing_hosts"], 2);
  ASSERT_TRUE(first->Merge(*second));
  EXPECT_THAT(first->Merge(*second).error().message, HasSubstr("two records"));
  const auto result = BuildBenchResult(trace_, *first);
  EXPECT_EQ(result["violations"], 0) << result["violation_examples"];
  EXPECT_EQ(result["on_time"], 5);
  EXPECT_EQ(result["machines"], 2);

  const fs::path path = directory_ / (machines[0] + ".record");
  fs::resize_file(path, fs::file_size(path) - 1);
  EXPECT_THAT(ReadMachineRecord(path).error().message, HasSubstr("not an intact record"));
}

TEST(LocalClusterTest, InjectsEachFaultAndLeavesNothingBehind) {
  auto cluster = LocalCluster::Start({.host_count = 2}).value();
  const fs::path directory = cluster->GetDirectory();
  EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
  for (int index = 0; index < kFaultKindCount; ++index) {
    const Fault fault{.kind = static_cast<FaultKind>(index), .hosts = {1}, .intensity = 0.1};
    SCOPED_TRACE(GetName(fault.kind));
    if (fault.kind == FaultKind::kPowerLoss || fault.kind == FaultKind::kClientRestart) {
      EXPECT_FALSE(cluster->BeginFault(fault));
      continue;
    }
    const pid_t earlier_id = cluster->GetProcessId(1);
    ASSERT_TRUE(cluster->BeginFault(fault));
    std::ofstream(cluster->GetDataDirectory(1) / "marker").put('x');
    ASSERT_TRUE(cluster->HealFault(fault));
    EXPECT_EQ(cluster->GetProcessId(1) != earlier_id, KillsDaemon(fault.kind));
    EXPECT_EQ(fs::remove(cluster->GetDataDirectory(1) / "marker"), !LosesDisk(fault.kind));
    EXPECT_TRUE(cluster->GetMetrics(1));
  }
  EXPECT_FALSE(cluster->BeginFault({.hosts = {2}}));
  const pid_t process_id = cluster->GetProcessId(0);
  cluster.reset();
  EXPECT_NE(kill(process_id, 0), 0);
  EXPECT_FALSE(fs::exists(directory));
}

TEST_F(BenchTest, DetachedClusterCanBeAttachedUnderALongPath) {
  const LocalClusterOptions options{
      .host_count = 2, .directory = directory_ / std::string(120, 'd'), .detach = true};
  ASSERT_TRUE(LocalCluster::Start(options));
  EXPECT_EQ(LocalCluster::Start(options).error().code, ErrorCode::kConflict);
  const auto cluster = LocalCluster::Attach(options.directory).value();
  EXPECT_TRUE(cluster->GetMetrics(1));
  cluster->RemoveFiles();
  EXPECT_EQ(cluster->GetProcessId(1), 0);
  EXPECT_FALSE(fs::exists(options.directory));
}

TEST(LocalClusterTest, ReportsADaemonThatCannotStart) {
  EXPECT_THAT(LocalCluster::Start({.daemon_path = "/bin/false"}).error().message,
              HasSubstr("exited"));
  EXPECT_THAT(LocalCluster::Start({.host_count = 0}).error().message, HasSubstr("got 0"));
}

}  // namespace
}  // namespace coflow
