#include "grpc_bridge/backend_target.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <poll.h>
#include <sys/socket.h>

namespace coflow {
namespace {

TEST(BackendTargetTest, ConnectionFailsOnlyIfTheServerAcknowledgesNothing) {
  const ipc::Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.Get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(getsockname(listener.Get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  ASSERT_EQ(listen(listener.Get(), 3), 0);
  const auto target = BackendTarget::Parse(fmt::format("127.0.0.1:{}", ntohs(address.sin_port)));
  ASSERT_TRUE(target);

  const Time deadline = Clock::now() + std::chrono::seconds(60);
  sock_filter drop_packet{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog filter{.len = 1, .filter = &drop_packet};
  std::vector<ipc::Descriptor> clients;
  std::vector<ipc::Descriptor> servers;
  for (const bool is_lost : {false, true, true}) {
    auto client = target->Connect(deadline);
    ASSERT_TRUE(client);
    clients.push_back(std::move(*client));
    servers.emplace_back(accept4(listener.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!is_lost) continue;
    ASSERT_EQ(
        setsockopt(servers.back().Get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }
  // The second connection stays idle, and the third has a request that is never acknowledged.
  for (const size_t index : {0, 2}) ASSERT_EQ(send(clients[index].Get(), "x", 1, 0), 1);
  for (const size_t index : {1, 2})
    EXPECT_TRUE(ipc::WaitForSocket(clients[index].Get(), POLLIN, deadline)) << index;
  EXPECT_FALSE(
      ipc::WaitForSocket(clients[0].Get(), POLLIN, Clock::now() + std::chrono::seconds(1)));
}

}  // namespace
}  // namespace coflow
