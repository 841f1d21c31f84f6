// Measures what the queries that a port's plan rejects cost that port.
//
// The plan chooses better victims than shedding does, because it knows their sizes. But it learns
// those from their first datagrams, which are wasted. Shedding pays only when the plan rejects many
// queries, and their datagrams take a considerable share of the port. See journal/shedding.md.
#pragma once

#include <utility>

#include "core/services.h"

namespace coflow {

class WasteMeter {
 public:
  // Call once for each query, when it has finished or is rejected. `wasted_time` is the port time
  // that a rejected query has cost. Returns the pressure; see OverloadDetector.
  double AddQuery(Time now, std::optional<Duration> wasted_time) {
    const double decay = 1 / (1 + (now - std::exchange(time_, now)) / kWindow);
    count_ = count_ * decay + 1;
    rejected_count_ = rejected_count_ * decay + wasted_time.has_value();
    wasted_share_ = wasted_share_ * decay + wasted_time.value_or(Duration()) / kWindow;
    return std::min(rejected_count_ / (count_ + kPriorCount) / kTolerableRejectedShare,
                    wasted_share_ / kTolerableWastedShare);
  }

 private:
  static constexpr std::chrono::duration<double> kWindow = 200ms;
  // A few rejections prove nothing, so this many finished queries are assumed beside them.
  static constexpr double kPriorCount = 20;
  static constexpr double kTolerableRejectedShare = 0.2;
  static constexpr double kTolerableWastedShare = 0.06;

  Time time_;
  double count_ = 0;
  double rejected_count_ = 0;
  double wasted_share_ = 0;
};

}  // namespace coflow
