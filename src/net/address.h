// IPv4 and IPv6 endpoints.
#pragma once

#include <netinet/in.h>

#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "coflow/types.h"

namespace coflow {

// A resolved address and port, in the kernel's representation. Port 0 means unknown.
class SocketAddress {
 public:
  static constexpr socklen_t kMaxSize = sizeof(sockaddr_in6);

  SocketAddress() : SocketAddress(INADDR_ANY, 0) {}
  SocketAddress(uint32_t ipv4, uint16_t port);  // Both in host byte order.
  SocketAddress(const in6_addr& ipv6, uint16_t port);

  [[nodiscard]] int GetFamily() const { return storage_.sin6_family; }
  [[nodiscard]] uint16_t GetPort() const { return ntohs(storage_.sin6_port); }
  [[nodiscard]] SocketAddress WithPort(uint16_t port) const;
  // The IPv4 form of an address that an IPv6 socket has mapped. Any other stays as it is.
  [[nodiscard]] SocketAddress Unmap() const;
  [[nodiscard]] bool IsLoopback() const;
  // False for IPv4, also in its mapped form on an IPv6 socket.
  [[nodiscard]] bool UsesIpv6Header() const;

  [[nodiscard]] const sockaddr* GetSockaddr() const {
    return reinterpret_cast<const sockaddr*>(&storage_);
  }
  // For a system call that writes up to kMaxSize bytes.
  sockaddr* GetSockaddr() { return reinterpret_cast<sockaddr*>(&storage_); }
  [[nodiscard]] socklen_t GetSize() const {
    return GetFamily() == AF_INET6 ? kMaxSize : sizeof(sockaddr_in);
  }

  bool operator==(const SocketAddress& other) const {
    return std::memcmp(&storage_, &other.storage_, sizeof storage_) == 0;
  }

 private:
  sockaddr_in6 storage_{};  // Or a sockaddr_in, whose family and port are at the same offsets.
};

// "host:port" as a user writes it; `host` is an IP address, without brackets, or a name.
struct Endpoint {
  std::string host;
  uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

Result<Endpoint> ParseEndpoint(std::string_view text);
// Absent if the host is a name.
std::optional<SocketAddress> ParseNumericAddress(const Endpoint& endpoint);
// An IP address alone, or with a port as in ParseEndpoint. Absent for any other text.
std::optional<SocketAddress> ParseBindAddress(const std::string& text, uint16_t default_port);
// Blocks on the resolver if the host is a name, which it looks up in `family`.
Result<SocketAddress> ResolveInFamily(const Endpoint& endpoint, int family);
// The same for all addresses of the name. With AF_INET6 they include the mapped IPv4 ones.
Result<std::vector<SocketAddress>> ResolveAllInFamily(const Endpoint& endpoint, int family);
inline Result<SocketAddress> ResolveEndpoint(const Endpoint& endpoint) {
  return ResolveInFamily(endpoint, AF_INET);
}

// Whether this machine has the IP address. True if that cannot be tested.
bool IsLocalAddress(const SocketAddress& address);

std::string FormatAddress(const SocketAddress& address);

}  // namespace coflow
