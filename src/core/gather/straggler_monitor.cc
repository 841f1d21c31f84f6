#include "core/gather/straggler_monitor.h"

namespace coflow {
namespace {

// The hedges of a gather in which many calls are late.
constexpr uint32_t kSampleHedgeCount = 2;
// A transfer is slow if it takes this multiple of the time of the others, for each byte.
constexpr double kSlowTransferFactor = 8;
// Only the choice of replicas needs a Ping at once. An only replica gets this long to respond.
constexpr Duration kProbeDelay = kGatherTuning.recovery.max_retry_interval / 2;

}  // namespace

bool StragglerMonitor::AreOthersTimely() const {
  return has_reached_other_replica_ || 3 * table_.GetRespondedCount() > table_.GetRequestedCount();
}

bool StragglerMonitor::HasFewLateShards(const ResponseTimeouts& timeouts) const {
  const auto late_count = std::ranges::count_if(table_.GetUnfinished(), [&](const Shard& shard) {
    return shard.state == ShardState::kAwaited && shard.request_count == 1 &&
           timeouts.GetDueTime(shard) <= services_.now;
  });
  return late_count <= 1 + kGatherTuning.recovery.max_late_share * timer_.GetAnnouncementCount();
}

bool StragglerMonitor::RecordAnnouncement(const Shard& shard, HostId host) {
  model_.prober.RecordResponse(
      host, shard.lateness - services_.socket_delay <= model_.delays.GetOutlierDelay());
  bool is_late = false;
  if (host == shard.first_host && shard.state != ShardState::kUngranted && !shard.has_had_loss) {
    // A delay that the whole group shares is the fault of its relay.
    const std::optional<Duration> group_delay = timer_.GetGroupDelay(shard);
    const Duration delay = shard.lateness - services_.socket_delay;
    Duration own_delay = delay - group_delay.value_or(Duration::zero());
    // The proof of a loss can be lost too. Retries wait for twice a host's delay, so that would
    // double with each loss if it included the wait for a retry.
    if (shard.retry_count > 0)
      own_delay = std::min(own_delay, services_.GetReadTime() - shard.wait_time);
    const Duration limit = model_.delays.GetOutlierDelay();
    timely_count_ += delay <= limit;
    is_late = delay > limit && 2 * timely_count_ >= table_.GetRequestedCount() &&
              !timer_.AreRepliesQueued();
    if (is_late && own_delay > limit)
      model_.outliers.Accuse({group_delay ? host : shard.GetRelay()}, own_delay);
  }
  return is_late || model_.selector.IsOutlier(table_.GetServiceKey(), host);
}

void StragglerMonitor::RecordTransfer(const Shard& shard, uint64_t size) {
  transfer_time_ += services_.now - shard.announcement_time;
  transfer_size_ += size;
}

Time StragglerMonitor::ComputeSlowTransferTime(const Shard& shard) const {
  const ReplyReceiver& transfer = *shard.receiver;
  if (transfer.GetOutstandingSize() == 0 || timer_.AreRepliesQueued() ||
      2 * table_.GetCount(ShardState::kDelivered) < table_.GetSize()) {
    return kNever;
  }
  const uint64_t size = transfer.GetSize();
  const Duration usual_time =
      std::max(ports_.GetIngress().GetPortTime(ComputePayloadWork(services_, size)),
               Scale(transfer_time_, 1.0 * size / std::max<uint64_t>(transfer_size_, 1)));
  // A second reply starts from its first byte, so it does not help one that is mostly here.
  if (2 * transfer.GetReceivedSize() > size) return kNever;
  return shard.announcement_time + Scale(usual_time, kSlowTransferFactor / 2) +
         model_.delays.GetOutlierDelay();
}

Time StragglerMonitor::ComputeSilenceTime(const Shard& shard, Duration ack_delay) const {
  Time due_time = shard.retry_time;
  if (shard.OwesAcknowledgement() && scheduler_.GetUploadTime() == Duration::zero() &&
      !timer_.AreRepliesQueued() && (AreOthersTimely() || table_.GetRequestedCount() == 1)) {
    due_time = std::min(due_time, shard.GetDueTime(ack_delay));
  }
  if (due_time == kNever) return kNever;
  Time time = due_time + model_.delays.GetSilenceTimeout();
  if (time <= services_.now) time += timer_.GetHostAllowance(shard);
  if (table_.HasOtherReplica(shard) && AreOthersTimely())
    time = std::min(time, due_time + timer_.GetMaxSilence());
  return time;
}

Time StragglerMonitor::CheckSilence(Shard& shard, Duration ack_delay) {
  const Time silence_time = ComputeSilenceTime(shard, ack_delay);
  if (silence_time > services_.GetReadTime()) return silence_time;
  shard.is_silent = true;
  if (table_.HasOtherReplica(shard) || services_.now >= silence_time + kProbeDelay)
    model_.prober.ProbeHost(shard.host, AreOthersTimely());
  if (switcher_.TryLeaveHost(shard, /*is_silent=*/true)) return kNever;
  return services_.now + kProbeDelay;
}

Time StragglerMonitor::CheckLateness(Shard& shard, const ResponseTimeouts& timeouts,
                                     bool has_few_late_shards) {
  const Time now = services_.GetReadTime();
  Time late_time = timeouts.GetDueTime(shard);
  if (shard.state == ShardState::kReceiving && ComputeSlowTransferTime(shard) <= now) {
    shard.is_transfer_slow = true;
    late_time = now;
  }
  // The group of a late relay has got the request only recently.
  if (shard.state == ShardState::kAwaited && shard.request_count == 1 && shard.is_relayed) {
    late_time +=
        std::max(timer_.GetGroupDelay(shard).value_or(Duration::zero()) - timeouts.network / 2,
                 Duration::zero());
  }
  if (late_time > now) return late_time;
  if (timer_.HasSpareWorkers() && shard.host == shard.first_host && shard.OwesAcknowledgement() &&
      !timer_.IsRelaySilent(shard) && AreOthersTimely()) {
    shard.first_late_time = shard.GetDueTime(timeouts.ack) + timeouts.network;
  }
  if (table_.IsOnOutlier(shard) && table_.HasBetterReplica(shard) &&
      (!shard.receiver || shard.receiver->IsStalled() || shard.is_transfer_slow) &&
      switcher_.TryLeaveHost(shard, model_.prober.IsSilent(shard.host))) {
    return kNever;
  }
  if (!IsBackground(demand_.GetServiceClass())) {
    if ((switcher_.GetOvertakenCount() >= kSampleHedgeCount || has_few_late_shards) &&
        !timer_.IsRelaySilent(shard)) {
      switcher_.TryHedge(shard, timer_.IsUrgent());
    } else if (!has_few_late_shards && sample_hedge_count_ < kSampleHedgeCount) {
      sample_hedge_count_ += switcher_.TryHedge(shard, /*is_urgent=*/true);
    }
  }
  // The table or the other shards may change the decision.
  return now + (now - late_time) / 4;
}

Time StragglerMonitor::CheckShards() {
  const ResponseTimeouts timeouts = timer_.ComputeHedgeTimeouts();
  const bool has_few_late_shards = table_.HasReplicas() && HasFewLateShards(timeouts);
  Time next_time = kNever;
  silent_count_ = 0;
  for (Shard& shard : table_.GetUnfinished()) {
    if (shard.IsAwaitingResponse())
      next_time = std::min(next_time, CheckSilence(shard, timeouts.ack));
    if (shard.IsAwaitingResponse() && table_.HasOtherReplica(shard))
      next_time = std::min(next_time, CheckLateness(shard, timeouts, has_few_late_shards));
    silent_count_ +=
        !shard.HasResult() && (shard.is_silent || ports_.GetPeers().IsUnreachable(shard.host));
  }
  return next_time;
}

}  // namespace coflow
