// The daemon's datagram link. One thread, the event loop, calls every method:
//
//   link = OpenLink(options);  link->Attach(epoll_descriptor, kLinkToken);
//   loop:
//     wait for events until min(node_timeout, link_timeout)
//     link->Receive(now, end_time, events, [&](const ReceivedDatagram& datagram) {
//       node.HandleDatagram(now, {peer, boot_id, sequence}, datagram.plaintext); });
//     node_timeout = node.Poll(now);
//     link_timeout = link->Flush(Clock::now());
#pragma once

#include <sys/epoll.h>

#include <functional>
#include <memory>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "core/environment.h"
#include "net/address.h"
#include "net/impairments.h"
#include "net/keyring.h"
#include "net/name_resolver.h"
#include "net/port.h"

namespace coflow {

class CacheLineList;

inline constexpr uint32_t kMinMtu = 576;
inline constexpr uint32_t kMaxMtu = 65535;

// X(name, help) for each monotonic counter of a link.
#define COFLOW_LINK_COUNTERS(X)                                                                 \
  X(link_datagrams_sent, "Datagrams that the kernel accepted")                                  \
  X(link_bytes_sent, "UDP payload bytes that the kernel accepted")                              \
  X(link_datagrams_received, "Datagrams read from the socket")                                  \
  X(link_bytes_received, "UDP payload bytes read from the socket")                              \
  X(link_send_calls, "Send system calls")                                                       \
  X(link_receive_calls, "Receive system calls")                                                 \
  X(link_offloaded_batches, "Batches that an I/O thread sent or received")                      \
  X(link_merged_replies, "Replies of several datagrams that the link has reassembled")          \
  X(link_unauthenticated_datagrams, "Datagrams dropped for a bad envelope, key or host")        \
  X(link_version_mismatches, "Those of them that claimed another wire format version")          \
  X(link_socket_receive_drops, "Packets that the kernel dropped at the receive socket")         \
  X(link_socket_send_drops, "Datagrams dropped because the host's queue was full")              \
  X(link_send_errors, "Datagrams dropped for a send error or an unknown address")               \
  X(link_oversize_errors, "Datagrams dropped because they exceed the path MTU (EMSGSIZE)")      \
  X(link_egress_port_drops, "Shaping: datagrams tail-dropped at the host's egress port")        \
  X(link_ingress_port_drops, "Shaping: datagrams tail-dropped at the port that faces the host") \
  X(link_impairment_drops, "Shaping: datagrams dropped by loss, the path MTU or a partition")

struct LinkCounters {
#define COFLOW_DECLARE_COUNTER(name, help) uint64_t name = 0;
  COFLOW_LINK_COUNTERS(COFLOW_DECLARE_COUNTER)
#undef COFLOW_DECLARE_COUNTER
};

// The part of the options that can change at run time.
struct LinkPeers {
  // Indexed by HostId. Absent: not in the cluster. Port 0: a member whose name is not resolved yet.
  std::vector<std::optional<SocketAddress>> addresses;
  Keyring keyring;
  std::shared_ptr<NameResolver> resolver;  // Supplies later addresses; null without names.
  // Ids from this one on are accepted without an entry in `addresses`.
  HostId first_joiner_id = kUnknownHost;
};

struct ShapingOptions {
  PortOptions egress;
  PortOptions ingress;
  // A backlogged port releases datagrams in batches, each at most this late.
  Duration release_quantum = std::chrono::microseconds(250);
  uint64_t seed = 1;
  Impairments impairments;
};

struct SocketCalls;

// The DSCP of each queue.
struct DscpMap {
  std::array<uint8_t, kQueueCount> values{0, 8, 16, 24, 32, 40, 48, 56};
};

// How much longer than an IPv4 header the IP header of a socket at `address` can be.
inline uint32_t GetExtraIpHeaderBytes(const SocketAddress& address) {
  return address.GetFamily() == AF_INET6 ? 20 : 0;
}

struct LinkOptions {
  HostId host = 0;
  BootId boot_id = 0;  // Must be random: the sending key is derived from it.
  SocketAddress bind_address;
  LinkPeers peers;
  uint32_t mtu = 1500;  // Without the extra bytes of an IPv6 header.
  DscpMap dscp_map;
  uint64_t socket_buffer_bytes = 4 << 20;  // Requested, for each direction.
  // The most that start once the link is busy. The event loop keeps one of the process's CPUs.
  uint32_t io_thread_count = 4;
  std::optional<ShapingOptions> shaping;
  // Called rarely, from any thread.
  std::function<void(std::string_view)> log_warning;
  // Optional. Receive calls it with the claimed sender of a datagram, some time before the handler.
  std::function<void(HostId)> prefetch_peer;
  SocketCalls* socket_calls = nullptr;  // For tests; null for the kernel's.
};

// With `peer` kUnknownHost, it is a JoinRequest. If that is not authentic, `boot_id` is 0 and the
// plaintext is empty. All other datagrams are authentic.
struct ReceivedDatagram {
  HostId peer = kUnknownHost;
  uint8_t dscp = 0;
  bool is_join_response = false;  // The plaintext is a JoinResponse, which only a joiner accepts.
  SocketAddress source;
  BootId boot_id = 0;
  uint64_t sequence = 0;
  Bytes plaintext;  // Valid until the handler returns.
  Time arrival;     // In the socket; with shaping, out of the modelled switch port.
  // The rest is set by ReplyMerger. `sequence` is that of the first datagram.
  uint32_t datagram_count = 1;
  // The whole reply that ends `plaintext`, if it has its checksum. The handler may move from it.
  PayloadRef* verified_reply = nullptr;
};

enum class LinkLoad : uint8_t {
  kLight,
  kPartitioned,  // I/O threads receive.
  kSaturated,    // They do, and the event loop's thread is still short of CPU time.
};

class Link {
 public:
  using Handler = absl::FunctionRef<void(const ReceivedDatagram&)>;

