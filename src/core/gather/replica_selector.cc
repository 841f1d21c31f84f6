#include "core/gather/replica_selector.h"

#include "base/payload.h"
#include "core/gather/gather_tuning.h"

namespace coflow {
namespace {

constexpr Duration kSilentHostPenalty = 2 * kMaxGatherTimeout;
constexpr size_t kMaxSkipRecordCount = 1 << 16;

}  // namespace

uint32_t ReplicaSelector::TakeOffset(ServiceKey service, const ReplicaList& first_shard) {
  // Callers that alternate between sets of shards have a counter for each. Counters, and leads,
  // start at different turns.
  const uint64_t hash = service + ComputeChecksum(std::as_bytes(std::span(first_shard)));
  std::optional<uint32_t>& turn = next_turns_[hash % next_turns_.size()];
  if (!turn) turn = services_.options.host + used_counter_count_++;
  return (*turn)++;
}

std::optional<uint8_t> ReplicaSelector::Select(ServiceKey service, const ReplicaList& replicas,
                                               uint32_t offset, ReplicaSet excluded) {
  const size_t count = replicas.size();
  std::optional<uint8_t> best_index;
  double min_skip_share = 2;
  // The turns that a replica loses go to the others equally.
  const size_t shift = count > 2 ? offset / count % (count - 1) : 0;
  for (size_t step = 0; step < count; ++step) {
    const uint8_t index = (offset + (step == 0 ? 0 : 1 + (step - 1 + shift) % (count - 1))) % count;
    if ((excluded >> index & 1) != 0) continue;
    if (count == 1) return index;
    const double skip_share =
        IsSilent(replicas[index]) ? 1 : GetSkipShare(service, replicas[index]);
    if (skip_share == 0 || std::generate_canonical<double, 32>(services_.random) >= skip_share) {
      return index;
    }
    if (skip_share < min_skip_share) best_index = index;
    min_skip_share = std::min(min_skip_share, skip_share);
  }
  return best_index;
}

double ReplicaSelector::GetDecayFactor(Time since) const {
  return 1.0 * kGatherTuning.replicas.host_record_half_life /
         (kGatherTuning.replicas.host_record_half_life + (services_.now - since));
}

double ReplicaSelector::GetSkipShare(ServiceKey service, HostId host) const {
  const auto found = skips_.find(std::pair(service, host));
  return found == skips_.end() ? 0 : found->second.share * GetDecayFactor(found->second.time);
}

void ReplicaSelector::RecordSuccess(ServiceKey service, HostId host) {
  const auto found = skips_.find(std::pair(service, host));
  if (found == skips_.end()) return;
  found->second.share *= kGatherTuning.replicas.skip_share_after_success;
  if (found->second.share < kGatherTuning.replicas.min_skip_share) skips_.erase(found);
}

void ReplicaSelector::RecordLoss(ServiceKey service, HostId host, double weight) {
  // Hedges can hide a dead replica for good. Only unanswered Pings show it as unreachable.
  const Duration interval = kGatherTuning.replicas.silent_host_probe_interval;
  if (peers_.GetLastDatagramTime(host) < services_.now - interval) peers_.ProbePeer(host, interval);
  if (skips_.size() == kMaxSkipRecordCount) skips_.clear();
  const double share = GetSkipShare(service, host);
  skips_[{service, host}] = {share + weight * (kGatherTuning.replicas.max_skip_share - share),
                             services_.now};
}

ReplicaSelector::HostRecord& ReplicaSelector::GetHostRecord(HostId host) {
  if (host >= hosts_.size()) hosts_.resize(host + 1);
  return hosts_[host];
}

bool ReplicaSelector::IsSilent(HostId host) {
  HostRecord& record = GetHostRecord(host);
  record.is_silent = peers_.HasShutDown(host) ||
                     (record.is_silent && peers_.GetLastDatagramTime(host) < record.sample_time);
  if (record.is_silent) peers_.ProbePeer(host, kGatherTuning.replicas.silent_host_probe_interval);
  // A host that exited before this one started has sent it no ShutdownFrame.
  return record.is_silent || (peers_.GetBootId(host) == 0 && host != services_.options.host);
}

Duration ReplicaSelector::GetPenalty(HostId host) {
  if (IsSilent(host)) return kSilentHostPenalty;
  return Scale(hosts_[host].lateness, GetDecayFactor(hosts_[host].sample_time));
}

void ReplicaSelector::RecordResponse(HostId host, Duration lateness) {
  HostRecord& record = GetHostRecord(host);
  const Duration mean = Scale(record.lateness, GetDecayFactor(record.sample_time));
  record = {mean + (lateness - mean) / kGatherTuning.replicas.lateness_window, services_.now};
}

void ReplicaSelector::RecordSilence(HostId host) {
  HostRecord& record = GetHostRecord(host);
  record = {Scale(record.lateness, GetDecayFactor(record.sample_time)), services_.now,
            host != services_.options.host};
}

}  // namespace coflow
