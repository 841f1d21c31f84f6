#include "core/replication/change_stream.h"

#include "core/replication/witness.h"

namespace coflow {
namespace {

constexpr Duration kLazyChangeDelay = 200ms;
// A witness syncs within a second without being asked.
constexpr Duration kLazyAckTimeout = 1500ms;
// A backlog leaves in bursts that use a fraction of the link, since it is in the control queue.
constexpr size_t kChangeBurstBytes = 4096;
constexpr int kChangeBurstSpacing = 6;

}  // namespace

ChangeStream::ChangeStream(NodeServices& services, Transmitter& transmitter, Peers& peers,
                           const LogWriter& log, const FactTable& table, HostId owner,
                           HostId witness)
    : services_(services),
      transmitter_(transmitter),
      peers_(peers),
      log_(log),
      table_(table),
      owner_(owner),
      witness_(witness),
      send_timer_(services.timers, [this] { SendChanges(); }),
      retry_(peers, [this] { HandleTimeout(); }) {}

void ChangeStream::StartSession(uint64_t session) {
  session_ = session;
  changes_.clear();
  first_index_ = send_index_ = sync_index_ = durable_sequence_ = unsent_bytes_ = 0;
  window_size_ = kMaxWindowSize;
  send_timer_.Stop();
  retry_.Stop();
}

void ChangeStream::AppendChange(FactChange change) {
  const size_t size =
      BoundEncodedSize({.value = change.value ? change.value->GetResidentBytes() : Bytes()});
  changes_.push_back(std::move(change));
  unsent_bytes_ += size;
  const bool fills_frame = unsent_bytes_ + size > GetFactCapacity(transmitter_, witness_);
  send_timer_.SetIfEarlier(fills_frame ? std::max(services_.now, next_burst_time_)
                                       : services_.now + kLazyChangeDelay);
}

void ChangeStream::RequestSync(Duration sync_delay) {
  const uint64_t end_index = first_index_ + changes_.size();
  const Time sync_time = services_.now + sync_delay;
  if (changes_.empty() || (sync_index_ == end_index && sync_time_ <= sync_time)) return;
  sync_time_ = sync_index_ > send_index_ ? std::min(sync_time_, sync_time) : sync_time;
  const bool was_lazy = std::exchange(sync_index_, end_index) <= first_index_;
  send_timer_.SetIfEarlier(std::max(services_.now, next_burst_time_));
  if (was_lazy) AwaitAck();
}

// With nothing unsent, an empty frame carries the request for a sync.
void ChangeStream::SendChanges() {
  const uint64_t end_index =
      std::max(send_index_, first_index_ + std::min(changes_.size(), window_size_));
  const bool has_backlog = changes_.size() > std::min(window_size_, kMaxWindowSize / 2);
  if (send_index_ == end_index && (has_backlog || sync_index_ <= first_index_)) return;
  const size_t capacity = GetFactCapacity(transmitter_, witness_);
  size_t burst_size = 0;
  do {
    WitnessWriteFrame frame{owner_, session_, send_index_};
    frame.synced_version = table_.GetSyncedVersion();
    for (size_t size = 0; send_index_ < end_index; ++send_index_) {
      const FactChange& change = changes_[send_index_ - first_index_];
      const Fact fact{change.id, change.version,
                      change.value ? change.value->GetResidentBytes() : Bytes()};
      size += BoundEncodedSize(fact);
      if (size > capacity && !frame.changes.empty()) break;
      burst_size += BoundEncodedSize(fact);
      frame.changes.push_back(fact);
      frame.watermark = std::max(frame.watermark, change.watermark);
    }
    if (has_backlog) {
      frame.sync_delay = 1ms;
    } else if (sync_index_ > first_index_ && send_index_ >= sync_index_) {
      frame.sync_delay = std::max(sync_time_ - services_.now, Duration::zero());
    }
    transmitter_.Post(witness_, frame);
  } while (send_index_ < end_index && burst_size < kChangeBurstBytes);
  unsent_bytes_ = 0;
  if (send_index_ < end_index) {
    next_burst_time_ = services_.now + kChangeBurstSpacing * services_.GetWireTime(burst_size);
    send_timer_.Set(next_burst_time_);
  }
  if (!retry_.IsRunning()) AwaitAck();
}

void ChangeStream::AwaitAck() {
  if (sync_index_ <= first_index_) {
    return retry_.AwaitAnswer(witness_, kLazyAckTimeout, Urgency::kBackground);
  }
  retry_.AwaitAnswer(witness_,
                     std::max(sync_time_ - services_.now, Duration::zero()) +
                         transmitter_.GetRtt().GetRetransmissionTimeout() +
                         2 * log_.GetSyncLatency(),
                     Urgency{services_.now + services_.options.outcome_timeout});
}

void ChangeStream::HandleTimeout() {
  constexpr int kAttemptsBeforeMtuCheck = 3;
  // A check is skipped while the peer looks congested, so one request may not suffice.
  if (retry_.GetAttemptCount() >= kAttemptsBeforeMtuCheck) peers_.CheckPathMtu(witness_);
  send_index_ = first_index_;
  sync_index_ = first_index_ + changes_.size();
  SendChanges();
}

void ChangeStream::HandleAck(const WitnessAckFrame& frame) {
  if (frame.index < first_index_ || frame.index > first_index_ + changes_.size()) return;
  if (frame.result == WriteResult::kGap) {
    // A timeout shows no loss, since the witness's disk may be slow.
    window_size_ = std::max<size_t>(std::min(window_size_ / 2, changes_.size()), 1);
    send_index_ = std::min(send_index_, frame.index);
  } else {
    if (frame.index == first_index_) return;
    window_size_ = std::min<size_t>(window_size_ + frame.index - first_index_, kMaxWindowSize);
    for (; first_index_ < frame.index; ++first_index_, changes_.pop_front()) {
      durable_sequence_ = std::max(durable_sequence_, changes_.front().sequence);
    }
    send_index_ = std::max(send_index_, first_index_);
    if (changes_.empty()) window_size_ = kMaxWindowSize;
    retry_.Stop();
    if (std::max(send_index_, sync_index_) > first_index_) AwaitAck();
    if (send_timer_.IsSet()) return;
  }
  if (send_index_ < first_index_ + changes_.size()) {
    send_timer_.SetIfEarlier(std::max(services_.now, next_burst_time_));
  }
}

}  // namespace coflow
