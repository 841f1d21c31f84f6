#include "core/retention/flow_storage.h"

namespace coflow {
namespace {

// Above this size, a copy into a batch costs more than a record.
constexpr uint64_t kMaxBatchedFlowBytes = 16 << 10;
constexpr uint64_t kMaxBatchBytes = 128 << 10;
constexpr size_t kMaxBatchFlowCount = 512;

}  // namespace

uint32_t FlowStorage::RestorePayload(PayloadRef payload) {
  payloads_.push_back(payload ? std::move(payload) : MemoryPayload::Allocate(0));
  return payloads_.size() - 1;
}

void FlowStorage::RestoreProgress(const FlowRecord& record) {
  if (record.durable_size < record.attempt.size) {
    restored_progress_[record.attempt.flow_id] = record;
  } else {
    restored_progress_.erase(record.attempt.flow_id);
  }
}

template <typename Message>
PayloadRef FlowStorage::AppendRecord(const Message& record, PayloadRef payload) {
  if (!std::exchange(is_logged_, true)) log_.AppendRecord(group_, SpecRecord{spec_});
  payload = log_.AppendRecord(group_, record, std::move(payload));
  // Syncing as the flows arrive leaves little for the sync that the deadline waits for. A
  // recomputable coflow waits for none, but a backlog would look like a slow disk to its port.
  if (log_.GetStore().GetUnsyncedBytes() >= kEarlySyncBytes) log_.GetStore().RequestSync();
  return payload;
}

uint64_t FlowStorage::GetVersion(FlowId flow_id) const {
  const auto found = versions_.find(flow_id);
  return found == versions_.end() ? 0 : found->second;
}

void FlowStorage::AdvanceVersion(FlowId flow_id) {
  if (const auto found = versions_.find(flow_id); found != versions_.end()) ++found->second;
}

bool FlowStorage::CanBatch(const Attempt& attempt) { return attempt.size <= kMaxBatchedFlowBytes; }

bool FlowStorage::IsBatchFull(size_t flow_count, uint64_t size) {
  return flow_count >= kMaxBatchFlowCount || size > kMaxBatchBytes;
}

FlowLocation FlowStorage::AddToBatch(const Attempt& attempt, HostId sender, Bytes bytes,
                                     size_t flow_count) {
  AdvanceVersion(attempt.flow_id);
  if (batch_ && (batch_->size + bytes.size() > batch_->buffer->GetSize() ||
                 batch_->record.flows.size() == kMaxBatchFlowCount)) {
    FlushBatch();
  }
  if (!batch_) {
    // The other flows are assumed to resemble this one, with a margin.
    constexpr uint64_t kMarginBytes = 256;
    flow_count = std::clamp<size_t>(flow_count, 1, kMaxBatchFlowCount);
    const uint64_t size = bytes.size() + (flow_count - 1) * (bytes.size() + kMarginBytes);
    batch_ = std::make_unique<Batch>(*this);
    batch_->flush_timer.SetLazily(services_.now + kBulkTimeout);
    batch_->buffer = MemoryPayload::Allocate(std::min(size, kMaxBatchBytes));
    batch_->record_index = payloads_.size();
    batch_->record.flows.reserve(flow_count);
    payloads_.emplace_back();
  }
  const FlowLocation location{batch_->record_index, batch_->size};
  CopyBytes(bytes, batch_->buffer->GetMutableBytes().data() + batch_->size);
  batch_->size += bytes.size();
  batch_->record.flows.push_back({attempt, sender, attempt.size});
  return location;
}

void FlowStorage::FlushBatch() {
  const std::unique_ptr<Batch> batch = std::move(batch_);
  if (!batch) return;
  batch->buffer->Truncate(batch->size);
  payloads_[batch->record_index] = AppendRecord(batch->record, std::move(batch->buffer));
}

FlowLocation FlowStorage::AddFlow(const Attempt& attempt, HostId sender, PayloadRef payload) {
  AdvanceVersion(attempt.flow_id);
  const bool is_blob = payload == nullptr;
  payload = AppendRecord(FlowRecord{attempt, sender, attempt.size}, std::move(payload));
  return is_blob ? FlowLocation{} : FlowLocation{RestorePayload(std::move(payload))};
}

void FlowStorage::LogMissingFlows(const MissingFlowList& list) {
  AppendRecord(FlowListRecord{}, MemoryPayload::Copy(Encode(list)));
}

void FlowStorage::LogProgress(const Attempt& attempt, HostId sender, uint64_t durable_size) {
  AdvanceVersion(attempt.flow_id);
  AppendRecord(FlowRecord{attempt, sender, durable_size}, nullptr);
  if (durable_size > 0) log_.GetStore().RequestSync();
}

void FlowStorage::LogHolder(const Attempt& attempt, HostId holder) {
  AppendRecord(FlowRecord{attempt, holder, attempt.size}, nullptr);
  log_.GetStore().RequestSync();
}

void FlowStorage::LogSuspect(const Attempt& attempt) {
  AppendRecord(FlowRecord{attempt, services_.options.host, 0}, nullptr);
  log_.GetStore().RequestSync();
}

void FlowStorage::LogIntact(const Attempt& attempt) {
  AppendRecord(
      IntactRecord{{group_.key, services_.options.host, attempt.flow_id, attempt.checksum}},
      nullptr);
}

void FlowStorage::LogMissingFlowReleases(std::vector<FlowId> flow_ids) {
  if (!flow_ids.empty()) AppendRecord(MissingFlowReleaseRecord{std::move(flow_ids)}, nullptr);
}

uint64_t FlowStorage::TakeProgress(const Attempt& attempt) {
  const auto entry = restored_progress_.extract(attempt.flow_id);
  return entry && entry.mapped().attempt == attempt ? entry.mapped().durable_size : 0;
}

PayloadRef FlowStorage::GetPayload(const ManifestFlow& flow, PayloadSlicer& slicer) {
  COFLOW_CHECK(flow.state == FlowState::kStored || versions_.contains(flow.attempt.flow_id));
  const Attempt& attempt = flow.attempt;
  if (flow.location.record_index == FlowLocation::kBlob) {
    return log_.GetStore().GetBlob(group_, attempt.flow_id, attempt.size);
  }
  if (!payloads_.at(flow.location.record_index)) FlushBatch();
  const PayloadRef& payload = payloads_[flow.location.record_index];
  return payload->GetSize() == attempt.size
             ? payload
             : slicer.Slice(payload, flow.location.offset, attempt.size);
}

void FlowStorage::DropFlows() {
  if (std::exchange(is_logged_, false)) log_.GetStore().Drop(group_);
  payloads_ = std::vector<PayloadRef>();
  batch_.reset();
  restored_progress_.clear();
}

}  // namespace coflow
