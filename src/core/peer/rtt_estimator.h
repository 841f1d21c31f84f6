// Estimates the round-trip time. All peers share one fabric, so they share one estimate.
#pragma once

#include "core/services.h"

namespace coflow {

class RttEstimator {
 public:
  // Starts at the option `initial_rtt`.
  explicit RttEstimator(const NodeServices& services)
      : services_(&services), base_(services.options.initial_rtt), smoothed_(base_) {}

  void AddSample(Duration sample);
  // One round trip took at most `bound`.
  void AddUpperBound(Duration bound);
  // A low quantile, which busy senders and queues do not inflate.
  [[nodiscard]] Duration GetBase() const { return base_; }
  [[nodiscard]] Duration GetSmoothed() const { return smoothed_; }
  [[nodiscard]] Duration GetUpperBound() const { return smoothed_ + 4 * deviation_; }
  // How long a healthy peer can take to respond: a round trip, a port's queue and a late wake-up.
  [[nodiscard]] Duration GetRetransmissionTimeout() const;

 private:
  const NodeServices* services_;
  Duration base_;
  Duration smoothed_;
  Duration deviation_{};
};

}  // namespace coflow
