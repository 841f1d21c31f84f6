// How long the network and the hosts delay the responses to one lead, apart from outliers. The
// delay is the part of a response time that is neither the handler's nor a planned wait.
#pragma once

#include "core/gather/service_history.h"
#include "core/peer/rtt_estimator.h"

namespace coflow {

class DelayModel {
 public:
  explicit DelayModel(const RttEstimator& rtt) : rtt_(rtt) {}

  void AddResponse(Duration delay) { delay_.AddSample(delay); }
  // `max_delay` is that of a gather's slowest response.
  void AddGather(Duration max_delay) {
    max_delay_ += (max_delay - max_delay_) /
                  (max_delay_ == Duration::zero() ? 1 : kGatherTuning.recovery.recent_gather_count);
  }

  // The mean plus `deviation_count` mean deviations.
  [[nodiscard]] Duration GetBound(int deviation_count) const {
    return std::max(delay_.GetBound(deviation_count), rtt_.GetSmoothed()) +
           kGatherTuning.recovery.min_response_timeout;
  }
  [[nodiscard]] Duration GetDeviation() const {
    if (delay_.HasSamples()) return delay_.GetDeviation();
    return std::max(rtt_.GetUpperBound() - rtt_.GetSmoothed(), rtt_.GetBase()) / 4;
  }
  // The moving average of each gather's largest delay.
  [[nodiscard]] Duration GetMaxDelay() const { return max_delay_; }
  // Few responses are later.
  [[nodiscard]] Duration GetUsualDelay() const {
    return GetBound(kGatherTuning.recovery.hedge_deviation_count);
  }
  // A response that is later is evidence of an outlier.
  [[nodiscard]] Duration GetOutlierDelay() const {
    return std::max(2 * GetUsualDelay(), kGatherTuning.health.min_outlier_delay);
  }
  // A host that owes a response for longer is silent.
  [[nodiscard]] Duration GetSilenceTimeout() const {
    return std::max(GetOutlierDelay(), 2 * max_delay_);
  }

 private:
  const RttEstimator& rtt_;
  LatencyEstimator delay_;
  Duration max_delay_{};
};

}  // namespace coflow
