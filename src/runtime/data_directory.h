// The runtime's care of its data directory: whose it is, and whether its disk works.
#pragma once

#include "config/cluster_config.h"
#include "store/disk_store.h"

namespace coflow {

// A scan of the log waits for the device much more than for a CPU.
inline constexpr size_t kRecoveryThreadCount = 16;

// Locks the directory at `path` for `host`. Fails if its identity is that of another host or
// cluster. Without an identity, OpenStore checks the host. Blocking.
Result<std::shared_ptr<FileSystem>> OpenDataDirectory(const std::string& path,
                                                      const HostConfig& host,
                                                      const Keyring& keyring);

// Fails if `record` shows that the directory at `path` is another host's. Formats 1 and 2 have no
// identity, and name their host only as the lead of its coflows.
Result<> CheckRecordHost(const std::string& path, HostId host_id, Bytes record);

// Records the keys that `host` now uses. A failure is only logged: a full disk must not prevent the
// start that would free it. Blocking.
void RecordDirectoryOwner(FileSystem& file_system, const HostConfig& host, const Keyring& keyring);

// Logs when the store starts to fail or stall, and when it works again.
class StoreHealthLogger {
 public:
  // Call it after the executor's completions.
  void LogChanges(const DiskStore& store);

 private:
  std::string logged_problem_;  // Empty while the store is healthy.
};

// What keeps the store from making writes durable now, if anything.
std::optional<std::string> DescribeStoreProblem(const DiskStore& store);

// The largest log segment for the file system of `directory`.
uint64_t ChooseSegmentSize(const std::filesystem::path& directory);

}  // namespace coflow
