#include "core/port/uplink_monitor.h"

namespace coflow {
namespace {

constexpr size_t kMaxFirstCopyCount = 8;
constexpr double kMaxUnconfirmedRise = 1;
constexpr int kRiseConfirmationCount = 3;

}  // namespace

Duration UplinkMonitor::ComputeIgnoredDelay(const NodeServices& services, HostId host) {
  return Scale(
      std::max(ComputeWireTime(services.options.port_buffer_bytes, services.GetLinkMbps(host)),
               kPortTuning.uplink.min_buffer_time),
      kPortTuning.uplink.ignored_fill);
}

void UplinkMonitor::HandleResponse(const QueueProbeFrame& frame, uint64_t received_bytes) {
  if (frame.is_responder_busy) return;
  // The time of arrival, because a wait in this host's socket is no queue at a switch.
  const Time now = services_.now - services_.socket_delay;
  const std::chrono::duration<double> buffer_time =
      std::max(capacity_.GetPathTime({services_.options.port_buffer_bytes, 0}),
               kPortTuning.uplink.min_buffer_time);
  while (!first_copies_.empty() &&
         (first_copies_.size() == kMaxFirstCopyCount ||
          now - first_copies_.front().arrival_time > 3 * buffer_time + 5ms)) {
    const Duration age = now - first_copies_.front().arrival_time;
    first_copies_.erase(first_copies_.begin());
    if (age > 3 * buffer_time + kPortTuning.uplink.max_loss_age) continue;
    AddSample(std::clamp(kPortTuning.uplink.loss_fill_multiple * mean_fill_, 0.0, 1.0));
  }
  const bool is_reference = frame.role == ProbeRole::kReference;
  const auto* first = std::ranges::find(first_copies_, frame.sent_time, &FirstCopy::sent_time);
  if (first == first_copies_.end()) {
    return first_copies_.push_back({frame.sent_time, now, received_bytes, is_reference});
  }
  const Duration delay = now - first->arrival_time - services_.GetWakeUpAllowance();
  const Duration upstream_delay =
      delay - capacity_.GetPathTime({received_bytes - first->received_bytes, 0});
  first_copies_.erase(first);
  // Random reordering delays either copy as often. That cancels out in a mean, but the level cannot
  // fall below zero. So only a delay beyond those of recent references counts as a queue. A
  // reference precedes all payload, so its whole delay is jitter, even if this port was busy.
  jitter_ = Scale(jitter_, 1 / (1 + 1.0 *
                                        std::min(services_.now - sample_time_,
                                                 kPortTuning.uplink.max_fill_sample_age) /
                                        kPortTuning.uplink.sample_lifetime));
  if (is_reference) jitter_ = std::max(jitter_, std::min(delay, kPortTuning.uplink.max_jitter));
  const Duration tolerance =
      is_reference ? Duration() : kPortTuning.uplink.jitter_multiple * jitter_;
  const double fill = std::clamp(
      (upstream_delay - tolerance) / buffer_time - kPortTuning.uplink.ignored_fill, 0.0, 1.0);
  AddSample(is_reference ? -fill : fill);
}

void UplinkMonitor::RecordGrant(uint64_t size, bool is_resend) {
  const Duration elapsed = services_.now - std::exchange(grant_time_, services_.now);
  const double decay = 1 / (1 + elapsed / kPortTuning.uplink.resend_window);
  granted_bytes_ = granted_bytes_ * decay + size;
  resent_bytes_ = resent_bytes_ * decay + (is_resend ? size : 0);
}

void UplinkMonitor::AddSample(double fill) {
  // Until the estimate of the path had followed a fall of its rate, its queue seemed to be
  // upstream.
  const std::optional<double> path_mbps = capacity_.GetPathMbps();
  const std::optional<double> previous_mbps = std::exchange(path_mbps_, path_mbps);
  const bool is_expired = services_.now > sample_time_ + kPortTuning.uplink.sample_lifetime;
  if (is_expired) missing_confirmation_count_ = 0;
  if (is_expired || (path_mbps && previous_mbps > *path_mbps * kPortTuning.path.max_sample_ratio)) {
    mean_fill_ = 0;
    last_fills_ = {};
  }
  if (std::abs(fill) > kPortTuning.uplink.long_queue_fill) {
    long_queue_expiry_ = services_.now + (fill > 0 ? kPortTuning.uplink.sample_lifetime : 0s);
  }
  level_ = GetOverloadLevel();
  const std::chrono::duration<double> elapsed =
      std::min(services_.now - std::exchange(sample_time_, services_.now),
               kPortTuning.uplink.max_fill_sample_age);
  // One slow responder must not change the plan, so the slowdown follows a median of three.
  const auto [low, high] = std::minmax(last_fills_[0], last_fills_[1]);
  mean_fill_ += kPortTuning.uplink.fill_sample_weight * (std::clamp(fill, low, high) - mean_fill_);
  last_fills_ = {last_fills_[1], fill};
  double rise =
      kPortTuning.uplink.level_gain * (fill - kPortTuning.uplink.target_fill) * elapsed.count();
  // Rare reordering delays single probes, and references too seldom to be known as jitter.
  if (fill <= kPortTuning.uplink.target_fill) {
    missing_confirmation_count_ = 0;
  } else if (missing_confirmation_count_ > 0) {
    unconfirmed_rise_ += rise;
    rise = --missing_confirmation_count_ == 0 ? unconfirmed_rise_ : 0;
  } else if (rise > kMaxUnconfirmedRise) {
    missing_confirmation_count_ = kRiseConfirmationCount;
    unconfirmed_rise_ = std::exchange(rise, 0);
  }
  is_confirmation_due_ = missing_confirmation_count_ > 0;
  level_ = std::clamp(level_ + rise, 0.0, kPortTuning.uplink.max_overload_level);
  if (fill > kPortTuning.uplink.target_fill) queue_time_ = services_.now;
}

double UplinkMonitor::GetOverloadLevel() const {
  if (level_ == 0 || services_.now > sample_time_ + kPortTuning.uplink.sample_lifetime) return 0;
  const std::chrono::duration<double> elapsed = services_.now - sample_time_;
  return level_ * std::max(0.0, 1 - elapsed.count() / kPortTuning.uplink.level_seconds);
}

bool UplinkMonitor::CheckDemotedRoom() {
  const Time now = services_.now;
  if (GetOverloadLevel() <= kPortTuning.ingress.max_demoted_service_level ||
      now > queue_time_ + kPortTuning.uplink.sample_lifetime) {
    return true;
  }
  if (!probe_timer_.IsSet()) probe_timer_.Set(now + kPortTuning.uplink.max_fill_sample_age);
  return false;
}

bool UplinkMonitor::TakeProbeRequest() {
  if (std::exchange(is_confirmation_due_, false)) return true;
  return std::exchange(is_probe_due_, false) && jitter_ > Duration::zero() &&
         services_.now >= sample_time_ + kPortTuning.uplink.max_fill_sample_age / 2;
}

double UplinkMonitor::GetSlowdown() const {
  if (services_.now > sample_time_ + kPortTuning.uplink.sample_lifetime) return 1;
  // A port with a slow path loses bytes in its own buffer, and PathEstimator handles that.
  const double resend_share =
      services_.now < long_queue_expiry_ && !capacity_.GetPathMbps()
          ? resent_bytes_ / (granted_bytes_ + kPortTuning.uplink.min_granted_bytes)
          : 0;
  return 1 + kPortTuning.uplink.slowdown_per_resend_share * resend_share +
         kPortTuning.uplink.slowdown_per_fill *
             std::max(0.0, mean_fill_ - kPortTuning.uplink.target_fill);
}

}  // namespace coflow
