// Predicts how long a call will occupy a worker of one service on this host.
//
// Each call comes with a *signal*: the caller's hint, the lead's estimate from the gather's first
// replies, or else only the timeout. For each kind of signal, the model is a moving regression of
// the logarithm of the handler time on that of the signal. That corrects a biased hint and a slow
// host, and it ignores a signal that predicts nothing. See journal/worker-scheduling.md.
#pragma once

#include <array>

#include "wire/gather_frames.h"

namespace coflow {

struct HandlerTimePrediction {
  Duration mean{};
  Duration low{};   // Few calls are faster.
  Duration high{};  // The time that a plan allows for.
};

class HandlerTimeModel {
 public:
  // `timeout` is the signal of a call whose `cost` is unknown.
  void AddSample(HandlerCost cost, Duration timeout, Duration handler_time);
  [[nodiscard]] HandlerTimePrediction Predict(HandlerCost cost, Duration timeout) const;

 private:
  // Exponentially weighted moments of x, the logarithm of the signal, and y, that of the time.
  struct Regression {
    void Add(double x, double y, double prior_slope);
    [[nodiscard]] double PredictLog(double x) const { return mean_y + slope * (x - mean_x); }

    int sample_count = 0;
    double min_x = 0;
    double max_x = 0;
    double mean_x = 0;
    double mean_y = 0;
    double variance_x = 0;
    double variance_y = 0;
    double covariance = 0;
    double slope = 1;
    double residual_deviation = 0;
    // The ratio of these means converts exp(PredictLog) to an arithmetic mean, whatever the
    // distribution of the residuals.
    double mean_time = 0;
    double mean_prediction = 0;
  };

  std::array<Regression, static_cast<size_t>(CostSource::kReplies) + 1> regressions_;
};

}  // namespace coflow
