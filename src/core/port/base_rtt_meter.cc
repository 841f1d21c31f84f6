#include "core/port/base_rtt_meter.h"

#include "core/port/queue_probe.h"

namespace coflow {
namespace {

// The median of this many responses survives one that is local or late.
constexpr size_t kMinRttSampleCount = 3;

}  // namespace

void BaseRttMeter::SetPortBusy(PortSide side, bool is_busy, bool is_path_limited) {
  const auto index = static_cast<size_t>(side);
  if (std::exchange(is_port_busy_[index], is_busy) == is_busy || is_port_busy_[1 - index]) return;
  // An ingress queue is empty after the port's last byte, and an egress queue before its first.
  if (is_busy != (side == PortSide::kEgress)) return;
  const bool is_starting = sample_count_ < samples_.size();
  const Duration interval = is_starting || is_path_limited ? kPortTuning.min_rtt_probe_interval
                                                           : kPortTuning.max_rtt_probe_interval;
  if (!is_sample_requested_ || services_.now < probe_time_ + interval) return;
  is_sample_requested_ = false;
  probe_time_ = services_.now;
  for (size_t index = 0; index < (is_starting ? kMinRttSampleCount : 1); ++index) {
    ProbeRandomPeer(services_, transmitter_, {.queue = kControlQueue});
  }
}

void BaseRttMeter::HandleResponse(const QueueProbeFrame& frame) {
  if (frame.sent_time != probe_time_) return;
  samples_[sample_count_++ % samples_.size()] =
      std::max<Duration>(services_.now - probe_time_ - frame.hold_time, 1us);
  if (sample_count_ < kMinRttSampleCount) return;
  std::array sorted = samples_;
  const std::span recent = std::span(sorted).first(std::min(sample_count_, sorted.size()));
  std::ranges::sort(recent);
  rtt_ = recent[recent.size() / 2];
}

}  // namespace coflow
