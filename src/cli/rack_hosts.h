// Finds the hosts of a rack, for `coflow drain --rack` and `coflow undrain --rack`.
#pragma once

#include <set>

#include "cli/host_reports.h"

namespace coflow {

struct RackHosts {
  std::map<HostId, std::string> names;
  std::set<HostId> joiner_ids;
  // The hosts of the cluster file, in any rack, with the labels that the local daemon knows.
  std::map<HostId, std::string> listed_names;
  uint64_t labels_digest = 0;  // Of those labels.
};

// From the local daemon's cluster file and directory. `info` is its AdminCommand::kGetInfo.
Result<RackHosts> ListRackHosts(AdminClient& admin, const nlohmann::json& info,
                                const std::string& rack);

// Fails with kConflict if a responding host has loaded other labels, by which the rack can have
// further hosts.
Result<> CheckRackLabels(HostReporter& reporter, const RackHosts& hosts);

}  // namespace coflow
