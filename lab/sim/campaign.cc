#include "sim/campaign.h"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "core/port/port_planner.h"
#include "harness/checker.h"
#include "sim/frame_format.h"
#include "sim/scripted_job.h"
#include "sim/trace_job.h"
#include "wire/frames.h"
#include "wire/key.h"
#include "wire/tagged.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

// Every request must finish within this time of the start.
constexpr Duration kCampaignCompletionTimeout = 50s;
constexpr Duration kMaxReplayDelay = 5s;
// A sender's next plan moves a demoted coflow to a lower queue.
constexpr Duration kMaxPlanDelay = 2ms;

class SeedRun final : private EventSink {
 public:
  SeedRun(Scenario scenario, std::ostream* log)
      : seed_(scenario.cluster.seed),
        log_(log),
        sampler_(HashValues(seed_, 1)),
        scenario_(std::move(scenario)),
        ledger_(scenario_.trace),
        cluster_(MakeClusterOptions()),
        trace_job_(cluster_, scenario_.trace, {.seed = seed_, .expect_faults = true}, *this),
        scripted_job_(cluster_, scenario_, MakeLogger()),
        injector_(cluster_, scenario_.faults, *this, {&trace_job_, &scripted_job_}) {
    cluster_.GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      InspectDatagram(datagram);
      return true;
    });
  }

  SeedReport Run() {
    LogScenario();
    cluster_.RunFor(scenario_.last_heal);
    cluster_.RunUntil([&] { return scripted_job_.IsIdle() && trace_job_.IsIdle(); },
                      kCampaignCompletionTimeout);
    LogGauges();
    const RunSummary summary = ledger_.Finish(cluster_.GetTime().time_since_epoch());
    is_finished_ = true;
    // The recovery coflow checks progress, so an overloaded scenario is not a violation.
    const Verdict verdict = CheckPromises(
        scenario_.trace, summary, {.min_complete_share = 0, .min_complete_share_with_faults = 0});
    SeedReport report{.seed = seed_,
                      .coflow_count = summary.coflows.size() + scenario_.scripted_coflows.size(),
                      .complete_count = scripted_job_.CountComplete(),
                      .fault_count = scenario_.faults.size(),
                      .convergence_max = verdict.convergence_max.value_or(Duration{}),
                      .violations = verdict.violations};
    for (const CoflowRecord& coflow : summary.coflows) {
      report.complete_count += (coflow.observations & kSawComplete) != 0;
    }
    report.violations.Merge(scripted_job_.Finish());
    report.violations.Merge(queue_violations_);
    for (const std::string& error : injector_.GetStartErrors()) {
      report.violations.Add("progress", error);
    }
    if (report.violations.CountAll() == 0) CheckDrain(report.violations);
    const FabricCounters& counters = cluster_.GetFabric().GetCounters();
    report.datagram_count = counters.data_datagrams + counters.control_datagrams;
    return report;
  }

 private:
  SimulatedClusterOptions MakeClusterOptions() {
    SimulatedClusterOptions options = scenario_.cluster;
    options.on_stamp = [this](Time time, HostId host, const CoflowSpec& spec, StampEvent stamp) {
      if (spec.id < kFirstScriptedId) RecordStamp(time.time_since_epoch(), host, spec.id, stamp);
      const std::pair key(host, ComputeKey(spec));
      demotion_times_.erase(key);
      if (stamp == StampEvent::kDemoted) demotion_times_.emplace(key, time);
    };
    options.on_warning = [this](Time /*time*/, HostId host, std::string_view message) {
      Log(fmt::format("host {} warning: {}", host, message));
    };
    return options;
  }

  ScriptedJob::Logger MakeLogger() {
    if (log_ == nullptr) return nullptr;
    return [this](std::string_view text) { Log(text); };
  }

  void Log(std::string_view text) {
    if (log_ == nullptr) return;
    *log_ << fmt::format("{:10.3f} ms {}\n", cluster_.GetTime().time_since_epoch() / 1.0ms, text);
  }

  void LogScenario() {
    const SimulatedClusterOptions& options = scenario_.cluster;
    Log(fmt::format(
        "{} hosts, {} Mbps, rtt {} us, sync {} us, replay_share {:.3f}, "
        "memory_quota_bytes {}",
        options.host_count, options.fabric.link_mbps, options.fabric.rtt / 1us,
        options.disk.sync_latency / 1us, scenario_.replay_share, options.node.memory_quota_bytes));
  }

  void LogGauges() {
    for (uint32_t host = 0; host < scenario_.trace.host_count; ++host) {
      const NodeMetrics metrics = cluster_.GetHost(host).GetMetrics();
      std::string text = fmt::format("host {} gauges:", host);
#define COFLOW_FORMAT_GAUGE(name, help) text += fmt::format(" " #name "={}", metrics.name);
      COFLOW_NODE_GAUGES(COFLOW_FORMAT_GAUGE)
#undef COFLOW_FORMAT_GAUGE
      Log(text);
    }
  }

  void Record(const Event& event) override {
    if (!is_finished_) ledger_.Record(event);
    if (log_ == nullptr) return;
    if (event.kind == EventKind::kFault || event.kind == EventKind::kHeal) {
      Log(fmt::format("fault {} {} on host {}", GetName(static_cast<FaultKind>(event.value)),
                      event.kind == EventKind::kFault ? "begins" : "heals", event.host));
      return;
    }
    if (event.kind == EventKind::kClientStop || event.kind == EventKind::kDaemonStop) return;
    Log(fmt::format("trace coflow {}: host {} {} value={} status={} error={} flags={}",
                    event.coflow, event.host, GetName(event.kind), event.value,
                    event.status ? GetName(*event.status) : "-",
                    event.error ? GetName(*event.error) : "-", event.flags));
  }

  // The checker reads the stamps that senders report. This compares them with the datagrams.
  void CheckQueue(const SimulatedDatagram& datagram) {
    if (datagram.queue != GetQueue(Lane::kDeadline) && datagram.queue != GetQueue(Lane::kProtected))
      return;
    Decoder decoder(datagram.GetPlaintext());
    const auto check_frame = [&]<typename Message>(const Message& frame) {
      if constexpr (std::is_same_v<Message, DataFrame> || std::is_same_v<Message, OfferFrame>) {
        const auto demotion = demotion_times_.find({datagram.source, frame.key});
        if (demotion == demotion_times_.end() ||
            cluster_.GetTime() < demotion->second + kMaxPlanDelay)
          return;
        queue_violations_.Add(
            "P3", fmt::format("host {} sent key {:x} in queue {} after its demoted stamp",
                              datagram.source, frame.key, datagram.queue));
      }
    };
    while (decoder.GetRemainingSize() > 0) DecodeTagged<Frame>(decoder, check_frame);
  }

  void InspectDatagram(const SimulatedDatagram& datagram) {
    CheckQueue(datagram);
    if (log_ != nullptr) {
      for (const std::string& frame : FormatFrames(datagram.GetPlaintext())) {
        Log(fmt::format("{} > {} {}", datagram.source, datagram.destination, frame));
      }
    }
    if (cluster_.GetTime() < Time(scenario_.last_heal) &&
        sampler_.DrawUniform() < scenario_.replay_share) {
      const Duration delay(std::llround(sampler_.DrawLogUniform(1e5, kMaxReplayDelay.count())));
      cluster_.GetFabric().Inject(cluster_.GetTime() + delay, datagram);
    }
  }

  std::vector<CoflowReport> ListCoflows(SimulatedHost& host) {
    const auto log = host.Submit(ListRequest{});
    cluster_.RunUntilFinished(*log);
    const auto* list = log->GetLast<ReportList>();
    return list != nullptr ? list->reports : std::vector<CoflowReport>();
  }

  void CheckDrain(Violations& violations) {
    const NodeOptions& node = scenario_.cluster.node;
    // A host that lost its disk can get back complete coflows that the job had released. It cannot
    // know that, so it keeps them until the job releases them again.
    cluster_.RunFor(node.retry_period);
    for (const Fault& fault : scenario_.faults) {
      if (!LosesDisk(fault.kind)) continue;
      SimulatedHost& host = cluster_.GetHost(fault.hosts.front());
      for (const CoflowReport& report : ListCoflows(host)) host.Submit(ReleaseRequest{report.spec});
    }
    cluster_.RunFor(2 * (node.copy_retention + node.retry_period));
    for (uint32_t id = 0; id < scenario_.trace.host_count; ++id) {
      SimulatedHost& host = cluster_.GetHost(id);
      const NodeMetrics metrics = host.GetMetrics();
      const StoreMetrics store = host.GetDiskStore()->GetMetrics();
      const std::map<std::string_view, uint64_t> gauges{
          {"lead_coflows", metrics.lead_coflows},
          {"inbound_coflows", metrics.inbound_coflows},
          {"outbound_coflows", metrics.outbound_coflows},
          {"stored_bytes", metrics.stored_bytes},
          {"copy_memory_bytes", metrics.copy_memory_bytes},
          {"granted_bytes", metrics.granted_bytes},
          {"unreachable_peers", metrics.unreachable_peers},
          {"malformed_datagrams", metrics.malformed_datagrams},
          {"live_log_bytes", store.live_log_bytes},
          {"blob_disk_bytes", store.blob_disk_bytes}};
      std::string text;
      for (const auto& [name, value] : gauges) {
        if (value != 0) text += fmt::format(" {}={}", name, value);
      }
      if (text.empty()) continue;
      for (const CoflowReport& report : ListCoflows(host)) {
        text += fmt::format(" key={:x}", ComputeKey(report.spec));
      }
      violations.Add("leak", fmt::format("host {} after the retention periods:{}", id, text));
    }
  }

  uint64_t seed_;
  std::ostream* log_;
  bool is_finished_ = false;
  std::map<std::pair<HostId, CoflowKey>, Time> demotion_times_;  // By sender and coflow.
  Violations queue_violations_;
  Sampler sampler_;
  Scenario scenario_;
  Ledger ledger_;
  SimulatedCluster cluster_;
  TraceJob trace_job_;
  ScriptedJob scripted_job_;
  SimulatedFaultInjector injector_;
};

}  // namespace

