#include "client/blocking_channel.h"

#include <poll.h>

#include "base/gather_requests.h"

namespace coflow {

Result<BlockingChannel> BlockingChannel::Connect(const std::filesystem::path& socket_path,
                                                 Duration timeout) {
  auto socket = ipc::ConnectSocket(socket_path, timeout);
  if (!socket) return tl::unexpected(socket.error());
  return Handshake(std::move(*socket), timeout).map_error([&](const Error& error) {
    return MakeError(error.code, "cannot connect to coflowd at {}: {}", socket_path.string(),
                     error.message)
        .value();
  });
}

Result<BlockingChannel> BlockingChannel::Handshake(ipc::Descriptor socket, Duration timeout) {
  BlockingChannel channel{std::move(socket)};
  ipc::WriteClientHello(channel.writer);
  const auto exchanged = channel.Exchange(timeout, [&](ipc::Frame& frame) {
    return ipc::DecodeDaemonHello(frame).map(
        [&](const LeadIdentity& received) { channel.identity = received; });
  });
  if (!exchanged) return tl::unexpected(exchanged.error());
  return channel;
}

Result<> BlockingChannel::Exchange(Duration timeout, ipc::FrameReader::Handler handler) {
  const Time deadline = Clock::now() + timeout;
  std::array<std::byte, 4096> scratch;
  for (bool has_frame = false; !has_frame;) {
    // After a failed write, the read reports the daemon's refusal or the end of the stream.
    const bool is_writing = writer.Flush(socket.Get()) && writer.GetQueuedBytes() > 0;
    auto result =
        ipc::WaitForSocket(socket.Get(), is_writing ? POLLIN | POLLOUT : POLLIN, deadline);
    if (!result) return result;
    result = reader.Receive(socket.Get(), scratch, [&](ipc::Frame& frame) -> Result<> {
      has_frame = true;
      uint64_t request_id = 0;
      Decoder{frame.body}(request_id);
      if (frame.type == ipc::FrameType::kReply && request_id == kRestartNoticeId)
        return MakeError(ErrorCode::kUnavailable, "coflowd is restarting");
      return handler(frame);
    });
    if (!result) return result;
  }
  return {};
}

}  // namespace coflow
