#include "net/udp_socket.h"

#include <absl/cleanup/cleanup.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <bit>
#include <climits>
#include <cstring>

#include "base/error.h"
#include "net/envelope.h"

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

// The port of a shaped link needs all datagrams in the order of their arrival.
std::optional<uint8_t> FindQueryDscp(const LinkOptions& options) {
  const auto& dscps = options.dscp_map.values;
  if (options.shaping || dscps[kQueryQueue] == dscps[kControlQueue]) return std::nullopt;
  return dscps[kQueryQueue];
}

// Returns `socket_index` for `dscp`, and otherwise 0. The first 16 bits of an IPv4 header end with
// the DSCP and 2 bits of ECN; those of an IPv6 header have 4 further bits.
std::vector<sock_filter> BuildDscpFilter(uint8_t dscp, uint32_t socket_index) {
  constexpr uint32_t kIpv6Prefix = 6 << 12;
  return {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, static_cast<uint32_t>(SKF_NET_OFF)),
          BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kIpv6Prefix, 0, 1),
          BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
          BPF_STMT(BPF_ALU | BPF_AND | BPF_K, 0xFC),
          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, uint32_t{dscp} << 2, 0, 1),
          BPF_STMT(BPF_RET | BPF_K, socket_index),
          BPF_STMT(BPF_RET | BPF_K, 0)};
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

uid_t SocketCalls::GetUserId() { return geteuid(); }

Result<std::unique_ptr<UdpSocket>> UdpSocket::Open(const LinkOptions& options,
                                                   size_t partition_count) {
  std::unique_ptr<UdpSocket> socket(new UdpSocket(options));
  return socket->Configure(options, partition_count).map([&] { return std::move(socket); });
}

UdpSocket::UdpSocket(const LinkOptions& options)
    : address_(options.bind_address),
      buffer_bytes_(static_cast<int>(std::min<uint64_t>(options.socket_buffer_bytes, INT_MAX / 2))),
      query_dscp_(FindQueryDscp(options)),
      calls_(options.socket_calls != nullptr ? *options.socket_calls : kernel_calls),
      log_warning_(options.log_warning) {}

UdpSocket::~UdpSocket() {
  for (const auto sockets : {std::span<BoundSocket>(send_sockets_), std::span(spare_sockets_),
                             std::span(receive_sockets_)}) {
    for (BoundSocket& socket : sockets) {
      socket.fork_guard.Reset();
      if (socket.descriptor >= 0) close(socket.descriptor);
    }
  }
}

tl::unexpected<Error> UdpSocket::MakeSocketError(std::string_view action) const {
  const char* cause = std::strerror(errno);
  return MakeError(ErrorCode::kUnavailable, "cannot {} UDP socket {}: {}", action,
                   FormatAddress(address_), cause);
}

Result<int> UdpSocket::OpenSocket(uint16_t port, std::initializer_list<Option> options) const {
  const int descriptor = socket(address_.GetFamily(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return MakeSocketError("create");
  absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  // An IPv6 socket needs the IPv4 options too, for its IPv4 peers.
  const auto set_option = [&](const Option& option) {
    return (option.level == IPPROTO_IPV6 && address_.GetFamily() != AF_INET6) ||
           calls_.SetOption(descriptor, option.level, option.name, option.value) == 0;
  };
  if (!set_option({IPPROTO_IPV6, IPV6_V6ONLY, 0}) || !std::ranges::all_of(options, set_option))
    return MakeSocketError("configure");
  // Optional. The kernel's receive offload can consult any socket of the port.
  set_option({SOL_UDP, UDP_GRO, 1});
  const SocketAddress address = address_.WithPort(port);
  if (bind(descriptor, address.GetSockaddr(), address.GetSize()) != 0)
    return MakeSocketError("bind");
  std::move(close_descriptor).Cancel();
  return descriptor;
}

uint16_t UdpSocket::SharePort(int descriptor) const {
  calls_.SetOption(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
  SocketAddress address;
  socklen_t size = SocketAddress::kMaxSize;
  getsockname(descriptor, address.GetSockaddr(), &size);
  return address.GetPort();
}

// The first one binds without SO_REUSEPORT, so that it fails if another node has the port.
Result<> UdpSocket::AddReceiveSocket() {
  return OpenSocket(address_.GetPort(), {{SOL_SOCKET, SO_REUSEPORT, !receive_sockets_.empty()},
                                         {SOL_SOCKET, SO_RCVBUF, buffer_bytes_},
                                         {SOL_SOCKET, SO_TIMESTAMPNS, 1},
                                         {IPPROTO_IP, IP_RECVTOS, 1},
                                         {IPPROTO_IPV6, IPV6_RECVTCLASS, 1}})
      .map([&](int descriptor) {
        receive_sockets_.push_back({.descriptor = descriptor, .fork_guard = ForkGuard(descriptor)});
      });
}

// The program gets the UDP payload, and returns the index of a socket; see socket(7). A load beyond
// the payload ends it with 0.
Result<> UdpSocket::SetPartitioned(bool is_partitioned) {
  std::vector<sock_filter> filter{BPF_STMT(BPF_RET | BPF_K, 0)};
  if (is_partitioned) {
    filter = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kEnvelopeHostOffset),
              BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, static_cast<uint32_t>(GetPartitionCount())),
              BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, kFirstPartitionIndex),
              BPF_STMT(BPF_RET | BPF_A, 0)};
  } else if (query_dscp_) {
    filter = BuildDscpFilter(*query_dscp_, kQueryIndex);
  }
  const sock_fprog program{.len = static_cast<uint16_t>(filter.size()), .filter = filter.data()};
  if (setsockopt(GetDescriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) !=
      0)
    return MakeSocketError("configure");
  return {};
}

