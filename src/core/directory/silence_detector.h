// Finds the predecessors that have fallen silent. Their digests are their heartbeats, so it sends
// nothing while those arrive.
#pragma once

#include "core/directory/gossip_rings.h"
#include "core/directory/record_store.h"
#include "core/peer/peers.h"

namespace coflow {

// A host sends one digest in this time, to each ring's successor in turn.
inline constexpr Duration kDigestInterval = 1s;

class SilenceDetector {
 public:
  SilenceDetector(NodeServices& services, Peers& peers, const RecordStore& store,
                  const GossipRings& rings, std::function<void(HostId)> on_silence)
      : services_(services),
        peers_(peers),
        store_(store),
        rings_(rings),
        on_silence_(std::move(on_silence)) {}

  // Call in each kDigestInterval.
  void CheckPredecessors() {
    if (!timer_.IsSet()) ProbePredecessors();
  }

 private:
  struct Probe {
    HostId host = kUnknownHost;
    int ping_count = 0;
  };

  [[nodiscard]] bool IsOverdue(HostId host);
  void ProbePredecessors();

  NodeServices& services_;
  Peers& peers_;
  const RecordStore& store_;
  const GossipRings& rings_;
  std::function<void(HostId)> on_silence_;
  absl::InlinedVector<Probe, kRingCount> probes_;
  Timer timer_{services_.timers, [this] { ProbePredecessors(); }};
};

}  // namespace coflow
