// Finds received flows and second copies that the disk no longer has intact, so that they are
// rebuilt while the other copy exists.
//
// A blob is a file that anything can delete or truncate, so each second some are checked for their
// last byte. A slower pass compares everything with its checksum. The reads run outside the event
// loop, as payload reads.
#pragma once

#include "core/retention/copy_store.h"
#include "core/retention/inventory.h"

namespace coflow {

class Scrubber {
 public:
  // A flow that this host received has this host as its `receiver`.
  using DamageHandler = std::function<void(const CopyId&)>;

  Scrubber(NodeServices& services, Inventory& inventory, CopyStore& copies,
           DamageHandler on_damage);

  // Compares `flows` of coflow `key` with their checksums. `on_finished` runs later, from a timer.
  void VerifyFlows(CoflowKey key, std::vector<StoredFlow> flows, std::function<void()> on_finished);
  // Checks that the holding's blobs exist. `on_finished` runs at once if it has none.
  void CheckBlobs(CoflowKey key, std::function<void()> on_finished, size_t first_index = 0);
  // Call after any change of the holding.
  void HandleChange(const Holding& holding);
  // Call in each iteration of the event loop. The passes run only while something is stored.
  void Poll();

 private:
  struct Range;
  class Check;
  struct RunningCheck {
    std::shared_ptr<Check> check;
    std::shared_ptr<PayloadRead> read;
    std::function<void()> on_finished;
  };
  // A position among the received flows.
  struct FlowCursor {
    CoflowKey key = 0;
    size_t index = 0;
  };

  // Null if the flow or copy is gone.
  PayloadRef FindPayload(const CopyId& id);
  void StartCheck(std::vector<Range> ranges, std::function<void()> on_finished);
  void FinishChecks();
  // Adds the last bytes of the holding's blobs from `index` on. Returns false if `budget` ends
  // first.
  bool AddLastBytes(CoflowKey key, size_t& index, size_t& budget, std::vector<Range>& ranges);
  void AddNextBlobs(std::vector<Range>& ranges);
  // Advances the checksum pass to its next flow or copy. Returns nothing at the end of the pass, or
  // of the `budget`.
  std::optional<CopyId> TakeNextId(size_t& budget);
  void AddNextChecksums(std::vector<Range>& ranges);
  void HandleTick();

  NodeServices& services_;
  Inventory& inventory_;
  CopyStore& copies_;
  DamageHandler on_damage_;
  std::vector<RunningCheck> checks_;
  Timer finish_timer_;
  Timer tick_timer_;

  // The pass over the blobs.
  absl::btree_set<CoflowKey> keys_with_blobs_;  // The holdings that are large enough to have one.
  FlowCursor blob_cursor_;
  CopyId last_blob_copy_;

  // The checksum pass. It visits the received flows, and then the copies.
  Time pass_start_time_;
  std::optional<FlowCursor> flow_cursor_ = FlowCursor();
  CopyId last_copy_;
  std::shared_ptr<Range> unfinished_range_;  // Of a flow that takes several ticks.
};

}  // namespace coflow
