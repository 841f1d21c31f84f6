#include "core/gather/shard_monitor.h"

namespace coflow {

ShardMonitor::ShardMonitor(Ports& ports, const GatherRequest& request, const Demand& demand,
                           ShardTable& table, RequestScheduler& scheduler,
                           ReplicaSwitcher& switcher, ResponseModel& model,
                           LatencyEstimator& handler_time, Duration ack_delay)
    : services_(ports.GetServices()),
      peers_(ports.GetPeers()),
      demand_(demand),
      pacer_(model.check_pacer),
      table_(table),
      scheduler_(scheduler),
      ack_delay_(ack_delay),
      usual_call_time_(handler_time.GetBound(2) * 5 / 4),
      timer_(ports, request, demand, table, scheduler, model.delays, handler_time, ack_delay),
      losses_(ports, request, table, scheduler, timer_, model),
      stragglers_(ports, demand, table, scheduler, timer_, switcher, model) {}

void ShardMonitor::RecordRequests() {
  const ResponseTimeouts timeouts = timer_.ComputeHedgeTimeouts();
  const Duration call_time =
      table_.GetRespondedCount() == 0
          ? scheduler_.GetUploadTime() + std::min(timeouts.handler, timeouts.ack)
          : Duration{};
  check_time_ = std::min(check_time_, services_.now + call_time + timeouts.network);
}

void ShardMonitor::RequestCheck() {
  check_time_ = std::min(check_time_, services_.now + kGatherTuning.recovery.min_check_interval);
}

bool ShardMonitor::RecordAnnouncement(Shard& shard, HostId host, Duration call_time) {
  are_all_shards_silent_ = false;
  shard.socket_delay = std::min(services_.socket_delay, shard.lateness);
  // A host without the capability does not say that it repeats a reply.
  if (shard.timeout_count > 0 && !peers_.HasCapability(host, Capability::kHostHealth))
    RecordLoss(shard, /*is_request_lost=*/false);
  const bool is_outlier = stragglers_.RecordAnnouncement(shard, host);
  const bool have_timeouts_changed = timer_.RecordAnnouncement(shard, call_time, is_outlier);
  table_.RecordResponse(shard, host);
  shard.EndSilence();
  shard.expected_end_time = {};
  if (have_timeouts_changed) timer_.HasStragglerDelay() ? RequestCheck() : RecordRequests();
  if (losses_.LacksTokens() && losses_.IsInTail()) RequestCheck();
  return is_outlier;
}

void ShardMonitor::RecordLoss(Shard& shard, bool is_request_lost) {
  losses_.RecordLoss(shard, is_request_lost);
  if (losses_.LacksTokens()) RequestCheck();
}

void ShardMonitor::HandleProgress(Shard& shard, HostId host, const CallProgressFrame& frame) {
  using enum CallProgress;
  if (frame.progress != kUnknown) table_.RecordResponse(shard, host);
  if (host != shard.host) return stragglers_.RecordHedgeAcknowledgement();
  const uint8_t timeout_count = shard.timeout_count;
  shard.EndSilence();
  if (frame.progress == kUnknown) {
    // A large request that waits at this host's port seems lost too, so the backoff continues.
    shard.timeout_count = timeout_count;
    if (shard.state != ShardState::kAwaited) return;
    RecordLoss(shard, /*is_request_lost=*/true);
    return RepeatRequest(shard);
  }
  if (frame.progress != kRepeated) {
    shard.last_progress = frame.progress == kQueued ? kQueued : kRunning;
    // Only a host that is slower than the others knows better than this gather's own replies.
    const Duration call_time = services_.now + frame.remaining_time_us * 1us - shard.delivery_time;
    if (frame.remaining_time_us > 0 && call_time > usual_call_time_)
      shard.expected_end_time = shard.delivery_time + 2 * call_time;
  }
  // An acknowledgement leaves the request's grant and its reservation as they are.
  if (frame.is_acknowledgement) {
    return timer_.RecordGroupResponse(
        shard, std::max(services_.now - shard.GetDueTime(ack_delay_), Duration::zero()));
  }
  if (shard.state != ShardState::kAwaited) return;
  if (frame.progress == kRunning || frame.progress == kWaiting || frame.progress == kQueued) {
    table_.SetState(shard, shard.IsAnnounced()         ? ShardState::kReceiving
                           : frame.progress == kQueued ? ShardState::kQueued
                                                       : ShardState::kRunning);
    return table_.ReleaseReservation(shard, /*has_arrived=*/false);
  }
  RecordLoss(shard, /*is_request_lost=*/frame.progress != kRepeated);
  if (frame.progress == kStarted) shard.start_time = shard.delivery_time = services_.now;
}

void ShardMonitor::RepeatRequest(Shard& shard) {
  shard.needs_body = true;
  scheduler_.QueueRetry(shard);
}

bool ShardMonitor::IsBacklogged(const Shard& shard) const {
  return shard.OwesAcknowledgement() && table_.IsOnOutlier(shard);
}

void ShardMonitor::CheckShards() {
  const Time now = services_.now;
  if (!reserved_time_) {
    const uint32_t shard_count = table_.GetSize() - table_.GetCount(ShardState::kHeld) -
                                 table_.GetCount(ShardState::kDelivered) -
                                 table_.GetCount(ShardState::kFailed);
    reserved_time_ = pacer_.ReserveCheck(now, demand_.GetSpec().owner_uid, shard_count);
  }
  if (now < *reserved_time_) return;
  reserved_time_.reset();
  table_.PruneUnfinished();
  for (Shard& shard : table_.GetUnfinished()) {
    // A transfer recovers lost bytes itself, unless its sender has lost the reply.
    if (shard.state == ShardState::kReceiving && !shard.receiver->IsStalled())
      shard.wait_time = now + kGatherTuning.recovery.max_retry_interval / 10;
    // Nor is a request overdue while it waits at this host's own port.
    if (shard.state == ShardState::kAwaited && scheduler_.IsUploadQueued(shard))
      shard.delivery_time = std::max(shard.delivery_time, now);
  }
  const Time straggler_time = stragglers_.CheckShards();
  check_time_ = std::max(std::min(straggler_time, losses_.CheckShards()),
                         now + kGatherTuning.recovery.min_check_interval);
  are_all_shards_silent_ = stragglers_.GetSilentCount() + table_.GetCount(ShardState::kDelivered) +
                               table_.GetCount(ShardState::kFailed) ==
                           table_.GetSize();
}

}  // namespace coflow
