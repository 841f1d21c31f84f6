// What the lead of one gather knows about the time of its handlers, and when the senders need that.
//
// Senders plan their workers by each gather's cost, which can differ a hundredfold between queries.
// Without a hint from the caller, a few *sample* calls run ahead of the queues. The lead passes the
// mean of the first replies on to the other senders, but only while calls are waiting for workers.
// See journal/worker-scheduling.md.
#pragma once

#include "base/gather_requests.h"
#include "core/gather/queue_time_average.h"
#include "wire/gather_frames.h"

namespace coflow {

// Whether the call belongs to the sample. Senders decide that for themselves.
bool IsSampleCall(CoflowKey key, uint16_t shard_index, uint32_t shard_count);

class CostEstimate {
 public:
  CostEstimate(const GatherRequest& request, uint32_t shard_count, QueueTimeAverage& queue_time);

  void AddReply(uint16_t shard_index, Duration handler_time, Duration queue_time);
  // A sample call has run for `handler_time`, and still runs.
  void AddOverrun(uint16_t shard_index, Duration handler_time);
  // A sender's plan has rejected the gather.
  void RecordRejection() { is_contended_ = true; }
  // Returns true if the unfinished senders should be sent Get(), which it then counts as sent.
  bool TakeUpdate();

  [[nodiscard]] HandlerCost Get() const { return cost_; }

 private:
  struct Observation {
    uint16_t shard_index;
    Duration handler_time;
  };

  [[nodiscard]] uint32_t GetQuorum() const;
  void AddObservation(Observation observation);

  const Duration timeout_;
  const uint32_t shard_count_;
  QueueTimeAverage& queue_time_;
  HandlerCost cost_;
  HandlerCost sent_cost_;
  absl::InlinedVector<Observation, 4> observations_;
  uint32_t reply_count_ = 0;
  bool is_contended_;  // Calls of this gather probably wait for workers.
};

}  // namespace coflow
