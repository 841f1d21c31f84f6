#include "store/disk_store.h"

#include <algorithm>
#include <bit>

#include "store/blob_file.h"
#include "store/blob_store.h"
#include "store/directory_id.h"
#include "store/log.h"
#include "store/try.h"

namespace coflow {
namespace {

class LogAndBlobStore final : public DiskStore {
 public:
  LogAndBlobStore(const std::shared_ptr<FileSystem>& file_system, Executor& executor,
                  const StoreOptions& options, RecoveredLog recovered, BlobStore blobs,
                  const std::optional<DirectoryIdRecord>& recorded_id)
      : executor_(executor),
        write_timeout_(options.write_timeout),
        recovery_warning_(recovered.warning),
        log_origin_(recovered.origin),
        blobs_(std::move(blobs)),
        log_(
            file_system, executor, options, std::move(recovered),
            [this](Group group, LogSequence sequence) { blobs_.FinishDrop(group, sequence); },
            [this](Group group) { return blobs_.IsDropPending(group); }),
        space_monitor_(
            file_system, executor, options.flush_delay,
            [this] {
              StoreMetrics metrics = log_.GetMetrics();
              blobs_.AddMetrics(metrics);
              return SpaceMonitor::Usage{metrics.live_log_bytes + metrics.blob_disk_bytes,
                                         log_.GetUnsyncedBytes()};
            },
            [this] { blobs_.ResumeWrites(); }),
        id_writer_(file_system, executor, [this] {
          return DirectoryIdWriter::LogState{log_.GetDurablePosition(),
                                             log_.GetUnsyncedBytes() > 0};
        }) {
    blobs_.SetSpaceMonitor(space_monitor_);
    const uint64_t new_id = options.new_directory_id != 0
                                ? options.new_directory_id
                                : ComputeChecksum(std::as_bytes(std::span(&options.seed, 1))) | 1;
    log_origin_.directory = id_writer_.Start(recorded_id, new_id, log_origin_);
  }

  void Replay(const RecordVisitor& visitor) override {
    for (const RecordRef& record : log_.GetIndex().ListRecords()) {
      replay_sequence_ = record->GetSequence();
      visitor(record->GetGroup(), record->GetEntry().record,
              record->HasPayload() ? record : nullptr);
      if (std::optional<Error> error = record->GetIoError()) {
        if (!marked_failure_) marked_failure_ = std::move(error);
        log_.StopWriting();
      }
    }
  }

  [[nodiscard]] LogSequence GetReplaySequence() const override { return replay_sequence_; }
  [[nodiscard]] LogOrigin GetLogOrigin() const override { return log_origin_; }
  [[nodiscard]] uint64_t GetDirectoryId() const override { return id_writer_.GetId(); }
  void RecordCleanStop(std::function<void(Result<>)> on_done) override {
    id_writer_.RecordCleanStop(std::move(on_done));
  }

  PayloadRef Append(Group group, Bytes record, PayloadRef payload) override {
    payload = log_.Append(group, record, std::move(payload));
    space_monitor_.NoteWrite(record.size() + (payload ? payload->GetSize() : 0));
    id_writer_.NoteLogChange();
    return payload;
  }
  void Drop(Group group) override {
    blobs_.BeginDrop(group, log_.Drop(group));
    id_writer_.NoteLogChange();
  }
  void MarkReplaced(Group group, LogSequence sequence) override {
    log_.MarkReplaced(group, sequence);
  }
  void RequestSync() override { log_.RequestSync(); }
  [[nodiscard]] LogSequence GetAppendedSequence() const override {
    return log_.GetAppendedSequence();
  }
  [[nodiscard]] LogSequence GetDurableSequence() const override {
    return log_.GetDurableSequence();
  }

  std::unique_ptr<BlobWriter> OpenBlob(Group group, uint64_t name, uint64_t size,
                                       uint64_t resume_offset) override {
    if (blobs_.IsDropPending(group)) log_.RequestSync();
    return blobs_.OpenBlob(group, name, size, resume_offset);
  }
  std::unique_ptr<BlobWriter> ReplaceBlob(Group group, uint64_t name, uint64_t size,
                                          uint64_t checksum) override {
    if (blobs_.IsDropPending(group)) log_.RequestSync();
    return blobs_.OpenBlob(group, name, size, 0, checksum);
  }
  PayloadRef GetBlob(Group group, uint64_t name, uint64_t size) override {
    return blobs_.GetBlob(group, name, size);
  }
  [[nodiscard]] bool IsBlobMissing(Group group, uint64_t name, uint64_t size) const override {
    return blobs_.GetFileSize(group, name) < size;
  }
  [[nodiscard]] uint64_t GetBlobVersion() const override { return blobs_.GetVersion(); }
  void SetBlobsYielding(bool is_yielding) override { blobs_.SetYielding(is_yielding); }

