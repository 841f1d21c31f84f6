#include "core/gather/shard_monitor.h"

#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

// The mean deviation of a normal distribution, as a share of its standard deviation.
constexpr double kMeanDeviationShare = 0.8;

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

// The fastest handlers answer first, so a few replies say little about the others.
bool ShardMonitor::HasOwnEstimate() const {
  return response_count_ >=
         std::max(services_.options.gather.sample_size / 2,
                  table_.GetCount(ShardState::kAwaited) + table_.GetCount(ShardState::kRunning));
}

uint32_t ShardMonitor::GetTailSize() const {
  return kGatherTuning.monitor.min_tail_size +
         static_cast<uint32_t>(kGatherTuning.monitor.tail_share * table_.GetSize());
}

ShardMonitor::Timeouts ShardMonitor::ComputeTimeouts(int deviation_count) const {
  const Duration rtt = ports_.GetTransmitter().GetRtt().GetSmoothed();
  Duration handler_time = std::min(request_.timeout / 8, kGatherTuning.monitor.max_retry_backoff);
  if (HasOwnEstimate()) {
    const DurationMoments& times = scheduler_.GetSample().GetHandlerTimes();
    handler_time =
        times.GetMean() + Scale(times.GetDeviation(), kMeanDeviationShare * deviation_count);
  } else if (handler_time_.HasSamples()) {
    handler_time = std::min(handler_time_.GetBound(deviation_count), request_.timeout / 2);
  }
  const Duration network_delay = model_.network_delay.GetBound(deviation_count);
  return {handler_time + upload_time_,
          std::max(network_delay, rtt) + kGatherTuning.monitor.min_response_timeout};
}

ShardMonitor::Timeouts ShardMonitor::ComputeRetryTimeouts() const {
  const Duration timeout = ports_.GetTransmitter().GetRtt().GetRetransmissionTimeout();
  Timeouts timeouts = ComputeTimeouts(kGatherTuning.monitor.retry_deviation_count);
  // A low switch queue can hold a reply for long.
  if (IsBackground(demand_.GetServiceClass())) {
    timeouts.network = std::max(timeouts.network, 2 * timeout);
    return timeouts;
  }
  // Late replies are more common than lost ones, so a gather with time to spare waits a little
  // longer.
  const Duration time_left = request_.deadline - services_.now;
  timeouts.network = std::max(timeouts.network, std::min(timeout, time_left / 32));
  // Repairs give the delays a long tail, so their deviation would leave time for few attempts. Once
  // most shards have responded, a queue that all of them share no longer explains the others.
  if (response_count_ > table_.GetSize() / 2 && ports_.GetIngress().HasSpareTime(time_left)) {
    timeouts.network = std::min(
        timeouts.network, std::max(ports_.GetTransmitter().GetRtt().GetUpperBound() +
                                       kGatherTuning.monitor.min_response_timeout,
                                   Scale(time_left, kGatherTuning.monitor.max_retry_time_share)));
  }
  return timeouts;
}

Duration ShardMonitor::ComputeResponseBound() const {
  const Timeouts timeouts = ComputeTimeouts(kGatherTuning.monitor.hedge_deviation_count);
  return timeouts.handler + timeouts.network;
}

Duration ShardMonitor::ComputeNetworkDeviation() const {
  if (model_.network_delay.HasSamples()) return model_.network_delay.GetDeviation();
  const RttEstimator& rtt = ports_.GetTransmitter().GetRtt();
  return std::max(rtt.GetUpperBound() - rtt.GetSmoothed(), rtt.GetBase()) / 4;
}

