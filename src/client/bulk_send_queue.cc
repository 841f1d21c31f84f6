#include "client/bulk_send_queue.h"

#include <algorithm>
#include <utility>

#include "base/spec.h"
#include "ipc/payloads.h"

namespace coflow {
namespace {

constexpr Duration kQueryMemory = std::chrono::seconds(1);
// Twice what the socket holds, so the write ends only once the node has read half of a burst.
constexpr uint64_t kBulkBurstBytes = 2 << 20;
// About what a request costs the node, beyond its payload.
constexpr uint64_t kRequestCostBytes = 4 << 10;
constexpr int kPausePerWriteTime = 15;
// The pause after a burst is at most this share of the timeout, times the burst's share of the
// queued bytes. The pauses of 1 GB then take at most 14% of the timeout.
constexpr double kMaxPauseTimeoutShare = 0.02;

bool IsQueryRequest(const ClientRequest& request) {
  const CoflowSpec* spec = FindSpec(request);
  return spec != nullptr ? !IsBulk(*spec) : IsGatherMessage(request);
}

}  // namespace

void BulkSendQueue::RecordRequest(Time now, const ClientRequest& request) {
  if (IsQueryRequest(request)) query_time_.store(now, std::memory_order_relaxed);
}

bool BulkSendQueue::ShouldQueue(Time now, const ClientRequest& request) const {
  // A PendingReleaseRequest has no id, and only announces a later request.
  if (has_entries_)
    return !IsQueryRequest(request) && !std::holds_alternative<PendingReleaseRequest>(request);
  const auto* send = std::get_if<SendRequest>(&request);
  return send != nullptr && IsBulk(send->spec) &&
         query_time_.load(std::memory_order_relaxed) > now - kQueryMemory;
}

void BulkSendQueue::AddRequest(uint64_t request_id, const ClientRequest& request) {
  Entry entry{request_id, kRequestCostBytes, kMaxTimeout};
  if (const auto* send = std::get_if<SendRequest>(&request)) {
    // A larger payload is passed as a descriptor.
    if (send->payload->GetSize() <= ipc::kMaxInlineBytes) entry.size += send->payload->GetSize();
    entry.timeout = send->spec.timeout;
    entry.is_send = true;
  }
  entries_.push_back(entry);
  queued_bytes_ += entry.size;
  has_entries_ = true;
}

void BulkSendQueue::EndBurst(Time now) {
  if (const std::optional<Time> start_time = std::exchange(burst_start_time_, std::nullopt))
    next_time_ = now + std::min(kPausePerWriteTime * (now - *start_time), max_pause_);
}

std::vector<uint64_t> BulkSendQueue::TakeBurst(Time now) {
  std::vector<uint64_t> request_ids;
  if (entries_.empty() || now < next_time_) return request_ids;
  uint64_t burst_bytes = 0;
  Duration timeout = kMaxTimeout;
  for (; !entries_.empty() && burst_bytes < kBulkBurstBytes; entries_.pop_front()) {
    request_ids.push_back(entries_.front().request_id);
    burst_bytes += entries_.front().size;
    timeout = std::min(timeout, entries_.front().timeout);
  }
  const double burst_share = static_cast<double>(burst_bytes) / static_cast<double>(queued_bytes_);
  max_pause_ = std::chrono::duration_cast<Duration>(timeout * kMaxPauseTimeoutShare * burst_share);
  queued_bytes_ -= burst_bytes;
  has_entries_ = !entries_.empty();
  burst_start_time_ = now;
  return request_ids;
}

void BulkSendQueue::MoveSendsToEnd() {
  std::stable_partition(entries_.begin(), entries_.end(),
                        [](const Entry& entry) { return !entry.is_send; });
}

void BulkSendQueue::Clear() {
  entries_.clear();
  queued_bytes_ = 0;
  has_entries_ = false;
  burst_start_time_.reset();
}

}  // namespace coflow
