#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace coflow {

// Measures the share of an ingress port that is lost although grants are waiting: the pacer had
// room, but the window was full or the daemon did not run. It is zero unless the CPU, the disk or
// the path is slower than the link. See journal/overload.md.
class PortMeter {
 public:
  // Call before granting. `idle_time`: when the port has passed all that was granted.
  void Advance(Time now, Time idle_time) {
    const Duration elapsed = now - std::exchange(time_, now);
    const double decay = 1 / (1 + Seconds(elapsed) / kWindow);
    lost_time_ *= decay;
    backlogged_time_ *= decay;
    if (!std::exchange(is_backlogged_, false)) return;
    const Duration idle = std::clamp(now - idle_time, Duration::zero(), elapsed);
    const Duration lost = std::min(idle, kMaxSample);
    lost_time_ += lost;
    backlogged_time_ += elapsed - idle + lost;
  }
  // Call when a grant has to wait.
  void NoteBacklog() { is_backlogged_ = true; }

  [[nodiscard]] double GetUsableShare() const {
    return 1 - std::clamp(lost_time_ / (backlogged_time_ + kMaxSample) - kIgnoredShare, 0.0, 0.9);
  }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr Duration kWindow = std::chrono::milliseconds(200);
  // One pause of the daemon says little about the next.
  static constexpr Duration kMaxSample = std::chrono::milliseconds(20);
  static constexpr double kIgnoredShare = 0.02;

  Time time_;
  Seconds lost_time_{};
  Seconds backlogged_time_{};
  bool is_backlogged_ = false;
};

}  // namespace coflow
