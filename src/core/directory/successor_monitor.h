// Checks that the pushed changes reach a running host on each ring. It routes them past silent
// successors within tens of milliseconds, and reports those that stay silent. It sends nothing
// while nothing is pushed. See journal/directory-dissemination.md.
#pragma once

#include <absl/container/btree_map.h>

#include "core/directory/record_pusher.h"

namespace coflow {

// A successor gets a Ping after a push, but at most one in this time.
inline constexpr Duration kSuccessorPingInterval = 500ms;
// The Ping leaves with a later push, or else this long after the successor's last datagram.
inline constexpr Duration kMaxSuccessorPingDelay = kSuccessorPingInterval + 3 * kPushInterval / 2;

class SuccessorMonitor {
 public:
  SuccessorMonitor(NodeServices& services, Transmitter& transmitter, Peers& peers,
                   GossipRings& rings, RecordPusher& pusher, std::function<void(HostId)> on_silence)
      : services_(services),
        transmitter_(transmitter),
        peers_(peers),
        rings_(rings),
        pusher_(pusher),
        on_silence_(std::move(on_silence)) {}

  void HandlePush() {
    push_time_ = services_.now;
    CheckRings();
  }

 private:
  // The Pings to a host since its last datagram.
  struct Probe {
    Time start_time;
    Time next_time;
    int ping_count = 0;
    bool is_silent = false;
  };
  using ProbeMap = absl::btree_map<HostId, Probe>;

  void CheckRings();
  // Returns the first host after this one that is not silent, if it is not the nearest.
  std::optional<HostId> CheckRing(size_t ring, const ProbeMap& old_probes);
  // Continues its probe, or starts one if that is due. Returns true if `host` is silent.
  bool CheckHost(HostId host, const ProbeMap& old_probes);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  GossipRings& rings_;
  RecordPusher& pusher_;
  std::function<void(HostId)> on_silence_;
  ProbeMap probes_;
  Time push_time_;
  Time heard_time_;  // The last datagram of any host that has been checked.
  Timer timer_{services_.timers, [this] { CheckRings(); }};
};

}  // namespace coflow
