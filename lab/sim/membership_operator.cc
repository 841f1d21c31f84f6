#include "sim/membership_operator.h"

#include <fmt/format.h>

#include "base/check.h"
#include "harness/fault_timeline.h"

namespace coflow {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

MembershipOperator::MembershipOperator(SimulatedCluster& cluster, const Scenario& scenario)
    : cluster_(cluster), scenario_(scenario) {
  if (!scenario.initially_absent_hosts.empty()) RemoveHosts(scenario.initially_absent_hosts);
  for (const MembershipChange& change : scenario.membership_changes) {
    cluster.GetQueue().Schedule(Time(change.time), [this, &change] { ApplyChange(change); });
  }
}

void MembershipOperator::ApplyChange(const MembershipChange& change) {
  switch (change.kind) {
    case MembershipChange::Kind::kAdd:
      cluster_.SetMembers(change.hosts, true);
      for (const HostId host : change.hosts) {
        COFLOW_CHECK(cluster_.GetHost(host).Start().has_value());
        InitializeHost(host);
      }
      return;
    case MembershipChange::Kind::kRemove:
      return RemoveHosts(change.hosts);
    case MembershipChange::Kind::kDrainAndRemove:
      return DrainHosts(change.hosts, /*is_late=*/false);
    case MembershipChange::Kind::kDrainAndRemoveLate:
      return DrainHosts(change.hosts, /*is_late=*/true);
  }
}

// The operator knows that the host is new for as long as it has never had a history.
void MembershipOperator::InitializeHost(HostId id) {
  SimulatedHost& host = cluster_.GetHost(id);
  if (!cluster_.GetOptions().node.membership->Contains(id)) return;
  if (host.IsRunning()) {
    if (host.GetMetrics().catching_up == 0) return;
    if (host.GetNode().GetHistoryStatus().state == HistoryState::kNeedsInit) {
      host.GetNode().InitializeHistory(host.GetLocalTime(), [](const Result<>& /*result*/) {});
      host.Wake();
    }
  }
  cluster_.GetQueue().Schedule(cluster_.GetTime() + kPollInterval,
                               [this, id] { InitializeHost(id); });
}

void MembershipOperator::DrainHosts(std::span<const HostId> hosts, bool is_late,
                                    std::optional<Time> expiry) {
  if (hosts.empty()) return;
  SimulatedHost& host = cluster_.GetHost(hosts.front());
  const Time now = cluster_.GetTime();
  if (!expiry) {
    expiry = now + MembershipChange::kDrainTimeout;
    host.SetDraining(true);
  }
  host.PruneOrphans();
  NodeMetrics metrics = host.GetMetrics();
  if ((is_late || CountDrainWork(metrics) > 0) && now < *expiry) {
    return cluster_.GetQueue().Schedule(now + kPollInterval,
                                        [=, this] { DrainHosts(hosts, is_late, expiry); });
  }
  const bool is_drained = CountDrainWork(metrics) == 0;
  // `coflow init` refuses an added host while most of its nearest hosts are down.
  if (metrics.needs_init > 0 && scenario_.HasFaultBetween(now, now)) metrics.catching_up = 0;
  if (CountDrainWork(metrics) > 0) {
    violations_.Add(
        "progress",
        fmt::format("host {} has not drained: witnessed_hosts {}, required_copies {} and "
                    "catching_up {} at {:.3f} s",
                    hosts.front(), metrics.witnessed_hosts, metrics.required_copies,
                    metrics.catching_up, ToSeconds(now.time_since_epoch())));
  }
  RemoveHosts({hosts.front()},
              scenario_.declares_every_removal || !is_drained ||
                  scenario_.HasFaultBetween(*expiry - MembershipChange::kDrainTimeout, now));
  const Duration delay =
      is_drained ? Duration{} : RepairLimits{}.host_loss_timeout + scenario_.repair_time;
  cluster_.GetQueue().Schedule(now + delay, [=, this] { DrainHosts(hosts.subspan(1), is_late); });
}

void MembershipOperator::RemoveHosts(const std::vector<HostId>& hosts, bool is_declared) {
  for (const HostId host : hosts) {
    cluster_.GetHost(host).Kill();
    cluster_.GetHost(host).WipeDisk();
  }
  is_declared ? cluster_.SetMembers(hosts, false) : cluster_.OmitMembers(hosts);
}

}  // namespace coflow
