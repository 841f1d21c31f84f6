// Measures a new aggregator, and the directory's traffic, among joiners that are each a process on
// this machine; see README.md.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

#include "coflow/client.h"
#include "config/key_file.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr const char* kSeedAddress = "127.0.0.1:7400";
constexpr uint64_t kReplicaCount = 2;
constexpr size_t kReplyBytes = 500;

struct FleetOptions {
  size_t host_count = 2000;
  size_t fan_out = 250;
  int gathers_per_second = 100;
  int aggregator_count = 3;
  int deploy_seconds = 60;
  std::filesystem::path key_file;
};

template <typename T>
T Require(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
    _exit(EXIT_FAILURE);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

pid_t StartProcess(const std::function<void()>& run) {
  std::fflush(stdout);
  const pid_t pid = fork();
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  run();
  std::fflush(stdout);
  _exit(EXIT_SUCCESS);
}

std::string MakeReply(uint64_t shard_id, std::string_view query) {
  return fmt::format("{:<{}}", fmt::format("{}/{}", shard_id, query), kReplyBytes);
}

// Writes one byte to `ready_descriptor` once it serves. Each SIGUSR1 changes its weight.
void RunShardHost(const FleetOptions& options, size_t index, int ready_descriptor) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const auto client =
      Require(Client::JoinCluster({.seeds = kSeedAddress,
                                   .key_file = options.key_file,
                                   .name = fmt::format("search-{}", index),
                                   .bind_address = index == 0 ? kSeedAddress : ""}));
  const auto handler = [](const Request& request) {
    request.Reply(MakeReply(request.GetShardId(), request.GetPayload().GetText()));
  };
  Require(client->Serve("search", handler, {.shard_ids = {index / kReplicaCount}}));
  if (write(ready_descriptor, "", 1) != 1) return;
  for (uint32_t weight = 1; sigwaitinfo(&signals, nullptr) > 0; ++weight)
    Require(client->UpdateService("search", {.weight = weight}));
}

// The times count from before the join.
void RunAggregator(const FleetOptions& options) {
  constexpr Duration kRunTime = 5s;
  const Time start_time = Clock::now();
  auto client = Require(Client::JoinCluster({.seeds = kSeedAddress, .key_file = options.key_file}));
  const Duration join_time = Clock::now() - start_time;
  std::vector<uint64_t> shard_ids(options.host_count / kReplicaCount);
  std::iota(shard_ids.begin(), shard_ids.end(), 0);
  std::mt19937_64 random(getpid());
  // By whether the gather started after the first second.
  std::array<int, 2> started_counts{};
  std::array<std::atomic<int>, 2> timely_counts{};
  std::atomic<int> wrong_count = 0;
  std::atomic<Duration> first_completion_time = Duration::max();
  for (Time time = Clock::now(); time < start_time + kRunTime;
       time += Duration(1s) / options.gathers_per_second) {
    std::this_thread::sleep_until(time);
    const bool is_late_phase = time >= start_time + 1s;
    const std::string query = std::to_string(random());
    GatherOptions gather{.service = "search", .request = query, .timeout = 100ms};
    std::ranges::sample(shard_ids, std::back_inserter(gather.shard_ids),
                        static_cast<ptrdiff_t>(options.fan_out), random);
    ++started_counts.at(is_late_phase);
    client->GatherAsync(
        gather,
        [&, query, ids = gather.shard_ids](const Reply& reply) {
          wrong_count +=
              !reply.error && reply.payload.GetText() != MakeReply(ids[reply.shard_index], query);
        },
        [&, is_late_phase](const Result<GatherUpdate>& update) {
          if (!update || update->status != Status::kComplete) return;
          ++timely_counts.at(is_late_phase);
          first_completion_time = std::min(first_completion_time.load(), Clock::now() - start_time);
        });
  }
  std::this_thread::sleep_for(200ms);
  client.reset();
  fmt::print(
      "aggregator: joined after {} us, first complete gather after {} ms; on time: {} of {} in the "
      "first second, {} of {} later; {} wrong replies\n",
      join_time / 1us, first_completion_time.load() / 1ms, timely_counts[0].load(),
      started_counts[0], timely_counts[1].load(), started_counts[1], wrong_count.load());
}

