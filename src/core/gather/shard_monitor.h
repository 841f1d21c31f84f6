// Finds the shards of one gather whose response is overdue, and decides what to do about each: to
// repeat the request, to hedge it to another replica, or to fail over.
//
// A response is expected after the usual handler time of this gather's own replies, or until half
// of those have arrived that of the service, plus the usual delay of the network. A *late* shard is
// more often slow than lost, and only a retry can tell. So the last few late shards are all asked
// again, but of many only a sample is, which grows while it finds losses. Hedges need a token of
// the HedgeBudget, and are only for the last few shards. See journal/gather-retries.md and
// journal/gather-hedging.md.
#pragma once

#include "core/gather/host_backoff.h"
#include "core/gather/replica_switcher.h"

namespace coflow {

// What the gathers of one lead learn together about the responses of other hosts.
struct ResponseModel {
  ReplicaSelector selector;
  HedgeBudget hedge_budget;
  // The part of a response time that is neither the handler's nor a planned wait at the port.
  LatencyEstimator network_delay;
  Duration max_network_delay{};  // A moving average of the largest in each gather.
  HostBackoff backoff;
};

class ShardMonitor {
 public:
  ShardMonitor(Ports& ports, const GatherRequest& request, const Demand& demand, ShardTable& table,
               RequestScheduler& scheduler, ReplicaSwitcher& switcher, ResponseModel& model,
               LatencyEstimator& handler_time, Duration upload_time);

  // Call after requests or grants have been sent.
  void RecordRequests();
  // Call for the first datagram of a reply, before the shard's state changes.
  void RecordAnnouncement(Shard& shard, HostId host, Duration handler_time);
  // The shard's host has said that its handler runs, or that its reply is queued.
  void HandleProgress(Shard& shard, CallProgress progress);
  // The shard's host lacks the call, or its reply was corrupt.
  void RepeatRequest(Shard& shard);
  // Bytes of the shard's reply have arrived without its first datagram.
  void HandleLostAnnouncement(Shard& shard);

  [[nodiscard]] Time GetCheckTime() const { return check_time_; }
  void CheckShards();
  // Call when the gather ends.
  void UpdateModel();

  // A response time that few requests exceed, and the mean deviation of the network's delay.
  [[nodiscard]] Duration ComputeResponseBound() const;
  [[nodiscard]] Duration ComputeNetworkDeviation() const;
  // True if the last check found a shard that has not responded even to a retry.
  [[nodiscard]] bool HasSilentShards() const { return has_silent_shards_; }
  // True if the last check found that no host of an unfinished shard responds.
  [[nodiscard]] bool AreAllShardsSilent() const {
    return silent_shard_count_ + table_.GetCount(ShardState::kDelivered) +
               table_.GetCount(ShardState::kFailed) ==
           table_.GetSize();
  }
  [[nodiscard]] uint32_t GetRetryCount() const { return retry_count_; }

 private:
  // The times after which a shard is overdue: since its handler started, and since its wait began.
  struct Timeouts {
    Duration handler;
    Duration network;

    [[nodiscard]] Time GetDueTime(const Shard& shard) const {
      return std::max(shard.start_time + handler, shard.wait_time) + network;
    }
  };

  [[nodiscard]] Timeouts ComputeTimeouts(int deviation_count) const;
  [[nodiscard]] Timeouts ComputeRetryTimeouts() const;
  [[nodiscard]] Timeouts ComputeHedgeTimeouts() const;
  [[nodiscard]] Time ComputeRetryTime(const Shard& shard, Timeouts timeouts) const;
  [[nodiscard]] bool HasFewLateShards(const Timeouts& timeouts) const;
  [[nodiscard]] bool IsUrgent() const;
  [[nodiscard]] bool IsRelayLate(const Shard& shard) const;
  [[nodiscard]] bool HasOwnEstimate() const;
  [[nodiscard]] uint32_t GetTailSize() const;
  void RequestCheck();
  // A retry has found a loss, so other late shards may have one too.
  void RecordLoss();
  // Whether `shard`, which is one of many late ones, may be asked again now.
  bool TryTakeCredit(const Shard& shard);
  void Retry(Shard& shard);
  void RetryRunningShards(std::span<Shard*> shards);
  // Orders the shards by the last retry to their host, and then by their own wait.
  [[nodiscard]] std::pair<Time, Time> GetRetryOrder(const Shard& shard) const;

  Ports& ports_;
  NodeServices& services_;
  const GatherRequest& request_;
  const Demand& demand_;
  ShardTable& table_;
  RequestScheduler& scheduler_;
  ReplicaSwitcher& switcher_;
  ResponseModel& model_;
  LatencyEstimator& handler_time_;
  const Duration upload_time_;
  const bool has_replicas_;
  // The network delay of the first response of the gather, and of each group by its index.
  Duration first_delay_{};
  std::vector<std::optional<Duration>> group_delays_;
  Duration max_delay_{};
  absl::flat_hash_map<HostId, Time> last_retry_times_;
  Time check_time_ = kNever;
  Time next_round_time_;  // When `probe_credit_` is renewed.
  // The retries that may still go to any late shard, and to hosts that ignored their last retry.
  double probe_credit_ = 0;
  double silence_credit_ = 0;
  bool lacks_credit_ = false;  // The last check left a retry unsent.
  uint32_t response_count_ = 0;
  uint32_t retry_count_ = 0;
  uint32_t silent_shard_count_ = 0;
  bool has_had_own_estimate_ = false;
  bool has_silent_shards_ = false;
};

}  // namespace coflow
