// Finds a standing queue on the path to one peer, or in its socket, from the delays of its Pongs.
#pragma once

#include "core/services.h"

namespace coflow {

class QueueMeter {
 public:
  // A Pong that is this much later than the path's round trip has waited in a queue.
  static constexpr Duration kMinDelay = 20ms;

  // A request that may be waiting in a queue is repeated after this many times the queue's delay.
  static constexpr int kDelaysPerInterval = 16;

  // The Ping of `ping_time` was answered at `now`. A lasting round trip of up to `max_path_rtt` is
  // taken for a longer path. `is_congested`: losses show a queue that is too short for a delay.
  void AddSample(Time now, Time ping_time, Duration max_path_rtt, bool is_congested = false);
  // How long the last Pong has waited in a queue; 0 if it has not, or is outdated.
  [[nodiscard]] Duration GetDelay(Time now) const;
  // The least time between two Pings. It is zero unless the queue has lasted for two round trips,
  // and doubles with each further one. So the sum of all hosts' Pings falls until the queue drains,
  // however many hosts ask.
  [[nodiscard]] Duration GetPingInterval(Time now) const {
    return GetDelay(now) > 0s ? ping_interval_ : Duration::zero();
  }

 private:
  Duration path_rtt_ = Duration::max();
  Duration delay_{};  // Of the last Pong, above `path_rtt_`.
  Duration ping_interval_{};
  Time sample_time_;
};

}  // namespace coflow
