#include <absl/synchronization/mutex.h>
#include <poll.h>
#include <sys/signalfd.h>

#include <csignal>

#include "base/command_line.h"
#include "base/descriptor_limit.h"
#include "client/service_update_reader.h"
#include "daemon/heap.h"
#include "grpc_bridge/aggregator_bridge.h"
#include "grpc_bridge/shard_bridge.h"
#include "runtime/log.h"
#include "runtime/process.h"

namespace coflow {
namespace {

constexpr int kBridgeUsageExitCode = 2;
constexpr int kShardPollIntervalMs = 50;

struct BridgeOptions {
  ShardBridgeOptions shard;
  std::string shard_id_text;
  std::filesystem::path updates_path;
  std::filesystem::path listen_path;
  std::filesystem::path socket_path;
  EmbeddedOptions node;
};

void AddBridgeFlags(CLI::App& app, BridgeOptions& options) {
  app.set_version_flag("--version", "coflow-grpc " COFLOWD_VERSION);
  app.set_config("--config", "", "Read these options from a TOML file")->type_name("FILE");
  app.allow_config_extras(CLI::config_extras_mode::error);
  ShardBridgeOptions& shard = options.shard;
  auto* service = app.add_option("--service", shard.service, "At a shard: the service's name")
                      ->type_name("NAME");
  auto* backend =
      app.add_option("--backend", shard.backend, "The gRPC server, as HOST:PORT or unix:PATH")
          ->type_name("TARGET");
  auto* concurrency = app.add_option("--concurrency", shard.serve.concurrency,
                                     "How many calls the gRPC server runs at once")
                          ->check(CLI::Range(size_t{1}, kMaxConcurrency));
  service->needs(backend, concurrency);
  for (CLI::Option* option :
       {backend, concurrency,
        app.add_option("--shard-ids", options.shard_id_text, "The server's shards, such as 0-3,7")
            ->type_name("IDS"),
        app.add_option("--service-version", shard.serve.version, "Their version; * serves all"),
        app.add_option("--weight", shard.serve.weight, "Gathers choose a version by this weight"),
        app.add_option("--updates", options.updates_path,
                       "Apply each line of this file or named pipe, such as\n"
                       "\"shard_ids=4-7 version=v2 weight=5\"; - is stdin")
            ->type_name("PATH"),
        app.add_option("--method", shard.methods, "Allow only these methods")
            ->type_name("/SERVICE/METHOD"),
        app.add_flag("--no-cancel", shard.ignores_cancellation,
                     "The server's handlers ignore cancellation, so wait for each to return"),
        app.add_option("--allow-uid", shard.serve.allowed_uids, "Other users who may call"),
        app.add_flag("--allow-all-users", shard.serve.allow_all_users, "Let every user call")}) {
    option->needs(service);
  }
  app.add_option("--listen", options.listen_path, "At an aggregator: offer Gather on this socket")
      ->type_name("PATH");
  app.add_option("--socket", options.socket_path,
                 "The daemon's socket; with --cluster, the socket that the embedded node offers")
      ->type_name("PATH");
  auto* cluster = app.add_option("--cluster", options.node.cluster_file,
                                 "Run this host's node inside the bridge, in place of coflowd")
                      ->type_name("FILE");
  cluster->needs(app.add_option("--host", options.node.host, "This host in the cluster file")
                     ->type_name("NAME")
                     ->needs(cluster));
  app.callback([&options] {
    if (options.shard.service.empty() && options.listen_path.empty()) {
      throw CLI::RequiredError("--service or --listen");
    }
  });
  app.footer("SIGTERM and SIGINT stop the bridge once its running calls are answered.");
}

// Returns at a stop signal, or if the service cannot be registered. `shard` may be null.
Result<> RunUntilSignal(int signal_descriptor, ShardBridge* shard, ServiceUpdateReader& updates) {
  while (true) {
    if (auto updated = shard ? shard->UpdateRegistration() : Result<>(); !updated) {
      if (updated.error().code != ErrorCode::kUnavailable) return updated;
      LogEvent(spdlog::level::warn, "registration_failed", updated.error().message);
    }
    const bool accepts_updates = shard != nullptr && !shard->HasQueuedUpdates();
    std::array events{pollfd{signal_descriptor, POLLIN},
                      pollfd{accepts_updates ? updates.GetDescriptor() : -1, POLLIN},
                      pollfd{shard ? shard->GetDescriptor() : -1, POLLIN}};
    poll(events.data(), events.size(), shard && shard->NeedsPolling() ? kShardPollIntervalMs : -1);
    if (events[0].revents != 0) return {};
    if (accepts_updates && events[1].revents != 0) shard->QueueUpdates(updates.ReadUpdates());
  }
}

Result<> RunBridge(BridgeOptions options) {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&stop_signals, number);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  const ipc::Descriptor signals(signalfd(-1, &stop_signals, SFD_CLOEXEC));
  if (!signals.IsOpen()) return ipc::MakeSystemError(errno, "signalfd");

