// The record of which host and cluster a data directory belongs to. Segments before format 5 do not
// name their host, so without it a host would serve another's flows as its own.
#pragma once

#include "store/file_system.h"

namespace coflow {

inline constexpr const char* kIdentityFileName = "identity";

// A cluster is identified by its keys, because hosts and addresses come and go. Keys change too,
// but a key file keeps the fingerprints of its removed keys; see ListKeyFingerprints.
struct DirectoryIdentity {
  HostId host_id = 0;
  std::string host_name;                   // Only for messages: a host can be renamed.
  std::vector<uint64_t> key_fingerprints;  // Oldest first, and never empty.

  bool operator==(const DirectoryIdentity&) const = default;
};

// Fails with kConflict if the directory records another host id, or none of the fingerprints. A
// directory without a record passes. Blocking.
Result<> CheckDirectoryIdentity(FileSystem& file_system, const DirectoryIdentity& identity);
// Records `identity` durably and atomically. Earlier fingerprints stay, because the new keys may be
// a mistake that is then undone. Blocking.
Result<> SaveDirectoryIdentity(FileSystem& file_system, DirectoryIdentity identity);

}  // namespace coflow
