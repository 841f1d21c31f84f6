#include "core/gather/replica_selector.h"

namespace coflow {
namespace {

constexpr Duration kMinReplicaBackoff = 250ms;
constexpr Duration kMaxReplicaBackoff = 16s;
constexpr Duration kSilentReplicaProbeInterval = 200ms;

}  // namespace

Duration ReplicaSelector::GetPenalty(HostId host) {
  const auto found = slow_hosts_.find(host);
  if (found == slow_hosts_.end()) return {};
  const auto [slow_time, backoff] = found->second;
  if (host != services_.options.host && peers_.GetLastHeardTime(host) < slow_time) {
    peers_.ProbePeer(host, kSilentReplicaProbeInterval);
    return kMaxReplicaBackoff + backoff;
  }
  return std::max(slow_time + backoff - services_.now, Duration::zero());
}

std::optional<uint8_t> ReplicaSelector::Select(const ReplicaList& replicas, ReplicaSet excluded) {
  std::optional<uint8_t> best_index;
  Duration best_penalty = Duration::max();
  for (size_t index = 0; index < replicas.size() && best_penalty > Duration::zero(); ++index) {
    if ((excluded >> index & 1) != 0) continue;
    const Duration penalty = replicas.size() > 1 ? GetPenalty(replicas[index]) : Duration::zero();
    if (penalty >= best_penalty) continue;
    best_index = index;
    best_penalty = penalty;
  }
  return best_index;
}

void ReplicaSelector::NoteFast(HostId host) {
  const auto found = slow_hosts_.find(host);
  if (found != slow_hosts_.end() &&
      services_.now >= found->second.slow_time + found->second.backoff) {
    slow_hosts_.erase(found);
  }
}

void ReplicaSelector::NoteSlow(HostId host) {
  auto& [slow_time, backoff] = slow_hosts_[host];
  // Concurrent gathers that see one stall count it once.
  if (services_.now >= slow_time + backoff) {
    backoff = std::clamp(2 * backoff, kMinReplicaBackoff, kMaxReplicaBackoff);
  }
  slow_time = services_.now;
}

}  // namespace coflow
