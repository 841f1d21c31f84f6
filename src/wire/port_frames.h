// The frames of the port layer.
#pragma once

#include "base/codec.h"
#include "base/queues.h"
#include "coflow/types.h"

namespace coflow {

enum class ProbeRole : uint8_t {
  kRequest,
  kResponse,
  kReference,  // A copy of the response to an ingress probe of the query queue, in the control
               // queue.
};

// Measures the queue that payload meets at one port of the requester; see
// core/port/path_estimator.h. The responder returns the frame with another `role`. It travels in
// `queue` in the direction of that port, and in the control queue in the other direction.
struct QueueProbeFrame {
  ProbeRole role = ProbeRole::kRequest;
  PortSide side = PortSide::kIngress;
  uint8_t queue = kQueryQueue;
  Time sent_time;
  uint64_t byte_count = 0;  // The wire bytes that the requester had counted at the port by then.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(role, side, queue, sent_time, byte_count);
    codec.Require(role <= ProbeRole::kReference && side <= PortSide::kIngress &&
                  queue <= kControlQueue);
  }
};

}  // namespace coflow
