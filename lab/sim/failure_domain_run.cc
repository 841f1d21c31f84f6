#include "sim/failure_domain_run.h"

#include <fmt/format.h>

#include "core/services.h"
#include "sim/audited_run.h"
#include "sim/domain_layout.h"

namespace coflow {
namespace {

using namespace std::chrono_literals;

constexpr int kDomainRoundCount = 4;
// After this time, each host outside the failed rack or zone must complete coflows again.
constexpr Duration kFailoverTime = 15s;
constexpr Duration kSurvivorCoflowTimeout = 900ms;

// Each zone has at least two racks.
std::vector<HostLabels> DrawClusterLabels(Sampler& sampler, size_t host_count) {
  return DrawLabels(sampler, host_count, 6 + sampler.DrawIndex(host_count / 2 - 3));
}

class FailureDomainRun final : private AuditedRun {
 public:
  FailureDomainRun(const SimulatedClusterOptions& options, const Sampler& sampler,
                   std::ostream* log)
      : AuditedRun(options, sampler, /*has_early_operator=*/false, log), labels_(options.labels) {
    Log(FormatLabels(labels_));
  }

  SeedReport Run() {
    RunLoad(1s);
    for (const HostId host : members_) TakeBackup(host);
    for (int round = 0; round < kDomainRoundCount && IsValid(); ++round) {
      heal_time_ = kNever;
      RunLoad(DrawDelay());
      if (labels_.empty() || DrawChance(0.4)) ChangeLabels();
      if (!IsValid()) break;
      ++report_.fault_count;
      DrawChance(0.6) ? LoseRack() : CutOffZone();
      AuditRound();
      if (DrawChance(0.3)) std::ranges::for_each(members_, [&](HostId id) { TakeBackup(id); });
    }
    operator_.ReportRemedies(report_.violations);
    return FinishReport();
  }

 private:
  [[nodiscard]] std::string DescribeGauges(const NodeMetrics& metrics) const override {
    return metrics.rack_exposed_flows > 0 && !labels_.empty()
               ? fmt::format("rack_exposed_flows {}", metrics.rack_exposed_flows)
               : AuditedRun::DescribeGauges(metrics);
  }

  // The last requests are still running at the end.
  void RunLoad(Duration duration) {
    const Time end_time = cluster_.GetTime() + duration;
    for (int count = 0; count < 6; ++count) {
      SubmitRequests([this] { return DrawMember(); });
      cluster_.RunFor(Scale(end_time - cluster_.GetTime(), sampler_.DrawUniform(0.6, 1)));
    }
    cluster_.RunFor(end_time - cluster_.GetTime());
  }

  [[nodiscard]] std::vector<HostId> ListMembersWithout(const std::vector<HostId>& hosts) const {
    std::vector<HostId> others;
    std::ranges::set_difference(members_, hosts, std::back_inserter(others));
    return others;
  }

  void CrashHosts(const std::vector<HostId>& hosts) {
    const bool loses_power = DrawChance(0.5);
    Log(fmt::format("hosts {} {}", fmt::join(hosts, ", "),
                    loses_power ? "lose power" : "are killed"));
    for (const HostId id : hosts)
      loses_power ? cluster_.GetHost(id).LosePower() : cluster_.GetHost(id).Kill();
    cluster_.RunFor(ToDuration(sampler_.DrawLogUniform(1e-3, 3)));
    for (const HostId id : hosts) StartHost(id);
  }

  // The hosts load the new cluster file one by one. Without a crash, that may cost no coflow.
  void ChangeLabels() {
    if (labels_.empty() || DrawChance(0.5)) {
      labels_ = DrawClusterLabels(sampler_, labels_.empty() ? members_.size() : labels_.size());
    } else if (const HostId host = DrawMember();
               ListDomainHosts(labels_, &HostLabels::rack, host).size() > 1) {
      labels_[host] = labels_[DrawMember()];
    }
    Log(FormatLabels(labels_));
    const bool has_crashes = DrawChance(0.4);
    const double max_interval = sampler_.DrawLogUniform(1e-3, 5);
    for (const HostId id : members_) {
      Log(fmt::format("host {} loads the labels", id));
      cluster_.SetLabelsAt(id, labels_);
      if (DrawChance(0.3)) SubmitRequests([this] { return DrawMember(); });
      cluster_.RunFor(ToDuration(sampler_.DrawUniform(0, max_interval)));
      if (!DrawChance(0.15)) continue;
      has_crashes
          ? CrashHosts({DrawMember()})
          : CheckProgress(members_, kSurvivorCoflowTimeout, "during a change of the labels");
    }
    cluster_.SetLabels(labels_);
    WaitForGauges();
    if (DrawChance(0.5)) RunLoad(ToDuration(sampler_.DrawLogUniform(1e-3, 1)));
  }

