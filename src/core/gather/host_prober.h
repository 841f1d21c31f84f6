// Finds out by Pings whether this lead can reach a host. Only a Pong counts, because it shows that
// the path works in both directions, and the host is avoided until then. If that Pong is late, so
// is the host, until it responds in time. Unlike an entry of the OutlierTable this does not expire,
// so it also serves a lead whose calls are rare.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/gather/delay_model.h"
#include "core/gather/outlier_table.h"
#include "core/gather/zone_distances.h"

namespace coflow {

class HostProber {
 public:
  HostProber(NodeServices& services, Peers& peers, OutlierTable& outliers, const DelayModel& delays)
      : services_(services), peers_(peers), outliers_(outliers), delays_(delays) {}

  // Sends a Ping, unless a recent one is unanswered. With `are_others_timely`, the lead knows that
  // the fault is not its own, so it tells the OutlierTable if no Pong comes.
  void ProbeHost(HostId host, bool are_others_timely);
  // `host` has answered a call.
  void RecordResponse(HostId host, bool is_timely) {
    if (!probes_.empty()) probes_.erase(host);
    if (is_timely && !late_hosts_.empty()) late_hosts_.erase(host);
  }
  // Whether `host` has left a Ping unanswered.
  [[nodiscard]] bool IsAwaited(HostId host);
  // The same for so long that no single loss explains it.
  [[nodiscard]] bool IsUnresponsive(HostId host) {
    return IsAwaited(host) && services_.now >= probes_.at(host).start_time + 100ms;
  }
  // The same as IsAwaited, or if it has shut down or has never been heard.
  [[nodiscard]] bool IsSilent(HostId host);
  // Absent unless the last Pong of `host` was late. Call IsAwaited first.
  [[nodiscard]] std::optional<Outlier> FindLateness(HostId host) const;
  ZoneDistances& GetZoneDistances() { return zone_distances_; }

 private:
  struct Probe {
    Time start_time;  // Of the first unanswered Ping.
    Time ping_time;   // Of the last.
    bool are_others_timely = false;
  };

  void AccuseSilentHosts();

  NodeServices& services_;
  Peers& peers_;
  ZoneDistances zone_distances_{services_};
  OutlierTable& outliers_;
  const DelayModel& delays_;
  absl::flat_hash_map<HostId, Probe> probes_;
  absl::flat_hash_set<HostId> late_hosts_;
  std::deque<std::pair<Time, HostId>> pings_;  // Those whose timeout has not passed, oldest first.
  Timer timer_{services_.timers, [this] { AccuseSilentHosts(); }};
};

}  // namespace coflow
