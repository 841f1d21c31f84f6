// Chooses among the replicas of a shard. It avoids hosts that are silent or have recently been
// slow, and otherwise keeps the caller's order.
#pragma once

#include "base/gather_requests.h"
#include "core/peer/peers.h"

namespace coflow {

// A set of indexes in a ReplicaList, with the first replica in the lowest bit.
using ReplicaSet = uint8_t;
static_assert(kMaxReplicaCount <= 8);

class ReplicaSelector {
 public:
  ReplicaSelector(const NodeServices& services, Peers& peers)
      : services_(services), peers_(peers) {}

  // The index of the best replica that is not in `excluded`, if there is one.
  std::optional<uint8_t> Select(const ReplicaList& replicas, ReplicaSet excluded);
  // Zero for a healthy host; otherwise larger is worse.
  Duration GetPenalty(HostId host);

  // `host` has not responded to a request in the usual time.
  void NoteSlow(HostId host);
  void NoteFast(HostId host);

 private:
  struct SlowHost {
    Time slow_time;
    // The host is avoided for this long after `slow_time`. It doubles while the host stays slow.
    Duration backoff{};
  };

  const NodeServices& services_;
  Peers& peers_;
  absl::flat_hash_map<HostId, SlowHost> slow_hosts_;
};

}  // namespace coflow
