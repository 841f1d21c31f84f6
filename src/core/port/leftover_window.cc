#include "core/port/leftover_window.h"

#include "core/port/queue_probe.h"

namespace coflow {
namespace {

constexpr uint64_t kMinLeftoverDatagrams = 16;
constexpr uint64_t kMaxLeftoverMultiple = 256;
constexpr Duration kLeftoverResponseTimeout = 100ms;
// After this time without a probe, the window starts again at its minimum.
constexpr Duration kLeftoverIdleTimeout = 100ms;
// Grants pause for this multiple of the time that a probe waited while the port was idle.
constexpr int kPausePerDelay = 8;

}  // namespace

LeftoverWindow::LeftoverWindow(NodeServices& services, Transmitter& transmitter,
                               const BaseRttMeter& base_rtt)
    : services_(services),
      transmitter_(transmitter),
      base_rtt_(base_rtt),
      response_timer_(services.timers, [this] { Reset(); }),
      pause_timer_(services.timers, [] {}) {}

uint64_t LeftoverWindow::GetSize() const {
  return size_multiple_ * kMinLeftoverDatagrams * services_.options.mtu;
}

void LeftoverWindow::Reset() {
  size_multiple_ = 1;
  granted_bytes_ = 0;
}

void LeftoverWindow::AddBytes(uint64_t size, HostId peer, uint64_t received_bytes) {
  if (peer == kUnknownHost) return;
  granted_bytes_ += size;
  if (response_timer_.IsSet()) return;
  if (services_.now > probe_time_ + kLeftoverIdleTimeout) size_multiple_ = 1;
  if (granted_bytes_ < GetSize() / 2) return;
  probed_bytes_ = granted_bytes_;
  probe_time_ = services_.now;
  response_timer_.Set(services_.now + kLeftoverResponseTimeout);
  ++services_.metrics.queue_probes_sent;
  SendQueueProbe(transmitter_, peer,
                 {.queue = kDemotedQueue, .sent_time = probe_time_, .byte_count = received_bytes});
}

void LeftoverWindow::HandleResponse(const QueueProbeFrame& frame, Duration busy_time) {
  if (!response_timer_.IsSet() || frame.sent_time != probe_time_) return;
  response_timer_.Stop();
  granted_bytes_ -= probed_bytes_;
  const Duration idle_time = services_.now - probe_time_ - frame.hold_time - busy_time;
  if (idle_time < base_rtt_.GetMaxUnqueuedRtt() + busy_time / 4) {
    size_multiple_ = std::min(2 * size_multiple_, kMaxLeftoverMultiple);
    return;
  }
  Reset();
  pause_timer_.Set(services_.now +
                   std::min(Scale(idle_time, kPausePerDelay), kLeftoverResponseTimeout));
}

}  // namespace coflow
