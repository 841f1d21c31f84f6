#include "net/address.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstring>

#include "absl/strings/ascii.h"
#include "base/error.h"

namespace coflow {
namespace {

constexpr size_t kMaxHostNameSize = 253;

bool IsHostNameCharacter(char character) {
  return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
}

Result<std::vector<SocketAddress>> LookUpName(const Endpoint& endpoint, int family, int flags) {
  if (const auto numeric = ParseNumericAddress(endpoint)) return std::vector{*numeric};
  const addrinfo hints{.ai_flags = flags, .ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(endpoint.host.c_str(), nullptr, &hints, &results); error != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve host name {:?}: {}", endpoint.host,
                     gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    SocketAddress address;
    std::memcpy(address.GetSockaddr(), result->ai_addr, result->ai_addrlen);
    addresses.push_back(address.WithPort(endpoint.port));
  }
  freeaddrinfo(results);
  return addresses;
}

}  // namespace

SocketAddress::SocketAddress(uint32_t ipv4, uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(ipv4)}};
  std::memcpy(&storage_, &address, sizeof address);
}

SocketAddress::SocketAddress(const in6_addr& ipv6, uint16_t port)
    : storage_{.sin6_family = AF_INET6, .sin6_port = htons(port), .sin6_addr = ipv6} {}

SocketAddress SocketAddress::WithPort(uint16_t port) const {
  SocketAddress address = *this;
  address.storage_.sin6_port = htons(port);
  return address;
}

SocketAddress SocketAddress::Unmap() const {
  if (GetFamily() != AF_INET6 || UsesIpv6Header()) return *this;
  return {ntohl(storage_.sin6_addr.s6_addr32[3]), GetPort()};
}

bool SocketAddress::IsLoopback() const {
  if (UsesIpv6Header()) return IN6_IS_ADDR_LOOPBACK(&storage_.sin6_addr);
  if (GetFamily() == AF_INET6) return Unmap().IsLoopback();
  sockaddr_in address{};
  std::memcpy(&address, &storage_, sizeof address);
  return ntohl(address.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

bool SocketAddress::UsesIpv6Header() const {
  return GetFamily() == AF_INET6 && !IN6_IS_ADDR_V4MAPPED(&storage_.sin6_addr);
}

std::optional<SocketAddress> ParseNumericAddress(const Endpoint& endpoint) {
  if (in_addr ipv4{}; inet_pton(AF_INET, endpoint.host.c_str(), &ipv4) == 1) {
    return SocketAddress(ntohl(ipv4.s_addr), endpoint.port);
  }
  if (in6_addr ipv6{}; inet_pton(AF_INET6, endpoint.host.c_str(), &ipv6) == 1) {
    return SocketAddress(ipv6, endpoint.port);
  }
  return std::nullopt;
}

Result<Endpoint> ParseEndpoint(std::string_view text) {
  const auto fail = [&](std::string_view cause) {
    return MakeError(ErrorCode::kInvalidArgument, "address {:?} {}", text, cause);
  };
  const bool has_brackets = text.starts_with('[');
  if (!has_brackets && std::ranges::count(text, ':') > 1) {
    return fail("needs brackets around an IPv6 address, as in [fd00::1]:7400");
  }
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || (has_brackets && text[colon - 1] != ']'))
    return fail("has no port; expected host:port");

  Endpoint endpoint{
      .host = std::string(has_brackets ? text.substr(1, colon - 2) : text.substr(0, colon))};
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), endpoint.port);
  if (error != std::errc() || end != text.end() || endpoint.port == 0) {
    return fail("needs a port from 1 to 65535");
  }
  const std::optional<SocketAddress> numeric = ParseNumericAddress(endpoint);
  if (has_brackets) {
    if (!numeric || !numeric->UsesIpv6Header()) return fail("is not a valid IPv6 address");
    return endpoint;
  }
  if (endpoint.host.empty() || endpoint.host.size() > kMaxHostNameSize ||
      !std::ranges::all_of(endpoint.host, IsHostNameCharacter)) {
    return fail("needs an IP address or a host name before the colon");
  }
  if (endpoint.host.find_first_not_of("0123456789.") == std::string::npos && !numeric) {
    return fail("is not a valid IPv4 address");
  }
  return endpoint;
}

std::optional<SocketAddress> ParseBindAddress(const std::string& text, uint16_t default_port) {
  const bool is_bracketed = text.starts_with('[') && text.ends_with(']');
  const Endpoint without_port{is_bracketed ? text.substr(1, text.size() - 2) : text, default_port};
  return ParseNumericAddress(ParseEndpoint(text).value_or(without_port));
}

Result<SocketAddress> ResolveInFamily(const Endpoint& endpoint, int family) {
  return LookUpName(endpoint, family, AI_V4MAPPED).map([](const auto& all) { return all.front(); });
}

Result<std::vector<SocketAddress>> ResolveAllInFamily(const Endpoint& endpoint, int family) {
  return LookUpName(endpoint, family, AI_V4MAPPED | AI_ALL);
}

bool IsLocalAddress(const SocketAddress& address) {
  const int descriptor = socket(address.GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return true;
  const SocketAddress any_port = address.WithPort(0);
  const bool is_local =
      bind(descriptor, any_port.GetSockaddr(), any_port.GetSize()) == 0 || errno != EADDRNOTAVAIL;
  close(descriptor);
  return is_local;
}

std::string FormatAddress(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(address.GetSockaddr(), address.GetSize(), host.data(), host.size(), nullptr, 0,
              NI_NUMERICHOST);
  return address.GetFamily() == AF_INET6 ? fmt::format("[{}]:{}", host.data(), address.GetPort())
                                         : fmt::format("{}:{}", host.data(), address.GetPort());
}

}  // namespace coflow
