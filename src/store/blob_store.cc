#include "store/blob_store.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "store/blob_file.h"
#include "store/log_format.h"
#include "store/try.h"

namespace coflow {
namespace {

// Per job, so that blobs and segment preparation share the lane.
constexpr uint64_t kMaxJobBytes = uint64_t{8} << 20;
constexpr uint64_t kSyncIntervalBytes = uint64_t{28} << 20;
constexpr uint64_t kSmallWriteBytes = uint64_t{4} << 20;
// A chunk of up to this size was just assembled, so it is hashed at once, from the CPU's cache.
constexpr uint64_t kMaxHashAheadBytes = uint64_t{256} << 10;
// While few files are open, a large blob's chunks wait for one another up to this size: each job
// costs a request to the device and two wake-ups.
constexpr uint64_t kMinJobBytes = uint64_t{2} << 20;
constexpr uint64_t kMaxGatheringFileCount = 4;
// Beyond this many files with unsynced bytes, each write syncs and closes its file.
constexpr uint64_t kMaxOpenFileCount = 256;
// The delay before a probe doubles with each failed sync, this many times.
constexpr uint64_t kMaxProbeDoublingCount = 4;
constexpr const char* kProbeFileName = "probe";
constexpr std::string_view kReplacementSuffix = "-new";

std::string FormatReplacementName(const BlobId& id) {
  return FormatBlobName(id).append(kReplacementSuffix);
}

bool IsReplacementName(const std::string& name) {
  return name.ends_with(kReplacementSuffix) &&
         ParseBlobName(name.substr(0, name.size() - kReplacementSuffix.size()));
}

Result<> WriteProbeFile(FileSystem& file_system) {
  const Result<FileRef> file = file_system.Open(kProbeFileName, OpenMode::kCreate);
  COFLOW_STORE_TRY(file);
  Result<> result = WriteZeros(**file, 0, kBlockBytes).and_then([&] { return (*file)->Sync(); });
  std::ignore = file_system.Remove(kProbeFileName);
  return result;
}

}  // namespace

struct BlobStore::Stream {
  BlobId id;
  uint64_t size = 0;
  uint64_t resume_offset = 0;
  std::optional<uint64_t> replacement_checksum;  // Set until `file` has the name of the blob.
  std::shared_ptr<BlobFile> file;  // Used only by jobs. Null once the stream is stopped.
  BlobState state;
  uint64_t offset = 0;            // Read back or written.
  uint64_t hashed_size = 0;       // By BlobFile::HashAhead.
  std::deque<PayloadRef> chunks;  // Not yet written.
  std::optional<Error> error;
  bool is_busy = false;  // A job is in flight or awaits a retry.
  bool is_file_open = false;
  bool needs_syncs = true;
  bool can_use_headroom = false;
  uint64_t sync_interval_bytes = kSyncIntervalBytes;
};

// Reads `byte_count` bytes of the prefix, or writes `chunks`.
struct BlobStore::WriteTask {
  std::shared_ptr<BlobFile> file;
  std::vector<PayloadRef> chunks;
  uint64_t byte_count = 0;
  uint64_t hashed_size = 0;
  bool is_prefix = false;
  bool should_sync = false;
  bool has_written = false;
  // If set, the file is complete, and replaces blob `id` provided that it has this checksum.
  std::optional<uint64_t> replacement_checksum;
  BlobId id;
  bool has_replaced = false;
  Result<> result;

  [[nodiscard]] Result<> Run() {
    if (is_prefix) return file->ReadPrefix(byte_count);
    COFLOW_STORE_TRY(file->AppendChunks(chunks, hashed_size));
    has_written = true;
    if (should_sync) COFLOW_STORE_TRY(file->Sync());
    if (!replacement_checksum || *replacement_checksum != file->GetChecksum()) return {};
    if (!file->Rename(FormatBlobName(id))) {
      ++id.generation;  // The name of a damaged inode cannot be reused.
      COFLOW_STORE_TRY(file->Rename(FormatBlobName(id)));
    }
    has_replaced = true;
    return file->SyncName();
  }
};

class BlobStore::Writer final : public BlobWriter {
 public:
  Writer(BlobStore& store, StreamRef stream) : store_(store), stream_(std::move(stream)) {}
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer() override { store_.StopStream(*stream_); }

  void DisableSyncs() override {
    stream_->needs_syncs = false;
    if (stream_->file) stream_->file->DisableSyncs();
  }

