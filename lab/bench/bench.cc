#include "bench/bench.h"

#include <ctime>

#include "base/descriptor_limit.h"
#include "bench/cpu_placement.h"
#include "bench/embedded_pool.h"
#include "bench/fault_injector.h"
#include "bench/replay_pool.h"
#include "bench/shared_workload.h"
#include "bench/spec_exchange.h"
#include "cluster/cluster_files.h"
#include "cluster/process.h"
#include "core/counters.h"
#include "harness/random.h"

namespace coflow {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;

constexpr Duration kStartDelay = milliseconds(100);
// Across machines the start is fixed, so the jobs are started this long before it.
constexpr Duration kDistributedStartMargin = milliseconds(500);
constexpr Duration kSettleTimeout = std::chrono::seconds(15);
constexpr Duration kCpuSampleInterval = milliseconds(250);
// A machine stays this long after all are idle, so that the others learn it too.
constexpr Duration kLingerTime = milliseconds(1000);
// A machine that is silent for this long after the last arrival is not waited for.
constexpr Duration kSilenceTimeout = std::chrono::seconds(20);
constexpr double kMaxStartDelaySeconds = 3600;

Duration GetProcessCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Zero if the daemon does not answer.
TransportTotals ReadTotals(const fs::path& socket_path) {
  const auto info = CallDaemon(socket_path, AdminCommand::kGetInfo);
  if (!info || !info->is_object()) return {};
  const auto get = [&](const char* pointer) {
    return info->value(nlohmann::json::json_pointer(pointer), uint64_t{0});
  };
  TransportTotals totals{
      get("/node/data_datagrams_sent"), get("/node/control_datagrams_sent"),
      get("/link/link_socket_receive_drops") + get("/link/link_socket_send_drops") +
          get("/link/link_egress_port_drops") + get("/link/link_ingress_port_drops"),
      Duration(get("/process/cpu_ns"))};
#define COFLOW_READ_NODE_COUNTER(name, help) totals.counters[#name] = get("/node/" #name);
#define COFLOW_READ_LINK_COUNTER(name, help) totals.counters[#name] = get("/link/" #name);
  COFLOW_NODE_COUNTERS(COFLOW_READ_NODE_COUNTER)
  COFLOW_LINK_COUNTERS(COFLOW_READ_LINK_COUNTER)
#undef COFLOW_READ_NODE_COUNTER
#undef COFLOW_READ_LINK_COUNTER
  return totals;
}

class BenchRun {
 public:
  BenchRun(const BenchOptions& options, const Trace& trace)
      : options_(options), trace_(trace), recorder_(trace) {
    record_.header = {options.workload, trace.ComputeFingerprint()};
    record_.start_at = options.start_at;
    record_.machine = options.machine;
    // The only use of the wall clock.
    const double delay_s =
        options.start_at - ToSeconds(std::chrono::system_clock::now().time_since_epoch());
    if (IsDistributed()) origin_ = Clock::now() + ToDuration(delay_s);
  }
  BenchRun(const BenchRun&) = delete;
  BenchRun& operator=(const BenchRun&) = delete;
  ~BenchRun() {
    StopReplay();
    std::error_code ignored;
    for (const fs::path& directory : {source_directory_, channel_directory_}) {
      if (!directory.empty()) fs::remove_all(directory, ignored);
    }
  }

  Result<MachineRecord> Run() {
    RaiseDescriptorLimit();
    for (const auto step : {&BenchRun::SelectHosts, &BenchRun::OpenRunFiles,
                            &BenchRun::CreateSourceDirectory, &BenchRun::StartDaemons,
                            &BenchRun::PrepareReplay, &BenchRun::RunReplay, &BenchRun::Finish}) {
      if (auto done = CheckInterrupt().and_then([&] { return (this->*step)(); }); !done) {
        return tl::unexpected(done.error());
      }
    }
    return std::move(record_);
  }

 private:
  [[nodiscard]] bool IsDistributed() const { return !options_.machine.empty(); }

  void ReportProgress(double fraction, std::string_view text) const {
    if (options_.report_progress) options_.report_progress(fraction, text);
  }

  [[nodiscard]] Result<> CheckInterrupt() const {
    if (options_.is_interrupted == nullptr || !*options_.is_interrupted) return {};
    return MakeError(ErrorCode::kInternal, "interrupted");
  }

