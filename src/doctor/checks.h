// The checks of `coflow doctor`.
#pragma once

#include <filesystem>
#include <span>

#include "coflow/client.h"
#include "doctor/probe_client.h"

namespace coflow {

enum class Severity : uint8_t { kOk, kWarning, kFailure };

struct Finding {
  std::string check;
  Severity severity = Severity::kOk;
  std::string message;
  std::string remedy;  // Empty if the severity is kOk.
};

// An entry of AdminCommand::kListHosts.
struct LabelledHost {
  HostId id = 0;
  std::string name;
  std::string rack;  // Empty without a label.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LabelledHost, id, name, rack)

using HostReports = std::map<HostId, HostReport>;

// With fewer, some rack has most of a host's voters.
inline constexpr size_t kMinRackCount = 3;

bool HasRackLabels(std::span<const LabelledHost> hosts);
// Whether the stored data of `hosts` would survive the loss of any one rack. If HasRackLabels,
// `reports` has the local host and each other one that has responded.
std::vector<Finding> CheckRacks(std::span<const LabelledHost> hosts, const HostReports& reports,
                                HostId local_host);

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

// The services with stuck workers; from the same result. Empty if the host has no service.
std::vector<Finding> CheckServices(const nlohmann::json& info);

// The use of the storage quota and of the coflow tables, and whether the disk can hold the quota.
std::vector<Finding> CheckCapacity(const nlohmann::json& info);

// Durability, free space and sync latency. Writes 128 KiB to an unnamed file.
std::vector<Finding> CheckDisk(const std::filesystem::path& data_directory);

}  // namespace coflow
