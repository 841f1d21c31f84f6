#include "core/port/drain_meter.h"

#include <utility>

#include "core/port/port_tuning.h"

namespace coflow {

void DrainMeter::SetBacklog(const NodeServices& services, uint64_t backlog_bytes) {
  const Time now = services.now;
  const uint64_t previous_bytes = std::exchange(backlog_bytes_, backlog_bytes);
  const uint64_t received_bytes = std::exchange(received_bytes_, 0);
  if (now >= expiry_) nanoseconds_per_byte_ = 0;
  if (previous_bytes == 0) {
    batch_start_time_ = now;
    batch_start_busy_time_ = services.busy_time;
  }
  if (backlog_bytes >= previous_bytes) return;
  const Duration time = now - std::exchange(batch_start_time_, now);
  // The minimum rises slowly, to follow a device that has become slower.
  min_batch_time_ = std::clamp<Duration>(time, 20us, min_batch_time_ + min_batch_time_ / 256);
  // A batch that starts without a backlog behind it may have waited for more bytes. A saturated
  // loop feeds the consumer and sees its progress late, so the batch would measure that loop.
  const Duration busy_time =
      services.busy_time - std::exchange(batch_start_busy_time_, services.busy_time);
  if (std::exchange(was_backlogged_, backlog_bytes >= kPortTuning.drain.min_batch_bytes) &&
      busy_time < Scale(time, kPortTuning.drain.max_busy_share)) {
    AddBatch(now, previous_bytes - backlog_bytes + received_bytes, time);
  } else {
    batch_count_ = 0;
  }
}

void DrainMeter::AddBatch(Time now, uint64_t size, Duration time) {
  if (time < kPortTuning.drain.long_batch_multiple * min_batch_time_) {
    batch_count_ = 0;
    if (time < GetTime(size) / 2) expiry_ = now;
    return;
  }
  const double decay = batch_count_++ == 0 ? 0 : kPortTuning.drain.batch_decay;
  busy_nanoseconds_ = busy_nanoseconds_ * decay + time.count();
  drained_bytes_ = drained_bytes_ * decay + size;
  if (batch_count_ < kPortTuning.drain.min_batch_count) return;
  nanoseconds_per_byte_ = busy_nanoseconds_ / drained_bytes_;
  expiry_ = now + kPortTuning.drain.drain_estimate_lifetime + 2 * GetBacklogTime();
}

void DrainMeter::LimitIngressGauges(NodeMetrics& metrics) const {
  if (GetTime(metrics.ingress_capacity_bytes_per_second) <= 1s) return;
  metrics.ingress_capacity_bytes_per_second = static_cast<uint64_t>(1e9 / nanoseconds_per_byte_);
  metrics.ingress_bottleneck = static_cast<uint64_t>(Bottleneck::kDisk);
}

bool DrainMeter::IsFull() const {
  return backlog_bytes_ >= kPortTuning.drain.min_full_backlog_bytes &&
         GetBacklogTime() > kPortTuning.drain.max_backlog_multiple * min_batch_time_;
}

}  // namespace coflow
