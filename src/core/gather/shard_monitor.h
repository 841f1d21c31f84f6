// Watches the responses to one gather. It passes each to the ResponseTimer, LossRecovery and
// StragglerMonitor, and keeps the one time at which those next check the shards.
#pragma once

#include "core/gather/loss_recovery.h"
#include "core/gather/straggler_monitor.h"

namespace coflow {

class ShardMonitor {
 public:
  ShardMonitor(Ports& ports, const GatherRequest& request, const Demand& demand, ShardTable& table,
               RequestScheduler& scheduler, ReplicaSwitcher& switcher, ResponseModel& model,
               LatencyEstimator& handler_time, Duration ack_delay);

  // Call after requests or grants have been sent.
  void RecordRequests();
  // Call for the first datagram of a reply, before the shard's state changes. Returns true if
  // `host` is an outlier, whose times say nothing about the other hosts.
  bool RecordAnnouncement(Shard& shard, HostId host, Duration call_time);
  // Call when a reply of several datagrams has arrived whole.
  void RecordTransfer(const Shard& shard, uint64_t size) {
    stragglers_.RecordTransfer(shard, size);
  }
  // `host` has responded with neither a reply nor an error.
  void HandleProgress(Shard& shard, HostId host, const CallProgressFrame& frame);
  // The shard's host lacks the call.
  void RepeatRequest(Shard& shard);
  // Bytes of the shard's reply have arrived without its first datagram.
  void HandleLostAnnouncement(Shard& shard) { losses_.HandleLostAnnouncement(shard); }

  [[nodiscard]] Time GetCheckTime() const {
    return std::max(check_time_, reserved_time_.value_or(Time::min()));
  }
  void RequestCheck();
  // It only postpones the check if the CheckPacer has no time for it now.
  void CheckShards();
  // Call when the gather ends.
  void UpdateModel() { timer_.UpdateModel(); }

  // A response time that few requests exceed.
  [[nodiscard]] Duration ComputeResponseBound() const { return timer_.ComputeResponseBound(); }
  // Whether the shard's host is an outlier that has not shown that it has read the request. A
  // further frame would only lengthen its queue.
  [[nodiscard]] bool IsBacklogged(const Shard& shard) const;
  // True if the last check found a shard whose host is silent.
  [[nodiscard]] bool HasSilentShards() const { return stragglers_.GetSilentCount() > 0; }
  // True if the last check found that no host of an unfinished shard responds.
  [[nodiscard]] bool AreAllShardsSilent() const { return are_all_shards_silent_; }
  [[nodiscard]] uint32_t GetRetryCount() const { return losses_.GetRetryCount(); }
  [[nodiscard]] uint32_t GetLossCount() const { return losses_.GetLossCount(); }

 private:
  void RecordLoss(Shard& shard, bool is_request_lost);

  NodeServices& services_;
  const Peers& peers_;
  const Demand& demand_;
  CheckPacer& pacer_;
  ShardTable& table_;
  RequestScheduler& scheduler_;
  const Duration ack_delay_;
  const Duration usual_call_time_;  // Few of the service's earlier calls took longer.
  ResponseTimer timer_;
  LossRecovery losses_;
  StragglerMonitor stragglers_;
  Time check_time_ = kNever;
  std::optional<Time> reserved_time_;  // Of a check that `pacer_` has postponed.
  bool are_all_shards_silent_ = false;
};

}  // namespace coflow
