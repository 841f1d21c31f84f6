// The neighbours with which this host gossips.
//
// Every id has a fixed pseudo-random position on each of a few rings. A host sends to its successor
// on each ring, and monitors its predecessors. So every host has as many sources as rings, which
// random targets would not ensure, and the longest path grows with the logarithm of the host count.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <vector>

#include "coflow/types.h"

namespace coflow {

inline constexpr size_t kRingCount = 4;

class GossipRings {
 public:
  using Neighbours = absl::InlinedVector<HostId, kRingCount>;

  explicit GossipRings(HostId own_host) : own_host_(own_host) { ResetNeighbours(); }

  // Both return true if a neighbour has changed. The removal of a neighbour visits every host.
  bool AddHost(HostId host);
  bool RemoveHost(HostId host);
  // These hosts count as successors too, in addition to silent ones. Returns true on a change.
  bool SetSubstitutes(Neighbours hosts) {
    substitutes_.swap(hosts);
    return hosts != substitutes_;
  }

  // Without this host.
  [[nodiscard]] size_t GetHostCount() const { return hosts_.size(); }
  // Each host once. In a small cluster, where the rings often coincide, all hosts are successors.
  [[nodiscard]] Neighbours ListSuccessors() const;
  // The nearest `count` hosts after this one, in order. It visits every host.
  [[nodiscard]] std::vector<HostId> ListFollowingHosts(size_t ring, size_t count) const;
  [[nodiscard]] Neighbours ListPredecessors() const { return ListDistinctHosts(predecessors_); }
  // Requires another host.
  [[nodiscard]] HostId GetSuccessor(size_t ring) const { return successors_[ring]; }

 private:
  using HostsByRing = std::array<HostId, kRingCount>;

  [[nodiscard]] bool IsSmall() const { return hosts_.size() < 2 * kRingCount; }
  [[nodiscard]] Neighbours ListDistinctHosts(std::span<const HostId> hosts) const;
  void ResetNeighbours();
  bool UpdateNeighbours(HostId host);

  HostId own_host_;
  absl::btree_set<HostId> hosts_;
  HostsByRing successors_{};  // `own_host_` while there is no other host, as is the next.
  HostsByRing predecessors_{};
  Neighbours substitutes_;
};

}  // namespace coflow