Result<> UdpSocket::Configure(const LinkOptions& options, size_t partition_count) {
  Result<> result = AddReceiveSocket();
  if (!result) return result;
  send_sockets_[0].port = SharePort(GetDescriptor());
  address_ = address_.WithPort(send_sockets_[0].port);
  // A closed socket's index goes to the last one, whenever a child process has closed it too. So
  // those that can be replaced must come last.
  while (result && receive_sockets_.size() < kFirstPartitionIndex + partition_count)
    result = AddReceiveSocket();
  if (result) result = ReplaceSendSocket(0);
  // The kernel accepts a program only once a second socket has formed the port's group.
  if (result) result = SetPartitioned(false);
  if (!result) return result;
  if (calls_.GetUserId() == 0) OpenSpareSockets();
  receive_capacity_ = ComputeReceiveCapacity(ReadReceiveBufferSize(), options.mtu);
  supports_segmentation_ = calls_.SetOption(GetSendDescriptor(0), SOL_UDP, UDP_SEGMENT, 0) == 0;
  return {};
}

Result<int> UdpSocket::OpenSendSocket(uint16_t port) const {
  // PMTUDISC_PROBE sets DF and ignores the path MTU learned from ICMP, which is unauthenticated.
  // RECVERR makes a send fail if the qdisc drops it. It also queues ICMP errors, which are never
  // read, so the receive buffer is as small as possible.
  // With SO_REUSEPORT, the kernel could choose an ephemeral port that another socket has.
  return OpenSocket(port, {{SOL_SOCKET, SO_REUSEPORT, port != 0},
                           {SOL_SOCKET, SO_SNDBUF, buffer_bytes_},
                           {SOL_SOCKET, SO_RCVBUF, 0},
                           {IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE},
                           {IPPROTO_IP, IP_RECVERR, 1},
                           {IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE},
                           {IPPROTO_IPV6, IPV6_RECVERR, 1}});
}

// Only one user's sockets can share a port, so after setuid no further one can be bound.
void UdpSocket::OpenSpareSockets() {
  // The kernel queues up to half of a default send buffer for each dead neighbour.
  constexpr size_t kSpareSocketCount = 32;
  const uint16_t port = address_.GetPort();
  while (spare_sockets_.size() < kSpareSocketCount) {
    const Result<int> descriptor = OpenSendSocket(port);
    if (!descriptor) return;
    spare_sockets_.push_back({*descriptor, port, ForkGuard(*descriptor)});
  }
}

Result<> UdpSocket::ReplaceSendSocket(uint8_t port_index) {
  BoundSocket& socket = send_sockets_[port_index];
  const Result<int> descriptor = OpenSendSocket(socket.port);
  if (!descriptor) {
    if (port_index != 0 || spare_sockets_.empty()) return tl::unexpected(descriptor.error());
    std::swap(socket, spare_sockets_.front());
    std::rotate(spare_sockets_.begin(), spare_sockets_.begin() + 1, spare_sockets_.end());
    return {};
  }
  if (socket.port == 0) socket.port = SharePort(*descriptor);
  socket.fork_guard = ForkGuard(*descriptor);
  if (socket.descriptor >= 0) close(socket.descriptor);
  socket.descriptor = *descriptor;
  return {};
}

// The kernel caps the request at the sysctl, then doubles it for its bookkeeping; see socket(7).
uint64_t UdpSocket::ReadReceiveBufferSize() const {
  int doubled_bytes = 0;
  socklen_t size = sizeof doubled_bytes;
  getsockopt(GetDescriptor(), SOL_SOCKET, SO_RCVBUF, &doubled_bytes, &size);
  if (doubled_bytes / 2 < buffer_bytes_) {
    LogWarning(fmt::format(
        "net.core.rmem_max caps the socket buffer at {0} bytes, below socket_buffer_bytes = {1}; "
        "for full throughput run: sysctl -w net.core.rmem_max={1}",
        doubled_bytes / 2, buffer_bytes_));
  }
  return doubled_bytes;
}

uint64_t UdpSocket::GetKernelDropCount() const {
  uint64_t count = 0;
  for (const BoundSocket& socket : receive_sockets_) {
    std::array<uint32_t, SK_MEMINFO_VARS> values{};
    socklen_t size = sizeof values;
    getsockopt(socket.descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
    count += values[SK_MEMINFO_DROPS];
  }
  return count;
}

void UdpSocket::LogWarning(std::string_view message) const {
  if (log_warning_) log_warning_(message);
}

}  // namespace coflow
