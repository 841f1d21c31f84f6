// A call is the request for one shard of a gather, at the host that serves it.
#pragma once

#include "base/requests.h"
#include "core/transfer/outbound_transfer.h"

namespace coflow {

enum class CallState : uint8_t {
  kRunning,    // The service's client has the request, and has not answered.
  kAnswered,   // The reply waits for a grant, and the lead does not know of it.
  kAnnounced,  // The reply is being sent, or has been sent and is kept for a retry.
  kFailed,     // The error has been sent, and is kept for a retry.
  kCancelled,  // The lead does not need the call. It is kept so that it does not start again.
};

constexpr bool IsValidTransition(CallState from, CallState to) {
  using enum CallState;
  return to == kCancelled || (from == kRunning && (to == kAnswered || to == kFailed)) ||
         ((from == kAnswered || from == kAnnounced) && to == kAnnounced);
}

// The gather's key and the shard's index.
using CallKey = std::pair<CoflowKey, uint16_t>;

struct Call {
  [[nodiscard]] bool HasReply() const {
    return state == CallState::kAnswered || state == CallState::kAnnounced;
  }

  CallKey key;
  CoflowSpec spec;
  Time deadline;  // This host's estimate, which is never early.
  CallState state = CallState::kRunning;
  Status status = Status::kPending;  // The latest that any frame has shown.
  uint32_t min_announced_size = 0;   // See RequestFrame.
  InitialGrant grant;

  uint64_t call_id = 0;  // See ServiceCall.
  Time arrival_time;
  uint32_t handler_resource = 0;  // See HashServiceName.
  uint32_t handler_time_us = 0;
  uint8_t retry_count = 0;
  ErrorCode error_code = ErrorCode::kInternal;
  uint64_t checksum = 0;
  PayloadRef payload;  // The request while it runs; then the reply, or the message of the error.
};

}  // namespace coflow
