// Look-ups in a cluster file, and its conversion to the options of the core and the link.
#include "config/cluster_config.h"

#include <algorithm>
#include <atomic>
#include <future>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "base/error.h"
#include "config/key_file.h"

namespace coflow {
namespace {

constexpr size_t kMaxResolverThreadCount = 16;

size_t ComputeIdLimit(const ClusterConfig& config) {
  size_t limit = 0;
  for (const HostConfig& host : config.hosts) limit = std::max<size_t>(limit, host.id + 1);
  return limit;
}

Result<SocketAddress> ResolveAddress(const HostConfig& host) {
  return ParseEndpoint(host.address).and_then(ResolveEndpoint);
}

// Names resolve concurrently, because each look-up can take a round trip or a timeout.
std::vector<Result<SocketAddress>> ResolveAddresses(const std::vector<HostConfig>& hosts) {
  std::vector<Result<SocketAddress>> addresses(hosts.size());
  std::atomic<size_t> next_index = 0;
  const auto resolve = [&] {
    for (size_t index = next_index++; index < hosts.size(); index = next_index++) {
      addresses[index] = ResolveAddress(hosts[index]);
    }
  };
  const size_t name_count = std::ranges::count_if(hosts, [](const HostConfig& host) {
    return host.address.find_first_not_of("0123456789.:") != std::string::npos;
  });
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < std::min(name_count, kMaxResolverThreadCount)) {
    workers.push_back(std::async(resolve));
  }
  resolve();
  for (const std::future<void>& worker : workers) worker.wait();
  return addresses;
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
  if (found == hosts.end()) {
    return MakeError(ErrorCode::kNotFound, "the cluster file has no host with id {}", id);
  }
  HostConfig host = *found;
  if (host.link_mbps == 0) host.link_mbps = link_mbps;
  if (host.ingress_limit_mbps == 0) host.ingress_limit_mbps = ingress_limit_mbps;
  if (host.data_directory.empty()) host.data_directory = data_directory;
  if (host.socket_path.empty()) host.socket_path = socket_path;
  if (host.metrics_address.empty()) host.metrics_address = metrics_address;
  host.data_directory = base_directory / host.data_directory;
  host.socket_path = base_directory / host.socket_path;
  return host;
}

std::shared_ptr<const Membership> BuildMembership(const ClusterConfig& config) {
  auto membership = std::make_shared<Membership>();
  membership->link_mbps.resize(ComputeIdLimit(config));
  for (const HostConfig& host : config.hosts) {
    membership->link_mbps[host.id] = host.link_mbps != 0 ? host.link_mbps : config.link_mbps;
  }
  return membership;
}

Result<NodeOptions> BuildNodeOptions(const ClusterConfig& config, HostId host) {
  return config.GetEffectiveHost(host).map([&](const HostConfig& effective) {
    NodeOptions options = config.node;
    options.host = host;
    options.membership = BuildMembership(config);
    options.ingress_limit_mbps = effective.ingress_limit_mbps;
    return options;
  });
}

Result<LinkPeers> BuildLinkPeers(const ClusterConfig& config, const WarningLogger& log_warning) {
  Result<Keyring> keyring = LoadKeyFile(config.GetKeyFilePath());
  if (!keyring) return tl::unexpected(keyring.error());
  LinkPeers peers{.keyring = std::move(*keyring)};
  peers.addresses.resize(ComputeIdLimit(config));
  const std::vector<Result<SocketAddress>> addresses = ResolveAddresses(config.hosts);
  std::vector<std::string_view> failures;
  for (size_t index = 0; index < addresses.size(); ++index) {
    peers.addresses[config.hosts[index].id] = addresses[index].value_or(SocketAddress{});
    if (!addresses[index]) failures.push_back(addresses[index].error().message);
  }
  if (!failures.empty() && log_warning) {
    log_warning(fmt::format("{} of {} hosts have no address until they greet this one; first: {}",
                            failures.size(), addresses.size(), failures.front()));
  }
  return peers;
}

Result<LinkOptions> BuildLinkOptions(const ClusterConfig& config, HostId host, BootId boot_id,
                                     WarningLogger log_warning) {
  const Result<HostConfig> effective = config.GetEffectiveHost(host);
  const Result<SocketAddress> bind_address = effective.and_then(ResolveAddress);
  if (!bind_address) return tl::unexpected(bind_address.error());
  Result<LinkPeers> peers = BuildLinkPeers(config, log_warning);
  if (!peers) return tl::unexpected(peers.error());

  LinkOptions options{.host = host,
                      .boot_id = boot_id,
                      .bind_address = *bind_address,
                      .peers = std::move(*peers),
                      .mtu = config.node.mtu,
                      .socket_buffer_bytes = config.node.socket_buffer_bytes,
                      .io_thread_count = config.io_thread_count,
                      .log_warning = std::move(log_warning)};
  if (config.shaping.enabled) options.shaping = BuildShapingOptions(config, *effective);
  return options;
}

}  // namespace coflow
