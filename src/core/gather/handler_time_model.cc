#include "core/gather/handler_time_model.h"

#include <algorithm>
#include <cmath>

#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

double ComputeLog(Duration time) { return std::log(static_cast<double>(time.count()) + 1); }

double ComputeSignal(HandlerCost cost, Duration timeout) {
  return ComputeLog(cost.source == CostSource::kUnknown ? timeout : cost.GetTime());
}

}  // namespace

void HandlerTimeModel::Regression::Add(double x, double y, double prior_slope) {
  min_x = sample_count == 0 ? x : std::min(min_x, x);
  max_x = sample_count == 0 ? x : std::max(max_x, x);
  sample_count = std::min(sample_count + 1, kGatherTuning.history.latency_window);
  const double gain = 1.0 / sample_count;
  const double delta_x = x - mean_x;
  const double delta_y = y - mean_y;
  mean_x += gain * delta_x;
  mean_y += gain * delta_y;
  variance_x = (1 - gain) * (variance_x + gain * delta_x * delta_x);
  variance_y = (1 - gain) * (variance_y + gain * delta_y * delta_y);
  covariance = (1 - gain) * (covariance + gain * delta_x * delta_y);
  // The prior slope counts as one sample. No time grows faster than its signal.
  slope = std::clamp((covariance + gain * prior_slope) / (variance_x + gain), 0.0, 1.0);
  residual_deviation =
      std::sqrt(std::max(variance_y - 2 * slope * covariance + slope * slope * variance_x, 0.0));
  mean_time += gain * (std::exp(y) - mean_time);
  mean_prediction += gain * (std::exp(PredictLog(x)) - mean_prediction);
}

void HandlerTimeModel::AddSample(HandlerCost cost, Duration timeout, Duration handler_time) {
  regressions_[static_cast<size_t>(cost.source)].Add(
      ComputeSignal(cost, timeout), ComputeLog(handler_time),
      /*prior_slope=*/cost.source == CostSource::kUnknown ? 0 : 1);
}

HandlerTimePrediction HandlerTimeModel::Predict(HandlerCost cost, Duration timeout) const {
  const Regression& regression = regressions_[static_cast<size_t>(cost.source)];
  if (regression.sample_count == 0) return {.mean = cost.GetTime(), .high = cost.GetTime()};
  const double x = ComputeSignal(cost, timeout);
  // A lead sends its estimate mostly for expensive gathers, and its noise flattens the slope. It is
  // a measured time, so outside the range of the samples the prediction is proportional to it.
  const double sampled_x =
      cost.source == CostSource::kReplies ? std::clamp(x, regression.min_x, regression.max_x) : x;
  const double median = std::exp(regression.PredictLog(sampled_x) + (x - sampled_x));
  const auto convert = [&](double nanoseconds) {
    return Duration(static_cast<int64_t>(std::min<double>(nanoseconds, timeout.count())));
  };
  const double mean = median * regression.mean_time / regression.mean_prediction;
  // Few samples understate the deviation.
  const double low_deviation = regression.residual_deviation + 1.0 / regression.sample_count;
  return {
      .mean = convert(mean),
      .low = convert(median * std::exp(-kGatherTuning.model.low_deviation_count * low_deviation)),
      .high = convert(std::max(mean, median * std::exp(kGatherTuning.model.high_deviation_count *
                                                       regression.residual_deviation)))};
}

}  // namespace coflow
