// IPv4 endpoints.
#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>

#include "coflow/types.h"

namespace coflow {

// A resolved address and port, in host byte order. Port 0 means unknown.
struct SocketAddress {
  uint32_t ip = 0;
  uint16_t port = 0;

  bool operator==(const SocketAddress&) const = default;
};

// "host:port" as a user writes it; `host` is an IPv4 address or a host name.
struct Endpoint {
  std::string host;
  uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

Result<Endpoint> ParseEndpoint(std::string_view text);
// Blocks on the resolver if the host is a name.
Result<SocketAddress> ResolveEndpoint(const Endpoint& endpoint);

std::string FormatAddress(const SocketAddress& address);
sockaddr_in ConvertToSockaddr(const SocketAddress& address);
SocketAddress ConvertFromSockaddr(const sockaddr_in& address);

}  // namespace coflow
