#include "core/port/usual_rates.h"

#include <cmath>

namespace coflow {
namespace {

constexpr double kShortTermSeconds = 0.1;
constexpr double kLongTermSeconds = 1;
// The usual rate fades, in case the host has become slower for good.
constexpr double kUsualRateSeconds = 60;
constexpr double kMinRateGrowth = 1.5;
constexpr double kForgottenRate = 0.01;

}  // namespace

void UsualRates::NoteFlows(uint32_t uid, double flow_count) {
  Rates& rates = users_[uid];
  rates.short_term += flow_count / kShortTermSeconds;
  rates.long_term += flow_count / kLongTermSeconds;
}

void UsualRates::Update(Duration elapsed, bool is_calm) {
  const double seconds = std::chrono::duration<double>(elapsed).count();
  for (auto& [uid, rates] : users_) {
    rates.short_term *= std::exp(-seconds / kShortTermSeconds);
    rates.long_term *= std::exp(-seconds / kLongTermSeconds);
    rates.usual *= std::exp(-seconds / kUsualRateSeconds);
    // A surge is not usual, even before its queue has formed.
    if (is_calm && rates.short_term < 2 * rates.long_term)
      rates.usual = std::max(rates.usual, rates.long_term);
  }
  absl::erase_if(users_, [](const auto& entry) {
    return std::max(entry.second.usual, entry.second.long_term) < kForgottenRate;
  });
}

bool UsualRates::HasGrown(uint32_t uid) const {
  const auto found = users_.find(uid);
  return found != users_.end() && found->second.long_term > kMinRateGrowth * found->second.usual;
}

bool UsualRates::IsAboveUsual(uint32_t uid) const {
  const auto found = users_.find(uid);
  return found != users_.end() && found->second.short_term > found->second.usual;
}

}  // namespace coflow