  ServiceUpdateReader updates;
  Result<> prepared = ParseShardIds("--shard-ids", options.shard_id_text).and_then([&](auto ids) {
    options.shard.serve.shard_ids = std::move(ids);
    return options.updates_path.empty() ? Result<>() : updates.Open(options.updates_path);
  });
  if (!prepared) return prepared;
  options.node.socket_path = options.socket_path;
  const ClientOptions client_options{.drain_timeout = kMaxGatherTimeout};
  const auto client = options.node.cluster_file.empty()
                          ? Client::Connect(options.socket_path, client_options)
                          : Client::StartEmbedded(options.node, client_options);
  if (!client) return tl::unexpected(client.error());
  (*client)->AllowConcurrentNotices();  // A notice uses only the thread-safe ResponseWriter.
  BridgeCallTable parent_calls;
  // The shard's bridge stops first, because its backend may gather through the aggregator's.
  Result<std::unique_ptr<AggregatorBridge>> aggregator;
  Result<std::unique_ptr<ShardBridge>> shard;
  if (!options.listen_path.empty()) {
    options.shard.parent_calls = &parent_calls;
    aggregator = AggregatorBridge::Create(**client, parent_calls, options.listen_path);
    if (!aggregator) return tl::unexpected(aggregator.error());
    LogEvent(spdlog::level::info, "listening", options.listen_path.string());
  }
  if (!options.shard.service.empty()) {
    shard = ShardBridge::Create(**client, std::move(options.shard));
    if (!shard) return tl::unexpected(shard.error());
  }
  NotifyServiceManager("READY=1");
  Result<> result = RunUntilSignal(signals.Get(), shard->get(), updates);
  NotifyServiceManager("STOPPING=1");
  LogEvent(spdlog::level::info, "stopping", "waiting for the running calls");
  return result;
}

int RunBridgeCommand(int argc, char** argv) {
  BridgeOptions options;
  CLI::App app("Connects gRPC servers and clients to coflow's gathers.", "coflow-grpc");
  AddBridgeFlags(app, options);
  try {
    ParseCommandLine(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kBridgeUsageExitCode;
  }
  ConfigureLog(spdlog::level::info);
  const Result<> result = RunBridge(std::move(options));
  if (result) return EXIT_SUCCESS;
  LogEvent(spdlog::level::err, "failed", result.error().message);
  return result.error().code == ErrorCode::kInvalidArgument ? kBridgeUsageExitCode : EXIT_FAILURE;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) {
  coflow::ReserveDescriptorTable(coflow::RaiseDescriptorLimit());
  std::atexit(coflow::FlushLog);
  // Debian's Abseil checks the lock order at every use of a mutex; see journal/grpc-bridge.md.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  try {
    coflow::ConfigureHeap();
    return coflow::RunBridgeCommand(argc, argv);
  } catch (const std::exception& error) {  // No memory, or no thread.
    coflow::LogEvent(spdlog::level::err, "failed", error.what());
    return EXIT_FAILURE;
  }
}
