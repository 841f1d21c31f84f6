#include "core/port/cpu_meter.h"

namespace coflow {

void CpuMeter::NoteSocketDelay() {
  const Time sleep_time = std::exchange(sleep_time_, kNever);
  if (sleep_time >= services_.now) return;
  const Duration gap = services_.now - sleep_time;
  period_.wait_time += std::min(services_.socket_delay, gap);
  if (services_.socket_delay > gap) loaded_time_ += gap;
}

void CpuMeter::NoteBusyTime(Duration time) {
  sleep_time_ = services_.now + time;
  period_.busy_time += time;
  loaded_time_ += time;
  const Duration elapsed = std::max(services_.now - start_time_, period_.busy_time);
  if (elapsed < kPortTuning.cpu.period) return;
  // The last iteration may run beyond `now`. That time belongs to this period, not to the next.
  start_time_ = std::min(start_time_ + elapsed, services_.now + time);
  const Period period = std::exchange(period_, {});
  if (period.cost_bytes >= kSampleCount * kPortTuning.cpu.min_period_cost_bytes) {
    bursts_.busy_time += period.busy_time - bursts_.busy_time / int{2 * kSampleCount};
    bursts_.cost_bytes += period.cost_bytes - bursts_.cost_bytes / (2 * kSampleCount);
  }
  if (period.busy_time + period.wait_time < Scale(elapsed, kPortTuning.cpu.saturated_utilization)) {
    saturated_count_ = 0;
    return;
  }
  busy_expiry_ = services_.now + kPortTuning.cpu.busy_memory;
  if (period.cost_bytes < kPortTuning.cpu.min_period_cost_bytes) return;
  samples_[saturated_count_++ % kSampleCount] = period;
  if (saturated_count_ < kSampleCount) return;
  const auto get_cost = [](const Period& sample) {
    return static_cast<double>(sample.busy_time.count()) / sample.cost_bytes;
  };
  // The most expensive period is left out, in case it contains a pause of the process.
  const Period* worst = std::ranges::max_element(samples_, {}, get_cost);
  Period total;
  for (const Period& sample : samples_) {
    if (&sample == worst) continue;
    total.busy_time += sample.busy_time;
    total.cost_bytes += sample.cost_bytes;
  }
  nanoseconds_per_byte_ = get_cost(total);
  expiry_ = services_.now + kPortTuning.cpu.estimate_lifetime;
}

}  // namespace coflow
