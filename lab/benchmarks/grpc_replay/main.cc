// Replays a workload's gathers over gRPC with TLS, on one of several machines. Each host is a
// process with a server and a caller. `coflow bench merge` reads the records.
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/descriptor_limit.h"
#include "bench/machine_record.h"
#include "benchmarks/peers/grpc_settings.h"
#include "grpc_caller.h"
#include "grpc_shard.h"
#include "harness/workload_flags.h"
#include "net/address.h"

namespace coflow {
namespace {

struct GrpcReplayOptions {
  WorkloadOptions workload;
  GrpcCallerOptions caller;
  uint32_t max_queued_count = UINT32_MAX;
  std::vector<std::string> machines;  // Host i is on machine i modulo their count.
  std::string machine;
  uint16_t base_port = 7800;
  double start_at = 0;
  std::string certificate_path;
  std::string key_path;
  std::string record_path;

  // gRPC's own resolver would query DNS for each channel, even for a name in /etc/hosts.
  [[nodiscard]] std::string GetAddress(uint32_t host) const {
    const auto port = static_cast<uint16_t>(base_port + host / machines.size());
    return FormatAddress(
        CheckResult(ResolveEndpoint({machines[host % machines.size()], port}), "--machines"));
  }
  [[nodiscard]] std::string GetRecordPath(HostId host) const {
    return fmt::format("{}.{}", record_path, host);
  }
};

// Every connection is established before the run, as in a long-running service.
std::vector<std::shared_ptr<grpc::Channel>> ConnectChannels(const GrpcReplayOptions& options,
                                                            HostId host, Time origin) {
  const uint32_t host_count = options.workload.host_count;
  const auto credentials = LoadChannelCredentials(options.certificate_path);
  const auto deadline = std::chrono::system_clock::now() + (origin - Clock::now());
  std::vector<std::shared_ptr<grpc::Channel>> channels(host_count);
  constexpr uint32_t kHandshakeWindow = 8;
  for (uint32_t offset = 0; offset < host_count + kHandshakeWindow; ++offset) {
    if (const uint32_t peer = (host + offset) % host_count; offset < host_count) {
      channels[peer] = CreateTunedChannel("ipv4:" + options.GetAddress(peer), credentials);
      channels[peer]->GetState(/*try_to_connect=*/true);
    }
    if (offset < kHandshakeWindow) continue;
    const uint32_t connected_count = offset - kHandshakeWindow;
    if (channels[(host + connected_count) % host_count]->WaitForConnected(deadline)) continue;
    ExitWithError(fmt::format("host {} had made {} of {} connections at --start-at", host,
                              connected_count, host_count));
  }
  return channels;
}

// It exits without destroying the server and the queues, which would have to be drained first.
[[noreturn]] void RunHost(const GrpcReplayOptions& options, const Trace& trace, HostId host,
                          Time origin, MachineRecord record) {
  const Time end_time = origin + trace.GetLastDeadline() + std::chrono::seconds(1);
  const ReplayOptions replay_options{.seed = options.workload.seed, .job = options.workload.job};
  grpc::ServerBuilder builder;
  ConfigureTunedServer(builder, options.GetAddress(host), options.certificate_path,
                       options.key_path);
  GrpcShard shard(trace, replay_options, host, options.max_queued_count, builder);
  std::thread shard_thread([&] { shard.Run(end_time); });

  GrpcCaller client(options.caller, ConnectChannels(options, host, origin), host);
  if (host == 0)
    fmt::print(stderr, "connected {:.1f} s before the start\n", ToSeconds(origin - Clock::now()));
  Ledger ledger(trace);
  GatherCaller caller(trace, replay_options, host, client, ledger);
  caller.Start(origin);
  client.Run(origin);
  const std::array process{getpid()};
  const double initial_cpu_s = GetCpuSeconds(process);
  client.Run(end_time);
  shard_thread.join();

  record.hosts = {host};
  record.totals.daemon_cpu = ToDuration(GetCpuSeconds(process) - initial_cpu_s);
  record.duration = Clock::now() - origin;
  record.summary = ledger.Finish(record.duration);
  record.summary.late_notices.clear();  // gRPC does not promise to warn before a deadline.
  CheckResult(WriteMachineRecord(record, options.GetRecordPath(host)), "record");
  _exit(0);
}

void RunMachine(const GrpcReplayOptions& options) {
  const Time origin = Clock::now() + ToDuration(options.start_at) -
                      std::chrono::system_clock::now().time_since_epoch();
  const Trace trace = CheckResult(LoadWorkload(options.workload), "workload");
  if (!std::ranges::all_of(trace.coflows, &TraceCoflow::is_gather)) {
    ExitWithError("every coflow must be a gather");
  }
  const size_t machine_index =
      std::ranges::find(options.machines, options.machine) - options.machines.begin();
  if (machine_index >= std::min<size_t>(options.machines.size(), trace.host_count)) {
    ExitWithError(fmt::format("--machine {} has no host", options.machine));
  }
  RaiseDescriptorLimit();
  DisableDeadlockDetection();
  std::ignore = GetContentPattern();  // The hosts' processes share it.
  MachineRecord record{.header = {options.workload, trace.ComputeFingerprint()},
                       .start_at = options.start_at,
                       .machine = options.machine};
  std::vector<HostId> hosts;
  for (size_t host = machine_index; host < trace.host_count; host += options.machines.size()) {
    hosts.push_back(host);
    ForkChild([&] { RunHost(options, trace, host, origin, record); });
  }
  while (wait(nullptr) > 0) {
  }
  for (const HostId host : hosts) {
    const std::string path = options.GetRecordPath(host);
    CheckResult(record.Merge(CheckResult(ReadMachineRecord(path), "record")), "record");
    std::filesystem::remove(path);
  }
  record.machine_count = 1;
  CheckResult(WriteMachineRecord(record, options.record_path), "record");
}

void AddTuningFlags(CLI::App& app, GrpcReplayOptions& options) {
  GrpcCallerOptions& caller = options.caller;
  app.option_defaults()->always_capture_default();
  app.add_option("--caller-threads", caller.thread_count, "Threads that share a query's calls")
      ->check(CLI::Range(1, 64));
  AddChoiceFlag(
      app, "--balancing", caller.balancing,
      {{"round-robin", Balancing::kRoundRobin}, {"least-request", Balancing::kLeastRequest}},
      "How a caller chooses a replica");
  AddChoiceFlag(
      app, "--hedging", caller.hedging,
      {{"latency", Hedging::kLatency}, {"query", Hedging::kQuery}, {"none", Hedging::kNone}},
      "Hedge after a percentile of earlier latencies, or of the query's own replies");
  app.add_option("--hedge-percentile", caller.hedge_percentile, "That percentile")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--hedge-share", caller.hedge_share, "Limit of hedges, as a share of the calls")
      ->check(CLI::Range(0.0, 10.0));
  app.add_option("--max-queued-calls", options.max_queued_count,
                 "A server refuses calls while this many wait for a worker")
      ->check(CLI::PositiveNumber);
  app.option_defaults()->always_capture_default(false);
}

int RunGrpcReplay(int argc, char** argv) {
  CLI::App app("Replays a workload's gathers over gRPC with TLS, deadlines and hedging.");
  GrpcReplayOptions options;
  AddWorkloadFlags(app, options.workload);
  AddJobFlags(app, options.workload.job);
  AddTuningFlags(app, options);
  app.add_option("--machines", options.machines, "The names or IPv4 addresses of all machines")
      ->delimiter(',')
      ->required();
  app.add_option("--machine", options.machine, "The name of this one")->required();
  app.add_option("--base-port", options.base_port, "First TCP port")->capture_default_str();
  app.add_option("--start-at", options.start_at, "Unix time of the start, in seconds")->required();
  app.add_option("--certificate", options.certificate_path, "PEM file for localhost")->required();
  app.add_option("--key", options.key_path, "PEM file of its private key")->required();
  app.add_option("--record", options.record_path, "Output for `coflow bench merge`")->required();
  CLI11_PARSE(app, argc, argv);
  RunMachine(options);
  return 0;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) {
  try {
    return coflow::RunGrpcReplay(argc, argv);
  } catch (const std::exception& error) {
    coflow::ExitWithError(error.what());
  }
}
