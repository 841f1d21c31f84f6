#include "sim/durability_run.h"

#include <fmt/format.h>

#include <numeric>

#include "sim/acknowledgement_checker.h"
#include "sim/frame_format.h"
#include "sim/recovery_operator.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr int kDurabilityRoundCount = 3;
constexpr Duration kGaugeTimeout = 180s;

class DurabilityRun {
 public:
  DurabilityRun(uint64_t seed, std::ostream* log)
      : report_{.seed = seed},
        log_(log),
        sampler_(HashValues(seed, 12)),
        variant_sampler_(HashValues(seed, 14)),
        cluster_(DrawClusterOptions()),
        checker_(cluster_, disks_, report_.violations,
                 [this](std::string_view text) { Log(text); }),
        operator_(cluster_, disks_,
                  {.is_early = variant_sampler_.DrawIndex(4) == 0,
                   .is_healthy_since = [this](Time time) { return heal_time_ <= time; },
                   .log = [this](std::string_view text) { Log(text); }}),
        members_(cluster_.GetOptions().host_count) {
    std::iota(members_.begin(), members_.end(), 0);
    target_ = DrawMember();
    cluster_.GetFabric().SetFilter(std::bind_front(&DurabilityRun::FilterDatagram, this));
    Log(fmt::format("{} hosts; most coflows go to host {}", members_.size(), target_));
  }

  SeedReport Run() {
    cluster_.RunFor(1s);
    for (const HostId host : members_) TakeBackup(host);
    for (int round = 0; round < kDurabilityRoundCount && IsValid(); ++round)
      RunRound(/*loss_count=*/1);
    if (IsValid() && members_.size() > kWitnessCount + 1) RunTakeoverRound();
    operator_.ReportRemedies(report_.violations);
    if (IsValid()) {
      checker_.AllowDestroyedFlows();
      RunRound(/*loss_count=*/2 + variant_sampler_.DrawIndex(3));
    }
    if (IsValid() && members_.size() == 2) CheckLastDrain();
    report_.exempt_read_failure_count = checker_.GetExpectedErrorCount();
    report_.remedy_count = operator_.GetRemedyCount();
    report_.orphan_count = cluster_.SumMetrics().orphaned_flows;
    report_.coflow_count = checker_.GetCoflowCount();
    for (size_t index = 0; index < report_.coflow_count; ++index)
      report_.complete_count += checker_.IsComplete(index) ? 1 : 0;
    return report_;
  }

 private:
  [[nodiscard]] bool IsValid() const { return report_.violations.counts.empty(); }
  bool DrawChance(double probability) { return sampler_.DrawUniform() < probability; }
  HostId DrawMember() { return members_[sampler_.DrawIndex(members_.size())]; }
  HostId DrawTarget(double probability) { return DrawChance(probability) ? target_ : DrawMember(); }

  // The target, one of its witnesses, or any member.
  HostId DrawVictim() {
    if (DrawChance(0.3)) return DrawMember();
    const size_t index = std::ranges::find(members_, target_) - members_.begin();
    return members_[(index + sampler_.DrawIndex(DrawChance(0.5) ? 2 : 4)) % members_.size()];
  }

  std::vector<HostId> DrawVictims() {
    std::set<HostId> hosts{DrawVictim()};
    while (DrawChance(0.4)) hosts.insert(DrawVictim());
    return {hosts.begin(), hosts.end()};
  }

  // The longer delays outlast a takeover by a deputy, and host_loss_timeout.
  Duration DrawDelay() {
    const uint64_t range = sampler_.DrawIndex(3);
    return ToDuration(range == 0   ? sampler_.DrawLogUniform(1e-3, 3)
                      : range == 1 ? sampler_.DrawUniform(3, 20)
                                   : sampler_.DrawUniform(30, 45));
  }

  SimulatedClusterOptions DrawClusterOptions() {
    SimulatedClusterOptions options{.host_count = 2 + sampler_.DrawIndex(6)};
    options.seed = report_.seed;
    options.disk.sync_latency = ToDuration(sampler_.DrawLogUniform(1e-4, 1e-2));
    options.store.max_segment_bytes = 1 << 20;
    options.on_warning = [this](Time /*time*/, HostId host, std::string_view message) {
      if (log_ != nullptr) *log_ << fmt::format("{:13}host {} warning: {}\n", "", host, message);
    };
    return options;
  }

