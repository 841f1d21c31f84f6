// The limits that keep one connection from harming others, or its own other requests.
#include "runtime/client_server.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/socket.h>

namespace coflow {
namespace {

class ClientServerLimitTest : public testing::Test, public RequestHandler {
 protected:
  static constexpr ClientId kClientId = ClientServer::kFirstToken + 1;

  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()),
              0);
    socket_ = ipc::Descriptor(sockets[0]);
    server_.AddConnection(ipc::Descriptor(sockets[1]));
    ipc::WriteClientHello(writer_);
  }
  void HandleRequest(RequestHandle /*handle*/, uint32_t /*uid*/,
                     ClientRequest /*request*/) override {}
  void HandleAdminRequest(RequestHandle /*handle*/, uint32_t /*uid*/, AdminCommand /*command*/,
                          const std::string& /*arguments_json*/) override {
    ++request_count_;
  }
  void HandleDisconnect(ClientId /*client*/) override {}

  void SendRequests(uint64_t count) {
    for (uint64_t id = 1; id <= count; ++id)
      ipc::WriteAdminMessage(writer_, ipc::FrameType::kAdminRequest,
                             {id, AdminCommand::kGetInfo, "{}"});
    ASSERT_TRUE(writer_.Flush(socket_.Get()));
  }
  void RunIteration() {
    epoll_event event{};
    if (epoll_wait(epoll_.Get(), &event, 1, 0) == 1)
      server_.HandleEvent(event.data.u64, event.events);
    server_.Flush();
  }

  ipc::Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  ClientServer server_{{.disconnect_bytes = 1 << 20}, nullptr, epoll_.Get(), *this};
  ipc::Descriptor socket_;
  ipc::FrameWriter writer_;
  int request_count_ = 0;
};

TEST_F(ClientServerLimitTest, HandlesOneAdminRequestInAnIteration) {
  SendRequests(500);
  for (int count = 1; count <= 500; ++count) {
    RunIteration();
    ASSERT_EQ(request_count_, count);
  }
}

TEST_F(ClientServerLimitTest, LargeUnreadRepliesKeepTheConnection) {
  SendRequests(1);
  RunIteration();
  GatherProgress progress;
  progress.results.emplace_back().result =
      PayloadRef(MemoryPayload::Copy(std::vector<std::byte>(2 << 20)));
  server_.SendReply({kClientId, 1}, progress);
  RunIteration();
  EXPECT_EQ(server_.GetConnectionCount(), 1);
}

}  // namespace
}  // namespace coflow
