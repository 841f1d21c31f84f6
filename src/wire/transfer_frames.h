// The frames that move the bytes of a flow, for gathers and stored coflows alike. A flow's first
// datagram, its announcement, is a frame of the layer that owns the flow.
#pragma once

#include "base/range_set.h"
#include "sched/policy.h"

namespace coflow {

// Serializes a frame's payload, which follows its fields and extends to the end of the datagram.
template <typename Codec>
void SerializeTail(Codec& codec, Bytes& tail) {
  if constexpr (Codec::kIsDecoder) {
    tail = codec.GetTail();
  } else {
    codec.PutTail(tail);
  }
}

// Sender to receiver: bytes of a flow. It is the last frame of its datagram.
struct DataFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;
  uint64_t offset = 0;
  Status status = Status::kPending;  // The status by which the sender schedules the coflow.
  Bytes payload;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(status, Fixed64{key}, flow_id, offset);
    SerializeTail(codec, payload);
    codec.Require(offset <= kMaxFlowBytes && status <= Status::kMissed);
  }
};

// Receiver to sender: requests bytes of a flow, for the first time or again. An empty `range`
// requests the announcement, which the receiver has not received.
struct GrantFrame {
  CoflowKey key = 0;
  FlowId flow_id = 0;
  Range range;
  ServiceClass service_class =
      ServiceClass::kDeadline;  // The service class in which the receiver's port serves the bytes.
  Status status = Status::kPending;  // The status by which the receiver schedules the coflow.
  Duration time_left{};              // Until the deadline.
  uint32_t path_mbps = 0;  // The measured rate of the receiver's path, or 0 if it is its link's.

  [[nodiscard]] bool RequestsAnnouncement() const { return range.begin == range.end; }

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(Fixed64{key}, flow_id, range.begin, range.end, service_class, status, time_left,
          path_mbps);
    codec.Require(range.begin <= range.end && service_class <= ServiceClass::kScavenger &&
                  status <= Status::kMissed);
  }
};

}  // namespace coflow
