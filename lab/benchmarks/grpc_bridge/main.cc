// Unchanged gRPC shard servers on this machine, called directly and through coflow-grpc. Every
// mode replays the same queries against the same server processes.
#include <CLI/CLI.hpp>
#include <csignal>
#include <latch>
#include <map>
#include <thread>

#include "benchmarks/grpc_bridge/callers.h"
#include "benchmarks/grpc_bridge/shard_server.h"
#include "benchmarks/peers/grpc_settings.h"
#include "cluster/cluster_files.h"
#include "cluster/process.h"
#include "coflow/client.h"

namespace coflow::bridge_benchmark {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWarmUp = 1s;  // Queries that start before this are not counted.

struct BenchmarkOptions {
  WorkloadOptions workload;
  std::vector<std::string> modes{"round-robin", "least-request", "bridge", "bridge-hint"};
  uint32_t run_count = 3;
  bool is_embedded = false;
  bool is_interruptible = false;
  bool skips_cancellation = false;
};

template <typename T>
T GetValueOrExit(Result<T> result) {
  if (!result) ExitWithError(result.error().message);
  return std::move(*result);
}

// The first hosts have a server and a bridge each, and the others are aggregators. The kernel
// kills the processes when this object is destroyed.
class Testbed {
 public:
  explicit Testbed(const BenchmarkOptions& options)
      : options_(options),
        directory_(
            GetValueOrExit(CreateTemporaryDirectory(std::filesystem::temp_directory_path()))),
        config_(GetValueOrExit(BuildTestConfig(
            {.host_count = options.workload.host_count + options.workload.aggregator_count,
             .link_mbps = 10'000,
             .shape_links = false,
             .directory = directory_}))),
        cluster_file_(GetValueOrExit(WriteClusterFiles(config_, directory_))) {
    for (uint32_t host = 0; host < config_.hosts.size(); ++host) StartHost(host);
  }
  ~Testbed() {
    for (const Process& process : processes_) process.SendSignal(SIGKILL);
    for (const Process& process : processes_) std::ignore = process.WaitForExit(10s);
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
  }

  [[nodiscard]] std::unique_ptr<Caller> CreateCaller(const std::string& mode,
                                                     uint32_t aggregator) const {
    const uint32_t host_count = options_.workload.host_count;
    if (mode.starts_with("bridge")) {
      return CreateBridgeCaller("unix:" + GetPath(host_count + aggregator, "grpc"), host_count,
                                mode == "bridge-hint");
    }
    return CreateDirectCaller(server_addresses_, mode == "round-robin"
                                                     ? ReplicaPolicy::kRoundRobin
                                                     : ReplicaPolicy::kLeastRequest);
  }

  // By role. The callers are threads of this process.
  [[nodiscard]] std::map<std::string, double> ReadCpuSeconds() const {
    std::map<std::string, double> seconds;
    for (const auto& [role, ids] : process_ids_) seconds[role] = GetCpuSeconds(ids);
    return seconds;
  }

 private:
  [[nodiscard]] std::string GetPath(uint32_t host, std::string_view extension) const {
    return directory_ / fmt::format("{}.{}", host, extension);
  }

  void StartProcess(uint32_t host, const std::string& role, std::vector<std::string> command) {
    command[0] = std::filesystem::read_symlink("/proc/self/exe").parent_path() / command[0];
    processes_.push_back(GetValueOrExit(spawner_.Spawn(command, GetPath(host, "log"), false)));
    const bool is_shard = host < options_.workload.host_count;
    process_ids_[(is_shard ? "shard_" : "aggregator_") + role].push_back(processes_.back().GetId());
  }

