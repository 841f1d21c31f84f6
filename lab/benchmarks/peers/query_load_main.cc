// Runs search queries as gathers, with one job process for each host, and prints their latency and
// CPU time as one JSON object. Unlike `coflow bench` it keeps no history and its handlers take no
// time, so the CPU time is that of the library and the nodes.
//
// Arrivals are Poisson and open-loop. A query has a request of 200 bytes, 100 to 400 shards
// (by default at most one for each host), 50 KB to 5 MB of replies and a timeout of 20 to 300
// ms. Every byte of every reply is verified.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>
#include <valarray>

#include "gather_client.h"

namespace coflow {
namespace {

constexpr size_t kRequestBytes = 200;
constexpr size_t kLargestReplyBytes = 1 << 20;
constexpr size_t kReplyOffsetCount = 65521;
constexpr Duration kLongestTimeout = std::chrono::milliseconds(300);
constexpr size_t kMaxSampleCount = 1 << 22;

struct LoadOptions {
  std::filesystem::path cluster_file;
  bool is_embedded = false;
  uint32_t host_count = 128;
  uint32_t hosts_per_process = 1;
  uint32_t caller_count = 0;
  uint32_t shards_per_host = 1;
  double queries_per_second = 100;
  double warmup_seconds = 3;
  double duration_seconds = 5;
  uint64_t seed = 1;
  std::vector<int> first_process_cpus;
  std::vector<pid_t> daemon_ids;
};

// Lives in memory that all processes share.
struct SharedState {
  std::atomic<uint32_t> ready_count;
  std::atomic<Time> start_time;  // Of the warm-up.
  std::atomic<uint64_t> offered_count;
  std::atomic<uint64_t> flow_count;
  std::atomic<uint64_t> on_time_count;
  std::array<Duration, kMaxSampleCount> latencies;  // Of the queries that were on time.
};

struct Query {
  uint64_t seed;
  double mean_reply_bytes;
};

class Job {
 public:
  Job(const LoadOptions& options, HostId host, std::string_view reply_pool, SharedState& shared)
      : options_(options),
        reply_pool_(reply_pool),
        shared_(shared),
        random_(options.seed << 16 | host),
        hosts_(options.host_count),
        client_(OpenClient(options.cluster_file, host, options.is_embedded)) {
    std::iota(hosts_.begin(), hosts_.end(), 0);
    const auto handler = [this](const Request& request) {
      request.Reply(GetReply(DecodeRequest<Query>(request), request.GetShardIndex()));
    };
    CheckResult(client_->Serve("search", handler), "Serve");
  }

  // Schedules the arrival that follows the one at `previous_time`.
  void ScheduleQuery(Time previous_time) {
    const double rate = options_.queries_per_second / options_.caller_count;
    const Time time = previous_time + FromSeconds(std::exponential_distribution(rate)(random_));
    const double seconds = ToSeconds(time - shared_.start_time.load()) - options_.warmup_seconds;
    if (client_->GetHostId() >= options_.caller_count || seconds >= options_.duration_seconds)
      return;
    client_->RunAt(time, [this, time, seconds] {
      StartQuery(time, seconds >= 0);
      ScheduleQuery(time);
    });
  }

 private:
  [[nodiscard]] std::string_view GetReply(const Query& query, uint32_t shard_index) const {
    std::minstd_rand random((query.seed + shard_index) * 0x9E3779B97F4A7C15 >> 33);
    const double size = query.mean_reply_bytes * std::lognormal_distribution(-0.125, 0.5)(random);
    return reply_pool_.substr(random() % kReplyOffsetCount, 1 + static_cast<size_t>(size));
  }

  void StartQuery(Time start_time, bool is_measured) {
    std::uniform_real_distribution uniform;
    const Time deadline = start_time + FromSeconds(0.02 + 0.28 * uniform(random_));
    const uint32_t shard_count =
        std::min<uint32_t>(100 + random_() % 301, hosts_.size() * options_.shards_per_host);
    const Query query{random_(), 5e4 * std::pow(100, uniform(random_)) / shard_count};
    shared_.offered_count += is_measured ? 1 : 0;
    shared_.flow_count += is_measured ? shard_count : 0;
    GatherOptions gather{.service = "search", .request = EncodeRequest(query, kRequestBytes)};
    std::ranges::shuffle(hosts_, random_);
    for (size_t index = 0; index < shard_count; ++index) {
      gather.shards.push_back({hosts_[index % hosts_.size()]});
    }
    gather.timeout = deadline - Clock::now();
    client_->GatherAsync(
        gather,
        [this, query](const Reply& reply) {
          if (reply.error || reply.payload.GetText() == GetReply(query, reply.shard_index)) return;
          ExitWithError(fmt::format("host {} sent wrong bytes", reply.host));
        },
        [this, start_time, is_measured](const Result<GatherUpdate>& update) {
          if (!is_measured || !update || update->status != Status::kComplete) return;
          shared_.latencies.at(shared_.on_time_count++) = Clock::now() - start_time;
        });
  }

