// The key and the cluster file of a test cluster.
#pragma once

#include "cluster/local_cluster.h"
#include "config/cluster_config.h"

namespace coflow {

inline constexpr uint32_t kMaxTestHostCount = 10'000;

// Host i is on machine i mod the machine count, at base_port + i / the machine count. Without
// `machines`, the hosts share a random loopback address.
Result<ClusterConfig> BuildTestConfig(const LocalClusterOptions& options,
                                      std::vector<std::string> machines = {});

// Writes `directory`/cluster.toml, and a key unless there is one. Returns the former's path.
Result<std::filesystem::path> WriteClusterFiles(const ClusterConfig& config,
                                                const std::filesystem::path& directory);

// Creates `directory` with mode 0700. An existing one must be writable only by this user.
Result<> CreatePrivateDirectory(const std::filesystem::path& directory);
Result<std::filesystem::path> CreateTemporaryDirectory(const std::filesystem::path& parent);

// Parses a list such as "0,4-7".
Result<std::vector<HostId>> ParseHostList(const std::string& text);

}  // namespace coflow