  void StartHost(uint32_t host) {
    std::vector<std::string> bridge{"coflow-grpc", "--socket=" + GetPath(host, "sock")};
    const std::string cluster_flag = "--cluster=" + cluster_file_.string();
    const std::string host_flag = fmt::format("--host={}", host);
    if (options_.is_embedded) {
      bridge.insert(bridge.end(), {cluster_flag, host_flag});
    } else {
      StartProcess(host, "daemon",
                   {"coflowd", cluster_flag, host_flag, bridge[1],
                    "--data-directory=" + GetPath(host, "data")});
      for (const Time deadline = Clock::now() + 30s; !Client::Connect(GetPath(host, "sock"));) {
        if (Clock::now() > deadline) ExitWithError("no daemon; see " + GetPath(host, "log"));
        std::this_thread::sleep_for(10ms);
      }
    }
    if (host >= options_.workload.host_count) {
      bridge.push_back("--listen=" + GetPath(host, "grpc"));
    } else {
      // The TCP port with the number of the node's UDP port, on the cluster's loopback address.
      const std::string& address = server_addresses_.emplace_back(config_.hosts[host].address);
      StartProcess(host, "server",
                   {"grpc_bridge_bench", "--serve=" + address,
                    fmt::format("--interruptible={}", options_.is_interruptible)});
      bridge.insert(bridge.end(), {"--service=search", "--backend=" + address,
                                   fmt::format("--concurrency={}", kWorkerCount)});
      if (options_.skips_cancellation) bridge.emplace_back("--no-cancel");
    }
    StartProcess(host, "bridge", bridge);
  }

  const BenchmarkOptions options_;
  const std::filesystem::path directory_;
  const ClusterConfig config_;
  const std::filesystem::path cluster_file_;
  std::vector<std::string> server_addresses_;
  Spawner spawner_;
  std::vector<Process> processes_;
  std::map<std::string, std::vector<pid_t>> process_ids_{{"caller", {getpid()}}};  // By role.
};

// Returns each query's latency from its scheduled start; Duration::max() if a reply is absent.
std::vector<Duration> ReplayQueries(const Testbed& testbed, const std::string& mode,
                                    const std::vector<Query>& queries, uint32_t aggregator_count) {
  std::vector<Duration> latencies(queries.size(), Duration::max());
  std::latch unfinished_count(std::ssize(queries));
  std::vector<std::unique_ptr<Caller>> callers(aggregator_count);
  for (uint32_t index = 0; index < aggregator_count; ++index) {
    callers[index] = testbed.CreateCaller(mode, index);
  }
  const Time origin = Clock::now() + 100ms;
  std::vector<std::jthread> threads;
  threads.reserve(aggregator_count);
  for (uint32_t aggregator = 0; aggregator < aggregator_count; ++aggregator) {
    threads.emplace_back([&, aggregator] {
      for (size_t index = 0; index < queries.size(); ++index) {
        const Query& query = queries[index];
        if (query.aggregator != aggregator) continue;
        const Time start = origin + query.start;
        std::this_thread::sleep_until(start);
        callers[aggregator]->StartQuery(query, start + query.timeout,
                                        [&, index, start](bool is_ok) {
                                          if (is_ok) latencies[index] = Clock::now() - start;
                                          unfinished_count.count_down();
                                        });
      }
    });
  }
  unfinished_count.wait();
  std::this_thread::sleep_for(500ms);  // The last streams and abandoned handlers end.
  return latencies;
}

// The busy time of the CPUs on which this process may run, divided by their number.
Duration ReadMeanCpuTime() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  uint64_t tick_count = 0;
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string name;
    std::array<uint64_t, 7> ticks{};  // Indexes 3 and 4 are idle time.
    fields >> name;
    for (uint64_t& value : ticks) fields >> value;
    if (name.starts_with("cpu") && name != "cpu" && CPU_ISSET(std::stoi(name.substr(3)), &cpus)) {
      tick_count += ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
    }
  }
  return Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count / CPU_COUNT(&cpus);
}