  void Log(std::string_view text) {
    if (log_ == nullptr) return;
    *log_ << fmt::format("{:10.3f} s {}\n", ToSeconds(cluster_.GetTime().time_since_epoch()), text);
  }

  void RunRound(size_t loss_count) {
    heal_time_ = kNever;
    const uint64_t step_count = 3 + sampler_.DrawIndex(8);
    const uint64_t loss_step = step_count - sampler_.DrawIndex(DrawChance(0.6) ? 2 : step_count);
    SubmitRequests();
    cluster_.RunFor(DrawDelay());
    for (uint64_t step = 1; step <= step_count; ++step) {
      step == loss_step ? LoseDisks(loss_count) : ApplyFault();
      ++report_.fault_count;
      cluster_.RunFor(DrawDelay());
      SubmitRequests();
      cluster_.RunFor(ToDuration(sampler_.DrawLogUniform(1e-3, 2)));
    }
    FinishRound();
  }

  // A deputy takes over and is cut off, and the target commits without it and loses its disk.
  // Independent faults almost never occur in that order.
  void RunTakeoverRound() {
    heal_time_ = kNever;
    std::vector<HostId> ring = members_;
    std::rotate(ring.begin(), std::ranges::find(ring, target_), ring.end());
    const auto isolate_host = [&](HostId id) {
      Log(fmt::format("host {} is isolated", id));
      isolated_hosts_.insert(id);
      ++report_.fault_count;
    };
    for (size_t index = 2; index <= kWitnessCount; ++index) {
      if (DrawChance(0.8)) isolate_host(ring[index]);
    }
    cluster_.RunFor(ToDuration(sampler_.DrawUniform(5, 25)));
    Log(fmt::format("host {} is paused", target_));
    cluster_.GetHost(target_).Pause();
    cluster_.RunFor(ToDuration(sampler_.DrawUniform(8, 20)));
    isolate_host(ring[1]);
    StartHost(target_);
    for (int count = 0; count < 2; ++count) {
      SubmitRequests();
      cluster_.RunFor(ToDuration(sampler_.DrawLogUniform(0.1, 6)));
    }
    LoseDisk(target_, /*may_be_undeclared=*/true);
    cluster_.RunFor(ToDuration(sampler_.DrawUniform(0, 12)));
    Log("the isolation ends");
    isolated_hosts_.clear();
    DelayScans({ring.begin() + static_cast<ptrdiff_t>(1 + sampler_.DrawIndex(ring.size() - 1)),
                ring.end()});
    cluster_.RunFor(DrawDelay());
    FinishRound();
  }

  // The comparison with the replicas of `hosts` takes seconds, as it does for large tables.
  void DelayScans(const std::set<HostId>& hosts) {
    Log(fmt::format("the scans of hosts {} are delayed", fmt::join(hosts, ", ")));
    slow_scan_hosts_ = hosts;
    cluster_.RunFor(ToDuration(sampler_.DrawUniform(1, 10)));
    slow_scan_hosts_.clear();
  }

