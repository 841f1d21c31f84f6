#include "core/port/shared_link.h"

#include <algorithm>
#include <utility>

#include "core/services.h"

namespace coflow {

void SharedLink::NoteJitter(Duration delay) {
  // A reference that is later than this has waited for a paused host.
  jitter_ = std::max(jitter_, std::min(delay, kPortTuning.fabric.probe_interval / 2));
}

// The largest of a few delays underestimates the jitter.
double SharedLink::ComputeFill(Duration delay, Duration buffer_time) const {
  const std::chrono::duration<double> queue_delay = delay - 2 * jitter_;
  return std::clamp(queue_delay / buffer_time - kPortTuning.fabric.ignored_fill, 0.0, 1.0);
}

void SharedLink::AddSample(Time now, HostId responder, Duration delay, Duration buffer_time) {
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  level_ = GetLevel(now);
  std::chrono::duration<double> elapsed = tuning.probe_interval;
  if (IsExpired(now)) {
    mean_fill_ = 0;
    last_fills_ = {};
  } else {
    elapsed = std::min(now - sample_time_, tuning.probe_interval);
  }
  sample_time_ = now;
  jitter_ = Scale(jitter_, 1 / (1 + elapsed / tuning.memory));
  const double fill = ComputeFill(delay, buffer_time);
  if (fill > tuning.target_fill) {
    // A queue that only one responder's probes meet is at that responder.
    if (std::exchange(queue_responder_, responder) == responder) return;
    queue_time_ = now;
  }
  // One sample must not change the plan, so the slowdown follows a median of three.
  const auto [low, high] = std::minmax(last_fills_[0], last_fills_[1]);
  mean_fill_ += tuning.fill_sample_weight * (std::clamp(fill, low, high) - mean_fill_);
  last_fills_ = {last_fills_[1], fill};
  level_ = std::clamp(level_ + tuning.level_gain * (fill - tuning.target_fill) * elapsed.count(),
                      0.0, tuning.max_level);
}

// The level also decays, so that the levels of all hosts converge.
double SharedLink::GetLevel(Time now) const {
  if (level_ == 0 || IsExpired(now)) return 0;
  const std::chrono::duration<double> elapsed = now - sample_time_;
  return level_ * (1 - elapsed / kPortTuning.fabric.long_memory);
}

double SharedLink::GetSlowdown(Time now) const {
  if (IsExpired(now)) return 1;
  const PortTuning::Fabric& tuning = kPortTuning.fabric;
  return 1 + tuning.slowdown_per_lost_share * lost_share_ +
         tuning.slowdown_per_fill * std::max(0.0, mean_fill_ - tuning.target_fill);
}

}  // namespace coflow
