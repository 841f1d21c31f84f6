// The frames of the port layer.
#pragma once

#include "base/codec.h"
#include "base/queues.h"
#include "base/shedding_rank.h"
#include "coflow/types.h"

namespace coflow {

enum class ProbeRole : uint8_t {
  kRequest,
  kResponse,
  kReference,  // A copy of the response to an ingress probe of the query queue, in the control
               // queue.
};

// Measures the queue that payload meets at one port of the requester; see
// core/port/fabric_estimator.h. The responder returns the frame with another `role`. It travels in
// `queue` in the direction of that port, and in the control queue in the other direction.
struct QueueProbeFrame {
  ProbeRole role = ProbeRole::kRequest;
  PortSide side = PortSide::kIngress;
  uint8_t queue = kQueryQueue;
  Time sent_time;
  uint64_t byte_count = 0;  // The wire bytes that the requester had counted at the port by then.
  Duration hold_time{};     // For how long the request waited in the socket of the responder.
  // The response waits behind other queries at the egress port of the responder.
  bool is_responder_busy = false;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(role, side, queue, sent_time, byte_count, hold_time);
    if (Codec::kIsDecoder || is_responder_busy) SerializeTrailingFields(codec, is_responder_busy);
    codec.Require(hold_time >= Duration::zero() && role <= ProbeRole::kReference &&
                  side <= PortSide::kIngress && queue <= kControlQueue);
  }
};

// The `service` of stored coflows. That of a gather is odd; see HashServiceName.
inline constexpr uint32_t kStoredService = 0;

enum class HostRole : uint8_t { kLead, kParticipant };

// The queries of one user and one service in which `host` has `role`. Without a host, it is the
// scope of the controller that all leads share.
struct ThresholdScope {
  uint32_t uid = 0;
  uint32_t service = kStoredService;
  HostRole role = HostRole::kLead;
  HostId host = kUnknownHost;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const ThresholdScope&) const = default;
};

// See core/port/overload_controller.h. A share of 1 is the largest value of its type.
struct ControllerState {
  std::optional<int32_t> threshold;  // A rank. Absent while the controller sheds nothing.
  uint16_t timeout_ms = 0;
  uint8_t delay = 0;
  uint16_t baseline = 0;
  uint8_t expired_share = 0;
  uint32_t peak_delay_ms = 0;   // 0 from release 0.6.0.
  uint32_t running_count = 0;   // In sixteenths. `threshold` is that of a lead with this count.
  uint8_t transport_share = 0;  // Of the queueing; see DelaySample::transport_delay.
};

// Any host to any host: the state of the overload controller of `scope`.
struct ThresholdFrame {
  ThresholdScope scope;
  HostId author = kUnknownHost;  // The lead that last updated the state, `age_ms` ago.
  uint32_t age_ms = 0;
  uint8_t user_share = 0;  // Of `scope.uid` at the frame's sender, or 0; see UserShares.
  ControllerState state;

  template <typename Codec>
  void Serialize(Codec& codec) {
    codec(scope.uid, scope.service, scope.role, scope.host, author, age_ms, user_share,
          state.threshold, state.timeout_ms, state.delay, state.baseline, state.expired_share);
    if (Codec::kIsDecoder || state.peak_delay_ms != 0)
      SerializeTrailingFields(codec, state.peak_delay_ms, state.running_count,
                              state.transport_share);
    codec.Require(scope.role <= HostRole::kParticipant);
  }
};

}  // namespace coflow
