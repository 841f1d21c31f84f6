#include "core/port/uplink_monitor.h"

namespace coflow {
namespace {

constexpr size_t kMaxFirstCopyCount = 8;
constexpr uint64_t kMaxOwnQueueDatagrams = 24;
// Shorter delays cannot be measured in user space.
constexpr Duration kMinBufferTime = 1ms;
// The responder's own port normally holds up to this share of a buffer.
constexpr double kIgnoredFill = 0.08;
// A loss counts as this multiple of the mean fill, so that one without a queue counts for nothing.
constexpr double kLossFillMultiple = 3;
constexpr double kMaxOverloadLevel = 8;
constexpr double kFillSampleWeight = 0.3;
// The level rises above this fill of the upstream buffer, and falls below it...
constexpr double kTargetFill = 0.02;
// ...by this much a second for each unit of the difference.
constexpr double kLevelGain = 20;
// The level also decays with this time constant, so that the levels of all hosts converge.
constexpr double kLevelSeconds = 10;
constexpr double kSlowdownPerFill = 10;
constexpr Duration kMaxFillSampleAge = 30ms;

}  // namespace

void UplinkMonitor::HandleResponse(const QueueProbeFrame& frame, uint64_t received_bytes) {
  const Time now = services_.now;
  const std::chrono::duration<double> buffer_time =
      std::max(capacity_.GetPathTime({services_.options.port_buffer_bytes, 0}), kMinBufferTime);
  while (!first_copies_.empty() &&
         (first_copies_.size() == kMaxFirstCopyCount ||
          now - first_copies_.front().arrival_time > 3 * buffer_time + 5ms)) {
    first_copies_.erase(first_copies_.begin());
    AddSample(std::clamp(kLossFillMultiple * mean_fill_, 0.0, 1.0));
  }
  const bool is_reference = frame.role == ProbeRole::kReference;
  const auto* first = std::ranges::find(first_copies_, frame.sent_time, &FirstCopy::sent_time);
  if (first == first_copies_.end()) {
    return first_copies_.push_back({frame.sent_time, now, received_bytes, is_reference});
  }
  // A path estimate can be this host's share of the congested link, and would then explain any
  // delay. So it explains no more than the queue that the pacer keeps at this port.
  const uint64_t passed_bytes = received_bytes - first->received_bytes;
  const uint64_t max_queue_bytes = kMaxOwnQueueDatagrams * services_.options.mtu;
  const Duration own_delay =
      std::max(capacity_.GetLinkTime({passed_bytes, 0}),
               capacity_.GetPathTime({std::min(passed_bytes, max_queue_bytes), 0}));
  const Duration upstream_delay =
      now - first->arrival_time - services_.GetWakeUpAllowance() - own_delay;
  first_copies_.erase(first);
  const double fill = std::clamp(upstream_delay / buffer_time - kIgnoredFill, 0.0, 1.0);
  // Random reordering delays either copy as often, and so cancels out.
  AddSample(is_reference ? -fill : fill);
}

void UplinkMonitor::AddSample(double fill) {
  level_ = GetOverloadLevel();
  const std::chrono::duration<double> elapsed =
      std::min(services_.now - std::exchange(sample_time_, services_.now), kMaxFillSampleAge);
  mean_fill_ += kFillSampleWeight * (fill - mean_fill_);
  level_ = std::clamp(level_ + kLevelGain * (fill - kTargetFill) * elapsed.count(), 0.0,
                      kMaxOverloadLevel);
}

double UplinkMonitor::GetOverloadLevel() const {
  if (level_ == 0 || services_.now > sample_time_ + 1s) return 0;
  const std::chrono::duration<double> elapsed = services_.now - sample_time_;
  return level_ * std::max(0.0, 1 - elapsed.count() / kLevelSeconds);
}

double UplinkMonitor::GetSlowdown() const {
  if (services_.now > sample_time_ + 1s) return 1;
  return 1 + kSlowdownPerFill * std::max(0.0, mean_fill_ - kTargetFill);
}

}  // namespace coflow
