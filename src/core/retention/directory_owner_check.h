// Finds out whether a data directory of a release up to 0.3.0, which does not name its host, is
// another host's. The holders know, because each of their copies names the flow's receiver. Until
// one of them confirms the directory, its coflows have Quarantine::kUnconfirmedDirectory.
#pragma once

#include "core/retention/inventory.h"

namespace coflow {

class DirectoryOwnerCheck {
 public:
  DirectoryOwnerCheck(NodeServices& services, Inventory& inventory)
      : services_(services), inventory_(inventory) {}

  // For the replay of the log: such a release has received flows of this coflow.
  void AddCoflow(CoflowKey key, std::optional<ManifestDigest> digest) { digests_[key] = digest; }
  // Whether the cluster has another host, to which the directory could belong.
  [[nodiscard]] bool HasPeers() const;
  // Call once the inventory is recovered, when the holders are offered the flows. Reads of the
  // unconfirmed coflows wait for a holder's report or for a timeout, and so does their retention.
  void StartTimeout();
  void HandleReport(HostId holder, const LegacyCopiesFrame& frame);
  [[nodiscard]] bool DefersRead(const Holding& holding) const {
    return timer_.IsSet() && holding.quarantine == Quarantine::kUnconfirmedDirectory;
  }

 private:
  // Calls `visit` for each holding that a report about the directory concerns.
  void VisitHoldings(const std::function<void(Holding&)>& visit);
  void HandleTimeout();

  NodeServices& services_;
  Inventory& inventory_;
  std::map<CoflowKey, std::optional<ManifestDigest>> digests_;
  bool has_unconfirmed_holdings_ = false;
  Timer timer_{services_.timers, [this] { HandleTimeout(); }};
};

}  // namespace coflow