Time ShardMonitor::ComputeRetryTime(const Shard& shard, Timeouts timeouts) const {
  // The call of a demoted gather waits for a spare worker, so a retry only renews its grant.
  if (shard.state == ShardState::kRunning && demand_.GetTerms().status == Status::kDemoted) {
    timeouts.network = std::max(timeouts.network, kGatherTuning.monitor.max_retry_backoff);
  }
  // The backoff grows with the age of the request, but leaves time for further attempts.
  const Duration age = shard.request_count > 1 ? shard.wait_time - shard.start_time : Duration{};
  const Duration backoff =
      std::max(timeouts.network * (1 << std::min<int>(shard.timeout_count, 12)) / 2,
               shard.state == ShardState::kAwaited ? Duration{} : age);
  timeouts.network = std::max(
      timeouts.network,
      std::min({backoff, (request_.deadline - shard.wait_time) / 4,
                std::max(kGatherTuning.monitor.max_retry_backoff, request_.timeout / 32)}));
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
  return ComputeTimeouts(IsUrgent() ? kGatherTuning.monitor.urgent_hedge_deviation_count
                                    : kGatherTuning.monitor.hedge_deviation_count);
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

void ShardMonitor::RecordRequests() {
  const Timeouts timeouts = ComputeHedgeTimeouts();
  const Duration handler_time = response_count_ == 0 ? timeouts.handler : Duration{};
  check_time_ = std::min(check_time_, services_.now + handler_time + timeouts.network);
}

void ShardMonitor::RequestCheck() {
  check_time_ = std::min(check_time_, services_.now + kGatherTuning.monitor.min_check_interval);
}

void ShardMonitor::RecordLoss() {
  probe_credit_ += kGatherTuning.monitor.probes_per_loss;
  if (lacks_credit_) RequestCheck();
}

void ShardMonitor::RecordAnnouncement(Shard& shard, HostId host, Duration handler_time) {
  const bool is_first = response_count_++ == 0;
  silent_shard_count_ = 0;
  silence_credit_ += kGatherTuning.monitor.retries_per_response;
  if (std::exchange(shard.timeout_count, 0) > 0) RecordLoss();
  handler_time_.AddSample(handler_time);
  const uint32_t awaited_count =
      table_.GetCount(ShardState::kAwaited) + table_.GetCount(ShardState::kRunning);
  // The estimate of the handlers' time changes with these replies.
  if (is_first || (HasOwnEstimate() && !std::exchange(has_had_own_estimate_, true)))
    RecordRequests();
  if (lacks_credit_ && awaited_count <= GetTailSize() + 1) RequestCheck();
  if (shard.state != ShardState::kAwaited || shard.request_count > 1) return;
  const Time ready_time = std::max(shard.start_time + upload_time_ + handler_time, shard.wait_time);
  const Duration delay = std::max(services_.now - ready_time, Duration::zero());
  model_.backoff.RecordResponse(host, delay);
  // A response includes a round trip. Small replies need no second grant, which would measure one.
  if (host != services_.options.host)
    ports_.GetTransmitter().GetRtt().AddUpperBound(services_.now - shard.start_time - handler_time);
  model_.network_delay.AddSample(delay);
  max_delay_ = std::max(max_delay_, delay);
  // A delay that the whole group shares is not the fault of this host.
  if (is_first) first_delay_ = delay;
  std::optional<Duration>& group_delay = group_delays_[shard.group_index];
  model_.selector.RecordResponse(
      host, std::max(delay - group_delay.value_or(first_delay_), Duration::zero()));
  if (!group_delay) group_delay = delay;
}

void ShardMonitor::UpdateModel() {
  if (max_delay_ == Duration::zero()) return;
  Duration& mean = model_.max_network_delay;
  mean +=
      (max_delay_ - mean) / (mean == Duration::zero() ? 1 : kGatherTuning.monitor.max_delay_window);
}

void ShardMonitor::HandleProgress(Shard& shard, CallProgress progress) {
  if (shard.state != ShardState::kAwaited) return;
  if (progress == CallProgress::kStarted) {
    RecordLoss();
    shard.start_time = services_.now;
    shard.timeout_count = 0;
    return;
  }
  table_.SetState(shard, shard.IsAnnounced()                 ? ShardState::kReceiving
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

// The rest of that reply follows at once, and must not cause a retry for each datagram.
void ShardMonitor::HandleLostAnnouncement(Shard& shard) {
  if (shard.state != ShardState::kAwaited ||
      (shard.request_count > 1 &&
       services_.now < shard.wait_time + ports_.GetTransmitter().GetRtt().GetUpperBound())) {
    return;
  }
  ++retry_count_;
  ++services_.metrics.requests_retried;
  scheduler_.QueueRetry(shard);
}

bool ShardMonitor::HasFewLateShards(const Timeouts& timeouts) const {
  const auto late_count = std::ranges::count_if(table_.GetShards(), [&](const Shard& shard) {
    return shard.state == ShardState::kAwaited && shard.request_count == 1 &&
           timeouts.GetDueTime(shard) <= services_.now;
  });
  return late_count <= 1 + kGatherTuning.monitor.max_late_share * response_count_;
}

std::pair<Time, Time> ShardMonitor::GetRetryOrder(const Shard& shard) const {
  const auto found = last_retry_times_.find(shard.host);
  return {found == last_retry_times_.end() ? Time::min() : found->second, shard.wait_time};
}

void ShardMonitor::Retry(Shard& shard) {
  last_retry_times_[shard.host] = services_.now;
  if (shard.timeout_count == 0) shard.silence_time = services_.now;
  if (shard.timeout_count < UINT8_MAX) ++shard.timeout_count;
  model_.backoff.RecordRetry(shard.host, services_.now, shard.timeout_count);
  if (shard.timeout_count > 1) {
    if (request_.requests.size() > 1 || request_.requests.front()->GetSize() > 256) {
      ports_.GetPeers().CheckPathMtu(shard.host);
    }
    // Retries can be more frequent than a slow host's responses, and a second call costs a worker.
    if (services_.now - shard.silence_time >=
        Scale(model_.max_network_delay, kGatherTuning.monitor.silence_delay_count)) {
      switcher_.LeaveSilentHost(shard);
      shard.silence_time = services_.now;
    }
  }
  ++retry_count_;
  ++services_.metrics.requests_retried;
  scheduler_.QueueRetry(shard);
}

bool ShardMonitor::TryTakeCredit(const Shard& shard) {
  // Other hosts respond, so one that ignores a retry is cut off, and more may be.
  if (shard.timeout_count > 0 && silence_credit_ >= 1) {
    --silence_credit_;
    if (shard.timeout_count == 1) ++probe_credit_;
    return true;
  }
  // A host that has the call gets only the credit that the others leave; see RetryRunningShards.
  if (shard.state == ShardState::kRunning || probe_credit_ < 1) return false;
  --probe_credit_;
  return true;
}

// A running call can lose its host or its reply like any other. The longest wait goes first, so
// that every shard has its turn.
void ShardMonitor::RetryRunningShards(std::span<Shard*> shards) {
  const size_t count = std::min(shards.size(), static_cast<size_t>(probe_credit_));
  std::ranges::partial_sort(
      shards, shards.begin() + static_cast<ptrdiff_t>(count), {},
      [](const Shard* shard) { return std::pair(shard->wait_time, shard->index); });
  probe_credit_ -= static_cast<double>(count);
  for (Shard* shard : shards.first(count)) Retry(*shard);
}

void ShardMonitor::CheckShards() {
  const Time now = services_.now;
  const Timeouts retry_timeouts = ComputeRetryTimeouts();
  const Timeouts hedge_timeouts = ComputeHedgeTimeouts();
  const bool is_hedging = HasFewLateShards(hedge_timeouts);
  const bool is_tail =
      std::ranges::count_if(table_.GetShards(), [&](const Shard& shard) {
        return (shard.state == ShardState::kAwaited &&
                (shard.request_count > 1 || retry_timeouts.GetDueTime(shard) <= now)) ||
               shard.state == ShardState::kRunning;
      }) <= GetTailSize();
  const bool starts_round = now >= next_round_time_;
  if (starts_round)
    probe_credit_ = std::max<double>(probe_credit_, kGatherTuning.monitor.probes_per_round);
  const uint32_t earlier_retry_count = retry_count_;
  const Duration age = now - (request_.deadline - request_.timeout);
  const Time round_end = starts_round
                             ? now + std::max(retry_timeouts.network,
                                              std::min({age / 2, (request_.deadline - now) / 4,
                                                        kGatherTuning.monitor.max_retry_backoff}))
                             : next_round_time_;
  lacks_credit_ = false;
  Time next_time = kNever;
  has_silent_shards_ = false;
  std::vector<Shard*> running_shards;
  Shard* starved_shard = nullptr;
  bool has_retried_silent_shard = false;
  for (Shard& shard : table_.GetShards()) {
    if (shard.state == ShardState::kReceiving) {
      // The transfer recovers lost bytes itself, unless its sender has lost the reply.
      if (!shard.receiver->IsStalled())
        shard.wait_time = now + kGatherTuning.monitor.max_retry_backoff / 10;
    } else if (shard.state < ShardState::kAwaited || shard.state > ShardState::kQueued) {
      continue;
    }
    const bool is_relay_late = IsRelayLate(shard);
    if (is_relay_late || (has_replicas_ && !shard.is_hedged &&
                          table_.HasReplicaOutside(shard, shard.chosen_replicas))) {
      const Time hedge_time = hedge_timeouts.GetDueTime(shard);
      if (hedge_time > now || !is_hedging) {
        next_time = std::min(next_time, std::max(hedge_time, now + (now - hedge_time) / 4));
      } else if (is_relay_late && silence_credit_ >= 1) {
        --silence_credit_;
        Retry(shard);
        continue;
      } else if (!is_relay_late && !IsBackground(demand_.GetServiceClass())) {
        switcher_.TryHedge(shard, IsUrgent());
      }
    }
    const Time retry_time = ComputeRetryTime(shard, retry_timeouts);
    if (retry_time > now) {
      next_time = std::min(next_time, retry_time);
    } else if (is_tail || TryTakeCredit(shard)) {
      has_retried_silent_shard |= shard.timeout_count > 0;
      Retry(shard);
    } else {
      if (starts_round &&
          (starved_shard == nullptr || GetRetryOrder(shard) < GetRetryOrder(*starved_shard)))
        starved_shard = &shard;
      lacks_credit_ = true;
      if (shard.state == ShardState::kRunning) running_shards.push_back(&shard);
      next_time = std::min(next_time, round_end);
    }
    has_silent_shards_ |= shard.timeout_count > 1;
  }
  if (starts_round) RetryRunningShards(running_shards);
  // The same silent shards can take the credit of every round, so the hosts take turns for one
  // more.
  if (has_retried_silent_shard && starved_shard != nullptr &&
      starved_shard->state != ShardState::kRetrying)
    Retry(*starved_shard);
  silent_shard_count_ = std::ranges::count_if(table_.GetShards(), [&](const Shard& shard) {
    return !shard.HasResult() &&
           (shard.timeout_count > 1 || ports_.GetPeers().IsUnreachable(shard.host));
  });
  if (lacks_credit_ || retry_count_ > earlier_retry_count) next_round_time_ = round_end;
  check_time_ = std::max(next_time, now + kGatherTuning.monitor.min_check_interval);
}

}  // namespace coflow
