#include "core/gather/replica_switcher.h"

#include <cmath>

namespace coflow {
namespace {

// A request that may have crashed or stalled this many replicas goes to no further one.
constexpr int kMaxCrashCount = 2;

// The other errors are caused by the request, so every replica would return them.
bool IsReplicaSpecific(ErrorCode code) {
  using enum ErrorCode;
  return code == kNotFound || code == kResourceExhausted || code == kDataLoss ||
         code == kUnavailable || code == kInternal;
}

}  // namespace

bool ReplicaSwitcher::IsOverloaded() const {
  return history_.GetQueueTime().GetTimeoutShare() > kGatherTuning.recovery.max_queue_share ||
         scheduler_.IsCpuSaturated();
}

bool ReplicaSwitcher::TryHedge(Shard& shard, bool is_urgent) {
  if (shard.is_hedged || shard.crashed_replicas != 0 || IsOverloaded() ||
      !table_.HasReplicaOutside(shard, shard.chosen_replicas) ||
      !history_.GetHedgeBudget().TryTakeToken(is_urgent)) {
    return false;
  }
  shard.is_hedged = true;
  shard.hedge_host = *table_.AddReplica(shard, shard.chosen_replicas);
  shard.hedge_time = services_.now;
  writer_.SendHedge(shard, shard.hedge_host);
  ++hedge_count_;
  ++services_.metrics.requests_hedged;
  return true;
}

bool ReplicaSwitcher::TrySwitchHost(Shard& shard, ReplicaSet excluded) {
  // A replica that has the hedge already needs no further handler run.
  const ReplicaSet hedge =
      table_.GetReplicaSet(shard, shard.hedge_host) & ~excluded & ~shard.left_replicas;
  if (std::popcount<ReplicaSet>(shard.crashed_replicas | (hedge & shard.responding_replicas)) >=
      kMaxCrashCount)
    excluded |= ~shard.chosen_replicas;
  if (hedge != 0 && !table_.IsAvoided(shard.hedge_host)) excluded = ~hedge;
  if (!table_.SwitchReplica(shard, excluded)) return false;
  if (shard.state != ShardState::kHeld) scheduler_.QueueRetry(shard);
  return true;
}

bool ReplicaSwitcher::TryMove(Shard& shard) {
  shard.rejecting_replicas |= table_.GetReplicaSet(shard, shard.host);
  if (table_.IsOnOutlier(shard) && table_.HasBetterReplica(shard))
    return TryLeaveHost(shard, /*is_silent=*/false);
  // Many rejections of one gather show a general overload too.
  if (IsOverloaded() || move_count_ > 1 + std::sqrt(table_.GetSize()) ||
      !TrySwitchHost(shard, shard.rejecting_replicas | shard.failed_replicas)) {
    return false;
  }
  ++move_count_;
  ++services_.metrics.requests_moved;
  return true;
}

// The host does not get to the call soon, so another replica adds no load.
bool ReplicaSwitcher::TryLeaveHost(Shard& shard, bool is_silent) {
  table_.AddNewReplicas(shard, model_.resolver, request_);
  const ReplicaSet replica = table_.GetReplicaSet(shard, shard.host);
  // A replica that is asked after a crash acknowledges at once, unless it was dead before.
  if (is_silent && !peers_.HasShutDown(shard.host) &&
      (shard.crashed_replicas == 0 || (shard.responding_replicas & replica) != 0)) {
    shard.crashed_replicas |= replica;
  }
  // The call itself may be what has made the host an outlier.
  if (!is_silent) shard.crashed_replicas |= replica & ~shard.rejecting_replicas;
  shard.left_replicas |= replica;
  if (!TrySwitchHost(shard, shard.failed_replicas | shard.left_replicas)) {
    // Every replica has been left, so the call returns to one only when that responds again.
    ReplicaSet excluded = shard.failed_replicas | replica;
    for (const HostId host : table_.ListReplicas(shard, shard.left_replicas & ~excluded)) {
      if (!model_.prober.IsAwaited(host)) continue;
      model_.prober.ProbeHost(host, /*are_others_timely=*/false);
      excluded |= table_.GetReplicaSet(shard, host);
    }
    if (!is_silent || !TrySwitchHost(shard, excluded)) return false;
  }
  ++(is_silent ? services_.metrics.requests_failed_over : services_.metrics.requests_moved);
  return true;
}

void ReplicaSwitcher::HandleDecline(Shard& shard, HostId host, bool is_trial) {
  const ReplicaSet replica = table_.GetReplicaSet(shard, host);
  if ((shard.declining_replicas & replica) != 0) return;
  shard.declining_replicas |= replica;
  shard.rejecting_replicas |= replica;
  shard.left_replicas |= replica;
  if (is_trial) {
    table_.RecordResponse(shard, host);
    shard.crashed_replicas |= replica;
  }
  if (host != shard.host) {
    shard.is_hedged = false;
    return;
  }
  ++services_.metrics.requests_moved;
  if (TrySwitchHost(shard, shard.failed_replicas | shard.left_replicas)) return;
  // The others have failed meanwhile, so the host gets a request that it may not decline.
  shard.needs_body = true;
  scheduler_.QueueRetry(shard);
}

bool ReplicaSwitcher::TryFailOver(Shard& shard, HostId host, const CallProgressFrame& frame) {
  const ReplicaSet replica = table_.GetReplicaSet(shard, host);
  const ErrorCode code = frame.error_code;
  shard.failed_replicas |= replica;
  // The error states what the call did there, of which TryLeaveHost had only a suspicion. But a new
  // incarnation does not know whether the call has killed the last one.
  if (frame.run == FailedRun::kCrashed) {
    shard.crashed_replicas |= replica;
  } else if (frame.run == FailedRun::kReturned || !peers_.HasRecentlyRestarted(host)) {
    shard.crashed_replicas &= ~replica;
  }
  shard.nested_failover_count =
      std::min(shard.nested_failover_count + frame.nested_failover_count, kMaxFailoverCount);
  if (!IsReplicaSpecific(code)) return false;
  if (host != shard.host) return true;
  table_.AddNewReplicas(shard, model_.resolver, request_);
  const bool has_run = frame.run != FailedRun::kNone;
  // In a rolling restart, the replicas that were stopping earlier have returned by now. A nested
  // gather leaves the rest of the failovers to its parent.
  if ((code == ErrorCode::kUnavailable || code == ErrorCode::kNotFound) &&
      (!has_run || request_.parent_call_id == 0) &&
      !table_.HasReplicaOutside(shard, shard.failed_replicas) &&
      !std::exchange(shard.has_second_pass, true)) {
    shard.failed_replicas = replica | shard.crashed_replicas;
  }
  if (!table_.HasReplicaOutside(shard, shard.failed_replicas)) return false;
  // A call that no handler has run adds no load elsewhere, so it needs no token.
  const int count = request_.failover_count + shard.CountFailovers();
  const bool has_token = count < kMaxFailoverCount && history_.GetFailoverBudget().HasToken(count);
  if ((has_run && !has_token) || !TrySwitchHost(shard, shard.failed_replicas)) {
    ++services_.metrics.failovers_refused;
    return false;
  }
  shard.failover_count += has_run;
  ++services_.metrics.requests_failed_over;
  return true;
}

void ReplicaSwitcher::HandleReply(const Shard& shard, HostId host) {
  history_.GetFailoverBudget().RecordReply();
  if (std::has_single_bit(shard.chosen_replicas)) return;
  if (host == shard.hedge_host) history_.GetHedgeBudget().RecordWin();
  const bool has_overtaken =
      host != shard.first_host && services_.now - shard.first_start_time >
                                      2 * shard.handler_time + model_.delays.GetOutlierDelay();
  overtaken_count_ += has_overtaken && host == shard.hedge_host;
  if (has_overtaken ||
      ((shard.failed_replicas | shard.rejecting_replicas) != 0 && host != shard.first_host))
    ReportLoser(shard, shard.first_host);
  if (host != shard.first_host &&
      !shard.HasResponded(table_.GetReplicaSet(shard, shard.first_host)) &&
      !model_.outliers.Find({shard.first_host})) {
    // The Ping shares the datagram of the cancellation.
    model_.prober.ProbeHost(shard.first_host, /*are_others_timely=*/true);
  }
  CancelOtherCalls(shard, host, std::max<Duration>(shard.handler_time, 1us));
}

void ReplicaSwitcher::HandleError(const Shard& shard, HostId host) {
  failed_failover_count_ =
      std::clamp<int>(shard.CountFailovers(), failed_failover_count_, kMaxFailoverCount);
  history_.GetFailoverBudget().RecordFailure(shard.failover_count);
  CancelOtherCalls(shard, host, {});
}

void ReplicaSwitcher::ReportLoser(const Shard& shard, HostId loser) {
  const OutlierKey service{loser, table_.GetServiceKey()};
  const Duration delay = services_.now - shard.first_start_time - shard.handler_time;
  if ((table_.GetReplicaSet(shard, loser) & shard.failed_replicas) != 0) {
    model_.outliers.Accuse(service, kNoAnswer);
  } else if (shard.is_transfer_slow) {
    model_.outliers.Accuse({loser}, delay);
  } else if (!peers_.HasCapability(loser, Capability::kHostHealth)) {
    // Any other host judges its own handlers, because it sees all of their calls.
    model_.outliers.Accuse(service, delay);
  }
}

void ReplicaSwitcher::CancelOtherCalls(const Shard& shard, HostId host, Duration rival_time) {
  const ReplicaSet declined = shard.declining_replicas & ~shard.responding_replicas;
  const ReplicaSet finished = declined | table_.GetReplicaSet(shard, host);
  for (const HostId replica : table_.ListReplicas(shard, shard.chosen_replicas & ~finished)) {
    // A replica that has failed learns that the request was not the cause.
    if ((table_.GetReplicaSet(shard, replica) & shard.failed_replicas) == 0 ||
        (rival_time > Duration::zero() && peers_.HasCapability(replica, Capability::kHostHealth))) {
      const bool is_silent = replica == shard.first_host &&
                             services_.GetReadTime() > shard.first_late_time &&
                             !shard.HasResponded(table_.GetReplicaSet(shard, replica));
      writer_.SendCancellation({replica, shard.index}, rival_time,
                               is_silent ? services_.now - shard.first_start_time : Duration{});
    }
  }
}

}  // namespace coflow
