// Bounds the bytes of demoted queries that are on their way to this host.
//
// At a bottleneck that other hosts share, such as a rack's uplink, the demoted queue can starve.
// Its bytes then fill the buffer that it shares with the higher queues, which lose datagrams. The
// port cannot tell starved bytes from those of a busy sender, so it follows its grants with a probe
// through the demoted queue. Only the response makes room for more grants, and a late response
// pauses them. See journal/shared-uplinks.md.
#pragma once

#include "core/port/base_rtt_meter.h"

namespace coflow {

class DemotedTrafficWindow {
 public:
  DemotedTrafficWindow(NodeServices& services, Transmitter& transmitter,
                       const BaseRttMeter& base_rtt);

  // Returns false if the window is full. A response or a timer then causes a Poll.
  [[nodiscard]] bool HasRoom() const {
    return (granted_bytes_ < GetSize() || !response_timer_.IsSet()) && !pause_timer_.IsSet();
  }
  // Call after each grant. `peer` is a recent sender, and `received_bytes` is the port's total.
  void AddBytes(uint64_t size, HostId peer, uint64_t received_bytes);
  // `busy_time` is the port time of what has arrived since the probe was sent.
  void HandleResponse(const QueueProbeFrame& frame, Duration busy_time);

 private:
  [[nodiscard]] uint64_t GetSize() const;
  void Reset();

  NodeServices& services_;
  Transmitter& transmitter_;
  const BaseRttMeter& base_rtt_;
  uint64_t size_multiple_ = 1;
  uint64_t granted_bytes_ = 0;
  uint64_t probed_bytes_ = 0;  // The part of `granted_bytes_` that precedes the awaited probe.
  Time probe_time_;
  Timer response_timer_;  // Set while a probe is awaited.
  Timer pause_timer_;
};

}  // namespace coflow
