#include "core/port/port_capacity.h"

#include "core/port/queue_probe.h"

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

Duration PortCapacity::GetTime(PortWork work) const {
  return std::max(Scale(GetPathTime(work), uplink_slowdown_), cpu_.GetTime(work));
}

Duration PortCapacity::GetPacingTime(PortWork work) const {
  const std::optional<double> mbps = path_.GetMbps();
  const Duration path_time =
      mbps ? ComputeWireTime(work.wire_bytes, *mbps * path_.GetPacingGain()) : Duration();
  return Scale(std::max(GetLinkTime(work), path_time), uplink_slowdown_);
}

// Probes also wait in the socket of a saturated loop, so a path that is about as slow is that loop.
Bottleneck PortCapacity::GetBottleneck(PortWork work) const {
  const Duration link_time = GetLinkTime(work);
  const Duration path_time = Scale(GetPathTime(work), uplink_slowdown_);
  if (cpu_.GetTime(work) > std::max(link_time, path_time * 3 / 4)) return Bottleneck::kCpu;
  return path_time > link_time ? Bottleneck::kPath : Bottleneck::kLink;
}

void PortCapacity::ProbeIfDue(uint64_t byte_count, uint8_t queue, uint64_t max_spacing) {
  if (!path_.StartProbe(byte_count, max_spacing, cpu_.IsBusy())) return;
  base_rtt_.RequestSample();
  SendProbe(byte_count, queue);
}

void PortCapacity::SendProbe(uint64_t byte_count, uint8_t queue) {
  ProbeRandomPeer(services_, transmitter_,
                  {.side = side_, .queue = queue, .byte_count = byte_count});
}

}  // namespace coflow
