// Frees the copies for a silent receiver whose coflow has missed, or whose flows the job has moved.
// Only the receiver tells a holder of that, unless the holder is also a running sender. So the
// holder asks the lead instead, for as long as that can remember the coflow.
#pragma once

#include <deque>

#include "core/retention/copy_store.h"
#include "core/status/follower.h"

namespace coflow {

class UnusedCopyCollector {
 public:
  // `monitor` is the copy store's.
  UnusedCopyCollector(NodeServices& services, Transmitter& transmitter, const Peers& peers,
                      Follower& follower, const PeerMonitor& monitor, CopyStore& copies)
      : services_(services),
        transmitter_(transmitter),
        peers_(peers),
        follower_(follower),
        monitor_(monitor),
        copies_(copies) {}

  // Call at each heartbeat to `receiver`. Queries the leads of a slice of its coflows.
  void HandleHeartbeat(HostId receiver);
  void HandleStatus(HostId peer, const StatusFrame& frame);
  // Whether it has recently erased these copies. Two partners that learn the verdict at different
  // times would otherwise mirror them to each other without end.
  [[nodiscard]] bool HasErased(CoflowKey key, HostId receiver) const {
    return erased_sets_.contains({key, receiver});
  }

 private:
  using SetId = std::pair<CoflowKey, HostId>;

  void RememberErasure(SetId id);
  void ForgetErasures();
  // Whether the incarnation that created `spec` still runs, and no other has run since. Only that
  // one cannot have lost a success.
  [[nodiscard]] bool HasOriginalLead(const CoflowSpec& spec) const;
  [[nodiscard]] bool IsForgotten(const CoflowSpec& spec) const;
  void QueryLead(CoflowKey key, const CoflowSpec& spec);

  NodeServices& services_;
  Transmitter& transmitter_;
  const Peers& peers_;
  Follower& follower_;
  const PeerMonitor& monitor_;
  CopyStore& copies_;
  absl::flat_hash_map<HostId, CoflowKey> cursors_;  // Of the passes that are unfinished.
  absl::btree_set<SetId> erased_sets_;
  std::deque<std::pair<Time, SetId>> erasure_expiries_;  // Of those, oldest first.
  Timer expiry_timer_{services_.timers, [this] { ForgetErasures(); }};
};

}  // namespace coflow
