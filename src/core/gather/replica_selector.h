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
  // How much later than other hosts `host` is expected to respond; very large if it is silent.
  Duration GetPenalty(HostId host);

  // `host` responded `lateness` later than other hosts did.
  void NoteResponse(HostId host, Duration lateness);
  // The same for a host that has not responded yet. It is avoided until it is heard from.
  void NoteSilence(HostId host, Duration lateness);

 private:
  struct HostRecord {
    Duration lateness{};  // A moving average, as of `sample_time`.
    Time sample_time;
    bool is_silent = false;
  };

  [[nodiscard]] Duration GetLateness(const HostRecord& record) const;

  const NodeServices& services_;
  Peers& peers_;
  std::vector<HostRecord> hosts_;  // Indexed by HostId.
};

}  // namespace coflow
