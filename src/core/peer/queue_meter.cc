#include "core/peer/queue_meter.h"

namespace coflow {
namespace {

constexpr Duration kMaxQueuePingInterval = 32s;
// A single late Pong can be due to a pause, which says nothing about the next one.
constexpr Duration kMaxUnconfirmedDelay = 100ms;

}  // namespace

void QueueMeter::AddSample(Time now, Time ping_time, Duration max_path_rtt, bool is_congested) {
  const Duration rtt = now - ping_time;
  const Duration target_rtt = std::min(rtt, max_path_rtt);
  path_rtt_ = target_rtt <= path_rtt_ ? target_rtt : path_rtt_ + (target_rtt - path_rtt_) / 8;
  const Duration delay = std::max(rtt - path_rtt_, is_congested ? kMaxUnconfirmedDelay : 0s);
  if (delay < kMinDelay || GetDelay(now) == 0s) {
    ping_interval_ = {};
  } else if (ping_time < sample_time_) {
    return;  // Both Pings may have waited for the same pause.
  } else {
    ping_interval_ =
        std::min(std::max(2 * ping_interval_, kDelaysPerInterval * std::min(delay, delay_)),
                 kMaxQueuePingInterval);
  }
  delay_ = delay;
  sample_time_ = now;
}

// A full queue drops most Pongs, so the last one counts for several intervals.
Duration QueueMeter::GetDelay(Time now) const {
  const Duration delay = ping_interval_ > 0s ? delay_ : std::min(delay_, kMaxUnconfirmedDelay);
  const Time expiry = sample_time_ + 4 * std::max(ping_interval_, kDelaysPerInterval * delay);
  return delay >= kMinDelay && now < expiry ? delay : 0s;
}

}  // namespace coflow
