// The successes that a lead had not announced to every receiver when it left the cluster file. A
// receiver can then learn of them only from the witnesses, so each witness asks the receivers
// whether they still need its replica, and keeps that until they do not.
#pragma once

#include <absl/container/btree_set.h>

#include "core/peer/transmitter.h"
#include "core/replication/witness.h"

namespace coflow {

class UnrecordedSuccesses final : public Witness::Observer {
 public:
  UnrecordedSuccesses(NodeServices& services, Transmitter& transmitter)
      : services_(services),
        transmitter_(transmitter),
        timer_(services.timers, [this] { SendChecks(); }) {}

  void UpdateOwner(HostId lead, const FactTable& table) override;
  void InvalidateOwner(HostId lead) override { absent_leads_.erase(lead); }
  void HandleAck(HostId peer, const OutcomeCheckFrame& frame) {
    entries_.erase({frame.lead, peer, frame.key});
  }
  [[nodiscard]] bool IsAwaited(HostId lead) const override;

 private:
  using Entry = std::tuple<HostId, HostId, CoflowKey>;  // The lead, the receiver and the coflow.

  void SendChecks();

  NodeServices& services_;
  Transmitter& transmitter_;
  absl::btree_set<HostId> absent_leads_;
  absl::btree_set<Entry> entries_;
  Entry cursor_;
  Timer timer_;
};

}  // namespace coflow
