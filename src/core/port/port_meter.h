#pragma once

#include <algorithm>
#include <utility>

#include "core/port/port_tuning.h"

namespace coflow {

// Measures the share of an ingress port that is lost although grants are waiting: the pacer had
// room, but the window was full or the daemon did not run. It is zero unless the CPU, the disk or
// the path is slower than the link. See journal/overload.md.
class PortMeter {
 public:
  // Call before granting. `idle_time`: when the port has passed all that was granted.
  void Advance(Time now, Time idle_time) {
    const Duration elapsed = now - std::exchange(time_, now);
    const double decay = 1 / (1 + Seconds(elapsed) / kPortTuning.meter.window);
    lost_time_ *= decay;
    backlogged_time_ *= decay;
    if (!std::exchange(is_backlogged_, false)) return;
    const Duration idle = std::clamp(now - idle_time, Duration::zero(), elapsed);
    const Duration lost = std::min(idle, kPortTuning.meter.max_sample);
    lost_time_ += lost;
    backlogged_time_ += elapsed - idle + lost;
  }
  // Call when a grant has to wait.
  void NoteBacklog() { is_backlogged_ = true; }

  [[nodiscard]] double GetUsableShare() const {
    return 1 - std::clamp(lost_time_ / (backlogged_time_ + kPortTuning.meter.max_sample) -
                              kPortTuning.meter.ignored_share,
                          0.0, 0.9);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  Time time_;
  Seconds lost_time_{};
  Seconds backlogged_time_{};
  bool is_backlogged_ = false;
};

}  // namespace coflow
