#include "sim/campaign.h"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "sim/disk_contents.h"
#include "sim/domain_layout.h"
#include "sim/durability_run.h"
#include "sim/failure_domain_run.h"
#include "sim/frame_format.h"
#include "sim/membership_operator.h"
#include "sim/operations_run.h"
#include "sim/recovery_operator.h"
#include "sim/scripted_gather_job.h"
#include "sim/scripted_job.h"
#include "sim/seed_runner.h"
#include "sim/shard_run.h"
#include "sim/trace_job.h"
#include "wire/key.h"

namespace coflow {
namespace {

// The other groups are permanent. A log has at most one of each kind for each host or incarnation.
bool IsCoflowGroup(Group group) {
  switch (static_cast<GroupKind>(group.kind)) {
    case GroupKind::kReplica:
    case GroupKind::kClock:
    case GroupKind::kScrubPosition:
    case GroupKind::kIncarnation:
    case GroupKind::kContinuity:
      return false;
    default:
      return true;
  }
}

using namespace std::chrono_literals;

// Most replayed datagrams arrive within this time. The others can arrive as late as the audit.
constexpr Duration kMaxReplayDelay = 5s;
constexpr double kLateReplayShare = 0.25;

// A broken invariant aborts the whole campaign, so the signal handler names the thread's seed.
thread_local std::string abort_message;

void WriteAbortMessage(int /*signal_number*/) {
  std::ignore = write(STDERR_FILENO, abort_message.data(), abort_message.size());
}

class SeedRun final : private EventSink {
 public:
  SeedRun(Scenario scenario, std::ostream* log)
      : seed_(scenario.cluster.seed),
        log_(log),
        sampler_(HashValues(seed_, 1)),
        scenario_(std::move(scenario)),
        checked_trace_(scenario_.trace),
        cluster_(MakeClusterOptions()),
        trace_job_(cluster_, scenario_.trace, {.seed = seed_, .expect_faults = true}, *this),
        scripted_job_(cluster_, scenario_, checked_trace_, *this),
        gather_job_(cluster_, scenario_, checked_trace_, *this),
        ledger_(checked_trace_),
        injector_(cluster_, scenario_.faults, *this, {&trace_job_, &scripted_job_, &gather_job_}),
        membership_operator_(cluster_, scenario_),
        recovery_operator_(cluster_, disks_, MakeOperatorOptions()) {
    cluster_.GetFabric().SetFilter([this](const SimulatedDatagram& datagram) {
      InspectDatagram(datagram);
      return true;
    });
    for (const Drain& drain : scenario_.drains) {
      ScheduleDrain(drain.host, drain.start, true);
      ScheduleDrain(drain.host, drain.end, false);
    }
  }

  SeedReport Run() {
    LogScenario();
    cluster_.RunFor(scenario_.last_heal);
    Violations violations;
    if (RunUntilIdle(scenario_.last_heal + Scenario::kCompletionTimeout) && RunAudit(violations)) {
      CheckTablesDrain(violations);
    } else {
      violations.Add("P4/unfinished", "the jobs did not finish their steps");
    }
    LogGauges();
    const RunSummary summary = ledger_.Finish(cluster_.GetTime().time_since_epoch());
    const CheckResult result = CheckPromises(checked_trace_, summary, MakeCheckOptions());
    SeedReport report{.seed = seed_,
                      .coflow_count = summary.coflows.size(),
                      .fault_count = scenario_.faults.size(),
                      .exempt_read_failure_count = result.exempt_read_failure_count,
                      .remedy_count = recovery_operator_.GetRemedyCount(),
                      .orphan_count = orphan_count_,
                      .late_watch_count = summary.late_watch_count,
                      .convergence_max = result.convergence_max.value_or(Duration{}),
                      .violations = result.violations};
    for (const CoflowRecord& coflow : summary.coflows) {
      report.complete_count += (coflow.observations & kSawComplete) != 0;
    }
    if (HasManyDiskFaults()) {
      RemoveViolationsBeyondFaultModel(report);
    } else {
      recovery_operator_.ReportRemedies(report.violations);
    }
    report.violations.Merge(violations);
    report.violations.Merge(disks_.GetViolations());
    report.violations.Merge(membership_operator_.GetViolations());
    for (const std::string& error : injector_.GetStartErrors()) {
      report.violations.Add("progress", error);
    }
    const FabricCounters& counters = cluster_.GetFabric().GetCounters();
    report.datagram_count = counters.data_datagrams + counters.control_datagrams;
    return report;
  }

