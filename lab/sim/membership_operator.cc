#include "sim/membership_operator.h"

#include <fmt/format.h>

#include "base/check.h"
#include "harness/fault_timeline.h"

namespace coflow {
namespace {

constexpr Duration kDrainPollInterval = std::chrono::milliseconds(100);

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
      for (const HostId host : change.hosts)
        COFLOW_CHECK(cluster_.GetHost(host).Start().has_value());
      return;
    case MembershipChange::Kind::kRemove:
      return RemoveHosts(change.hosts);
    case MembershipChange::Kind::kDrainAndRemove:
      return DrainHosts(change.hosts);
  }
}

void MembershipOperator::DrainHosts(std::span<const HostId> hosts, std::optional<Time> expiry) {
  if (hosts.empty()) return;
  SimulatedHost& host = cluster_.GetHost(hosts.front());
  const Time now = cluster_.GetTime();
  if (!expiry) {
    expiry = now + MembershipChange::kDrainTimeout;
    host.SetDraining(true);
  }
  const NodeMetrics metrics = host.GetMetrics();
  if (metrics.witnessed_hosts > 0 && now < *expiry) {
    return cluster_.GetQueue().Schedule(now + kDrainPollInterval,
                                        [=, this] { DrainHosts(hosts, expiry); });
  }
  // A lost host can leave an owner without facts short of a quorum, until it returns.
  if (metrics.witnessed_hosts > 0 && metrics.witness_facts > 0) {
    violations_.Add("progress",
                    fmt::format("host {} is still a witness of {} hosts at {:.3f} s", hosts.front(),
                                metrics.witnessed_hosts, ToSeconds(now.time_since_epoch())));
  }
  RemoveHosts({hosts.front()});
  const Duration delay = metrics.outbound_coflows + metrics.witnessed_hosts > 0
                             ? RepairLimits{}.host_loss_timeout + scenario_.repair_time
                             : Duration{};
  cluster_.GetQueue().Schedule(now + delay, [=, this] { DrainHosts(hosts.subspan(1)); });
}

void MembershipOperator::RemoveHosts(const std::vector<HostId>& hosts) {
  for (const HostId host : hosts) {
    cluster_.GetHost(host).Kill();
    cluster_.GetHost(host).GetFileSystem().Wipe();
  }
  cluster_.SetMembers(hosts, false);
}

}  // namespace coflow
