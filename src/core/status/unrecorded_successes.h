// The successes that a lead had not announced to every receiver when it left the cluster file. A
// receiver can then learn of them only from the witnesses, so each witness asks the receivers
// whether they still need its replica, and keeps that until they do not.
#pragma once

#include <absl/container/btree_set.h>

#include "core/peer/transmitter.h"
#include "core/replication/fact_table.h"

namespace coflow {

class UnrecordedSuccesses {
 public:
  UnrecordedSuccesses(NodeServices& services, Transmitter& transmitter)
      : services_(services),
        transmitter_(transmitter),
        timer_(services.timers, [this] { SendChecks(); }) {}

  // Call after each change of the membership, with the replica of `lead`.
  void UpdateLead(HostId lead, const FactTable& table);
  // The replica may have gained facts, so the next UpdateLead must read it again.
  void InvalidateLead(HostId lead) { absent_leads_.erase(lead); }
  void HandleAck(HostId peer, const OutcomeCheckFrame& frame) {
    entries_.erase({frame.lead, peer, frame.key});
  }
  // Whether a host of the cluster may need the replica of `lead`.
  [[nodiscard]] bool IsAwaited(HostId lead) const;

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
