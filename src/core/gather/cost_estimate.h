// What the lead of one gather knows about the time of its handlers, and when the senders need that.
//
// Senders plan their workers by each gather's cost, which can differ a hundredfold between queries.
// Without a hint from the caller, a few *sample* calls run ahead of the queues. The lead passes the
// mean of the first replies on to the other senders, but only while calls are waiting for workers.
// See journal/worker-scheduling.md.
#pragma once

#include "base/gather_requests.h"
#include "base/units.h"
#include "core/gather/queue_time_average.h"
#include "wire/gather_frames.h"

namespace coflow {

// Whether the call belongs to the sample. Senders decide that for themselves.
bool IsSampleCall(CoflowKey key, uint16_t shard_index, uint32_t shard_count);

class CostEstimate {
 public:
  CostEstimate(const GatherRequest& request, uint32_t shard_count, Duration rtt,
               QueueTimeAverage& queue_time);

  void AddReply(Duration handler_time, Duration queue_time);
  // A sender's plan has rejected the gather.
  void RecordRejection();
  // When to call HandleTimeout, or kNever.
  [[nodiscard]] Time GetTimeout() const { return sample_due_time_; }
  void HandleTimeout();
  // Returns true if the unfinished senders should be sent Get(), which it then counts as sent.
  bool TakeUpdate();

  [[nodiscard]] HandlerCost Get() const { return cost_; }

 private:
  void SetTime(Duration handler_time);

  const Duration timeout_;
  const uint32_t shard_count_;
  QueueTimeAverage& queue_time_;
  HandlerCost cost_;
  HandlerCost sent_cost_;
  Time sample_due_time_ = kNever;
  Duration handler_time_sum_{};
  uint32_t reply_count_ = 0;
  bool is_contended_;  // Calls of this gather probably wait for workers.
};

}  // namespace coflow
