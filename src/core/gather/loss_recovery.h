// Repeats the requests of one gather whose response is overdue.
//
// An overdue shard is more often slow than lost, and only the response to a retry can tell. So
// retries come from the lead's RetryBudget, which proven losses fill. A shard that finds no token
// waits for one of the gather's *rounds*, in which a few shards may use the budget's reserve. See
// journal/recovery-budgets.md.
#pragma once

#include "core/gather/response_timer.h"

namespace coflow {

class LossRecovery {
 public:
  LossRecovery(Ports& ports, const GatherRequest& request, ShardTable& table,
               RequestScheduler& scheduler, const ResponseTimer& timer, ResponseModel& model)
      : ports_(ports),
        services_(ports.GetServices()),
        request_(request),
        table_(table),
        scheduler_(scheduler),
        timer_(timer),
        model_(model) {}

  // Retries the overdue shards that it may. Returns the time of the next check.
  Time CheckShards();
  // A retry has shown that the shard's request was lost, or else its reply.
  void RecordLoss(Shard& shard, bool is_request_lost);
  // Bytes of the shard's reply have arrived without its first datagram.
  void HandleLostAnnouncement(Shard& shard);

  // True if the last check left a retry unsent.
  [[nodiscard]] bool LacksTokens() const { return lacks_tokens_; }
  // True once so few shards lack a reply that even those that are known to run may be retried.
  [[nodiscard]] bool IsInTail() const;
  [[nodiscard]] uint32_t GetRetryCount() const { return retry_count_; }
  [[nodiscard]] uint32_t GetLossCount() const { return loss_count_; }

 private:
  [[nodiscard]] Time ComputeRetryTime(const Shard& shard, ResponseTimeouts timeouts) const;
  // The wait after which a shard takes part in the rounds, and their interval.
  [[nodiscard]] Duration ComputeRoundInterval(Time start_time) const;
  [[nodiscard]] RetryReason GetRetryReason(const Shard& shard,
                                           const ResponseTimeouts& timeouts) const;
  // Returns true if it has asked the shard directly, because its relay is silent.
  bool TryTakeToken(const Shard& shard, RetryReason reason);
  bool TryBypassRelay(Shard& shard);
  void RunRound(std::vector<Shard*>& shards);
  void Retry(Shard& shard);
  void QueueRetry(Shard& shard);

  Ports& ports_;
  NodeServices& services_;
  const GatherRequest& request_;
  ShardTable& table_;
  RequestScheduler& scheduler_;
  const ResponseTimer& timer_;
  ResponseModel& model_;
  absl::flat_hash_map<HostId, Time> last_retry_times_;
  Time next_round_time_;
  uint32_t bypass_count_ = 0;
  uint32_t retry_count_ = 0;
  uint32_t loss_count_ = 0;
  bool lacks_tokens_ = false;
  bool has_lost_reply_ = false;
};

}  // namespace coflow
