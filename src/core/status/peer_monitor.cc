#include "core/status/peer_monitor.h"

#include "base/check.h"

namespace coflow {

Duration ComputeHeartbeatInterval(size_t host_count, Duration timeout) {
  constexpr Duration kIntervalPerHost = 100ms;
  return std::min(std::max<Duration>(1s, host_count * kIntervalPerHost), timeout / 6);
}

PeerMonitor::PeerMonitor(NodeServices& services, Peers& peers, Duration timeout,
                         std::function<void(HostId)> on_silence)
    : services_(services),
      peers_(peers),
      timeout_(timeout),
      on_silence_(std::move(on_silence)),
      timer_(services.timers, [this] { CheckHosts(); }),
      probe_timer_(services.timers, [this] { SendProbes(); }) {}

void PeerMonitor::AddHost(HostId host) {
  if (host == services_.options.host) return;
  if (host >= hosts_.size()) hosts_.resize(host + 1);
  if (hosts_[host].reference_count++ > 0) return;
  hosts_[host].silence = {};
  ++host_count_;
  if (!timer_.IsSet()) ScheduleHeartbeats();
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

void PeerMonitor::ScheduleHeartbeats() {
  interval_ = ComputeHeartbeatInterval(host_count_, timeout_);
  for (const Host& host : hosts_) {
    if (host.reference_count > 0) interval_ = std::min(interval_, timeout_ - host.silence);
  }
  interval_ = std::max(interval_, timeout_ / 64);
  timer_.Set(services_.now + interval_);
}

void PeerMonitor::CheckHosts() {
  const Duration heartbeat_interval = ComputeHeartbeatInterval(host_count_, timeout_);
  unprobed_hosts_.clear();
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const auto id = static_cast<HostId>(index);
    Host& host = hosts_[id];
    if (host.reference_count == 0) continue;
    host.silence =
        services_.options.membership->Contains(id)
            ? std::min(host.silence + interval_, services_.now - peers_.GetLastHeardTime(id))
            : timeout_;
    if (host.silence >= timeout_) {
      host.silence = {};
      on_silence_(id);
    } else if (host.silence >= heartbeat_interval * 7 / 8) {
      unprobed_hosts_.push_back(id);
      if (host.probe_time <= peers_.GetLastHeardTime(id)) host.probe_time = services_.now;
    }
  }
  SendProbes();
  if (host_count_ > 0) ScheduleHeartbeats();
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