  const LoadOptions& options_;
  std::string_view reply_pool_;
  SharedState& shared_;
  std::mt19937_64 random_;
  std::vector<HostId> hosts_;
  std::unique_ptr<Client> client_;
};

void PollUntil(const std::function<bool()>& condition) {
  while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds(20));
}

void RunJobs(const LoadOptions& options, HostId first_host, std::string_view reply_pool,
             SharedState& shared) {
  if (first_host == 0 && !options.first_process_cpus.empty()) {
    cpu_set_t cpus{};
    for (const int cpu : options.first_process_cpus) CPU_SET(cpu, &cpus);
    CheckSyscall(sched_setaffinity(0, sizeof cpus, &cpus), "sched_setaffinity");
  }
  std::deque<Job> jobs;
  while (jobs.size() < std::min(options.hosts_per_process, options.host_count - first_host)) {
    jobs.emplace_back(options, first_host + jobs.size(), reply_pool, shared);
  }
  shared.ready_count += jobs.size();
  PollUntil([&] { return shared.start_time.load() != Time(); });
  for (Job& job : jobs) job.ScheduleQuery(shared.start_time);
  for (;;) pause();
}

nlohmann::json MeasureLoad(const LoadOptions& options, std::span<const pid_t> job_ids,
                           SharedState& shared) {
  std::vector<pid_t> first_host_ids{job_ids.front()};
  if (!options.daemon_ids.empty()) first_host_ids.push_back(options.daemon_ids.front());
  const auto read_usage = [&] {
    return std::valarray{GetCpuSeconds(job_ids), GetCpuSeconds(options.daemon_ids),
                         GetCpuSeconds(first_host_ids), GetWrittenBytes(first_host_ids)};
  };
  shared.start_time = Clock::now();
  std::this_thread::sleep_for(FromSeconds(options.warmup_seconds));
  std::valarray<double> usage = -read_usage();
  std::this_thread::sleep_for(FromSeconds(options.duration_seconds) + kLongestTimeout);
  usage += read_usage();

  std::vector latencies(shared.latencies.begin(), shared.latencies.begin() + shared.on_time_count);
  latencies.resize(std::max<uint64_t>(shared.offered_count, 1), kLongestTimeout);
  std::ranges::sort(latencies);
  const auto flow_count = static_cast<double>(shared.flow_count);
  return {{"offered", shared.offered_count.load()},
          {"on_time", shared.on_time_count.load()},
          {"p50_ms", GetQuantileMs(latencies, 0.5)},
          {"p99_ms", GetQuantileMs(latencies, 0.99)},
          {"flows_per_second", flow_count / options.duration_seconds},
          {"cpu_us_per_flow", (usage[0] + usage[1]) * 1e6 / flow_count},
          {"daemon_cpu_us_per_flow", usage[1] * 1e6 / flow_count},
          {"first_host_cores", usage[2] / options.duration_seconds},
          {"first_host_written_bytes", usage[3]}};
}

int RunQueryLoad(int argc, char** argv) {
  CLI::App app("Runs search queries as gathers, and measures their latency and CPU time.");
  LoadOptions options;
  app.option_defaults()->always_capture_default();
  app.add_option("--cluster", options.cluster_file, "The cluster file")->required();
  app.add_flag("--embedded", options.is_embedded, "Run each node in its job's process");
  app.add_option("--hosts", options.host_count)->check(CLI::Range(1, 4000));
  app.add_option("--hosts-per-process", options.hosts_per_process)->check(CLI::Range(1, 4000));
  app.add_option("--shards-per-host", options.shards_per_host, "Of one query, at most")
      ->check(CLI::Range(1, 400));
  app.add_option("--callers", options.caller_count, "The hosts that start queries; 0 for all");
  app.add_option("--rate", options.queries_per_second, "Queries per second of all callers")
      ->check(CLI::Range(1.0, 1e4));
  app.add_option("--warmup-s", options.warmup_seconds)->check(CLI::Range(0.0, 400.0));
  app.add_option("--duration-s", options.duration_seconds)->check(CLI::Range(1.0, 400.0));
  app.add_option("--seed", options.seed);
  app.add_option("--first-process-cpus", options.first_process_cpus, "The CPUs of host 0's job");
  app.add_option("--daemon-pids", options.daemon_ids, "Their CPU time also counts; host 0's first");
  CLI11_PARSE(app, argc, argv);
  if (options.caller_count == 0) options.caller_count = options.host_count;

  std::string reply_pool(kReplyOffsetCount + kLargestReplyBytes, 0);
  std::ranges::generate(reply_pool, std::mt19937(1));
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ExitWithErrno("mmap");
  SharedState& shared = *new (memory) SharedState;
  std::vector<pid_t> job_ids;
  for (uint32_t host = 0; host < options.host_count; host += options.hosts_per_process) {
    job_ids.push_back(ForkChild([&] { RunJobs(options, host, reply_pool, shared); }));
  }
  PollUntil([&] {
    if (waitpid(-1, nullptr, WNOHANG) > 0) ExitWithError("a job exited before it served");
    return shared.ready_count == options.host_count;
  });
  fmt::print("{}\n", MeasureLoad(options, job_ids, shared).dump());
  if (waitpid(-1, nullptr, WNOHANG) > 0) ExitWithError("a job exited during the run");
  KillChildren(job_ids);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  return coflow::RunQueryLoad(argc, argv);
} catch (const std::exception& error) {
  coflow::ExitWithError(error.what());
}
