// While a receiver is lost, the copies that this host holds for it are the only ones, and the
// receiver cannot repair that. So this host copies them to a partner, and again whenever the
// partner restarts or is lost. The partner does the same in return. Both hold the copies for the
// receiver, which finds them by their heartbeats if it returns.
#pragma once

#include "core/retention/copy_sender.h"
#include "core/retention/copy_store.h"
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

  // kUnknownHost if the coflow's copies are not mirrored.
  [[nodiscard]] HostId FindPartner(HostId receiver, CoflowKey key) const;
  // The copies for receivers that do not respond, unless a responding partner has them too.
  [[nodiscard]] size_t CountUnmirroredCopies() const;

 private:
  struct LostReceiver {
    LostReceiver(CopyMirror& mirror, HostId receiver);

    Time loss_time;
    absl::btree_map<CoflowKey, HostId> partners;
    absl::btree_set<HostId> monitored_partners;
    // The pass over the copies: the next one, and those that are being offered.
    std::optional<CopyStore::Position> position;
    absl::btree_set<std::tuple<HostId, CoflowKey, FlowId>> offers;
    Timer timer;
  };

  void StartPass(LostReceiver& lost);
  void AdvancePass(HostId receiver);
  // Cancels the offers to `partner`, and makes the next pass choose another.
  void RemovePartner(LostReceiver& lost, HostId partner);

  NodeServices& services_;
  Peers& peers_;
  const WitnessGroup& witnesses_;
  PeerMonitor& monitor_;
  CopyStore& copies_;
  CopySender& copy_sender_;
  std::map<HostId, LostReceiver> lost_receivers_;
};

}  // namespace coflow
