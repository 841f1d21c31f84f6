// Backs off the retries to a host across all the gathers of one lead.
//
// If each gather started again with a short timeout, a host with a queue of 50 ms would get about
// ten retries for each request, and those alone would keep it overloaded. See journal/shedding.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/gather/gather_tuning.h"
#include "core/services.h"

namespace coflow {

class HostBackoff {
 public:
  // The least time for which a request to `host` must be unanswered before it is repeated.
  [[nodiscard]] Duration GetTimeout(HostId host, Time now) const {
    if (entries_.empty()) return {};
    const auto found = entries_.find(host);
    const bool is_current =
        found != entries_.end() && now < found->second.retry_time + kGatherTuning.backoff.lifetime;
    if (!is_current) return {};
    // The other shards that are overdue at the same time are repeated with the first.
    return now == found->second.retry_time ? found->second.previous_timeout : found->second.timeout;
  }

  // A request to `host` is repeated for the `timeout_count`th time in a row.
  void RecordRetry(HostId host, Time now, int timeout_count) {
    const Duration timeout = GetTimeout(host, now);
    if (timeout == Duration::zero() && timeout_count <= kGatherTuning.backoff.max_loss_count)
      return;
    entries_[host] = {
        now, timeout,
        std::clamp(kGatherTuning.backoff.growth_factor * timeout, kGatherTuning.backoff.min_timeout,
                   kGatherTuning.backoff.max_timeout)};
  }

  // `host` has answered a request that was not repeated, `delay` later than planned.
  void RecordResponse(HostId host, Duration delay) {
    if (entries_.empty()) return;
    const auto found = entries_.find(host);
    if (found == entries_.end()) return;
    if (delay < kGatherTuning.backoff.min_timeout / kGatherTuning.backoff.growth_factor)
      return entries_.erase(found);
    found->second.timeout =
        std::min(found->second.timeout,
                 std::max(found->second.timeout / 2, kGatherTuning.backoff.growth_factor * delay));
  }

 private:
  struct Entry {
    Time retry_time;
    Duration previous_timeout;
    Duration timeout;
  };

  absl::flat_hash_map<HostId, Entry> entries_;
};

}  // namespace coflow