  void AllowHeadroom() override {
    stream_->can_use_headroom = true;
    if (stream_->file) stream_->file->KeepAllocation(stream_->size);
  }
  void UseSmallWrites() override { stream_->sync_interval_bytes = kSmallWriteBytes; }

  void Append(PayloadRef chunk) override {
    if (!stream_->file) return;
    const Bytes bytes = chunk->GetResidentBytes();
    if (stream_->resume_offset == 0 && bytes.size() <= kMaxHashAheadBytes &&
        stream_->hashed_size == stream_->offset + stream_->state.buffered_bytes) {
      stream_->file->HashAhead(bytes);
      stream_->hashed_size += bytes.size();
    }
    stream_->state.buffered_bytes += chunk->GetSize();
    stream_->chunks.push_back(std::move(chunk));
    ++store_.version_;
    store_.StartNextWrite(stream_);
  }

  [[nodiscard]] BlobState GetState() const override { return stream_->state; }

 private:
  BlobStore& store_;
  StreamRef stream_;
};

BlobStore::BlobStore(std::shared_ptr<FileSystem> file_system, Executor& executor,
                     Duration retry_delay)
    : file_system_(std::move(file_system)), executor_(executor), retry_delay_(retry_delay) {}

// A damaged file may not be removable, and must not prevent the start.
void BlobStore::RecoverBlobs(const std::vector<FileInfo>& files,
                             const std::function<bool(Group)>& is_live) {
  for (const FileInfo& file : files) {
    const std::optional<BlobId> id = ParseBlobName(file.name);
    if (!id || !is_live(id->group)) continue;
    Blob& blob = groups_[id->group][id->name];
    if (id->generation < blob.generation) continue;
    disk_bytes_ += file.size - blob.file_size;
    blob = {.file_size = file.size, .generation = id->generation, .has_file = true};
  }
  for (const FileInfo& file : files) {
    const std::optional<BlobId> id = ParseBlobName(file.name);
    if (id ? !is_live(id->group) || id->generation < groups_[id->group][id->name].generation
           : IsReplacementName(file.name))
      std::ignore = file_system_->Remove(file.name);
  }
}

std::unique_ptr<BlobWriter> BlobStore::OpenBlob(Group group, uint64_t name, uint64_t size,
                                                uint64_t resume_offset,
                                                std::optional<uint64_t> replacement_checksum) {
  Blob& blob = groups_[group][name];
  if (const StreamRef previous = blob.stream.lock()) StopStream(*previous);
  if (!replacement_checksum) DetachReaders(blob);
  auto stream = std::make_shared<Stream>();
  stream->id = {group, name, blob.generation};
  stream->size = size;
  stream->resume_offset = resume_offset;
  stream->replacement_checksum = replacement_checksum;
  stream->state.is_lost = resume_offset > size;
  if (!stream->state.is_lost) {
    stream->state.durable_bytes = resume_offset;
    stream->file = std::make_shared<BlobFile>(
        file_system_,
        replacement_checksum ? FormatReplacementName(stream->id) : FormatBlobName(stream->id),
        resume_offset);
  }
  blob.stream = stream;
  ++version_;
  StartNextWrite(stream);
  return std::make_unique<Writer>(*this, std::move(stream));
}

void BlobStore::DetachReaders(Blob& blob) {
  if (const auto reader_file = std::exchange(blob.reader_file, {}); !reader_file.expired()) {
    executor_.Submit(IoLane::kBlob, {.work = [reader_file] { SharedFile::Detach(reader_file); },
                                     .completion = [] {}});
  }
}

PayloadRef BlobStore::GetBlob(Group group, uint64_t name, uint64_t size) {
  Blob& blob = groups_[group][name];
  std::shared_ptr<SharedFile> file = blob.reader_file.lock();
  if (!file)
    file =
        std::make_shared<SharedFile>(file_system_, FormatBlobName({group, name, blob.generation}));
  blob.reader_file = file;
  return MakeBlobPayload(std::move(file), size);
}

uint64_t BlobStore::GetFileSize(Group group, uint64_t name) const {
  const auto blobs = groups_.find(group);
  if (blobs == groups_.end()) return 0;
  const auto blob = blobs->second.find(name);
  return blob == blobs->second.end() ? 0 : blob->second.file_size;
}

std::optional<Error> BlobStore::GetWriteError() const {
  return sync_error_ || failed_streams_.empty() ? sync_error_ : failed_streams_.front()->error;
}

std::optional<Error> BlobStore::GetPersistentError() const {
  const uint64_t failure_count = sync_error_ ? failed_sync_count_ : failed_write_count_;
  return failure_count >= kPersistentFailureCount ? GetWriteError() : std::nullopt;
}

void BlobStore::BeginDrop(Group group, LogSequence sequence) {
  auto dropped = groups_.extract(group);
  if (!dropped) return;
  for (const auto& [name, blob] : dropped.mapped()) {
    if (const StreamRef stream = blob.stream.lock()) StopStream(*stream);
  }
  pending_drops_[{group, sequence}] = std::move(dropped.mapped());
}

void BlobStore::FinishDrop(Group group, LogSequence sequence) {
  const auto dropped = pending_drops_.extract({group, sequence});
  if (!dropped) return;
  for (const auto& [name, blob] : dropped.mapped()) RemoveFile(group, name, blob);
  const auto reused = groups_.find(group);
  if (reused != groups_.end()) ResumeWrites(reused->second);
}

// A file that cannot be removed now is removed at the next start.
void BlobStore::RemoveFile(Group group, uint64_t name, const Blob& blob) {
  executor_.Submit(
      IoLane::kBlob,
      {.work =
           [file_system = file_system_, file_name = FormatBlobName({group, name, blob.generation}),
            reader_file = blob.reader_file] {
             SharedFile::Detach(reader_file);
             std::ignore = file_system->Remove(file_name);
           },
       .completion = [this, size = blob.file_size] { disk_bytes_ -= size; }});
}

void BlobStore::ResumeWrites(const BlobsByName& blobs) {
  for (const auto& [name, blob] : blobs) {
    if (const StreamRef stream = blob.stream.lock()) StartNextWrite(stream);
  }
}

void BlobStore::ResumeWrites() {
  if (!std::exchange(has_waiting_writes_, false)) return;
  for (const auto& [group, blobs] : groups_) ResumeWrites(blobs);
}

bool BlobStore::IsDropPending(Group group) const {
  const auto drop = pending_drops_.lower_bound({group, 0});
  return drop != pending_drops_.end() && drop->first.first == group;
}

void BlobStore::AddMetrics(StoreMetrics& metrics) const {
  metrics.blob_disk_bytes += disk_bytes_;
  metrics.blob_sync_count += sync_count_;
  metrics.write_error_count += write_error_count_;
}

void BlobStore::StartNextWrite(const StreamRef& stream) {
  if (!stream->file || stream->is_busy || IsDropPending(stream->id.group)) return;
  if (sync_error_ || (space_monitor_->IsLow() && !stream->can_use_headroom)) {
    has_waiting_writes_ = true;
    return;
  }
  const bool is_prefix = stream->offset < stream->resume_offset;
  if (!is_prefix && stream->chunks.empty() && stream->offset < stream->size) return;

  if (!is_prefix && !std::exchange(stream->is_file_open, true)) ++open_file_count_;
  const uint64_t buffered_bytes = stream->state.buffered_bytes;
  if (!is_prefix && stream->offset >= kCachedPrefixBytes && !stream->error &&
      buffered_bytes < (is_yielding_ ? kYieldingBlobWriteBytes / 2 : kMinJobBytes) &&
      stream->offset + buffered_bytes < stream->size &&
      open_file_count_ <= kMaxGatheringFileCount) {
    return;
  }

  auto task = std::make_shared<WriteTask>();
  task->file = stream->file;
  task->hashed_size = stream->hashed_size;
  task->is_prefix = is_prefix;
  if (is_prefix) {
    task->byte_count = std::min(kMaxJobBytes, stream->resume_offset - stream->offset);
  } else {
    const uint64_t max_job_bytes = std::min(kMaxJobBytes, stream->sync_interval_bytes);
    for (const PayloadRef& chunk : stream->chunks) {
      if (task->byte_count >= (is_yielding_ ? kYieldingBlobWriteBytes : max_job_bytes)) break;
      task->byte_count += chunk->GetSize();
      task->chunks.push_back(chunk);
    }
    const uint64_t end = stream->offset + task->byte_count;
    if (end >= stream->size) task->replacement_checksum = stream->replacement_checksum;
    task->id = stream->id;
    task->should_sync =
        end >= stream->size || open_file_count_ > kMaxOpenFileCount ||
        end - stream->state.durable_bytes >=
            (is_yielding_ ? kYieldingBlobWriteBytes / 2 : stream->sync_interval_bytes);
  }
  const bool syncs_directory = stream->state.durable_bytes == stream->resume_offset;
  stream->is_busy = true;
  executor_.Submit(
      IoLane::kBlob,
      {.work = [task] { task->result = task->Run(); },
       .completion = [this, stream, task] { FinishWrite(stream, *task); },
       .byte_count = task->byte_count,
       .sync_count = task->should_sync && stream->needs_syncs ? 1U + syncs_directory : 0U});
  if (!is_prefix) space_monitor_->NoteWrite(task->byte_count);
}

void BlobStore::FinishWrite(const StreamRef& stream, const WriteTask& task) {
  if (!task.result && task.has_written && !sync_error_) HandleSyncFailure(task.result.error());
  if (!stream->file) return;
  ++version_;
  failed_write_count_ = task.result ? 0 : failed_write_count_ + 1;
  Blob& blob = groups_[stream->id.group][stream->id.name];
  if (task.has_replaced) {
    if (task.id.generation == blob.generation) {
      DetachReaders(blob);
    } else {
      // Without a sync of the new name, the old file stays until the next start.
      if (task.result) RemoveFile(task.id.group, task.id.name, blob);
      blob = {.generation = task.id.generation};
    }
    stream->replacement_checksum.reset();
  }
  if (!task.result) {
    ++write_error_count_;
    // A damaged inode cannot be rewritten or even removed, so its replacement gets another name.
    const bool needs_new_file =
        blob.has_file && task.file->HasOpenFailed() && !stream->replacement_checksum;
    if (needs_new_file) {
      RemoveFile(stream->id.group, stream->id.name, blob);
      blob = {.generation = blob.generation + 1};
    }
    if (needs_new_file || task.result.error().code == ErrorCode::kDataLoss) {
      StopStream(*stream);
      stream->state = {.is_lost = true};
      return;
    }
    space_monitor_->StartCheck();
    if (!stream->error) failed_streams_.push_back(stream);
    stream->error = task.result.error();
    executor_.StartTimer(retry_delay_, [this, stream] {
      stream->is_busy = false;
      StartNextWrite(stream);
    });
    return;
  }

  if (std::exchange(stream->error, std::nullopt)) std::erase(failed_streams_, stream);
  stream->is_busy = false;
  stream->offset += task.byte_count;
  if (!task.is_prefix) {
    stream->chunks.erase(stream->chunks.begin(), stream->chunks.begin() + task.chunks.size());
    stream->state.buffered_bytes -= task.byte_count;
  }
  if (!task.is_prefix && !stream->replacement_checksum) {
    if (!stream->can_use_headroom || blob.file_size != stream->size)
      disk_bytes_ += stream->offset - std::exchange(blob.file_size, stream->offset);
    blob.has_file = true;
  }
  if (task.should_sync) {
    sync_count_ += stream->needs_syncs;
    if (stream->needs_syncs) failed_sync_count_ = 0;
    --open_file_count_;
    stream->is_file_open = false;
    stream->state.durable_bytes = stream->offset;
    if (stream->offset >= stream->size) {
      stream->state.checksum = task.file->GetChecksum();
      StopStream(*stream);
    }
  }
  StartNextWrite(stream);
}

void BlobStore::HandleSyncFailure(Error error) {
  sync_error_ = std::move(error);
  const int factor = 1 << std::min(failed_sync_count_++, kMaxProbeDoublingCount);
  executor_.StartTimer(retry_delay_ * factor, [this] { StartSyncProbe(); });
}

void BlobStore::StartSyncProbe() {
  const auto result = std::make_shared<Result<>>();
  const auto finish_probe = [this, result] {
    if (!*result) return HandleSyncFailure(result->error());
    sync_error_.reset();
    ResumeWrites();
  };
  executor_.Submit(IoLane::kBlob, {.work = [file_system = file_system_,
                                            result] { *result = WriteProbeFile(*file_system); },
                                   .completion = finish_probe,
                                   .byte_count = kBlockBytes,
                                   .sync_count = 1});
}

void BlobStore::StopStream(Stream& stream) {
  if (stream.file && stream.replacement_checksum) {
    executor_.Submit(IoLane::kBlob,
                     {.work = [file_system = file_system_,
                               file_name = FormatReplacementName(
                                   stream.id)] { std::ignore = file_system->Remove(file_name); },
                      .completion = [] {}});
  }
  stream.file = nullptr;
  stream.chunks.clear();
  stream.state.buffered_bytes = 0;
  if (std::exchange(stream.is_file_open, false)) --open_file_count_;
  std::erase_if(failed_streams_, [&](const StreamRef& failed) { return failed.get() == &stream; });
  ++version_;
}

}  // namespace coflow
