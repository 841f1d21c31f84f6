// Finds received flows and second copies that the disk no longer has intact, so that they are
// rebuilt while the other copy exists.
//
// A blob is a file that anything can delete or truncate, so each second some are checked for their
// last byte. A slower pass compares everything with its checksum. The reads run outside the event
// loop, as payload reads.
//
// A read can fail once, so bytes that have failed are verified again until they are replaced.
#pragma once

#include "core/retention/copy_store.h"
#include "core/retention/inventory.h"

namespace coflow {

class Scrubber {
 public:
  // A flow that this host received has this host as its `receiver`.
  using VerdictHandler = std::function<void(const CopyId&, Integrity)>;

  // `on_verdict` runs when a check changes what is known of the bytes. `on_damage` precedes it if
  // that check is the first to fail.
  Scrubber(NodeServices& services, LogWriter& log, Inventory& inventory, CopyStore& copies,
           std::function<void(const CopyId&)> on_damage, VerdictHandler on_verdict);
  Scrubber(const Scrubber&) = delete;
  Scrubber& operator=(const Scrubber&) = delete;
  ~Scrubber();

  // For the replay of the log.
  void RestorePosition(const ScrubPositionRecord& record);
  // A transfer of the flow or copy has failed. Verifies it within a second, and reports the
  // verdict.
  void AddSuspect(const CopyId& id);
  // A repair waits for the verdict on these suspect bytes, so one stalled read of them no longer
  // delays the next.
  void AllowSecondRead(const CopyId& id) { suspects_.at(id).max_read_count = 2; }
  // A repair overwrites the blob of this missing flow, or has stopped doing so. The blob may be
  // intact even if that repair fails, so it is suspect until a check at `check_time`.
  void ScheduleBlobCheck(const CopyId& id, Time check_time);
  // Has the effect of a failed read.
  void MarkUnreadable(const CopyId& id);
  // Whether the bytes are suspect, and may yet prove intact.
  [[nodiscard]] bool IsVerdictPending(const CopyId& id);
  // Counts the holding's flows in the state kLost whose verdict is pending.
  [[nodiscard]] size_t CountUnconfirmedLosses(const Holding& holding);
  // The verdict on bytes that are still on the disk, unless they count as intact.
  [[nodiscard]] std::optional<Integrity> FindIntegrity(const CopyId& id);

  // Compares `flows` of coflow `key` with their checksums. `on_finished` runs later, from a timer.
  void VerifyFlows(CoflowKey key, const std::vector<StoredFlow>& flows,
                   std::function<void()> on_finished);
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
    uint64_t block_count = 0;  // As of the last tick.
    int stalled_tick_count = 0;
  };
  enum class CheckResult : uint8_t { kInconclusive, kIntact, kUnreadable, kMismatch, kStalled };
  // Bytes that are not known to be intact.
  struct Suspect {
    uint64_t version = 0;
    int failure_count = 0;
    Time check_time;
    std::vector<std::shared_ptr<PayloadRead>> stalled_reads;
    size_t max_read_count = 1;
  };
  // A position among the received flows.
  struct FlowCursor {
    CoflowKey key = 0;
    size_t index = 0;
  };

  // Changes when the bytes are written again. Returns nothing if they are gone.
  std::optional<uint64_t> FindVersion(const CopyId& id);
  // All bytes of a flow or copy for which FindVersion has a value.
  Range MakeRange(const CopyId& id);
  Suspect& GetSuspect(const CopyId& id, uint64_t version);
  void HandleResult(const CopyId& id, uint64_t version, CheckResult result);
  // Counts the bytes at which a check hangs as suspect, so that the others are still scrubbed.
  void AbandonStalledChecks();
  void AddDueSuspects(std::vector<Range>& ranges);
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
  // Call before each tick of the checksum pass, so that a restart can continue a long one.
  void LogPosition();
  void DropPosition();
  void HandleTick();

  NodeServices& services_;
  LogWriter& log_;
  Inventory& inventory_;
  CopyStore& copies_;
  std::function<void(const CopyId&)> on_damage_;
  VerdictHandler on_verdict_;
  std::map<CopyId, Suspect> suspects_;
  CopyId last_suspect_;
  std::vector<std::shared_ptr<PayloadRead>> stalled_reads_;
  uint64_t stall_count_ = 0;
  std::vector<RunningCheck> checks_;
  Timer finish_timer_;
  Timer tick_timer_;

  // The pass over the blobs.
  absl::btree_set<CoflowKey> keys_with_blobs_;  // The holdings that can have one.
  FlowCursor blob_cursor_;
  CopyId last_blob_copy_;

  // The checksum pass. It visits the received flows, and then the copies.
  Time pass_start_time_;
  std::optional<FlowCursor> flow_cursor_ = FlowCursor();
  CopyId last_copy_;
  std::shared_ptr<Range> unfinished_range_;  // Of a flow that takes several ticks.
  int unlogged_tick_count_ = 0;
  bool has_logged_position_ = false;
};

}  // namespace coflow
