// The budgets from which a lead pays for each datagram or call beyond the first request of a shard.
// They keep its remedies from multiplying the load of a host that is only slow. See
// journal/recovery-budgets.md.
#pragma once

#include <algorithm>

#include "base/options.h"
#include "core/gather/gather_tuning.h"

namespace coflow {

// Why a shard is retried. The value is the number of tokens that such a retry leaves in the budget
// for those with better reasons.
enum class RetryReason : uint8_t {
  kLongSilence = 0,  // It has waited for a round of its gather.
  kSilence = 8,      // Its host owes a response.
  kLastCall = 16,    // It is known to run, but nearly all others have ended.
  kGuess = 32,       // Its silence is no sign of a loss, but losses have been frequent.
};

// For retries. Silence does not prove a loss, since a starved host is silent too. So first requests
// fill the budget only slowly and by half, and proven losses quickly.
class RetryBudget {
 public:
  void AddRequests(size_t request_count) {
    AddTokens(kGatherTuning.recovery.retries_per_request * request_count, kCapacity / 2);
  }
  void RecordLoss() {
    token_count_ = std::max(token_count_, kCapacity / 4);
    AddTokens(kGatherTuning.recovery.retries_per_loss, kCapacity);
  }
  bool TryTakeToken(RetryReason reason) {
    if (token_count_ < 1 + static_cast<int>(reason)) return false;
    --token_count_;
    return true;
  }

 private:
  static constexpr double kCapacity = 64;

  void AddTokens(double count, double limit) {
    token_count_ = std::max(token_count_, std::min(token_count_ + count, limit));
  }

  double token_count_ = kCapacity / 2;
};

// For requests to a second replica while the first may still answer. The first requests of one
// service fill it, so hedging adds a bounded share of load in an overload.
//
// A call can be late because it is expensive, or because the lead itself is slow. A hedge then only
// adds load, and loses. So the budget fills slowly while few hedges win.
class HedgeBudget {
 public:
  explicit HedgeBudget(const GatherParameters& parameters)
      : parameters_(parameters), token_count_(parameters.hedge_burst_count / 4.0) {}

  void AddRequests(size_t request_count) {
    const double rate_share = std::min(1.0, kMinRateShare + win_share_ / kFullRateWinShare);
    token_count_ = std::min<double>(token_count_, parameters_.hedge_burst_count) +
                   parameters_.hedge_share * rate_share * request_count;
  }
  // The last tokens are kept for urgent hedges.
  bool TryTakeToken(bool is_urgent) {
    if (token_count_ < 1 + (is_urgent ? 0 : parameters_.hedge_burst_count / 8.0)) return false;
    --token_count_;
    win_share_ -= win_share_ / kWindow;
    return true;
  }
  // A hedge has delivered its shard's reply.
  void RecordWin() { win_share_ += 1.0 / kWindow; }

 private:
  static constexpr int kWindow = kGatherTuning.history.call_window;
  static constexpr double kFullRateWinShare = kGatherTuning.recovery.full_budget_win_share;
  static constexpr double kMinRateShare = kGatherTuning.recovery.min_budget_share;

  const GatherParameters& parameters_;
  double token_count_;
  double win_share_ = kFullRateWinShare;  // A moving average.
};

// For failovers after the errors of one service's handlers. Only those of a shard that fails in the
// end are charged, and every reply earns one. So any number of calls can leave bad replicas, but
// while most calls fail on all of them, few fail over.
class FailoverBudget {
 public:
  void AddRequests(size_t request_count) {
    AddTokens(kGatherTuning.recovery.failovers_per_request * request_count);
  }
  void RecordReply() { AddTokens(1); }
  void RecordFailure(int failover_count) { AddTokens(-failover_count); }
  // Whether a shard that has had `failover_count` may have another. Half of the tokens are kept for
  // first ones, so that those do not run out while most shards get a reply.
  [[nodiscard]] bool HasToken(int failover_count) const {
    return token_count_ >= (failover_count == 0 ? 1 : kCapacity / 2);
  }

 private:
  static constexpr double kCapacity = 32;

  void AddTokens(double count) { token_count_ = std::clamp(token_count_ + count, 0.0, kCapacity); }

  double token_count_ = kCapacity;
};

}  // namespace coflow
