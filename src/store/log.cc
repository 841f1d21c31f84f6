#include "store/log.h"

#include <algorithm>
#include <utility>

#include "store/try.h"

namespace coflow {
namespace {

// Writing starts at this backlog without a sync request, which shortens the next sync.
constexpr uint64_t kEarlyWriteBytes = uint64_t{256} << 10;
constexpr uint64_t kMaxFrameBytes = uint64_t{8} << 20;
// These bound the work of one turn of the store's thread: to build a frame, and to index a commit.
constexpr uint64_t kMaxFrameEntryBytes = uint64_t{128} << 10;
constexpr size_t kIndexSliceSize = 256;
constexpr uint64_t kMaxUnsyncedBytes = uint64_t{16} << 20;
// Relocation per sync, when changes wait for that sync and when none do.
constexpr uint64_t kForegroundRelocationBytes = uint64_t{128} << 10;
constexpr uint64_t kBackgroundRelocationBytes = uint64_t{1} << 20;
// A backlog makes syncs large and few. Compaction keeps its share, or the log would need new files.
constexpr uint64_t kWritesPerRelocation = 8;

}  // namespace

uint64_t Log::WriteTask::GetEnd() const {
  return frame.offset + (frame.entries.empty() ? 0 : frame.header.GetFrameSize());
}

// Copying an old backup over the segment changes neither its inode nor its size. A recovery would
// stop at the end of the backup, and never reach the frames that are written afterwards.
Result<> Log::WriteTask::VerifyEarlierWrites() const {
  const bool is_first_frame = frame.offset == kSegmentHeaderBytes;
  if (is_first_frame &&
      ReadSegmentHeader(*file, "", segment_index, sealed_segments->host_id) != frame.header.salt) {
    return MakeOverwriteError(segment_index, 0);
  }
  // Without the page cache, the check would add a read from the device to every write.
  if (!previous_frame || (previous_frame->segment.is_direct && !is_first_frame)) return {};
  const auto& [segment, offset] = *previous_frame;
  const auto headers =
      FindFrameHeaders(*segment.file, segment.salt, offset, offset + kFrameHeaderBytes);
  if (headers && !headers->empty()) return {};
  return MakeOverwriteError(segment.index, offset);
}

Result<> Log::WriteTask::Write() {
  if (sealed_file)
    COFLOW_STORE_TRY(std::exchange(sealed_file, nullptr)->Truncate(sealed_file_size));
  if (!frame.entries.empty()) COFLOW_STORE_TRY(WriteFrame(*file, frame, &unreadable_index));
  const uint64_t file_size = std::max(old_file_size, GetEnd());
  if (Result<> extension = WriteZeros(*file, file_size, new_file_size); !extension) {
    if (!is_extension_optional) return extension;
    COFLOW_STORE_TRY(file->Truncate(file_size));
    new_file_size = file_size;
  }
  if (!should_sync) {
    file->StartWriteBack(frame.offset, GetEnd() - frame.offset);
    return {};
  }
  COFLOW_STORE_TRY(file->Sync());
  COFLOW_STORE_TRY(sealed_segments->VerifyModified());
  // The marker only improves the detection of corruption, so its failure is not the frame's.
  std::ignore = WriteSyncMarker(*file, GetEnd(), frame.header.salt, frame.header.number + 1);
  return {};
}

void Log::WriteTask::Run() {
  result = VerifyEarlierWrites();
  if (!result) return;
  result = Write();
  if (!result && new_file_size > old_file_size) std::ignore = file->Truncate(old_file_size);
}

uint64_t Log::Change::GetStoredSize() const {
  constexpr uint64_t kDropEntryBytes = 16;
  return record ? record->GetStoredSize() : kDropEntryBytes;
}

Log::Log(std::shared_ptr<FileSystem> file_system, Executor& executor, const StoreOptions& options,
         RecoveredLog recovered, DropListener on_drop, BlobPredicate has_dropped_blobs)
    : file_system_(std::move(file_system)),
      executor_(executor),
      options_(options),
      on_drop_(std::move(on_drop)),
      has_dropped_blobs_(std::move(has_dropped_blobs)),
      index_(std::move(recovered.index)),
      pool_(file_system_, executor, options,
            [this] {
              is_retry_due_ = is_reclaim_due_ = true;
              if (write_error_) ReleaseSpares();
              StartNextWrite();
            }),
      active_(std::move(recovered.active_segment)),
      write_offset_(GetActiveSegment().end),
      frame_number_(recovered.last_frame_number),
      appended_sequence_(recovered.last_sequence),
      last_written_sequence_(recovered.last_sequence),
      durable_sequence_(recovered.last_sequence) {
  if (recovered.last_frame_offset)
    last_synced_frame_ = FrameLocation{active_, *recovered.last_frame_offset};
  UpdateReclaimBytes();
  if (index_.GetSegments().size() > 1 || NeedsRotation()) ScheduleTick();
}

PayloadRef Log::Append(Group group, Bytes record, PayloadRef payload) {
  const Entry entry{payload ? EntryType::kPayloadRecord : EntryType::kRecord, ++appended_sequence_,
                    group, record, payload ? payload->GetSize() : 0};
  auto stored = std::make_shared<LogRecord>(entry, std::move(payload));
  Enqueue({group, entry.number, stored});
  return stored->HasPayload() ? std::move(stored) : nullptr;
}

LogSequence Log::Drop(Group group) {
  Enqueue({group, ++appended_sequence_});
  return appended_sequence_;
}

void Log::RequestSync() {
  requested_sequence_ = appended_sequence_;
  StartNextWrite();
}

Duration Log::GetStallTime() const {
  const bool has_whole_tick = is_writing_ && tick_ > write_start_tick_;
  return has_whole_tick ? static_cast<int64_t>(tick_ - write_start_tick_ - 1) * options_.flush_delay
                        : Duration::zero();
}

std::optional<Error> Log::GetWriteError() const {
  return write_error_ ? write_error_ : check_error_;
}

StoreMetrics Log::GetMetrics() const {
  StoreMetrics metrics = counters_;
  metrics.log_disk_bytes = pool_.GetDiskBytes();
  metrics.cached_bytes = index_.GetCachedBytes();
  for (const auto& [segment_index, segment] : index_.GetSegments()) {
    metrics.log_disk_bytes += segment.file_size;
    metrics.live_log_bytes += segment.live_bytes;
  }
  return metrics;
}

void Log::Enqueue(Change change) {
  queued_bytes_ += change.GetStoredSize();
  tick_bytes_ += change.GetStoredSize();
  queue_.push_back(std::move(change));
  ScheduleTick();
  StartNextWrite();
}

void Log::StartNextWrite() {
  if (is_writing_ || is_stopped_) return;
  if (write_error_) {
    if (IsDiskFull() && std::exchange(is_reclaim_due_, false)) StartReclaimingWrite();
    if (!is_writing_ && std::exchange(is_retry_due_, false)) {
      DiscardDroppedAppends();
      StartOrdinaryWrite(true);
    }
    return;
  }
  is_maintenance_due_ &= !victims_.empty() || (NeedsRotation() && pool_.HasReadySegment());
  if (is_maintenance_due_ || requested_sequence_ > durable_sequence_ ||
      queued_bytes_ >= kEarlyWriteBytes) {
    StartOrdinaryWrite(is_maintenance_due_);
  }
}

void Log::StartOrdinaryWrite(bool should_sync) {
  if (write_offset_ == GetActiveSegment().end && CanRotate()) RotateSegment();
  const std::shared_ptr<WriteTask> task = BeginFrame();
  OutputFrame& frame = task->frame;
  // Only directly after a sync, so that a record's copy never follows the record's drop entry.
  if (!write_error_ && frame.offset == frame.header.synced_offset) {
    const uint64_t foreground_bytes =
        std::max(kForegroundRelocationBytes,
                 std::min(queued_bytes_ / kWritesPerRelocation, kBackgroundRelocationBytes));
    AddCompaction(frame, queue_.empty() ? kBackgroundRelocationBytes : foreground_bytes);
  }
  // On a full disk, a prefix of the backlog may fit, and its readers may then release data.
  const uint64_t allocated_bytes = GetAllocatedBytes();
  const uint64_t retry_limit =
      std::max(retry_frame_bytes_, allocated_bytes - std::min(allocated_bytes, GetReserveBytes()));
  const uint64_t max_frame_bytes = std::min(kMaxFrameBytes, options_.max_segment_bytes / 2);
  for (; !queue_.empty() && frame.header.GetFrameSize() < max_frame_bytes; queue_.pop_front()) {
    if (!write_error_ && frame.header.entry_bytes >= kMaxFrameEntryBytes &&
        !unsynced_.changes.empty())
      break;
    if (IsDiskFull() && !unsynced_.changes.empty() &&
        frame.header.GetFrameSize() + queue_.front().GetStoredSize() > retry_limit) {
      break;
    }
    AddChange(frame, std::move(queue_.front()));
  }
  AddLastSequence(frame);
  task->keeps_error = IsDiskFull() && !queue_.empty();
  write_offset_ = task->GetEnd();
  const bool completes_request = requested_sequence_ > durable_sequence_ &&
                                 (queue_.empty() || queue_.front().sequence > requested_sequence_);
  task->should_sync = should_sync || completes_request || written_bytes_ >= kMaxUnsyncedBytes ||
                      (NeedsRotation() && pool_.HasReadySegment());
  SubmitFrame(task);
}

std::shared_ptr<Log::WriteTask> Log::BeginFrame() {
  const Segment& segment = GetActiveSegment();
  auto task = std::make_shared<WriteTask>();
  task->sealed_segments = GetSealedSegments();
  task->file = active_.file;
  task->segment_index = active_.index;
  task->previous_frame = last_synced_frame_;
  task->old_file_size = segment.file_size;
  task->frame.offset = write_offset_;
  task->frame.header = {active_.salt, frame_number_ + 1, segment.end};
  frame_number_ += 2;  // The frame and its sync marker.
  if (write_offset_ == kSegmentHeaderBytes) {
    for (const auto& [segment_index, sealed] : index_.GetSegments()) {
      if (segment_index == active_.index) continue;
      task->frame.AddEntry(
          {.type = EntryType::kSealedSegment, .number = segment_index, .size = sealed.end});
    }
  }
  return task;
}

void Log::AddChange(OutputFrame& frame, Change change) {
  change.payload_offset = frame.header.payload_bytes;
  change.block_seed = frame.header.GetBlockSeed();
  if (change.record) {
    frame.AddEntry(change.record->GetEntry(), change.record->GetSource());
  } else {
    frame.AddEntry({EntryType::kDrop, change.sequence, change.group});
  }
  MarkWritten(std::move(change));
}

void Log::MarkWritten(Change change) {
  last_written_sequence_ = std::max(last_written_sequence_, change.sequence);
  queued_bytes_ -= change.GetStoredSize();
  written_bytes_ += change.GetStoredSize();
  unsynced_.changes.push_back(std::move(change));
}

void Log::SubmitFrame(const std::shared_ptr<WriteTask>& task) {
  // Payload offsets were relative to the end of the entries, which is known only now.
  const FrameHeader& header = task->frame.header;
  for (std::vector<Change>* changes : {&unsynced_.relocations, &unsynced_.changes}) {
    for (auto change = changes->rbegin(); change != changes->rend(); ++change) {
      if (change->block_seed == 0 && !change->record) continue;  // A drop without an entry.
      if (change->block_seed != header.GetBlockSeed()) break;
      change->payload_offset += task->frame.offset + kFrameHeaderBytes + header.entry_bytes;
    }
  }
  task->new_file_size = std::max(task->old_file_size, write_offset_ + GetReserveBytes());
  is_writing_ = true;
  write_start_tick_ = tick_;
  executor_.Submit(IoLane::kLog, {.work = [task] { task->Run(); },
                                  .completion = [this, task] { IndexCommit(task); },
                                  .byte_count = task->GetEnd() - task->frame.offset,
                                  .sync_count = task->should_sync ? 1U : 0U});
  PrepareNextSegment();
}

// One sync can cover 100,000 small records. An empty job between slices of them lets the store's
// thread do its other work; the write counts as running until the last slice.
void Log::IndexCommit(const std::shared_ptr<WriteTask>& task) {
  if (!task->result || !task->should_sync) return FinishWrite(*task);
  const size_t relocation_count = unsynced_.relocations.size();
  const size_t total_count = relocation_count + unsynced_.changes.size();
  const size_t end = std::min(total_count, unsynced_.indexed_count + kIndexSliceSize);
  for (size_t& index = unsynced_.indexed_count; index < end; ++index) {
    const bool is_relocation = index < relocation_count;
    Change& change =
        is_relocation ? unsynced_.relocations[index] : unsynced_.changes[index - relocation_count];
    if (is_relocation) counters_.relocated_bytes += change.GetStoredSize();
    if (change.record) {
      index_.AddRecord(std::move(change.record), active_.index, change.payload_offset,
                       change.block_seed);
    } else {
      index_.DropGroup(change.group, change.sequence, active_.index);
      first_discarded_sequences_.erase(change.sequence);
      on_drop_(change.group, change.sequence);
    }
  }
  if (end == total_count) return FinishWrite(*task);
  executor_.Submit(IoLane::kLog,
                   {.work = [] {}, .completion = [this, task] { IndexCommit(task); }});
}

void Log::FinishWrite(const WriteTask& task) {
  if (task.result) {
    failed_write_count_ = 0;
    GetActiveSegment().file_size = task.new_file_size;
    // The active segment must not take all of the free space before the next one exists.
    if (task.new_file_size > task.old_file_size) {
      pool_.AllowRetry();
      if (pool_.HasReadySegment() && pool_.IsShortOfSpace()) RequestNextSegment();
    }
    counters_.log_written_bytes += task.GetEnd() - task.frame.offset;
    if (!task.keeps_error) write_error_.reset();
    if (task.keeps_error && !task.is_reclaiming)
      retry_frame_bytes_ = std::min(kMaxFrameBytes, 2 * task.frame.header.GetFrameSize());
    if (!task.frame.entries.empty()) unsynced_.last_frame_offset = task.frame.offset;
    if (task.should_sync) CommitUnsynced();
    is_reclaim_due_ |= task.keeps_error;
    is_retry_due_ |= task.keeps_error;
  } else {
    RecordFailure(task);
    RollBackUnsynced();
  }
  is_writing_ = false;
  ScheduleTick();
  StartNextWrite();
}

void Log::CommitUnsynced() {
  Segment& segment = GetActiveSegment();
  segment.end = write_offset_;
  durable_position_ = {active_.index, write_offset_, active_.salt};
  if (const auto offset = unsynced_.last_frame_offset)
    last_synced_frame_ = FrameLocation{active_, *offset};
  std::ranges::copy(unsynced_.relocated_drops, std::back_inserter(segment.drops));
  for (const uint64_t segment_index : unsynced_.retired_segments) RetireSegment(segment_index);
  if (!unsynced_.retired_segments.empty()) UpdateReclaimBytes();
  if (write_error_) ReleaseSpares();
  unsynced_ = {};
  written_bytes_ = 0;
  durable_sequence_ = queue_.empty() ? appended_sequence_ : queue_.front().sequence - 1;
  for (const auto& [drop_sequence, first_sequence] : first_discarded_sequences_)
    durable_sequence_ = std::min(durable_sequence_, first_sequence - 1);
  index_.RemoveReplacedRecords(durable_sequence_);
  last_commit_tick_ = tick_;
  ++segment_sync_count_;
  ++counters_.log_sync_count;
}

void Log::RecordFailure(const WriteTask& task) {
  constexpr uint64_t kRelocationRetryTicks = 120;
  // An unreadable record only keeps its own segment from being retired. Writes still work.
  if (task.unreadable_index && *task.unreadable_index < task.frame.relocated_payload_count) {
    const uint64_t segment_index = LogIndex::GetSegmentIndex(
        static_cast<const LogRecord&>(*task.frame.payloads[*task.unreadable_index]));
    Segment& segment = index_.GetSegments().at(segment_index);
    segment.relocation_retry_tick = tick_ + kRelocationRetryTicks;
    std::erase(victims_, segment_index);
    is_reclaim_due_ = true;
    return;
  }
  ++counters_.write_error_count;
  ++failed_write_count_;
  retry_frame_bytes_ = 0;
  is_reclaim_due_ |= !write_error_;
  is_retry_due_ &= write_error_.has_value();
  write_error_ = task.result.error();
}

// The retry writes everything after the last successful sync again, from memory: a failed sync may
// have marked its pages clean without writing them.
void Log::RollBackUnsynced() {
  std::deque<Change> merged;
  std::ranges::merge(unsynced_.changes, queue_, std::back_inserter(merged), {}, &Change::sequence,
                     &Change::sequence);
  queue_ = std::move(merged);
  queued_bytes_ += std::exchange(written_bytes_, 0);
  unsynced_ = {};
  write_offset_ = GetActiveSegment().end;
  if (write_error_) ReleaseSpares();
}

}  // namespace coflow
