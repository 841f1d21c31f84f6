// Measures the rate of a consumer of received bytes, such as a disk, from its backlog.
//
// A consumer that works in batches has a fixed latency for each, so small batches understate its
// rate. Only batches that take several times as long as the shortest one show a limit. See
// journal/measured-capacity.md.
#pragma once

#include "core/services.h"

namespace coflow {

class DrainMeter {
 public:
  // Call for the bytes that the consumer is about to get.
  void NoteReceived(uint64_t size) { received_bytes_ += size; }
  // Call in every Poll, with the bytes that the consumer has taken and not yet finished.
  void SetBacklog(const NodeServices& services, uint64_t backlog_bytes);

  // The consumer's time for `size` bytes, or zero unless it has recently been the limit.
  [[nodiscard]] Duration GetTime(uint64_t size) const {
    return Duration(static_cast<int64_t>(size * nanoseconds_per_byte_));
  }
  [[nodiscard]] Duration GetBacklogTime() const { return GetTime(backlog_bytes_); }
  // More bytes would only wait for the consumer, where they cannot be reordered.
  [[nodiscard]] bool IsFull() const;
  // Reports a disk as the ingress bottleneck, if the consumer is slower than the gauges say.
  void LimitIngressGauges(NodeMetrics& metrics) const;

 private:
  void AddBatch(Time now, uint64_t size, Duration time);

  uint64_t backlog_bytes_ = 0;
  uint64_t received_bytes_ = 0;  // Since the last SetBacklog.
  Time batch_start_time_;
  bool was_backlogged_ = false;       // At that time.
  Duration batch_start_busy_time_{};  // NodeServices::busy_time at that time.
  Duration min_batch_time_ = 50ms;
  // Sums over the recent long batches, with exponential forgetting.
  double busy_nanoseconds_ = 0;
  double drained_bytes_ = 0;
  uint32_t batch_count_ = 0;
  double nanoseconds_per_byte_ = 0;
  Time expiry_ = Time::min();
};

}  // namespace coflow
