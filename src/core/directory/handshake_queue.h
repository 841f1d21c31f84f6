// Starts handshakes with the hosts of the services that this host calls, unless both hosts are in
// the cluster file; see HandshakePacer. A lead avoids a host that it has never heard, and a host
// drops the relayed requests of a lead that it has not verified.
#pragma once

#include <absl/container/btree_set.h>

#include "core/directory/record_store.h"
#include "core/peer/peers.h"

namespace coflow {

class HandshakeQueue {
 public:
  HandshakeQueue(NodeServices& services, Peers& peers, const RecordStore& store)
      : services_(services), peers_(peers), store_(store) {}

  // Repeats the handshake until it has verified the record's incarnation, or the record is not
  // live.
  void AddHost(HostId host);

 private:
  [[nodiscard]] bool NeedsHandshake(HostId host) const;
  void SendBatch();

  NodeServices& services_;
  Peers& peers_;
  const RecordStore& store_;
  absl::btree_set<HostId> due_hosts_;
  absl::btree_set<HostId> pinged_hosts_;
  int round_count_ = 0;  // Since the last AddHost.
  Timer batch_timer_{services_.timers, [this] { SendBatch(); }};
  Timer round_timer_{services_.timers, [this] {
                       due_hosts_.merge(pinged_hosts_);
                       pinged_hosts_.clear();
                       batch_timer_.SetIfEarlier(services_.now);
                     }};
};

}  // namespace coflow
