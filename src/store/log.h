// The write side of the log: group commit, segment rotation, compaction and retries.
//
// One frame is in flight at a time. The index changes only when frames become durable, so a failure
// is undone by returning the unsynced changes to the queue.
#pragma once

#include <deque>
#include <set>

#include "store/log_recovery.h"

namespace coflow {

class Log {
 public:
  // Runs for each Drop once it is durable.
  using DropListener = std::function<void(Group group, LogSequence sequence)>;
  // Whether a queued drop of `group` deletes blobs.
  using BlobPredicate = std::function<bool(Group group)>;

  Log(std::shared_ptr<FileSystem> file_system, Executor& executor, const StoreOptions& options,
      RecoveredLog recovered, DropListener on_drop, BlobPredicate has_dropped_blobs);

  // As in Store.
  PayloadRef Append(Group group, Bytes record, PayloadRef payload);
  LogSequence Drop(Group group);
  void MarkReplaced(Group group, LogSequence sequence) {
    index_.MarkReplaced(group, sequence, appended_sequence_);
  }
  void RequestSync();
  // Nothing more is written, so nothing more becomes durable.
  void StopWriting() { is_stopped_ = true; }
  [[nodiscard]] LogSequence GetAppendedSequence() const { return appended_sequence_; }
  [[nodiscard]] LogSequence GetDurableSequence() const { return durable_sequence_; }
  [[nodiscard]] std::optional<Error> GetWriteError() const;
  [[nodiscard]] uint64_t GetUnsyncedBytes() const { return queued_bytes_ + written_bytes_; }

  [[nodiscard]] CommitPosition GetDurablePosition() const { return durable_position_; }
  [[nodiscard]] const LogIndex& GetIndex() const { return index_; }
  [[nodiscard]] StoreMetrics GetMetrics() const;
  [[nodiscard]] Duration GetStallTime() const;
  // The error of writes or checks that have failed repeatedly.
  [[nodiscard]] std::optional<Error> GetPersistentError() const;
  // As in DiskStore.
  void StartDiskCheck();

 private:
  // An Append, or a Drop if `record` is null.
  struct Change {
    Group group;
    LogSequence sequence = 0;
    RecordRef record;
    uint64_t payload_offset = 0;
    uint64_t block_seed = 0;
    bool follows_queued_record = false;  // A Drop of a record that the index may not have yet.

    [[nodiscard]] uint64_t GetStoredSize() const;
  };

  // What the frames since the last sync hold.
  struct Unsynced {
    std::vector<Change> relocations;
    std::vector<DropEntry> relocated_drops;
    std::vector<uint64_t> retired_segments;
    std::vector<Change> changes;
    std::optional<uint64_t> last_frame_offset;
    size_t indexed_count = 0;  // Of `relocations` and then `changes`, once they are synced.
  };

  struct FrameLocation {
    WritableSegment segment;
    uint64_t offset = 0;
  };

  // What a job needs to verify the sealed segments. It also keeps the directory locked.
  struct SealedSegments {
    std::shared_ptr<FileSystem> file_system;
    HostId host_id = 0;
    std::map<uint64_t, uint64_t> ends;  // By index.

    [[nodiscard]] Result<> VerifyModified() const;
  };

  // The position of the checks' pass over the durable frames, all of which a start needs.
  struct FrameCursor {
    uint64_t segment_index = 0;
    uint64_t offset = 0;
    uint64_t end = 0;

    // Verifies the headers and entries of the next frames before `end`. Blocking.
    Result<> VerifySlice(FileSystem& file_system, HostId host_id);
  };

  struct WriteTask {
    std::shared_ptr<const SealedSegments> sealed_segments;
    FileRef file;
    OutputFrame frame;                            // Not written if it has no entries.
    std::optional<FrameLocation> previous_frame;  // If set, that frame is verified first.
    uint64_t segment_index = 0;
    uint64_t old_file_size = 0;
    uint64_t new_file_size = 0;
    FileRef sealed_file;  // If not null, it is truncated first.
    uint64_t sealed_file_size = 0;
    bool should_sync = true;
    bool is_reclaiming = false;
    bool keeps_error = false;            // Its success leaves blocked changes in the queue.
    bool is_extension_optional = false;  // Failing to reach `new_file_size` is not an error.
    Result<> result;
    std::optional<size_t> unreadable_index;  // Of the payload that has failed the write.

    [[nodiscard]] uint64_t GetEnd() const;
    [[nodiscard]] Result<> VerifyEarlierWrites() const;
    Result<> Write();
    void Run();
  };

  struct ReclaimCandidate;
  using ChangesByKey = std::map<uint64_t, std::vector<const Change*>>;  // Point into `queue_`.

  // log.cc
  void Enqueue(Change change);
  void StartNextWrite();
  void StartOrdinaryWrite(bool should_sync);
  std::shared_ptr<WriteTask> BeginFrame();
  void AddChange(OutputFrame& frame, Change change);
  void MarkWritten(Change change);
  void SubmitFrame(const std::shared_ptr<WriteTask>& task);
  void IndexCommit(const std::shared_ptr<WriteTask>& task);
  void FinishWrite(const WriteTask& task);
  void CommitUnsynced();
  void RecordFailure(const WriteTask& task);
  void RollBackUnsynced();
  Segment& GetActiveSegment() { return index_.GetSegments().at(active_.index); }

