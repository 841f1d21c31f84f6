// Records whether this host takes part in queries, and when they were last exposed to a delay that
// is large for their timeouts. The delay can be in the event loop, the network or the disk.
#pragma once

#include "base/spec.h"
#include "core/port/port_tuning.h"
#include "core/services.h"

namespace coflow {

class QueryMonitor {
 public:
  explicit QueryMonitor(const NodeServices& services) : services_(services) {}

  // Call when this host sends or receives a flow of a query.
  void RecordQuery(Duration timeout) {
    query_time_ = services_.now;
    if (timeout > min_timeout_ && services_.now < min_timeout_expiry_) return;
    min_timeout_ = timeout;
    min_timeout_expiry_ = services_.now + kPortTuning.query_memory;
  }
  // Call with each measurement of a queue that queries share with bulk coflows.
  void RecordDelay(Duration delay) {
    if (delay > GetDelayTarget()) excess_delay_time_ = services_.now;
  }

  [[nodiscard]] bool HasRecentQueries() const {
    return services_.now < query_time_ + kPortTuning.query_memory;
  }
  [[nodiscard]] Duration GetDelayTarget() const {
    return std::max(services_.options.transport.shared_queue_delay,
                    Scale(min_timeout_, kPortTuning.query_delay_share));
  }
  // When a delay last exceeded the target, or Time::min().
  [[nodiscard]] Time GetExcessDelayTime() const { return excess_delay_time_; }

 private:
  const NodeServices& services_;
  Time query_time_ = Time::min();
  Duration min_timeout_ = kBulkTimeout;  // Of the recent queries.
  Time min_timeout_expiry_ = Time::min();
  Time excess_delay_time_ = Time::min();
};

}  // namespace coflow
