#include "cli/rack_hosts.h"

#include <absl/strings/match.h>

#include "base/error.h"
#include "cli/host_records.h"
#include "config/cluster_config.h"

namespace coflow {

Result<RackHosts> ListRackHosts(AdminClient& admin, const nlohmann::json& info,
                                const std::string& rack) {
  RackHosts hosts{.labels_digest = info.value<uint64_t>("labels_digest", 0)};
  // Release 0.6.0 has neither labels nor a directory.
  if (!info.contains("is_joiner")) return hosts;
  const auto is_selected = [&](const std::string& label) {
    return !label.empty() && absl::EqualsIgnoreCase(label, rack);
  };
  const bool has_cluster_file = !info.at("is_joiner").get<bool>();
  if (has_cluster_file) {
    const auto listed_hosts = ListLabelledHosts(admin);
    if (!listed_hosts) return tl::unexpected(listed_hosts.error());
    for (const LabelledHost& host : *listed_hosts) {
      hosts.listed_names[host.id] = host.name;
      if (is_selected(host.rack)) hosts.names[host.id] = host.name;
    }
  }
  Result<DirectoryListing> listing = LoadDirectoryListing(admin);
  if (!listing) return tl::unexpected(listing.error());
  // A silent joiner may only be cut off.
  for (const auto& [id, record] : listing->lost_records) {
    if (record.at("name").get<std::string>().empty() && !hosts.listed_names.contains(id)) {
      return MakeError(ErrorCode::kUnavailable,
                       "the rack of the silent host {} is unknown here; repeat the command once it "
                       "responds, or after 10 minutes",
                       id);
    }
    if (record.at("is_joiner").get<bool>()) listing->records.emplace(id, record);
  }
  ClusterConfig published;
  for (const auto& [id, record] : listing->records) {
    // A draining joiner of release 0.7.0 clears is_joiner.
    const bool is_joiner = record.at("is_joiner").get<bool>() ||
                           (id >= kFirstJoinerId && !hosts.listed_names.contains(id));
    if (!is_joiner && has_cluster_file) continue;
    const HostLabels labels{record.at("rack"), record.at("zone")};
    if (is_selected(labels.rack)) {
      hosts.names[id] = record.at("name");
      if (is_joiner) hosts.joiner_ids.insert(id);
    }
    if (is_joiner) continue;
    hosts.listed_names[id] = record.at("name");
    HostConfig& host = published.hosts.emplace_back();
    host.id = id;
    host.labels = labels;
  }
  // The directory lacks the listed hosts that are down, and the digest then differs.
  if (!has_cluster_file) hosts.labels_digest = ComputeLabelsDigest(published);
  return hosts;
}

Result<> CheckRackLabels(HostReporter& reporter, const RackHosts& hosts) {
  std::vector<HostId> ids;
  for (const auto& [id, name] : hosts.listed_names) ids.push_back(id);
  const Result<HostReports> reports = reporter.CollectReports(ids, HostAction::kReport);
  if (!reports) return tl::unexpected(reports.error());
  std::vector<std::string> names;
  for (const auto& [id, report] : *reports) {
    if (report.labels_digest != hosts.labels_digest) names.push_back(hosts.listed_names.at(id));
  }
  if (names.empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "the rack may have more hosts, because {} loaded other rack or zone labels than "
                   "this host knows; reload one cluster file on every host, and repeat the command "
                   "on a host that it lists",
                   AbbreviateNames(names));
}

}  // namespace coflow
