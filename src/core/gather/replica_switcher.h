// Sends the calls of one gather to further replicas, and cancels those that lose.
//
// A *hedge* answers a late response, runs only on a spare worker, and needs a token of the
// HedgeBudget. A *move* answers a host that rejects or declines the call, or is an outlier. A
// *failover* answers an error or a silence. The last two have the gather's priority.
// See journal/replica-choice.md and journal/failover-limits.md.
#pragma once

#include "core/gather/request_scheduler.h"
#include "core/gather/response_model.h"

namespace coflow {

class ReplicaSwitcher {
 public:
  ReplicaSwitcher(Ports& ports, const GatherRequest& request, ShardTable& table,
                  RequestScheduler& scheduler, RequestWriter& writer, ResponseModel& model,
                  ServiceHistory& history)
      : services_(ports.GetServices()),
        peers_(ports.GetPeers()),
        request_(request),
        table_(table),
        scheduler_(scheduler),
        writer_(writer),
        model_(model),
        history_(history) {}

  // These return false if the remedy is not available.
  bool TryHedge(Shard& shard, bool is_urgent);
  // The plan of the shard's host has rejected the call.
  bool TryMove(Shard& shard);
  // The shard's host is an outlier, or is silent or has shut down.
  bool TryLeaveHost(Shard& shard, bool is_silent);
  // `host` has returned an error. If this returns false, that is the shard's result.
  bool TryFailOver(Shard& shard, HostId host, const CallProgressFrame& frame);
  // `host` has declined the call. With `is_trial` it runs it nevertheless.
  void HandleDecline(Shard& shard, HostId host, bool is_trial);

  // Call before the reply of `host` becomes the shard's result.
  void HandleReply(const Shard& shard, HostId host);
  // The error of `host` is the shard's result.
  void HandleError(const Shard& shard, HostId host);

  [[nodiscard]] uint32_t GetHedgeCount() const { return hedge_count_; }
  // The most failovers, in all tiers, of a shard that has failed in the end.
  [[nodiscard]] uint8_t GetFailedFailoverCount() const { return failed_failover_count_; }
  // The calls that another replica has answered in under half of their time.
  [[nodiscard]] uint32_t GetOvertakenCount() const { return overtaken_count_; }

 private:
  // True if a second call would add load to a bottleneck: all of the workers, or the lead's CPU.
  [[nodiscard]] bool IsOverloaded() const;
  // Makes a replica outside `excluded` the shard's host, and queues its request.
  bool TrySwitchHost(Shard& shard, ReplicaSet excluded);
  // Tells the OutlierTable about a replica whose call another one has answered.
  void ReportLoser(const Shard& shard, HostId loser);
  void CancelOtherCalls(const Shard& shard, HostId host, Duration rival_time);

  NodeServices& services_;
  Peers& peers_;
  const GatherRequest& request_;
  ShardTable& table_;
  RequestScheduler& scheduler_;
  RequestWriter& writer_;
  ResponseModel& model_;
  ServiceHistory& history_;
  uint32_t hedge_count_ = 0;
  uint32_t move_count_ = 0;
  uint32_t overtaken_count_ = 0;
  uint8_t failed_failover_count_ = 0;
};

}  // namespace coflow