 private:
  SimulatedClusterOptions MakeClusterOptions() {
    SimulatedClusterOptions options = scenario_.cluster;
    options.on_stamp = [this](Time time, HostId host, const Stamp& stamp) {
      RecordStamp(time.time_since_epoch(), host, stamp);
    };
    options.on_warning = [this](Time /*time*/, HostId host, std::string_view message) {
      Log(fmt::format("host {} warning: {}", host, message));
    };
    return options;
  }

  [[nodiscard]] bool HasManyDiskFaults() const {
    return scenario_.fault_mix == FaultMix::kManyDisks;
  }

  RecoveryOperatorOptions MakeOperatorOptions() {
    return {.is_early = scenario_.has_early_operator,
            .is_healthy_since =
                [this](Time time) { return !scenario_.HasFaultBetween(time, cluster_.GetTime()); },
            .log = [this](std::string_view text) { Log(text); },
            .sink = this};
  }

  CheckOptions MakeCheckOptions() {
    std::vector<CoflowIndex> required_coflows = scripted_job_.ListRequiredCoflows();
    std::erase_if(required_coflows, [this](CoflowIndex index) {
      const TraceCoflow& coflow = checked_trace_.coflows[index];
      return recovery_operator_.HasIntervened(Time(coflow.start), Time(coflow.GetDeadline()));
    });
    std::ranges::copy(gather_job_.ListRequiredCoflows(), std::back_inserter(required_coflows));
    const auto find_failure_cause = [this](const FailedRead& read, FlowId flow_id,
                                           std::optional<uint64_t> checksum) {
      const TraceCoflow& coflow = checked_trace_.coflows[read.coflow];
      // Nothing excuses a failed read if only one rack loses its disks at a time.
      if (coflow.is_recomputable || scenario_.fault_mix == FaultMix::kRackLoss)
        return ReadFailureCause::kNone;
      return disks_.FindCause(
          {.key = keys_.at(read.coflow),
           .lead = coflow.lead,
           .receiver = read.host,
           .flow_id = flow_id,
           .checksum = checksum,
           .coflow_start_time = Time(coflow.start),
           .time = Time(read.time),
           .error = read.error,
           .allows_unknown_status = read.allows_unknown_status,
           .is_released = std::ranges::binary_search(read.released_flow_ids, flow_id)});
    };
    // The recovery coflows check progress, so an overloaded scenario is not a violation.
    return {.min_complete_share = 0,
            .min_complete_share_with_faults = 0,
            .required_coflows = required_coflows,
            .repair = {.repair_time = scenario_.repair_time},
            .do_jobs_resume = true,
            .find_failure_cause = find_failure_cause,
            .may_destroy_flows = HasManyDiskFaults()};
  }

  // These are the effects of a lost commit. No bytes may be wrong or erased even then.
  void RemoveViolationsBeyondFaultModel(SeedReport& report) {
    static const std::set<std::string_view> kExemptChecks{
        "P1/lost-data",    "P1/false-release", "P1/incomplete", "P1/read-after-release",
        "P1/two-attempts", "P2/conflict",      "P3/split",      "P4/false-success",
        "P4/moved-success"};
    report.violations.RemoveIf([&](const Violations::Subject& subject) {
      const bool is_exempt = kExemptChecks.contains(subject.check) &&
                             !checked_trace_.coflows[subject.coflow].is_gather &&
                             disks_.IsBeyondFaultModel(keys_.at(subject.coflow));
      report.beyond_model_count += is_exempt ? 1 : 0;
      return is_exempt;
    });
  }

