#include "core/gather/shard_monitor.h"

namespace coflow {
namespace {

// A shard is hedged, or asked again, this many mean deviations after the usual response time.
constexpr int kHedgeDeviationCount = 4;
constexpr int kUrgentHedgeDeviationCount = 0;
constexpr int kRetryDeviationCount = 6;
constexpr Duration kMinResponseTimeout = 500us;
// Each check visits every shard, so checks are at least this far apart.
constexpr Duration kMinCheckInterval = 250us;
// Retries also renew grants, so they are more frequent than those expire.
constexpr Duration kMaxRetryBackoff = 50ms;
// As in a slow start, retries multiply while they bring replies.
constexpr double kRetriesPerUsefulRetry = 1.5;
constexpr double kRetriesPerResponse = 0.25;
constexpr double kRetriesWithoutResponse = 4;
// If late shards exceed this share of those that have responded, the cause is not those hosts.
constexpr double kMaxLateShare = 0.25;

}  // namespace

ShardMonitor::ShardMonitor(Ports& ports, const GatherRequest& request, const Demand& demand,
                           ShardTable& table, RequestScheduler& scheduler,
                           ReplicaSwitcher& switcher, ResponseModel& model,
                           LatencyEstimator& handler_time, Duration upload_time)
    : ports_(ports),
      services_(ports.GetServices()),
      request_(request),
      demand_(demand),
      table_(table),
      scheduler_(scheduler),
      switcher_(switcher),
      model_(model),
      handler_time_(handler_time),
      upload_time_(upload_time),
      has_replicas_(std::ranges::any_of(table.GetShards(),
                                        [&](const Shard& shard) {
                                          return table.HasReplicaOutside(shard,
                                                                         shard.chosen_replicas);
                                        })),
      group_delays_(table.GetSize()) {}

ShardMonitor::Timeouts ShardMonitor::ComputeTimeouts(int deviation_count) const {
  const Duration rtt = ports_.GetTransmitter().GetRtt().GetSmoothed();
  const Duration handler_time = handler_time_.HasSamples()
                                    ? handler_time_.GetBound(deviation_count)
                                    : std::min(request_.timeout / 8, kMaxRetryBackoff);
  const Duration network_delay = model_.network_delay.GetBound(deviation_count);
  return {handler_time + upload_time_, std::max(network_delay, rtt) + kMinResponseTimeout};
}

ShardMonitor::Timeouts ShardMonitor::ComputeRetryTimeouts() const {
  const Duration timeout = ports_.GetTransmitter().GetRtt().GetRetransmissionTimeout();
  Timeouts timeouts = ComputeTimeouts(kRetryDeviationCount);
  // A low switch queue can hold a reply for long. And late replies are more common than lost ones,
  // so a gather with time to spare waits a little longer.
  timeouts.network =
      std::max(timeouts.network, IsBackground(demand_.GetServiceClass())
                                     ? 2 * timeout
                                     : std::min(timeout, (request_.deadline - services_.now) / 32));
  return timeouts;
}

Duration ShardMonitor::ComputeResponseBound() const {
  const Timeouts timeouts = ComputeTimeouts(kHedgeDeviationCount);
  return timeouts.handler + timeouts.network;
}

Duration ShardMonitor::ComputeNetworkDeviation() const {
  if (model_.network_delay.HasSamples()) return model_.network_delay.GetDeviation();
  const RttEstimator& rtt = ports_.GetTransmitter().GetRtt();
  return std::max(rtt.GetUpperBound() - rtt.GetSmoothed(), rtt.GetBase()) / 4;
}

Time ShardMonitor::ComputeRetryTime(const Shard& shard, Timeouts timeouts) const {
  // The backoff grows with the age of the request, but leaves time for another attempt.
  const Duration age = shard.request_count > 1 ? shard.wait_time - shard.start_time : Duration{};
  const Duration backoff =
      std::max(timeouts.network * (1 << std::min<int>(shard.timeout_count, 12)) / 2,
               shard.state == ShardState::kAwaited ? Duration{} : age);
  timeouts.network =
      std::max(timeouts.network, std::min({backoff, (request_.deadline - shard.wait_time) / 2,
                                           std::max(kMaxRetryBackoff, request_.timeout / 32)}));
  // The second retry of a shard with replicas goes to another host.
  if (!has_replicas_ || shard.timeout_count == 0) {
    timeouts.network = std::max(
        timeouts.network,
        std::min(model_.backoff.GetTimeout(shard.host, services_.now),
                 (request_.deadline - shard.wait_time) / (shard.timeout_count == 0 ? 2 : 1)));
  }
  return timeouts.GetDueTime(shard);
}

ShardMonitor::Timeouts ShardMonitor::ComputeHedgeTimeouts() const {
  // On a busy port, the bytes of a second reply can cost another coflow its deadline.
  if (scheduler_.IsPortBusy() || IsBackground(demand_.GetServiceClass()))
    return ComputeRetryTimeouts();
  return ComputeTimeouts(IsUrgent() ? kUrgentHedgeDeviationCount : kHedgeDeviationCount);
}

// Near the deadline, a hedge is useful only if it is early.
bool ShardMonitor::IsUrgent() const {
  return request_.deadline - services_.now < ComputeResponseBound() * 3 / 2;
}

// No shard of the group has responded, so probably none has the request.
bool ShardMonitor::IsRelayLate(const Shard& shard) const {
  return shard.state == ShardState::kAwaited && shard.request_count == 1 && shard.is_relayed &&
         !group_delays_[shard.group_index];
}

void ShardMonitor::NoteRequests() {
  const Timeouts timeouts = ComputeHedgeTimeouts();
  const Duration handler_time = response_count_ == 0 ? timeouts.handler : Duration{};
  check_time_ = std::min(check_time_, services_.now + handler_time + timeouts.network);
}

void ShardMonitor::AddRetryCredit(double credit) {
  const bool was_exhausted = retry_count_ > 0 && retry_credit_ < 1;
  retry_credit_ += credit;
  if (was_exhausted && retry_credit_ >= 1) {
    check_time_ = std::min(check_time_, services_.now + kMinCheckInterval);
  }
}

void ShardMonitor::NoteAnnouncement(Shard& shard, HostId host, Duration handler_time) {
  const bool is_first = response_count_++ == 0;
  AddRetryCredit(shard.timeout_count > 0 ? kRetriesPerUsefulRetry : kRetriesPerResponse);
  shard.timeout_count = 0;
  handler_time_.AddSample(handler_time);
  if (is_first) NoteRequests();
  if (shard.state != ShardState::kAwaited || shard.request_count > 1) return;
  const Time ready_time = std::max(shard.start_time + upload_time_ + handler_time, shard.wait_time);
  const Duration delay = std::max(services_.now - ready_time, Duration::zero());
  model_.backoff.NoteResponse(host, delay);
  model_.network_delay.AddSample(delay);
  // A delay that the whole group shares is not the fault of this host.
  if (is_first) first_delay_ = delay;
  std::optional<Duration>& group_delay = group_delays_[shard.group_index];
  model_.selector.RecordResponse(
      host, std::max(delay - group_delay.value_or(first_delay_), Duration::zero()));
  if (!group_delay) group_delay = delay;
}

void ShardMonitor::HandleProgress(Shard& shard, CallProgress progress) {
  if (shard.state != ShardState::kAwaited) return;
  if (progress == CallProgress::kStarted) {
    AddRetryCredit(kRetriesPerUsefulRetry);
    shard.start_time = services_.now;
    shard.timeout_count = 0;
    return;
  }
  const bool is_sending = shard.receiver && shard.receiver->GetTransfer().GetSender() == shard.host;
  table_.SetState(shard, is_sending                          ? ShardState::kReceiving
                         : progress == CallProgress::kQueued ? ShardState::kQueued
                                                             : ShardState::kRunning);
  shard.last_progress = progress;
  table_.ReleaseReservation(shard, /*has_arrived=*/false);
  shard.timeout_count = 0;
}

void ShardMonitor::RepeatRequest(Shard& shard) {
  shard.needs_body = true;
  scheduler_.QueueRetry(shard);
}

bool ShardMonitor::HasFewLateShards(const Timeouts& timeouts) const {
  const auto late_count = std::ranges::count_if(table_.GetShards(), [&](const Shard& shard) {
    return shard.state == ShardState::kAwaited && shard.request_count == 1 &&
           timeouts.GetDueTime(shard) <= services_.now;
  });
  return late_count <= 1 + kMaxLateShare * response_count_;
}

void ShardMonitor::Retry(Shard& shard) {
  model_.backoff.NoteRetry(shard.host, services_.now);
  if (shard.timeout_count < UINT8_MAX) ++shard.timeout_count;
  if (shard.timeout_count > 1) {
    if (request_.requests.size() > 1 || request_.requests.front()->GetSize() > 256) {
      ports_.GetPeers().CheckPathMtu(shard.host);
    }
    switcher_.LeaveSilentHost(shard);
  }
  --retry_credit_;
  ++retry_count_;
  ++services_.metrics.requests_retried;
  scheduler_.QueueRetry(shard);
}

void ShardMonitor::CheckShards() {
  const Time now = services_.now;
  const Timeouts retry_timeouts = ComputeRetryTimeouts();
  const Timeouts hedge_timeouts = ComputeHedgeTimeouts();
  const bool is_hedging = HasFewLateShards(hedge_timeouts);
  if (now >= next_probe_time_) {
    retry_credit_ = std::max(retry_credit_, kRetriesWithoutResponse);
    const Duration age = now - (request_.deadline - request_.timeout);
    next_probe_time_ = now + std::max(retry_timeouts.network, std::min(age / 4, kMaxRetryBackoff));
  }
  Time next_time = kNever;
  has_silent_shards_ = false;
  for (Shard& shard : table_.GetShards()) {
    if (shard.state == ShardState::kReceiving) {
      // The transfer recovers lost bytes itself, unless its sender has lost the reply.
      if (!shard.receiver->IsStalled()) shard.wait_time = now + kMaxRetryBackoff / 10;
    } else if (shard.state < ShardState::kAwaited || shard.state > ShardState::kQueued) {
      continue;
    }
    const bool is_relay_late = IsRelayLate(shard);
    if (is_relay_late || (has_replicas_ && !shard.is_hedged &&
                          table_.HasReplicaOutside(shard, shard.chosen_replicas))) {
      const Time hedge_time = hedge_timeouts.GetDueTime(shard);
      if (hedge_time > now || !is_hedging) {
        next_time = std::min(next_time, std::max(hedge_time, now + (now - hedge_time) / 4));
      } else if (is_relay_late && retry_credit_ >= 1) {
        Retry(shard);
        continue;
      } else if (!is_relay_late && !IsBackground(demand_.GetServiceClass())) {
        switcher_.TryHedge(shard, IsUrgent());
      }
    }
    const Time retry_time = ComputeRetryTime(shard, retry_timeouts);
    if (retry_time <= now && retry_credit_ >= 1) {
      Retry(shard);
    } else {
      next_time = std::min(next_time, retry_time > now ? retry_time : next_probe_time_);
    }
    has_silent_shards_ |= shard.timeout_count > 1;
  }
  check_time_ = std::max(next_time, now + kMinCheckInterval);
}

}  // namespace coflow
