#include "net/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <poll.h>
#include <unistd.h>

#include <bit>
#include <climits>
#include <cstring>

#include "base/error.h"

namespace coflow {
namespace {

SocketCalls kernel_calls;

// The kernel charges a datagram for its allocation: the packet and about 384 bytes of metadata,
// rounded up to a power of two, and a 256-byte sk_buff. UDP returns the charge of datagrams already
// read in steps of up to a quarter of the buffer.
uint64_t ComputeReceiveCapacity(uint64_t kernel_buffer_bytes, uint32_t mtu) {
  const uint64_t charged_bytes = std::bit_ceil(mtu + 384) + 256;
  const uint64_t datagram_count =
      std::max<uint64_t>(1, kernel_buffer_bytes * 3 / 4 / charged_bytes);
  return datagram_count * (mtu - kIpUdpBytes + kFramingBytes);
}

}  // namespace

int SocketCalls::SendMessages(int descriptor, mmsghdr* messages, unsigned count) {
  return sendmmsg(descriptor, messages, count, 0);
}

int SocketCalls::ReceiveMessages(int descriptor, mmsghdr* messages, unsigned count) {
  return recvmmsg(descriptor, messages, count, 0, nullptr);
}

int SocketCalls::SetOption(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof value);
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::Open(const LinkOptions& options) {
  std::unique_ptr<UdpSocket> socket(new UdpSocket(options));
  return socket->Configure(options).map([&] { return std::move(socket); });
}

UdpSocket::UdpSocket(const LinkOptions& options)
    : descriptor_(-1),
      calls_(options.socket_calls != nullptr ? *options.socket_calls : kernel_calls),
      log_warning_(options.log_warning) {}

UdpSocket::~UdpSocket() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<> UdpSocket::Configure(const LinkOptions& options) {
  const auto fail = [&](std::string_view action) {
    const char* cause = std::strerror(errno);
    return MakeError(ErrorCode::kUnavailable, "cannot {} UDP socket {}: {}", action,
                     FormatAddress(options.bind_address), cause);
  };
  const auto set_option = [&](int level, int name, int value) {
    return calls_.SetOption(descriptor_, level, name, value) == 0;
  };
  descriptor_ = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor_ < 0) return fail("create");
  // PROBE sets DF and ignores the path MTU learned from ICMP, which is unauthenticated.
  if (!set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE) ||
      !set_option(IPPROTO_IP, IP_RECVTOS, 1) ||
      (options.shaping && !set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1))) {
    return fail("configure");
  }
  // Both offloads are optional.
  supports_segmentation_ = set_option(SOL_UDP, UDP_SEGMENT, 0);
  set_option(SOL_UDP, UDP_GRO, 1);

  receive_capacity_ = ComputeReceiveCapacity(
      ResizeBuffer(SO_RCVBUF, "net.core.rmem_max", options.socket_buffer_bytes), options.mtu);
  ResizeBuffer(SO_SNDBUF, "net.core.wmem_max", options.socket_buffer_bytes);

  const sockaddr_in address = ConvertToSockaddr(options.bind_address);
  if (bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return fail("bind");
  }
  return {};
}

// The kernel caps the request at the sysctl, then doubles it for its bookkeeping; see socket(7).
uint64_t UdpSocket::ResizeBuffer(int option, std::string_view sysctl_name,
                                 uint64_t requested_bytes) const {
  const int request = static_cast<int>(std::min<uint64_t>(requested_bytes, INT_MAX / 2));
  calls_.SetOption(descriptor_, SOL_SOCKET, option, request);
  int doubled_bytes = 0;
  socklen_t size = sizeof doubled_bytes;
  getsockopt(descriptor_, SOL_SOCKET, option, &doubled_bytes, &size);
  if (doubled_bytes / 2 < request) {
    LogWarning(
        fmt::format("{0} caps the socket buffer at {1} bytes, below socket_buffer_bytes = {2}; "
                    "for full throughput run: sysctl -w {0}={2}",
                    sysctl_name, doubled_bytes / 2, request));
  }
  return doubled_bytes;
}

SocketAddress UdpSocket::GetBoundAddress() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &size);
  return ConvertFromSockaddr(address);
}

uint64_t UdpSocket::GetKernelDropCount() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  getsockopt(descriptor_, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_DROPS];
}

void UdpSocket::Wait(short events, std::chrono::milliseconds timeout) const {
  pollfd entry{.fd = descriptor_, .events = events};
  poll(&entry, 1, static_cast<int>(timeout.count()));
}

void UdpSocket::LogWarning(std::string_view message) const {
  if (log_warning_) log_warning_(message);
}

}  // namespace coflow