// The word at `index` in the last line of the file that starts with `prefix`.
uint64_t ReadProcValue(const std::string& path, std::string_view prefix, size_t index) {
  std::ifstream file(path);
  std::string word;
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with(prefix)) continue;
    std::istringstream words(line);
    for (size_t count = 0; count <= index; ++count) words >> word;
  }
  return std::stoull(word);
}

// It counts every UDP datagram of the network namespace.
void MeasureTraffic(std::string_view name, size_t host_count, const std::function<void()>& run) {
  const auto read_count = [] { return ReadProcValue("/proc/net/snmp", "Udp:", 4); };
  const uint64_t first_count = read_count();
  const Time start_time = Clock::now();
  run();
  const std::chrono::duration<double> time = Clock::now() - start_time;
  fmt::print("{}: {:.2f} datagrams a second a host\n", name,
             (read_count() - first_count) / time.count() / host_count);
}

void RunFleet(const FleetOptions& options) {
  std::array<int, 2> ready_pipe{};
  if (pipe(ready_pipe.data()) != 0) return;
  std::vector<pid_t> pids;
  const Time start_time = Clock::now();
  for (size_t index = 0; index < options.host_count; ++index) {
    pids.push_back(StartProcess([&] { RunShardHost(options, index, ready_pipe[1]); }));
    std::this_thread::sleep_for(index == 0 ? 200ms : 5ms);
  }
  for (size_t count = 0; count < options.host_count; ++count) {
    if (char byte = 0; read(ready_pipe[0], &byte, 1) != 1) return;
  }
  fmt::print("{} hosts serve after {} ms\n", pids.size(), (Clock::now() - start_time) / 1ms);
  std::this_thread::sleep_for(10s);
  MeasureTraffic("steady state", pids.size(), [] { std::this_thread::sleep_for(10s); });
  for (int count = 0; count < options.aggregator_count; ++count)
    waitpid(StartProcess([&] { RunAggregator(options); }), nullptr, 0);
  // Two changes for each host, a second apart.
  MeasureTraffic("rolling deploy", pids.size(), [&] {
    const Duration interval = Duration(options.deploy_seconds * 1s) / pids.size();
    const size_t lag = 1s / interval;
    Time time = Clock::now();
    for (size_t index = 0; index < pids.size(); ++index) {
      kill(pids[index], SIGUSR1);
      kill(pids[(index + lag) % pids.size()], SIGUSR1);
      std::this_thread::sleep_until(time += interval);
    }
  });
  for (const auto& [name, pid] :
       {std::pair("the seed", pids.front()), {"another host", pids.back()}}) {
    const std::string path = fmt::format("/proc/{}/status", pid);
    fmt::print("{}: {} KiB resident, {} KiB of them anonymous\n", name,
               ReadProcValue(path, "VmRSS:", 1), ReadProcValue(path, "RssAnon:", 1));
  }
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::FleetOptions options;
  CLI::App app("A new aggregator, and the directory's traffic, among real processes");
  app.add_option("--hosts", options.host_count)->check(CLI::Range(2, 10'000));
  app.add_option("--fan-out", options.fan_out)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.gathers_per_second)->check(CLI::PositiveNumber);
  app.add_option("--aggregators", options.aggregator_count, "They run one after another");
  app.add_option("--deploy-seconds", options.deploy_seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  options.key_file =
      std::filesystem::temp_directory_path() / fmt::format("coflow-directory-{}.key", getpid());
  coflow::Require(coflow::CreateKeyFile(coflow::GenerateKeyring(), options.key_file));
  coflow::RunFleet(options);
  std::filesystem::remove(options.key_file);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
