#include "core/gather/response_timer.h"

namespace coflow {
namespace {

// The mean deviation of a normal distribution, as a share of its standard deviation.
constexpr double kMeanDeviationShare = 0.8;
constexpr const GatherTuning::Recovery& kRecovery = kGatherTuning.recovery;

}  // namespace

// An acknowledgement is a datagram more, so only calls that are unusually long need one, as long as
// a retry after that delay can be in time. If calls take much of the timeout, it comes at once.
Duration ChooseAckDelay(const LatencyEstimator& handler_time, Duration timeout) {
  constexpr Duration kMinDelay = 2 * kRecovery.min_response_timeout;
  if (5 * handler_time.GetMean() > timeout) return kMinDelay;
  const Duration long_time = std::max(handler_time.GetBound(kRecovery.retry_deviation_count),
                                      std::min(timeout / 32, kRecovery.max_retry_interval / 2));
  return std::max(std::min(long_time, (timeout - handler_time.GetMean()) / 2), kMinDelay);
}

ResponseTimer::ResponseTimer(Ports& ports, const GatherRequest& request, const Demand& demand,
                             const ShardTable& table, const RequestScheduler& scheduler,
                             DelayModel& delays, LatencyEstimator& handler_time, Duration ack_delay)
    : ports_(ports),
      services_(ports.GetServices()),
      request_(request),
      demand_(demand),
      table_(table),
      scheduler_(scheduler),
      delays_(delays),
      handler_time_(handler_time),
      ack_delay_(ack_delay),
      group_delays_(table.GetSize()) {}

// The fastest handlers answer first, so a few replies say little about the others.
bool ResponseTimer::HasOwnEstimate() const {
  return announcement_count_ >=
         std::max(services_.options.gather.sample_size / 2,
                  table_.GetCount(ShardState::kAwaited) + table_.GetCount(ShardState::kRunning));
}

ResponseTimeouts ResponseTimer::ComputeTimeouts(int deviation_count) const {
  Duration handler_time = std::min(request_.timeout / 8, kRecovery.max_retry_interval);
  if (HasOwnEstimate()) {
    const DurationMoments& times = scheduler_.GetSample().GetHandlerTimes();
    handler_time =
        times.GetMean() + Scale(times.GetDeviation(), kMeanDeviationShare * deviation_count);
  } else if (handler_time_.HasSamples()) {
    handler_time = std::min(handler_time_.GetBound(deviation_count), request_.timeout / 2);
  }
  return {handler_time, ack_delay_, delays_.GetBound(deviation_count)};
}

ResponseTimeouts ResponseTimer::ComputeRetryTimeouts() const {
  const RttEstimator& rtt = ports_.GetTransmitter().GetRtt();
  ResponseTimeouts timeouts = ComputeTimeouts(kRecovery.retry_deviation_count);
  timeouts.network =
      std::min(timeouts.network, std::max(GetMaxAllowance(), rtt.GetRetransmissionTimeout()));
  // A low switch queue can hold a reply for long.
  if (IsBackground(demand_.GetServiceClass())) {
    timeouts.network = std::max(timeouts.network, 2 * rtt.GetRetransmissionTimeout());
    return timeouts;
  }
  // Late replies are more common than lost ones, so a gather with time to spare waits a little
  // longer.
  const Duration time_left = request_.deadline - services_.now;
  timeouts.network =
      std::max(timeouts.network, std::min(rtt.GetRetransmissionTimeout(), time_left / 32));
  // Repairs give the delays a long tail, so their deviation would leave time for few attempts. Once
  // most shards have responded, a queue that all of them share no longer explains the others.
  if (announcement_count_ > table_.GetSize() / 2 && ports_.GetIngress().HasSpareTime(time_left)) {
    timeouts.network =
        std::min(timeouts.network,
                 std::max(rtt.GetUpperBound() + kRecovery.min_response_timeout, time_left / 16));
  }
  return timeouts;
}

ResponseTimeouts ResponseTimer::ComputeHedgeTimeouts() const {
  // On a busy port, the bytes of a second reply can cost another coflow its deadline.
  if (AreRepliesQueued()) return ComputeRetryTimeouts();
  ResponseTimeouts timeouts = ComputeTimeouts(IsUrgent() ? 0 : kRecovery.hedge_deviation_count);
  timeouts.network = std::min(timeouts.network, straggler_delay_);
  return timeouts;
}

Duration ResponseTimer::ComputeResponseBound() const {
  const ResponseTimeouts timeouts = ComputeTimeouts(kRecovery.hedge_deviation_count);
  return scheduler_.GetUploadTime() + timeouts.handler + timeouts.network;
}

bool ResponseTimer::IsUrgent() const {
  return request_.deadline - services_.now < ComputeResponseBound() * 3 / 2;
}

bool ResponseTimer::AreRepliesQueued() const {
  return scheduler_.IsPortBusy() || IsBackground(demand_.GetServiceClass());
}

bool ResponseTimer::RecordAnnouncement(const Shard& shard, Duration call_time, bool is_outlier) {
  const bool is_first = announcement_count_++ == 0;
  RecordGroupResponse(shard, shard.lateness);
  if (!is_outlier) handler_time_.AddSample(call_time);
  if (!is_outlier && shard.state == ShardState::kAwaited && shard.request_count == 1) {
    // A response includes a round trip. Small replies need no second grant, which would measure
    // one.
    if (shard.host != services_.options.host)
      ports_.GetTransmitter().GetRtt().AddUpperBound(services_.now - shard.start_time - call_time);
    delays_.AddResponse(shard.lateness);
    max_delay_ = std::max(max_delay_, shard.lateness);
  }
  const bool has_new_estimate = HasOwnEstimate() && !std::exchange(has_had_own_estimate_, true);
  return UpdateStragglerDelay(shard) || is_first || has_new_estimate;
}

// A few very late responses inflate the DelayModel's deviation. But responses arrive in about the
// order of their delays, so the largest so far is a percentile of this gather's own.
bool ResponseTimer::UpdateStragglerDelay(const Shard& shard) {
  const uint32_t shard_count = table_.GetSize();
  if (!table_.HasReplicas() || !HasSpareWorkers() ||
      shard_count < services_.options.gather.sample_size)
    return false;
  max_arrival_delay_ = std::max(max_arrival_delay_, shard.lateness - services_.socket_delay);
  const bool is_median = announcement_count_ == (shard_count + 1) / 2;
  if (!is_median && announcement_count_ != shard_count - shard_count / 10) return false;
  const Duration delay =
      std::max(Scale(max_arrival_delay_, is_median ? kRecovery.median_hedge_factor : 1),
               kGatherTuning.health.min_outlier_delay);
  if (delay >= std::min(straggler_delay_, delays_.GetUsualDelay())) return false;
  straggler_delay_ = delay;
  return true;
}

void ResponseTimer::RecordGroupResponse(const Shard& shard, Duration delay) {
  std::optional<Duration>& group_delay = group_delays_[shard.group_index];
  if (!group_delay && shard.state != ShardState::kUngranted && shard.request_count == 1 &&
      !shard.is_hedged) {
    group_delay = delay;
  }
}

void ResponseTimer::UpdateModel() {
  if (max_delay_ > Duration::zero()) delays_.AddGather(max_delay_);
}

}  // namespace coflow
