// While a receiver is silent, or reports that it cannot store or repair its flows, the copies that
// this host holds for it may be the only ones. So this host copies each to a partner, and again
// whenever the partner restarts or is silent. The partner does the same in return, if it sees the
// receiver in the same state. Both hold the copies for the receiver, which searches for them if it
// returns. A draining host takes two partners that do not drain, so that two copies remain without
// it. The hosts that keep a copy are in different racks, as soon as the candidates allow that.
#pragma once

#include "core/replication/witness_group.h"
#include "core/retention/copy_pass.h"

namespace coflow {

class CopyMirror {
 public:
  // `monitor` is the copy store's, and calls HandleSilence.
  CopyMirror(NodeServices& services, Peers& peers, const WitnessGroup& witnesses,
             PeerMonitor& monitor, CopyStore& copies, CopySender& copy_sender)
      : services_(services),
        peers_(peers),
        witnesses_(witnesses),
        monitor_(monitor),
        copies_(copies),
        copy_sender_(copy_sender) {}

  void HandleSilence(HostId host);
  // `host` has restarted, or has lost a copy.
  void CheckPartner(HostId host);
  // Starts to mirror the copies for `receiver`, if they need it.
  void CheckReceiver(HostId receiver);
  // `receiver` may let a partner erase its copy, so that must be confirmed again.
  void RepeatPass(HostId receiver);
  void HandleResult(HostId partner, HostId receiver, const CopyResultFrame& frame);

  void SetDraining(bool is_draining);
  void HandleMembership();
  // Until a receiver is heard again, its copies count as unmirrored.
  void ConfirmReceivers();

  // The copies for receivers that do not respond, unless a responding partner has them too.
  [[nodiscard]] size_t CountUnmirroredCopies() const;
  // The copies for those receivers of which some copy has its partner in the same rack.
  [[nodiscard]] size_t CountSingleRackCopies() const;
  // All copies, orphans included, unless this host drains and its partners have them, or
  // `has_left_without_flows` holds for a receiver that is not removed.
  [[nodiscard]] size_t CountRequiredCopies(
      absl::FunctionRef<bool(HostId)> has_left_without_flows) const;

 private:
  struct LostReceiver {
    LostReceiver(CopyMirror& mirror, HostId receiver);

    absl::btree_set<HostId> monitored_partners;
    absl::btree_set<HostId> refusing_hosts;
    bool has_alternative = true;  // False for one pass after every candidate has refused.
    CopyPass pass;
    bool is_handed_over = false;        // The pass has offered each copy to CountHandoverPartners.
    bool has_single_rack_copy = false;  // In this pass.
    // Of the next pass that looks for a partner in another rack, and the delay after that one.
    Time relocation_time;
    Duration relocation_backoff{};
    Timer timer;
  };

  [[nodiscard]] bool NeedsMirror(HostId receiver) const {
    return monitor_.IsSilent(receiver) || copies_.IsMirrorRequested(receiver);
  }
  void StartPass(LostReceiver& lost, Duration delay = 0s);
  void AdvancePass(HostId receiver);
  // Repeats a finished pass that has left a copy in one rack, once a host of another responds.
  void RelocateCopies(HostId receiver, LostReceiver& lost);
  // Two, or one for the orphans of a removed receiver if the cluster has only one other host.
  [[nodiscard]] size_t CountHandoverPartners(HostId receiver) const;
  [[nodiscard]] bool IsExcluded(HostId receiver, HostId partner) const;
  [[nodiscard]] bool IsCandidate(HostId receiver, const WitnessLink& link) const;
  [[nodiscard]] std::vector<HostId> ListCandidates(HostId receiver) const;
  // Keeps the usable partners of the copy, and adds `candidates` until there are `min_count`.
  [[nodiscard]] CopyPartners ChoosePartners(const CopyId& id, std::span<const HostId> candidates,
                                            size_t min_count, bool is_handover);
  void MonitorPartner(LostReceiver& lost, HostId partner);
  // Cancels the offers to `partner`, and makes the next pass choose another.
  void RemovePartner(LostReceiver& lost, HostId partner);
  // Whether the partners have confirmed every copy, and still respond.
  [[nodiscard]] bool IsMirrored(const LostReceiver& lost) const;
  [[nodiscard]] bool IsHandedOver(HostId receiver) const;

  NodeServices& services_;
  Peers& peers_;
  const WitnessGroup& witnesses_;
  PeerMonitor& monitor_;
  CopyStore& copies_;
  CopySender& copy_sender_;
  bool is_draining_ = false;
  std::map<HostId, LostReceiver> lost_receivers_;
};

}  // namespace coflow
