// The link's UDP sockets: two that receive, the partitions that receive in their place under load,
// and others that only send. The first of those shares the port; the rest open ephemeral ports at
// their first use (see kSourcePortCount).
//
// The *query socket* receives the DSCP of kQueryQueue, and the *main socket* all else. So requests
// do not wait behind the replies of this host's own gathers, as in a switch. See
// journal/gather-latency.md.
//
// A datagram counts against its socket's send buffer until the device has sent it, so datagrams
// that wait for the link-layer address of a dead host can fill the buffer for seconds. A socket
// that only sends can then be replaced. See journal/dead-neighbours.md.
#pragma once

#include <sys/socket.h>

#include <atomic>

#include "base/fork_guard.h"
#include "base/queues.h"
#include "base/working_set.h"
#include "net/link.h"

namespace coflow {

// The system calls that tests replace to inject failures. The defaults call the kernel.
struct SocketCalls {
  virtual ~SocketCalls() = default;
  virtual int SendMessages(int descriptor, mmsghdr* messages, unsigned count);
  virtual int ReceiveMessages(int descriptor, mmsghdr* messages, unsigned count);
  virtual int SetOption(int descriptor, int level, int name, int value);
  virtual uid_t GetUserId();
};

// A counter that one thread at a time increments, and that any thread reads.
class SharedCounter {
 public:
  void Add(uint64_t amount) { value_.store(Get() + amount, std::memory_order_relaxed); }
  [[nodiscard]] uint64_t Get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

class UdpSocket {
 public:
  static Result<std::unique_ptr<UdpSocket>> Open(const LinkOptions& options,
                                                 size_t partition_count = 0);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket();

  [[nodiscard]] int GetDescriptor() const { return receive_sockets_.front().descriptor; }
  [[nodiscard]] int GetQueryDescriptor() const { return receive_sockets_[kQueryIndex].descriptor; }
  [[nodiscard]] size_t GetPartitionCount() const {
    return receive_sockets_.size() - kFirstPartitionIndex;
  }
  [[nodiscard]] int GetPartitionDescriptor(size_t index) const {
    return receive_sockets_[kFirstPartitionIndex + index].descriptor;
  }
  // Whether further datagrams go to the partitions, by their senders' host ids.
  Result<> SetPartitioned(bool is_partitioned);
  // One thread at a time may use these two.
  // Negative if the socket cannot be opened.
  int GetSendDescriptor(uint8_t port_index) {
    const BoundSocket& socket = send_sockets_[port_index];
    return socket.descriptor >= 0 || ReplaceSendSocket(port_index) ? socket.descriptor : -1;
  }
  // The kernel still sends what the old socket has queued. If no new one can be opened, a spare
  // one takes its turn, or else the old one stays in use.
  Result<> ReplaceSendSocket(uint8_t port_index);
  [[nodiscard]] SocketCalls& GetCalls() const { return calls_; }
  [[nodiscard]] bool SupportsSegmentation() const { return supports_segmentation_; }
  [[nodiscard]] uint64_t GetReceiveCapacity() const { return receive_capacity_; }
  [[nodiscard]] SocketAddress GetBoundAddress() const { return address_; }
  // A packet that GRO coalesced counts once.
  [[nodiscard]] uint64_t GetKernelDropCount() const;

  void LogWarning(std::string_view message) const;
  void ListHotState(CacheLineList& list) const { list.AddObjects(*this, calls_); }

 private:
  static constexpr uint32_t kQueryIndex = 1;
  static constexpr uint32_t kFirstPartitionIndex = 2;

  struct Option {
    int level;
    int name;
    int value;
  };
  struct BoundSocket {
    int descriptor = -1;
    uint16_t port = 0;
    ForkGuard fork_guard;
  };

  explicit UdpSocket(const LinkOptions& options);
  Result<> Configure(const LinkOptions& options, size_t partition_count);
  Result<> AddReceiveSocket();
  [[nodiscard]] Result<int> OpenSendSocket(uint16_t port) const;
  void OpenSpareSockets();
  [[nodiscard]] tl::unexpected<Error> MakeSocketError(std::string_view action) const;
  // Returns a descriptor that is bound to `port` of address_.
  [[nodiscard]] Result<int> OpenSocket(uint16_t port, std::initializer_list<Option> options) const;
  // Lets further sockets share the port of `descriptor`, and returns that port.
  [[nodiscard]] uint16_t SharePort(int descriptor) const;
  [[nodiscard]] uint64_t ReadReceiveBufferSize() const;

  // Their indexes are those that the kernel gives them among the sockets of the port.
  std::vector<BoundSocket> receive_sockets_;
  std::array<BoundSocket, kSourcePortCount> send_sockets_;
  std::vector<BoundSocket> spare_sockets_;  // Of the node's own port, least recently used first.
  SocketAddress address_;
  int buffer_bytes_;
  std::optional<uint8_t> query_dscp_;  // Absent if the query socket is unused.
  SocketCalls& calls_;
  std::function<void(std::string_view)> log_warning_;
  bool supports_segmentation_ = false;
  uint64_t receive_capacity_ = 0;
};

}  // namespace coflow
