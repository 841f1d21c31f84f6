// Tells the holders of a coflow's copies, who are normally its senders, of the outcome and of the
// release. A Receipt is sent once: a sender that lacks its result repeats its Offer, and a holder
// that missed a release learns of it from its heartbeats.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/retention/inventory.h"

namespace coflow {

class ReceiptSender {
 public:
  ReceiptSender(NodeServices& services, Transmitter& transmitter, const Timing& timing,
                Inventory& inventory)
      : services_(services), transmitter_(transmitter), timing_(timing), inventory_(inventory) {}

  // Call after any change of the holding.
  void HandleChange(Holding& holding);
  // The next Receipts to `sender` also acknowledge an Offer, which was due to happen at `time`.
  void AddAcknowledgement(CoflowKey key, HostId sender, Time time);

 private:
  struct Pass {
    Pass(ReceiptSender& sender, CoflowKey key)
        : timer(sender.services_.timers, [&sender, key] { sender.SendSlice(key); }) {}

    size_t next_index = 0;  // In the manifest.
    absl::flat_hash_set<HostId> unacknowledged_senders;
    Time acknowledgement_time = kNever;
    Timer timer;
  };

  [[nodiscard]] Duration GetPostDelay(const Holding& holding) const;
  void SendSlice(CoflowKey key);

  NodeServices& services_;
  Transmitter& transmitter_;
  const Timing& timing_;
  Inventory& inventory_;
  std::map<CoflowKey, Pass> passes_;
};

}  // namespace coflow