  // Any other hosts may crash at the same time.
  void LoseRack() {
    const std::vector<HostId> hosts = ListDomainHosts(labels_, &HostLabels::rack, DrawMember());
    const std::vector<HostId> survivors = ListMembersWithout(hosts);
    const Duration max_interval = DrawChance(0.7) ? 0s : 20ms;
    std::map<HostId, std::vector<HostId>> witnesses_by_lead;  // With an unrecorded outcome.
    for (const HostId id : hosts) {
      const NodeMetrics metrics = cluster_.GetHost(id).GetMetrics();
      if (metrics.running_lead_coflows + metrics.unrecorded_outcomes > 0)
        witnesses_by_lead[id] = cluster_.GetHost(id).GetNode().GetHistoryStatus().witnesses;
      if (DrawChance(0.5)) cluster_.GetHost(id).LosePower();
      ReplaceDisk(id, DrawChance(0.7)
                          ? std::nullopt
                          : std::optional(DrawRestoreKind(sampler_, /*may_keep_id=*/false)));
      cluster_.RunFor(Scale(max_interval, sampler_.DrawUniform()));
    }
    // See docs/stored-coflows.md#lost-hosts: the answer of a witness that has restarted does not
    // count.
    std::set<HostId> uncertain_leads;
    if (DrawChance(0.3)) {
      const auto crashed_hosts = DrawChance(0.5) ? survivors : std::vector{DrawHost(survivors)};
      CrashHosts(crashed_hosts);
      for (const auto& [lead, witnesses] : witnesses_by_lead) {
        if (std::ranges::find_first_of(witnesses, crashed_hosts) != witnesses.end())
          uncertain_leads.insert(lead);
      }
    }
    if (DrawChance(0.5)) {
      CheckSurvivors(survivors, "the loss of a rack");
      CheckRepair(survivors);
      checker_.AuditCoflows(uncertain_leads);
    }
    const double max_start_interval = sampler_.DrawLogUniform(1e-3, 10);
    for (const HostId id : hosts) {
      if (DrawChance(0.3)) SubmitRequests([this] { return DrawMember(); });
      cluster_.RunFor(ToDuration(sampler_.DrawUniform(0, max_start_interval)));
      StartHost(id);
    }
  }

  void CutOffZone() {
    const std::vector<HostId> hosts = ListDomainHosts(labels_, &HostLabels::zone, DrawMember());
    const auto direction =
        static_cast<PartitionDirection>(DrawChance(0.7) ? 0 : 1 + sampler_.DrawIndex(2));
    const bool loses_power = DrawChance(0.25);
    Log(fmt::format("hosts {} {}", fmt::join(hosts, ", "),
                    loses_power
                        ? "lose power"
                        : fmt::format("are cut off, direction {}", static_cast<int>(direction))));
    if (loses_power) {
      for (const HostId id : hosts) cluster_.GetHost(id).LosePower();
    } else {
      cluster_.GetFabric().Partition(hosts, direction);
    }
    if (DrawChance(0.7)) CheckSurvivors(ListMembersWithout(hosts), "the outage of a zone");
    RunLoad(DrawDelay());
    Log("the zone returns");
    cluster_.GetFabric().HealPartitions();
    for (const HostId id : hosts) StartHost(id);
  }

  void CheckSurvivors(const std::vector<HostId>& survivors, std::string_view fault) {
    RunLoad(kFailoverTime);
    CheckProgress(survivors, kSurvivorCoflowTimeout,
                  fmt::format("{} s after {}", kFailoverTime / 1s, fault));
  }

  // While the rack is still away, the other hosts' flows have two copies again.
  void CheckRepair(const std::vector<HostId>& survivors) {
    constexpr Duration kTransferTime = 2s;
    cluster_.RunFor(cluster_.GetOptions().node.host_loss_timeout + kTransferTime - kFailoverTime -
                    kSurvivorCoflowTimeout);
    for (const HostId id : survivors) {
      const uint64_t count = cluster_.GetHost(id).GetMetrics().unrepaired_flows;
      if (count == 0) continue;
      report_.violations.Add(
          "progress", fmt::format("host {} has unrepaired_flows {} at {:.3f} s, host_loss_timeout "
                                  "after the loss of a rack",
                                  id, count, ToSeconds(cluster_.GetTime().time_since_epoch())));
    }
  }

  std::vector<HostLabels> labels_;  // Empty until the cluster file has any.
};

}  // namespace

SeedReport RunFailureDomainSeed(uint64_t seed, std::ostream* log) {
  Sampler sampler(HashValues(seed, 15));
  SimulatedClusterOptions options{.host_count = 8 + sampler.DrawIndex(17), .seed = seed};
  if (sampler.DrawIndex(5) >= 2) options.labels = DrawClusterLabels(sampler, options.host_count);
  return std::make_unique<FailureDomainRun>(options, sampler, log)->Run();
}

}  // namespace coflow
