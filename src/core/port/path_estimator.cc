#include "core/port/path_estimator.h"

#include <cmath>

namespace coflow {

double PathEstimator::Sample::GetMbps() const {
  return 8000.0 * bytes / std::max<int64_t>(time.count(), 1);
}

uint64_t PathEstimator::GetMinProbeSpacing() const {
  const NodeOptions& options = services_.options;
  return std::max(std::min(options.port_buffer_bytes, options.socket_buffer_bytes) /
                      kPortTuning.path.probes_per_buffer,
                  kPortTuning.path.min_spacing_datagrams * options.mtu);
}

bool PathEstimator::StartProbe(uint64_t byte_count, uint64_t max_spacing, bool is_cpu_busy) {
  const uint64_t spacing = is_cpu_busy ? kPortTuning.path.max_unlimited_spacing
                                       : std::min(spacing_multiple_, max_spacing);
  if (byte_count - probed_bytes_ < GetMinProbeSpacing() * spacing) return false;
  probed_bytes_ = byte_count;
  return true;
}

void PathEstimator::HandleResponse(const QueueProbeFrame& frame, uint64_t byte_count,
                                   bool is_cpu_busy) {
  const Time now = services_.now;
  const uint64_t passed_bytes = side_ == PortSide::kIngress ? byte_count : frame.byte_count;
  // A response that a later one has overtaken waited at its responder.
  if (frame.sent_time < last_.sent_time || frame.sent_time > now || frame.sent_time < now - 10s ||
      frame.byte_count > byte_count || passed_bytes < last_.passed_bytes) {
    return;
  }
  const Duration rtt = now - frame.sent_time - frame.hold_time;
  const Duration base_rtt = base_rtt_.GetRtt();
  mbps_ = GetMbps();
  const bool is_delayed = !is_cpu_busy && rtt > base_rtt_.GetMaxUnqueuedRtt();
  // A wait in a socket would make the rates of one bottleneck disagree.
  const Time time = now - (side_ == PortSide::kIngress ? services_.socket_delay : frame.hold_time);
  const Observation current{frame.sent_time, time, passed_bytes,
                            is_delayed ? rtt - base_rtt : Duration::zero()};
  if (const std::optional<Sample> sample = FindBusySample(frame, current)) {
    HandleBusySample(*sample);
  } else if (last_.sent_time != Time::min()) {
    HandleIdleSample(
        {passed_bytes - last_.passed_bytes, std::max(time - last_.time, Duration::zero())});
    // The next probe may be the second in one queue, which an egress sample needs.
    if (side_ == PortSide::kEgress &&
        current.queue_delay > services_.GetWireTime(GetMinProbeSpacing())) {
      spacing_multiple_ = 1;
    }
  }
  last_ = current;
}

std::optional<PathEstimator::Sample> PathEstimator::FindBusySample(
    const QueueProbeFrame& frame, const Observation& current) const {
  if (current.queue_delay == Duration::zero()) return std::nullopt;
  Sample sample{current.passed_bytes - last_.passed_bytes, current.time - last_.time};
  // Two probes that waited for as long as they were apart have met the same queue.
  const bool is_same_queue = last_.queue_delay > Duration::zero() &&
                             current.sent_time - last_.sent_time <= 2 * last_.queue_delay;
  if (!is_same_queue) {
    // A sender cannot see what passes its path, but a receiver has seen what preceded the probe.
    if (side_ == PortSide::kEgress) return std::nullopt;
    sample = {current.passed_bytes - frame.byte_count, current.time - current.sent_time};
  }
  const double queue_bytes = sample.GetMbps() * current.queue_delay.count() / 8000;
  if (queue_bytes < kPortTuning.path.min_queue_share * GetMinProbeSpacing()) return std::nullopt;
  // A pause ends with a burst of late responses, so the rate must be below the link's as well.
  sample.has_long_queue =
      is_same_queue &&
      std::min(last_.queue_delay, current.queue_delay) > kPortTuning.path.max_jitter_delay &&
      sample.GetMbps() < services_.GetLinkMbps(services_.options.host);
  return sample;
}

PathEstimator::Series PathEstimator::FindAgreeingSeries() const {
  Series series;
  double min_mbps = busy_samples_.back().GetMbps();
  double max_mbps = min_mbps;
  // A rough estimate is better than none, but must not replace a precise one.
  bool has_long_queue = !mbps_;
  for (auto sample = busy_samples_.rbegin(); sample != busy_samples_.rend(); ++sample) {
    min_mbps = std::min(min_mbps, sample->GetMbps());
    max_mbps = std::max(max_mbps, sample->GetMbps());
    has_long_queue &= sample->has_long_queue;
    if (!has_long_queue && max_mbps > kPortTuning.path.max_sample_ratio * min_mbps) break;
    series = {{series.total.bytes + sample->bytes, series.total.time + sample->time},
              series.count + 1};
  }
  return series;
}

void PathEstimator::HandleBusySample(Sample sample) {
  if (busy_samples_.size() == kPortTuning.path.max_series_length)
    busy_samples_.erase(busy_samples_.begin());
  busy_samples_.push_back(sample);
  const Series series = FindAgreeingSeries();
  const double mbps = series.total.GetMbps();
  const bool is_confirmation = mbps_ && mbps * kPortTuning.path.max_confirmation_ratio > *mbps_;
  if (series.count >= (is_confirmation ? kPortTuning.path.min_confirmation_length
                                       : kPortTuning.path.min_series_length)) {
    delivered_ = {};
    SetMbps(mbps);
    max_base_rtt_ = base_rtt_.GetRtt() * 3 / 2 + services_.GetWakeUpAllowance();
    pacing_gain_ = kPortTuning.path.drain_gain;
  } else if (series.count < busy_samples_.size()) {
    RaiseEstimate(sample);
  }
  const bool is_slow = sample.GetMbps() < kPortTuning.path.max_link_share *
                                              services_.GetLinkMbps(services_.options.host);
  spacing_multiple_ = is_slow || mbps_
                          ? 1
                          : std::min(2 * spacing_multiple_, kPortTuning.path.max_unlimited_spacing);
}

void PathEstimator::HandleIdleSample(Sample sample) {
  busy_samples_.clear();
  spacing_multiple_ =
      std::min(2 * spacing_multiple_, mbps_ ? uint64_t(kPortTuning.path.max_limited_spacing)
                                            : uint64_t(kPortTuning.path.max_unlimited_spacing));
  RaiseEstimate(sample);
}

void PathEstimator::RaiseEstimate(Sample sample) {
  if (!mbps_) return;
  pacing_gain_ = std::max(pacing_gain_, kPortTuning.path.min_probing_gain);
  double mbps = *mbps_ * std::exp2(std::min(sample.time / kPortTuning.path.doubling_time, 32.0));
  delivered_ = {delivered_.bytes + sample.bytes, delivered_.time + sample.time};
  if (delivered_.bytes >= kPortTuning.path.spacings_per_increase * GetMinProbeSpacing()) {
    const double delivered_mbps = std::exchange(delivered_, {}).GetMbps();
    if (delivered_mbps > mbps) {
      mbps = std::min(delivered_mbps, mbps * kPortTuning.path.max_probing_gain);
      pacing_gain_ = std::min(2 * pacing_gain_ - 1, kPortTuning.path.max_probing_gain);
    }
  }
  SetMbps(mbps);
}

void PathEstimator::SetMbps(double mbps) {
  const bool is_limit =
      mbps < kPortTuning.path.max_link_share * services_.GetLinkMbps(services_.options.host);
  mbps_ = is_limit ? std::optional(mbps) : std::nullopt;
}

}  // namespace coflow
