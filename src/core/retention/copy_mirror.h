// While a receiver is lost, the copies that this host holds for it are the only ones, and the
// receiver cannot repair that. So this host copies them to a partner, and again whenever the
// partner restarts or is lost. The partner does the same in return. Both hold the copies for the
// receiver, which searches for them if it returns. A draining host takes two partners that do not
// drain, so that two copies remain without it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/retention/copy_pass.h"
#include "core/status/witness_group.h"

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
  // `partner` has offered a copy that it holds for `receiver`.
  void HandleOffer(HostId partner, HostId receiver, CoflowKey key);
  void HandleResult(HostId partner, HostId receiver, const CopyResultFrame& frame);

  void SetDraining(bool is_draining);

  [[nodiscard]] std::span<const HostId> GetPartners(HostId receiver, CoflowKey key) const;
  // The copies for receivers that do not respond, unless a responding partner has them too.
  [[nodiscard]] size_t CountUnmirroredCopies() const;
  // The copies for hosts of the cluster, unless this host drains and two partners have them.
  [[nodiscard]] size_t CountRequiredCopies() const;

 private:
  using Partners = absl::InlinedVector<HostId, 2>;
  struct LostReceiver {
    LostReceiver(CopyMirror& mirror, HostId receiver);

    Time loss_time;
    absl::btree_map<CoflowKey, Partners> partners;
    absl::btree_set<HostId> monitored_partners;
    absl::btree_set<HostId> refusing_hosts;
    bool has_alternative = true;  // False for one pass after every candidate has refused.
    CopyPass pass;
    uint64_t handed_over_count = 0;  // The copies that the pass has offered to two partners.
    Timer timer;
  };

  void StartPass(LostReceiver& lost, Duration delay = 0s);
  void AdvancePass(HostId receiver);
  [[nodiscard]] std::vector<HostId> ListCandidates(const LostReceiver& lost) const;
  void MonitorPartner(LostReceiver& lost, HostId partner);
  // Cancels the offers to `partner`, and makes the next pass choose another.
  void RemovePartner(LostReceiver& lost, HostId partner);
  // Whether the partners have confirmed every offer, and still respond.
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
