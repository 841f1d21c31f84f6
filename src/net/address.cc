#include "net/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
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

}  // namespace

Result<Endpoint> ParseEndpoint(std::string_view text) {
  const auto fail = [&](std::string_view cause) {
    return MakeError(ErrorCode::kInvalidArgument, "address {:?} {}", text, cause);
  };
  if (std::ranges::count(text, ':') > 1) return fail("is IPv6; only IPv4 is supported");
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos) return fail("has no port; expected host:port");

  Endpoint endpoint{.host = std::string(text.substr(0, colon))};
  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), endpoint.port);
  if (error != std::errc() || end != text.end() || endpoint.port == 0) {
    return fail("needs a port from 1 to 65535");
  }
  if (endpoint.host.empty() || endpoint.host.size() > kMaxHostNameSize ||
      !std::ranges::all_of(endpoint.host, IsHostNameCharacter)) {
    return fail("needs an IPv4 address or a host name before the colon");
  }
  in_addr ip{};
  if (endpoint.host.find_first_not_of("0123456789.") == std::string::npos &&
      inet_pton(AF_INET, endpoint.host.c_str(), &ip) != 1) {
    return fail("is not a valid IPv4 address");
  }
  return endpoint;
}

Result<SocketAddress> ResolveEndpoint(const Endpoint& endpoint) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(endpoint.host.c_str(), nullptr, &hints, &results); error != 0) {
    return MakeError(ErrorCode::kUnavailable, "cannot resolve host name {:?}: {}", endpoint.host,
                     gai_strerror(error));
  }
  sockaddr_in address{};
  std::memcpy(&address, results->ai_addr, sizeof address);
  freeaddrinfo(results);
  return SocketAddress{ConvertFromSockaddr(address).ip, endpoint.port};
}

std::string FormatAddress(const SocketAddress& address) {
  return fmt::format("{}.{}.{}.{}:{}", address.ip >> 24, (address.ip >> 16) & 0xFF,
                     (address.ip >> 8) & 0xFF, address.ip & 0xFF, address.port);
}

sockaddr_in ConvertToSockaddr(const SocketAddress& address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

SocketAddress ConvertFromSockaddr(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

}  // namespace coflow
