#include "core/retention/flow_writer.h"

#include <fmt/format.h>

namespace coflow {
namespace {

// A restart loses at most this much of a blob, beyond what was not yet durable.
constexpr uint64_t kProgressIntervalBytes = 16 << 20;
constexpr uint64_t kEarlySyncBytes = 256 << 10;
constexpr uint64_t kMaxBufferedBlobBytes = 32 << 20;
// Above this size, a copy into a batch costs more than a record.
constexpr uint64_t kMaxBatchedFlowBytes = 16 << 10;
constexpr uint64_t kMaxBatchBytes = 128 << 10;
constexpr size_t kMaxBatchFlowCount = 512;

FlowRecord MakeFlowRecord(const InboundFlow& flow, uint64_t durable_size) {
  return {flow.id, flow.sender, flow.size, flow.checksum, durable_size, flow.sender_boot_id};
}

}  // namespace

void FlowWriter::LogCoflow(InboundCoflow& coflow) {
  coflow.is_logged = true;
  context_.AppendRecord(coflow.GetGroup(),
                        InboundRecord{coflow.view->spec, coflow.outcome.ToEvidence(),
                                      coflow.manifest, coflow.was_reported});
}

PayloadRef FlowWriter::LogFlow(InboundFlow& flow, uint64_t durable_size, PayloadRef payload) {
  if (!flow.coflow.is_logged) LogCoflow(flow.coflow);
  flow.logged_size = durable_size;
  return context_.AppendRecord(flow.coflow.GetGroup(), MakeFlowRecord(flow, durable_size),
                               std::move(payload));
}

void FlowWriter::OpenBlob(InboundFlow& flow, uint64_t resume_offset) {
  flow.blob = context_.store.OpenBlob(flow.coflow.GetGroup(), flow.id, flow.size, resume_offset);
  blob_flows_.push_back(&flow);
  has_new_blob_ = true;
}

void FlowWriter::Advance(InboundFlow& flow) {
  if (flow.is_stored) return;
  const bool is_accepting = flow.coflow.IsAccepting();
  if (flow.size > kMaxLoggedFlowBytes) {
    while (PayloadRef chunk = is_accepting ? flow.transfer.TakeChunk() : nullptr) {
      if (!flow.blob) {
        LogFlow(flow, 0, nullptr);
        OpenBlob(flow, 0);
      }
      buffered_bytes_ += chunk->GetSize();
      flow.blob->Append(std::move(chunk));
    }
    return;
  }
  if (!flow.IsReceived() || !is_accepting) return;
  PayloadRef payload = flow.size == 0 ? MemoryPayload::Allocate(0) : flow.transfer.TakeChunk();
  if (CanBatch(flow)) return StoreInBatch(flow, payload->GetResidentBytes());
  if (!Verify(flow, payload->GetResidentBytes())) return;
  flow.payload = LogFlow(flow, flow.size, std::move(payload));
  SyncEarly();
  MarkStored(flow);
}

bool FlowWriter::Verify(InboundFlow& flow, Bytes bytes) {
  if (ComputeChecksum(bytes) != flow.checksum) {
    Reset(flow, /*is_checksum_failure=*/true);
    return false;
  }
  ++context_.metrics.flows_verified;
  return true;
}

// Syncing as the flows arrive leaves little for the sync that the deadline waits for.
void FlowWriter::SyncEarly() {
  if (context_.store.GetUnsyncedBytes() >= kEarlySyncBytes) context_.store.RequestSync();
}

// Only a short coflow before its outcome has batches, so none stays open for long.
bool FlowWriter::CanBatch(const InboundFlow& flow) {
  const InboundCoflow& coflow = flow.coflow;
  return flow.size <= kMaxBatchedFlowBytes && coflow.IsAccepting() && coflow.IsRunning() &&
         !IsBulk(coflow.view->spec);
}

void FlowWriter::StoreInBatch(InboundFlow& flow, Bytes bytes) {
  if (!Verify(flow, bytes)) return;
  InboundCoflow& coflow = flow.coflow;
  std::vector<FlowRecord>& records = coflow.open_batch.flows;
  if (coflow.open_buffer && (coflow.open_size + flow.size > coflow.open_buffer->GetSize() ||
                             records.size() == kMaxBatchFlowCount)) {
    FlushBatch(coflow);
    SyncEarly();
  }
  if (!coflow.open_buffer) {
    // The other flows are assumed to resemble the announced ones; wire bytes add a margin.
    const size_t flow_count =
        std::min(coflow.list.size() - coflow.stored.flow_count, kMaxBatchFlowCount);
    const uint64_t expected_size =
        coflow.GetAnnouncedWork().wire_bytes / coflow.flows.size() * flow_count;
    coflow.open_buffer =
        MemoryPayload::Allocate(std::clamp(expected_size, flow.size, kMaxBatchBytes));
    allocated_bytes_ += coflow.open_buffer->GetSize();
    records.reserve(flow_count);
  }
  CopyBytes(bytes, coflow.open_buffer->GetMutableBytes().data() + coflow.open_size);
  flow.batch_index = coflow.batches.size();
  flow.batch_offset = coflow.open_size;
  coflow.open_size += flow.size;
  records.push_back(MakeFlowRecord(flow, flow.size));
  MarkStored(flow);
}

void FlowWriter::FlushBatch(InboundCoflow& coflow) {
  if (!coflow.open_buffer) return;
  if (!coflow.is_logged) LogCoflow(coflow);
  std::shared_ptr<MemoryPayload> buffer = coflow.open_buffer;
  DiscardBatch(coflow);
  buffer->Truncate(std::exchange(coflow.open_size, 0));
  coflow.batches.push_back(
      context_.AppendRecord(coflow.GetGroup(), coflow.open_batch, std::move(buffer)));
  coflow.open_batch.flows.clear();
}

void FlowWriter::DiscardBatch(InboundCoflow& coflow) {
  if (coflow.open_buffer) allocated_bytes_ -= std::exchange(coflow.open_buffer, nullptr)->GetSize();
}

void FlowWriter::Restore(InboundFlow& flow, uint64_t durable_size, PayloadRef payload,
                         bool trust_blob) {
  flow.transfer.Reset(durable_size);
  flow.logged_size = durable_size;
  if (flow.size <= kMaxLoggedFlowBytes) {
    flow.payload = payload ? std::move(payload) : MemoryPayload::Allocate(0);
    MarkStored(flow);
  } else if (durable_size == flow.size && trust_blob) {
    MarkStored(flow);
  } else if (durable_size > 0) {
    OpenBlob(flow, durable_size);
  }
}

PayloadRef FlowWriter::GetPayload(const InboundFlow& flow, PayloadSlicer& slicer) const {
  if (flow.batch_index != InboundFlow::kNoBatch) {
    return slicer.Slice(flow.coflow.batches[flow.batch_index], flow.batch_offset, flow.size);
  }
  if (flow.size <= kMaxLoggedFlowBytes) return flow.payload;
  return context_.store.GetBlob(flow.coflow.GetGroup(), flow.id, flow.size);
}

void FlowWriter::MarkStored(InboundFlow& flow) {
  flow.is_stored = true;
  ++flow.coflow.stored.flow_count;
  flow.coflow.stored.digest += ComputeFingerprint(flow.id, flow.checksum);
  callbacks_.on_stored(flow);
}

void FlowWriter::Abandon(InboundFlow& flow) {
  if (flow.blob) {
    buffered_bytes_ -= std::min(buffered_bytes_, flow.blob->GetState().buffered_bytes);
    flow.blob.reset();
    std::erase(blob_flows_, &flow);
  }
  flow.transfer.Reset(0);
}

void FlowWriter::Reset(InboundFlow& flow, bool is_checksum_failure) {
  if (is_checksum_failure) {
    ++context_.metrics.checksum_failures;
    ++flow.checksum_failure_count;
  }
  context_.environment.LogWarning(
      fmt::format("flow {} of coflow {} from host {} {}; receiving it again", flow.id,
                  flow.coflow.view->spec.id, flow.sender,
                  is_checksum_failure ? "failed its checksum" : "lost its stored prefix"));
  Abandon(flow);
  callbacks_.on_reset(flow);
}

void FlowWriter::Poll() {
  if (blob_flows_.empty()) buffered_bytes_ = 0;
  const uint64_t version = context_.store.GetBlobVersion();
  if (blob_flows_.empty() || (version == blob_version_ && !has_new_blob_)) return;
  blob_version_ = version;
  has_new_blob_ = false;
  uint64_t buffered_bytes = 0;
  // Backwards, because a finished flow leaves the list.
  for (size_t index = blob_flows_.size(); index-- > 0;) {
    InboundFlow& flow = *blob_flows_[index];
    const BlobState state = flow.blob->GetState();
    buffered_bytes += state.buffered_bytes;
    if (state.is_lost || (state.checksum && *state.checksum != flow.checksum)) {
      Reset(flow, /*is_checksum_failure=*/!state.is_lost);
    } else if (state.checksum) {
      flow.blob.reset();
      blob_flows_.erase(blob_flows_.begin() + index);
      ++context_.metrics.flows_verified;
      LogFlow(flow, flow.size, nullptr);
      MarkStored(flow);
    } else if (state.durable_bytes >= flow.logged_size + kProgressIntervalBytes &&
               state.durable_bytes < flow.size) {
      LogFlow(flow, state.durable_bytes, nullptr);
      context_.store.RequestSync();
    }
  }
  buffered_bytes_ = buffered_bytes;
}

bool FlowWriter::CanWriteBlobs() const { return buffered_bytes_ < kMaxBufferedBlobBytes; }

}  // namespace coflow
