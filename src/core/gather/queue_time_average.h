// How long the calls of one service have recently waited for workers, over all hosts, as one lead
// has seen it. It tells a general overload from that of a few hosts.
#pragma once

#include <algorithm>

#include "coflow/types.h"
#include "core/gather/gather_tuning.h"

namespace coflow {

class QueueTimeAverage {
 public:
  // For each reply of a gather with `timeout` and `shard_count`.
  void AddSample(Duration queue_time, Duration timeout, uint32_t shard_count) {
    const double weight = 1.0 / shard_count;
    gather_count_ =
        std::min<double>(gather_count_ + weight, kGatherTuning.recovery.recent_gather_count);
    timeout_share_ += (1.0 * queue_time / timeout - timeout_share_) * weight / gather_count_;
  }

  // The mean wait, as a share of the timeout.
  [[nodiscard]] double GetTimeoutShare() const { return timeout_share_; }

 private:
  double gather_count_ = 0;
  double timeout_share_ = 0;
};

}  // namespace coflow
