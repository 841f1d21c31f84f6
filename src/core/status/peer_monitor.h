// Sends heartbeats to the hosts on which this host depends, and reports those that stay silent. A
// heartbeat is a Ping, so it also reveals a restart. A host that sends anything else needs none.
#pragma once

#include "core/peer/peers.h"

namespace coflow {

// A host is then lost within host_loss_timeout, even if this host's clock is slow.
inline Duration GetSilenceLimit(const NodeServices& services) {
  return Scale(services.options.host_loss_timeout, 1 - kClockRateTolerance);
}

// How long a host may leave its heartbeats unanswered before the copies that depend on it are
// rebuilt. That destroys nothing, so it need not wait until the host counts as lost.
inline Duration GetRepairDelay(const NodeServices& services) {
  const Duration timeout = services.options.host_loss_timeout;
  return std::max(timeout / 8, std::min<Duration>(timeout / 2, 2s));
}

// The time between heartbeats to each of `host_count` hosts, given the silence that must be
// noticed.
Duration ComputeHeartbeatInterval(size_t host_count, Duration timeout);

class PeerMonitor {
 public:
  // `on_silence` runs when IsSilent becomes true, and after each `timeout` of silence.
  // `on_recovery` runs soon after it has become false.
  PeerMonitor(NodeServices& services, Peers& peers, Duration timeout,
              std::function<void(HostId)> on_silence,
              std::function<void(HostId)> on_recovery = nullptr);

  // A host is monitored while it has been added more often than removed.
  void AddHost(HostId host);
  void RemoveHost(HostId host);
  void ConfirmHosts();

  // Whether a monitored host is removed, or has not answered its heartbeat.
  [[nodiscard]] bool IsOverdue(HostId host) const;
  [[nodiscard]] bool HasOverdueHost() const;
  // Whether a monitored host is not in the cluster, or has been overdue for GetRepairDelay.
  [[nodiscard]] bool IsSilent(HostId host) const;
  // Whether a monitored host is declared removed, or is in the cluster and silent for `timeout`.
  [[nodiscard]] bool IsLost(HostId host) const;
  // Also true from ConfirmHosts until the host is heard.
  [[nodiscard]] bool IsUnconfirmed(HostId host) const {
    return IsOverdue(host) || (GetReferenceCount(host) > 0 && !peers_.IsConfirmed(host));
  }
  // How much more often `host` has been added than removed.
  [[nodiscard]] size_t GetReferenceCount(HostId host) const {
    return host < hosts_.size() ? hosts_[host].reference_count : 0;
  }
  [[nodiscard]] size_t GetHostIdLimit() const { return hosts_.size(); }

 private:
  struct Host {
    uint32_t reference_count = 0;
    // A sum of intervals, so that a pause of this host does not look like silence of the others.
    Duration silence{};
    Duration unanswered_duration{};  // The part of the silence since `probe_time`.
    bool is_silent = false;
    bool is_lost = false;
    Time probe_time = Time::min();  // Of the first heartbeat since the host was last heard.
  };

  [[nodiscard]] Duration GetProbeInterval(Duration max_interval) const;
  void CheckHost(HostId id);
  void CheckHosts();
  void SendProbes();

  NodeServices& services_;
  Peers& peers_;
  Duration timeout_;
  std::function<void(HostId)> on_silence_;
  std::function<void(HostId)> on_recovery_;
  std::vector<Host> hosts_;  // By id.
  size_t host_count_ = 0;
  const Duration interval_;
  std::vector<HostId> unprobed_hosts_;
  Timer timer_;
  Timer probe_timer_;
};

}  // namespace coflow
