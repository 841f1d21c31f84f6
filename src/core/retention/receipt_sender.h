// Tells the holders of a coflow's copies, who are normally its senders, of the outcome and of the
// release. A Receipt is sent once: a sender that lacks its result repeats its Offer, and a holder
// that missed a release learns of it from its heartbeats.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/retention/repairer.h"

namespace coflow {

class ReceiptSender {
 public:
  ReceiptSender(NodeServices& services, Transmitter& transmitter, const Timing& timing,
                LogWriter& log, Inventory& inventory, const Repairer& repairer,
                const CopySearch& search)
      : services_(services),
        transmitter_(transmitter),
        timing_(timing),
        log_(log),
        inventory_(inventory),
        repairer_(repairer),
        search_(search) {}

  // For a holding that has an outcome. `is_copied`: `peer` has a synced copy of `attempt`.
  void AnswerOffer(HostId peer, const Holding& holding, const Attempt& attempt, bool is_copied);

  // Call after any change of the holding.
  void HandleChange(Holding& holding);
  // The next Receipts to `sender` also acknowledge an Offer, which was due to happen at `time`.
  void AddAcknowledgement(CoflowKey key, HostId sender, Time time);
  // The next Receipts omit the flow, whose holder learns of the miss from the lead.
  void SkipFlow(CoflowKey key, FlowId flow_id);

 private:
  struct Pass {
    Pass(ReceiptSender& sender, CoflowKey key)
        : timer(sender.services_.timers, [&sender, key] { sender.SendSlice(key); }) {}

    size_t next_index = 0;  // In the manifest.
    absl::flat_hash_set<HostId> unacknowledged_senders;
    absl::flat_hash_set<FlowId> skipped_flows;
    Time acknowledgement_time = kNever;
    Timer timer;
  };

  // Posts `receipt`, but accepts `flow` only while it is on this host's disk and has a second copy.
  void PostReceipt(HostId peer, const Holding& holding, const ManifestFlow* flow,
                   ReceiptFrame receipt, bool is_copied, Duration delay);
  [[nodiscard]] Duration GetPostDelay(const Holding& holding) const;
  void SendSlice(CoflowKey key);

  NodeServices& services_;
  Transmitter& transmitter_;
  const Timing& timing_;
  LogWriter& log_;
  Inventory& inventory_;
  const Repairer& repairer_;
  const CopySearch& search_;
  std::map<CoflowKey, Pass> passes_;
};

}  // namespace coflow
