#include "core/gather/replica_selector.h"

namespace coflow {
namespace {

// A host's lateness halves in this time without a sample, so an avoided host is tried again.
constexpr Duration kLatenessHalfLife = 10s;
constexpr int kLatenessWindow = 4;
// A later replica is chosen only if it is faster by this much, so that noise does not move load.
constexpr Duration kMinReplicaAdvantage = 1ms;
constexpr Duration kSilentHostPenalty = 2 * kMaxGatherTimeout;
constexpr Duration kSilentHostProbeInterval = 200ms;

}  // namespace

Duration ReplicaSelector::GetLateness(const HostRecord& record) const {
  return Scale(record.lateness, 1.0 * kLatenessHalfLife /
                                    (kLatenessHalfLife + (services_.now - record.sample_time)));
}

Duration ReplicaSelector::GetPenalty(HostId host) {
  if (host >= hosts_.size()) return {};
  HostRecord& record = hosts_[host];
  record.is_silent = record.is_silent && peers_.GetLastHeardTime(host) < record.sample_time;
  if (!record.is_silent) return GetLateness(record);
  peers_.ProbePeer(host, kSilentHostProbeInterval);
  return kSilentHostPenalty;
}

std::optional<uint8_t> ReplicaSelector::Select(const ReplicaList& replicas, ReplicaSet excluded) {
  std::optional<uint8_t> best_index;
  Duration max_penalty = Duration::max();
  for (size_t index = 0; index < replicas.size() && max_penalty > Duration::zero(); ++index) {
    if ((excluded >> index & 1) != 0) continue;
    const Duration penalty = replicas.size() > 1 ? GetPenalty(replicas[index]) : Duration::zero();
    if (penalty >= max_penalty) continue;
    best_index = index;
    max_penalty = penalty * 3 / 4 - kMinReplicaAdvantage;
  }
  return best_index;
}

void ReplicaSelector::NoteResponse(HostId host, Duration lateness) {
  if (host >= hosts_.size()) hosts_.resize(host + 1);
  HostRecord& record = hosts_[host];
  const Duration mean = GetLateness(record);
  record = {mean + (lateness - mean) / kLatenessWindow, services_.now};
}

void ReplicaSelector::NoteSilence(HostId host, Duration lateness) {
  NoteResponse(host, lateness);
  hosts_[host].is_silent = host != services_.options.host;
}

}  // namespace coflow