  [[nodiscard]] std::optional<Error> GetWriteError() const override {
    if (std::optional<Error> error = log_.GetWriteError()) return error;
    if (std::optional<Error> error = blobs_.GetWriteError()) return error;
    return GetDiskFailure();
  }
  [[nodiscard]] std::optional<Error> GetFlowWriteError() const override {
    if (std::optional<Error> error = GetWriteError()) return error;
    return space_monitor_.GetError();
  }
  [[nodiscard]] bool HasRepairSpace(uint64_t byte_count) const override {
    return space_monitor_.HasRepairSpace(byte_count);
  }
  uint64_t SampleRepairSpace() override {
    space_monitor_.StartCheck();
    return space_monitor_.GetRepairSpace();
  }
  [[nodiscard]] std::optional<Error> GetDiskFailure() const override {
    if (marked_failure_) return marked_failure_;
    if (read_failure_) return read_failure_;
    for (const std::optional<Error>& error :
         {log_.GetPersistentError(), blobs_.GetPersistentError()}) {
      if (error && error->code != ErrorCode::kResourceExhausted) return error;
    }
    if (GetStallTime() < write_timeout_) return std::nullopt;
    return MakeError(ErrorCode::kUnavailable,
                     "a write has not finished after {} s: the disk is stalled",
                     write_timeout_ / std::chrono::seconds(1))
        .value();
  }
  [[nodiscard]] uint64_t GetAvailableBytes() const override {
    return space_monitor_.GetAvailableBytes();
  }
  void StartDiskCheck() override {
    log_.StartDiskCheck();
    space_monitor_.StartCheck();
  }
  void MarkDiskFailed(Error cause) override { marked_failure_ = std::move(cause); }
  void SetReadFailure(const std::optional<Error>& cause) override { read_failure_ = cause; }
  [[nodiscard]] std::optional<std::string> GetRecoveryWarning() const override {
    return recovery_warning_;
  }
  [[nodiscard]] uint64_t GetUnsyncedBytes() const override { return log_.GetUnsyncedBytes(); }
  [[nodiscard]] Duration GetStallTime() const override {
    return std::max(log_.GetStallTime(), executor_.GetJobTime(IoLane::kBlob));
  }
  [[nodiscard]] StoreMetrics GetMetrics() const override {
    StoreMetrics metrics = log_.GetMetrics();
    blobs_.AddMetrics(metrics);
    return metrics;
  }

 private:
  Executor& executor_;
  Duration write_timeout_;
  std::optional<std::string> recovery_warning_;
  LogOrigin log_origin_;
  std::optional<Error> marked_failure_;
  std::optional<Error> read_failure_;
  BlobStore blobs_;
  Log log_;
  SpaceMonitor space_monitor_;
  DirectoryIdWriter id_writer_;
  LogSequence replay_sequence_ = 0;
};

Result<> ValidateOptions(const StoreOptions& options) {
  constexpr uint64_t kSmallestSegmentBytes = 2 * ComputeReserveBytes(0);
  if (options.min_segment_bytes < kSmallestSegmentBytes ||
      options.min_segment_bytes > options.max_segment_bytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "min_segment_bytes is {}; expected {} to max_segment_bytes ({})",
                     options.min_segment_bytes, kSmallestSegmentBytes, options.max_segment_bytes);
  }
  if (options.flush_delay <= Duration::zero()) {
    return MakeError(ErrorCode::kInvalidArgument, "flush_delay is {} ns; expected a positive value",
                     options.flush_delay.count());
  }
  return {};
}

// The files of a directory that was just copied can exist only in the page cache.
Result<> SyncExistingFiles(FileSystem& file_system, const std::vector<FileInfo>& files) {
  // Each sync can flush the device, but SyncAllFiles also waits for other processes' writes.
  constexpr size_t kMaxSingleSyncCount = 256;
  if (files.size() > kMaxSingleSyncCount && file_system.SyncAllFiles()) return {};
  for (const FileInfo& info : files) {
    // Whatever needs a file that cannot be opened reports that, and the scrubber replaces a blob
    // that has not reached the device.
    const Result<FileRef> file = file_system.Open(info.name, OpenMode::kRead);
    if (!file) continue;
    if (Result<> synced = (*file)->Sync(); !synced && !ParseBlobName(info.name)) return synced;
  }
  return {};
}

}  // namespace

uint64_t ComputeMaxSegmentBytes(uint64_t file_system_bytes) {
  constexpr uint64_t kMinSegmentCount = 32;
  constexpr uint64_t kSmallDiskSegmentBytes = 1 << 20;
  return std::clamp(std::bit_floor(file_system_bytes / kMinSegmentCount), kSmallDiskSegmentBytes,
                    StoreOptions().max_segment_bytes);
}

Result<std::unique_ptr<DiskStore>> OpenStore(const std::shared_ptr<FileSystem>& file_system,
                                             Executor& executor, const StoreOptions& options) {
  COFLOW_STORE_TRY(ValidateOptions(options));
  const Result<std::vector<FileInfo>> files = file_system->ListFiles();
  COFLOW_STORE_TRY(files);
  const Result<std::optional<DirectoryIdRecord>> recorded_id = LoadDirectoryId(*file_system);
  COFLOW_STORE_TRY(recorded_id);
  Result<RecoveredLog> log = RecoverLog(file_system, *files, options);
  COFLOW_STORE_TRY(log);
  COFLOW_STORE_TRY(SyncExistingFiles(*file_system, *files));
  BlobStore blobs(file_system, executor, options.flush_delay);
  blobs.RecoverBlobs(*files, [&](Group group) { return log->index.HasGroup(group); });
  return std::make_unique<LogAndBlobStore>(file_system, executor, options, std::move(*log),
                                           std::move(blobs), *recorded_id);
}

}  // namespace coflow
