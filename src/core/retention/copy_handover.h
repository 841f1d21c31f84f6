// While this host drains, it asks the receiver of each copy that it holds to keep that copy on
// another host, and then erases it. CopyMirror hands over the copies of receivers that are lost.
// It does the same, a few copies at a time, for a receiver in its own rack; see CopyPlacement.
#pragma once

#include "core/retention/copy_placement.h"
#include "core/retention/copy_store.h"

namespace coflow {

class CopyHandover {
 public:
  CopyHandover(NodeServices& services, Transmitter& transmitter, Peers& peers,
               const CopyPlacement& placement, CopyStore& copies)
      : services_(services),
        transmitter_(transmitter),
        peers_(peers),
        placement_(placement),
        copies_(copies),
        timer_(services.timers, [this] { VisitReceivers(); }) {}

  void SetDraining(bool is_draining);
  // Call at each heartbeat to `receiver`. Starts or continues the relocation of its copies.
  void HandleHeartbeat(HostId receiver);
  void HandleMembership();
  void HandleAck(HostId receiver, const CopyHandoverFrame& frame);

 private:
  struct Request {
    Request(CopyHandover& handover, const CopyId& id, const Attempt& attempt);

    Time start_time;
    Retry retry;
  };
  struct Pass {
    std::optional<CopyStore::Position> position;
    std::map<CopyId, Request> requests;
  };

  // Starts a pass for each receiver that has copies and no pass.
  void VisitReceivers();
  // Returns the number of copies that it has visited.
  size_t AdvancePass(HostId receiver, Pass& pass);

  NodeServices& services_;
  Transmitter& transmitter_;
  Peers& peers_;
  const CopyPlacement& placement_;
  CopyStore& copies_;
  bool is_draining_ = false;
  std::map<HostId, Pass> passes_;
  HostId next_receiver_ = 0;
  Timer timer_;  // Set while this host drains.
};

}  // namespace coflow
