// The outputs of a ClientSession: requests for the node, and replies for their handlers.
#pragma once

#include <functional>

#include "base/error.h"
#include "base/registration_locks.h"
#include "base/requests.h"
#include "base/units.h"

namespace coflow {

class SessionTransport {
 public:
  virtual ~SessionTransport() = default;
  // Called only while connected. It must not call back into the session.
  virtual void SendRequest(uint64_t request_id, const ClientRequest& request) = 0;
  // Replaces the locks that the node's next incarnation can see.
  virtual void SetRegistrationLocks(const RegistrationLocks& /*locks*/) {}
};

// Called once for each reply to a request. An Error is always the last call.
using ReplyHandler = std::function<void(NodeReply)>;

struct Delivery {
  ReplyHandler handler;
  NodeReply reply;
  std::optional<ClientRequest> finished_request;  // Lets a driver choose the thread that frees it.
};

// For a request with several replies. Each delivery copies the handler, and the copies must share
// its state.
struct SharedReplyHandler {
  void operator()(NodeReply reply) const { (*handler)(std::move(reply)); }

  std::shared_ptr<ReplyHandler> handler;
};

inline ReplyHandler ShareHandler(ReplyHandler handler) {
  return SharedReplyHandler{std::make_shared<ReplyHandler>(std::move(handler))};
}

inline Error MakeUnreachableError(ErrorCode code, Duration reconnect_timeout) {
  return MakeError(code,
                   "the local daemon was unreachable for longer than reconnect_timeout ({} ms)",
                   reconnect_timeout / std::chrono::milliseconds(1))
      .value();
}

}  // namespace coflow