  // Only a lost disk or a new history may leave bytes without a verdict.
  void CheckOrphans(Violations& violations) {
    const uint64_t count = cluster_.SumMetrics().orphaned_flows;
    orphan_count_ = std::max(orphan_count_, count);
    if (count == 0 || disks_.HasDiskFault() || recovery_operator_.HasIntervened()) return;
    violations.Add("leak/orphans",
                   fmt::format("{} orphaned flows at {:.3f} s, without a disk fault", count,
                               ToSeconds(cluster_.GetTime().time_since_epoch())));
  }

  void ScheduleDrain(HostId id, Duration time, bool is_draining) {
    cluster_.GetQueue().Schedule(
        Time(time), [&host = cluster_.GetHost(id), is_draining] { host.SetDraining(is_draining); });
  }

  // Returns false if a request of a coflow that starts by `time` does not end.
  bool RunUntilIdle(Duration time) {
    // Old disks can revive a finish_late coflow, which then waits copy_retention for its flows.
    const Duration revival_time = HasManyDiskFaults() ? scenario_.cluster.node.copy_retention : 0s;
    return cluster_.RunUntil(
        [&] { return trace_job_.IsIdle() && gather_job_.IsIdle() && scripted_job_.IsIdle(time); },
        Scenario::kCompletionTimeout + revival_time);
  }

  bool RunAudit(Violations& violations) {
    cluster_.RunFor(std::max<Duration>(0s, Time(scenario_.audit_time) - cluster_.GetTime()));
    Log("the audit starts");
    CheckOrphans(violations);
    scripted_job_.StartAudit();
    return RunUntilIdle(scenario_.audit_time);
  }

  void Log(std::string_view text) {
    if (log_ == nullptr) return;
    *log_ << fmt::format("{:10.3f} ms {}\n", cluster_.GetTime().time_since_epoch() / 1.0ms, text);
  }

  void LogScenario() {
    const SimulatedClusterOptions& options = scenario_.cluster;
    Log(fmt::format(
        "{} hosts, {} Mbps, rtt {} us, sync {} us, replay_share {:.3f}, "
        "memory_quota_bytes {}, max_coflow_count {}, max_clock_skew {}, repair time {} ms",
        options.host_count, options.fabric.link_mbps, options.fabric.rtt / 1us,
        options.disk.sync_latency / 1us, scenario_.replay_share, options.node.memory_quota_bytes,
        options.node.max_coflow_count, options.max_clock_skew, scenario_.repair_time / 1ms));
    if (!options.labels.empty()) Log(FormatLabels(options.labels));
    for (const Fault& fault : scenario_.faults) {
      if (fault.kind != FaultKind::kOldDisk) continue;
      Log(fmt::format("at {:.3f} ms: host {} returns to {:.3f} ms by {}",
                      ToMilliseconds(fault.start + fault.duration), fault.hosts.front(),
                      ToMilliseconds(fault.start), GetName(fault.restore_kind)));
    }
    for (const MembershipChange& change : scenario_.membership_changes) {
      constexpr std::array kVerbs{"add", "remove", "drain and remove", "drain, and later remove"};
      Log(fmt::format("at {} ms: {} hosts {}", change.time / 1ms,
                      kVerbs.at(static_cast<size_t>(change.kind)), fmt::join(change.hosts, ", ")));
    }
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
    ledger_.Record(event);
    if (event.kind == EventKind::kKey) keys_[event.coflow] = event.detail;
    if (event.kind == EventKind::kReadResult && !event.HasFlag(kAllFlowsFlag) &&
        event.HasFlag(kFinalFlag)) {
      disks_.RecordFailedRead();
    }
    if (log_ == nullptr) return;
    if (event.kind == EventKind::kFault || event.kind == EventKind::kHeal) {
      Log(fmt::format("fault {} {} on host {}", GetName(static_cast<FaultKind>(event.value)),
                      event.kind == EventKind::kFault ? "begins" : "heals", event.host));
      return;
    }
    if (event.kind == EventKind::kClientStop || event.kind >= EventKind::kNormalStamp) return;
    Log(fmt::format("coflow {}: host {} {} value={} status={} error={} flags={} detail={:x}",
                    event.coflow, event.host, GetName(event.kind), event.value,
                    event.status ? GetName(*event.status) : "-",
                    event.error ? GetName(*event.error) : "-", event.flags, event.detail));
  }

