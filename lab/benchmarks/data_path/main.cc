// Runs the same gathers on coflow and on a minimal program; see README.md.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "benchmarks/peers/support.h"
#include "config/cluster_config.h"
#include "config/key_file.h"
#include "load.h"

namespace coflow {
namespace {

struct Usage {
  double cpu_s = 0;
  double wake_up_count = 0;
  double max_resident_mib = 0;  // Of any one process.
};

Usage ReadUsage(const std::vector<pid_t>& process_ids) {
  Usage usage{.cpu_s = GetCpuSeconds(process_ids)};
  for (const pid_t process_id : process_ids) {
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
      std::ifstream schedstat(task.path() / "schedstat");
      double count = 0;
      schedstat >> count >> count >> count;
      usage.wake_up_count += count;
    }
    std::ifstream status(fmt::format("/proc/{}/status", process_id));
    for (std::string word; status >> word && word != "VmHWM:";) continue;
    double resident_kib = 0;
    status >> resident_kib;
    usage.max_resident_mib = std::max(usage.max_resident_mib, resident_kib / 1024);
  }
  return usage;
}

// The aggregators get the first CPUs of the caller's affinity mask, and the shards the others.
void BindToCpus(const DataPathOptions& options, uint32_t host) {
  const std::vector<int> allowed_cpus = ListAllowedCpus();
  std::span<const int> cpus = allowed_cpus;
  if (options.aggregator_count > 0 && cpus.size() > 1) {
    const size_t split = std::min<size_t>(options.aggregator_cpu_count, cpus.size() - 1);
    cpus = options.IsShard(host) ? cpus.subspan(split) : cpus.first(split);
  }
  if (options.pins_shards && options.IsShard(host)) cpus = cpus.subspan(host % cpus.size(), 1);
  SetAllowedCpus(cpus);
}

void WriteBenchCluster(const DataPathOptions& options) {
  ClusterConfig config{.link_mbps = options.link_mbps};
  config.node.mtu = options.mtu;
  config.node.port_buffer_bytes = options.port_buffer_bytes;
  for (uint32_t host = 0; host < options.GetHostCount(); ++host) {
    config.hosts.push_back(
        {.id = static_cast<HostId>(host),
         .name = fmt::format("host{}", host),
         .address = fmt::format("{}:{}", options.address, kFirstBenchPort + host),
         .data_directory = std::to_string(host),
         .socket_path = fmt::format("{}.sock", host)});
  }
  CheckResult(CreateKeyFile(GenerateKeyring(), options.directory / config.key_file), "key");
  CheckResult(SaveClusterConfig(config, options.directory / "cluster.toml"), "cluster file");
}

class BenchRun {
 public:
  BenchRun(DataPathOptions options, std::string system)
      : options_(std::move(options)), system_(std::move(system)) {
    std::random_device random;
    options_.address = fmt::format("127.{}.{}.1", 1 + random() % 250, random() % 256);
    std::string directory = options_.directory / "coflow-XXXXXX";
    if (mkdtemp(directory.data()) == nullptr) ExitWithErrno("mkdtemp " + directory);
    options_.directory = directory;
    WriteBenchCluster(options_);
  }
  BenchRun(const BenchRun&) = delete;
  BenchRun& operator=(const BenchRun&) = delete;
  ~BenchRun() {
    KillChildren(aggregator_ids_);
    KillChildren(shard_ids_);
    munmap(&state_, sizeof state_);
    std::error_code ignored;
    std::filesystem::remove_all(options_.directory, ignored);
  }

  // The aggregators of coflow are event loops of one process.
  void StartHosts(const std::filesystem::path& daemon_path) {
    for (uint32_t host = 0; host < options_.GetHostCount(); ++host) {
      const bool is_shard = options_.IsShard(host);
      const bool has_daemon = system_ == "daemons" || (system_ == "lead-daemon" && !is_shard);
      if (has_daemon) Fork(host, [&] { RunDaemon(daemon_path, host); });
      if (system_ == "minimal") {
        Fork(host, [&] { RunMinimalHost(options_, state_, host); });
      } else if (is_shard || host == 0) {
        const uint32_t count = is_shard ? 1 : options_.aggregator_count;
        Fork(host, [&] { RunCoflowHosts(options_, state_, host, count, has_daemon); });
      }
    }
    while (state_.ready_count < options_.GetHostCount()) CheckHostsAndSleep();
    if (system_ != "minimal") WaitForHandshakes();
  }

