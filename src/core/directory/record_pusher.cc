#include "core/directory/record_pusher.h"

namespace coflow {
namespace {

constexpr int kBurstBatchCount = 16;
// A larger backlog continues after kBacklogInterval.
constexpr size_t kMaxBatchBytes = 8 << 10;
constexpr Duration kBacklogInterval = 10ms;
constexpr Duration kReplayTime = 1s;
constexpr size_t kMaxReplayCount = 256;
// Older changes are left to the comparison of digests.
constexpr size_t kMaxLogSize = 1 << 16;

}  // namespace

// All hosts use up their credit at the same time. If it were equal, they would then send in step,
// and a change would wait for a whole interval at each of them.
RecordPusher::RecordPusher(NodeServices& services, RecordStore& store, RecordTransport& transport,
                           std::function<void()> on_push)
    : services_(services),
      store_(store),
      transport_(transport),
      on_push_(std::move(on_push)),
      max_credit_(kBurstBatchCount * kPushInterval +
                  Duration(services.options.boot_id % kPushInterval.count())) {}

void RecordPusher::QueueRecord(HostId host, HostId source) {
  StoredRecord& record = *store_.Find(host);
  if (record.log_position != 0) return;
  record.log_position = GetEndPosition();
  log_.push_back({services_.now, host, source});
  if (log_.size() > kMaxLogSize) {
    log_.pop_front();
    ++first_position_;
  }
  ScheduleBatch();
}

uint64_t RecordPusher::FindReplayPosition() const {
  size_t replay_count = 0;
  while (replay_count < std::min(log_.size(), kMaxReplayCount) &&
         log_[log_.size() - 1 - replay_count].time > services_.now - kReplayTime) {
    ++replay_count;
  }
  return GetEndPosition() - replay_count;
}

void RecordPusher::HandleRestart(HostId peer) {
  const auto successor = std::ranges::find(successors_, peer, &Successor::host);
  if (successor == successors_.end()) return;
  successor->next_position = std::min(successor->next_position, FindReplayPosition());
  if (successor->next_position < GetEndPosition()) ScheduleBatch();
}

void RecordPusher::SetSuccessors(const GossipRings::Neighbours& successors) {
  // A backlog that was meant for a previous successor goes to the new one.
  uint64_t position = FindReplayPosition();
  for (const Successor& successor : successors_)
    position = std::min(position, successor.next_position);
  size_t displaced_count = 0;
  for (Successor& successor : successors_) {
    if (std::ranges::count(successors, successor.host) > 0) {
      successor.expiry = kNever;
    } else if (store_.IsLive(successor.host) && successor.expiry > services_.now &&
               ++displaced_count <= kRingCount) {
      successor.expiry = std::min(successor.expiry, services_.now + kReplayTime);
    } else {
      successor.expiry = services_.now;
    }
  }
  RemoveExpiredSuccessors();
  for (const HostId host : successors) {
    if (std::ranges::count(successors_, host, &Successor::host) == 0)
      successors_.push_back({host, position});
  }
  if (position < GetEndPosition()) ScheduleBatch();
}

void RecordPusher::RemoveExpiredSuccessors() {
  std::erase_if(successors_, [&](const Successor& item) { return item.expiry <= services_.now; });
}

void RecordPusher::PostRecord(HostId host) {
  RecordTransport::SentSize sent;
  for (const Successor& successor : successors_)
    transport_.PostRecord(successor.host, host, *store_.Find(host), sent);
}

bool RecordPusher::IsBatching() const {
  return full_credit_time_ > services_.now + kBurstBatchCount / 2 * kPushInterval;
}

void RecordPusher::ScheduleBatch() {
  if (!timer_.IsSet()) timer_.Set(std::max(services_.now, full_credit_time_ - max_credit_));
}

void RecordPusher::SendBatch() {
  full_credit_time_ =
      std::clamp(full_credit_time_, services_.now, services_.now + max_credit_) + kPushInterval;
  RemoveExpiredSuccessors();
  uint64_t min_position = GetEndPosition();
  for (auto& [peer, position, expiry] : successors_) {
    RecordTransport::SentSize sent;
    for (position = std::max(position, first_position_);
         position < GetEndPosition() && sent.byte_count < kMaxBatchBytes; ++position) {
      const Change& change = log_[position - first_position_];
      const StoredRecord* record = store_.Find(change.host);
      if (record != nullptr && record->log_position == position &&
          (peer != change.source || peer == change.host)) {
        transport_.PostRecord(peer, change.host, *record, sent);
      }
    }
    min_position = std::min(min_position, position);
  }
  for (; first_position_ < min_position && log_.size() > kMaxReplayCount; ++first_position_)
    log_.pop_front();
  if (min_position < GetEndPosition()) timer_.Set(services_.now + kBacklogInterval);
  on_push_();
}

}  // namespace coflow
