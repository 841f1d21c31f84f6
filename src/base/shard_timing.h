// The compact form of a ReplyTiming, as the lead measures it and sends it to the caller.
#pragma once

#include <algorithm>

#include "coflow/gather.h"

namespace coflow {

// It is also the encoding in the socket protocol, so it has no padding. An unknown time is 0.
struct ShardTiming {
  // From the start of the gather to the result's arrival in the lead's socket.
  [[nodiscard]] Duration GetLatency() const {
    return std::chrono::microseconds(int64_t{request_delay_us} + network_time_us + host_delay_us +
                                     queue_time_us + handler_time_us);
  }
  // The caller gets the result `latency` after the start of the gather.
  [[nodiscard]] ReplyTiming Expand(Duration latency) const {
    if (attempt_count == 0) return {};
    const auto convert = [](bool is_known, uint32_t time_us) {
      return is_known ? std::optional<Duration>(std::chrono::microseconds(time_us)) : std::nullopt;
    };
    return {.request_delay = convert(true, request_delay_us),
            .network_time = convert(has_call_times != 0, network_time_us),
            .host_delay = convert(has_host_delay != 0, host_delay_us),
            .queue_time = convert(has_call_times != 0, queue_time_us),
            .handler_time = convert(has_call_times != 0, handler_time_us),
            .callback_delay = std::max(latency - GetLatency(), Duration::zero()),
            .attempt_count = attempt_count,
            .retry_count = retry_count};
  }

  uint32_t request_delay_us = 0;
  uint32_t network_time_us = 0;  // Without `has_call_times`, the whole round trip.
  uint32_t host_delay_us = 0;
  uint32_t queue_time_us = 0;
  uint32_t handler_time_us = 0;
  uint8_t attempt_count = 0;  // 0 if nothing is known.
  uint8_t retry_count = 0;
  uint8_t has_call_times = 0;  // The queue time and the handler time.
  uint8_t has_host_delay = 0;
};
static_assert(std::has_unique_object_representations_v<ShardTiming>);

}  // namespace coflow
