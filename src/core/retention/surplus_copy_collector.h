// Frees the copies that outages have left on this host: those of a replaced holder, and mirrors.
// Only the receiver knows which are surplus, so this host asks it about each copy, in one pass
// after any event that can leave one. A slow routine pass does the same without an event.
#pragma once

#include "core/retention/copy_store.h"

namespace coflow {

class SurplusCopyCollector {
 public:
  // `monitor` is the copy store's.
  SurplusCopyCollector(NodeServices& services, Transmitter& transmitter, const Peers& peers,
                       const PeerMonitor& monitor, CopyStore& copies)
      : services_(services),
        transmitter_(transmitter),
        peers_(peers),
        monitor_(monitor),
        copies_(copies) {}

  // Starts a pass over the copies for `receiver` at its next heartbeat, or after the running pass.
  void RequestPass(HostId receiver);
  // Call at each heartbeat to `receiver`.
  void HandleHeartbeat(HostId receiver);
  // The source of an offer may count on the copy, so no earlier query can free it.
  void HandleOffer(const CopyId& id);
  void HandleResponse(HostId receiver, const CopyHandoverFrame& frame);

 private:
  struct Pass {
    std::optional<CopyStore::Position> position;
    absl::btree_map<CopyId, Time> query_times;  // Of the queries without a response.
    bool is_running = false;
    bool is_routine = false;  // It advances only at heartbeats.
    bool has_undecided_copy = false;
    bool is_next_requested = false;
    Time next_start_time = kNever;
    Duration backoff{};  // Doubles with each pass that leaves a copy undecided.
  };

  void FinishPass(Pass& pass) const;
  void SendQueries(HostId receiver, Pass& pass);

  NodeServices& services_;
  Transmitter& transmitter_;
  const Peers& peers_;
  const PeerMonitor& monitor_;
  CopyStore& copies_;
  absl::btree_map<HostId, Pass> passes_;
};

}  // namespace coflow
