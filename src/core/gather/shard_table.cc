#include "core/gather/shard_table.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace coflow {

namespace {

constexpr size_t kSampledShardCount = 16;  // For SelectionTerms::are_most_avoided.

// Retries are frequent near the deadline, so a brief stall there must not hide a long transfer.
bool WasMostlyTransferring(const Shard& shard) {
  return shard.receiver && (!shard.is_silent || shard.wait_time - shard.progress_time <
                                                    (shard.wait_time - shard.start_time) / 8);
}

FlowStage GetShardStage(const Shard& shard) {
  if (WasMostlyTransferring(shard)) {
    return shard.receiver->IsStalled() && shard.progress_stage == FlowStage::kQueuedAtSender
               ? FlowStage::kQueuedAtSender
               : FlowStage::kTransferring;
  }
  switch (shard.state) {
    case ShardState::kHeld:
    case ShardState::kUngranted:
      return FlowStage::kNotRequested;
    case ShardState::kDelivered:
      return FlowStage::kDelivered;
    case ShardState::kFailed:
      return FlowStage::kFailed;
    default:
      if (shard.is_silent || shard.last_progress == CallProgress::kUnknown) {
        return FlowStage::kNoResponse;
      }
      return shard.progress_stage;
  }
}

}  // namespace

void ShardTable::RecordProgress(Shard& shard, HostId host, const CallProgressFrame& frame,
                                Time now) {
  using enum CallProgress;
  if (host != shard.host || frame.progress == kUnknown || frame.progress == kRepeated) return;
  shard.progress_host = host;
  shard.progress_time = now;
  shard.progress_stage = frame.progress == kWaiting  ? FlowStage::kQueuedForWorker
                         : frame.is_port_uncontended ? FlowStage::kTransferring
                         : frame.progress == kQueued ? FlowStage::kQueuedAtSender
                                                     : FlowStage::kHandlerRunning;
}

SlowFlow ShardTable::DescribeShard(const Shard& shard, Time start_time) const {
  SlowFlow flow{.id = shard.index,
                .sender = shard.is_unserved ? kUnknownHost : shard.host,
                .stage = GetShardStage(shard),
                .is_host_unreachable = shard.is_silent && !WasMostlyTransferring(shard),
                .request_count = shard.request_count};
  if (shard.request_count > 0) flow.requested_after = shard.start_time - start_time;
  // Just before the deadline, the lead can leave a working replica for one that has never answered.
  const ReplicaSet working_replica = GetReplicaSet(shard, shard.progress_host) &
                                     ~shard.failed_replicas & ~shard.rejecting_replicas;
  if (flow.stage == FlowStage::kNoResponse && shard.progress_host != shard.host &&
      working_replica != 0) {
    flow = {.id = shard.index,
            .sender = shard.progress_host,
            .stage = shard.progress_stage,
            .request_count = shard.request_count};
  }
  flow.first_host = shard.first_host;
  if (shard.last_error) flow.error = *shard.last_error;
  for (const HostId host : ListReplicas(shard, shard.chosen_replicas)) {
    if (host == (shard.is_unserved ? shard.host : flow.sender)) continue;
    const ReplicaSet replica = GetReplicaSet(shard, host);
    flow.other_replicas.push_back(
        {host, (replica & shard.rejecting_replicas) != 0 ? ReplicaOutcome::kOverloaded
               : (replica & shard.failed_replicas) != 0  ? ReplicaOutcome::kFailed
                                                         : ReplicaOutcome::kSilent});
  }
  return flow;
}

ShardTable::ShardTable(const SelectionTerms& terms, std::vector<ReplicaList> replicas,
                       std::vector<ReplicaPreference> preferences, ReplicaSelector& selector,
                       IngressPort& ingress)
    : terms_(terms),
      replicas_(std::move(replicas)),
      preferences_(std::move(preferences)),
      replica_offset_(selector.TakeOffset(
          terms.service, replicas_.front(),
          std::ranges::any_of(preferences_, &ReplicaPreference::given_replicas))),
      selector_(selector),
      ingress_(ingress),
      shards_(replicas_.size()) {
  counts_[static_cast<size_t>(ShardState::kHeld)] = shards_.size();
  unfinished_.reserve(shards_.size());
  int balance = 0;
  for (const ReplicaList& hosts :
       std::span(replicas_).first(std::min<size_t>(replicas_.size(), kSampledShardCount))) {
    if (hosts.size() == 1) continue;
    for (const HostId host : hosts) balance += IsAvoided(host) ? 1 : -1;
  }
  terms_.are_most_avoided = balance > 0;
  has_replicas_ =
      std::ranges::any_of(replicas_, [](const auto& hosts) { return hosts.size() > 1; });
  if (has_replicas_) call_counts_.reserve(shards_.size());
  for (size_t index = 0; index < shards_.size(); ++index) {
    shards_[index].index = index;
    SwitchReplica(shards_[index], 0);
  }
}

