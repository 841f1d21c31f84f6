// Counts the gathers that fail or are late while every shard process and every daemon, the
// aggregators' included, is restarted in turn. See journal/graceful-stop.md.
//
// Each shard has three replicas on hosts of their own. Handlers sleep, and every reply is verified.
// The program starts itself with --serve for each shard process.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "cluster/local_cluster.h"
#include "cluster/process.h"
#include "coflow/client.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr HostId kAggregatorCount = 2;
constexpr HostId kReplicaCount = 3;
constexpr uint32_t kWorkerCount = 4;
constexpr const char* kService = "search";

struct Options {
  uint32_t shard_count = 4;
  double load = 0.5;
  double handler_ms = 10;
  double timeout_ms = 100;
  double pause_ms = 300;
  size_t reply_bytes = 4000;
  bool is_embedded = false;
  bool drains = false;
  bool is_control = false;
  uint64_t seed = 1;
  std::string daemon_path;

  // Of a shard process.
  std::string served_host;
  std::string socket_path;
  std::string cluster_file;
};

struct Query {
  uint64_t id = 0;
  Duration handler_time{};
};

template <typename T>
T GetOrThrow(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

Duration ConvertMilliseconds(double count) {
  return std::chrono::duration_cast<Duration>(Milliseconds(count));
}

std::string MakeReply(uint64_t query_id, uint32_t shard_index, size_t size) {
  std::string reply = fmt::format("{} {} ", query_id, shard_index);
  reply.resize(size, static_cast<char>(query_id));
  return reply;
}

void RunShard(const Options& options) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const auto client =
      GetOrThrow(options.is_embedded ? Client::StartEmbedded({.cluster_file = options.cluster_file,
                                                              .host = options.served_host})
                                     : Client::Connect(options.socket_path));
  const auto handle_request = [&](const Request& request) {
    Query query;
    request.GetPayload().GetText().copy(reinterpret_cast<char*>(&query), sizeof query);
    std::this_thread::sleep_for(query.handler_time);
    request.Reply(MakeReply(query.id, request.GetShardIndex(), options.reply_bytes));
  };
  GetOrThrow(client->Serve(kService, handle_request, {.thread_count = kWorkerCount}));
  std::puts("serving");
  std::fflush(stdout);
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  client->StopServing(kService);
}

// The gathers that started during one phase of the run.
struct PhaseResult {
  void Print(std::string_view name) {
    if (latencies_ms.empty()) return;
    std::ranges::sort(latencies_ms);
    fmt::print(
        "{:<20} {:>6} gathers, {} failed or late {}, p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n",
        name, latencies_ms.size(), failure_count, failures, latencies_ms[latencies_ms.size() / 2],
        latencies_ms[latencies_ms.size() * 99 / 100], latencies_ms.back());
  }

  std::vector<double> latencies_ms;
  uint64_t failure_count = 0;
  std::map<std::string, uint64_t> failures;  // By cause.
};

class RollingRestart {
 public:
  explicit RollingRestart(const Options& options)
      : options_(options),
        host_count_(kAggregatorCount + options.shard_count * kReplicaCount),
        cluster_(GetOrThrow(LocalCluster::Start({.host_count = host_count_,
                                                 .link_mbps = 10'000,
                                                 .shape_links = false,
                                                 .daemon_path = options.daemon_path}))) {}

  // Returns the number of gathers that failed or were late.
  uint64_t Run() {
    for (HostId host = kAggregatorCount; host < host_count_; ++host) {
      if (options_.is_embedded) cluster_->StopHost(host);
      StartShard(host);
    }
    for (HostId host = 0; host < kAggregatorCount; ++host) {
      clients_.push_back(GetOrThrow(Client::Connect(cluster_->GetSocketPath(host))));
    }
    {
      const std::jthread load([this](const std::stop_token& stop) { StartGathers(stop); });
      std::this_thread::sleep_for(1s);
      phase_ = kSteady;
      std::this_thread::sleep_for(2s);
      RestartEach(kShardProcesses, kAggregatorCount, host_count_, &RollingRestart::RestartShard);
      if (!options_.is_embedded) {
        RestartEach(kShardDaemons, kAggregatorCount, host_count_, &RollingRestart::RestartDaemon);
      }
      RestartEach(kAggregatorDaemons, 0, kAggregatorCount, &RollingRestart::RestartDaemon);
    }
    std::this_thread::sleep_for(2 * ConvertMilliseconds(options_.timeout_ms));
    clients_.clear();
    uint64_t failure_count = 0;
    for (int phase = kSteady; phase < kPhaseCount; ++phase) {
      results_[phase].Print(kPhaseNames[phase]);
      failure_count += results_[phase].failure_count;
    }
    fmt::print("failed or late: {}\n", failure_count);
    return failure_count;
  }

 private:
  enum Phase : uint8_t {
    kWarmUp,
    kSteady,
    kShardProcesses,
    kShardDaemons,
    kAggregatorDaemons,
    kPhaseCount
  };
  static constexpr std::array kPhaseNames{"warm-up", "no restart", "shard processes",
                                          "shard daemons", "aggregator daemons"};

  void RestartEach(Phase phase, HostId first, HostId end, void (RollingRestart::*restart)(HostId)) {
    phase_ = phase;
    for (HostId host = first; host < end; ++host) {
      if (!options_.is_control) (this->*restart)(host);
      std::this_thread::sleep_for(ConvertMilliseconds(options_.pause_ms));
    }
  }

