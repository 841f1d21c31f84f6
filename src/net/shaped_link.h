// Emulates a slower, faulty fabric around a UdpLink; see docs/test-fabric.md.
//
// Outgoing: egress port, impairments, socket. Incoming: socket, partitions, ingress port.
#pragma once

#include <map>

#include "net/shaped_port.h"
#include "net/udp_link.h"

namespace coflow {

class ShapedLink final : public Link {
 public:
  ShapedLink(std::unique_ptr<UdpLink> link, const ShapingOptions& options, uint32_t mtu);

  Result<> Attach(int epoll_descriptor, uint64_t token) override {
    return link_->Attach(epoll_descriptor, token);
  }
  void Receive(Time now, Time end_time, std::span<const epoll_event> events,
               Handler handler) override;
  MutableBytes ReserveDatagram() override { return reserved_; }
  void CommitDatagram(const DatagramHeader& header, size_t size) override;
  void SendSealedDatagram(const SocketAddress& address, Bytes datagram) override {
    link_->SendSealedDatagram(address, datagram);
  }
  [[nodiscard]] bool HasQueuedDatagrams(uint8_t queue) const override {
    return egress_.HasWaitingIn(queue);
  }
  void AdoptSourceAddress(HostId peer) override { link_->AdoptSourceAddress(peer); }
  void RestoreConfiguredAddress(HostId peer) override { link_->RestoreConfiguredAddress(peer); }
  [[nodiscard]] bool IsFromConfiguredAddress(HostId peer) const override {
    return link_->IsFromConfiguredAddress(peer);
  }
  bool RefreshAddress(HostId peer) override { return link_->RefreshAddress(peer); }
  Time Flush(Time now) override;
  void SetPeers(LinkPeers peers) override { link_->SetPeers(std::move(peers)); }
  void SetPeerAddress(HostId peer, std::string_view address) override {
    link_->SetPeerAddress(peer, address);
  }
  void SetIdentity(HostId host, BootId boot_id) override { link_->SetIdentity(host, boot_id); }
  Result<> SetImpairments(const Impairments& impairments) override;
  [[nodiscard]] LinkCounters GetCounters() const override;
  [[nodiscard]] uint64_t GetReceiveCapacity() const override { return link_->GetReceiveCapacity(); }
  [[nodiscard]] SocketAddress GetBoundAddress() const override { return link_->GetBoundAddress(); }

 private:
  struct DelayedDatagram {
    Route route;
    std::vector<std::byte> plaintext;
    std::optional<uint32_t> corrupted_bit;
  };

  void ApplyImpairments(const Impairments& impairments);
  void Transmit(Time now, const Route& route, Bytes plaintext);

  std::unique_ptr<UdpLink> link_;
  std::vector<std::byte> reserved_;
  ShapedPort<Route> egress_;
  ShapedPort<ReceivedDatagram> ingress_;
  ImpairmentModel impairments_;
  std::multimap<Time, DelayedDatagram> delayed_;
  size_t delayed_bytes_ = 0;
  uint64_t impairment_drop_count_ = 0;
};

}  // namespace coflow
