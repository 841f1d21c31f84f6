#include "core/status/peer_monitor.h"

#include "base/check.h"

namespace coflow {

Duration ComputeHeartbeatInterval(size_t host_count, Duration timeout) {
  constexpr Duration kIntervalPerHost = 100ms;
  return std::min(std::max<Duration>(1s, host_count * kIntervalPerHost), timeout / 6);
}

PeerMonitor::PeerMonitor(NodeServices& services, Peers& peers, Duration timeout,
                         std::function<void(HostId)> on_silence,
                         std::function<void(HostId)> on_recovery)
    : services_(services),
      peers_(peers),
      timeout_(timeout),
      on_silence_(std::move(on_silence)),
      on_recovery_(std::move(on_recovery)),
      interval_(ComputeHeartbeatInterval(1, timeout)),
      timer_(services.timers, [this] { CheckHosts(); }),
      probe_timer_(services.timers, [this] { SendProbes(); }) {}

void PeerMonitor::AddHost(HostId host) {
  if (host == services_.options.host) return;
  if (host >= hosts_.size()) hosts_.resize(host + 1);
  if (hosts_[host].reference_count++ > 0) return;
  hosts_[host] = {.reference_count = 1, .probe_time = hosts_[host].probe_time};
  ++host_count_;
  if (!timer_.IsSet()) timer_.Set(services_.now + interval_);
}

void PeerMonitor::RemoveHost(HostId host) {
  if (host == services_.options.host) return;
  COFLOW_CHECK(hosts_[host].reference_count > 0);
  host_count_ -= --hosts_[host].reference_count == 0;
}

void PeerMonitor::ConfirmHosts() {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (hosts_[index].reference_count > 0) peers_.RequestConfirmation(static_cast<HostId>(index));
  }
}

bool PeerMonitor::IsOverdue(HostId host) const {
  constexpr Duration kResponseTimeout = 500ms;
  if (GetReferenceCount(host) == 0) return false;
  const Time probe_time = hosts_[host].probe_time;
  return !services_.options.membership->Contains(host) || peers_.GetBootId(host) == 0 ||
         (peers_.GetLastHeardTime(host) < probe_time &&
          services_.now > probe_time + kResponseTimeout);
}

bool PeerMonitor::HasOverdueHost() const {
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (IsOverdue(static_cast<HostId>(index))) return true;
  }
  return false;
}

bool PeerMonitor::IsSilent(HostId host) const {
  return GetReferenceCount(host) > 0 &&
         (!services_.options.membership->Contains(host) ||
          (hosts_[host].is_silent && peers_.GetLastHeardTime(host) < hosts_[host].probe_time));
}

bool PeerMonitor::IsLost(HostId host) const {
  const Membership& membership = *services_.options.membership;
  return membership.Contains(host) ? IsSilent(host) && hosts_[host].is_lost
                                   : membership.IsRemoved(host);
}

// Every host of the fleet may be monitoring the same one.
Duration PeerMonitor::GetProbeInterval(Duration max_interval) const {
  return std::max(ComputeHeartbeatInterval(host_count_, timeout_),
                  std::min(peers_.GetFleetInterval(), max_interval));
}

void PeerMonitor::CheckHost(HostId id) {
  Host& host = hosts_[id];
  const bool is_member = services_.options.membership->Contains(id);
  const Time heard_time = peers_.GetLastHeardTime(id);
  host.silence = std::min(host.silence + interval_, services_.now - heard_time);
  if (is_member && host.probe_time <= heard_time) {
    host.unanswered_duration = {};
    host.is_lost = false;
    if (std::exchange(host.is_silent, false) && on_recovery_) on_recovery_(id);
    if (heard_time != Time() && host.silence < GetProbeInterval(timeout_ / 6) * 7 / 8) return;
    host.probe_time = services_.now;
  } else {
    host.unanswered_duration += interval_;
  }
  // Any Ping reveals the return of a silent host.
  if (is_member &&
      (!host.is_silent ||
       services_.now >= peers_.GetLastPingTime(id) + GetProbeInterval(timeout_ / 3) * 7 / 8)) {
    unprobed_hosts_.push_back(id);
  }
  // A host that this incarnation has never heard may have been silent for long before its start.
  const Duration delay = GetRepairDelay(services_) / (heard_time == Time() ? 4 : 1);
  const bool has_timed_out = host.silence >= timeout_;
  if (!has_timed_out && (host.is_silent || (is_member && host.unanswered_duration < delay))) return;
  host.is_silent = true;
  host.is_lost |= has_timed_out;
  if (has_timed_out) host.silence = {};
  on_silence_(id);
}

void PeerMonitor::CheckHosts() {
  unprobed_hosts_.clear();
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (hosts_[index].reference_count > 0) CheckHost(static_cast<HostId>(index));
  }
  SendProbes();
  if (host_count_ > 0) timer_.Set(services_.now + interval_);
}

// In batches, so that the responses of many hosts do not arrive together.
void PeerMonitor::SendProbes() {
  constexpr size_t kBatchSize = 4;
  for (size_t count = 0; count < kBatchSize && !unprobed_hosts_.empty(); ++count) {
    peers_.ProbePeer(unprobed_hosts_.back(), interval_ / 2);
    unprobed_hosts_.pop_back();
  }
  if (!unprobed_hosts_.empty()) probe_timer_.Set(services_.now + 500us);
}

}  // namespace coflow
