#include "core/port/port_capacity.h"

namespace coflow {

Duration PortCapacity::GetLinkTime(PortWork work) const {
  const double link_mbps = services_.GetLinkMbps(services_.options.host);
  const double limit_mbps = side_ == PortSide::kIngress ? services_.options.ingress_limit_mbps : 0;
  return ComputeWireTime(work.wire_bytes,
                         limit_mbps > 0 ? std::min(link_mbps, limit_mbps) : link_mbps);
}

Duration PortCapacity::GetPathTime(PortWork work) const {
  const std::optional<double> mbps = path_.GetMbps();
  return std::max(GetLinkTime(work), mbps ? ComputeWireTime(work.wire_bytes, *mbps) : Duration());
}

Duration PortCapacity::GetPacingTime(PortWork work) const {
  const std::optional<double> mbps = path_.GetMbps();
  return std::max(
      {GetLinkTime(work),
       mbps ? ComputeWireTime(work.wire_bytes, *mbps * path_.GetPacingGain()) : Duration()});
}

// Probes also wait in the socket of a saturated loop, so a path that is about as slow is that loop.
Bottleneck PortCapacity::GetBottleneck(PortWork work) const {
  const Duration link_time = GetLinkTime(work);
  const Duration path_time = GetPathTime(work);
  if (cpu_.GetTime(work) > std::max(link_time, path_time * 3 / 4)) return Bottleneck::kCpu;
  return path_time > link_time ? Bottleneck::kPath : Bottleneck::kLink;
}

// A random responder is seldom one of the port's busy peers, whose own queues are not this port's.
void PortCapacity::ProbeIfDue(uint64_t byte_count, uint8_t queue, uint64_t max_spacing) {
  if (!path_.StartProbe(byte_count, max_spacing, cpu_.IsBusy())) return;
  const Membership& membership = *services_.options.membership;
  const size_t id_count = membership.link_mbps.size();
  const size_t first_id = services_.random() % id_count;
  for (size_t offset = 0; offset < id_count; ++offset) {
    const auto peer = static_cast<HostId>((first_id + offset) % id_count);
    if (peer == services_.options.host || !membership.Contains(peer)) continue;
    ++services_.metrics.queue_probes_sent;
    return SendQueueProbe(
        transmitter_, peer,
        {.side = side_, .queue = queue, .sent_time = services_.now, .byte_count = byte_count});
  }
}

void SendQueueProbe(Transmitter& transmitter, HostId peer, const QueueProbeFrame& frame) {
  const bool is_measured =
      frame.role == (frame.side == PortSide::kIngress ? ProbeRole::kResponse : ProbeRole::kRequest);
  transmitter.SendWithPayload(peer, is_measured ? frame.queue : kControlQueue, frame, {});
}

}  // namespace coflow