  void StartShard(HostId host) {
    const auto log_path = cluster_->GetDirectory() / fmt::format("shard{}.log", host);
    std::filesystem::remove(log_path);
    std::vector<std::string> arguments{std::filesystem::canonical("/proc/self/exe"),
                                       "--serve",
                                       cluster_->GetHostName(host),
                                       "--socket",
                                       cluster_->GetSocketPath(host),
                                       "--cluster",
                                       cluster_->GetClusterFile(),
                                       "--reply-bytes",
                                       std::to_string(options_.reply_bytes)};
    if (options_.is_embedded) arguments.emplace_back("--embedded");
    shards_[host] = GetOrThrow(spawner_.Spawn(arguments, log_path, false));
    for (std::string line; line != "serving"; std::getline(std::ifstream(log_path), line)) {
      if (!shards_[host].IsRunning()) throw std::runtime_error("a shard has exited: " + line);
      std::this_thread::sleep_for(1ms);
    }
  }

  void RestartShard(HostId host) {
    shards_[host].SendSignal(SIGTERM);
    if (!shards_[host].WaitForExit(30s)) throw std::runtime_error("a shard ignored SIGTERM");
    StartShard(host);
  }

  void RestartDaemon(HostId host) {
    if (options_.drains) {
      GetOrThrow(CallDaemon(cluster_->GetSocketPath(host), AdminCommand::kDrain));
      std::this_thread::sleep_for(ConvertMilliseconds(options_.pause_ms));
    }
    cluster_->StopHost(host);
    GetOrThrow(cluster_->StartHost(host));
  }

  void StartGathers(const std::stop_token& stop) {
    GatherOptions gather{.service = kService, .timeout = ConvertMilliseconds(options_.timeout_ms)};
    for (HostId host = kAggregatorCount; host < host_count_; host += kReplicaCount) {
      std::vector<HostId>& replicas = gather.shards.emplace_back(kReplicaCount);
      std::iota(replicas.begin(), replicas.end(), host);
    }
    std::mt19937_64 random(options_.seed);
    std::exponential_distribution<> interval_ms(options_.load * kReplicaCount * kWorkerCount /
                                                options_.handler_ms);
    std::uniform_real_distribution<> handler_ms(options_.handler_ms / 2,
                                                options_.handler_ms * 3 / 2);
    for (Time time = Clock::now(); !stop.stop_requested(); ++gather.id) {
      std::this_thread::sleep_until(time += ConvertMilliseconds(interval_ms(random)));
      const Query query{gather.id, ConvertMilliseconds(handler_ms(random))};
      gather.request = std::as_bytes(std::span(&query, 1));
      StartGather(*clients_[random() % clients_.size()], gather);
    }
  }

  void StartGather(Client& client, const GatherOptions& gather) {
    const auto correct_count = std::make_shared<uint32_t>(0);
    client.GatherAsync(
        gather,
        [this, correct_count, id = gather.id](const Reply& reply) {
          *correct_count +=
              reply.payload.GetText() == MakeReply(id, reply.shard_index, options_.reply_bytes);
        },
        [this, correct_count, start_time = Clock::now(),
         &result = results_[phase_]](const Result<GatherUpdate>& update) {
          if (update && !IsTerminal(update->status)) return;
          const std::lock_guard lock(mutex_);
          result.latencies_ms.push_back(Milliseconds(Clock::now() - start_time).count());
          if (update && update->status == Status::kComplete &&
              *correct_count == options_.shard_count)
            return;
          ++result.failure_count;
          ++result.failures[std::string(update ? GetName(update->miss_reason)
                                               : GetName(update.error().code))];
        });
  }

  const Options& options_;
  const HostId host_count_;
  const std::unique_ptr<LocalCluster> cluster_;
  Spawner spawner_;
  std::map<HostId, Process> shards_;
  std::atomic<Phase> phase_ = kWarmUp;
  std::mutex mutex_;
  std::array<PhaseResult, kPhaseCount> results_;
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::Options options;
  CLI::App app(
      "Restarts every shard process and daemon under load; exits with 1 if a gather fails");
  app.option_defaults()->always_capture_default();
  app.add_option("--shards", options.shard_count, "Each has three hosts")
      ->check(CLI::Range(1, 1000));
  app.add_option("--load", options.load, "The utilization of the workers")
      ->check(CLI::PositiveNumber);
  app.add_option("--handler-ms", options.handler_ms, "The mean; uniform within 50% of it")
      ->check(CLI::PositiveNumber);
  app.add_option("--timeout-ms", options.timeout_ms)->check(CLI::PositiveNumber);
  app.add_option("--pause-ms", options.pause_ms, "The time between two restarts");
  app.add_option("--reply-bytes", options.reply_bytes);
  app.add_flag("--embedded", options.is_embedded, "Each shard process embeds its host's node");
  app.add_flag("--drain", options.drains, "Drain each daemon for one pause before its restart");
  app.add_flag("--control", options.is_control, "Restart nothing, to see the machine's own noise");
  app.add_option("--seed", options.seed);
  app.add_option("--daemon", options.daemon_path, "The path of coflowd");
  app.add_option("--serve", options.served_host)->group("");
  app.add_option("--socket", options.socket_path)->group("");
  app.add_option("--cluster", options.cluster_file)->group("");
  CLI11_PARSE(app, argc, argv);
  if (options.served_host.empty()) return coflow::RollingRestart(options).Run() == 0 ? 0 : 1;
  coflow::RunShard(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
