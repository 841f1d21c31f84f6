// Divides the latency of a shard into the parts of a ShardTiming. The lead knows when it sent the
// request and when the result arrived, and the replica reports the time that passed there. The rest
// is the network's, so no two clocks are compared. See journal/reply-timings.md.
#pragma once

#include "core/gather/shard_table.h"

namespace coflow {

// A gather ends long before the result overflows.
inline uint32_t ConvertToMicroseconds(Duration time) {
  return static_cast<uint64_t>(std::max(time, Duration::zero()).count()) / 1000;
}

// Without the POPCNT instruction, std::has_single_bit is a call.
inline bool HasOneAttempt(const Shard& shard) {
  return (shard.chosen_replicas & (shard.chosen_replicas - 1)) == 0;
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
  const int64_t rest_us = int64_t{ConvertToMicroseconds(latency)} - timing.request_delay_us -
                          timing.host_delay_us - timing.queue_time_us - timing.handler_time_us;
  if (rest_us >= 0) {
    timing.network_time_us = rest_us;
  } else {
    // The replica has answered an earlier request than its last.
    timing.request_delay_us = std::max<int64_t>(timing.request_delay_us + rest_us, 0);
  }
  timing.attempt_count = HasOneAttempt(shard) ? 1 : std::popcount(shard.chosen_replicas);
  timing.retry_count = shard.retry_count;
}

}  // namespace coflow
