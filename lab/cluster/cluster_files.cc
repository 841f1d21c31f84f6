#include "cluster/cluster_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>
#include <set>

#include "config/key_file.h"
#include "ipc/descriptor.h"

namespace coflow {
namespace {

// An address of its own keeps other programs from taking the port of a daemon that is down.
std::string DrawLoopbackAddress() {
  std::random_device random;
  return fmt::format("127.{}.{}.{}", 1 + random() % 250, random() % 256, 1 + random() % 250);
}

// The ports are below Linux's default ephemeral range. Otherwise a daemon's further source ports
// could take the port of another daemon that is down.
Result<std::vector<uint16_t>> FindFreePorts(const std::string& host, uint32_t count) {
  constexpr uint32_t kFirstPort = 10'000;
  constexpr uint32_t kPortCount = 32'768 - kFirstPort;
  const auto address = ResolveEndpoint({host, 1});
  if (!address) return tl::unexpected(address.error());
  const uint32_t offset = std::random_device()() % kPortCount;
  std::vector<uint16_t> ports;
  for (uint32_t index = 0; index < kPortCount; ++index) {
    const SocketAddress bound = address->WithPort(kFirstPort + (offset + index) % kPortCount);
    const ipc::Descriptor udp(socket(address->GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (udp.Get() >= 0 && bind(udp.Get(), bound.GetSockaddr(), bound.GetSize()) == 0) {
      ports.push_back(bound.GetPort());
      if (ports.size() == count) return ports;
    } else if (errno != EADDRINUSE) {
      return ipc::MakeSystemError(errno, fmt::format("cannot find {} free ports", count));
    }
  }
  return ipc::MakeSystemError(EADDRINUSE, fmt::format("cannot find {} free ports", count));
}

HostLabels GenerateHostLabels(const LocalClusterOptions& options, uint32_t host) {
  if (options.rack_count == 0) return {};
  const uint32_t rack = host * options.rack_count / options.host_count;
  return {fmt::format("rack{}", rack),
          options.zone_count == 0
              ? ""
              : fmt::format("zone{}", rack * options.zone_count / options.rack_count)};
}

}  // namespace

Result<ClusterConfig> BuildTestConfig(const LocalClusterOptions& options,
                                      std::vector<std::string> machines) {
  if (options.host_count == 0 || options.host_count > kMaxTestHostCount) {
    return MakeError(ErrorCode::kInvalidArgument, "hosts must be 1 to {}, got {}",
                     kMaxTestHostCount, options.host_count);
  }
  if (options.rack_count > options.host_count) {
    return MakeError(ErrorCode::kInvalidArgument, "racks must be at most hosts ({}), got {}",
                     options.host_count, options.rack_count);
  }
  if (options.zone_count > options.rack_count) {
    return MakeError(ErrorCode::kInvalidArgument, "zones must be at most racks ({}), got {}",
                     options.rack_count, options.zone_count);
  }
  if (machines.empty()) machines.push_back(DrawLoopbackAddress());
  const uint32_t port_count = (options.host_count - 1) / machines.size() + 1;
  std::vector<uint16_t> ports;
  if (options.base_port == 0) {
    auto free_ports = FindFreePorts(machines.front(), port_count);
    if (!free_ports) return tl::unexpected(free_ports.error());
    ports = std::move(*free_ports);
  } else if (options.base_port + port_count - 1 > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "base_port {} leaves no room for {} ports",
                     options.base_port, port_count);
  }
  while (ports.size() < port_count) ports.push_back(options.base_port + ports.size());

  ClusterConfig config;
  config.node.allow_single_copy = options.host_count == 1;
  config.link_mbps = options.link_mbps;
  config.node.mtu = options.mtu;
  config.node.port_buffer_bytes = options.port_buffer_bytes;
  config.shaping.enabled = options.shape_links;
  for (uint32_t host = 0; host < options.host_count; ++host) {
    config.hosts.push_back({.id = static_cast<HostId>(host),
                            .name = fmt::format("host{}", host),
                            .address = fmt::format("{}:{}", machines[host % machines.size()],
                                                   ports[host / machines.size()]),
                            .labels = GenerateHostLabels(options, host)});
  }
  return config;
}

Result<std::filesystem::path> WriteClusterFiles(const ClusterConfig& config,
                                                const std::filesystem::path& directory) {
  const auto key = CreateKeyFile(GenerateKeyring(), directory / config.key_file);
  if (!key && key.error().code != ErrorCode::kConflict) return tl::unexpected(key.error());
  std::filesystem::path path = directory / "cluster.toml";
  return SaveClusterConfig(config, path).map([&] { return path; });
}

Result<> CreatePrivateDirectory(const std::filesystem::path& directory) {
  std::error_code ignored;  // mkdir reports the cause.
  std::filesystem::create_directories(directory.parent_path(), ignored);
  if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) {
    return ipc::MakeSystemError(errno, "cannot create " + directory.string());
  }
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "{} must be a directory that user {} owns and no other user can write",
                     directory.string(), geteuid());
  }
  return {};
}

Result<std::filesystem::path> CreateTemporaryDirectory(const std::filesystem::path& parent) {
  std::string path = parent / "coflow-XXXXXX";
  if (mkdtemp(path.data()) != nullptr) return path;
  return ipc::MakeSystemError(errno, "cannot create a directory in " + parent.string());
}

Result<std::vector<HostId>> ParseHostList(const std::string& text) {
  std::set<HostId> hosts;
  const std::vector<std::string> ranges = absl::StrSplit(text, ',');
  for (const std::string& range : ranges) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    uint32_t first = 0;
    uint32_t last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= kUnknownHost) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "hosts must be a list of ids such as 0,4-7, got \"{}\"", text);
    }
    while (first <= last) hosts.insert(first++);
  }
  return std::vector(hosts.begin(), hosts.end());
}

}  // namespace coflow