  static constexpr uint64_t kTokenCount = 3;

  // Sends what was flushed to I/O threads, and stops them.
  virtual ~Link() = default;

  // Adds the link's descriptors to an epoll set, level-triggered, with kTokenCount consecutive
  // values of data.u64. Call once, before Receive.
  virtual Result<> Attach(int epoll_descriptor, uint64_t first_token) = 0;

  // See base/working_set.h.
  virtual void ListHotState(CacheLineList& /*list*/) const {}
  // A datagram for `peer` will probably follow.
  virtual void PrefetchPeer(HostId /*peer*/) const {}

  // Passes a bounded number of authenticated datagrams to `handler`, which may call the three
  // datagram methods. Call in every iteration; it costs no system call unless one of `events` is
  // the link's. It stops soon after `end_time`, but always makes progress.
  virtual void Receive(Time now, Time end_time, std::span<const epoll_event> events,
                       Handler handler) = 0;

  // As in Environment.
  virtual MutableBytes ReserveDatagram() = 0;
  virtual void CommitDatagram(const DatagramHeader& header, size_t size) = 0;
  // Sends a JoinRequest at once, from the link's own port. An error is as a loss.
  virtual void SendSealedDatagram(const SocketAddress& address, Bytes datagram) = 0;
  [[nodiscard]] virtual bool HasQueuedDatagrams(uint8_t /*queue*/) const { return false; }
  virtual void AdoptSourceAddress(HostId peer) = 0;
  virtual void RestoreConfiguredAddress(HostId peer) = 0;
  [[nodiscard]] virtual bool IsFromConfiguredAddress(HostId peer) const = 0;
  virtual bool RefreshAddress(HostId peer) = 0;

  // Sends what was committed. Returns when the next iteration is due at the latest, or kNever.
  virtual Time Flush(Time now) = 0;

  virtual LinkLoad MeasureLoad(Time /*now*/) { return LinkLoad::kLight; }
  // Those that Attach has added, in the order of their tokens. Unless the load is always light,
  // they may move to another set.
  [[nodiscard]] virtual std::vector<int> ListDescriptors() const { return {}; }
  // Call after each iteration, with the time that it took. Returns by how much the I/O threads have
  // been busier than the event loop, so that the sum is the time of the slower of the two.
  virtual Duration TakeExcessBusyTime(Duration /*loop_time*/) { return {}; }

  // An adopted address stays in use unless the peer's configured address changed.
  virtual void SetPeers(LinkPeers peers) = 0;
  // For a peer that is not in LinkPeers::addresses. Ignores a malformed `address`.
  virtual void SetPeerAddress(HostId peer, std::string_view address) = 0;
  // For a joiner that takes another id. `boot_id` must be new and random.
  virtual void SetIdentity(HostId host, BootId boot_id) = 0;
  // Replaces all impairments. Fails unless the link is shaped.
  virtual Result<> SetImpairments(const Impairments& impairments) = 0;

  [[nodiscard]] virtual LinkCounters GetCounters() const = 0;
  // For NodeOptions::socket_buffer_bytes.
  [[nodiscard]] virtual uint64_t GetReceiveCapacity() const = 0;
  [[nodiscard]] virtual SocketAddress GetBoundAddress() const = 0;
};

// Binds the socket. The link is shaped if `options.shaping` is set.
Result<std::unique_ptr<Link>> OpenLink(LinkOptions options);

}  // namespace coflow
