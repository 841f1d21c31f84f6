#include "core/port/queue_probe.h"

namespace coflow {

void SendQueueProbe(Transmitter& transmitter, HostId peer, const QueueProbeFrame& frame) {
  const bool is_measured =
      frame.role == (frame.side == PortSide::kIngress ? ProbeRole::kResponse : ProbeRole::kRequest);
  transmitter.SendWithPayload(peer, is_measured ? frame.queue : kControlQueue, frame, {});
}

void ProbeRandomPeer(NodeServices& services, Transmitter& transmitter, QueueProbeFrame frame) {
  const Membership& membership = *services.options.membership;
  const size_t id_count = membership.link_mbps.size();
  const size_t first_id = services.random() % id_count;
  frame.sent_time = services.now;
  for (size_t offset = 0; offset < id_count; ++offset) {
    const auto peer = static_cast<HostId>((first_id + offset) % id_count);
    if (peer == services.options.host || !membership.Contains(peer)) continue;
    ++services.metrics.queue_probes_sent;
    return SendQueueProbe(transmitter, peer, frame);
  }
}

}  // namespace coflow
