// Records whether this host takes part in queries, and when they were last exposed to a delay that
// endangers them. The delay can be in an event loop, the network or the disk.
#pragma once

#include "base/spec.h"
#include "core/port/port_tuning.h"
#include "core/services.h"

namespace coflow {

class QueryMonitor {
 public:
  explicit QueryMonitor(const NodeServices& services) : services_(services) {}

  // Call when a query starts to use a port of this host, and when it stops. `slack` is the time
  // that it can still lose.
  void RecordQuery(Duration timeout, Duration slack) {
    query_time_ = services_.now;
    const Duration queue_target = Scale(timeout, kPortTuning.queue_timeout_share);
    queue_target_.AddSample(services_.now, queue_target);
    stall_target_.AddSample(services_.now,
                            std::max(queue_target, Scale(slack, kPortTuning.stall_slack_share)));
  }
  // Call with each measurement of a queue on the path or at the disk, which bulk coflows fill.
  void RecordDelay(Duration delay) { CompareDelay(delay, queue_target_); }
  // Call with the time for which a datagram waited for an event loop. Other processes cause such
  // waits too, so one counts only if it takes much of a query's slack.
  void RecordStall(Duration delay) { CompareDelay(delay, stall_target_); }

  [[nodiscard]] bool HasRecentQueries() const {
    return services_.now < query_time_ + kPortTuning.query_memory;
  }
  // The delay above which a queue is excessive.
  [[nodiscard]] Duration GetDelayTarget() const { return GetTarget(queue_target_); }
  // When a delay last exceeded its target, or Time::min().
  [[nodiscard]] Time GetExcessDelayTime() const { return excess_delay_time_; }

 private:
  struct RecentMinimum {
    void AddSample(Time now, Duration sample) {
      if (sample <= value || now >= expiry) *this = {sample, now + kPortTuning.query_memory};
    }

    Duration value = Scale(kBulkTimeout, kPortTuning.queue_timeout_share);
    Time expiry = Time::min();
  };

  [[nodiscard]] Duration GetTarget(const RecentMinimum& target) const {
    return std::max(services_.options.transport.shared_queue_delay, target.value);
  }
  void CompareDelay(Duration delay, const RecentMinimum& target) {
    if (delay > GetTarget(target)) excess_delay_time_ = services_.now;
  }

  const NodeServices& services_;
  Time query_time_ = Time::min();
  RecentMinimum queue_target_;
  RecentMinimum stall_target_;
  Time excess_delay_time_ = Time::min();
};

}  // namespace coflow
