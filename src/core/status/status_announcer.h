// Repeats a StatusFrame to a host until that host acknowledges it. The lead announces its decisions
// with it, and a receiver relays them to its senders. An announcement outlives the state of its
// coflow, because a job can release a cancelled coflow before the senders have heard.
//
// A demotion is repeated at the interval of promise P3, and thousands of hosts may have one for the
// same silent host. So they pass it to a proxy, the first host that responds in the hash order of
// the destination, and back off. The destination then gets that host's Pings only.
#pragma once

#include <map>

#include "core/peer/peers.h"
#include "core/peer/retry.h"
#include "core/peer/transmitter.h"

namespace coflow {

class StatusAnnouncer {
 public:
  struct Schedule {
    Duration send_delay{};  // See Transmitter::Post.
    Duration ack_delay{};   // How long the destination may hold its acknowledgement.
    Urgency urgency = GetDemotionUrgency(kNever);
    Time expiry = kNever;
  };

  StatusAnnouncer(NodeServices& services, Transmitter& transmitter, Peers& peers)
      : services_(services), transmitter_(transmitter), peers_(peers) {}

  // Merges with an unacknowledged announcement of the same coflow to `host`.
  void AnnounceStatus(HostId host, StatusFrame frame, const Schedule& schedule);
  void HandleAck(HostId peer, const StatusAckFrame& frame);
  void HandleProxyFrame(HostId peer, const StatusProxyFrame& frame);
  void HandleRestart(HostId peer);
  void StopAnnouncement(CoflowKey key, HostId host) { announcements_.erase({key, host}); }
  // An awaited receiver that has left the cluster file may have acknowledged to an earlier
  // incarnation, or drained without the lead. Sends an OutcomeCheckFrame to its possible deputies.
  void QueryDeputies(CoflowKey key);
  // The same for one absent receiver. `is_running`: see OutcomeCheckFrame::released_flow_count.
  void QueryDeputy(CoflowKey key, HostId receiver, bool is_running);

  [[nodiscard]] bool IsAnnouncing(CoflowKey key, HostId host) const {
    return announcements_.contains({key, host});
  }
  // The announcements that never expire: a success to its receivers, and any final outcome to
  // the receivers that were moved.
  [[nodiscard]] size_t CountUnacknowledgedSuccesses() const;
  [[nodiscard]] bool IsAwaitingReceiver(CoflowKey key) const;

 private:
  using Id = std::pair<CoflowKey, HostId>;
  struct Delegation {
    Delegation(StatusAnnouncer& announcer, Id id)
        : timer(announcer.services_.timers, [&announcer, id] { announcer.RequestProxy(id); }) {}

    std::optional<HostId> proxy;  // Of the last request.
    bool is_acknowledged = false;
    Duration timeout{};  // Of the last request.
    Timer timer;
  };
  struct Announcement {
    Announcement(StatusAnnouncer& announcer, Id id)
        : retry(announcer.peers_, [&announcer, id] { announcer.HandleTimeout(id); }) {}

    StatusFrame frame;
    Time expiry = Time::min();
    Time removal_time = kNever;  // Since when the host is known to be in removed_host_ids.
    Urgency urgency = Urgency::kBackground;  // `retry` has it unless a proxy has taken over.
    Retry retry;
    std::unique_ptr<Delegation> delegation;
  };

  void StartRetries(Id id, Announcement& announcement, Duration timeout);
  [[nodiscard]] Duration GetProxyRenewalInterval() const;
  // The next candidate after `failed_proxy` that precedes this host.
  [[nodiscard]] std::optional<HostId> ChooseProxy(HostId host,
                                                  std::optional<HostId> failed_proxy) const;
  void RequestProxy(Id id);
  void HandleTimeout(Id id);
  // Suspends the retries while `host` is removed. Returns true if `announcement` is obsolete.
  bool UpdateRemoval(HostId host, Announcement& announcement);
  void SweepSlice();

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  std::map<Id, Announcement> announcements_;
  Id sweep_cursor_;
  Timer sweep_timer_{services_.timers, [this] { SweepSlice(); }};
};

}  // namespace coflow
