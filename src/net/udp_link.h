// The unshaped link. See Link for its use.
#pragma once

#include "base/working_set.h"
#include "net/io_threads.h"

namespace coflow {

class UdpLink final : public Link {
 public:
  // `options` must be valid; see OpenLink. The I/O threads run on `cpus`.
  UdpLink(LinkOptions options, std::unique_ptr<UdpSocket> socket, const cpu_set_t& cpus);
  ~UdpLink() override;

  Result<> Attach(int epoll_descriptor, uint64_t first_token) override;
  void ListHotState(CacheLineList& list) const override;
  void PrefetchPeer(HostId peer) const override;
  void Receive(Time now, Time end_time, std::span<const epoll_event> events,
               Handler handler) override;
  MutableBytes ReserveDatagram() override;
  void CommitDatagram(const DatagramHeader& header, size_t size) override;
  void SendSealedDatagram(const SocketAddress& address, Bytes datagram) override;
  void AdoptSourceAddress(HostId peer) override;
  void RestoreConfiguredAddress(HostId peer) override;
  [[nodiscard]] bool IsFromConfiguredAddress(HostId peer) const override;
  bool RefreshAddress(HostId peer) override;
  Time Flush(Time now) override;
  LinkLoad MeasureLoad(Time now) override;
  [[nodiscard]] std::vector<int> ListDescriptors() const override {
    return {socket_->GetDescriptor(), socket_->GetQueryDescriptor(), event_descriptor_};
  }
  Duration TakeExcessBusyTime(Duration loop_time) override;
  void SetPeers(LinkPeers peers) override;
  void SetPeerAddress(HostId peer, std::string_view address) override;
  void SetIdentity(HostId host, BootId boot_id) override;
  Result<> SetImpairments(const Impairments& impairments) override;
  [[nodiscard]] LinkCounters GetCounters() const override;
  [[nodiscard]] uint64_t GetReceiveCapacity() const override;
  [[nodiscard]] SocketAddress GetBoundAddress() const override;

  // For the shaped link, which holds datagrams between these steps.

  [[nodiscard]] bool HasOwnEvent(std::span<const epoll_event> events) const;
  [[nodiscard]] bool HasQuerySocketEvent(std::span<const epoll_event> events) const;
  [[nodiscard]] bool HasUndelivered() const {
    return receiver_.HasDeferredMessages() || (threads_ && threads_->HasUndelivered());
  }
  // Reads a bounded number of datagrams on the calling thread. Returns true if none is left.
  bool ReceiveInline(Time end_time, bool reads_query_socket, Handler handler);
  // Calls `handler` with `datagram` as the datagram being handled.
  void Dispatch(const ReceivedDatagram& datagram, Handler handler);
  [[nodiscard]] Route GetRoute(const DatagramHeader& header) const;
  // The class selector of the queue that a switch with the configured map uses for `dscp`.
  [[nodiscard]] uint8_t GetClassSelector(uint8_t dscp) const;
  void SendCopy(const Route& route, Bytes plaintext, std::optional<uint32_t> corrupted_bit);
  // Whether a readable socket wakes the event loop.
  void SetSocketWatched(bool is_watched);

 private:
  struct PeerAddress {
    std::optional<SocketAddress> configured;
    SocketAddress current;
  };

  [[nodiscard]] bool IsMember(HostId peer) const {
    return peer < addresses_.size() && addresses_[peer].configured;
  }
  // Null if the peer has no address.
  [[nodiscard]] const PeerAddress* FindAddress(HostId peer) const;
  PeerAddress& GetAddress(HostId peer) {
    return IsMember(peer) ? addresses_[peer] : learned_addresses_[peer];
  }
  static void SetConfiguredAddress(PeerAddress& address,
                                   const std::optional<SocketAddress>& configured);
  void SetLearnedAddress(HostId peer, const SocketAddress& configured);
  [[nodiscard]] bool IsBulk(const LoadMeter& load, Time now) const;
  bool NeedsThread(const LoadMeter& load, Time now);
  void SubmitBatch(Time now);
  // Returns true if they run.
  bool StartThreads();
  void SetPartitioned(bool is_partitioned);
  void ReceiveFromThreads(Time end_time, Handler handler);
  void SetReceiverConfig(ReceiverConfig config);

  std::unique_ptr<UdpSocket> socket_;
  size_t max_datagram_bytes_;
  uint32_t io_thread_count_;
  std::vector<PeerAddress> addresses_;
  // Of the peers that are not in the cluster file. The directory supplies their configured ones.
  absl::flat_hash_map<HostId, PeerAddress> learned_addresses_;
  std::optional<NameResolver> learned_resolver_;
  SocketAddress source_address_;
  std::shared_ptr<NameResolver> resolver_;
  std::array<uint8_t, kQueueCount> dscp_map_;

  int epoll_descriptor_ = -1;
  int event_descriptor_ = -1;
  uint64_t first_token_ = 0;
  bool is_socket_watched_ = true;
  // Of one system call. One datagram can start hundreds of calls, so it adapts to their cost.
  size_t max_message_count_ = DatagramReceiver::kMessageCount;
  size_t undrained_count_ = 0;  // Of the datagrams since both sockets were last empty.

  SendBatch batch_;
  LoadMeter send_load_{std::chrono::microseconds(10)};
  SaturationMeter saturation_{std::chrono::milliseconds(10), 0.8};
  SaturationMeter sustained_saturation_{std::chrono::milliseconds(500), 0.97};
  // A loop with more time makes shorter iterations, so any lower share is normal in a burst.
  SaturationMeter partitioned_saturation_{std::chrono::milliseconds(50), 0.97};
  LoadMeter partition_load_{std::chrono::microseconds(1)};
  bool is_send_offloaded_ = false;
  bool is_partitioned_ = false;
  bool has_unpartitioned_backlog_ =
      false;  // The main and the query socket have not been empty since the change.
  Time partition_time_;
  Time merged_reply_time_;
  uint64_t merged_reply_count_ = 0;
  uint64_t offloaded_batch_count_ = 0;
  DatagramSender sender_;
  DatagramReceiver receiver_;
  std::shared_ptr<const ReceiverConfig> receiver_config_;
  cpu_set_t cpus_;
  std::unique_ptr<IoThreads> threads_;  // They wait without cost while the link is not busy.
};

}  // namespace coflow
