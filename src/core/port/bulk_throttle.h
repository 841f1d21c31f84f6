// Limits the rate of the bulk coflows at one port, while the host also takes part in queries.
//
// The rate is a share of the link. It never falls below what the deadlines of the bulk coflows
// need. Above that it grows while the QueryMonitor sees no excess delay, and halves at each one. So
// one loop yields the bandwidth, the CPU and the disk. See journal/bulk-throttle.md.
#pragma once

#include "core/port/query_monitor.h"

namespace coflow {

class BulkThrottle {
 public:
  BulkThrottle(NodeServices& services, const QueryMonitor& queries)
      : services_(services),
        queries_(queries),
        timer_(services.timers, [] {}),
        update_time_(services.now) {}

  void SetRequiredShare(double share) { required_share_ = share; }
  // Returns false, and schedules a Poll, while bulk coflows have to wait.
  bool CheckRoom();
  // Counts bytes that were granted or sent, by their time at the link rate.
  void Charge(Duration link_time);

  [[nodiscard]] double GetShare() const { return std::max(share_, required_share_); }

 private:
  void Update();

  NodeServices& services_;
  const QueryMonitor& queries_;
  Timer timer_;
  double required_share_ = 0;
  double share_ = kPortTuning.initial_bulk_share;
  double used_share_ = 0;  // A moving average.
  Duration debt_{};        // Charged and not yet paid at GetShare(); negative for a credit.
  bool is_limiting_ = false;
  Time update_time_;
  Time decrease_time_ = Time::min();
};

}  // namespace coflow
