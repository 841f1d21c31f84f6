#include "core/port/ports.h"

namespace coflow {

Ports::Ports(NodeServices& services, Transmitter& transmitter, Peers& peers, Policy& policy)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      policy_(policy),
      cpu_meter_(services),
      ingress_(services, transmitter, policy, congestion_table_, cpu_meter_),
      egress_(services, transmitter, policy, congestion_table_, cpu_meter_) {}

void Ports::HandlePong(const PongFrame& frame) {
  CongestionControl* control = congestion_table_.Find(frame);
  if (control == nullptr) return;
  control->HandlePong(frame);
  NodeMetrics& metrics = services_.metrics;
  (control->GetSide() == PortSide::kIngress ? metrics.ingress_window_bytes
                                            : metrics.egress_window_bytes) =
      control->GetWindowSize(control->GetMode(Lane::kBulk));
}

void Ports::HandleQueueProbe(HostId peer, QueueProbeFrame frame) {
  if (frame.role == ProbeRole::kRequest) {
    frame.role = ProbeRole::kResponse;
    SendQueueProbe(transmitter_, peer, frame);
    if (frame.side != PortSide::kIngress || frame.queue != kQueryQueue) return;
    // The reference leaves second, so that only a switch queue can make it arrive first.
    frame.role = ProbeRole::kReference;
    return SendQueueProbe(transmitter_, peer, frame);
  }
  if (frame.side == PortSide::kIngress) return ingress_.HandleProbeResponse(frame);
  egress_.GetCapacity().HandleProbeResponse(frame, transmitter_.GetSentBytes());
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
