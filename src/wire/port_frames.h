// The frames of the port layer.
#pragma once

#include "base/codec.h"
#include "base/queues.h"
#include "coflow/types.h"

namespace coflow {

// Measures the queue that payload meets at one port of the requester; see
// core/port/path_estimator.h. The responder returns the frame with `is_response` set. It travels in
// `queue` in the direction of that port, and in the control queue in the other direction.
struct QueueProbeFrame {
  bool is_response = false;
  PortSide side = PortSide::kIngress;
  uint8_t queue = kQueryQueue;
  Time sent_time;
  uint64_t byte_count = 0;  // The wire bytes that the requester had counted at the port by then.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(is_response, side, queue, sent_time, byte_count);
    codec.Require(side <= PortSide::kIngress && queue <= kControlQueue);
  }
};

}  // namespace coflow
