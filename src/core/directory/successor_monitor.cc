#include "core/directory/successor_monitor.h"

namespace coflow {
namespace {

constexpr Duration kMinSuccessorTimeout = 25ms;
constexpr int kSuccessorPingCount = 9;
// For each silent host after the first, this many of the following ones are probed at once.
constexpr size_t kProbeGrowthFactor = 8;
constexpr size_t kMaxProbedHostCount = 48;  // On each ring.

}  // namespace

void SuccessorMonitor::CheckRings() {
  timer_.Stop();
  const ProbeMap old_probes = std::exchange(probes_, {});
  GossipRings::Neighbours substitutes;
  for (size_t ring = 0; ring < kRingCount && rings_.GetHostCount() > 0; ++ring) {
    if (const std::optional<HostId> host = CheckRing(ring, old_probes))
      substitutes.push_back(*host);
  }
  if (rings_.SetSubstitutes(std::move(substitutes))) pusher_.SetSuccessors(rings_.ListSuccessors());
  absl::erase_if(probes_, [this](const auto& entry) {
    if (entry.second.ping_count <= kSuccessorPingCount) return false;
    // A host that hears nobody must not accuse all the others.
    if (heard_time_ > entry.second.start_time) on_silence_(entry.first);
    return true;
  });
}

std::optional<HostId> SuccessorMonitor::CheckRing(size_t ring, const ProbeMap& old_probes) {
  if (!CheckHost(rings_.GetSuccessor(ring), old_probes)) return std::nullopt;
  const std::vector<HostId> hosts = rings_.ListFollowingHosts(ring, kMaxProbedHostCount);
  size_t index = 1;
  while (index < hosts.size() && CheckHost(hosts[index], old_probes)) ++index;
  if (index == hosts.size()) return std::nullopt;
  // One by one, the probes would take seconds after a failure of most hosts.
  const auto last = old_probes.find(hosts[index - 1]);
  const bool is_new_silence = last != old_probes.end() && !last->second.is_silent;
  const size_t end = std::min(hosts.size(), index + (index - 1) * kProbeGrowthFactor);
  for (size_t next = index + 1; next < end; ++next) {
    if (is_new_silence || old_probes.contains(hosts[next])) CheckHost(hosts[next], old_probes);
  }
  return hosts[index];
}

bool SuccessorMonitor::CheckHost(HostId host, const ProbeMap& old_probes) {
  if (const auto found = probes_.find(host); found != probes_.end()) return found->second.is_silent;
  const Time heard_time = peers_.GetLastDatagramTime(host);
  heard_time_ = std::max(heard_time_, heard_time);
  Probe probe{services_.now, services_.now};
  if (const auto found = old_probes.find(host);
      found != old_probes.end() && heard_time <= found->second.start_time) {
    probe = found->second;
  } else if (heard_time > push_time_) {
    return false;
  } else if (heard_time + kSuccessorPingInterval > push_time_ &&
             heard_time + kMaxSuccessorPingDelay > services_.now) {
    timer_.SetIfEarlier(heard_time + kMaxSuccessorPingDelay);
    return false;
  }
  if (probe.next_time <= services_.now) {
    const Duration timeout =
        std::max(kMinSuccessorTimeout, transmitter_.GetRtt().GetRetransmissionTimeout());
    probe.is_silent = ++probe.ping_count > 1;
    probe.next_time = services_.now + (probe.is_silent ? kSuccessorPingInterval : timeout);
    peers_.ProbePeer(host, Duration::zero());
  }
  timer_.SetIfEarlier(probe.next_time);
  return probes_.emplace(host, probe).first->second.is_silent;
}

}  // namespace coflow
