// Repeats the releases that only a witness outside the catch-up's read quorum has recorded. Beyond
// the fault model, this host and that quorum can have lost a committed release. An uncommitted one
// is adopted too, which is harmless: a Release may take effect although it has failed.
// So is one that only a holder has recorded; see CopyTombstones. This host logs a tombstone too,
// because a full disk can drop the flows without storing the fact of their release.
#pragma once

#include <deque>

#include "core/retention/inventory.h"

namespace coflow {

class ReleaseAdopter {
 public:
  ReleaseAdopter(NodeServices& services, Inventory& inventory)
      : services_(services), inventory_(inventory) {}

  // `fact` is a witness's value, which this host is about to overwrite.
  void AddFact(const FactChange& fact);
  // A holder has freed copies of coflow `key` for a pending release. Releases the holding if it has
  // lost flows. Returns false while this host may still need that tombstone.
  bool AdoptTombstone(CoflowKey key);
  // The log has this host's own tombstone of coflow `key`.
  void RestoreTombstone(CoflowKey key) { tombstone_keys_.push_back(key); }
  // Call once the holdings are loaded.
  void HandleRecovery() { AdoptSlice(); }

 private:
  void AdoptSlice();
  void AdoptOwnTombstone(CoflowKey key);
  void AdoptRelease(Holding& holding, Bytes value);
  void AdoptFlowReleases(Holding& holding, Bytes value);

  NodeServices& services_;
  Inventory& inventory_;
  std::deque<FactChange> facts_;
  std::vector<CoflowKey> tombstone_keys_;
  Timer timer_{services_.timers, [this] { AdoptSlice(); }};
};

}  // namespace coflow
