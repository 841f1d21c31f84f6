// Counts the gathers that get no notice before their deadline while busy threads saturate the CPUs.
// Every host calls and serves, and one shard of each gather never answers, so each needs a notice.
// See journal/late-notices.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "cluster/local_cluster.h"
#include "coflow/client.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::duration<double, std::milli>;

struct Options {
  bool uses_daemons = false;
  bool starts_in_callbacks = false;
  bool has_concurrent_notices = false;
  uint32_t host_count = 8;
  uint32_t shard_count = 64;
  int busy_thread_count = 24;
  double gather_rate = 400;
  double duration_s = 10;
  double callback_us = 1;
  uint64_t seed = 1;
};

struct Record {
  Time return_time;  // Of GatherAsync.
  Time deadline;
  Time notice_time = Time::max();
  bool was_blocked = false;  // A callback of its client was running at the deadline.
};

// Finds the callbacks of one client whose thread lost its CPU.
struct StallDetector {
  template <typename Function>
  void RunCallback(Function function) {
    const Time start = Clock::now();
    function();
    if (const Time end = Clock::now(); end - start > 1ms) last_stall = {start, end};
  }

  std::pair<Time, Time> last_stall;
};

template <typename Unit>
Duration ConvertDuration(double count) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double, Unit>(count));
}

std::unique_ptr<Client> StartClient(LocalCluster& cluster, HostId host, bool uses_daemon) {
  if (uses_daemon) return Client::Connect(cluster.GetSocketPath(host)).value();
  cluster.StopHost(host);
  return Client::StartEmbedded({cluster.GetClusterFile(), cluster.GetHostName(host)}).value();
}

void ServeAllButTheFirstShard(Client& client) {
  const auto handle_request = [reply = Buffer(std::string(1000, 'x'))](const Request& request) {
    if (request.GetShardIndex() != 0) return request.Reply(reply);
    request.AddCancelCallback([request] {});  // Keeps the request until its deadline.
  };
  if (const auto served = client.Serve("test", handle_request); !served) {
    throw std::runtime_error(served.error().message);
  }
}

void PrintMargins(const std::vector<Record>& records) {
  std::vector<double> margins_ms;
  int late_submission_count = 0;
  int blocked_count = 0;
  for (const Record& record : records) {
    margins_ms.push_back(Milliseconds(record.deadline - record.notice_time).count());
    blocked_count += margins_ms.back() <= 0 && record.was_blocked;
    late_submission_count += margins_ms.back() <= 0 && record.return_time >= record.deadline;
  }
  std::ranges::sort(margins_ms);
  fmt::print(
      "{} gathers, {} late ({} submitted late, {} behind a callback), least margin {:.1f} ms, "
      "median {:.1f} ms\n",
      margins_ms.size(), std::ranges::upper_bound(margins_ms, 0.0) - margins_ms.begin(),
      late_submission_count, blocked_count, margins_ms.front(), margins_ms[margins_ms.size() / 2]);
}

void MeasureGatherNotices(const Options& options) {
  const auto cluster =
      LocalCluster::Start(
          {.host_count = options.host_count, .link_mbps = 10'000, .shape_links = false})
          .value();
  std::vector<Record> records(std::max<size_t>(options.duration_s * options.gather_rate, 1));
  std::vector<StallDetector> detectors(options.host_count);
  std::vector<std::unique_ptr<Client>> clients;
  for (const HostId host : cluster->GetHosts()) {
    clients.push_back(StartClient(*cluster, host, options.uses_daemons));
    if (options.has_concurrent_notices) clients.back()->AllowConcurrentNotices();
    ServeAllButTheFirstShard(*clients.back());
  }
  std::vector<std::jthread> busy_threads;
  while (std::cmp_less(busy_threads.size(), options.busy_thread_count)) {
    busy_threads.emplace_back([](const std::stop_token& stop) {
      while (!stop.stop_requested()) continue;
    });
  }

  GatherOptions gather{.service = "test", .request = "query"};
  while (gather.shards.size() < options.shard_count) {
    gather.shards.push_back({static_cast<HostId>(gather.shards.size() % options.host_count)});
  }
  const auto merge_reply = [time = ConvertDuration<std::micro>(options.callback_us)] {
    for (const Time end = Clock::now() + time; Clock::now() < end;) continue;
  };
  std::mt19937_64 random(options.seed);
  std::exponential_distribution<> interval_ms(options.gather_rate / 1000);
  std::uniform_real_distribution<> timeout_ms(20, 100);
  Time time = Clock::now();
  for (Record& record : records) {
    std::this_thread::sleep_until(time += ConvertDuration<std::milli>(interval_ms(random)));
    gather.timeout = ConvertDuration<std::milli>(timeout_ms(random));
    const size_t host = random() % clients.size();
    StallDetector& detector = detectors[host];
    const auto note_update = [&record, &detector, &options](const Result<GatherUpdate>& update) {
      if (!update || record.notice_time != Time::max()) return;
      if (!update->at_risk && update->status < Status::kDemoted) return;
      record.notice_time = Clock::now();
      record.deadline = update->deadline;
      if (options.has_concurrent_notices) return;  // `detector` is not thread-safe.
      record.was_blocked = detector.last_stall.first < record.deadline &&
                           record.deadline < detector.last_stall.second;
    };
    const auto start_gather = [=, &client = *clients[host], &record, &detector] {
      client.GatherAsync(
          gather, [=, &detector](const Reply&) { detector.RunCallback(merge_reply); }, note_update);
      record.return_time = Clock::now();
    };
    if (options.starts_in_callbacks) {
      clients[host]->RunAt(time, [=, &detector] { detector.RunCallback(start_gather); });
    } else {
      start_gather();
    }
  }
  std::this_thread::sleep_for(500ms);
  busy_threads.clear();
  clients.clear();
  PrintMargins(records);
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  coflow::Options options;
  CLI::App app("Counts the late notices of gathers with timeouts of 20 to 100 ms; use taskset");
  app.option_defaults()->always_capture_default();
  app.add_flag("--daemons", options.uses_daemons, "Use coflowd instead of embedded nodes");
  app.add_flag("--in-callbacks", options.starts_in_callbacks, "Start each gather in a callback");
  app.add_flag("--concurrent", options.has_concurrent_notices, "Call AllowConcurrentNotices");
  app.add_option("--hosts", options.host_count)->check(CLI::Range(1, 1000));
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 1000));
  app.add_option("--busy-threads", options.busy_thread_count);
  app.add_option("--rate", options.gather_rate, "Gathers a second")->check(CLI::PositiveNumber);
  app.add_option("--duration-s", options.duration_s)->check(CLI::Range(1, 3600));
  app.add_option("--callback-us", options.callback_us, "The CPU time of each reply's callback");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  coflow::MeasureGatherNotices(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
