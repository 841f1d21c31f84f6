#include "ipc/hostile_peer.h"
#include "ipc/messages.h"

// The input is the start of a client's region.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace coflow::ipc;
  HostilePeer peer;
  if (size > 0)
    std::memcpy(static_cast<void*>(peer.region), data, std::min(size, SharedChannel::kRegionBytes));
  const auto decode_request = [](Frame& frame) {
    DecodeRequest(frame, nullptr);
    return coflow::Result<>();
  };
  while (peer.channel->HasInput() && peer.reader.ReceiveFromChannel(64, decode_request)) continue;
  return 0;
}
