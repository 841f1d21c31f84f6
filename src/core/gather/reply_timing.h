// Divides the latency of a shard into the parts of a ShardTiming. The lead knows when it sent the
// request and when the result arrived, and the replica reports the time that passed there. The rest
// is the network's, so no two clocks are compared. See journal/reply-timings.md.
#pragma once

#include "core/gather/shard_table.h"

namespace coflow {

inline uint32_t ConvertToMicroseconds(Duration time) {
  return std::clamp<Duration>(time, Duration::zero(), 2 * kMaxGatherTimeout) / 1us;
}

// When `host` was sent the request that it has answered. A lost request is the network's fault.
inline Time GetRequestTime(const Shard& shard, HostId host) {
  if (host == shard.hedge_host) return shard.hedge_time;
  return host == shard.first_host && (host != shard.host || shard.has_had_loss)
             ? shard.first_start_time
             : shard.start_time;
}

// Call when `host` announces a reply or an error, before it becomes the shard's host. The gather
// started at `start_time`.
inline void StartTiming(Shard& shard, HostId host, Time start_time,
                        const std::optional<CallTimes>& times, bool reports_delays) {
  shard.timing = {.request_delay_us =
                      ConvertToMicroseconds(GetRequestTime(shard, host) - start_time)};
  if (!times) return;
  shard.timing.host_delay_us = times->delays.node_us;
  shard.timing.queue_time_us = times->queue_time_us + times->delays.dispatch_us;
  shard.timing.handler_time_us = times->handler_time_us;
  shard.timing.has_call_times = 1;
  shard.timing.has_host_delay = reports_delays ? 1 : 0;
}

// The last byte of the result reached this host `latency` after the start of the gather.
inline void FinishTiming(Shard& shard, Duration latency) {
  ShardTiming& timing = shard.timing;
  const Duration rest = latency - timing.GetLatency();
  if (rest >= Duration::zero()) {
    timing.network_time_us = ConvertToMicroseconds(rest);
  } else {
    // The replica has answered an earlier request than its last.
    timing.request_delay_us = ConvertToMicroseconds(timing.request_delay_us * 1us + rest);
  }
  timing.attempt_count = std::max(std::popcount(shard.chosen_replicas), 1);
  timing.retry_count = shard.retry_count;
}

}  // namespace coflow
