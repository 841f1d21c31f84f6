#include "core/retention/copy_writer.h"

#include "core/retention/flow_storage.h"
#include "core/transfer/reassembly.h"

namespace coflow {
namespace {

// A blob is copied in chunks of this size, and one of them ahead of its grants.
constexpr uint64_t kCopyChunkBytes = kMaxLoggedFlowBytes;
constexpr size_t kMaxReadsPerDevice = 4;
// Above what the store may collect before it writes.
constexpr uint64_t kMaxBufferedCopyBytes = 12 << 20;
// The upper bounds of GetUnsyncedLimit.
constexpr uint64_t kMaxUnsyncedCopyBytes = 32 << 20;
constexpr uint64_t kMaxUnsyncedBulkCopyBytes = 2 << 20;
constexpr uint64_t kCopyRecordBytes = 128;
// The copies of a bulk coflow wait this long for others to share their sync.
constexpr Duration kBulkCopySyncDelay = 2ms;
constexpr uint64_t kCopySliceBytes = 2 << 20;

}  // namespace

bool CopyWriter::Job::IsBlob() const { return record.attempt.size > kMaxLoggedFlowBytes; }

CopyWriter::CopyWriter(NodeServices& services, LogWriter& log, CopyStore& copies,
                       Callback on_finished)
    : services_(services),
      log_(log),
      copies_(copies),
      on_finished_(std::move(on_finished)),
      poll_timer_(services.timers, [] {}) {}

void CopyWriter::ExtendCopy(CoflowKey key, const CopyRecord& record, const PayloadRef& source,
                            uint64_t granted_size, Time deadline) {
  const CopyId id = MakeCopyId(key, record.receiver, record.attempt);
  const auto [entry, is_new] = jobs_.try_emplace(id);
  Job& job = entry->second;
  if (is_new) {
    job.record = record;
    // With a reference count of its own, it expires with the last chunk, whoever else has `source`.
    job.source =
        job.IsBlob() ? PayloadRef(std::make_shared<PayloadRef>(source), source.get()) : source;
    job.deadline = deadline;
    job.group = copies_.CreateGroup();
  }
  const uint64_t due_size =
      std::min((granted_size / kCopyChunkBytes + 2) * kCopyChunkBytes, record.attempt.size);
  if (!is_new && due_size <= job.due_size) return;
  job.due_size = due_size;
  EnqueueIfDue(id, job);
  poll_timer_.SetIfEarlier(services_.now);
}

void CopyWriter::EnqueueIfDue(const CopyId& id, const Job& job) {
  if (!job.is_reading && (job.offset < job.due_size || !job.IsBlob())) {
    queues_[GetQueueKey(job)].jobs.emplace(job.deadline, id);
  }
}

void CopyWriter::CancelCopy(const CopyId& id) {
  const auto entry = jobs_.extract(id);
  if (entry.empty()) return;
  Job& job = entry.mapped();
  queues_[GetQueueKey(job)].jobs.erase({job.deadline, id});
  if (open_blobs_.erase(id) == 0) return;
  job.blob.reset();
  if (!job.source->IsOnDisk()) {
    pinned_sources_.emplace_back(job.source, job.record.attempt.size);
    pinned_source_bytes_ += job.record.attempt.size;
  }
  log_.GetStore().Drop(job.group);
  polled_blob_version_.reset();
}

bool CopyWriter::IsStalledSince(const CopyId& id, Time time) const {
  const auto job = jobs_.find(id);
  return job != jobs_.end() && std::ranges::any_of(reads_, [&](const SourceRead& pending) {
           return pending.queue_key == GetQueueKey(job->second) && pending.start_time <= time;
         });
}

void CopyWriter::FailCopy(const CopyId& id, bool is_source_changed) {
  CancelCopy(id);
  on_finished_(id, is_source_changed);
}

void CopyWriter::ForgetReleasedSources() {
  std::erase_if(pinned_sources_, [&](const auto& entry) {
    const bool is_released = entry.first.expired();
    if (is_released) pinned_source_bytes_ -= entry.second;
    return is_released;
  });
}

void CopyWriter::Poll() {
  ForgetReleasedSources();
  PollBlobs();
  FinishReads();
  if (!StartChunks()) poll_timer_.SetIfEarlier(services_.now + kSliceInterval);
  if (batch_.ids.empty()) return;
  FlushSharedRecord();
  Batch batch = std::exchange(batch_, {});
  const Duration sync_delay = unsynced_log_bytes_ < kEarlySyncBytes ? batch.sync_delay : 0s;
  log_.WaitUntilDurable(sync_delay, [this, batch = std::move(batch)] {
    unsynced_log_bytes_ -= batch.size;
    for (const CopyId& id : batch.ids) on_finished_(id, /*is_source_changed=*/false);
  });
}

void CopyWriter::PollBlobs() {
  if (open_blobs_.empty() && buffered_blob_bytes_ == 0) return;
  const uint64_t version = log_.GetStore().GetBlobVersion();
  if (std::exchange(polled_blob_version_, version) == version) return;
  buffered_blob_bytes_ = 0;
  for (auto next = open_blobs_.begin(); next != open_blobs_.end();) {
    const CopyId id = *next;
    Job& job = jobs_.at(id);
    const BlobState state = job.blob->GetState();
    buffered_blob_bytes_ += state.buffered_bytes;
    if (state.checksum == id.checksum) {
      open_blobs_.erase(id);
      AppendCopy(id, job, nullptr);
    } else if (state.checksum || state.is_lost) {
      FailCopy(id, /*is_source_changed=*/!state.is_lost);
    }
    next = open_blobs_.upper_bound(id);
  }
}

void CopyWriter::FinishReads() {
  for (SourceRead& pending : std::exchange(reads_, {})) {
    if (!pending.read->is_complete) {
      reads_.push_back(std::move(pending));
      continue;
    }
    --queues_[pending.queue_key].read_count;
    const auto found = jobs_.find(pending.id);
    if (found == jobs_.end() || found->second.group != pending.group) continue;
    found->second.is_reading = false;
    if (pending.read->bytes) {
      StoreChunk(pending.id, found->second, *pending.read->bytes);
    } else {
      FailCopy(pending.id);
    }
  }
}

bool CopyWriter::HasDiskRoom(const Job& job) const {
  if (job.IsBlob()) {
    return buffered_blob_bytes_ < kMaxBufferedCopyBytes &&
           pinned_source_bytes_ <= services_.options.memory_quota_bytes;
  }
  return unsynced_log_bytes_ < GetUnsyncedLimit(job.record.spec);
}

// The log is a FIFO queue, so its unsynced copies delay more urgent ones, and every commit of this
// host as a lead, a receiver or a witness. It gets only what keeps the copies ahead of the link.
// See journal/second-copies.md.
uint64_t CopyWriter::GetUnsyncedLimit(const CoflowSpec& spec) const {
  // The mean includes the time for these bytes, so a multiple of it could grow without limit.
  const Duration cycle_time = log_.GetSyncLatency() + 3 * log_.GetMinSyncLatency();
  const double link_bytes = std::chrono::duration<double>(cycle_time) /
                            services_.GetWireTime(kEarlySyncBytes) * kEarlySyncBytes;
  return std::clamp(static_cast<uint64_t>(link_bytes), kEarlySyncBytes,
                    IsBulk(spec) ? kMaxUnsyncedBulkCopyBytes : kMaxUnsyncedCopyBytes);
}

bool CopyWriter::StartChunks() {
  uint64_t slice_bytes = 0;
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    Queue& queue = entry->second;
    while (!queue.jobs.empty() && queue.read_count < kMaxReadsPerDevice) {
      const CopyId id = queue.jobs.begin()->second;
      Job& job = jobs_.at(id);
      if (!HasDiskRoom(job)) break;
      if (slice_bytes >= kCopySliceBytes) return false;
      queue.jobs.erase(queue.jobs.begin());
      slice_bytes += std::max(StartChunk(id, job), 4 * kCopySliceBytes / kSliceSize);
    }
    entry = queue.jobs.empty() && queue.read_count == 0 ? queues_.erase(entry) : std::next(entry);
  }
  return true;
}