  void InspectDatagram(const SimulatedDatagram& datagram) {
    if (log_ != nullptr) {
      for (const std::string& frame : FormatFrames(datagram.GetPlaintext())) {
        Log(fmt::format("{} > {} queue {} {}", datagram.source, datagram.destination,
                        datagram.queue, frame));
      }
    }
    if (cluster_.GetTime() < Time(scenario_.last_heal) &&
        sampler_.DrawUniform() < scenario_.replay_share) {
      const Duration delay(std::llround(sampler_.DrawLogUniform(1e5, kMaxReplayDelay.count())));
      cluster_.GetFabric().Inject(cluster_.GetTime() + delay, datagram);
      if (sampler_.DrawUniform() >= kLateReplayShare) return;
      const Duration late_delay(sampler_.DrawIndex(scenario_.audit_time.count()));
      cluster_.GetFabric().Inject(cluster_.GetTime() + late_delay, datagram);
    }
  }

  std::vector<CoflowReport> ListCoflows(SimulatedHost& host) {
    const auto log = host.Submit(ListRequest{});
    cluster_.RunUntilFinished(*log);
    const auto* list = log->GetLast<ReportList>();
    return list != nullptr ? list->reports : std::vector<CoflowReport>();
  }

  // As docs/operations.md tells the operator to do after a recovery or a restore of several disks.
  void ReleaseRestoredCoflows() {
    for (uint32_t id = 0; id < scenario_.trace.host_count; ++id) {
      if (!cluster_.GetOptions().node.membership->Contains(id)) continue;
      SimulatedHost& host = cluster_.GetHost(id);
      for (const CoflowReport& report : ListCoflows(host)) {
        if (report.age) host.Submit(ReleaseRequest{report.spec});
      }
    }
  }

