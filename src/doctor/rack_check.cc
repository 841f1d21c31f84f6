#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>

#include "doctor/checks.h"

namespace coflow {

bool HasRackLabels(std::span<const LabelledHost> hosts) {
  return std::ranges::any_of(hosts, [](const LabelledHost& host) { return !host.rack.empty(); });
}

std::vector<Finding> CheckRacks(std::span<const LabelledHost> hosts, const HostReports& reports,
                                HostId local_host) {
  std::map<std::string, std::vector<std::string>> racks;  // The names of each rack's hosts.
  std::vector<std::string> unlabelled_hosts;
  std::vector<std::string> silent_hosts;
  std::vector<std::string> differing_hosts;
  std::vector<std::string> exposed_hosts;
  std::vector<std::string> repairing_hosts;
  uint64_t exposed_flow_count = 0;
  for (const LabelledHost& host : hosts) {
    racks[absl::AsciiStrToLower(host.rack)].push_back(host.name);
    if (host.rack.empty()) unlabelled_hosts.push_back(host.name);
    const auto found = reports.find(host.id);
    if (found == reports.end()) {
      silent_hosts.push_back(host.name);
      continue;
    }
    const HostReport& report = found->second;
    if (report.labels_digest != reports.at(local_host).labels_digest)
      differing_hosts.push_back(host.name);
    if (report.rack_exposed_flows > 0) exposed_hosts.push_back(host.name);
    exposed_flow_count += report.rack_exposed_flows;
    if (report.unrepaired_flows + report.lagging_witnesses + report.catching_up > 0)
      repairing_hosts.push_back(host.name);
  }

  std::vector<Finding> findings;
  const auto warn = [&](const std::vector<std::string>& names, const std::string& problem,
                        const char* remedy) {
    if (!names.empty())
      findings.push_back(
          {"racks", Severity::kWarning, AbbreviateNames(names) + ": " + problem, remedy});
  };
  warn(differing_hosts, "other rack or zone labels are loaded than on this host",
       "Copy one cluster file to every host and run `coflow reload` on each.");
  if (!HasRackLabels(hosts)) {
    if (!findings.empty()) return findings;
    return {{"racks", Severity::kOk,
             "no host has a rack label, so both copies of a flow can be in one rack"}};
  }
  warn(exposed_hosts,
       fmt::format("{} of the stored flows would not survive the loss of a rack",
                   exposed_flow_count),
       "Copies and voters move by themselves after a change of labels. If this lasts, run hosts "
       "with a data directory and free space in at least four racks, or at least two in each of "
       "three.");
  warn(repairing_hosts, "a repair is running, during which the loss of a rack can lose data",
       "Run `coflow doctor` again when these hosts are repaired.");
  warn(silent_hosts,
       "no report, so it is unknown whether the data would survive the loss of a rack",
       "Start these hosts, or upgrade them from 0.6.0.");
  warn(unlabelled_hosts, "no rack label, so each counts as a rack of its own",
       "Add the key rack to their entries in the cluster file, and reload every host.");
  if (!findings.empty()) return findings;
  if (racks.size() < kMinRackCount) {
    return {{"racks", Severity::kWarning,
             fmt::format("the hosts are in {} of the {} racks that it takes to keep a quorum after "
                         "the loss of any one",
                         racks.size(), kMinRackCount),
             "Add hosts in other racks."}};
  }
  // The gauge rack_exposed_flows shows this only while such a host has flows.
  std::vector<std::string> lone_hosts;
  for (const auto& [rack, names] : racks) {
    if (racks.size() == kMinRackCount && hosts.size() > kMinRackCount && names.size() == 1)
      lone_hosts.push_back(names.front());
  }
  warn(lone_hosts,
       "the only host of one of three racks has two witnesses in one rack, and needs `coflow "
       "recover` after the loss of that rack",
       "Add a host to its rack, or a fourth rack.");
  if (!findings.empty()) return findings;
  return {{"racks", Severity::kOk,
           fmt::format("the stored data of {} hosts would survive the loss of any one of the {} "
                       "racks, but not of all the disks of a zone",
                       hosts.size(), racks.size())}};
}

}  // namespace coflow
