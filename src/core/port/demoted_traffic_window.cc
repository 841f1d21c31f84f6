#include "core/port/demoted_traffic_window.h"

#include "core/port/queue_probe.h"

namespace coflow {

DemotedTrafficWindow::DemotedTrafficWindow(NodeServices& services, Transmitter& transmitter,
                                           const BaseRttMeter& base_rtt)
    : services_(services),
      transmitter_(transmitter),
      base_rtt_(base_rtt),
      response_timer_(services.timers, [this] { Reset(); }),
      pause_timer_(services.timers, [] {}) {}

uint64_t DemotedTrafficWindow::GetSize() const {
  return size_multiple_ * kPortTuning.demoted.min_datagrams * services_.options.mtu;
}

void DemotedTrafficWindow::Reset() {
  size_multiple_ = 1;
  granted_bytes_ = 0;
}

void DemotedTrafficWindow::AddBytes(uint64_t size, HostId peer, uint64_t received_bytes) {
  if (peer == kUnknownHost) return;
  granted_bytes_ += size;
  if (response_timer_.IsSet()) return;
  if (services_.now > probe_time_ + kPortTuning.demoted.idle_timeout) size_multiple_ = 1;
  if (granted_bytes_ < GetSize() / 2) return;
  probed_bytes_ = granted_bytes_;
  probe_time_ = services_.now;
  response_timer_.Set(services_.now + kPortTuning.demoted.response_timeout);
  ++services_.metrics.queue_probes_sent;
  SendQueueProbe(transmitter_, peer,
                 {.queue = kDemotedQueue, .sent_time = probe_time_, .byte_count = received_bytes});
}

void DemotedTrafficWindow::HandleResponse(const QueueProbeFrame& frame, Duration busy_time) {
  if (!response_timer_.IsSet() || frame.sent_time != probe_time_) return;
  response_timer_.Stop();
  granted_bytes_ -= probed_bytes_;
  const Duration idle_time = services_.now - probe_time_ - frame.hold_time - busy_time;
  if (idle_time < base_rtt_.GetMaxUnqueuedRtt() + busy_time / 4) {
    size_multiple_ = std::min(2 * size_multiple_, kPortTuning.demoted.max_multiple);
    return;
  }
  Reset();
  pause_timer_.Set(services_.now + std::min(Scale(idle_time, kPortTuning.demoted.pause_per_delay),
                                            kPortTuning.demoted.response_timeout));
}

}  // namespace coflow
