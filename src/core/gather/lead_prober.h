// Finds the leads that have stopped answering while this host holds unsent replies for them. Only a
// Pong counts, because it shows that the path works in both directions.
#pragma once

#include "core/port/ports.h"

namespace coflow {

class LeadProber {
 public:
  static constexpr Duration kProbeInterval = 250ms;

  explicit LeadProber(Ports& ports)
      : services_(ports.GetServices()),
        transmitter_(ports.GetTransmitter()),
        peers_(ports.GetPeers()) {}

  // Call at least every kProbeInterval while a reply waits for `lead`.
  void ProbeLead(HostId lead) {
    Entry& entry = entries_[lead];
    if (lead == services_.options.host || services_.now < entry.probe_time + kProbeInterval) return;
    entry.unanswered_count = IsUnanswered(lead, entry) ? entry.unanswered_count + 1 : 0;
    entry.probe_time = services_.now;
    transmitter_.PostProbe(lead, peers_.MakePing(lead));
  }

  [[nodiscard]] bool IsSilent(HostId lead) const {
    const auto found = entries_.find(lead);
    return found != entries_.end() && found->second.unanswered_count >= kMaxUnansweredCount &&
           IsUnanswered(lead, found->second);
  }

 private:
  static constexpr int64_t kMaxUnansweredCount = 4;

  struct Entry {
    Time probe_time = Time::min();
    int64_t unanswered_count = 0;  // Of the consecutive probes before that one.
  };

  // An old probe says nothing about the lead's present state.
  [[nodiscard]] bool IsUnanswered(HostId lead, const Entry& entry) const {
    return services_.now < entry.probe_time + kMaxUnansweredCount * kProbeInterval &&
           peers_.GetLastPongTime(lead) < entry.probe_time;
  }

  const NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  absl::flat_hash_map<HostId, Entry> entries_;
};

}  // namespace coflow
