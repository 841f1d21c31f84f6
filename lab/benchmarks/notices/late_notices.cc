// Counts the at_risk notices that arrive after their deadline while the client's CPUs stall. The
// watched daemon is paused, so every notice comes from the library. Stalls need CAP_SYS_NICE.
// See journal/late-notices.md.
#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "base/error.h"
#include "cluster/local_cluster.h"
#include "coflow/client.h"
#include "harness/trace.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

struct Options {
  std::vector<int> cpus{0, 1};
  std::string stall = "none";
  std::pair<double, double> stall_ms{5, 30};
  double stall_interval_ms = 200;
  bool has_large_reads = false;
  int busy_thread_count = 0;
  int client_count = 20;
  double watch_rate = 10;
  double duration_s = 10;
  uint64_t seed = 1;
};

void RequireSuccess(const Result<>& result) {
  if (result) return;
  fmt::print(stderr, "{}\n", result.error().message);
  std::_Exit(1);
}

void SetAffinity(pid_t thread_id, std::span<const int> cpus) {
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(thread_id, sizeof mask, &mask);
}

// A thread cannot leave a descheduled vCPU either.
void BindIoThreads(std::span<const int> cpus) {
  size_t index = 0;
  for (const std::filesystem::path& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task / "comm") >> name;
    if (name != "coflow-client") continue;
    SetAffinity(std::stoi(task.filename()), cpus.subspan(index++ % cpus.size(), 1));
  }
}

// Threads with the same `seed` and `start` stall their CPUs together.
void StallCpu(const std::stop_token& stop, const Options& options, int cpu, uint64_t seed,
              Time start) {
  SetAffinity(0, {&cpu, 1});
  const sched_param priority{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &priority) != 0) {
    RequireSuccess(MakeError(ErrorCode::kPermissionDenied, "--stall needs CAP_SYS_NICE"));
  }
  std::mt19937_64 random(seed);
  std::exponential_distribution<> interval_ms(1 / options.stall_interval_ms);
  std::uniform_real_distribution<> stall_ms(options.stall_ms.first, options.stall_ms.second);
  for (Time time = start; !stop.stop_requested();) {
    std::this_thread::sleep_until(time += ToDuration(interval_ms(random) / 1e3));
    for (time += ToDuration(stall_ms(random) / 1e3); Clock::now() < time;) continue;
  }
}

// Reads one large flow repeatedly, and maps memory as a job that processes it would.
void ReadLargeFlows(const std::stop_token& stop, Client& client) {
  constexpr size_t kSize = 64 << 20;
  const std::vector<ExpectedFlow> flows{{0, client.GetHostId()}};
  const CoflowSpec spec = client.CreateSpec({.timeout = 1h, .flows = flows}).value();
  RequireSuccess(client.Open(spec, flows));
  const auto source = FlowSource::Allocate(kSize, [](std::span<std::byte>) {}).value();
  RequireSuccess(client.Send(spec, 0, source, client.GetHostId()).get());
  const std::jthread mapper([&] {
    while (!stop.stop_requested()) {
      constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
      munmap(mmap(nullptr, kSize, PROT_READ | PROT_WRITE, kFlags, -1, 0), kSize);
    }
  });
  while (!stop.stop_requested()) client.Read(spec).value();
}

void MeasureNotices(const Options& options) {
  const auto cluster =
      LocalCluster::Start({.host_count = 2, .link_mbps = 10'000, .shape_links = false}).value();
  const auto paused_cluster = LocalCluster::Start({.host_count = 1}).value();
  std::mt19937_64 random(options.seed);
  std::vector<Duration> margins(
      static_cast<size_t>(options.duration_s * options.watch_rate * options.client_count));
  std::vector<std::unique_ptr<Client>> clients;
  std::unique_ptr<Client> reader;
  std::vector<std::jthread> threads;
  // Threads inherit the affinity of this one. The main thread, which submits, is not stalled.
  std::jthread([&] {
    SetAffinity(0, options.cpus);
    for (int index = 0; index < options.client_count; ++index) {
      const ClientOptions shared{.event_loop = CreateEventLoop().value()};
      clients.push_back(Client::Connect(paused_cluster->GetSocketPath(0), shared).value());
      if (index == 0) reader = Client::Connect(cluster->GetSocketPath(0), shared).value();
    }
    if (options.has_large_reads) threads.emplace_back(ReadLargeFlows, std::ref(*reader));
    for (int index = 0; index < options.busy_thread_count; ++index) {
      threads.emplace_back([](const std::stop_token& stop) {
        while (!stop.stop_requested()) continue;
      });
    }
  }).join();
  RequireSuccess(paused_cluster->BeginFault({.kind = FaultKind::kPause, .hosts = {0}}));
  Time time = Clock::now();
  if (options.stall != "none") {
    BindIoThreads(options.cpus);
    for (const int cpu :
         std::span(options.cpus).first(options.stall == "one" ? 1 : options.cpus.size())) {
      const uint64_t seed =
          options.seed + (options.stall == "together" ? 0 : 1000 * threads.size());
      threads.emplace_back(StallCpu, std::cref(options), cpu, seed, time);
    }
  }

  int late_submission_count = 0;
  std::exponential_distribution<> interval_s(options.watch_rate * options.client_count);
  std::uniform_real_distribution<> timeout_s(0.02, 0.1);
  for (size_t index = 0; index < margins.size(); ++index) {
    std::this_thread::sleep_until(time += ToDuration(interval_s(random)));
    Client& client = *clients[random() % clients.size()];
    const CoflowOptions coflow{
        .id = index, .timeout = ToDuration(timeout_s(random)), .flows = {{0}}};
    const CoflowSpec spec = client.CreateSpec(coflow).value();
    client.OpenAsync(spec, coflow.flows,
                     [&margin = margins[index], spec](const Result<StatusUpdate>& update) {
                       if (update) margin = Time(Duration(spec.rank)) - Clock::now();
                     });
    late_submission_count += Clock::now() > Time(Duration(spec.rank)) ? 1 : 0;
  }
  std::this_thread::sleep_for(500ms);
  threads.clear();
  clients.clear();
  std::ranges::sort(margins);
  fmt::print(
      "{} watches, {} late ({} submitted late), least margin {:.1f} ms, median margin {:.1f} ms\n",
      margins.size(), std::ranges::upper_bound(margins, Duration{}) - margins.begin(),
      late_submission_count, ToMilliseconds(margins.front()),
      ToMilliseconds(margins[margins.size() / 2]));
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::Options options;
  CLI::App app("Counts late at_risk notices, for timeouts of 20 to 100 ms");
  app.option_defaults()->always_capture_default();
  app.add_option("--cpus", options.cpus, "The CPUs of the clients")->delimiter(',');
  app.add_option("--stall", options.stall, "Stall one CPU, each independently, or all together")
      ->check(CLI::IsMember({"none", "one", "each", "together"}));
  app.add_option("--stall-ms", options.stall_ms, "The shortest and the longest stall");
  app.add_option("--stall-interval-ms", options.stall_interval_ms, "Mean time between stalls");
  app.add_flag("--large-reads", options.has_large_reads, "Read 64 MiB flows on the first loop");
  app.add_option("--busy-threads", options.busy_thread_count, "Threads that spin on the CPUs");
  app.add_option("--clients", options.client_count, "Each has an event loop")
      ->check(CLI::Range(1, 1000));
  app.add_option("--rate", options.watch_rate, "Watches per client and second")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--duration-s", options.duration_s)->check(CLI::Range(1, 3600));
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  coflow::MeasureNotices(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
