#include "sim/durability_run.h"

#include <fmt/format.h>

#include "sim/audited_run.h"
#include "wire/frame_codec.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr int kDurabilityRoundCount = 3;

class DurabilityRun final : private AuditedRun {
 public:
  DurabilityRun(const SimulatedClusterOptions& options, const Sampler& sampler,
                Sampler variant_sampler, std::ostream* log)
      : AuditedRun(options, sampler, /*has_early_operator=*/variant_sampler.DrawIndex(4) == 0, log),
        variant_sampler_(variant_sampler),
        target_(DrawMember()) {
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
    return FinishReport();
  }

 private:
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

  [[nodiscard]] bool IsDropped(const SimulatedDatagram& datagram) const override {
    bool is_dropped =
        isolated_hosts_.contains(datagram.source) || isolated_hosts_.contains(datagram.destination);
    if (slow_scan_hosts_.contains(datagram.source)) {
      DecodeFrames(datagram.GetPlaintext(), [&]<typename Message>(const Message& /*frame*/) {
        is_dropped |= std::is_same_v<Message, WitnessPageFrame>;
      });
    }
    return is_dropped;
  }

  void SubmitRequests() {
    AuditedRun::SubmitRequests([this] { return DrawTarget(0.7); });
  }

  void StartHost(HostId id) {
    if (failed_disks_.erase(id) > 0) cluster_.GetHost(id).Kill();
    AuditedRun::StartHost(id);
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
    const bool is_empty = DrawChance(0.6);
    const RestoreKind kind = DrawRestoreKind(variant_sampler_, may_be_undeclared);
    ReplaceDisk(id, is_empty ? std::nullopt : std::optional(kind));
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
      disks_.RecordOmission(id, hosts);
    } else if (kind == 18 && host.IsRunning()) {
      Log(fmt::format("the disk of host {} fails until its restart", id));
      host.GetFileSystem().FailAfterOperations(0);
      failed_disks_.insert(id);
    } else {
      Log(fmt::format("host {} is backed up", id));
      TakeBackup(id);
    }
  }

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

  void FinishRound() {
    Log("all faults heal");
    cluster_.GetFabric().HealPartitions();
    for (const HostId id : members_) {
      cluster_.OmitMembersAt(id, {});
      disks_.RecordOmission(id, {});
      cluster_.RunFor(ToDuration(sampler_.DrawLogUniform(1e-3, 10)));
      StartHost(id);
      cluster_.GetHost(id).SetDraining(false);
    }
    AuditRound();
  }

  Sampler variant_sampler_;  // Chooses how a step is carried out.
  HostId target_;
  std::set<HostId> failed_disks_;
  std::set<HostId> isolated_hosts_;
  std::set<HostId> slow_scan_hosts_;
};

}  // namespace

SeedReport RunDurabilitySeed(uint64_t seed, std::ostream* log) {
  Sampler sampler(HashValues(seed, 12));
  const SimulatedClusterOptions options{.host_count = 2 + sampler.DrawIndex(6), .seed = seed};
  return std::make_unique<DurabilityRun>(options, sampler, Sampler(HashValues(seed, 14)), log)
      ->Run();
}

}  // namespace coflow
