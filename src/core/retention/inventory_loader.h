// Rebuilds the inventory after a restart. The log supplies the bytes that this disk happens to
// have. The facts, once caught up, say which attempts count: a flow that the manifest lists and the
// disk lacks is missing, and one that the disk has and the manifest does not list is ignored.
#pragma once

#include "core/retention/copy_store.h"
#include "core/retention/inventory.h"

namespace coflow {

class InventoryLoader {
 public:
  explicit InventoryLoader(Inventory& inventory)
      : inventory_(inventory), timer_(inventory.services_.timers, [this] { LoadSlice(); }) {}

  // For the replay of the log.
  void RestoreMissingFlows(CoflowKey key, const PayloadRef& payload);
  void RestoreSpec(CoflowKey key, const CoflowSpec& spec);
  // `payload` is the bytes of `flows`, in order.
  void RestoreFlows(CoflowKey key, std::span<const FlowRecord> flows, const PayloadRef& payload);
  void RestoreIntact(const CopyId& id) { suspect_flows_.erase(id); }
  void RestoreReleases(CoflowKey key, const MissingFlowReleaseRecord& record) {
    std::ranges::copy(record.flow_ids, std::back_inserter(released_missing_flows_[key]));
  }
  void RestoreClock(const ClockRecord& record) {
    inventory_.retention_clock_.RestoreReading(record);
  }
  void RemoveFlow(CoflowKey key, FlowId flow_id);
  // Drops the flows of recomputable coflows, whose syncs and releases were not recorded.
  void FinishReplay();
  // Those of FlowStorage::LogSuspect, and those that were being written again.
  // It returns none for a holding that is not yet loaded or is suspended, whose flows take no
  // verdict.
  std::vector<CopyId> TakeSuspectFlows(Holding& holding);

  // Whether a holding that is yet to be loaded had a manifest, and nothing but its facts show that.
  [[nodiscard]] bool IsOnlyEvidenceOfManifest(CoflowKey key) const;
  // Whether the log has flows that only the catch-up can show to be orphans or not.
  [[nodiscard]] bool HasUnloadedHoldings() const;

  // Call once the facts have caught up.
  void StartRecovery(std::function<void()> on_recovered);
  // Stops a recovery, and lets the next one add the holdings of facts that are new by then.
  void ResetRecovery();

 private:
  // What the log had of a holding before the catch-up.
  struct Origin {
    LogSequence first_sequence = 0;
    std::optional<FactVersion> manifest_version;        // Of its sealed or unreadable manifest.
    std::optional<ManifestDigest> missing_list_digest;  // See MissingFlowList.
  };

  [[nodiscard]] bool MayHaveLostManifest(CoflowKey key, bool has_fact) const;
  void LoadSlice();
  // Returns false if the holding needs another slice.
  bool LoadHolding(CoflowKey key);
  void SuspendHolding(Holding& holding);

  Inventory& inventory_;
  absl::btree_map<CoflowKey, Origin> origins_;
  absl::btree_set<CopyId> suspect_flows_;
  absl::flat_hash_map<CoflowKey, std::vector<FlowId>> released_missing_flows_;
  std::vector<CoflowKey> unsynced_keys_;
  std::optional<CoflowKey> cursor_ = 0;
  // Of the coflow at the cursor, while it takes several slices.
  std::unique_ptr<Manifest> manifest_;
  std::function<void()> on_recovered_;
  Timer timer_;
};

}  // namespace coflow
