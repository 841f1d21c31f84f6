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
  Duration hold_time{};     // For how long the request waited in the socket of the responder.

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(role, side, queue, sent_time, byte_count, hold_time);
    codec.Require(hold_time >= Duration::zero() && role <= ProbeRole::kReference &&
                  side <= PortSide::kIngress && queue <= kControlQueue);
  }
};

// The resources of a host that can have an admission threshold. An odd number is a service's
// handler.
inline constexpr uint32_t kCpuResource = 0;
inline constexpr uint32_t kPathResource = 2;
inline constexpr uint32_t kIngressResource = 4;  // The port, for the fan-ins that it receives.
inline constexpr uint32_t kEgressResource = 6;
inline constexpr uint32_t kDiskResource = 8;

struct ThresholdScope {
  HostId host = kUnknownHost;
  uint32_t uid = 0;
  uint32_t resource = kCpuResource;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const ThresholdScope&) const = default;
};

inline constexpr double kThresholdScale = 64;

// Any host to any host: `scope.host` sheds the queries of a user whose rank exceeds a threshold.
// See core/port/load_shedder.h. The frame never has a datagram of its own.
struct ThresholdFrame {
  ThresholdScope scope;
  Bottleneck bottleneck = Bottleneck::kCpu;
  int32_t threshold = 0;  // A rank, times kThresholdScale.
  Time issue_time;        // On the clock of `scope.host`. It only orders the frames of one scope.
  uint16_t age_ms = 0;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(scope.host, scope.uid, scope.resource, bottleneck, threshold, issue_time, age_ms);
    codec.Require(bottleneck <= Bottleneck::kHandler);
  }
};

}  // namespace coflow