  // log_check.cc
  std::shared_ptr<const SealedSegments> GetSealedSegments();
  // Moves `frame_cursor_` on if it has reached its end.
  void AdvanceFrameCursor();

  // log_maintenance.cc
  void ScheduleTick();
  void HandleTick();
  [[nodiscard]] uint64_t GetMinCapacity() const;
  [[nodiscard]] uint64_t GetTargetCapacity() const;
  [[nodiscard]] bool NeedsRotation() const;
  [[nodiscard]] bool CanRotate() const;
  void PrepareNextSegment();
  void RequestNextSegment();
  void RotateSegment();
  void SelectVictims();
  void AddCompaction(OutputFrame& frame, uint64_t byte_budget);
  void AddRelocation(OutputFrame& frame, const RecordRef& record);
  void AddRetirement(OutputFrame& frame, uint64_t segment_index);
  // Call after the frame's other entries.
  void AddLastSequence(OutputFrame& frame) const;
  void RetireSegment(uint64_t segment_index);

  // log_reclaim.cc
  [[nodiscard]] bool IsDiskFull() const;
  void StartReclaimingWrite();
  [[nodiscard]] ChangesByKey ListOvertakingChanges() const;
  std::vector<ReclaimCandidate> ListReclaimCandidates(const ChangesByKey& changes);
  [[nodiscard]] bool NeedsEntry(const Change& change,
                                const std::set<uint64_t>& retired_segments) const;
  [[nodiscard]] bool ShouldRotateToReclaim(const std::vector<ReclaimCandidate>& candidates) const;
  [[nodiscard]] uint64_t GetAllocatedBytes() const;
  // Bounds the list of segments in the first frame of the next segment.
  [[nodiscard]] uint64_t GetListBytes() const;
  // Call it when the segments have changed.
  void UpdateReclaimBytes();
  [[nodiscard]] uint64_t GetReserveBytes() const;
  void ReleaseSpares();
  void DiscardDroppedAppends();

  std::shared_ptr<FileSystem> file_system_;
  Executor& executor_;
  StoreOptions options_;
  DropListener on_drop_;
  BlobPredicate has_dropped_blobs_;
  LogIndex index_;
  SegmentPool pool_;
  StoreMetrics counters_;

  WritableSegment active_;
  uint64_t last_recovered_segment_index_ = active_.index;
  uint64_t write_offset_;
  CommitPosition durable_position_{active_.index, write_offset_, active_.salt};
  uint64_t frame_number_;
  uint64_t segment_sync_count_ = 0;
  std::optional<FrameLocation> last_synced_frame_;  // The last one that has entries.

  std::deque<Change> queue_;
  // By the sequence of a Drop. A discarded Append counts as durable only once its Drop is.
  std::map<LogSequence, LogSequence> first_discarded_sequences_;
  Unsynced unsynced_;
  uint64_t queued_bytes_ = 0;
  uint64_t written_bytes_ = 0;  // Of `unsynced_.changes`.
  LogSequence appended_sequence_;
  LogSequence last_written_sequence_;  // The highest of any frame.
  LogSequence durable_sequence_;
  LogSequence requested_sequence_ = 0;
  bool is_writing_ = false;

  std::shared_ptr<const SealedSegments> sealed_segments_;  // Null after they change.
  std::optional<Error> check_error_;
  uint64_t failed_check_count_ = 0;  // Since the last success.
  uint64_t marker_sync_count_ = 0;   // The value of log_sync_count when a marker was last synced.
  bool is_checking_ = false;
  FrameCursor frame_cursor_{UINT64_MAX};  // The recovery was the first pass.
  uint64_t idle_check_count_ = 0;         // Since the end of the last pass.

  bool is_stopped_ = false;
  std::optional<Error> write_error_;
  uint64_t failed_write_count_ = 0;  // Since the last success.
  bool is_retry_due_ = false;
  uint64_t retry_frame_bytes_ = 0;  // On a full disk: twice the last frame, if that succeeded.
  bool is_reclaim_due_ = false;
  uint64_t reclaim_bytes_ = 0;          // What the retirement of the largest segment may need.
  uint64_t reclaim_rotation_tick_ = 0;  // The first tick in which reclaiming may rotate again.

  std::deque<uint64_t> victims_;  // Sealed segments to empty and retire.
  bool is_maintenance_due_ = false;
  bool is_tick_scheduled_ = false;
  uint64_t tick_ = 0;
  uint64_t write_start_tick_ = 0;
  uint64_t last_commit_tick_ = 0;
  uint64_t direct_resume_tick_ = 0;
  uint64_t tick_bytes_ = 0;       // Appended since the last tick.
  uint64_t peak_tick_bytes_ = 0;  // A decaying maximum of `tick_bytes_`.
};

}  // namespace coflow
