#include "core/retention/flow_sink.h"

#include <fmt/format.h>

namespace coflow {
namespace {

// A restart loses at most this much of a blob, beyond what was not yet durable.
constexpr uint64_t kProgressIntervalBytes = 16 << 20;
constexpr uint64_t kMaxBufferedBlobBytes = 32 << 20;
constexpr uint64_t kMaxUnsyncedLogBytes = 64 << 20;
constexpr int kMaxSinkChecksumFailures = 3;
constexpr Duration kStalledBufferCheckInterval = 500ms;

}  // namespace

void SinkPool::Poll() {
  if (blob_sinks_.empty()) {
    buffered_blob_bytes_ = buffered_headroom_bytes_ = 0;
  } else if (std::exchange(polled_blob_version_, store_.GetBlobVersion()) !=
             store_.GetBlobVersion()) {
    buffered_blob_bytes_ = buffered_headroom_bytes_ = 0;
    for (auto entry = blob_sinks_.begin(); entry != blob_sinks_.end();) {
      const uint64_t number = entry->first;
      entry->second->PollBlob();
      entry = blob_sinks_.upper_bound(number);
    }
  }
  buffers_.drain.SetBacklog(services_, store_.GetUnsyncedBytes());
  // Failing writes raise the backlog, but those into the last free space would succeed.
  const bool is_space_low = store_.GetFlowWriteError() && !store_.GetWriteError();
  buffers_.takes_only_repairs = is_space_low;
  buffers_.is_paused = store_.GetUnsyncedBytes() >= kMaxUnsyncedLogBytes ||
                       (headroom_sink_count_ == 0 && is_space_low);
  // The bytes of the other blobs then wait for space.
  buffers_.is_streaming_paused =
      (is_space_low ? buffered_headroom_bytes_ : buffered_blob_bytes_) >= kMaxBufferedBlobBytes;
  if (!sinks_.empty() && !services_.memory.HasUnreservedRoom())
    eviction_timer_.SetIfEarlier(services_.now + kStalledBufferCheckInterval);
}

void SinkPool::FreeStalledBuffers() {
  for (FlowSink* sink : sinks_) sink->FreeBuffersIfStalled();
}

void FlowSink::OpenBlob(uint64_t resume_offset) {
  blob_ = preserves_blob_
              ? pool_.store_.ReplaceBlob(blob_group_, GetFlowId(), GetSize(), checksum_)
              : pool_.store_.OpenBlob(blob_group_, GetFlowId(), GetSize(), resume_offset);
  if (!needs_syncs_) blob_->DisableSyncs();
  if (can_use_headroom_) blob_->AllowHeadroom();
  if (uses_small_writes_) blob_->UseSmallWrites();
  blob_number_ = ++pool_.blob_count_;
  reported_size_ = resume_offset;
  pool_.blob_sinks_.emplace(blob_number_, this);
  pool_.polled_blob_version_.reset();
}

void FlowSink::CloseBlob() {
  if (!blob_) return;
  blob_.reset();
  pool_.blob_sinks_.erase(blob_number_);
  pool_.polled_blob_version_.reset();
}

void FlowSink::ResumeBlob(uint64_t durable_size) {
  Reset(durable_size);
  OpenBlob(durable_size);
}

void FlowSink::AcceptBytes(uint64_t offset, Bytes bytes) {
  if (GetSize() > 0 && AcceptData(offset, bytes) == 0) return;
  if (GetSize() > kMaxLoggedFlowBytes) {
    while (PayloadRef chunk = TakeChunk()) {
      if (!blob_) {
        HandleProgress(0);
        OpenBlob(0);
      }
      CountBufferedBytes(chunk->GetSize());
      blob_->Append(std::move(chunk));
    }
    return;
  }
  if (!IsReceived()) return;
  PayloadRef payload = GetSize() == 0 ? MemoryPayload::Allocate(0) : TakeChunk();
  if (ComputeChecksum(payload->GetResidentBytes()) != checksum_) {
    return ReceiveAgain(/*is_checksum_failure=*/true);
  }
  ++pool_.services_.metrics.flows_verified;
  HandleVerified(std::move(payload));
}

void FlowSink::CountBufferedBytes(uint64_t byte_count) {
  pool_.buffered_blob_bytes_ += byte_count;
  if (can_use_headroom_) pool_.buffered_headroom_bytes_ += byte_count;
}

void FlowSink::PollBlob() {
  const BlobState state = blob_->GetState();
  CountBufferedBytes(state.buffered_bytes);
  if (std::exchange(synced_size_, state.durable_bytes) < state.durable_bytes) HandleBlobSync();
  if (state.is_lost || (state.checksum && *state.checksum != checksum_)) {
    ReceiveAgain(/*is_checksum_failure=*/!state.is_lost);
  } else if (state.checksum) {
    CloseBlob();
    ++pool_.services_.metrics.flows_verified;
    HandleVerified(nullptr);
  } else if (needs_syncs_ && state.durable_bytes >= reported_size_ + kProgressIntervalBytes &&
             state.durable_bytes < GetSize()) {
    reported_size_ = state.durable_bytes;
    HandleProgress(reported_size_);
  }
}

void FlowSink::ReceiveAgain(bool is_checksum_failure) {
  NodeServices& services = pool_.services_;
  services.metrics.checksum_failures += is_checksum_failure;
  checksum_failure_count_ += is_checksum_failure;
  services.environment.LogWarning(
      fmt::format("flow {} from host {} {}", GetFlowId(), GetSender(),
                  is_checksum_failure ? "failed its checksum" : "lost its stored prefix"));
  CloseBlob();
  Reset();
  if (checksum_failure_count_ >= kMaxSinkChecksumFailures || GetSize() == 0)
    return HandleCorruption();
  Start(GetSender(), 0);
}

}  // namespace coflow
