// Reads datagrams from the kernel and opens their envelopes.
#pragma once

#include <mutex>

#include "net/envelope.h"
#include "net/load_meter.h"
#include "net/udp_socket.h"

namespace coflow {

// One thread at a time may call ReceiveBatch and GetLoad; any thread may call the rest.
class DatagramReceiver {
 public:
  // Returns where the next plaintext goes, or null to decrypt it in place.
  using OutputGetter = absl::FunctionRef<std::byte*()>;

  // A batch has up to this many messages, each of one datagram or of several that were coalesced.
  static constexpr size_t kMessageCount = 16;
  static constexpr size_t kMaxMessageBytes = 65536;

  DatagramReceiver(const UdpSocket& socket, HostId host);

  void SetPeers(const LinkPeers& peers);
  void SetHost(HostId host) { host_ = host; }
  // Makes one system call, for 1 to kMessageCount messages. Returns true if it emptied the socket.
  bool ReceiveBatch(size_t max_count, Link::Handler handler, OutputGetter get_output);
  [[nodiscard]] const LoadMeter& GetLoad() const { return load_; }
  void AddCounters(LinkCounters& counters) const;

 private:
  struct MessageStorage {
    SocketAddress address;
    iovec vector;
    alignas(cmsghdr) std::byte control[2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))];
  };

  void ResetMessage(size_t index);
  void ApplyPendingPeers();
  void RecordUnauthenticated(Bytes datagram, const SocketAddress& source, Time now);
  void OpenMessage(size_t index, Time now, Link::Handler handler, OutputGetter get_output);

  const UdpSocket& socket_;
  std::atomic<HostId> host_;
  EnvelopeOpener opener_;
  LoadMeter load_{std::chrono::microseconds(1)};
  std::unique_ptr<std::byte[]> buffers_;
  std::array<mmsghdr, kMessageCount> headers_{};
  std::array<MessageStorage, kMessageCount> storage_{};
  std::optional<Duration> wall_clock_offset_;  // Of the current batch.

  std::mutex mutex_;
  std::optional<LinkPeers> pending_peers_;
  std::atomic<bool> has_pending_peers_ = false;  // Changes only under the mutex.

  SharedCounter datagram_count_;
  SharedCounter byte_count_;
  SharedCounter call_count_;
  SharedCounter unauthenticated_count_;
  SharedCounter version_mismatch_count_;
  Time next_version_warning_time_;
};

}  // namespace coflow