  bool FilterDatagram(const SimulatedDatagram& datagram) {
    bool is_dropped =
        isolated_hosts_.contains(datagram.source) || isolated_hosts_.contains(datagram.destination);
    if (slow_scan_hosts_.contains(datagram.source)) {
      DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
        is_dropped |= std::is_same_v<Message, WitnessPageFrame>;
      });
    }
    if (log_ != nullptr && !is_dropped) {
      for (const std::string& frame : FormatFrames(datagram.GetPlaintext()))
        Log(fmt::format("{} > {} {}", datagram.source, datagram.destination, frame));
    }
    return !is_dropped;
  }

  void FinishRound() {
    HealFaults();
    WaitForGauges();
    checker_.AuditCoflows();
    if (IsValid()) CheckProgress();
  }

  void SubmitRequests() {
    for (uint64_t count = 1 + sampler_.DrawIndex(2); count > 0; --count) {
      const HostId receiver = DrawTarget(0.7);
      std::vector<ExpectedFlow> flows;
      for (FlowId id = 0; id == 0 || (id < 4 && DrawChance(0.3)); ++id)
        flows.push_back({id, receiver, DrawMember()});
      const HostId lead = DrawChance(0.7) ? receiver : DrawMember();
      const Duration timeout = DrawChance(0.7) ? 900ms : 5s;
      checker_.StoreCoflow(lead, std::move(flows), timeout, DrawChance(0.9) ? 2000 : 300'000);
    }
    const size_t count = checker_.GetCoflowCount();
    if (count > 0 && DrawChance(0.5)) checker_.ReleaseCoflow(sampler_.DrawIndex(count));
    if (count > 0 && DrawChance(0.5)) checker_.ReadCoflow(sampler_.DrawIndex(count));
  }

  void TakeBackup(HostId host) {
    backups_[host] = cluster_.GetHost(host).GetFileSystem().TakeSnapshot();
  }

  void StartHost(HostId id) {
    Log(fmt::format("host {} starts or continues", id));
    SimulatedHost& host = cluster_.GetHost(id);
    if (failed_disks_.erase(id) > 0) host.Kill();
    host.Resume();
    if (const Result<> started = host.Start(); !started)
      report_.violations.Add("progress", fmt::format("host {}: {}", id, started.error().message));
  }

  // An undeclared rollback together with a second disk fault would be beyond the fault model.
  void LoseDisks(size_t count) {
    LoseDisk(DrawTarget(0.6), /*may_be_undeclared=*/count == 1);
    for (size_t index = 1; index < count; ++index) {
      if (DrawChance(0.4)) {
        cluster_.RunFor(DrawDelay());
        SubmitRequests();
      }
      LoseDisk(DrawVictim(), /*may_be_undeclared=*/false);
    }
  }

  void LoseDisk(HostId id, bool may_be_undeclared) {
    SimulatedHost& host = cluster_.GetHost(id);
    const bool is_empty = DrawChance(0.6);
    const RestoreKind kind = DrawRestoreKind(variant_sampler_, may_be_undeclared);
    Log(fmt::format("host {} stops, and its disk is {}", id,
                    is_empty ? "emptied" : fmt::format("restored by {}", GetName(kind))));
    host.Kill();
    is_empty ? host.WipeDisk() : host.RestoreDisk(backups_.at(id), kind);
    if (DrawChance(0.5)) StartHost(id);
  }

  void ApplyFault() {
    const HostId id = DrawVictim();
    SimulatedHost& host = cluster_.GetHost(id);
    const uint64_t kind = sampler_.DrawIndex(20);
    if (kind < 4) {
      const std::vector<HostId> hosts = DrawVictims();
      const auto direction = static_cast<PartitionDirection>(DrawChance(0.8) ? 0 : 1 + kind % 2);
      Log(fmt::format("hosts {} are cut off, direction {}", fmt::join(hosts, ", "),
                      static_cast<int>(direction)));
      cluster_.GetFabric().Partition(hosts, direction);
    } else if (kind < 6) {
      Log("the partition heals");
      cluster_.GetFabric().HealPartitions();
    } else if (kind < 9) {
      Log(fmt::format("host {} {}", id, kind == 6 ? "loses power" : "is killed"));
      kind == 6 ? host.LosePower() : host.Kill();
      if (DrawChance(0.4)) StartHost(id);
    } else if (kind < 11) {
      Log(fmt::format("host {} is paused", id));
      host.Pause();
      if (DrawChance(0.5)) return;
      cluster_.RunFor(DrawDelay());
      if (DrawChance(0.5)) ApplyFault();
      if (IsMember(id)) StartHost(id);
    } else if (kind < 14) {
      for (const HostId victim : DrawVictims()) StartHost(victim);
    } else if (kind < 16) {
      DrainHost(id);
    } else if (kind < 18) {
      std::vector<HostId> hosts = DrawVictims();
      std::erase(hosts, id);
      const bool is_declared = variant_sampler_.DrawIndex(3) == 0;
      Log(fmt::format("the cluster file of host {} {} [{}]", id,
                      is_declared ? "declares as removed" : "omits", fmt::join(hosts, ", ")));
      cluster_.OmitMembersAt(id, hosts, is_declared);
    } else if (kind == 18 && host.IsRunning()) {
      Log(fmt::format("the disk of host {} fails until its restart", id));
      host.GetFileSystem().FailAfterOperations(0);
      failed_disks_.insert(id);
    } else {
      Log(fmt::format("host {} is backed up", id));
      TakeBackup(id);
    }
  }

  [[nodiscard]] bool IsMember(HostId id) const { return std::ranges::count(members_, id) > 0; }

  // A drain that has ended permits the removal, whatever the other faults are.
  void DrainHost(HostId id) {
    SimulatedHost& host = cluster_.GetHost(id);
    Log(fmt::format("host {} drains", id));
    host.SetDraining(true);
    if (id == target_ || members_.size() <= 2 || DrawChance(0.5)) return;
    host.Resume();
    cluster_.RunFor(DrawDelay());
    if (!host.IsRunning() || CountDrainWork(host.GetMetrics()) > 0) return;
    const bool is_declared = variant_sampler_.DrawIndex(2) == 0;
    Log(fmt::format("host {} has drained, and is {}", id, is_declared ? "removed" : "omitted"));
    host.LosePower();
    host.WipeDisk();
    std::erase(members_, id);
    checker_.ForgetHost(id);
    is_declared ? cluster_.SetMembers({id}, false) : cluster_.OmitMembers({id});
  }

  // Without allow_single_copy, no witness set may shrink below two directories.
  void CheckLastDrain() {
    const HostId id = DrawMember();
    SimulatedHost& host = cluster_.GetHost(id);
    const Duration timeout = 2 * cluster_.GetOptions().node.host_loss_timeout;
    host.SetDraining(true);
    for (size_t index = 0; index < checker_.GetCoflowCount(); ++index)
      checker_.ReleaseCoflow(index);
    cluster_.RunFor(timeout);
    host.PruneOrphans();
    cluster_.RunFor(timeout);
    if (host.GetMetrics().witnessed_hosts == 0 || !host.GetNode().GetDrainError())
      report_.violations.Add(
          "P1/unsafe-drain",
          fmt::format("the drain of host {}, one of the last two, has not failed", id));
  }

  void HealFaults() {
    Log("all faults heal");
    cluster_.GetFabric().HealPartitions();
    for (const HostId id : members_) {
      cluster_.OmitMembersAt(id, {});
      cluster_.RunFor(ToDuration(sampler_.DrawLogUniform(1e-3, 10)));
      StartHost(id);
      cluster_.GetHost(id).SetDraining(false);
    }
    heal_time_ = cluster_.GetTime();
  }

  // As docs/operations.md tells an operator to, before the next disk may be lost.
  void WaitForGauges() {
    std::string text;
    for (const Time limit = cluster_.GetTime() + kGaugeTimeout; cluster_.GetTime() < limit;) {
      cluster_.RunFor(1s);
      for (const HostId id : members_) cluster_.GetHost(id).ConfirmPeers();
      cluster_.RunFor(100ms);
      text.clear();
      for (const HostId id : members_) {
        const NodeMetrics metrics = cluster_.GetHost(id).GetMetrics();
        if (metrics.catching_up + metrics.lagging_witnesses + metrics.unrepaired_flows +
                metrics.needs_recovery ==
            0)
          continue;
        text += fmt::format(
            " host {} has catching_up {}, lagging_witnesses {}, unrepaired_flows {}, "
            "needs_recovery {};",
            id, metrics.catching_up, metrics.lagging_witnesses, metrics.unrepaired_flows,
            metrics.needs_recovery);
      }
      if (text.empty()) return Log("the gauges are 0");
    }
    report_.violations.Add("progress",
                           fmt::format("{} s after the heal:{}", kGaugeTimeout / 1s, text));
  }

  void CheckProgress() {
    const size_t first_index = checker_.GetCoflowCount();
    for (const HostId id : members_) checker_.StoreCoflow(id, {{0, id, DrawMember()}}, 10s, 2000);
    cluster_.RunFor(10s);
    for (size_t index = first_index; index < checker_.GetCoflowCount(); ++index) {
      if (checker_.IsComplete(index)) continue;
      report_.violations.Add(
          "progress",
          fmt::format("coflow {} started on a healthy cluster and did not complete", index));
    }
  }

  SeedReport report_;
  std::ostream* log_;
  Sampler sampler_;
  Sampler variant_sampler_;  // Chooses how a step is carried out.
  SimulatedCluster cluster_;
  DiskHistory disks_{cluster_, [this](std::string_view text) { Log(text); }};
  AcknowledgementChecker checker_;
  RecoveryOperator operator_;
  Time heal_time_ = kNever;  // kNever during faults.
  std::vector<HostId> members_;
  HostId target_ = 0;
  std::map<HostId, MemoryFileSystem::Snapshot> backups_;
  std::set<HostId> failed_disks_;
  std::set<HostId> isolated_hosts_;
  std::set<HostId> slow_scan_hosts_;
};

}  // namespace

SeedReport RunDurabilitySeed(uint64_t seed, std::ostream* log) {
  return std::make_unique<DurabilityRun>(seed, log)->Run();
}

}  // namespace coflow
