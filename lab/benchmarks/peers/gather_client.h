#pragma once

#include <cstring>

#include "base/payload.h"
#include "coflow/client.h"
#include "config/cluster_config.h"
#include "support.h"

namespace coflow {

// Returns a client of `host`'s daemon, or starts the host's node in this process.
inline std::unique_ptr<Client> OpenClient(const std::filesystem::path& cluster_file, HostId host,
                                          bool is_embedded) {
  if (is_embedded) {
    return CheckResult(Client::StartEmbedded({cluster_file, std::to_string(host)}),
                       "StartEmbedded");
  }
  const ClusterConfig config = CheckResult(LoadClusterConfig(cluster_file), "--cluster");
  const HostConfig host_config = CheckResult(config.GetEffectiveHost(host), "--cluster");
  return CheckResult(Client::Connect(host_config.socket_path), "Connect");
}

// The requests of the benchmarks start with the bytes of a trivially copyable value.
template <typename T>
Buffer EncodeRequest(const T& value, size_t size = sizeof(T)) {
  std::string bytes(size, 0);
  std::memcpy(bytes.data(), &value, sizeof value);
  return bytes;
}

template <typename T>
T DecodeRequest(const Request& request) {
  T value;
  const Bytes bytes = request.GetPayload().GetBytes();
  if (bytes.size() < sizeof value)
    ExitWithError(fmt::format("a request has only {} bytes", bytes.size()));
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace coflow