  // Fills record_.hosts, the machines in exchange_options_, and the sockets of attached daemons.
  Result<> SelectHosts() {
    if (options_.cluster.cluster_file.empty()) return {};
    const auto config = LoadClusterConfig(options_.cluster.cluster_file);
    if (!config) return tl::unexpected(config.error());
    std::map<std::string, uint32_t> machine_indices;
    for (uint32_t id = 0; id < trace_.host_count; ++id) {
      const auto host = config->GetEffectiveHost(id);
      if (!host) return tl::unexpected(host.error());
      const auto endpoint = ParseEndpoint(host->address);
      if (!endpoint) return tl::unexpected(endpoint.error());
      const auto [entry, is_new] = machine_indices.emplace(endpoint->host, machine_indices.size());
      exchange_options_.host_machines.push_back(entry->second);
      if (is_new && IsDistributed()) {
        const auto address = ResolveEndpoint({endpoint->host, options_.replay_port});
        if (!address) return tl::unexpected(address.error());
        exchange_options_.machines.push_back(*address);
      }
      if (IsDistributed() && endpoint->host != options_.machine) continue;
      exchange_options_.machine = entry->second;
      record_.hosts.push_back(id);
      socket_paths_[id] = host->socket_path;
    }
    if (!record_.hosts.empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "no host in {} has an address on machine \"{}\"",
                     options_.cluster.cluster_file.string(), options_.machine);
  }

