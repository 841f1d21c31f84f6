#include "sim/operations_run.h"

#include <fmt/format.h>

#include "core/services.h"
#include "sim/audited_run.h"
#include "sim/copy_checker.h"
#include "sim/domain_layout.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr int kOperationCount = 3;
constexpr Duration kConvergenceTimeout = 60s;
constexpr Duration kStragglerTimeout = 120s;
// Only a removal that is meant to outlast it does so.
constexpr Duration kShortCopyRetention = 300s;
constexpr uint64_t kSmallFlowBytes = 2000;

class OperationsRun final : private AuditedRun {
 public:
  OperationsRun(const SimulatedClusterOptions& options, const Sampler& sampler, std::ostream* log)
      : AuditedRun(options, sampler, /*has_early_operator=*/false, log), labels_(options.labels) {
    Log(FormatLabels(labels_));
    checker_.SetSuccessHandler([this](const CopyChecker::Coflow& coflow) {
      if (!is_filling_host_) copies_.CheckSuccess(coflow, expects_two_racks_);
    });
  }

  SeedReport Run() {
    constexpr std::array kOperations{
        &OperationsRun::LoseRackAfterHeal, &OperationsRun::RemoveRandomHost,
        &OperationsRun::RemoveRandomHost,  &OperationsRun::RebootRacks,
        &OperationsRun::StopMostHosts,     &OperationsRun::FillMostDisks,
        &OperationsRun::CrashAfterMiss};
    cluster_.RunFor(1s);
    for (int round = 0; round < kOperationCount && IsValid(); ++round) {
      heal_time_ = kNever;
      for (int count = 0; count < 4; ++count) RunRequests(1s);
      ++report_.fault_count;
      if (round + 1 == kOperationCount && DrawChance(0.1)) {
        RemoveHost(FillHost());
      } else {
        (this->*kOperations.at(sampler_.DrawIndex(kOperations.size())))();
      }
      if (IsValid()) CheckHealedCluster();
    }
    operator_.ReportRemedies(report_.violations);
    return FinishReport();
  }

 private:
  void RunRequests(Duration max_duration) {
    SubmitRequests([this] { return DrawMember(); });
    RunForAtMost(max_duration);
  }

  void RunForAtMost(Duration duration) {
    cluster_.RunFor(ToDuration(sampler_.DrawLogUniform(1e-4, ToSeconds(duration))));
  }

  [[nodiscard]] std::vector<HostId> ListRack(HostId host) const {
    return ListDomainHosts(labels_, &HostLabels::rack, host);
  }

  HostId DrawOtherMember(HostId host) {
    std::vector<HostId> others = members_;
    std::erase(others, host);
    return DrawHost(others);
  }

  void StopHost(HostId id) {
    const bool loses_power = DrawChance(0.5);
    Log(fmt::format("host {} {}", id, loses_power ? "loses power" : "is killed"));
    loses_power ? cluster_.GetHost(id).LosePower() : cluster_.GetHost(id).Kill();
  }

  void LoseDisk(HostId id) {
    ReplaceDisk(id, std::nullopt);
    copies_.RecordCopyLoss();
  }

  // Returns the index of a coflow that lacks only a flow to `last_receiver`.
  size_t StoreUnfinishedCoflow(HostId lead, HostId receiver, HostId sender, HostId last_receiver,
                               Duration timeout = kStragglerTimeout) {
    checker_.StoreCoflow(lead, {{0, receiver, sender}, {1, receiver, sender}}, timeout,
                         kSmallFlowBytes, ExpectedFlow{2, last_receiver, lead});
    return checker_.GetCoflowCount() - 1;
  }

  // As an operator does, with `coflow metrics` on each host.
  void ScrapeGauges() {
    for (const HostId id : members_) cluster_.GetHost(id).ConfirmPeers();
    cluster_.RunFor(100ms);
    copies_.CheckGauges();
  }

  void CheckHealedCluster() {
    heal_time_ = cluster_.GetTime();
    WaitForGauges();
    copies_.CheckGauges();
    copies_.WaitForCopies(kConvergenceTimeout - (cluster_.GetTime() - heal_time_),
                          /*is_healed=*/true);
    expects_two_racks_ = true;
    for (const HostId id : members_) copies_.CheckOrphans(id);
    if (IsValid()) AuditRound();
  }

