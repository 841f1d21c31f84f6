// Decides whether one resource of this host is overloaded, from samples of its *pressure*: a
// measure such as its queueing delay, as a multiple of the tolerable value.
//
// A burst or a pause of the process also causes high samples, but shedding coflows would not help
// with either. So an overload begins only when every sample has been high for a while. That is
// shorter if the samples grow steeply, which they never do after a pause.
#pragma once

#include "core/services.h"

namespace coflow {

class OverloadDetector {
 public:
  void AddSample(Time now, double pressure);

  // The detector can be discarded.
  [[nodiscard]] bool IsCalm(Time now) const { return high_count_ == 0 || GetPressure(now) == 0; }
  // Also requires that the pressure has reached `min_pressure`.
  [[nodiscard]] bool IsOverloaded(Time now, double min_pressure) const;
  // The mean of the last few milliseconds, or 0 without a recent sample.
  [[nodiscard]] double GetPressure(Time now) const;

 private:
  double pressure_ = 0;
  Time sample_time_;
  double first_high_pressure_ = 0;
  Time first_high_time_;
  uint32_t high_count_ = 0;  // Of consecutive samples above 1.
};

}  // namespace coflow