void PrintResult(uint64_t seed, const std::string& mode, const std::vector<Query>& queries,
                 const std::vector<Duration>& latencies, double cpu_share) {
  std::vector<Duration> counted;
  size_t miss_count = 0;
  for (size_t index = 0; index < queries.size(); ++index) {
    if (queries[index].start < kWarmUp) continue;
    counted.push_back(latencies[index]);
    miss_count += latencies[index] > queries[index].timeout;
  }
  if (counted.empty()) ExitWithError("no query started after the warm-up; raise --duration-s");
  std::ranges::sort(counted);
  const Duration median = counted[counted.size() / 2];
  fmt::print("seed {} {:<13} queries {} missed {:5.2f}% p50 {:.2f} ms CPU {:.0f}%\n", seed, mode,
             counted.size(), 100.0 * miss_count / counted.size(),
             median == Duration::max() ? INFINITY : median / 1.0ms, 100 * cpu_share);
  std::fflush(stdout);
}

void PrintCpuTimes(const std::map<std::string, double>& initial_seconds,
                   const std::map<std::string, double>& final_seconds,
                   const std::vector<Query>& queries) {
  size_t call_count = 0;
  for (const Query& query : queries) call_count += query.calls.size();
  double total_us = 0;
  fmt::print("  CPU us/call:");
  for (const auto& [role, seconds] : final_seconds) {
    const double call_us = (seconds - initial_seconds.at(role)) * 1e6 / call_count;
    total_us += call_us;
    fmt::print(" {}={:.1f}", role, call_us);
  }
  fmt::print(" total={:.1f}\n", total_us);
  std::fflush(stdout);
}

int RunBenchmark(int argc, char** argv) {
  BenchmarkOptions options;
  WorkloadOptions& workload = options.workload;
  std::string server_address;
  CLI::App app("Compares direct gRPC calls with calls through coflow-grpc.");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", workload.host_count, "Shard hosts")->check(CLI::Range(3, 1000));
  app.add_option("--aggregators", workload.aggregator_count)->check(CLI::Range(1, 1000));
  app.add_option("--utilization", workload.utilization)->check(CLI::Range(0.001, 10.0));
  app.add_option("--rate", workload.rate,
                 "Queries a second without work, in place of --utilization")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--calls", workload.call_count, "Of each query, with --rate")
      ->check(CLI::Range(1, 4096));
  app.add_option("--reply-bytes", workload.reply_bytes, "Of each call, with --rate");
  app.add_option("--duration-s", workload.duration_s)->check(CLI::Range(2.0, 3600.0));
  app.add_option("--seed", workload.seed, "The seed of the first run");
  app.add_option("--runs", options.run_count, "Each has the next seed, and runs every mode");
  app.add_option("--modes", options.modes)->delimiter(',')->check(CLI::IsMember(options.modes));
  app.add_flag("--embedded", options.is_embedded, "Run the nodes inside the bridges");
  app.add_flag("--interruptible", options.is_interruptible, "Handlers stop when cancelled");
  app.add_flag("--no-cancel", options.skips_cancellation, "Passed to the shards' bridges");
  app.add_option("--serve", server_address, "Run one shard server at this address instead");
  CLI11_PARSE(app, argc, argv);

  DisableDeadlockDetection();
  if (!server_address.empty()) RunShardServer(server_address, options.is_interruptible);
  const Testbed testbed(options);
  for (uint32_t run = 0; run < options.run_count; ++run, ++workload.seed) {
    const std::vector<Query> queries = GenerateQueries(workload);
    for (const std::string& mode : options.modes) {
      const Duration initial_cpu_time = ReadMeanCpuTime();
      const auto initial_seconds = testbed.ReadCpuSeconds();
      const auto latencies = ReplayQueries(testbed, mode, queries, workload.aggregator_count);
      PrintResult(workload.seed, mode, queries, latencies,
                  (ReadMeanCpuTime() - initial_cpu_time) / (workload.duration_s * 1.0s));
      PrintCpuTimes(initial_seconds, testbed.ReadCpuSeconds(), queries);
    }
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace coflow::bridge_benchmark

int main(int argc, char** argv) try {
  return coflow::bridge_benchmark::RunBenchmark(argc, argv);
} catch (const std::exception& error) {
  coflow::ExitWithError(error.what());
}
