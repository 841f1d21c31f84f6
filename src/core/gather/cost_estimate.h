// What the lead of one gather knows about the time of its handlers, and when the senders need that.
//
// Senders plan their workers by each gather's cost, which can differ a hundredfold between queries.
// Without a hint from the caller, a few *sample* calls run ahead of the queues. If one outruns the
// usual time while other calls wait, the lead passes the cost on to all senders. The other gathers
// are unlikely victims, so only a sender that rejects one is told its cost. See
// journal/worker-scheduling.md.
#pragma once

#include "base/gather_requests.h"
#include "wire/gather_frames.h"

namespace coflow {

// Whether the call belongs to the sample. Senders decide that for themselves.
bool IsSampleCall(CoflowKey key, uint16_t shard_index, uint32_t shard_count);

class CostEstimate {
 public:
  CostEstimate(const GatherRequest& request, uint32_t shard_count);

  void AddReply(uint16_t shard_index, Duration handler_time);
  // A sample call has run for `handler_time`, and still runs.
  void AddOverrun(uint16_t shard_index, Duration handler_time);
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

  const uint32_t shard_count_;
  HandlerCost cost_;
  HandlerCost sent_cost_;
  absl::InlinedVector<Observation, 4> observations_;
  uint32_t reply_count_ = 0;
  bool has_overrun_ = false;
};

}  // namespace coflow
