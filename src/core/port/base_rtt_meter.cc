#include "core/port/base_rtt_meter.h"

#include "core/port/queue_probe.h"

namespace coflow {

void BaseRttMeter::SetPortBusy(PortSide side, bool is_busy, bool is_path_limited) {
  const auto index = static_cast<size_t>(side);
  const bool has_changed = std::exchange(is_port_busy_[index], is_busy) != is_busy;
  if (!is_sample_requested_) {
    if (probe_time_ == Time::min()) rtt_ = transmitter_.GetRtt().GetBase();
    return;
  }
  // An ingress queue is empty after the port's last byte, and an egress queue before its first.
  const bool is_idle =
      has_changed && !is_port_busy_[1 - index] && is_busy == (side == PortSide::kEgress);
  const bool is_starting = sample_count_ < samples_.size();
  const Duration interval = is_starting || is_path_limited ? kPortTuning.min_rtt_probe_interval
                                                           : kPortTuning.max_rtt_probe_interval;
  // A response must return before the next probe replaces `probe_time_`.
  if (services_.now < probe_time_ + std::max(interval, 2 * rtt_)) return;
  if (is_idle) {
    SendProbes(is_starting ? kPortTuning.min_rtt_sample_count : 1, /*is_idle=*/true);
  } else if (is_busy && is_path_limited) {
    SendProbes(1, /*is_idle=*/false);
  }
}

void BaseRttMeter::SendProbes(size_t count, bool is_idle) {
  is_sample_requested_ = false;
  probe_time_ = services_.now;
  was_idle_ = is_idle;
  for (size_t index = 0; index < count; ++index) {
    ProbeRandomPeer(services_, transmitter_, {.queue = kControlQueue});
  }
}

void BaseRttMeter::HandleResponse(const QueueProbeFrame& frame) {
  if (frame.sent_time != probe_time_) return;
  const Duration rtt = services_.now - probe_time_ - frame.hold_time;
  was_idle_ ? AddIdleSample(rtt) : AddBusySample(rtt);
}

void BaseRttMeter::AddIdleSample(Duration rtt) {
  samples_[sample_count_++ % samples_.size()] = std::max<Duration>(rtt, 1us);
  busy_sample_count_ = 0;
  if (sample_count_ < kPortTuning.min_rtt_sample_count) return;
  std::array sorted = samples_;
  const std::span recent = std::span(sorted).first(std::min(sample_count_, sorted.size()));
  std::ranges::sort(recent);
  rtt_ = recent[recent.size() / 2];
}

void BaseRttMeter::AddBusySample(Duration rtt) {
  min_busy_rtt_ = busy_sample_count_ == 0 ? rtt : std::min(min_busy_rtt_, rtt);
  busy_sample_count_ = min_busy_rtt_ > GetMaxUnqueuedRtt() ? busy_sample_count_ + 1 : 0;
  if (busy_sample_count_ < samples_.size()) return;
  busy_sample_count_ = 0;
  rtt_ = min_busy_rtt_;
  samples_.fill(rtt_);
  sample_count_ = samples_.size();
}

}  // namespace coflow
