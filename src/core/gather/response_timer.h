// Tells when the response of each shard of one gather is overdue.
//
// A reply is expected after the usual handler time of this gather's own replies, or until half of
// those have arrived that of the service, plus the usual delay of the network. A call that takes
// longer than the *ack delay* is acknowledged, so some response is expected by then in any case.
// See journal/gather-retries.md.
#pragma once

#include "core/gather/request_scheduler.h"
#include "core/gather/response_model.h"

namespace coflow {

// The time after its arrival at which an unanswered call of a gather with `timeout` is
// acknowledged.
Duration ChooseAckDelay(const LatencyEstimator& handler_time, Duration timeout);

// The times after which a shard is overdue: since its request arrived, and since its wait began.
struct ResponseTimeouts {
  [[nodiscard]] Time GetDueTime(const Shard& shard) const {
    const Duration call_time = shard.OwesAcknowledgement() ? std::min(handler, ack) : handler;
    return std::max(shard.delivery_time + call_time, shard.wait_time) + network +
           shard.zone_round_trip;
  }

  Duration handler;
  Duration ack;
  Duration network;
};

class ResponseTimer {
 public:
  ResponseTimer(Ports& ports, const GatherRequest& request, const Demand& demand,
                const ShardTable& table, const RequestScheduler& scheduler, DelayModel& delays,
                LatencyEstimator& handler_time, Duration ack_delay);

  // Call for the first datagram of a reply, before the shard's state changes. An outlier's says
  // nothing about the other hosts. Returns true if the timeouts have changed much.
  bool RecordAnnouncement(const Shard& shard, Duration call_time, bool is_outlier);
  // Call for every response. `delay` is that of the network, if it is known.
  void RecordGroupResponse(const Shard& shard, Duration delay);
  // Call when the gather ends.
  void UpdateModel();

  [[nodiscard]] ResponseTimeouts ComputeRetryTimeouts() const;
  [[nodiscard]] ResponseTimeouts ComputeHedgeTimeouts() const;
  // A response time that few requests exceed.
  [[nodiscard]] Duration ComputeResponseBound() const;
  // Near the deadline, a hedge is useful only if it is early.
  [[nodiscard]] bool IsUrgent() const;
  // False if the service's calls wait for a worker for over half of the network's mean delay. Its
  // capacity is then worth more than the avoidance of a host that is often a little late.
  [[nodiscard]] bool HasSpareWorkers() const {
    return table_.GetQueueTime() < delays_.GetBound(0) / 2;
  }
  // True while this host's own port, or a low switch queue, can hold the replies for long.
  [[nodiscard]] bool AreRepliesQueued() const;

  // The delay of the first response to the frame that carried the shard's grant.
  [[nodiscard]] std::optional<Duration> GetGroupDelay(const Shard& shard) const {
    return group_delays_[shard.group_index];
  }
  // No shard of its relay's group has responded, so probably none has the request.
  [[nodiscard]] bool IsRelaySilent(const Shard& shard) const {
    return shard.state == ShardState::kAwaited && shard.request_count == 1 && shard.is_relayed &&
           !GetGroupDelay(shard);
  }
  // However late the slowest responses to earlier gathers were, another replica needs a part of
  // this one's time. So a silence lasts at most this long.
  [[nodiscard]] Duration GetMaxSilence() const {
    return std::max(request_.timeout / 4, delays_.GetOutlierDelay());
  }
  // The further wait for the shard's host, if that is known to be late.
  [[nodiscard]] Duration GetHostAllowance(const Shard& shard) const {
    return std::min(2 * table_.GetHostDelay(shard), GetMaxAllowance());
  }
  [[nodiscard]] bool HasStragglerDelay() const { return straggler_delay_ != Duration::max(); }
  [[nodiscard]] uint32_t GetAnnouncementCount() const { return announcement_count_; }

 private:
  [[nodiscard]] ResponseTimeouts ComputeTimeouts(int deviation_count) const;
  [[nodiscard]] bool HasOwnEstimate() const;
  // However late earlier responses were, they postpone a retry or a failover by at most this.
  [[nodiscard]] Duration GetMaxAllowance() const {
    return std::max(4 * kGatherTuning.recovery.max_retry_interval, request_.timeout / 8);
  }
  // Returns true if `straggler_delay_` has fallen.
  bool UpdateStragglerDelay(const Shard& shard);

  Ports& ports_;
  NodeServices& services_;
  const GatherRequest& request_;
  const Demand& demand_;
  const ShardTable& table_;
  const RequestScheduler& scheduler_;
  DelayModel& delays_;
  LatencyEstimator& handler_time_;
  const Duration ack_delay_;
  std::vector<std::optional<Duration>> group_delays_;  // By Shard::group_index.
  Duration max_delay_{};
  Duration max_arrival_delay_{};  // Of all announcements, without the wait in this host's socket.
  // By this gather's own responses, one that is later than this is a straggler.
  Duration straggler_delay_ = Duration::max();
  uint32_t announcement_count_ = 0;
  bool has_had_own_estimate_ = false;
};

}  // namespace coflow
