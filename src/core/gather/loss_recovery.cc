#include "core/gather/loss_recovery.h"

namespace coflow {
namespace {

constexpr size_t kRetriesPerRound = 2;
constexpr Duration kMaxRetryInterval = kGatherTuning.recovery.max_retry_interval;
// A round overdraws the budget for a shard that has been due for this long, so that every gather
// finds the end of a partition.
constexpr Duration kOverdraftDelay = 4 * kMaxRetryInterval;

Time GetAckDueTime(const Shard& shard, const ResponseTimeouts& timeouts) {
  return shard.GetDueTime(timeouts.ack) + timeouts.network;
}

}  // namespace

Duration LossRecovery::ComputeRoundInterval(Time start_time) const {
  return std::min((request_.deadline - start_time) / 4,
                  std::max(kMaxRetryInterval, request_.timeout / 32));
}

Time LossRecovery::ComputeRetryTime(const Shard& shard, ResponseTimeouts timeouts) const {
  // The backoff grows with the age of the request, but leaves time for further attempts.
  const Duration backoff = std::max(
      timeouts.network * (1 << std::min<int>(shard.timeout_count, 12)) / 2,
      shard.state == ShardState::kAwaited ? Duration{} : shard.wait_time - shard.start_time);
  timeouts.network =
      std::max(timeouts.network, std::min(backoff, ComputeRoundInterval(shard.wait_time)));
  // Whatever the host expects, a lost reply must leave time for a retry.
  Time end_time = std::min(shard.expected_end_time,
                           request_.deadline - (request_.deadline - shard.wait_time) / 3);
  // A stalled service expects no end at all, so each wait is only as long as the stall so far.
  if (shard.expected_end_time >= request_.deadline) {
    end_time = std::min(end_time, shard.wait_time + std::max(shard.wait_time - shard.start_time,
                                                             request_.timeout / 8));
  }
  const Time time = std::max(timeouts.GetDueTime(shard), end_time + timeouts.network);
  // The lookup is needed only for the few shards that are overdue.
  return time > services_.now ? time : time + timer_.GetHostAllowance(shard);
}

bool LossRecovery::IsInTail() const {
  return timer_.GetAnnouncementCount() + kRetriesPerRound >= table_.GetSize();
}

RetryReason LossRecovery::GetRetryReason(const Shard& shard,
                                         const ResponseTimeouts& timeouts) const {
  using enum RetryReason;
  // A host that has ignored a retry too is more likely slow or dead than unlucky.
  if (shard.timeout_count > 0) return kGuess;
  if (shard.IsKnownToRun()) return IsInTail() || has_lost_reply_ ? kLastCall : kGuess;
  return shard.OwesAcknowledgement() && services_.now < GetAckDueTime(shard, timeouts) ? kGuess
                                                                                       : kSilence;
}

// Only a retry to a live host can prove a loss, and so refill the budget. So one to a host that
// ignores Pings too is a guess, for which only proven losses provide tokens.
bool LossRecovery::TryTakeToken(const Shard& shard, RetryReason reason) {
  return model_.retry_budget.TryTakeToken(
      model_.prober.IsUnresponsive(shard.host) ? RetryReason::kGuess : reason);
}

// The hosts of the group are as likely to be fast as any other, so this needs no token. It is
// limited by the responses of other groups, which show that the lead's own path works.
bool LossRecovery::TryBypassRelay(Shard& shard) {
  if (bypass_count_ >= table_.GetRespondedCount() || scheduler_.IsCpuSaturated()) return false;
  ++bypass_count_;
  shard.is_relay_bypassed = true;
  Retry(shard);
  return true;
}

Time LossRecovery::CheckShards() {
  const Time now = services_.GetReadTime();
  const ResponseTimeouts timeouts = timer_.ComputeRetryTimeouts();
  const ResponseTimeouts relay_timeouts = timer_.ComputeHedgeTimeouts();
  Time next_time = kNever;
  std::vector<Shard*> round_shards;
  lacks_tokens_ = false;
  for (Shard& shard : table_.GetUnfinished()) {
    if (!shard.IsAwaitingResponse()) continue;
    if (timer_.IsRelaySilent(shard)) {
      const Time bypass_time = relay_timeouts.GetDueTime(shard);
      if (bypass_time <= now && TryBypassRelay(shard)) continue;
      next_time = std::min(next_time, std::max(bypass_time, now + (now - bypass_time) / 4));
    }
    const Time retry_time = ComputeRetryTime(shard, timeouts);
    if (retry_time > now) {
      next_time = std::min(next_time, retry_time);
    } else if (TryTakeToken(shard, GetRetryReason(shard, timeouts))) {
      Retry(shard);
    } else {
      lacks_tokens_ = true;
      const Time round_time =
          std::max(shard.wait_time + ComputeRoundInterval(shard.wait_time), next_round_time_);
      if (const Time ack_time = GetAckDueTime(shard, timeouts);
          shard.OwesAcknowledgement() && ack_time > now) {
        next_time = std::min(next_time, ack_time);
      } else if (round_time <= now) {
        round_shards.push_back(&shard);
      } else {
        next_time = std::min(next_time, round_time);
      }
    }
  }
  if (round_shards.empty()) return next_time;
  RunRound(round_shards);
  next_round_time_ = services_.now + std::max(timeouts.network, ComputeRoundInterval(now));
  return std::min(next_time, next_round_time_);
}

// Hosts take turns, so that a dead one with many shards does not keep the others waiting.
void LossRecovery::RunRound(std::vector<Shard*>& shards) {
  for (size_t count = 0; count < kRetriesPerRound && !shards.empty(); ++count) {
    const auto next = std::ranges::min_element(shards, {}, [&](const Shard* shard) {
      const auto found = last_retry_times_.find(shard->host);
      return std::tuple(found == last_retry_times_.end() ? Time::min() : found->second,
                        shard->IsKnownToRun(), shard->wait_time);
    });
    Shard& shard = **next;
    shards.erase(next);
    if (TryTakeToken(shard,
                     shard.IsKnownToRun() ? RetryReason::kLastCall : RetryReason::kLongSilence) ||
        services_.now >= shard.GetDueTime({}) + kOverdraftDelay) {
      Retry(shard);
    }
  }
}

void LossRecovery::Retry(Shard& shard) {
  // While most other shards respond, a silent relay is probably only slow.
  shard.is_relay_bypassed |=
      timer_.IsRelaySilent(shard) && 2 * table_.GetRespondedCount() > table_.GetRequestedCount();
  last_retry_times_[shard.host] = services_.now;
  if (shard.timeout_count < UINT8_MAX) ++shard.timeout_count;
  if (shard.timeout_count > 1 &&
      (request_.requests.size() > 1 || request_.requests.front()->GetSize() > 256)) {
    ports_.GetPeers().CheckPathMtu(shard.host);
  }
  QueueRetry(shard);
}

void LossRecovery::QueueRetry(Shard& shard) {
  ++retry_count_;
  if (shard.retry_count < UINT8_MAX) ++shard.retry_count;
  ++services_.metrics.requests_retried;
  scheduler_.QueueRetry(shard);
}

void LossRecovery::RecordLoss(Shard& shard, bool is_request_lost) {
  shard.has_had_loss = true;
  if (is_request_lost && shard.is_relayed && shard.host == shard.first_host)
    model_.selector.RecordRelayLoss(shard.GetRelay(), shard.host);
  // A retry that overtakes a slow relay proves no loss.
  if (std::exchange(shard.is_relay_bypassed, false)) return;
  has_lost_reply_ |= !is_request_lost;
  ++loss_count_;
  ++services_.metrics.losses_proven;
  model_.retry_budget.RecordLoss();
}

// The rest of that reply follows at once, and must not cause a retry for each datagram.
void LossRecovery::HandleLostAnnouncement(Shard& shard) {
  if (shard.state != ShardState::kAwaited ||
      (shard.request_count > 1 &&
       services_.now < shard.wait_time + ports_.GetTransmitter().GetRtt().GetUpperBound())) {
    return;
  }
  shard.has_had_loss = true;
  QueueRetry(shard);
}

}  // namespace coflow