  // Flows are sent within the rack during its partition and directly after it.
  void LoseRackAfterHeal() {
    const std::vector<HostId> rack = ListRack(DrawMember());
    const auto store_unfinished_coflow = [&] {
      const HostId receiver = DrawHost(rack);
      const HostId sender = DrawHost(rack);
      return StoreUnfinishedCoflow(DrawChance(0.5) ? receiver : DrawHost(rack), receiver, sender,
                                   receiver);
    };
    Log(fmt::format("hosts {} are cut off", fmt::join(rack, ", ")));
    cluster_.GetFabric().Partition(rack);
    cluster_.RunFor(DrawDelay());
    std::vector<size_t> indexes;
    if (DrawChance(0.5)) indexes.push_back(store_unfinished_coflow());
    cluster_.RunFor(DrawDelay());
    Log("the partition heals");
    cluster_.GetFabric().HealPartitions();
    RunForAtMost(20s);
    indexes.push_back(store_unfinished_coflow());
    for (const size_t index : indexes) checker_.SendStraggler(index);
    if (!cluster_.RunUntil([&] { return checker_.IsComplete(indexes.back()); }, 30s))
      report_.violations.Add("progress", "a coflow within a healed rack did not complete");
    RunForAtMost(10s);
    for (const HostId id : rack) LoseDisk(id);
    cluster_.RunFor(DrawDelay());
    for (const HostId id : rack) StartHost(id);
  }

  // Stores thousands of coflows with one receiver and one sender, and returns the receiver.
  HostId FillHost() {
    const HostId receiver = DrawMember();
    const HostId sender = DrawOtherMember(receiver);
    is_filling_host_ = true;  // Reading every disk at each success would take quadratic time.
    for (uint64_t count = 1500 + sampler_.DrawIndex(1500); count > 0; --count) {
      checker_.StoreCoflow(receiver, {{0, receiver, sender}}, 900ms, 100);
      cluster_.RunFor(1ms);
    }
    cluster_.RunFor(2s);
    is_filling_host_ = false;
    ScrapeGauges();
    return receiver;
  }

  // Each host reloads the cluster file, or one of them starts with it.
  void ChangeMembership(HostId host, bool is_member) {
    const std::optional<HostId> restarted_host =
        DrawChance(0.5) ? std::optional(DrawOtherMember(host)) : std::nullopt;
    if (restarted_host) StopHost(*restarted_host);
    Log(fmt::format("host {} is {}", host, is_member ? "listed again" : "removed"));
    cluster_.SetMembers({host}, is_member);
    if (!is_member) copies_.RecordCopyLoss();
    if (restarted_host) StartHost(*restarted_host);
    RunForAtMost(2s);
    if (restarted_host) copies_.CheckOrphans(*restarted_host);
    for (const HostId id : members_) copies_.CheckOrphans(id);
  }

  void RemoveRandomHost() { RemoveHost(DrawMember()); }

  // The host is stopped and removed, and later listed again with the data that it had.
  void RemoveHost(HostId host) {
    const HostId other_host = DrawOtherMember(host);
    const std::array indexes{
        StoreUnfinishedCoflow(other_host, host, DrawMember(), other_host),
        StoreUnfinishedCoflow(host, other_host, DrawMember(), other_host),
        StoreUnfinishedCoflow(other_host, other_host, host, DrawOtherMember(host))};
    RunForAtMost(3s);
    StopHost(host);
    std::erase(members_, host);
    cluster_.RunFor(DrawDelay());
    ChangeMembership(host, /*is_member=*/false);
    RunRequests(1s);
    if (DrawChance(0.6)) {
      cluster_.RunFor(CopyChecker::kDetectionTime);
      ScrapeGauges();
      checker_.SendStraggler(indexes[0]);
      checker_.SendStraggler(indexes[2]);
      RunForAtMost(10s);
    }
    const double prune_share = DrawChance(0.5) ? 0 : sampler_.DrawUniform(0.3, 1.2);
    for (const HostId id : members_) {
      if (DrawChance(prune_share)) cluster_.GetHost(id).PruneOrphans();
    }
    copies_.RecordCopyLoss();
    const bool outlasts_retention = DrawChance(0.2);
    outlasts_retention ? cluster_.RunFor(2 * kShortCopyRetention) : RunForAtMost(10s);
    if (DrawChance(0.4)) {
      TakeBackup(host);
      ReplaceDisk(host, RestoreKind::kFiles);
    }
    ChangeMembership(host, /*is_member=*/true);
    members_.insert(std::ranges::lower_bound(members_, host), host);
    StartHost(host);
    if (DrawChance(0.4)) {
      RunForAtMost(100ms);
      StopHost(host);
      StartHost(host);
    }
    for (const size_t index : indexes) checker_.SendStraggler(index);
    if (!outlasts_retention) return;
    // The witnesses have freed the manifests, so the flows are orphans.
    cluster_.RunFor(kConvergenceTimeout);
    copies_.CheckReceiverDisk(host);
    checker_.ForgetHost(host);
  }

