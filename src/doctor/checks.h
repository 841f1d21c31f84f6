// The checks of `coflow doctor`.
#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "coflow/client.h"
#include "doctor/prober.h"

namespace coflow {

enum class Severity : uint8_t { kOk, kWarning, kFailure };

struct Finding {
  std::string check;
  Severity severity = Severity::kOk;
  std::string message;
  std::string remedy;  // Empty if the severity is kOk.
};

using ProbeFunction = std::function<Result<ProbeResult>(const ProbeRequest&)>;

// Reachability, matching settings and keys, path MTU, and DSCP preservation. A peer is silent after
// `timeout`, in which it is probed several times.
Result<std::vector<Finding>> CheckPeers(std::span<const HostInfo> peers, const ProbeFunction& probe,
                                        Duration timeout);

// Compares the cluster file at `path` and its keys with what the daemon has loaded: `settings`, and
// `listing` from AdminCommand::kListHosts. Keeps in `hosts` only those that the file lists too.
Finding CheckClusterFile(const std::string& path, const nlohmann::json& listing,
                         const HostSettings& settings, std::vector<HostInfo>& hosts);

// The daemon's state and socket buffers, from the result of AdminCommand::kGetInfo.
std::vector<Finding> CheckDaemon(const nlohmann::json& info);

// Whether the host needs an operator: its history, its quarantine and its orphans; from the same
// result.
std::vector<Finding> CheckDurability(const nlohmann::json& info);

// What the host's network stack and its peers' releases do to the node; from the same result.
std::vector<Finding> CheckNetwork(const nlohmann::json& info);

// The use of the storage quota and of the coflow tables, and whether the disk can hold the quota.
std::vector<Finding> CheckCapacity(const nlohmann::json& info);

// Durability, free space and sync latency. Writes 128 KiB to an unnamed file.
std::vector<Finding> CheckDisk(const std::filesystem::path& data_directory);

}  // namespace coflow
