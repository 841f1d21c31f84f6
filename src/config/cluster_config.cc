// Look-ups in a cluster file, and its conversion to the options of the core and the link.
#include "config/cluster_config.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "base/error.h"
#include "base/payload.h"
#include "config/key_file.h"

namespace coflow {
namespace {

constexpr Duration kResolverWait = std::chrono::seconds(1);

size_t ComputeIdLimit(const ClusterConfig& config) {
  size_t limit = 0;
  for (const HostConfig& host : config.hosts) limit = std::max<size_t>(limit, host.id + 1);
  return limit;
}

// The address that `host` binds, as far as the file states it. For a name it is the wildcard: that
// of IPv6, which also serves IPv4, if any host has an IPv6 address.
SocketAddress GetStatedBindAddress(const ClusterConfig& config, const HostConfig& host) {
  const Endpoint endpoint = ParseEndpoint(host.address).value_or(Endpoint{});
  if (const auto address = ParseBindAddress(host.bind_address, endpoint.port)) return *address;
  if (const auto address = ParseNumericAddress(endpoint)) return *address;
  const bool has_ipv6 = std::ranges::any_of(
      config.hosts, [](const HostConfig& other) { return other.address.starts_with('['); });
  return has_ipv6 ? SocketAddress(in6addr_any, endpoint.port)
                  : SocketAddress(INADDR_ANY, endpoint.port);
}

// A name's own address is preferred to the wildcard, unless peers could not reach it: Debian maps a
// machine's own name to 127.0.1.1.
SocketAddress ChooseBindAddress(const ClusterConfig& config, const HostConfig& host,
                                const LinkPeers& peers) {
  if (config.joiner) return GetStatedBindAddress(config, host);
  const SocketAddress own = peers.addresses[host.id].value_or(SocketAddress{});
  const bool is_reachable =
      !own.IsLoopback() || std::ranges::all_of(peers.addresses, [](const auto& peer) {
        return !peer || peer->IsLoopback();
      });
  return host.bind_address.empty() && own.GetPort() != 0 && is_reachable
             ? own
             : GetStatedBindAddress(config, host);
}

ShapingOptions BuildShapingOptions(const ClusterConfig& config, const HostConfig& host) {
  const ShapingConfig& shaping = config.shaping;
  const uint64_t buffer_bytes = config.node.port_buffer_bytes;
  return {.egress = {host.link_mbps, shaping.egress_buffer_bytes},
          .ingress = {host.link_mbps, buffer_bytes},
          .release_quantum = shaping.release_quantum,
          .seed = (shaping.seed << 16) + host.id,
          .impairments = shaping.impairments};
}

}  // namespace

Result<HostId> ClusterConfig::FindHostId(std::string_view name_or_id) const {
  const std::string text(name_or_id);
  int id = -1;
  if (!absl::SimpleAtoi(text, &id)) id = -1;
  for (const HostConfig& host : hosts) {
    if (host.id == id || absl::EqualsIgnoreCase(host.name, text)) return host.id;
  }
  return MakeError(ErrorCode::kNotFound, "the cluster file has no host with the name or id {:?}",
                   name_or_id);
}

Result<HostConfig> ClusterConfig::GetEffectiveHost(HostId id) const {
  const auto found = std::ranges::find(hosts, id, &HostConfig::id);
  if (found == hosts.end() && !joiner) {
    return MakeError(ErrorCode::kNotFound, "the cluster file has no host with id {}", id);
  }
  HostConfig host = joiner ? *joiner : *found;
  if (host.bind_address.empty()) host.bind_address = bind_address;
  if (host.link_mbps == 0) host.link_mbps = link_mbps;
  if (host.ingress_limit_mbps == 0) host.ingress_limit_mbps = ingress_limit_mbps;
  if (host.data_directory.empty()) host.data_directory = data_directory;
  if (host.socket_path.empty()) host.socket_path = socket_path;
  if (host.metrics_address.empty()) host.metrics_address = metrics_address;
  host.data_directory = base_directory / host.data_directory;
  host.socket_path = base_directory / host.socket_path;
  return host;
}

std::shared_ptr<Membership> BuildMembership(const ClusterConfig& config) {
  auto membership = std::make_shared<Membership>();
  membership->link_mbps.resize(ComputeIdLimit(config));
  std::vector<HostLabels> labels(membership->link_mbps.size());
  for (const HostConfig& host : config.hosts) {
    membership->link_mbps[host.id] = host.link_mbps != 0 ? host.link_mbps : config.link_mbps;
    labels[host.id] = host.labels;
    if (host.recovery_id != 0) membership->recovery_ids[host.id] = host.recovery_id;
  }
  membership->domains = FailureDomains(labels);
  membership->share_weights = config.share_weights;
  membership->removed_hosts = config.removed_host_ids;
  return membership;
}

uint64_t ComputeLabelsDigest(const ClusterConfig& config) {
  uint64_t digest = 0;
  for (const HostConfig& host : config.hosts) {
    if (host.labels == HostLabels{}) continue;
    const std::string text =
        absl::AsciiStrToLower(fmt::format("{} {} {}", host.id, host.labels.rack, host.labels.zone));
    digest += ComputeChecksum(std::as_bytes(std::span(text)));
  }
  return digest;
}

Result<NodeOptions> BuildNodeOptions(const ClusterConfig& config, HostId host) {
  return config.GetEffectiveHost(host).map([&](const HostConfig& effective) {
    NodeOptions options = config.node;
    options.host = host;
    options.extra_ip_header_bytes = GetExtraIpHeaderBytes(GetStatedBindAddress(config, effective));
    options.mtu -= options.extra_ip_header_bytes;
    options.membership = BuildMembership(config);
    options.identity = {effective.name, effective.address, effective.labels};
    if (config.joiner) options.joiner_link_mbps = effective.link_mbps;
    options.ingress_limit_mbps = effective.ingress_limit_mbps;
    return options;
  });
}

Result<LinkPeers> BuildLinkPeers(const ClusterConfig& config, HostId host,
                                 const WarningLogger& log_warning) {
  Result<Keyring> keyring = LoadKeyFile(config.GetKeyFilePath());
  if (!keyring) return tl::unexpected(keyring.error());
  LinkPeers peers{.keyring = std::move(*keyring),
                  .first_joiner_id = config.joiner ? HostId{0} : kFirstJoinerId};
  peers.addresses.resize(ComputeIdLimit(config));
  std::map<HostId, Endpoint> names;
  for (const HostConfig& peer : config.hosts) {
    const Result<Endpoint> endpoint = ParseEndpoint(peer.address);
    if (!endpoint) return tl::unexpected(endpoint.error());
    const std::optional<SocketAddress> address = ParseNumericAddress(*endpoint);
    peers.addresses[peer.id] = address.value_or(SocketAddress{});
    if (!address) names[peer.id] = *endpoint;
  }
  if (names.empty()) return peers;
  peers.resolver = std::make_shared<NameResolver>(
      names,
      GetStatedBindAddress(config, config.GetEffectiveHost(host).value_or(HostConfig{}))
          .GetFamily(),
      log_warning);
  peers.resolver->WaitUntilIdle(kResolverWait);
  for (const auto& [id, address] : peers.resolver->TakeAddresses()) peers.addresses[id] = address;
  return peers;
}

std::optional<SocketAddress> FindNewBindAddress(const ClusterConfig& config, const HostConfig& host,
                                                const LinkPeers& peers,
                                                const SocketAddress& bound_address) {
  // A failed look-up of the host's name is no change of its address.
  if (config.joiner || peers.addresses[host.id].value_or(SocketAddress{}).GetPort() == 0)
    return std::nullopt;
  const uint16_t port = bound_address.GetPort();
  const SocketAddress address = ChooseBindAddress(config, host, peers).WithPort(port);
  const bool is_covered =
      bound_address == address || bound_address == SocketAddress(in6addr_any, port) ||
      (bound_address == SocketAddress(INADDR_ANY, port) && address.GetFamily() == AF_INET);
  return is_covered ? std::nullopt : std::optional(address);
}

Result<LinkOptions> BuildLinkOptions(const ClusterConfig& config, HostId host, BootId boot_id,
                                     WarningLogger log_warning) {
  Result<LinkPeers> peers = BuildLinkPeers(config, host, log_warning);
  if (!peers) return tl::unexpected(peers.error());
  const Result<HostConfig> effective = config.GetEffectiveHost(host);
  if (!effective) return tl::unexpected(effective.error());
  const SocketAddress bind_address = ChooseBindAddress(config, *effective, *peers);

  LinkOptions options{.host = host,
                      .boot_id = boot_id,
                      .bind_address = bind_address,
                      .peers = std::move(*peers),
                      .mtu = config.node.mtu - GetExtraIpHeaderBytes(bind_address),
                      .dscp_map = config.dscp_map,
                      .socket_buffer_bytes = config.node.socket_buffer_bytes,
                      .io_thread_count = config.io_thread_count,
                      .log_warning = std::move(log_warning)};
  if (config.shaping.enabled) options.shaping = BuildShapingOptions(config, *effective);
  return options;
}

}  // namespace coflow
