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
  for (const bool is_lost : {false, true, true, false}) {
    auto client = target->Connect(deadline);
    ASSERT_TRUE(client);
    clients.push_back(std::move(*client));
    servers.emplace_back(accept4(listener.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!is_lost) continue;
    ASSERT_EQ(
        setsockopt(servers.back().Get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }
  // The second connection stays idle, and the third has a request that is never acknowledged.
  // The fourth has a zero window, because its server reads nothing.
  for (const size_t index : {0, 2}) ASSERT_EQ(send(clients[index].Get(), "x", 1, 0), 1);
  const std::string large_request(16 << 20, 'x');
  ASSERT_GT(send(clients[3].Get(), large_request.data(), large_request.size(), 0), 0);
  const auto wait_for_failure = [&](size_t index, Time end_time) {
    while (Clock::now() < end_time) {
      for (const ipc::Descriptor& client : clients) AbortIfUnacknowledged(client.Get());
      if (ipc::WaitForSocket(clients[index].Get(), POLLIN,
                             Clock::now() + std::chrono::milliseconds(100)))
        return true;
    }
    return false;
  };
  for (const size_t index : {1, 2}) EXPECT_TRUE(wait_for_failure(index, deadline)) << index;
  for (const size_t index : {0, 3})
    EXPECT_FALSE(wait_for_failure(index, Clock::now() + std::chrono::seconds(1))) << index;
}

}  // namespace
}  // namespace coflow
