// Reads datagrams from the kernel and opens their envelopes.
#pragma once

#include <mutex>

#include "net/envelope.h"
#include "net/load_meter.h"
#include "net/reply_merger.h"
#include "net/udp_socket.h"

namespace coflow {

// What a receiver needs to open envelopes.
struct ReceiverConfig {
  HostId host = kUnknownHost;
  Keyring keyring;
  std::vector<bool> is_member;  // By HostId.
  HostId first_joiner_id = kUnknownHost;
};

// Any thread may call SetConfig and AddCounters, and one at a time the rest.
class DatagramReceiver {
 public:
  // A batch has up to this many messages, each of one datagram or of several that were coalesced.
  static constexpr size_t kMessageCount = 16;
  static constexpr size_t kMaxMessageBytes = 65536;

  // Reads `descriptor`, which belongs to `socket`.
  DatagramReceiver(const UdpSocket& socket, int descriptor, bool merges_replies = true);

  void SetConfig(std::shared_ptr<const ReceiverConfig> config);
  // Makes one system call, for 1 to kMessageCount messages. Returns true if it emptied the socket.
  bool ReceiveBatch(size_t max_count, Link::Handler handler);
  // It holds the replies that still lack datagrams, until the caller flushes it.
  ReplyMerger& GetMerger() { return merger_; }
  [[nodiscard]] const LoadMeter& GetLoad() const { return load_; }
  void AddCounters(LinkCounters& counters) const;
  void ListHotState(CacheLineList& list) const {
    list.AddMembers(descriptor_, headers_[1]);
    list.AddObjects(storage_[0], wall_clock_offset_);
    list.AddMembers(has_pending_config_, merger_);
    list.AddRange(buffers_.get(), 512);  // A request.
  }

 private:
  struct MessageStorage {
    SocketAddress address;
    iovec vector;
    alignas(cmsghdr) std::byte control[2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))];
  };

  void ResetMessage(size_t index);
  void ApplyPendingConfig();
  void RecordUnauthenticated(Bytes datagram, const SocketAddress& source, Time now);
  std::optional<OpenedEnvelope> OpenDatagram(MutableBytes datagram, bool& is_join_response);
  void OpenMessage(size_t index, Time now, Link::Handler handler);

  const UdpSocket& socket_;
  const int descriptor_;
  const bool merges_replies_;
  bool accepts_join_responses_ = false;
  EnvelopeOpener opener_{kUnknownHost};
  LoadMeter load_{std::chrono::microseconds(1)};
  std::unique_ptr<std::byte[]> buffers_;
  std::array<mmsghdr, kMessageCount> headers_{};
  std::array<MessageStorage, kMessageCount> storage_{};
  Time next_eviction_time_;
  std::optional<Duration> wall_clock_offset_;  // Of the current batch.

  std::mutex mutex_;
  std::shared_ptr<const ReceiverConfig> pending_config_;
  std::atomic<bool> has_pending_config_ = false;  // Changes only under the mutex.

  SharedCounter datagram_count_;
  SharedCounter byte_count_;
  SharedCounter call_count_;
  SharedCounter unauthenticated_count_;
  SharedCounter version_mismatch_count_;
  Time next_version_warning_time_;
  ReplyMerger merger_;
};

}  // namespace coflow