uint64_t CopyWriter::StartChunk(const CopyId& id, Job& job) {
  const uint64_t size = std::min(kCopyChunkBytes, job.record.attempt.size - job.offset);
  const uint64_t offset = std::exchange(job.offset, job.offset + size);
  if (const Bytes bytes = job.source->GetResidentBytes(); size == 0 || !bytes.empty()) {
    // The log keeps a payload as its cache, so it must not get memory that belongs to the job.
    StoreChunk(id, job,
               job.IsBlob() ? PayloadSlicer(1).Slice(job.source, offset, size)
                            : MemoryPayload::Copy(bytes));
    return size;
  }
  const auto read = std::make_shared<PayloadRead>();
  read->payload = job.source;
  read->offset = offset;
  read->size = size;
  read->on_completion = [this] { poll_timer_.Set(services_.now); };
  job.is_reading = true;
  ++queues_[GetQueueKey(job)].read_count;
  reads_.push_back({id, job.group, GetQueueKey(job), read, services_.now});
  services_.environment.StartPayloadRead(read);
  return size;
}

void CopyWriter::StoreChunk(const CopyId& id, Job& job, PayloadRef chunk) {
  if (!job.IsBlob()) {
    if (ComputeChecksum(chunk->GetResidentBytes()) != id.checksum) return FailCopy(id);
    return AppendCopy(id, job, std::move(chunk));
  }
  if (open_blobs_.insert(id).second) {
    job.blob = log_.GetStore().OpenBlob(job.group, id.flow_id, job.record.attempt.size, 0);
  }
  buffered_blob_bytes_ += chunk->GetSize();
  job.blob->Append(std::move(chunk));
  EnqueueIfDue(id, job);
}

