// Tells a holder whether a receiver still has everything that it had when a copy was written. If
// so, a coflow that it does not know has been released, or has never succeeded.
//
// That needs the same directory without a `coflow recover`, and a log that includes each position
// at which the receiver has reported a success; see IncarnationLog. Any other change starts a new
// *generation*. Each copy records the generation in which it was written.
//
// The holder's own disk can have lost a position or a receiver's id. So a restored entry counts
// only for the incarnation that it names, and a new directory does not guess what it once knew.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/peer/peers.h"
#include "core/replication/log_writer.h"
#include "core/retention/incarnation_log.h"
#include "wire/stored_frames.h"

namespace coflow {

class ReceiverContinuity {
 public:
  // `on_generation` gets the receiver of each new generation.
  ReceiverContinuity(NodeServices& services, const Peers& peers, LogWriter& log,
                     std::function<void(HostId)> on_generation)
      : services_(services), peers_(peers), log_(log), on_generation_(std::move(on_generation)) {}

  void RestoreRecord(HostId receiver, const ContinuityRecord& record);
  // `incarnations` is this host's own.
  void FinishReplay(const IncarnationLog& incarnations);
  void HandleIncarnation(HostId peer, bool has_restarted);
  // Whether this directory is new, and the first incarnation of the lead that it has seen has not
  // created `spec`. The coflow can then have succeeded before any generation that this host knows.
  [[nodiscard]] bool MayPrecedeDirectory(const CoflowSpec& spec) const;

  // Never 0.
  uint32_t GetGeneration(HostId receiver) { return UpdateEntry(receiver).record.generation; }
  // For a copy that is written now. It is 0 if the copy needs a confirmation.
  uint32_t GetGenerationOfNewCopy(HostId receiver);
  void EndGeneration(HostId receiver) { StartGeneration(receiver, UpdateEntry(receiver)); }
  // The current incarnation of `receiver` has synced its log up to `sequence`, unless that is 0.
  void AddPosition(HostId receiver, LogSequence sequence);
  // Those that the current incarnation has yet to find in its log.
  std::vector<LogPosition> ListEarlierPositions(HostId receiver);
  // `frame` is the current incarnation's response to a heartbeat with ListEarlierPositions.
  void HandleResponse(HostId receiver, const ObsoleteCopiesFrame& frame);

  // For another holder. It is absent for a receiver of release 0.6.0, which names no directory.
  std::optional<ReceiverState> ExportState(HostId receiver);
  // Returns false if the current generation cannot cover the copies that rely on `state`.
  bool ImportState(HostId receiver, const ReceiverState& state);

  // A position is logged only by these, so that a copy that is released soon costs no record. The
  // first logs at most one record in 10 s.
  void LogDuePositions(HostId receiver);
  void LogAllPositions();

 private:
  struct Entry {
    // False until this host or a source of its copies has had contact with the receiver.
    [[nodiscard]] bool IsBound() const {
      return record.boot_id != 0 || record.state.continuity_id != 0;
    }

    ContinuityRecord record;
    LogSequence record_sequence = 0;
    bool has_unlogged_position = false;
    bool is_from_backup = false;       // Until the next contact with the receiver.
    Time next_log_time = Time::min();  // See LogDuePositions.
    Time import_time = Time::min();
  };

  // Creates the entry, and compares it with the receiver's current incarnation.
  Entry& UpdateEntry(HostId receiver);
  void StartGeneration(HostId receiver, Entry& entry);
  static void MergePosition(Entry& entry, const LogPosition& position);
  // Returns false if there is nothing to log, or the disk is full.
  bool LogPositions(HostId receiver, Entry& entry);
  void LogEntry(HostId receiver, Entry& entry);

  NodeServices& services_;
  const Peers& peers_;
  LogWriter& log_;
  std::function<void(HostId)> on_generation_;
  absl::btree_map<HostId, Entry> entries_;
  absl::btree_set<HostId> restarted_peers_;
  bool is_directory_new_ = false;
};

}  // namespace coflow
