// What the facts record of one holding before it is loaded, and how that combines with what a log
// of format 1 or 2 records of the same holding.
#pragma once

#include "core/retention/manifest.h"

namespace coflow {

// Whether a Send of the manifest's flows can have succeeded. Other flows expire without a release.
inline bool MayBeAcknowledged(const ReceiverFact& fact) {
  return fact.is_sealed && !fact.is_moved && !fact.outcome.IsFailure(fact.spec);
}

class RecordedHolding {
 public:
  // Returns nothing if `facts` has no ReceiverFact under `key`.
  static std::optional<RecordedHolding> Load(FactLog& facts, CoflowKey key);

  [[nodiscard]] const ReceiverFact& GetFact() const { return fact_; }
  [[nodiscard]] absl::btree_set<FlowId> ListReleasedFlows() const;
  // Whether the log's `logged` and `manifest` are the later state. `was_converted`: the facts have
  // had that state before.
  [[nodiscard]] bool IsReplacedBy(const ReceiverFact& logged, const Manifest& manifest,
                                  bool was_converted) const;
  // Keeps the recorded manifest, and writes the log's releases and its success for that manifest.
  void MergeChanges(const ReceiverFact& logged, const absl::btree_set<FlowId>& released_flows);

 private:
  RecordedHolding(FactLog& facts, CoflowKey key, ReceiverFact fact);

  FactLog& facts_;
  CoflowKey key_;
  ReceiverFact fact_;
  std::vector<std::vector<ManifestEntry>> parts_;
};

}  // namespace coflow
