#include "core/port/overload_detector.h"

#include <utility>

namespace coflow {
namespace {

constexpr Duration kMinOverloadTime = 100ms;
constexpr Duration kMinSteepOverloadTime = 20ms;
constexpr double kSteepIncrease = 1.5;
constexpr uint32_t kMinHighSampleCount = 16;
// An overloaded resource is never without samples for this long.
constexpr Duration kMaxSampleGap = 150ms;
constexpr double kMaxPressure = 8;
constexpr double kPressureSampleWeight = 0.2;

}  // namespace

void OverloadDetector::AddSample(Time now, double pressure) {
  if (now > std::exchange(sample_time_, now) + kMaxSampleGap) pressure_ = high_count_ = 0;
  pressure_ += kPressureSampleWeight * (std::min(pressure, kMaxPressure) - pressure_);
  if (pressure <= 1) {
    high_count_ = 0;
  } else if (high_count_++ == 0) {
    first_high_time_ = now;
    first_high_pressure_ = pressure;
  }
}

bool OverloadDetector::IsOverloaded(Time now, double min_pressure) const {
  const bool is_steep = pressure_ > first_high_pressure_ + kSteepIncrease;
  return high_count_ >= kMinHighSampleCount &&
         sample_time_ >= first_high_time_ + (is_steep ? kMinSteepOverloadTime : kMinOverloadTime) &&
         GetPressure(now) >= min_pressure;
}

double OverloadDetector::GetPressure(Time now) const {
  return now > sample_time_ + kMaxSampleGap ? 0 : pressure_;
}

}  // namespace coflow
