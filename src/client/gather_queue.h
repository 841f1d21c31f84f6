// The gathers that a client has started and its node has no room for. The node gets only a short
// window of them, so that an overload forms its queue here, where a refusal costs least. See
// journal/client-overload.md.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>

#include "base/requests.h"
#include "base/units.h"

namespace coflow {

class GatherQueue {
 public:
  // Of the gathers that have been sent, and that the node has not read.
  static constexpr size_t kWindowSize = 256;

  struct Entry {
    uint64_t request_id = 0;
    Time queue_time;
    ClientRequest request;
    Duration age{};  // In a Batch, by how much its timeout has been shortened.
  };
  struct Batch {
    std::vector<Entry> due_entries;
    std::vector<uint64_t> refused_ids;  // They have waited for half of their timeout.
  };

  // These three run on any thread. Unless its submitter has sent it, a gather counts as waiting
  // until the loop's thread has accepted it, and then while it is in the queue.
  [[nodiscard]] bool ShouldRefuse(const GatherRequest& gather);
  void RecordSubmission(Time now, bool was_sent);
  // False if a new gather must pass through the loop's thread.
  [[nodiscard]] bool CanBypass() const {
    return !has_entries_ && waiting_count_ + unaccepted_sent_count_ < kWindowSize;
  }

  // The rest runs on the loop's thread.
  void RecordAcceptance(Time submission_time, bool was_sent);
  [[nodiscard]] bool IsEmpty() const { return entries_.empty(); }
  // True if a gather may be sent at once, with room that the last TakeBatch has left.
  bool TryTakeRoom();
  void AddEntry(Time now, Entry entry);
  // False unless the gather was in the queue.
  bool RemoveEntry(uint64_t request_id);
  // The node has room for `room` gathers of kWindowSize. An overload shortens the window.
  Batch TakeBatch(Time now, size_t room, size_t max_count);
  // Nothing reports that the node has read a gather, so call TakeBatch again by then.
  [[nodiscard]] Time ComputeRetryTime(Time now) const;
  void Clear();

 private:
  // Too low an estimate costs only the later refusal of a gather that has waited.
  static constexpr Duration kInitialSendInterval = std::chrono::microseconds(2);

  void RecordSentGathers(Time now, size_t count);

  std::atomic<size_t> waiting_count_ = 0;
  std::atomic<size_t> unaccepted_sent_count_ = 0;
  std::atomic<bool> has_entries_ = false;
  std::atomic<bool> is_overloaded_ = false;  // From a refusal until the queue stays empty.
  std::atomic<Time> batch_time_{};
  std::atomic<Time> oldest_time_{};                             // Of the waiting gathers.
  std::atomic<Duration> send_interval_ = kInitialSendInterval;  // While some wait.
  std::atomic<double> mean_weight_ = 1;

  absl::btree_map<uint64_t, Entry> entries_;  // By request id, which is their order.
  size_t room_ = kWindowSize;
  Time send_time_;
  Time sample_start_time_;
  size_t sample_count_ = 0;
};

}  // namespace coflow
