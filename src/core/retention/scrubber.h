// Finds stored flows that the disk no longer has intact, and has them fetched again from the hosts
// that hold their second copies.
//
// A blob is a file that anything can delete or truncate, so the scrubber keeps checking that each
// one still has its last byte. It reads whole flows only on request, after a client has failed to
// read one. All of that runs outside the event loop, as payload reads.
#pragma once

#include "core/retention/inventory.h"

namespace coflow {

class Scrubber {
 public:
  // Runs for each flow that has just changed from kStored to kMissing.
  using DamageHandler = std::function<void(Holding& holding, const ManifestFlow& flow)>;

  Scrubber(NodeServices& services, Inventory& inventory, DamageHandler on_damage);

  // Compares `flows` of coflow `key` with their checksums. `on_finished` runs later, from a timer.
  void VerifyFlows(CoflowKey key, std::vector<StoredFlow> flows, std::function<void()> on_finished);
  // Call after any change of the holding.
  void HandleChange(const Holding& holding);

 private:
  enum class Depth : uint8_t { kLastByte, kChecksum };
  class DamageReport;
  struct Check {
    CoflowKey key = 0;
    std::shared_ptr<const DamageReport> report;
    std::shared_ptr<PayloadRead> read;
    std::function<void()> on_finished;
  };

  void StartCheck(CoflowKey key, std::vector<StoredFlow> flows, Depth depth,
                  std::function<void()> on_finished);
  void FinishChecks();
  void MarkDamaged(CoflowKey key, FlowId flow_id);
  void CheckNextBlobs();

  NodeServices& services_;
  Inventory& inventory_;
  DamageHandler on_damage_;
  std::vector<Check> checks_;  // Those that are running.
  Timer finish_timer_;

  absl::btree_set<CoflowKey> keys_with_blobs_;  // The coflows that are large enough to have one.
  // Where the pass over the blobs continues.
  CoflowKey next_key_ = 0;
  size_t next_flow_index_ = 0;
  Timer blob_timer_;
};

}  // namespace coflow
