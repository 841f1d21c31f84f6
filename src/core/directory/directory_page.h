// What the directory reports to an operator.
#pragma once

#include "wire/host_record.h"

namespace coflow {

struct ListedHost {
  HostId id = kUnknownHost;
  bool is_suspected = false;
  HostRecord record;
};

struct DirectoryPage {
  std::vector<ListedHost> hosts;
  std::vector<ListedHost> lost_hosts;  // Silent members that look-ups no longer show.
  std::optional<HostId> cursor;        // Of the next page; absent after the last.
  bool is_loaded = false;              // False while a reader should wait for the load.
  std::string uncertainty;             // Why a served shard may be missing; empty if none can be.
};

}  // namespace coflow