void SeedReport::Merge(const SeedReport& other) {
  coflow_count += other.coflow_count;
  complete_count += other.complete_count;
  fault_count += other.fault_count;
  datagram_count += other.datagram_count;
  convergence_max = std::max(convergence_max, other.convergence_max);
  violations.Merge(other.violations);
}

SeedReport RunScenario(Scenario scenario, std::ostream* log) {
  return std::make_unique<SeedRun>(std::move(scenario), log)->Run();
}

SeedReport RunSeed(uint64_t seed, std::ostream* log) {
  return RunScenario(GenerateScenario(seed), log);
}

void RunCampaign(uint64_t first_seed, uint64_t seed_count, unsigned thread_count,
                 const std::function<void(const SeedReport&)>& handle_report) {
  std::atomic<uint64_t> next_index = 0;
  std::mutex mutex;
  uint64_t next_reported_index = 0;
  std::map<uint64_t, SeedReport> waiting_reports;
  auto run_seeds = [&] {
    for (uint64_t index = next_index++; index < seed_count; index = next_index++) {
      SeedReport report = RunSeed(first_seed + index);
      const std::lock_guard lock(mutex);
      waiting_reports.emplace(index, std::move(report));
      while (auto entry = waiting_reports.extract(next_reported_index)) {
        handle_report(entry.mapped());
        ++next_reported_index;
      }
    }
  };
  std::vector<std::jthread> threads;
  for (unsigned index = 0; index < thread_count; ++index) threads.emplace_back(run_seeds);
}

}  // namespace coflow
