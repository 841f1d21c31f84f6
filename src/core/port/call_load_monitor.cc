#include "core/port/call_load_monitor.h"

#include "core/port/overload_tuning.h"
#include "core/port/port_tuning.h"

namespace coflow {

std::optional<OverloadController> CallLoadMonitor::AddCall(Time now, const CallSample& call,
                                                           Duration loaded_time,
                                                           const OverloadController* threshold) {
  const OverloadTuning& tuning = kOverloadTuning;
  const Duration window = controller_.GetTimeUnit();
  utilization_ = (utilization_ * window + loaded_time - std::exchange(loaded_time_, loaded_time)) /
                 (window + (now - max_rank_.time));
  const bool is_saturated = utilization_ > kPortTuning.cpu.saturated_utilization;
  DelaySample sample = call.time;
  max_rank_.Add(now, sample.rank_bound);
  mean_delay_ += Scale(sample.delay - mean_delay_, 1 / tuning.count_window);
  mean_planned_wait_ += Scale(call.planned_wait - mean_planned_wait_, 1 / tuning.count_window);
  // A gather waits for its slowest host, so it misses long before most calls of one expire.
  if (is_saturated && controller_.ComputeQueueing(mean_delay_) > 2 * tuning.target_queueing) {
    sample.delay = std::max(sample.delay, mean_delay_);
    sample.has_expired = true;
    sample.transport_delay = sample.delay;
  }
  LeadLoad load{.max_rank_bound = max_rank_.value};
  controller_.AddSample(now, sample, load);
  if (controller_.HasQueue()) {
    if (threshold == nullptr && controller_.IsShedding(now)) return controller_;
    return std::nullopt;
  }
  if (threshold == nullptr || is_saturated ||
      controller_.IsQueued(controller_.GetBaseline() + mean_planned_wait_)) {
    return std::nullopt;
  }
  OverloadController raised = *threshold;
  load.running_count = load.sampled_running_count = raised.GetRunningCount();
  raised.AddSample(now,
                   {.delay = controller_.GetStandingDelay(),
                    .timeout = sample.timeout,
                    .rank_bound = sample.rank_bound},
                   load);
  return raised;
}

}  // namespace coflow
