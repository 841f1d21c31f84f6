// Keeps the two copies of a flow in different racks.
//
// The rule applies while a voter of this host is in another rack, responds and does not drain. The
// cluster file alone cannot show that, because the hosts of the other racks may have no data
// directory, or may be lost. Without such a voter the manifests are in one rack too.
#pragma once

#include "core/replication/witness_group.h"

namespace coflow {

class CopyPlacement {
 public:
  CopyPlacement(const NodeServices& services, const WitnessGroup& witnesses)
      : services_(services), witnesses_(witnesses) {}

  // Whether `peer` is another host in this host's rack.
  [[nodiscard]] bool IsInOwnRack(HostId peer) const {
    const NodeOptions& options = services_.options;
    return peer != options.host && options.membership->domains.ShareRack(options.host, peer);
  }
  // Whether it would break the rule if this host and `peer` had the two copies of a flow.
  [[nodiscard]] bool IsMisplaced(HostId peer) const { return IsInOwnRack(peer) && IsRuleActive(); }
  // Increases whenever IsMisplaced may have become true for a host for which it has been false.
  [[nodiscard]] uint64_t GetVersion() const;
  void HandleMembership() { ++version_; }
  // Whether the rule has been waived although a voter is in another rack. Its silence may have
  // ended, which only a commit shows.
  [[nodiscard]] bool IsWaivedForSilence() const;
  // Whether hosts of the witness set share a rack, and without that rack the set has no quorum. The
  // manifests would then need `coflow recover`.
  [[nodiscard]] bool DependsOnOneRack() const;

 private:
  [[nodiscard]] bool IsRuleActive() const;
  [[nodiscard]] bool HasOtherRack() const;
  [[nodiscard]] bool IsOtherRackVoter(const WitnessLink& link) const;

  const NodeServices& services_;
  const WitnessGroup& witnesses_;
  // The links report no changes, so each evaluation of the rule updates these.
  mutable bool is_waived_ = false;
  mutable uint64_t version_ = 0;
};

}  // namespace coflow
