#include "grpc_bridge/backend_target.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

namespace coflow {
namespace {

// A server whose machine or link is lost sends no FIN or RST. Its connections fail once it has
// acknowledged nothing for this long. The kernel of a server that only hangs still acknowledges.
// TCP_USER_TIMEOUT is unsuitable: it also fails a zero window whose probes are acknowledged.
constexpr uint32_t kBackendAckTimeoutMs = 8000;
constexpr int kBackendKeepaliveSeconds = 2;
constexpr int kBackendProbeCount = 3;
constexpr uint32_t kMaxBackendRttMs = 500;

Result<ipc::Descriptor> ConnectTcpSocket(const SocketAddress& address, Time deadline) {
  ipc::Descriptor connection(
      socket(address.GetFamily(), SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  int error_number = 0;
  if (!connection.IsOpen() ||
      connect(connection.Get(), address.GetSockaddr(), address.GetSize()) != 0)
    error_number = errno;
  if (error_number == EINPROGRESS) {
    error_number = ETIMEDOUT;
    socklen_t size = sizeof error_number;
    if (ipc::WaitForSocket(connection.Get(), POLLOUT, deadline))
      getsockopt(connection.Get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  }
  if (error_number != 0)
    return ipc::MakeSystemError(error_number, "cannot connect to " + FormatAddress(address));
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(connection.Get(), level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, kBackendProbeCount);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kBackendKeepaliveSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kBackendKeepaliveSeconds);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  return connection;
}

// All zero for a Unix socket.
tcp_info GetTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info : tcp_info{};
}

}  // namespace

void AbortIfUnacknowledged(int socket) {
  const tcp_info info = GetTcpInfo(socket);
  // The times are ages in milliseconds. Window probes back off, so an old ACK alone proves nothing.
  const bool has_unacknowledged_data = info.tcpi_last_data_sent >= kMaxBackendRttMs &&
                                       info.tcpi_last_data_sent < info.tcpi_last_ack_recv &&
                                       info.tcpi_unacked > 0;
  if (info.tcpi_last_ack_recv >= kBackendAckTimeoutMs &&
      (has_unacknowledged_data || info.tcpi_probes >= kBackendProbeCount))
    AbortConnection(socket);
}

bool IsConnectionSilent(int socket) {
  return GetTcpInfo(socket).tcpi_last_ack_recv >= kBackendAckTimeoutMs;
}

void AbortConnection(int socket) {
  const linger discard_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &discard_on_close, sizeof discard_on_close);
  shutdown(socket, SHUT_RDWR);
}

Result<BackendTarget> BackendTarget::Parse(std::string_view text) {
  const auto remove_prefix = [rest = text](std::string_view prefix) {
    return rest.starts_with(prefix) ? rest.substr(prefix.size()) : std::string_view();
  };
  BackendTarget target;
  target.socket_path_ = remove_prefix(text.starts_with("unix:///") ? "unix://" : "unix:");
  Result<> parsed;
  if (!target.socket_path_.empty()) {
    parsed = ipc::MakeSocketAddress(target.socket_path_).map([](const sockaddr_un& /*address*/) {});
  } else {
    target.authority_ = text.starts_with("dns:///") ? remove_prefix("dns:///") : text;
    parsed = ParseEndpoint(target.authority_).map([&](Endpoint endpoint) {
      target.endpoint_ = std::move(endpoint);
    });
  }
  if (parsed) return target;
  return MakeError(ErrorCode::kInvalidArgument,
                   "backend must be HOST:PORT or unix:PATH, got {:?}: {}", text,
                   parsed.error().message);
}

Result<ipc::Descriptor> BackendTarget::Connect(Time deadline) const {
  if (!socket_path_.empty()) return ipc::ConnectSocket(socket_path_, deadline - Clock::now());
  const auto addresses = ResolveAllInFamily(endpoint_, AF_UNSPEC);
  if (!addresses) return tl::unexpected(addresses.error());
  Result<ipc::Descriptor> connection;
  for (const SocketAddress& address : *addresses) {
    connection = ConnectTcpSocket(address, deadline);
    if (connection) break;
  }
  return connection;
}

}  // namespace coflow
