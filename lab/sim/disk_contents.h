// What a snapshot of a simulated disk holds, read without any node's help.
#pragma once

#include <set>

#include "store/memory_file_system.h"
#include "store/store.h"
#include "wire/records.h"

namespace coflow {

struct DiskContents {
  std::set<CopyId> flows;  // Received flows and second copies.
  std::set<CoflowKey> fact_keys;
  std::set<Group> groups;           // Those with a record that has not been dropped.
  std::set<CoflowKey> sealed_keys;  // The host's own manifests that are sealed and not released.
  std::set<std::pair<HostId, HistoryId>> histories;  // Of the witness sets, with their owners.
};

DiskContents ReadDiskContents(HostId host, const MemoryFileSystem::Snapshot& disk);

}  // namespace coflow
