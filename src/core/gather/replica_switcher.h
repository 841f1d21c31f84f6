// Sends the calls of one gather to further replicas, and cancels those that lose.
//
// A *hedge* answers a late response, runs only on a spare worker, and needs a token of the
// HedgeBudget. A *move* answers a rejection by the host's plan. A *failover* answers an error or an
// ignored retry. The last two have the gather's priority.
// See journal/replica-choice.md.
#pragma once

#include "core/gather/hedge_budget.h"
#include "core/gather/request_scheduler.h"

namespace coflow {

class ReplicaSwitcher {
 public:
  ReplicaSwitcher(NodeServices& services, ShardTable& table, RequestScheduler& scheduler,
                  RequestWriter& writer, ReplicaSelector& selector, HedgeBudget& hedge_budget,
                  const QueueTimeAverage& queue_time)
      : services_(services),
        table_(table),
        scheduler_(scheduler),
        writer_(writer),
        selector_(selector),
        hedge_budget_(hedge_budget),
        queue_time_(queue_time) {}

  // These return false if the remedy is not available.
  bool TryHedge(Shard& shard, bool is_urgent);
  bool TryMove(Shard& shard);
  // `host` has returned an error. If this returns false, that is the shard's result.
  bool TryFailOver(Shard& shard, HostId host, ErrorCode code);
  // The shard's host has ignored a retry, or has shut down. Returns true if the shard has another
  // host now. The caller sends the next request.
  bool LeaveSilentHost(Shard& shard);

  // `host` has delivered the shard's reply.
  void HandleReply(const Shard& shard, HostId host);
  // The reply or the error of `host` is the shard's result.
  void CancelOtherCalls(const Shard& shard, HostId host);

  [[nodiscard]] uint32_t GetHedgeCount() const { return hedge_count_; }

 private:
  // True if a second call would add load to a bottleneck: all of the workers, or the lead's CPU.
  [[nodiscard]] bool IsOverloaded() const;

  NodeServices& services_;
  ShardTable& table_;
  RequestScheduler& scheduler_;
  RequestWriter& writer_;
  ReplicaSelector& selector_;
  HedgeBudget& hedge_budget_;
  const QueueTimeAverage& queue_time_;
  uint32_t hedge_count_ = 0;
  uint32_t move_count_ = 0;
};

}  // namespace coflow
