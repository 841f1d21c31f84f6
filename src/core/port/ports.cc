#include "core/port/ports.h"

namespace coflow {

Ports::Ports(NodeServices& services, Transmitter& transmitter, Peers& peers, Policy& policy)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      policy_(policy),
      ingress_(services, transmitter.GetRtt(), policy, congestion_table_),
      egress_(services, transmitter, policy, congestion_table_) {}

void Ports::HandlePong(const PongFrame& frame) {
  CongestionControl* control = congestion_table_.Find(frame);
  if (control == nullptr) return;
  control->HandlePong(frame);
  NodeMetrics& metrics = services_.metrics;
  (control->GetSide() == PortSide::kIngress ? metrics.ingress_window_bytes
                                            : metrics.egress_window_bytes) =
      control->GetWindowSize(control->GetMode(Lane::kBulk));
}

}  // namespace coflow