void CopyWriter::AppendCopy(const CopyId& id, Job& job, PayloadRef payload) {
  const uint64_t size = kCopyRecordBytes + (payload ? payload->GetSize() : 0);
  unsynced_log_bytes_ += size;
  batch_.size += size;
  batch_.ids.push_back(id);
  batch_.sync_delay =
      std::min(batch_.sync_delay, IsBulk(job.record.spec) ? kBulkCopySyncDelay : 0s);
  const auto& [spec, receiver, attempt, generation] = job.record;
  if (FlowStorage::CanBatch(attempt)) {
    if (shared_.key != id.key || shared_.record.receiver != receiver ||
        FlowStorage::IsBatchFull(shared_.payloads.size(), shared_.size + attempt.size)) {
      FlushSharedRecord();
    }
    shared_.key = id.key;
    shared_.record.spec = spec;
    shared_.record.receiver = receiver;
    shared_.record.attempts.push_back(attempt);
    shared_.payloads.push_back(std::move(payload));
    shared_.size += attempt.size;
  } else {
    copies_.AddCopy(id.key, job.record, job.group, std::move(payload));
  }
  jobs_.erase(id);
}

void CopyWriter::FlushSharedRecord() {
  auto& [key, record, payloads, size] = shared_;
  if (payloads.size() == 1) {
    copies_.AddCopy(key, {record.spec, record.receiver, record.attempts.front()},
                    copies_.CreateGroup(), std::move(payloads.front()));
  } else if (!payloads.empty()) {
    std::shared_ptr<MemoryPayload> buffer = MemoryPayload::Allocate(size);
    std::byte* next = buffer->GetMutableBytes().data();
    for (const PayloadRef& payload : payloads) {
      CopyBytes(payload->GetResidentBytes(), next);
      next += payload->GetSize();
    }
    copies_.AddBatch(key, record, std::move(buffer));
  }
  record.attempts.clear();
  payloads.clear();
  size = 0;
}

}  // namespace coflow