  void RebootRacks() {
    const bool waits_for_gauges = DrawChance(0.5);
    for (uint64_t pass_count = 1 + sampler_.DrawIndex(2); pass_count > 0; --pass_count) {
      for (const HostId first_host : members_) {
        const std::vector<HostId> rack = ListRack(first_host);
        if (rack.front() != first_host || !IsValid()) continue;
        RunRequests(1s);
        for (const HostId id : rack) StopHost(id);
        const Duration outage = ToDuration(sampler_.DrawUniform(3, 25));
        cluster_.RunFor(outage);
        if (outage > CopyChecker::kDetectionTime) ScrapeGauges();
        for (const HostId id : rack) StartHost(id);
        if (!waits_for_gauges) {
          RunForAtMost(5s);
          continue;
        }
        WaitForGauges();
        copies_.CheckGauges();
      }
    }
  }

  // The hosts stop one host_loss_timeout apart, and the last one loses its disk.
  void StopMostHosts() {
    expects_two_racks_ = false;
    const std::vector<HostId> all_hosts = members_;
    for (const size_t final_count = 4 + sampler_.DrawIndex(2);
         members_.size() > final_count && IsValid();) {
      RunRequests(1s);
      const HostId host = DrawMember();
      std::erase(members_, host);
      members_.size() == final_count ? LoseDisk(host) : StopHost(host);
      cluster_.RunFor(cluster_.GetOptions().node.host_loss_timeout);
      ScrapeGauges();
      copies_.WaitForCopies(5s, /*is_healed=*/false);
    }
    members_ = all_hosts;
    for (const HostId id : members_) {
      StartHost(id);
      RunForAtMost(3s);
    }
  }

  // A holder is lost while only two hosts have space for its copies.
  void FillMostDisks() {
    constexpr uint64_t kLargeFlowBytes = 300'000;
    expects_two_racks_ = false;
    const HostId holder = DrawMember();
    const HostId receiver = DrawOtherMember(holder);
    std::vector<ExpectedFlow> flows;
    for (FlowId id = 0; id < 8; ++id) flows.push_back({id, receiver, holder});
    checker_.StoreCoflow(receiver, std::move(flows), 5s, kLargeFlowBytes);
    cluster_.RunFor(5s);
    std::vector<HostId> full_hosts = members_;
    std::erase(full_hosts, holder);
    for (int count = 0; count < 2; ++count) std::erase(full_hosts, DrawHost(full_hosts));
    Log(fmt::format("the disks of hosts {} are full", fmt::join(full_hosts, ", ")));
    for (const HostId id : full_hosts) {
      MemoryFileSystem& disk = cluster_.GetHost(id).GetFileSystem();
      disk.SetCapacity(disk.GetUsedBytes() + kLargeFlowBytes / 2);
    }
    LoseDisk(holder);
    cluster_.RunFor(CopyChecker::kDetectionTime);
    ScrapeGauges();
    copies_.WaitForCopies(kConvergenceTimeout, /*is_healed=*/false);
    Log("the disks have space");
    for (const HostId id : full_hosts)
      cluster_.GetHost(id).GetFileSystem().SetCapacity(MemoryFileSystem::kUnlimited);
    StartHost(holder);
  }

  // A receiver delivers the flows of a missed coflow, and then crashes or loses its disk.
  void CrashAfterMiss() {
    const HostId receiver = DrawMember();
    const HostId lead = DrawChance(0.5) ? receiver : DrawMember();
    const Duration timeout = DrawChance(0.5) ? 500ms : 3s;
    const size_t index = StoreUnfinishedCoflow(lead, receiver, DrawMember(), receiver, timeout);
    checker_.ReadCoflow(index);
    cluster_.RunUntil([&] { return !checker_.GetCoflows()[index].delivered_flows.empty(); }, 5s);
    RunForAtMost(1s);
    DrawChance(0.3) ? LoseDisk(receiver) : StopHost(receiver);
    RunForAtMost(5s);
    StartHost(receiver);
    for (int count = 0; count < 3; ++count) {
      RunForAtMost(30s);
      checker_.ReadFlow(index, 0);
      checker_.ReadCoflow(index);
    }
  }

  std::vector<HostLabels> labels_;
  CopyChecker copies_{cluster_, disks_, checker_, report_.violations};
  // False while the other racks may be silent or full; see docs/guarantees.md#racks-and-zones.
  bool expects_two_racks_ = true;
  bool is_filling_host_ = false;
};

}  // namespace

SeedReport RunOperationsSeed(uint64_t seed, std::ostream* log) {
  Sampler sampler(HashValues(seed, 42));
  SimulatedClusterOptions options{.host_count = 8 + sampler.DrawIndex(13), .seed = seed};
  options.labels = DrawLabels(sampler, options.host_count, 4 + sampler.DrawIndex(3));
  options.node.copy_retention = kShortCopyRetention;
  return std::make_unique<OperationsRun>(options, sampler, log)->Run();
}

}  // namespace coflow
