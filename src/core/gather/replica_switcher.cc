#include "core/gather/replica_switcher.h"

#include <cmath>

#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

// The other errors are caused by the request, so every replica would return them.
bool IsReplicaSpecific(ErrorCode code) {
  using enum ErrorCode;
  return code == kNotFound || code == kResourceExhausted || code == kDataLoss ||
         code == kUnavailable || code == kInternal;
}

}  // namespace

bool ReplicaSwitcher::IsOverloaded() const {
  return queue_time_.GetTimeoutShare() > kGatherTuning.replicas.max_queue_share ||
         scheduler_.IsCpuSaturated();
}

bool ReplicaSwitcher::TryHedge(Shard& shard, bool is_urgent) {
  if (shard.is_hedged || IsOverloaded() ||
      !table_.HasReplicaOutside(shard, shard.chosen_replicas) ||
      !hedge_budget_.TryTakeToken(is_urgent)) {
    return false;
  }
  shard.is_hedged = true;
  writer_.SendHedge(shard, *table_.AddReplica(shard, shard.chosen_replicas));
  ++hedge_count_;
  ++services_.metrics.requests_hedged;
  return true;
}

bool ReplicaSwitcher::TryMove(Shard& shard) {
  shard.rejecting_replicas |= table_.GetReplicaSet(shard, shard.host);
  // Many rejections of one gather show a general overload too.
  if (IsOverloaded() || move_count_ > 1 + std::sqrt(table_.GetSize()) ||
      !table_.SwitchReplica(shard, shard.rejecting_replicas | shard.failed_replicas)) {
    return false;
  }
  ++move_count_;
  ++services_.metrics.requests_moved;
  scheduler_.QueueRetry(shard);
  return true;
}

bool ReplicaSwitcher::TryFailOver(Shard& shard, HostId host, ErrorCode code) {
  shard.failed_replicas |= table_.GetReplicaSet(shard, host);
  if (!IsReplicaSpecific(code)) return false;
  if (host != shard.host) return true;
  // In a rolling restart, the replicas that were stopping earlier have returned by now.
  if ((code == ErrorCode::kUnavailable || code == ErrorCode::kNotFound) &&
      !table_.HasReplicaOutside(shard, shard.failed_replicas) &&
      !std::exchange(shard.has_second_pass, true)) {
    shard.failed_replicas = table_.GetReplicaSet(shard, host);
  }
  if (!table_.SwitchReplica(shard, shard.failed_replicas)) return false;
  ++services_.metrics.requests_failed_over;
  scheduler_.QueueRetry(shard);
  return true;
}

// The host is dead or cut off, so another replica adds no load.
bool ReplicaSwitcher::LeaveSilentHost(Shard& shard) {
  selector_.RecordSilence(shard.host);
  const bool has_switched =
      table_.SwitchReplica(shard, shard.failed_replicas | table_.GetReplicaSet(shard, shard.host));
  services_.metrics.requests_failed_over += has_switched;
  return has_switched;
}

void ReplicaSwitcher::HandleReply(const Shard& shard, HostId host) {
  const ServiceKey service = table_.GetServiceKey();
  selector_.RecordSuccess(service, host);
  if (shard.is_hedged && host != shard.first_host) hedge_budget_.RecordWin();
  const ReplicaSet losers = shard.chosen_replicas & ~table_.GetReplicaSet(shard, host);
  for (const HostId loser : table_.ListReplicas(shard, losers)) {
    const ReplicaSet replica = table_.GetReplicaSet(shard, loser);
    if ((replica & shard.failed_replicas) != 0) {
      selector_.RecordLoss(service, loser, kGatherTuning.replicas.failure_weight);
    } else if (loser == shard.first_host) {
      selector_.RecordLoss(service, loser, kGatherTuning.replicas.lateness_weight);
    }
  }
}

void ReplicaSwitcher::CancelOtherCalls(const Shard& shard, HostId host) {
  const ReplicaSet finished = shard.failed_replicas | table_.GetReplicaSet(shard, host);
  for (const HostId replica : table_.ListReplicas(shard, shard.chosen_replicas & ~finished))
    writer_.SendStatus({{{replica, shard.index}}}, Status::kMissed);
}

}  // namespace coflow
