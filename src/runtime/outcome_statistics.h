// Counters and histograms of the coflows that this host has led, for each user and service.
// See journal/monitoring.md.
#pragma once

#include <map>

#include "base/histogram.h"
#include "core/outcome_record.h"
#include "runtime/lateness_meter.h"

namespace coflow {

inline constexpr std::array kLatencyBoundsSeconds{0.0005, 0.001, 0.002, 0.005, 0.01, 0.02,
                                                  0.05,   0.1,   0.2,   0.5,   1.0,  5.0,
                                                  20.0,   60.0,  300.0, 1800.0};
inline constexpr std::array kSlackBounds{0.05, 0.1, 0.25, 0.5, 0.75, 0.9};
inline constexpr std::array kCoverageBounds{0.0, 0.5, 0.8, 0.9, 0.95, 0.99, 0.999};
inline constexpr std::array kCallbackDelayBoundsSeconds{0.0005, 0.001, 0.002, 0.005, 0.01, 0.02,
                                                        0.05,   0.1,   0.2,   0.5,   1.0};

// The sums of the parts of ShardTimings.
struct TimingSums {
  void AddTiming(const ShardTiming& timing);

  uint64_t count = 0;
  uint64_t request_delay_us = 0;
  uint64_t network_time_us = 0;
  uint64_t host_delay_us = 0;
  uint64_t queue_time_us = 0;
  uint64_t handler_time_us = 0;
};

// The outcomes that share one set of labels.
struct OutcomeGroup {
  std::optional<uint32_t> uid;  // Absent for the users past the limit.
  bool is_gather = false;
  std::string service;  // Empty for stored coflows, and for the services past the limit.

  std::map<MissReason, uint64_t>
      count_by_reason;  // By GetCountedReason; kNone counts the complete coflows.
  uint64_t demoted_count = 0;
  uint64_t admitted_late_count = 0;
  uint64_t delivered_bytes = 0;
  // These two count the successes. Slack is the share of the timeout that was left when the
  // coflow had all that it required.
  Histogram latency{kLatencyBoundsSeconds};
  Histogram slack{kSlackBounds};

  // The rest is only for gathers.
  Histogram coverage{kCoverageBounds};  // The share of the shards that replied, unless cancelled.
  Histogram callback_delay{kCallbackDelayBoundsSeconds};
  TimingSums last_replies;
  LatenessMeter callback_lateness;
  LatenessMeter severe_callback_lateness;  // Only the delays of a quarter of the timeout or more.
  Time end_time = Time::min();             // Of the latest.
};

class OutcomeStatistics {
 public:
  // Users choose the services' names, so the limit on names is for each user: one who invents a
  // name for every query cannot take the labels of another.
  static constexpr size_t kMaxUserCount = 16;
  static constexpr size_t kMaxServicesPerUser = 16;

  void AddOutcome(Time now, const OutcomeRecord& record);
  [[nodiscard]] std::vector<OutcomeGroup> ListGroups() const;
  // The worst over the users who have recently called `service`, or any service if that is empty.
  // Its maximum is that of the severe delays.
  [[nodiscard]] std::optional<LatenessMeter::Lateness> FindCallbackDelay(
      Time now, std::string_view service) const;

 private:
  struct UserGroups {
    std::optional<OutcomeGroup> stored;
    std::map<std::string, OutcomeGroup, std::less<>> gathers;  // By service.
  };

  OutcomeGroup& FindOrAddGroup(const OutcomeRecord& record);

  std::map<std::optional<uint32_t>, UserGroups> users_;
};

}  // namespace coflow
