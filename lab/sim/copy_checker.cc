#include "sim/copy_checker.h"

#include <fmt/format.h>

#include "wire/key.h"

namespace coflow {

using namespace std::chrono_literals;

std::vector<HostId> CopyChecker::ListHosts(bool must_run) const {
  std::vector<HostId> hosts;
  for (size_t index = 0; index < cluster_.GetOptions().host_count; ++index) {
    const auto host = static_cast<HostId>(index);
    if (GetMembership().Contains(host) && (!must_run || cluster_.GetHost(host).IsRunning()))
      hosts.push_back(host);
  }
  return hosts;
}

CopyChecker::FlowsByHost CopyChecker::ReadDisks(const std::vector<HostId>& hosts) {
  FlowsByHost disks;
  for (const HostId host : hosts) disks[host] = disks_.ReadCurrentFlows(host);
  return disks;
}

bool CopyChecker::SpansRacks(const std::vector<HostId>& hosts) const {
  return std::ranges::any_of(
      hosts, [&](HostId host) { return !GetMembership().domains.ShareRack(host, hosts.front()); });
}

std::string CopyChecker::FindDefect(const Coflow& coflow, const FlowsByHost& disks,
                                    FlowCheck check) {
  if (!coflow.is_complete || coflow.release_count > 0 || coflow.is_forgotten) return "";
  const CoflowKey key = ComputeKey(coflow.spec);
  for (FlowId id = 0; id < coflow.flow_count; ++id) {
    std::vector<HostId> hosts;
    for (const auto& [host, flows] : disks) {
      if (flows.lower_bound({key, coflow.receiver, id, 0}) !=
          flows.upper_bound({key, coflow.receiver, id, UINT64_MAX})) {
        hosts.push_back(host);
      }
    }
    if (const std::string defect = check(coflow, hosts); !defect.empty()) {
      return fmt::format("{}: flow {} of coflow {} with receiver {} is on hosts [{}]", defect, id,
                         coflow.index, coflow.receiver, fmt::join(hosts, ", "));
    }
  }
  return "";
}

std::string CopyChecker::FindDefect(const FlowsByHost& disks, FlowCheck check) const {
  for (const Coflow& coflow : job_.GetCoflows()) {
    if (std::string defect = FindDefect(coflow, disks, check); !defect.empty()) return defect;
  }
  return "";
}

void CopyChecker::ReportDefect(const std::string& check, const std::string& defect) {
  if (defect.empty()) return;
  violations_.Add(check, fmt::format("at {:.3f} s, {}",
                                     ToSeconds(cluster_.GetTime().time_since_epoch()), defect));
}

void CopyChecker::CheckSuccess(const Coflow& coflow, bool expects_two_racks) {
  // The lead can have decided before the hosts could notice the loss.
  if (coflow.start_time < loss_time_ && coflow.last_send_time < loss_time_ + kDetectionTime) return;
  const auto check = [&](const Coflow& /*coflow*/, const std::vector<HostId>& hosts) {
    if (std::ranges::count(hosts, coflow.receiver) == 0) return "success without a listed receiver";
    if (hosts.size() < 2) return "success without a second copy";
    return expects_two_racks && !SpansRacks(hosts) ? "success with one rack" : "";
  };
  ReportDefect("copies/false-success",
               FindDefect(coflow, ReadDisks(ListHosts(/*must_run=*/false)), check));
}

void CopyChecker::CheckGauges() {
  const NodeMetrics sum = cluster_.SumMetrics();
  if (sum.unrepaired_flows + sum.catching_up > 0) return;
  const auto check = [&](const Coflow& coflow, const std::vector<HostId>& hosts) {
    if (!GetMembership().Contains(coflow.receiver)) return "";  // The copies are orphans.
    if (hosts.empty() && !cluster_.GetHost(coflow.receiver).IsRunning()) return "";
    if (hosts.size() < 2) return "unrepaired_flows is 0";
    return sum.rack_exposed_flows == 0 && !SpansRacks(hosts) ? "rack_exposed_flows is 0" : "";
  };
  ReportDefect("copies/false-gauge", FindDefect(ReadDisks(ListHosts(/*must_run=*/true)), check));
}

void CopyChecker::CheckOrphans(HostId host) {
  SimulatedHost& machine = cluster_.GetHost(host);
  if (!machine.IsRunning()) return;
  Node& node = machine.GetNode();
  if (!cluster_.RunUntil([&] { return node.ListReceiversInOrphanReview().empty(); }, 10s)) return;
  FlowsByHost orphans{{host, {}}};
  for (std::optional<CopyId> cursor;;) {
    const std::vector<OrphanReport> page = node.ListOrphans(machine.GetLocalTime(), cursor);
    if (page.empty()) break;
    for (const OrphanReport& orphan : page) orphans[host].insert(orphan.id);
    cursor = page.back().id;
  }
  const auto is_removed = [&](const Coflow& coflow) {
    return machine.GetMembership().removed_hosts.contains(coflow.receiver);
  };
  ReportDefect("copies/false-orphans",
               FindDefect(orphans, [&](const Coflow& coflow, const std::vector<HostId>& hosts) {
                 return !hosts.empty() && !is_removed(coflow) ? "a live copy is listed" : "";
               }));
  FlowsByHost unlisted = ReadDisks({host});
  for (const CopyId& id : orphans[host]) unlisted[host].erase(id);
  ReportDefect("copies/false-orphans",
               FindDefect(unlisted, [&](const Coflow& coflow, const std::vector<HostId>& hosts) {
                 return !hosts.empty() && is_removed(coflow) ? "an orphan is not listed" : "";
               }));
}

void CopyChecker::WaitForCopies(Duration timeout, bool is_healed) {
  const auto check = [&](const Coflow& coflow, const std::vector<HostId>& hosts) {
    if (!GetMembership().Contains(coflow.receiver)) return "";
    if (hosts.size() < 2) return "too few copies";
    if (!is_healed) return "";
    if (hosts.size() > 2) return "too many copies";
    if (std::ranges::count(hosts, coflow.receiver) == 0) return "no copy at the receiver";
    return SpansRacks(hosts) ? "" : "one rack";
  };
  const Time end_time = cluster_.GetTime() + timeout;
  while (true) {
    const FlowsByHost disks = ReadDisks(ListHosts(/*must_run=*/true));
    std::string defect = FindDefect(disks, check);
    // The disks count a copy as erased from its handover, so its host must have freed it too.
    for (const auto& [host, flows] : disks) {
      const uint64_t held_count = cluster_.GetHost(host).GetMetrics().held_copies;
      if (is_healed && defect.empty() &&
          held_count > flows.size() - std::ranges::count(flows, host, &CopyId::receiver)) {
        defect = fmt::format("host {} has held_copies {}, more than its disk", host, held_count);
      }
    }
    if (defect.empty() || cluster_.GetTime() >= end_time)
      return ReportDefect("copies/no-convergence", defect);
    cluster_.RunFor(std::min<Duration>(5s, end_time - cluster_.GetTime()));
  }
}

void CopyChecker::CheckReceiverDisk(HostId receiver) {
  const auto check = [&](const Coflow& coflow, const std::vector<HostId>& hosts) {
    return coflow.receiver == receiver && hosts.empty() ? "the receiver has erased a flow" : "";
  };
  ReportDefect("P1/erased-data", FindDefect(ReadDisks({receiver}), check));
}

}  // namespace coflow
