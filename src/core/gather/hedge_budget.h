// Limits the requests that a lead sends to a second replica while the first may still answer. It is
// a token bucket that first requests fill, so hedging adds a bounded share of load in an overload.
#pragma once

#include <algorithm>

#include "base/options.h"

namespace coflow {

class HedgeBudget {
 public:
  explicit HedgeBudget(const GatherParameters& parameters)
      : parameters_(parameters), token_count_(parameters.hedge_burst_count / 4.0) {}

  void AddRequests(size_t request_count) {
    token_count_ = std::min<double>(token_count_, parameters_.hedge_burst_count) +
                   parameters_.hedge_share * request_count;
  }
  // The last tokens are kept for gathers whose deadline is near.
  bool TryTakeToken(bool is_urgent) {
    if (token_count_ < 1 + (is_urgent ? 0 : parameters_.hedge_burst_count / 8.0)) return false;
    --token_count_;
    return true;
  }

 private:
  const GatherParameters& parameters_;
  double token_count_;
};

}  // namespace coflow
