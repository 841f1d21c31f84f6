// Reads the local daemon's copy of the directory.
#pragma once

#include "cli/admin.h"

namespace coflow {

// As in the result of AdminCommand::kListDirectory.
using HostRecords = std::map<HostId, nlohmann::json>;

struct DirectoryListing {
  HostRecords records;
  HostRecords lost_records;  // See DirectoryPage, also for the next.
  std::string uncertainty;
};

// These two wait while the daemon loads the directory.
Result<DirectoryListing> LoadDirectoryListing(AdminClient& admin);
Result<HostRecords> LoadHostRecords(AdminClient& admin);
// Does not wait, and is empty if the daemon has no directory.
HostRecords GetKnownHostRecords(AdminClient& admin);
// Adds nothing if the daemon cannot list the directory, as in release 0.6.0.
void AddJoinerNames(const std::string& socket_path, HostNames& names);

}  // namespace coflow
