#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <chrono>

#include "client/blocking_channel.h"
#include "ipc/messages.h"

namespace coflow {
namespace {

TEST(RestartNoticeTest, BlockingExchangeFailsAsUnavailable) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const ipc::Descriptor daemon_socket(sockets[0]);
  BlockingChannel channel;
  channel.socket = ipc::Descriptor(sockets[1]);
  ipc::FrameWriter writer;
  ipc::WriteReply(writer, kRestartNoticeId, Done{});
  ASSERT_TRUE(writer.Flush(daemon_socket.Get()));
  const Result<> result = channel.Exchange(std::chrono::minutes(1), [](ipc::Frame& frame) {
    return ipc::DecodeDaemonHello(frame).map([](const auto& /*identity*/) {});
  });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace coflow