  void Measure(const std::string& hook) {
    const Time start_time = Clock::now() + FromSeconds(0.06);
    state_.measure_time = start_time + FromSeconds(options_.warmup_s);
    state_.end_time = state_.measure_time.load() + FromSeconds(options_.duration_s);
    state_.start_time = start_time;
    std::this_thread::sleep_until(state_.measure_time.load());
    const std::array before{ReadUsage(aggregator_ids_), ReadUsage(shard_ids_)};
    const pid_t hook_id = ForkChild([&] { RunHook(hook); });
    std::this_thread::sleep_until(state_.end_time.load());
    const std::array after{ReadUsage(aggregator_ids_), ReadUsage(shard_ids_)};
    waitpid(hook_id, nullptr, 0);
    do {
      CheckHostsAndSleep();
    } while (state_.on_time_count < state_.offered_count &&
             Clock::now() < state_.end_time.load() + FromSeconds(0.3));
    PrintGathers();
    if (!aggregator_ids_.empty()) PrintUsage("aggregator", before[0], after[0]);
    PrintUsage("shards", before[1], after[1]);
    fmt::print("\n");
    std::fflush(stdout);
  }

 private:
  void Fork(uint32_t host, const std::function<void()>& body) {
    (options_.IsShard(host) ? shard_ids_ : aggregator_ids_).push_back(ForkChild([&] {
      BindToCpus(options_, host);
      body();
    }));
  }

  [[noreturn]] void RunDaemon(const std::filesystem::path& daemon_path, uint32_t host) const {
    const std::filesystem::path log_path = options_.directory / fmt::format("{}.log", host);
    if (std::freopen(log_path.c_str(), "w", stderr) == nullptr) ExitWithErrno(log_path.string());
    execl(daemon_path.c_str(), "coflowd", "--cluster",
          (options_.directory / "cluster.toml").c_str(), "--host", std::to_string(host).c_str(),
          nullptr);
    ExitWithErrno(daemon_path.string());
  }

  void RunHook(const std::string& hook) const {
    if (hook.empty()) return;
    setenv("AGGREGATOR", fmt::format("{}", fmt::join(aggregator_ids_, ",")).c_str(), 1);
    setenv("SHARDS", fmt::format("{}", fmt::join(shard_ids_, ",")).c_str(), 1);
    setenv("DIRECTORY", options_.directory.c_str(), 1);
    execl("/bin/sh", "sh", "-c", hook.c_str(), nullptr);
  }

  static void CheckHostsAndSleep() {
    if (const pid_t process_id = waitpid(-1, nullptr, WNOHANG); process_id > 0)
      throw std::runtime_error(fmt::format("the host in process {} has exited", process_id));
    std::this_thread::sleep_for(FromSeconds(0.01));
  }

  // Returns once the shards use little CPU time, or after 20 s.
  void WaitForHandshakes() const {
    constexpr double kIntervalS = 0.3;
    const double max_used_s = kIntervalS * (0.1 + 0.001 * options_.shard_host_count);
    const Time end_time = Clock::now() + FromSeconds(20);
    for (double used_s = HUGE_VAL; used_s > max_used_s && Clock::now() < end_time;) {
      used_s = -GetCpuSeconds(shard_ids_);
      std::this_thread::sleep_for(FromSeconds(kIntervalS));
      used_s += GetCpuSeconds(shard_ids_);
    }
  }

  // The quantiles are those of the gathers that were on time.
  void PrintGathers() {
    const std::span latencies(state_.latencies.data(),
                              std::clamp<size_t>(state_.on_time_count, 1, state_.latencies.size()));
    std::ranges::sort(latencies);
    fmt::print(
        "{:11} kflows/s={:.1f} Gbps={:.2f} on_time={:.2f}% refused={} p50_ms={:.2f} "
        "p99_ms={:.2f}",
        system_, state_.flow_count / options_.duration_s / 1e3,
        state_.byte_count * 8e-9 / options_.duration_s,
        100.0 * state_.on_time_count / std::max<uint64_t>(state_.offered_count, 1),
        state_.refused_count.load(), GetQuantileMs(latencies, 0.5), GetQuantileMs(latencies, 0.99));
  }

