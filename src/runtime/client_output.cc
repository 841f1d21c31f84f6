#include "runtime/client_output.h"

#include <sys/socket.h>

#include <algorithm>

namespace coflow {
namespace {

constexpr uint64_t kStreamBatchBytes = 256 << 10;
constexpr int kStreamBatchFrameCount = 16;

}  // namespace

ClientOutput::Progress ClientOutput::EncodeBatch() {
  Progress progress;
  const uint64_t queued_bytes = writer.GetQueuedBytes();
  for (int frame_count = 0; frame_count < kStreamBatchFrameCount && !streams.empty() &&
                            writer.GetQueuedBytes() < kStreamBatchBytes;
       ++frame_count) {
    auto& target = streams.front().WriteNext(writer) ? progress.ended_streams : streams;
    target.splice(target.end(), streams, streams.begin());
  }
  progress.streamed_bytes = writer.GetQueuedBytes() - queued_bytes;
  return progress;
}

void ClientOutput::Flush(int socket) {
  if (!writer.Flush(socket)) {
    // The requests that the client wrote before it left are still read, up to the end of the
    // stream.
    shutdown(socket, SHUT_RDWR);
    writer = {};
  }
  is_blocked = writer.GetQueuedBytes() > 0;
}

bool ClientOutput::MayNeedDisk() const {
  const auto end =
      std::next(streams.begin(), std::min<ptrdiff_t>(kStreamBatchFrameCount, std::ssize(streams)));
  return std::ranges::any_of(streams.begin(), end, &ipc::FlowStreamWriter::MayNeedDisk);
}

void ClientOutput::Append(ClientOutput later) {
  writer.Append(std::move(later.writer));
  streams.splice(streams.end(), later.streams);
}

}  // namespace coflow