  // Once the jobs have released everything and every retention period has passed, no host may hold
  // anything.
  void CheckTablesDrain(Violations& violations) {
    constexpr uint64_t kMaxLogBytesPerGroup = 256;
    const NodeOptions& node = scenario_.cluster.node;
    cluster_.RunFor(Time(scenario_.scripted_coflows.back().start) - cluster_.GetTime());
    if (HasManyDiskFaults() || recovery_operator_.HasIntervened()) ReleaseRestoredCoflows();
    cluster_.RunFor(2 * (node.copy_retention + node.retry_period));
    CheckOrphans(violations);
    if (cluster_.SumMetrics().orphaned_flows > 0) {
      for (uint32_t id = 0; id < scenario_.trace.host_count; ++id)
        cluster_.GetHost(id).PruneOrphans();
      cluster_.RunFor(2 * node.retry_period);
    }
    for (uint32_t id = 0; id < scenario_.trace.host_count; ++id) {
      if (!cluster_.GetOptions().node.membership->Contains(id)) continue;
      SimulatedHost& host = cluster_.GetHost(id);
      const NodeMetrics metrics = host.GetMetrics();
      const StoreMetrics store = host.GetDiskStore()->GetMetrics();
      // A recovered host keeps one fact for good.
      const std::set<HostId>& recovered_hosts = recovery_operator_.GetRecoveredHosts();
      const uint64_t own_marker_count = recovered_hosts.count(id);
      const uint64_t other_marker_count = recovered_hosts.size() - own_marker_count;
      const std::set<Group> groups =
          ReadDiskContents(id, host.GetFileSystem().TakeSnapshot()).groups;
      const uint64_t coflow_group_count = std::ranges::count_if(groups, IsCoflowGroup);
      const std::map<std::string_view, uint64_t> gauges{
          {"lead_coflows", metrics.lead_coflows},
          {"inbound_coflows", metrics.inbound_coflows},
          {"outbound_coflows", metrics.outbound_coflows},
          {"stored_bytes", metrics.stored_bytes},
          {"copy_memory_bytes", metrics.copy_memory_bytes},
          {"granted_bytes", metrics.granted_bytes},
          {"unreachable_peers", metrics.unreachable_peers},
          {"malformed_datagrams", metrics.malformed_datagrams},
          {"receiving_coflows", metrics.receiving_coflows},
          {"running_lead_coflows", metrics.running_lead_coflows},
          {"held_copies", metrics.held_copies},
          {"unrepaired_flows", metrics.unrepaired_flows},
          {"own_facts", metrics.own_facts - std::min(metrics.own_facts, own_marker_count)},
          {"witness_facts",
           metrics.witness_facts - std::min(metrics.witness_facts, other_marker_count)},
          {"catching_up", metrics.catching_up},
          {"lagging_witnesses", metrics.lagging_witnesses},
          {"coflow_log_groups",
           coflow_group_count - std::min<uint64_t>(coflow_group_count, recovered_hosts.size())},
          {"live_log_bytes",
           store.live_log_bytes > groups.size() * kMaxLogBytesPerGroup ? store.live_log_bytes : 0},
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
  Sampler sampler_;
  Scenario scenario_;
  Trace checked_trace_;  // The trace, and then the scripted coflows.
  SimulatedCluster cluster_;
  TraceJob trace_job_;
  ScriptedJob scripted_job_;
  ScriptedGatherJob gather_job_;
  Ledger ledger_;
  SimulatedFaultInjector injector_;
  MembershipOperator membership_operator_;
  DiskHistory disks_{cluster_, [this](std::string_view text) { Log(text); }};
  RecoveryOperator recovery_operator_;
  absl::flat_hash_map<CoflowIndex, CoflowKey> keys_;
  uint64_t orphan_count_ = 0;
};

}  // namespace

void SeedReport::Merge(const SeedReport& other) {
  coflow_count += other.coflow_count;
  complete_count += other.complete_count;
  fault_count += other.fault_count;
  datagram_count += other.datagram_count;
  exempt_read_failure_count += other.exempt_read_failure_count;
  beyond_model_count += other.beyond_model_count;
  remedy_count += other.remedy_count;
  orphan_count += other.orphan_count;
  late_watch_count += other.late_watch_count;
  convergence_max = std::max(convergence_max, other.convergence_max);
  violations.Merge(other.violations);
}

SeedReport RunScenario(Scenario scenario, std::ostream* log) {
  return std::make_unique<SeedRun>(std::move(scenario), log)->Run();
}

SeedReport RunSeed(uint64_t seed, FaultMix fault_mix, std::ostream* log) {
  if (fault_mix == FaultMix::kDurability) return RunDurabilitySeed(seed, log);
  if (fault_mix == FaultMix::kFailureDomains) return RunFailureDomainSeed(seed, log);
  if (fault_mix == FaultMix::kOperations) return RunOperationsSeed(seed, log);
  if (fault_mix == FaultMix::kShards) return RunShardSeed(seed, log);
  return RunScenario(GenerateScenario(seed, fault_mix), log);
}

void RunCampaign(uint64_t first_seed, uint64_t seed_count, unsigned thread_count,
                 const std::function<void(const SeedReport&)>& handle_report, FaultMix fault_mix) {
  std::signal(SIGABRT, WriteAbortMessage);
  const auto run_seed = [fault_mix](uint64_t seed) {
    abort_message = fmt::format("seed {}: aborted\n", seed);
    return RunSeed(seed, fault_mix);
  };
  RunSeedsInOrder(first_seed, seed_count, thread_count, run_seed, handle_report);
}

}  // namespace coflow
