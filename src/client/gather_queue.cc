#include "client/gather_queue.h"

namespace coflow {
namespace {

// A burst may wait for half of a timeout. In an overload the wait is shorter than the one
// that the node's shedder keeps, which would otherwise shed for a queue that it does not control.
constexpr int kBurstWaitsPerTimeout = 2;
constexpr int kOverloadWaitsPerTimeout = 16;
constexpr size_t kMinOverloadWindowSize = 32;
constexpr double kMaxWeightFactor = 4;
constexpr double kWeightWindow = 1024;
constexpr Duration kSendIntervalLifetime = std::chrono::seconds(1);
constexpr Duration kMinRoomPollInterval = std::chrono::microseconds(250);
constexpr Duration kMaxRoomPollInterval = std::chrono::milliseconds(20);

}  // namespace

bool GatherQueue::ShouldRefuse(const GatherRequest& gather) {
  const size_t count = waiting_count_;
  const Time now = gather.deadline - gather.timeout;
  if (count == 0 && is_overloaded_ &&
      now - batch_time_.load() > gather.timeout / kOverloadWaitsPerTimeout) {
    is_overloaded_ = false;
  }
  if (count < (is_overloaded_ ? kMinOverloadWindowSize : kWindowSize)) return false;
  const Duration burst_wait = gather.timeout / kBurstWaitsPerTimeout;
  // The queue stays at the limit of the lowest weight, so gathers with a higher one are admitted.
  const double weight_factor = std::clamp(gather.weight / mean_weight_, 0.5, kMaxWeightFactor);
  const auto max_wait =
      is_overloaded_ ? gather.timeout * weight_factor / kOverloadWaitsPerTimeout : 1.0 * burst_wait;
  const Duration interval = now - batch_time_.load() > kSendIntervalLifetime
                                ? kInitialSendInterval
                                : send_interval_.load();
  if (interval * static_cast<int64_t>(count) <= max_wait &&
      now - oldest_time_.load() <= burst_wait) {
    return false;
  }
  if (!is_overloaded_) is_overloaded_ = true;
  return true;
}

void GatherQueue::RecordSubmission(Time now, bool was_sent) {
  if (was_sent) {
    ++unaccepted_sent_count_;
  } else if (waiting_count_++ == 0) {
    oldest_time_.store(now, std::memory_order_relaxed);
  }
}

void GatherQueue::RecordAcceptance(Time submission_time, bool was_sent) {
  if (!was_sent && entries_.empty()) oldest_time_.store(submission_time, std::memory_order_relaxed);
  --(was_sent ? unaccepted_sent_count_ : waiting_count_);
}

bool GatherQueue::TryTakeRoom() {
  if (!entries_.empty() || room_ == 0) return false;
  --room_;
  return true;
}

void GatherQueue::AddEntry(Time now, Entry entry) {
  if (entries_.empty()) {
    if (now - send_time_ > kSendIntervalLifetime) send_interval_ = kInitialSendInterval;
    sample_start_time_ = send_time_ = now;
    sample_count_ = 0;
  }
  const double weight = mean_weight_;
  mean_weight_.store(
      weight + (std::get<GatherRequest>(entry.request).weight - weight) / kWeightWindow,
      std::memory_order_relaxed);
  const uint64_t request_id = entry.request_id;
  entries_.emplace_hint(entries_.end(), request_id, std::move(entry));
  ++waiting_count_;
  has_entries_ = true;
}

bool GatherQueue::RemoveEntry(uint64_t request_id) {
  if (entries_.erase(request_id) == 0) return false;
  --waiting_count_;
  has_entries_ = !entries_.empty();
  return true;
}

GatherQueue::Batch GatherQueue::TakeBatch(Time now, size_t room, size_t max_count) {
  Batch batch;
  batch_time_ = now;
  if (is_overloaded_ && !entries_.empty()) {
    const Duration timeout = std::get<GatherRequest>(entries_.begin()->second.request).timeout;
    const size_t window_size =
        std::clamp<size_t>(timeout / kOverloadWaitsPerTimeout / send_interval_.load(),
                           kMinOverloadWindowSize, kWindowSize);
    room -= std::min(room, kWindowSize - window_size);
  }
  room = std::min(room, max_count);
  auto position = entries_.begin();
  for (; position != entries_.end(); ++position) {
    Entry& entry = position->second;
    auto& gather = std::get<GatherRequest>(entry.request);
    if (now >=
        std::min(entry.queue_time + gather.timeout / kBurstWaitsPerTimeout, gather.deadline)) {
      batch.refused_ids.push_back(entry.request_id);
    } else if (batch.due_entries.size() < room) {
      // The node would take this wait for a queue that its shedding can shorten.
      entry.age = std::max(gather.timeout - (gather.deadline - now), Duration::zero());
      gather.timeout -= entry.age;
      batch.due_entries.push_back(std::move(entry));
    } else {
      break;
    }
  }
  oldest_time_ = position != entries_.end() ? position->second.queue_time : now;
  entries_.erase(entries_.begin(), position);
  waiting_count_ -= batch.due_entries.size() + batch.refused_ids.size();
  has_entries_ = !entries_.empty();
  if (!batch.refused_ids.empty()) is_overloaded_ = true;
  room_ = room - batch.due_entries.size();
  if (!batch.due_entries.empty()) RecordSentGathers(now, batch.due_entries.size());
  return batch;
}

// A pause of either side is one sample, and so raises the estimate by half at most.
void GatherQueue::RecordSentGathers(Time now, size_t count) {
  send_time_ = now;
  if ((sample_count_ += count) < 2 * kMinOverloadWindowSize) return;
  const Duration interval = send_interval_;
  const Duration sample = (now - std::exchange(sample_start_time_, now)) /
                          static_cast<int64_t>(std::exchange(sample_count_, 0));
  send_interval_ = (interval + std::clamp(sample, interval / 2, 2 * interval) + Duration(2)) / 2;
}

Time GatherQueue::ComputeRetryTime(Time now) const {
  if (entries_.empty()) return kNever;
  return now + std::clamp((now - send_time_) / 8, kMinRoomPollInterval, kMaxRoomPollInterval);
}

void GatherQueue::Clear() {
  waiting_count_ -= entries_.size();
  entries_.clear();
  has_entries_ = false;
  room_ = kWindowSize;
}

}  // namespace coflow
