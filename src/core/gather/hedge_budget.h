// Limits the requests that a lead sends to a second replica while the first may still answer. It is
// a token bucket that first requests fill, so hedging adds a bounded share of load in an overload.
//
// A call can be late because it is expensive, or because the lead itself is slow. A hedge then only
// adds load, and loses. So the bucket fills slowly while few hedges win.
#pragma once

#include <algorithm>

#include "base/options.h"
#include "core/gather/gather_tuning.h"

namespace coflow {

class HedgeBudget {
 public:
  explicit HedgeBudget(const GatherParameters& parameters)
      : parameters_(parameters), token_count_(parameters.hedge_burst_count / 4.0) {}

  void AddRequests(size_t request_count) {
    const double rate_share =
        std::min(1.0, kGatherTuning.replicas.min_budget_share +
                          win_share_ / kGatherTuning.replicas.full_budget_win_share);
    token_count_ = std::min<double>(token_count_, parameters_.hedge_burst_count) +
                   parameters_.hedge_share * rate_share * request_count;
  }
  // The last tokens are kept for gathers whose deadline is near.
  bool TryTakeToken(bool is_urgent) {
    if (token_count_ < 1 + (is_urgent ? 0 : parameters_.hedge_burst_count / 8.0)) return false;
    --token_count_;
    win_share_ -= win_share_ / kGatherTuning.replicas.hedge_win_window;
    return true;
  }
  // A hedge has delivered its shard's reply.
  void RecordWin() { win_share_ += 1.0 / kGatherTuning.replicas.hedge_win_window; }

 private:
  const GatherParameters& parameters_;
  double token_count_;
  double win_share_ = kGatherTuning.replicas.full_budget_win_share;  // A moving average.
};

}  // namespace coflow
