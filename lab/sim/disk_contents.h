// What a snapshot of a simulated disk holds, read without any node's help.
#pragma once

#include <absl/container/btree_set.h>

#include <set>

#include "store/memory_file_system.h"
#include "wire/records.h"

namespace coflow {

struct DiskContents {
  std::set<CopyId> flows;  // Received flows and second copies.
  std::set<CoflowKey> fact_keys;
  std::set<CoflowKey> sealed_keys;  // The host's own manifests that are sealed and not released.
  std::set<HostId> set_owners;      // The hosts whose witness set the disk stores.
};

// With `live_groups`, it omits the flows of every other group.
DiskContents ReadDiskContents(HostId host, const MemoryFileSystem::Snapshot& disk,
                              const std::optional<absl::btree_set<Group>>& live_groups);

}  // namespace coflow
