// Replays a workload over kernel TCP between network namespaces; compare_tcp.py runs it.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "harness/workload_flags.h"
#include "tcp_worker.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Returns zeroed objects that forked processes share, and that last until the process exits.
template <typename T>
std::span<T> AllocateShared(size_t count) {
  void* address =
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) ExitWithErrno("mmap");
  std::uninitialized_value_construct_n(static_cast<T*>(address), count);
  return {static_cast<T*>(address), count};
}

// Exits if a worker has failed.
void ReapWorker(int wait_flags) {
  int status = 0;
  if (CheckSyscall(waitpid(-1, &status, wait_flags), "waitpid") > 0 && status != 0) {
    ExitWithError(fmt::format("a worker ended with wait status {}", status));
  }
}

nlohmann::ordered_json Summarize(const Trace& trace, const TcpProgress& progress,
                                 std::span<const std::atomic<uint32_t>> on_time_flow_counts) {
  uint64_t on_time = 0, bulk_offered = 0, bulk_on_time = 0;
  double total_weight = 0, on_time_weight = 0;
  for (CoflowIndex index = 0; index < trace.coflows.size(); ++index) {
    const TraceCoflow& coflow = trace.coflows[index];
    total_weight += coflow.weight;
    bulk_offered += coflow.IsBulk() ? 1 : 0;
    if (on_time_flow_counts[index] != coflow.flow_count) continue;
    ++on_time;
    on_time_weight += coflow.weight;
    bulk_on_time += coflow.IsBulk() ? 1 : 0;
  }
  const auto flow_count = static_cast<double>(trace.CountFlows());
  return {{"offered", trace.coflows.size()},
          {"on_time", on_time},
          {"weighted_on_time_share", on_time_weight / total_weight},
          {"bulk_offered", bulk_offered},
          {"bulk_on_time", bulk_on_time},
          {"reset_flow_share", static_cast<double>(progress.reset_count) / flow_count},
          {"queued_flow_share", static_cast<double>(progress.queued_flow_count) / flow_count},
          {"mean_lag_ms", ToMilliseconds(Duration(progress.total_lag_ns)) / flow_count}};
}

void ReplayTrace(const Trace& trace, const TcpOptions& options) {
  if (options.namespace_paths.size() != trace.host_count ||
      options.addresses.size() != trace.host_count) {
    ExitWithError(fmt::format("--namespaces has {} values and --addresses {}, but --hosts is {}",
                              options.namespace_paths.size(), options.addresses.size(),
                              trace.host_count));
  }
  rlimit descriptor_limit{};
  CheckSyscall(getrlimit(RLIMIT_NOFILE, &descriptor_limit), "getrlimit");
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  CheckSyscall(setrlimit(RLIMIT_NOFILE, &descriptor_limit), "setrlimit");

  TcpProgress& progress = AllocateShared<TcpProgress>(1).front();
  const auto on_time_flow_counts = AllocateShared<std::atomic<uint32_t>>(trace.coflows.size());
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    ForkChild([&] {
      TcpWorker worker(trace, options, index, progress, on_time_flow_counts);
      worker.WarmConnections();
      ++progress.ready_worker_count;
      while (progress.origin.load() == Time{}) std::this_thread::sleep_for(10ms);
      worker.Replay(progress.origin);
    });
  }
  while (progress.ready_worker_count < options.worker_count) {
    ReapWorker(WNOHANG);
    std::this_thread::sleep_for(10ms);
  }
  progress.origin = Clock::now() + 200ms;
  for (uint32_t count = 0; count < options.worker_count; ++count) ReapWorker(0);
  fmt::print("{}\n", Summarize(trace, progress, on_time_flow_counts).dump());
}

int RunTcpReplay(int argc, char** argv) {
  CLI::App app("Replays a workload over kernel TCP between network namespaces.");
  WorkloadOptions workload;
  TcpOptions options;
  AddWorkloadFlags(app, workload);
  app.option_defaults()->always_capture_default();
  app.add_option("--namespaces", options.namespace_paths, "Each host's namespace file")->required();
  app.add_option("--addresses", options.addresses, "Each host's IPv4 address")->required();
  app.add_option("--workers", options.worker_count, "Processes")->check(CLI::Range(1, 256));
  app.add_option("--pool-size", options.pool_size, "Connections for each pair of hosts")
      ->check(CLI::Range(1, 64));
  app.add_option("--reset", options.reset_at_deadline, "Reset a late flow's connection");
  app.add_option("--linear-timeouts", options.use_linear_timeouts, "TCP_THIN_LINEAR_TIMEOUTS");
  CLI11_PARSE(app, argc, argv);
  options.seed = workload.seed;
  ReplayTrace(CheckResult(LoadWorkload(workload), "workload"), options);
  return 0;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) {
  try {
    return coflow::RunTcpReplay(argc, argv);
  } catch (const std::exception& error) {
    coflow::ExitWithError(error.what());
  }
}