  void PrintUsage(std::string_view name, const Usage& before, const Usage& after) const {
    const auto flow_count = static_cast<double>(std::max<uint64_t>(state_.flow_count, 1));
    const double cpu_s = after.cpu_s - before.cpu_s;
    fmt::print(" | {} us/flow={:.2f} cores={:.2f} wakes/flow={:.3f} MiB={:.0f}", name,
               cpu_s * 1e6 / flow_count, cpu_s / options_.duration_s,
               (after.wake_up_count - before.wake_up_count) / flow_count, after.max_resident_mib);
  }

  DataPathOptions options_;
  const std::string system_;
  BenchState& state_ = *static_cast<BenchState*>(
      mmap(nullptr, sizeof(BenchState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<pid_t> aggregator_ids_;
  std::vector<pid_t> shard_ids_;
};

}  // namespace
}  // namespace coflow

int main(int argc, char** argv) try {
  using namespace coflow;
  DataPathOptions options{.directory = "/dev/shm"};
  std::vector<std::string> systems{"minimal", "embedded"};
  std::filesystem::path daemon_path =
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / "coflowd";
  std::string hook;
  uint32_t repeat_count = 1;
  CLI::App app("Runs the same gathers on coflow and on a minimal program");
  app.option_defaults()->always_capture_default();
  app.add_option("systems", systems, "Each runs in turn")
      ->check(CLI::IsMember({"minimal", "embedded", "daemons", "lead-daemon"}));
  app.add_option("--aggregators", options.aggregator_count, "0: every host leads gathers")
      ->check(CLI::Range(0, 64));
  app.add_option("--hosts", options.shard_host_count, "That serve the shards")
      ->check(CLI::Range(1, 2000));
  app.add_option("--shards", options.shard_count, "Of each gather; 0: 100 to 400")
      ->check(CLI::Range(0U, kMaxBenchShardCount));
  app.add_option("--bytes", options.reply_bytes, "Of each reply; 0: 50 KB to 5 MB in total")
      ->check(CLI::Range(0U, kMaxBenchReplyBytes));
  app.add_option("--rate", options.rate, "Gathers a second; 0: a closed loop")
      ->check(CLI::Range(0.0, 1e7));
  app.add_option("--timeout-ms", options.timeout_ms, "Unless --bytes is 0")
      ->check(CLI::Range(1, 300));
  app.add_option("--depth", options.depth, "Of a closed loop")->check(CLI::Range(1, 128));
  app.add_flag("--periodic", options.is_periodic, "Equal gaps instead of Poisson arrivals");
  app.add_option("--callback-us", options.callback_us, "CPU time of a job for each reply")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--mtu", options.mtu)->check(CLI::Range(1280, 9000));
  app.add_option("--link-mbps", options.link_mbps)->check(CLI::PositiveNumber);
  app.add_option("--port-buffer", options.port_buffer_bytes, "In bytes");
  app.add_option("--aggregator-cpus", options.aggregator_cpu_count)->check(CLI::Range(1, 1024));
  app.add_flag("--pin", options.pins_shards, "Bind each shard host to one CPU");
  app.add_flag("--pack", options.packs_replies, "The minimal program packs a host's replies");
  app.add_option("--warmup-s", options.warmup_s)->check(CLI::Range(0.0, 3600.0));
  app.add_option("--duration-s", options.duration_s)->check(CLI::Range(0.01, 3600.0));
  app.add_option("--seed", options.seed, "Of the first repeat");
  app.add_option("--repeats", repeat_count)->check(CLI::Range(1, 1000));
  app.add_option("--directory", options.directory, "For temporary files");
  app.add_option("--coflowd", daemon_path);
  app.add_option("--hook", hook, "A shell command that starts with the measurement");
  CLI11_PARSE(app, argc, argv);
  for (uint32_t repeat = 0; repeat < repeat_count; ++repeat, ++options.seed) {
    for (const std::string& system : systems) {
      BenchRun run(options, system);
      run.StartHosts(daemon_path);
      run.Measure(hook);
    }
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
