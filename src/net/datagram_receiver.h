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
  // Before it opens a batch of several messages, it calls `prefetch` with their claimed senders.
  void SetPeerPrefetcher(std::function<void(HostId)> prefetch) {
    prefetch_peer_ = std::move(prefetch);
  }
  // Makes one system call, for 1 to kMessageCount messages. Returns true if it emptied the socket.
  // It then passes on the deferred messages that arrived before all that remain in the socket.
  bool ReceiveBatch(size_t max_count, Link::Handler handler);
  // The same for the query socket, but it defers the messages, and does nothing while some are.
  bool ReadQuerySocket(size_t max_count);
  [[nodiscard]] bool HasDeferredMessages() const { return deferred_count_ > 0; }
  // It holds the replies that still lack datagrams, until the caller flushes it.
  ReplyMerger& GetMerger() { return merger_; }
  [[nodiscard]] const LoadMeter& GetLoad() const { return load_; }
  void AddCounters(LinkCounters& counters) const;
  void ListHotState(CacheLineList& list) const {
    list.AddMembers(descriptor_, batch_.headers[1]);
    list.AddObjects(batch_.storage[0]);
    list.AddMembers(has_pending_config_, merger_);
    list.AddRange(batch_.buffers.get(), 512);  // A request.
  }

 private:
  struct MessageStorage {
    SocketAddress address;
    iovec vector;
    alignas(cmsghdr) std::byte control[2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))];
    // These are from `control`.
    Time arrival;
    uint32_t segment_bytes;
    uint8_t dscp;
  };
  struct MessageBatch {
    MessageBatch();
    void ResetMessage(size_t index);
    [[nodiscard]] MutableBytes GetBytes(size_t index) const;
    [[nodiscard]] HostId ReadClaimedSender(size_t index) const;

    size_t count = 0;
    std::unique_ptr<std::byte[]> buffers;
    std::array<mmsghdr, kMessageCount> headers{};
    std::array<MessageStorage, kMessageCount> storage{};
  };

  static void ParseControl(mmsghdr& message, Time now, Duration wall_clock_offset,
                           MessageStorage& storage);
  // Returns true if it has emptied `descriptor`.
  bool ReadMessages(int descriptor, size_t max_count, MessageBatch& batch);
  void ApplyPendingConfig();
  void RecordUnauthenticated(Bytes datagram, const SocketAddress& source, Time now);
  std::optional<OpenedEnvelope> OpenDatagram(MutableBytes datagram, bool& is_join_response);
  void OpenMessage(MessageBatch& batch, size_t index, Link::Handler handler);

  const UdpSocket& socket_;
  const int descriptor_;
  const bool merges_replies_;
  bool accepts_join_responses_ = false;
  EnvelopeOpener opener_{kUnknownHost};
  LoadMeter load_{std::chrono::microseconds(1)};
  Time next_eviction_time_;
  size_t deferred_count_ = 0;  // They are the last of `deferred_batch_`.
  MessageBatch batch_;
  std::unique_ptr<MessageBatch> deferred_batch_;  // Null until the query socket is first read.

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
  std::function<void(HostId)> prefetch_peer_;
};

}  // namespace coflow
