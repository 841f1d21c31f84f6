// Seals batches of datagrams and passes them to the kernel.
#pragma once

#include <bitset>

#include "net/envelope.h"
#include "net/udp_socket.h"

namespace coflow {

struct Route {
  HostId peer = kUnknownHost;
  uint8_t dscp = 0;
  uint8_t port_index = 0;
  bool may_be_segmented = true;
  SocketAddress address;

  bool operator==(const Route&) const = default;
};

// Datagrams laid out back to back, so that a run of them is one buffer for segmentation offload.
class SendBatch {
 public:
  static constexpr size_t kMaxRunCount = 64;

  // Consecutive datagrams on one route. All but the last have segment_bytes.
  struct Run {
    Route route;
    uint32_t offset = 0;
    uint32_t total_bytes = 0;
    uint32_t segment_bytes = 0;
    std::optional<uint32_t> corrupted_bit;  // Inverted after sealing; such a run has one datagram.
  };

  explicit SendBatch(size_t max_datagram_bytes);

  [[nodiscard]] bool IsEmpty() const { return runs_.empty(); }
  [[nodiscard]] bool IsFull() const;
  // Both require !IsFull().
  MutableBytes ReservePlaintext();
  void Commit(const Route& route, size_t plaintext_bytes, std::optional<uint32_t> corrupted_bit);
  void Clear();

  [[nodiscard]] std::span<const Run> GetRuns() const { return runs_; }
  [[nodiscard]] size_t GetByteCount() const { return used_bytes_; }
  [[nodiscard]] size_t GetDatagramCount() const { return datagram_count_; }
  void ListHotState(CacheLineList& list) const {
    list.AddVectors(runs_);
    list.AddRange(bytes_.get(), 1);
  }
  MutableBytes GetBytes(const Run& run) { return {bytes_.get() + run.offset, run.total_bytes}; }

 private:
  size_t max_datagram_bytes_;
  size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  size_t datagram_count_ = 0;
  std::unique_ptr<std::byte[]> bytes_;
  std::vector<Run> runs_;
};

// One thread at a time may call SetKey, SetIdentity and Send.
class DatagramSender {
 public:
  DatagramSender(UdpSocket& socket, HostId host, BootId boot_id, const ClusterKey& key);

  void SetKey(const ClusterKey& key) { sealer_.SetKey(key); }
  void SetIdentity(HostId host, BootId boot_id) { sealer_.SetIdentity(host, boot_id); }
  // Sends or drops every datagram of `batch`, in order, and clears it.
  void Send(SendBatch& batch);
  // The number of messages that sending `batch` takes.
  [[nodiscard]] size_t CountMessages(const SendBatch& batch) const {
    return uses_segmentation_ ? batch.GetRuns().size() : batch.GetDatagramCount();
  }
  void AddCounters(LinkCounters& counters) const;
  void ListHotState(CacheLineList& list) const {
    list.AddObjects(*this);
    list.AddVectors(messages_);
    sealer_.ListHotState(list);
  }
  void PrefetchPeer(HostId peer) const { sealer_.PrefetchCounter(peer); }

 private:
  struct Message {
    Route route;
    MutableBytes bytes;
    size_t segment_bytes = 0;

    [[nodiscard]] size_t GetDatagramCount() const {
      return (bytes.size() + segment_bytes - 1) / segment_bytes;
    }
    [[nodiscard]] MutableBytes GetDatagram(size_t index) const {
      const MutableBytes rest = bytes.subspan(index * segment_bytes);
      return rest.first(std::min(rest.size(), segment_bytes));
    }
  };

  bool Seal(const Message& message);
  // Sends the first messages that share a source port. Returns how many the kernel accepted, or the
  // first one's errno, negated.
  int SendPrefix(std::span<const Message> messages);
  void SendMessages(std::span<const Message> messages);
  void SendSegmentsSeparately(const Message& message, int error);
  void RecordDrop(const Message& message, int error);

  UdpSocket& socket_;
  EnvelopeSealer sealer_;
  std::atomic<bool> uses_segmentation_;
  std::bitset<256> logged_errors_;
  std::vector<Message> messages_;

  SharedCounter datagram_count_;
  SharedCounter byte_count_;
  SharedCounter call_count_;
  SharedCounter buffer_drop_count_;
  SharedCounter oversize_count_;
  SharedCounter error_count_;
};

}  // namespace coflow
