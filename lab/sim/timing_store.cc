#include "sim/timing_store.h"

#include "base/error.h"
#include "base/xxh3.h"
#include "store/disk_store.h"

namespace coflow {
namespace {

constexpr uint64_t kRecordHeaderBytes = 32;
constexpr uint64_t kBlobSyncIntervalBytes = uint64_t{16} << 20;

}  // namespace

Result<> DigestPayload::Read(uint64_t offset, MutableBytes /*destination*/) const {
  return MakeError(ErrorCode::kUnavailable,
                   "the timing store keeps no blob bytes; read at offset {}", offset);
}

struct TimingStore::Blob {
  XXH3_state_t hash;
  uint64_t size = 0;
  uint64_t appended_bytes = 0;
  bool is_writing = false;
  bool needs_syncs = true;
  BlobState state;
};

class TimingStore::Writer final : public BlobWriter {
 public:
  Writer(TimingStore& store, std::shared_ptr<Blob> blob) : store_(store), blob_(std::move(blob)) {}

  void DisableSyncs() override { blob_->needs_syncs = false; }
  void Append(PayloadRef chunk) override {
    Bytes bytes = chunk->GetResidentBytes();
    std::vector<std::byte> copy;
    if (bytes.size() != chunk->GetSize()) {
      copy.resize(chunk->GetSize());
      blob_->state.is_lost |= !chunk->Read(0, copy);
      bytes = copy;
    }
    XXH3_64bits_update(&blob_->hash, bytes.data(), bytes.size());
    blob_->appended_bytes += bytes.size();
    blob_->state.buffered_bytes += bytes.size();
    store_.StartBlobWrite(blob_);
  }
  [[nodiscard]] BlobState GetState() const override { return blob_->state; }

 private:
  TimingStore& store_;
  std::shared_ptr<Blob> blob_;
};

PayloadRef TimingStore::Append(Group /*group*/, Bytes record, PayloadRef payload) {
  AppendBytes(record.size() + (payload ? payload->GetSize() : 0));
  return payload;
}

void TimingStore::Drop(Group group) {
  blobs_.erase(group);
  AppendBytes(0);
}

void TimingStore::AppendBytes(uint64_t byte_count) {
  ++appended_sequence_;
  unsynced_bytes_ += kRecordHeaderBytes + byte_count;
  if (is_flush_timer_set_) return;
  is_flush_timer_set_ = true;
  executor_.StartTimer(StoreOptions{}.flush_delay, [this] {
    is_flush_timer_set_ = false;
    RequestSync();
  });
}

void TimingStore::RequestSync() {
  requested_sequence_ = appended_sequence_;
  StartCommit();
}

void TimingStore::StartCommit() {
  if (is_committing_ || durable_sequence_ >= requested_sequence_) return;
  is_committing_ = true;
  auto completion = [this, sequence = appended_sequence_, byte_count = unsynced_bytes_] {
    is_committing_ = false;
    durable_sequence_ = sequence;
    unsynced_bytes_ -= byte_count;
    StartCommit();
  };
  executor_.Submit(IoLane::kLog,
                   {.completion = completion, .byte_count = unsynced_bytes_, .sync_count = 1});
}

std::unique_ptr<BlobWriter> TimingStore::OpenBlob(Group group, uint64_t name, uint64_t size,
                                                  uint64_t resume_offset) {
  auto blob = std::make_shared<Blob>();
  XXH3_64bits_reset(&blob->hash);
  blob->size = size;
  blob->state.is_lost = resume_offset != 0;
  blobs_[group][name] = blob;
  return std::make_unique<Writer>(*this, std::move(blob));
}

void TimingStore::StartBlobWrite(const std::shared_ptr<Blob>& blob) {
  const uint64_t byte_count = std::min(blob->state.buffered_bytes,
                                       are_blobs_yielding_ ? kYieldingBlobWriteBytes : UINT64_MAX);
  if (blob->is_writing || byte_count == 0) return;
  blob->is_writing = true;
  const uint64_t end = blob->appended_bytes - blob->state.buffered_bytes + byte_count;
  const bool has_sync = end == blob->size || end - blob->state.durable_bytes >=
                                                 (are_blobs_yielding_ ? kYieldingBlobWriteBytes / 2
                                                                      : kBlobSyncIntervalBytes);
  auto completion = [this, blob, byte_count, end, has_sync] {
    blob->is_writing = false;
    blob->state.buffered_bytes -= byte_count;
    if (has_sync) blob->state.durable_bytes = end;
    if (end == blob->size) blob->state.checksum = XXH3_64bits_digest(&blob->hash);
    ++blob_version_;
    StartBlobWrite(blob);
  };
  executor_.Submit(IoLane::kBlob, {.completion = completion,
                                   .byte_count = byte_count,
                                   .sync_count = has_sync && blob->needs_syncs});
}

PayloadRef TimingStore::GetBlob(Group group, uint64_t name, uint64_t size) {
  const std::shared_ptr<Blob>& blob = blobs_[group][name];
  return std::make_shared<DigestPayload>(size, blob ? blob->state.checksum : std::nullopt);
}

}  // namespace coflow
