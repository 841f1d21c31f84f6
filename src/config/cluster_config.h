// The cluster file; see docs/configuration.md.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/options.h"
#include "net/link.h"

namespace coflow {

inline constexpr size_t kMaxClusterFileBytes = 16 << 20;

// Empty and zero values inherit the cluster's; see ClusterConfig::GetEffectiveHost.
struct HostConfig {
  HostId id = 0;
  std::string name;
  std::string address;       // "host:port", for UDP.
  std::string bind_address;  // An IP address, with or without a port. Empty: from `address`.
  double link_mbps = 0;
  double ingress_limit_mbps = 0;
  std::string data_directory;
  std::string socket_path;
  std::string metrics_address;  // "host:port", for HTTP.
  HostLabels labels;            // `rack` and `zone` in the file.
  RecoveryId recovery_id = 0;

  bool operator==(const HostConfig&) const = default;
};

struct ShapingConfig {
  // Emulates each host's link_mbps and port buffer, and permits impairments. Off because it only
  // slows a real fabric; turn it on for test clusters. See journal/shaped-link.md.
  bool enabled = false;
  uint64_t egress_buffer_bytes = 4 << 20;  // A host's transmit queue, not a switch's buffer.
  Duration release_quantum = ShapingOptions().release_quantum;
  uint64_t seed = 1;
  Impairments impairments;  // The initial ones, without partitions.
};

struct ClusterConfig {
  std::string key_file = "cluster.key";
  std::set<HostId> removed_host_ids;  // See Membership::removed_hosts.
  // Defaults for the hosts.
  std::string bind_address;
  double link_mbps = 10'000;
  double ingress_limit_mbps = 0;
  std::string data_directory = "/var/lib/coflow";
  std::string socket_path = "/run/coflow/coflowd.sock";
  std::string metrics_address;  // Empty: no metrics server.

  uint32_t io_thread_count = 4;  // `io_threads` in the file.
  // The file sets mtu, port_buffer_bytes, socket_buffer_bytes (the requested size), initial_rtt,
  // the quotas, the retentions and `transport`. BuildNodeOptions fills in the rest.
  NodeOptions node;
  DscpMap dscp_map;
  std::map<uint32_t, double> share_weights;  // From [[users]]; see Membership.
  ShapingConfig shaping;
  std::vector<HostConfig> hosts;  // In file order.
  // This host, if it has joined without a cluster file. `hosts` is then empty. Not written.
  std::optional<HostConfig> joiner;

  // Relative paths start here: the directory of the loaded file. Not written.
  std::filesystem::path base_directory;

  // By name (in any letter case) or by decimal id. Errors are kNotFound.
  [[nodiscard]] Result<HostId> FindHostId(std::string_view name_or_id) const;
  // The host with inherited values filled in and paths joined to base_directory.
  [[nodiscard]] Result<HostConfig> GetEffectiveHost(HostId id) const;
  [[nodiscard]] std::filesystem::path GetKeyFilePath() const { return base_directory / key_file; }
};

// Errors start with "<file>:<line>: ".
Result<ClusterConfig> LoadClusterConfig(const std::filesystem::path& path);
Result<ClusterConfig> ParseClusterConfig(std::string_view text, const std::filesystem::path& path);

// Omits values that equal their defaults.
std::string FormatClusterConfig(const ClusterConfig& config);
// Validates `config`, then replaces the file atomically.
Result<> SaveClusterConfig(const ClusterConfig& config, const std::filesystem::path& path);

std::shared_ptr<Membership> BuildMembership(const ClusterConfig& config);
// Equal for two files that give the same hosts the same racks and zones; 0 without labels.
uint64_t ComputeLabelsDigest(const ClusterConfig& config);
// The caller still sets boot_id, clock_id, and socket_buffer_bytes from Link::GetReceiveCapacity.
Result<NodeOptions> BuildNodeOptions(const ClusterConfig& config, HostId host);

using WarningLogger = std::function<void(std::string_view)>;

// Loads the key file, and waits for up to a second for host names to resolve: on a reload, call it
// off the event loop. Slower names resolve in the background, and a failure is only a warning.
Result<LinkPeers> BuildLinkPeers(const ClusterConfig& config, HostId host,
                                 const WarningLogger& log_warning);
// The address that `host` would bind at a start, unless a socket at `bound_address` serves it too.
std::optional<SocketAddress> FindNewBindAddress(const ClusterConfig& config, const HostConfig& host,
                                                const LinkPeers& peers,
                                                const SocketAddress& bound_address);
// Calls BuildLinkPeers.
Result<LinkOptions> BuildLinkOptions(const ClusterConfig& config, HostId host, BootId boot_id,
                                     WarningLogger log_warning);

}  // namespace coflow
