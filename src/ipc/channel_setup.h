// The frames that add a SharedChannel to a connection. If a step fails on either side, the
// connection goes on with only its socket.
//
// The client offers its region with a request that a daemon of 0.6.0 ignores: a StopRequest with
// request id 0. The daemon answers with three empty kChannel frames, whose descriptors are its own
// region, the client's wake descriptor and its own.
#pragma once

#include "ipc/framing.h"

namespace coflow::ipc {

// The client's side.
class ChannelOffer {
 public:
  // `writer` must be empty.
  void Send(FrameWriter& writer, int socket);
  // Takes a kChannel frame. Returns the channel after the last one, and otherwise null.
  std::shared_ptr<SharedChannel> HandleFrame(Frame& frame);

 private:
  std::shared_ptr<SharedChannel> channel_;
  std::vector<Descriptor> descriptors_;
};

bool IsChannelOffer(const Frame& frame);
// Answers the offer, and returns the channel or null. `writer` must be empty.
std::shared_ptr<SharedChannel> AcceptChannelOffer(const Frame& offer, FrameWriter& writer,
                                                  int socket);

}  // namespace coflow::ipc
