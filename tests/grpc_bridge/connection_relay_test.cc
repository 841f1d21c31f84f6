#include "grpc_bridge/connection_relay.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace coflow {
namespace {

std::pair<ipc::Descriptor, ipc::Descriptor> CreateRelaySocketPair() {
  std::array<int, 2> sockets{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()), 0);
  return {ipc::Descriptor(sockets[0]), ipc::Descriptor(sockets[1])};
}

TEST(ConnectionRelayTest, ClientCanWriteBeforeItReadsTheLastResponse) {
  auto [client, client_end] = CreateRelaySocketPair();
  auto [server, server_end] = CreateRelaySocketPair();
  const ConnectionRelay relay(std::move(client_end), std::move(server_end));
  ASSERT_EQ(send(server.Get(), "r", 1, MSG_NOSIGNAL), 1);
  const Time end_time = Clock::now();
  relay.EndServerOutput();
  pollfd event{.fd = client.Get(), .events = POLLRDHUP};
  ASSERT_EQ(poll(&event, 1, 60'000), 1);
  EXPECT_TRUE(send(client.Get(), "w", 1, MSG_NOSIGNAL) == 1 ||
              Clock::now() >= end_time + std::chrono::seconds(1));
  EXPECT_TRUE(relay.WaitUntilEnded(Clock::now() + std::chrono::minutes(1)));
}

}  // namespace
}  // namespace coflow