ShardTable::~ShardTable() {
  if (GetCount(ShardState::kDelivered) == GetSize()) return;
  for (Shard& shard : shards_) ReleaseReservation(shard, /*has_arrived=*/false);
}

ReplicaSet ShardTable::GetReplicaSet(const Shard& shard, HostId host) const {
  // Every reply gets here, and its shard's list is seldom in the CPU's cache.
  if (host == shard.host && std::has_single_bit(shard.chosen_replicas))
    return shard.chosen_replicas;
  const ReplicaList& replicas = replicas_[shard.index];
  const auto* found = std::ranges::find(replicas, host);
  return found == replicas.end() ? 0 : 1 << (found - replicas.begin());
}

bool ShardTable::HasBetterReplica(const Shard& shard) const {
  return selector_.HasBetterReplica(
      terms_, replicas_[shard.index], shard.host,
      shard.failed_replicas | shard.rejecting_replicas | shard.left_replicas);
}

Shard* ShardTable::FindUnfinished(uint64_t index, HostId host) {
  if (index >= shards_.size()) return nullptr;
  Shard& shard = shards_[index];
  // A reply touches all of its cache lines, whose misses can then overlap.
  PrefetchForWriting(std::as_bytes(std::span(&shard, 1)));
  if (shard.state == ShardState::kHeld || shard.HasResult()) return nullptr;
  return host == shard.host || (GetReplicaSet(shard, host) & shard.chosen_replicas) != 0 ? &shard
                                                                                         : nullptr;
}

void ShardTable::PruneUnfinished() {
  std::erase_if(unfinished_, [](const Shard& shard) { return shard.HasResult(); });
  if (!std::exchange(is_unfinished_sorted_, true))
    std::ranges::sort(unfinished_, {}, [](const Shard& shard) { return &shard; });
}

void ShardTable::SetState(Shard& shard, ShardState state) {
  if (shard.state == ShardState::kHeld) {
    unfinished_.emplace_back(shard);
    is_unfinished_sorted_ = false;
  }
  --counts_[static_cast<size_t>(shard.state)];
  coflow::SetState(shard.state, state);
  ++counts_[static_cast<size_t>(state)];
}

std::optional<HostId> ShardTable::AddReplica(Shard& shard, ReplicaSet excluded) {
  const ReplicaList& replicas = replicas_[shard.index];
  std::optional<uint8_t> index;
  ReplicaSet candidates = 0;
  if (!preferences_.empty()) {
    const auto [given, zone] = preferences_[shard.index];
    candidates = given & ~excluded;
    if (given != 0)
      index = selector_.SelectPreferred(terms_, replicas, replica_offset_, candidates);
    if (!index && terms_.prefers_own_zone) {
      candidates = zone & ~excluded;
      index = selector_.SelectPreferred(terms_, replicas, replica_offset_, candidates);
    }
  }
  if (!index) {
    candidates = ~excluded;
    index = selector_.Select(terms_, replicas, replica_offset_, excluded);
  }
  if (!index) return std::nullopt;
  if (has_replicas_) index = SpreadCall(replicas, *index, candidates);
  shard.chosen_replicas |= 1 << *index;
  return replicas[*index];
}

uint8_t ShardTable::SpreadCall(const ReplicaList& replicas, uint8_t selected_index,
                               ReplicaSet candidates) {
  const auto get_load = [&](uint8_t index) {
    return call_counts_[replicas[index]] / terms_.concurrent_call_count;
  };
  uint8_t best_index = selected_index;
  uint32_t min_load = get_load(selected_index);
  for (size_t step = 1; min_load > 0 && step < replicas.size(); ++step) {
    const uint8_t index = (selected_index + step) % replicas.size();
    if ((candidates >> index & 1) == 0 || get_load(index) >= min_load ||
        selector_.IsLessHealthy(terms_, replicas[index], replicas[selected_index])) {
      continue;
    }
    best_index = index;
    min_load = get_load(index);
  }
  ++call_counts_[replicas[best_index]];
  return best_index;
}