  // Across machines, the history and the specs outlive the process, so that another can rejoin.
  Result<> OpenRunFiles() {
    if (!IsDistributed()) {
      if (options_.history_path.empty()) return {};
      return recorder_.OpenHistory(options_.history_path, record_.header, false).map([](auto&&) {});
    }
    const Duration delay = origin_ - Clock::now();
    if (ToSeconds(delay) > kMaxStartDelaySeconds ||
        -delay > trace_.GetLastDeadline() + kMaxTimeout) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "start_at must be a Unix time in seconds, at most an hour ahead, got {}",
                       options_.start_at);
    }
    exchange_options_.run_id = HashValues(record_.header.trace_fingerprint, options_.workload.seed,
                                          std::bit_cast<uint64_t>(options_.start_at));
    run_directory_ =
        options_.cluster.directory / fmt::format("run-{:016x}", exchange_options_.run_id);
    for (const fs::path& directory : {options_.cluster.directory, run_directory_}) {
      if (auto created = CreatePrivateDirectory(directory); !created) return created;
    }
    exchange_options_.journal_path = run_directory_ / "specs";
    auto exchange = SpecExchange::Open(trace_, exchange_options_);
    if (!exchange) return tl::unexpected(exchange.error());
    exchange_ = std::move(*exchange);
    auto events = recorder_.OpenHistory(run_directory_ / "history.csv", record_.header, true);
    if (!events) return tl::unexpected(events.error());
    earlier_events_ = std::move(*events);
    ReportProgress(0, "synchronizing the run time");
    const auto [origin, error] = exchange_->SynchronizeClock(origin_, !earlier_events_.empty());
    origin_ = origin;
    record_.clock_error = error.value_or(Duration{});
    record_.unsynchronized_count = error ? 0 : 1;
    return {};
  }

  Result<> CreateSourceDirectory() {
    if (IsDistributed())
      return CreatePrivateDirectory(source_directory_ = run_directory_ / "sources");
    const fs::path& parent = options_.cluster.directory;
    std::error_code ignored;
    return (parent.empty() ? Result<>() : CreatePrivateDirectory(parent))
        .and_then([&] {
          return CreateTemporaryDirectory(parent.empty() ? fs::temp_directory_path(ignored)
                                                         : parent);
        })
        .map([&](const fs::path& directory) { source_directory_ = directory; });
  }

  [[nodiscard]] ReplayOptions MakeReplayOptions() const {
    return {.seed = options_.workload.seed,
            .expect_faults = options_.inject_faults || options_.expect_faults,
            .audit_delay = options_.inject_faults ? kAuditDelay : Duration{},
            .job = options_.workload.job};
  }

  // Returns the arguments that tell a host's process about this run.
  Result<std::vector<std::string>> PrepareEmbeddedHosts() {
    // The other directories may be too long for the path of a socket.
    const auto directory = CreateTemporaryDirectory("/tmp");
    if (!directory) return tl::unexpected(directory.error());
    channel_directory_ = *directory;
    const fs::path channel_path = channel_directory_ / "hosts.sock";
    pool_ = &embedded_pool_.emplace(
        trace_, recorder_,
        MakeReplayOptions().expect_faults || !options_.conditions.killed_hosts.empty());
    return WriteSharedWorkload(options_.workload, MakeReplayOptions(), trace_,
                               source_directory_ / kSharedWorkloadName)
        .and_then([&] { return embedded_pool_->Listen(channel_path); })
        .map([&]() -> std::vector<std::string> {
          return {"--sources", source_directory_, "--channel", channel_path};
        });
  }

  Result<> StartDaemons() {
    if (options_.attach) return {};
    ReportProgress(0, "starting the daemons");
    LocalClusterOptions cluster_options = options_.cluster;
    cluster_options.host_count = trace_.host_count;
    cluster_options.link_mbps = options_.workload.link_mbps;
    cluster_options.hosts = record_.hosts;
    cluster_options.place_hosts = [&trace = trace_](const std::vector<HostId>& hosts) {
      return PlaceHosts(trace, hosts, ListAllowedCpus());
    };
    cluster_options.log_stamps = true;
    if (options_.is_embedded) {
      auto arguments = PrepareEmbeddedHosts();
      if (!arguments) return tl::unexpected(arguments.error());
      cluster_options.program_name = "coflow-bench-host";
      cluster_options.extra_arguments = std::move(*arguments);
    }
    auto cluster = LocalCluster::Start(cluster_options);
    if (!cluster) return tl::unexpected(cluster.error());
    cluster_ = std::move(*cluster);
    record_.hosts = cluster_->GetHosts();
    for (const HostId host : record_.hosts) socket_paths_[host] = cluster_->GetSocketPath(host);
    return {};
  }

  Result<> PrepareReplay() {
    ReportProgress(0, "preparing the payloads");
    if (embedded_pool_) {
      embedded_pool_->SetCluster(*cluster_);
    } else {
      pool_ = &replay_pool_.emplace(
          trace_, ReplayPoolOptions{.replay = MakeReplayOptions(),
                                    .socket_paths = socket_paths_,
                                    .thread_count = options_.thread_count,
                                    .source_directory = source_directory_,
                                    .record_events = [this](std::span<const Event> events) {
                                      recorder_.RecordBatch(events);
                                    }});
    }
    return pool_->Prepare().and_then([&] { return ApplyNetworkConditions({}); });
  }

  // Gives every node's shaped link the loss and the path rate that hold at `run_time`.
  Result<> ApplyNetworkConditions(Duration run_time) {
    Impairments impairments{.loss = options_.conditions.loss};
    Duration change_time{};
    for (const auto& [mbps, time] : options_.conditions.path_rates) {
      if (time > run_time || time < change_time) continue;
      change_time = time;
      impairments.path_mbps = static_cast<uint64_t>(mbps);
    }
    if (std::exchange(impairments_, impairments) == impairments) return {};
    for (const auto& [host, path] : socket_paths_) {
      const auto applied =
          CallDaemon(path, AdminCommand::kSetImpairments, EncodeImpairments(impairments));
      const bool is_killed = cluster_ && cluster_->GetProcessId(host) == 0;
      if (!applied && !is_killed) return tl::unexpected(applied.error());
    }
    return {};
  }

  [[nodiscard]] TransportTotals SumTotals() const {
    TransportTotals totals;
    for (const auto& [host, path] : socket_paths_) totals = AddTotals(totals, ReadTotals(path));
    return totals;
  }

  // New daemons shake hands, which is not part of the workload.
  TransportTotals WaitForStart() {
    TransportTotals totals = SumTotals();
    if (IsDistributed()) {
      while (Clock::now() + kDistributedStartMargin < origin_ && CheckInterrupt()) {
        ReportProgress(0, "waiting for the start");
        std::this_thread::sleep_for(kStartDelay / 2);
      }
      return SumTotals();
    }
    for (const Time deadline = Clock::now() + kSettleTimeout;
         Clock::now() < deadline && CheckInterrupt();) {
      ReportProgress(0, "waiting until the daemons are idle");
      std::this_thread::sleep_for(kStartDelay);
      const TransportTotals previous = std::exchange(totals, SumTotals());
      if (totals.control_datagrams == previous.control_datagrams) break;
    }
    origin_ = Clock::now() + kStartDelay;
    return totals;
  }

  // A process that starts late records its absence as a fault.
  void RecordAbsence() {
    if (Clock::now() <= origin_) return;
    Fault fault{.kind = options_.attach ? FaultKind::kClientRestart : FaultKind::kKill,
                .hosts = record_.hosts};
    for (const Event& event : earlier_events_) fault.start = std::max(fault.start, event.time);
    for (const HostId host : record_.hosts) {
      recorder_.Record({.time = fault.start, .kind = EventKind::kClientStop, .host = host});
    }
    recorder_.RecordFault(fault.start, fault);
    recorder_.RecordHeal(Clock::now() - origin_, fault);
  }

  [[nodiscard]] std::vector<Fault> ScheduleFaults() const {
    if (!options_.inject_faults) return ListKillFaults(options_.conditions, trace_);
    FaultScheduleOptions schedule = options_.faults;
    schedule.seed = options_.workload.seed;
    for (int index = 0; index < kFaultKindCount && options_.faults.kinds.empty(); ++index) {
      const auto kind = static_cast<FaultKind>(index);
      const bool needs_shaping = kind >= FaultKind::kPartition && kind <= FaultKind::kFullDisk;
      if (kind == FaultKind::kClientRestart && options_.is_embedded) continue;
      if (kind != FaultKind::kPowerLoss && (options_.cluster.shape_links || !needs_shaping)) {
        schedule.kinds.push_back(kind);
      }
    }
    return GenerateFaults(trace_, schedule);
  }

  Result<> ApplyFault(const Fault& fault, bool is_begin) {
    const HostId host = fault.hosts.front();
    if (fault.kind == FaultKind::kClientRestart) {
      if (!is_begin) return replay_pool_->StartClient(host);
      replay_pool_->StopClient(host);
      return {};
    }
    if (KillsDaemon(fault.kind) && is_begin != (fault.kind == FaultKind::kOldDisk)) {
      const TransportTotals totals = ReadTotals(socket_paths_.at(host));
      const std::lock_guard lock(mutex_);
      record_.totals = AddTotals(record_.totals, totals);
      CheckDaemon(host);
    }
    if (fault.kind == FaultKind::kPause && options_.is_embedded) return PauseJob(fault, is_begin);
    return is_begin ? cluster_->BeginFault(fault) : cluster_->HealFault(fault);
  }

  // Pausing an embedded node stops its whole job too.
  Result<> PauseJob(const Fault& fault, bool is_begin) {
    const HostId host = fault.hosts.front();
    std::unique_lock lock(mutex_);
    Time& pause_time = pause_times_[host];
    lock.unlock();
    if (is_begin) {
      pause_time = Clock::now();
      return cluster_->BeginFault(fault);
    }
    return cluster_->HealFault(fault).map([&] {
      const Time now = Clock::now();
      recorder_.RecordStall(now - origin_, host, now - pause_time);
    });
  }

  void CheckDaemon(HostId host) {
    if (cluster_->GetProcessId(host) != 0) return;
    crashes_.Add("crash",
                 fmt::format("the daemon of host {} exited; --directory keeps its log", host));
  }

  void StartReplay() {
    RecordAbsence();
    const bool may_have_lost_specs = exchange_ && earlier_events_.empty();
    if (!exchange_) return pool_->Start({.origin = origin_}, nullptr);
    pool_->Start({.origin = origin_,
                  .restart_time = std::max(Clock::now() - origin_, Duration{}),
                  .first_open_time = may_have_lost_specs ? Clock::now() - origin_ : Duration{},
                  .earlier_events = earlier_events_,
                  .earlier_specs = exchange_->GetEarlierSpecs()},
                 [this](const CoflowSpec& spec) { exchange_->Publish(spec); });
    exchange_->SetSpecHandler(
        [this](const CoflowSpec& spec, Time start) { pool_->DeliverSpec(spec, start); });
    for (const CoflowSpec& spec : exchange_->GetEarlierSpecs()) {
      const bool is_live = origin_ + trace_.coflows[spec.id].GetDeadline() > Clock::now();
      if (is_live && socket_paths_.contains(spec.lead)) exchange_->Publish(spec);
    }
  }

  void StopReplay() {
    if (exchange_) exchange_->SetSpecHandler(nullptr);
    pool_ = nullptr;
    replay_pool_.reset();
    embedded_pool_.reset();
  }

  Result<> RunReplay() {
    const std::vector<Fault> faults = ScheduleFaults();
    const TransportTotals initial_totals = WaitForStart();
    const Duration initial_cpu = GetProcessCpuTime();
    const StallMonitor stall_monitor(recorder_, origin_);
    StartReplay();
    FaultInjector injector(
        faults, origin_,
        [this](const Fault& fault, bool is_begin) { return ApplyFault(fault, is_begin); },
        recorder_);
    CpuMonitor cpu_monitor;
    const Duration last_start = trace_.GetLastStart();
    const Time timeout =
        std::max(origin_ + trace_.GetLastDeadline(), Clock::now()) + options_.drain_timeout;
    Time next_sample_time = origin_ + kCpuSampleInterval;
    Time busy_time = Clock::now();
    for (Time now = busy_time; now < timeout || !injector.IsFinished(); now = Clock::now()) {
      if (auto polled = CheckInterrupt().and_then([&] { return injector.Poll(); }).and_then([&] {
            return ApplyNetworkConditions(std::max(now - origin_, Duration{}));
          });
          !polled) {
        return polled;
      }
      const bool is_idle = now > origin_ + last_start && injector.IsFinished() && pool_->IsIdle();
      if (exchange_) exchange_->SetIdle(is_idle);
      if (!is_idle || (exchange_ && !exchange_->ArePeersIdle(kSilenceTimeout))) busy_time = now;
      if (now - busy_time > (exchange_ ? kLingerTime : Duration{})) break;
      if (now >= next_sample_time && now <= origin_ + last_start + kCpuSampleInterval) {
        cpu_monitor.Sample();
        next_sample_time = now + kCpuSampleInterval;
      }
      ReportProgress(
          std::clamp(ToSeconds(now - origin_) / ToSeconds(last_start + Duration(1)), 0.0, 1.0),
          fmt::format("{:.1f} of {:.1f} s of arrivals; CPUs {:.0f}% busy", ToSeconds(now - origin_),
                      ToSeconds(last_start), 100 * cpu_monitor.GetBusyShare()));
      std::this_thread::sleep_for(milliseconds(injector.IsFinished() ? 20 : 2));
    }
    record_.totals = AddTotals(AddTotals(record_.totals, SumTotals()), initial_totals, -1);
    record_.replay_cpu = GetProcessCpuTime() - initial_cpu;
    record_.cpu_busy_share = cpu_monitor.GetBusyShare();
    record_.cpu_busy_share_peak = cpu_monitor.GetPeakBusyShare();
    return {};
  }

  Result<> Finish() {
    ReportProgress(1, "checking the history");
    StopReplay();
    record_.duration = Clock::now() - origin_;
    if (cluster_) {
      for (const HostId host : record_.hosts) CheckDaemon(host);
      cluster_->StopAllHosts();
      for (const HostId host : record_.hosts) {
        record_.stamp_count += recorder_.ImportStamps(host, cluster_->ListStampLogs(host), origin_);
      }
    }
    return recorder_.Finish(record_.duration).map([&](RunSummary summary) {
      record_.summary = std::move(summary);
      record_.summary.violations.Merge(crashes_);
    });
  }

  const BenchOptions& options_;
  const Trace& trace_;
  Time origin_;
  std::mutex mutex_;  // Guards record_.totals, crashes_ and pause_times_ while faults run.
  MachineRecord record_;
  Violations crashes_;
  std::map<HostId, Time> pause_times_;
  Impairments impairments_;
  Recorder recorder_;
  std::map<HostId, fs::path> socket_paths_;
  fs::path run_directory_;
  fs::path source_directory_;
  fs::path channel_directory_;
  std::vector<Event> earlier_events_;
  ExchangeOptions exchange_options_;
  std::unique_ptr<SpecExchange> exchange_;
  std::unique_ptr<LocalCluster> cluster_;
  std::optional<ReplayPool> replay_pool_;
  std::optional<EmbeddedPool> embedded_pool_;
  JobPool* pool_ = nullptr;  // One of those two.
};

}  // namespace

Result<MachineRecord> RunBench(const BenchOptions& options, const Trace& trace) {
  return ValidateConditions(options.conditions, trace.host_count).and_then([&] {
    return BenchRun(options, trace).Run();
  });
}

}  // namespace coflow
