// The two ports of a host. A node has one Ports object, which gathers and stored coflows share.
//
// In each Poll, the node calls ingress.Poll(), flushes the posted grants, calls egress.Poll(), and
// then lets the owners of demands handle their events.
#pragma once

#include "core/peer/peers.h"
#include "core/port/egress_port.h"
#include "core/port/ingress_port.h"
#include "core/port/load_shedder.h"

namespace coflow {

class Ports {
 public:
  Ports(NodeServices& services, Transmitter& transmitter, Peers& peers, Policy& policy);

  // Call for every Pong. Congestion control measures the network's queues with Pings.
  void HandlePong(const PongFrame& frame);
  void HandleQueueProbe(HostId peer, const QueueProbeFrame& frame) {
    meters_.fabric.HandleProbe(peer, frame);
  }
  // See the methods of Node.
  void NoteBusyTime(Duration time) {
    egress_.CountSentDatagrams();
    services_.busy_time += time;
    meters_.cpu.NoteBusyTime(time);
  }
  void ListHotState(CacheLineList& list) const {
    list.AddObjects(*this);
    shedder_.ListHotState(list);
  }
  // See GrantFrame::path_mbps.
  void NotePeerPath(HostId peer, uint32_t path_mbps);
  // The rate at which `peer` can receive, as far as this host knows.
  [[nodiscard]] double GetPeerMbps(HostId peer) const;
  // Fills in the gauges of the ports.
  void CollectMetrics(NodeMetrics& metrics);

  // Whether a Poll of either port can give the owner of a demand an event.
  [[nodiscard]] bool HasDemands() {
    return !ingress_.GetPlanner().GetDemands().empty() ||
           !egress_.GetPlanner().GetDemands().empty() || egress_.HasQueuedDemands();
  }

  LoadShedder& GetShedder() { return shedder_; }

  [[nodiscard]] Duration GetBaseRtt() const { return meters_.fabric.GetBaseRtt(); }
  QueryMonitor& GetQueryMonitor() { return meters_.queries; }
  IngressPort& GetIngress() { return ingress_; }
  EgressPort& GetEgress() { return egress_; }
  // A number that is larger than any returned before, and positive. See FlowTurn.
  int64_t TakeSequence() { return ++sequence_; }

  // The layers above the ports, for the flows that use them.
  [[nodiscard]] NodeServices& GetServices() const { return services_; }
  [[nodiscard]] Transmitter& GetTransmitter() const { return transmitter_; }
  [[nodiscard]] Peers& GetPeers() const { return peers_; }
  [[nodiscard]] const Policy& GetPolicy() const { return policy_; }

 private:
  struct PeerPath {
    uint32_t mbps;
    Time expiry;
  };

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  Policy& policy_;
  HostMeters meters_;
  LoadShedder shedder_;
  IngressPort ingress_;
  EgressPort egress_;
  absl::flat_hash_map<HostId, PeerPath> slow_peer_paths_;
  int64_t sequence_ = 0;
};

}  // namespace coflow