bool ShardTable::SwitchReplica(Shard& shard, ReplicaSet excluded) {
  const std::optional<HostId> host = AddReplica(shard, excluded);
  if (!host) return false;
  shard.host = *host;
  if (!preferences_.empty()) UpdateZoneRoundTrip(shard, std::nullopt);
  shard.needs_body = true;
  shard.last_progress = CallProgress::kUnknown;
  shard.EndSilence();
  shard.expected_end_time = {};
  if (shard.state == ShardState::kHeld) shard.first_host = *host;
  return true;
}

void ShardTable::UpdateZoneRoundTrip(Shard& shard, std::optional<Duration> sample) {
  ZoneDistances& distances = selector_.GetZoneDistances();
  shard.zone_round_trip = {};
  if (!distances.IsInOtherZone(shard.host)) return;
  distances.RecordUse();
  // The reply to a later request may be that of an earlier run.
  if (sample > Duration::zero() && shard.request_count == 1)
    distances.AddSample(shard.host, *sample);
  shard.zone_round_trip = distances.GetRoundTrip(shard.host);
}

void ShardTable::AddNewReplicas(Shard& shard, ShardResolver& resolver,
                                const GatherRequest& request) {
  if (!request.IsById()) return;
  ReplicaList& replicas = replicas_[shard.index];
  ReplicaList unlisted_hosts;
  for (const HostId host : resolver.FindReplicas(request, shard.index)) {
    if (std::ranges::count(replicas, host) == 0)
      (replicas.size() < kMaxReplicaCount ? replicas : unlisted_hosts).push_back(host);
  }
  has_replicas_ |= replicas.size() > 1;
  // A replaced host may still be in the directory, so the number of replacements is limited.
  const ReplicaSet used_replicas =
      shard.failed_replicas | shard.left_replicas | GetReplicaSet(shard, shard.host);
  if (unlisted_hosts.empty() || HasReplicaOutside(shard, used_replicas) ||
      shard.replaced_count == kMaxReplicaCount) {
    return;
  }
  ReplaceFailedReplica(
      shard, unlisted_hosts[(replica_offset_ + shard.replaced_count) % unlisted_hosts.size()]);
}

void ShardTable::ReplaceFailedReplica(Shard& shard, HostId host) {
  ReplicaSet replaceable = shard.failed_replicas & ~shard.crashed_replicas;
  for (const HostId kept_host : {shard.host, shard.first_host, shard.hedge_host})
    replaceable &= ~GetReplicaSet(shard, kept_host);
  if (replaceable == 0) return;
  const int index = std::countr_zero(replaceable);
  replicas_[shard.index][index] = host;
  ++shard.replaced_count;
  responded_count_ -= shard.responding_replicas == 1 << index;
  for (ReplicaSet* set :
       {&shard.chosen_replicas, &shard.rejecting_replicas, &shard.declining_replicas,
        &shard.left_replicas, &shard.responding_replicas, &shard.failed_replicas}) {
    *set &= ~(1 << index);
  }
}

ReplicaList ShardTable::ListReplicas(const Shard& shard, ReplicaSet set) const {
  ReplicaList hosts;
  for (; set != 0; set &= set - 1) hosts.push_back(replicas_[shard.index][std::countr_zero(set)]);
  return hosts;
}

void ShardTable::ExtendReservation(Shard& shard, PortWork work) {
  const PortWork extended{std::max(work.wire_bytes, shard.reservation.wire_bytes),
                          std::max(work.datagram_count, shard.reservation.datagram_count)};
  if (extended == shard.reservation) return;
  ingress_.Reserve(extended - std::exchange(shard.reservation, extended));
}

void ShardTable::ReleaseReservation(Shard& shard, bool has_arrived, PortWork kept_work) {
  const PortWork kept{std::min(kept_work.wire_bytes, shard.reservation.wire_bytes),
                      std::min(kept_work.datagram_count, shard.reservation.datagram_count)};
  if (kept == shard.reservation) return;
  ingress_.ReleaseReservation(std::exchange(shard.reservation, kept) - kept, has_arrived);
}

}  // namespace coflow
