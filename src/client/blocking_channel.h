#pragma once

#include "ipc/messages.h"

namespace coflow {

// A connection on which the calling thread waits for each answer.
struct BlockingChannel {
  // Connects and exchanges hellos.
  static Result<BlockingChannel> Connect(const std::filesystem::path& socket_path,
                                         Duration timeout);
  // Exchanges hellos on a connected socket.
  static Result<BlockingChannel> Handshake(ipc::Descriptor socket, Duration timeout);

  // Flushes `writer`, then reads until `handler` has had a frame.
  Result<> Exchange(Duration timeout, ipc::FrameReader::Handler handler);

  ipc::Descriptor socket;
  ipc::FrameWriter writer;
  ipc::FrameReader reader;
  LeadIdentity identity;
};

}  // namespace coflow
