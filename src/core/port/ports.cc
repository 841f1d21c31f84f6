#include "core/port/ports.h"

namespace coflow {

Ports::Ports(NodeServices& services, Transmitter& transmitter, Peers& peers, Policy& policy)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      policy_(policy),
      meters_(services, transmitter, peers),
      shedder_(services, transmitter, meters_.cpu),
      ingress_(services, transmitter, policy, meters_),
      egress_(services, transmitter, policy, meters_) {
  transmitter.SetPiggybackRefresh([this] { shedder_.Poll(); });
}

void Ports::HandlePong(const PongFrame& frame) {
  CongestionControl* control = meters_.congestion.Find(frame);
  if (control == nullptr) return;
  // A loop that is busy for a moment is no queue in the network.
  const Duration stall_time = std::min<Duration>(frame.hold_time, 1h) + services_.socket_delay;
  const Duration ignored_time =
      std::min(stall_time, kPortTuning.congestion.max_ignored_socket_delay);
  const Duration queue_delay =
      control->HandlePong(frame, meters_.fabric.GetBaseRtt(), ignored_time);
  meters_.queries.RecordStall(stall_time);
  // `queue_delay` is a median, which includes the earlier stalls beyond `ignored_time`.
  const Duration path_rtt = services_.now - frame.ping_time - stall_time;
  meters_.queries.RecordDelay(std::min(queue_delay, path_rtt - meters_.fabric.GetBaseRtt()));
  NodeMetrics& metrics = services_.metrics;
  (control->GetSide() == PortSide::kIngress ? metrics.ingress_window_bytes
                                            : metrics.egress_window_bytes) =
      control->GetWindowSize();
}

void Ports::NotePeerPath(HostId peer, uint32_t path_mbps) {
  if (path_mbps > 0) {
    slow_peer_paths_[peer] = {path_mbps, services_.now + kPortTuning.fabric.long_memory};
  } else if (!slow_peer_paths_.empty()) {
    slow_peer_paths_.erase(peer);
  }
}

double Ports::GetPeerMbps(HostId peer) const {
  const auto found = slow_peer_paths_.find(peer);
  const bool is_slow = found != slow_peer_paths_.end() && services_.now < found->second.expiry;
  return is_slow ? found->second.mbps : services_.GetLinkMbps(peer);
}

void Ports::CollectMetrics(NodeMetrics& metrics) {
  const PortWork work =
      PortWork{services_.options.mtu + kFramingBytes - kIpUdpBytes, 1} * 1'000'000;
  const auto compute_rate = [&](std::chrono::duration<double> time) {
    return static_cast<uint64_t>(work.wire_bytes / time.count());
  };
  metrics.granted_bytes = ingress_.GetChargedSize();
  metrics.ingress_capacity_bytes_per_second = compute_rate(ingress_.GetPortTime(work));
  metrics.egress_capacity_bytes_per_second = compute_rate(egress_.GetPortTime(work));
  metrics.ingress_bottleneck = static_cast<uint64_t>(ingress_.GetCapacity().GetBottleneck(work));
  metrics.egress_bottleneck = static_cast<uint64_t>(egress_.GetCapacity().GetBottleneck(work));
}

}  // namespace coflow
