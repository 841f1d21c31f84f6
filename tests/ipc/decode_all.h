#pragma once

#include "ipc/flow_stream.h"

namespace coflow::ipc {

// Gives each frame of `stream` to every decoder, in reads of `read_size` bytes. Returns the number
// of frames that decoded as a request or a reply.
inline size_t DecodeAll(Bytes stream, size_t read_size) {
  size_t decoded_count = 0;
  FrameReader reader;
  FlowAssembler assembler;
  const auto handler = [&](Frame& frame) -> Result<> {
    decoded_count += DecodeRequest(frame, nullptr).has_value() + DecodeReply(frame).has_value();
    DecodeClientHello(frame);
    DecodeDaemonHello(frame);
    DecodeAdminMessage(frame, FrameType::kAdminRequest);
    assembler.HandleFrame(frame);
    return {};
  };
  while (!stream.empty()) {
    const size_t size = std::min(read_size, stream.size());
    if (!reader.Parse(stream.first(size), handler)) break;
    stream = stream.subspan(size);
  }
  assembler.TakeFlows();
  return decoded_count;
}

}  // namespace coflow::ipc
